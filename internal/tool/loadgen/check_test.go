package loadgen

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

var getTestNetwork = sync.OnceValue(func() *protocol.Network {
	return testnet.NewWithMarker(protocol.MinSizeMarker, 9).Network
})

// scenario is a correct history of two rounds, in a form that is easy to break.
// All four submissions have label 1. Round 1 has submissions 0 and 1, round 2 has
// submission 2 and another client's, and submission 3 was refused.
type scenario struct {
	submissions  []SubmissionRecord
	contents     [2]ContentsRecord
	publications [2][]PublicationRecord
}

func newScenario() *scenario {
	s := &scenario{}
	for index, outcome := range []string{OutcomeReceipt, OutcomeReceipt, OutcomeReceipt, "no_quorum"} {
		s.submissions = append(s.submissions, SubmissionRecord{protocol.SubmissionID{Label: 1, Hash: protocol.Hash{byte(index)}}, protocol.Hash{1, byte(index)}, outcome})
	}
	sent := s.submissions
	s.contents[0] = ContentsRecord{1, 0, []protocol.SubmissionID{sent[0].ID, sent[1].ID}, []protocol.Hash{sent[1].PayloadHash, sent[0].PayloadHash}}
	s.contents[1] = ContentsRecord{2, 0, []protocol.SubmissionID{sent[2].ID, {Label: 2}}, []protocol.Hash{sent[2].PayloadHash, {2}}}
	var previous protocol.Hash
	for index := range s.publications {
		header := protocol.Header{Round: uint64(index + 1), Previous: previous, InputCount: 2}
		previous = header.Hash()
		for operator := 1; operator <= 9; operator++ {
			publishedAt := getTestNetwork().Cutoff(header.Round).Add(time.Duration(operator) * time.Second)
			s.publications[index] = append(s.publications[index], PublicationRecord{operator, header, []int{3, 1, 4, 5, 9}, publishedAt, publishedAt})
		}
	}
	s.publications[0][8].Shufflers = nil // Operator 9 took the outputs from a peer.
	return s
}

// encodeFile returns the history file of a generator that sent submissions.
func (s *scenario) encodeFile(submissions []SubmissionRecord) []byte {
	var file bytes.Buffer
	encoder := json.NewEncoder(&file)
	encoder.Encode(line{Run: &RunRecord{historyVersion, getTestNetwork().ID, 1, 1, ""}})
	for _, submission := range submissions {
		start, latency := getTestNetwork().GenesisTime, time.Duration(submission.ID.Hash[0]+1)*time.Second
		encoder.Encode(line{Request: &RequestRecord{ScheduledAt: start, CompletedAt: start.Add(latency), Submissions: []SubmissionRecord{submission}}})
	}
	for index, contents := range s.contents {
		for _, publication := range s.publications[index] {
			encoder.Encode(line{Publication: &publication})
		}
		encoder.Encode(line{Contents: &ContentsRecord{contents.Round, 0, contents.InputIDs[:1], contents.OutputHashes[:1]}})
		encoder.Encode(line{Contents: &ContentsRecord{contents.Round, 1, contents.InputIDs[1:], contents.OutputHashes[1:]}})
	}
	return file.Bytes()
}

func mergeFiles(t *testing.T, files ...[]byte) *History {
	history := NewHistory(getTestNetwork())
	t.Cleanup(history.Close)
	for _, file := range files {
		if err := history.MergeFile(bytes.NewReader(file)); err != nil {
			t.Fatal(err)
		}
	}
	return history
}

