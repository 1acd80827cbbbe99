package roundsummary

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/tool/perfetto"
	"petrel.example/petrel/protocol"
)

func TestSummaryDividesEachPhaseAndNamesTheCauses(t *testing.T) {
	network := testnet.New(9).Network
	getTime := func(second int) time.Time { return network.Cutoff(1).Add(time.Duration(second) * time.Second) }
	var records []perfetto.Record
	for _, member := range network.Operators {
		network.Operators[member.Index-1].Name = "op" + string(rune('0'+member.Index))
		round := &wire.Round{PublishedAt: getTime(12), Shufflers: []int{1, 2, 3, 4, 5}, Timeline: []wire.Event{
			{Name: "decided", Time: getTime(1)}, {Name: "shuffled", Time: getTime(2)}, {Name: "shuffled", Time: getTime(5)},
			{Name: "proved", Time: getTime(6)}, {Name: "chain_verified", Time: getTime(7)}, {Name: "decrypted", Time: getTime(11)},
		}}
		trace := &wire.Trace{
			Machine: wire.Machine{CoreCount: 8, LinkRate: 125e6},
			Spans:   []wire.Span{{Name: "list of operator 2", Source: 2, End: getTime(3), Outcome: wire.SpanDone}},
		}
		var total wire.UsageSample
		for second, state := range ".wcwtdcsccccw" {
			switch total.Time = getTime(second); state {
			case 'c':
				total.CPUSeconds += 8
			case 's':
				total.BusySeconds, total.StolenSeconds = total.BusySeconds+0.5, total.StolenSeconds+0.5
			case 't':
				total.BytesSent += 100e6
			case 'd':
				total.DiskSeconds += 0.6
			}
			trace.Samples = append(trace.Samples, total)
		}
		switch member.Index {
		case 8:
			trace.Workers = []wire.WorkerTrace{{Index: 1, Machine: trace.Machine, Samples: trace.Samples}}
			round.Skips = []wire.Skip{{Operator: 6, Reason: wire.SkipSilent}, {Operator: 99, Reason: "\x1b[2J"}}
		case 9: // It verifies for longer, and takes the header from its peers.
			round.Timeline = append(round.Timeline[:4], wire.Event{Name: "chain_verified", Time: getTime(10)})
			round.PublishedAt = getTime(13)
			round.Delays = []wire.Delay{{Cause: wire.DelayExclusion, Operator: 6, Seconds: 1.5}}
		}
		records = append(records, perfetto.Record{Operator: network.Operators[member.Index-1], Round: round, Trace: trace})
	}
	var output strings.Builder
	if err := Write(&output, network, protocol.Header{Round: 1, InputCount: 500_000}, append(records, perfetto.Record{})); err != nil {
		t.Fatal(err)
	}
	actual := regexp.MustCompile(` +`).ReplaceAllString(output.String(), " ")
	for _, expected := range []string{
		"500000 rows and 5 shuffles, served by 5 operators 12.00 s after",
		"1.8 times the limit of 6.85 s",
		"| Phase | Half | 90% | Last | Computing | Transferring | Disk | Waiting, and for what | Stolen |",
		"| Agreement | 1.00 | 1.00 | 1.00 | 0% | 0% | 0% | 100%: votes 100% | 0% |",
		"| Cascade | 5.00 | 5.00 | 5.00 | 25% | 25% | 25% | 25%: lists 25% | 0% |",
		"| Verifying | 7.00 | 7.00 | 10.00 | 100% | 0% | 0% | 0% | 50% |",
		"| Decrypting | 11.00 | 11.00 | >13.00 | 100% |",
		"- Verifying: op9 ended 3.00 s after the median operator, with 24.00 s of CPU time against 0.00 s.",
		"- Decrypting: op9 ended 2.00 s after the median operator, and had started 3.00 s after it.",
		"| op8, worker 1 | | | | | | | 58% | 8% | 8% | 25%: lists 8%, publication 8%, votes 8% | 4% | 48.00 |",
		"- op6: exclusion for up to 1.50 s, as seen by operators 9",
		"- op6: silent, as seen by operators 8\n- unknown, as seen by operators 8",
	} {
		if !strings.Contains(actual, expected) {
			t.Errorf("expected %q in:\n%s", expected, actual)
		}
	}
}