func checkHistory(t *testing.T, history *History) Report {
	report, err := history.Check(t.Context(), PublicationDeadline)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// checkFiles also checks that the report stays the same as one file after another is replaced by its summary.
func checkFiles(t *testing.T, files ...[]byte) Report {
	report := checkHistory(t, mergeFiles(t, files...))
	files = slices.Clone(files)
	for index, file := range files {
		var summary bytes.Buffer
		if err := mergeFiles(t, file).WriteSummary(t.Context(), &summary); err != nil {
			t.Fatal(err)
		}
		files[index] = summary.Bytes()
		if merged := checkHistory(t, mergeFiles(t, files...)); !reflect.DeepEqual(merged, report) {
			t.Errorf("report %+v with %d summaries, expected %+v", merged, index+1, report)
		}
	}
	return report
}

func TestCorrectHistoryIsMeasured(t *testing.T) {
	s := newScenario()
	latency := Latency{3, 2, 3, 3, 3, 3}
	expected := Report{
		SubmissionCount: 4, Outcomes: map[string]int{OutcomeReceipt: 3, "no_quorum": 1}, CopyOutcomes: map[string]int{},
		ReceiptLatency: latency, Rounds: []RoundReport{{1, 2, 5, 9, new(5.0), latency}, {2, 2, 5, 9, new(5.0), Latency{}}},
		FailureLatency: Latency{1, 4, 4, 4, 4, 4}, Violations: []Violation{},
	}
	whole, first, second := s.encodeFile(s.submissions), s.encodeFile(s.submissions[:1]), s.encodeFile(s.submissions[1:])
	for name, files := range map[string][][]byte{
		"one file":     {whole},
		"two files":    {first, second},
		"concatenated": {slices.Concat(first, second)},
		"BOM and CRLF": {append([]byte("\ufeff"), bytes.ReplaceAll(whole, []byte("\n"), []byte(" \r\n\r\n"))...)},
	} {
		if report := checkFiles(t, files...); !reflect.DeepEqual(report, expected) {
			t.Errorf("%s: report %+v, expected %+v", name, report, expected)
		}
	}
}

func TestBrokenHistoryNamesItsPromise(t *testing.T) {
	for _, test := range []struct {
		promise, detail string
		modify          func(*scenario)
	}{
		{"P1", "has a receipt but is in no recorded round", func(s *scenario) { s.submissions[3].Outcome = OutcomeReceipt }},
		{"P1", "1 receipts are unconfirmed: the run ended without round 2 or 3", func(s *scenario) {
			s.submissions[3].ID.Label, s.submissions[3].Outcome = 2, OutcomeReceipt
		}},
		{"P1", "is an input of round 1 and of round 2", func(s *scenario) {
			s.contents[1].InputIDs[1], s.contents[1].OutputHashes[1] = s.submissions[0].ID, s.submissions[0].PayloadHash
		}},
		{"P1", "is an input of round 2", func(s *scenario) { s.contents[1].InputIDs[1].Label = 3 }},
		{"P2", "but not its payload", func(s *scenario) { s.contents[0].OutputHashes[0] = protocol.Hash{9} }},
		{"P2", "that matches no input", func(s *scenario) { s.contents[1].OutputHashes[1] = s.submissions[2].PayloadHash }},
		{"P2", "that matches no input", func(s *scenario) { s.contents[1].OutputHashes[1] = s.submissions[3].PayloadHash }},
		{"P2", "2 recorded inputs and 1 outputs", func(s *scenario) { s.contents[1].OutputHashes = s.contents[1].OutputHashes[:1] }},
		{"P3", "operators 1 and 7 serve different headers for round 2", func(s *scenario) { s.publications[1][6].Header.OutputRoot[0]++ }},
		{"P3", "round 2 does not follow", func(s *scenario) {
			for i := range s.publications[1] {
				s.publications[1][i].Header.Previous[0]++
			}
		}},
		{"P3", "operator 2 published round 2 before round 1", func(s *scenario) { s.publications[0][1].PublishedAt = getTestNetwork().Cutoff(3) }},
		{"P4", "round 2 was served by 4 operators", func(s *scenario) { s.publications[1] = s.publications[1][:4] }},
		{"P4", "round 2 was served by a quorum 3m1s after", func(s *scenario) {
			for i := range 5 {
				s.publications[1][i].ObservedAt = getTestNetwork().Cutoff(2).Add(181 * time.Second)
			}
		}},
		{"P5", "a chain of 4 distinct shufflers", func(s *scenario) { s.publications[1][3].Shufflers = []int{1, 2, 3, 4, 1} }},
		{"P5", "a chain of 0 distinct shufflers", func(s *scenario) {
			for i := range s.publications[0] {
				s.publications[0][i].Shufflers = nil
			}
		}},
	} {
		s := newScenario()
		test.modify(s)
		report := checkFiles(t, s.encodeFile(s.submissions[:2]), s.encodeFile(s.submissions[2:]))
		if report.ViolationCount != 1 || report.Violations[0].Promise != test.promise || !strings.Contains(report.Violations[0].Detail, test.detail) {
			t.Errorf("violations %v, expected only %s: %s", report.Violations, test.promise, test.detail)
		}
	}
}

// Each history has one submission with label 4 in a network of release 0.2.0, alone in its round.
func TestAnonymitySetIsCheckedByTheRulesOfItsLabel(t *testing.T) {
	network, marker := getTestNetwork(), protocol.AdoptedAmendment{Round: 1, Amendment: protocol.OnTimeMarker.Amendment()}
	setMinimum := func(round uint64, size int) protocol.AdoptedAmendment {
		return protocol.AdoptedAmendment{Round: round, Amendment: protocol.Amendment{Version: 1, ExpiryRound: round, MinRoundSize: size}}
	}
	for name, test := range map[string]struct {
		amendments    []protocol.AdoptedAmendment
		receiptOffset time.Duration // From the cutoff.
		round         uint64
		expected      string
	}{
		"on time":         {[]protocol.AdoptedAmendment{marker}, -1, 4, ""},
		"late":            {[]protocol.AdoptedAmendment{marker}, 0, 5, ""},
		"in a reserve":    {[]protocol.AdoptedAmendment{}, -1, 5, ""},
		"held back":       {[]protocol.AdoptedAmendment{marker}, -1, 5, "before the cutoff, but is an input of round 5"},
		"raised minimum":  {[]protocol.AdoptedAmendment{setMinimum(1, 2)}, -1, 4, "below min_round_size 2 of label 4"},
		"lowered minimum": {[]protocol.AdoptedAmendment{setMinimum(1, 2), setMinimum(2, 1)}, 0, 5, "below min_round_size 2 of label 4"},
	} {
		configuration, err := protocol.RestoreConfiguration(network, test.amendments)
		if err != nil {
			t.Fatal(err)
		}
		id, history := protocol.SubmissionID{Label: 4}, NewHistory(network)
		var file bytes.Buffer
		for _, record := range []line{
			{Run: &RunRecord{historyVersion, network.ID, 4, 1, ""}},
			{Request: &RequestRecord{CompletedAt: network.Cutoff(4).Add(test.receiptOffset), Submissions: []SubmissionRecord{{ID: id, Outcome: OutcomeReceipt}}}},
			{Publication: &PublicationRecord{Header: protocol.Header{Round: test.round, InputCount: 1, Configuration: configuration.Hash(test.round)}}},
			{Amendments: &test.amendments},
			{Contents: &ContentsRecord{test.round, 0, []protocol.SubmissionID{id}, make([]protocol.Hash, 1)}},
		} {
			json.NewEncoder(&file).Encode(record)
		}
		if err := history.MergeFile(&file); err != nil {
			t.Fatal(err)
		}
		// The history has too few publications for P4 and P5.
		violations := slices.DeleteFunc(checkHistory(t, history).Violations, func(violation Violation) bool {
			return violation.Promise == "P4" || violation.Promise == "P5"
		})
		if len(violations) != min(len(test.expected), 1) || test.expected != "" && (violations[0].Promise != "P6" || !strings.Contains(violations[0].Detail, test.expected)) {
			t.Errorf("%s: violations %v, expected %q", name, violations, test.expected)
		}
	}
}

func TestFalseLookupsAreViolations(t *testing.T) {
	s := newScenario()
	for lookup, expectedCount := range map[LookupRecord]int{
		{HasReceipt: true, Outcome: "published"}: 0,
		{HasReceipt: true, Outcome: "pending"}:   0,
		{HasReceipt: true, Outcome: "expired"}:   1,
		{Outcome: "expired"}:                     0,
		{Outcome: "published"}:                   1,
		{Outcome: OutcomeInvalid}:                1,
	} {
		lookup.ID.Label = 1
		text, _ := json.Marshal(line{Lookup: &lookup})
		report := checkFiles(t, append(s.encodeFile(s.submissions), text...))
		if report.ViolationCount != expectedCount || report.Lookups.Outcomes[lookup.Outcome] != 1 {
			t.Errorf("violations %v and lookups %+v for %s", report.Violations, report.Lookups, text)
		}
	}
}

func TestInvalidHistoryIsRefused(t *testing.T) {
	valid := string(newScenario().encodeFile(nil))
	_, withoutRun, _ := strings.Cut(valid, "\n")
	for expected, file := range map[string]string{
		"the file is empty":      "\n",
		"is not a run record":    withoutRun,
		"round 0 at index 0":     valid + `{"amendments":[{"round":0}]}`,
		"the record is empty":    valid + "{}",
		"version 2, expected 1":  strings.Replace(valid, `"version":1`, `"version":2`, 1),
		"network 0000":           strings.Replace(valid, getTestNetwork().ID.String(), protocol.Hash{}.String(), 1),
		"round count 1000000000": strings.Replace(valid, `"round_count":1`, `"round_count":1000000000`, 1),
	} {
		err := NewHistory(getTestNetwork()).MergeFile(strings.NewReader(file))
		if !errors.Is(err, ErrInvalidHistory) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func TestScheduleFollowsWorkload(t *testing.T) {
	workload := NewDefaultWorkload()
	workload.BaseRate, workload.BatchSize = 100, 7
	const burstStart, burstEnd = 9500 * time.Millisecond, 29500 * time.Millisecond
	schedule := workload.drawSchedule(getTestNetwork(), rand.New(rand.NewPCG(1, 0)))
	burstIndex := slices.IndexFunc(schedule, func(request scheduledRequest) bool { return request.offset >= burstStart })
	baseCount, burstCount := countScheduled(schedule[:burstIndex]), countScheduled(schedule[burstIndex:])
	if last := schedule[len(schedule)-1].offset; baseCount != 950 || burstCount != 60_000 || last >= burstEnd {
		t.Errorf("%d submissions before and %d in the burst, the last at %v", baseCount, burstCount, last)
	}
	busyCount := countScheduled(slices.DeleteFunc(schedule, func(request scheduledRequest) bool { return request.entry > 2 }))
	if share, expected := float64(busyCount)/60_950, 0.8+0.2*2/9; math.Abs(share-expected) > 0.02 {
		t.Errorf("the busy entries get %.3f of the load, expected %.3f", share, expected)
	}
}

func FuzzMergeFile(f *testing.F) {
	s := newScenario()
	runLine, records, _ := bytes.Cut(s.encodeFile(s.submissions), []byte("\n"))
	f.Add(records)
	f.Add([]byte(`{"publication":{"operator":-1},"contents":{"offset":-1}}`))
	f.Add([]byte(`{"findings":{"failure_latencies":{"-1":-1},"list_violations":{"1":{"listed":[{}]}}}}`))
	f.Fuzz(func(t *testing.T, records []byte) {
		history := NewHistory(getTestNetwork())
		if err := history.MergeFile(bytes.NewReader(slices.Concat(runLine, []byte("\n"), records))); err != nil && !errors.Is(err, ErrInvalidHistory) {
			t.Fatal(err)
		}
		if _, err := json.Marshal(checkHistory(t, history)); err != nil {
			t.Fatal(err)
		}
	})
}
