package main

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// record holds what the clients sent and what the operators served. Its methods expect the caller to hold mutex.
type record struct {
	network    *network
	firstLabel int
	output     io.Writer

	mutex         sync.Mutex
	rounds        []roundRecord // Indexed by round number or label; element 0 is unused.
	submissions   map[submissionID]*submission
	lookups       []lookup
	probes        map[int][]probe // By operator, in time order.
	configuration configuration
	faults        []fault
	hasAllFaults  bool                       // The schedule is read only at the end.
	violations    map[string]map[string]bool // The distinct messages for each promise.
}

type roundRecord struct {
	submissions []*submission // With this label.
	attempts    []attempt     // For this label.
	sentCount   int           // Distinct submissions with this label that were sent so far.

	header          *header
	content         *content
	valueDigest     hash // Of the first decision that an operator served.
	hasEarlyCommits bool
	amendments      []amendment       // Of the decision.
	shuffleCount    int               // Of the first chain that an operator served.
	headerTimes     map[int]time.Time // When each operator first served the header.
	contentTimes    map[int]time.Time // When the first download from each operator ended.
	cascadeCount    int               // Operators whose records.json was checked.
	isVerified      bool
}

type submission struct {
	id          submissionID
	index       int
	payloadHash hash
	recipient   [recipientSize]byte // The start of the payload.
	isSigned    bool                // By the ledger's back end.
	isSent      bool
	hasReceipt  bool
	isOnTime    bool // A receipt arrived before the cutoff of its label.
}

// Values of a status when there is no HTTP response.
const (
	statusConnectionError = -1
	statusTimeout         = -2
)

// attempt is one POST of a submission.
type attempt struct {
	operator, status int
	start, end       time.Time
	hasRetryAfter    bool
	isAtWorker       bool
	sentCounts       [3]int   // The sentCount of the previous, the same and the next label when the response arrived.
	awaiting         *problem // Set if the reason is awaiting_submissions.
}

// problem is the body of a refusal.
type problem struct {
	Code, Reason      string
	Status            int
	RetryAfterSeconds int `json:"retry_after_seconds"`
	SubmissionCount   int `json:"submission_count"`
	MinRoundSize      int `json:"min_round_size"`
}

// probe is one GET of /readyz.
type probe struct {
	start, end time.Time
	status     int
	code       string // Of a problem document.
}

type lookup struct {
	operator, round int
	id              submissionID
	status          string
}

// content is a round's input IDs and the leaf hashes of its outputs.
type content struct {
	inputs   []submissionID
	outputs  []hash
	isSorted bool
}

func newRecord(n *network, firstLabel, lastRound int, output io.Writer) *record {
	r := &record{
		network: n, firstLabel: firstLabel, output: output,
		submissions: map[submissionID]*submission{}, probes: map[int][]probe{}, violations: map[string]map[string]bool{},
	}
	for range lastRound + 1 {
		r.rounds = append(r.rounds, roundRecord{headerTimes: map[int]time.Time{}, contentTimes: map[int]time.Time{}})
	}
	return r
}

// runLocked runs action while it holds mutex.
func (r *record) runLocked(action func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	action()
}

// addViolation records a broken promise, and prints the first messages for each promise.
func (r *record) addViolation(promise, format string, arguments ...any) {
	const maxPrintedCount = 12
	if r.violations[promise] == nil {
		r.violations[promise] = map[string]bool{}
	}
	message := fmt.Sprintf(format, arguments...)
	if !r.violations[promise][message] && len(r.violations[promise]) < maxPrintedCount {
		fmt.Fprintf(r.output, "BROKEN %s: %s\n", promise, message)
	}
	r.violations[promise][message] = true
}

func (r *record) addSubmission(id submissionID, payload []byte) *submission {
	round := &r.rounds[id.getLabel()]
	added := &submission{id: id, index: len(round.submissions), payloadHash: hashLeaf(payload), recipient: [recipientSize]byte(payload)}
	round.submissions, r.submissions[id] = append(round.submissions, added), added
	return added
}

// addHeader is checkHeader, and records when an operator of the round's roster first served the header.
func (r *record) addHeader(operator int, h header, now time.Time) bool {
	isValid := r.checkHeader(operator, h)
	if isValid && h.Round < len(r.rounds) && r.network.isMember(operator, h.Round) && r.rounds[h.Round].headerTimes[operator].IsZero() {
		r.rounds[h.Round].headerTimes[operator] = now
	}
	return isValid
}

// checkHeader records a header that operator served, and reports whether it is valid and equal to all others of its round.
func (r *record) checkHeader(operator int, h header) bool {
	if err := r.network.verifyHeader(h); err != nil {
		r.addViolation("P3", "operator %d served an invalid header for round %d: %v", operator, h.Round, err)
		return false
	}
	if h.Round >= len(r.rounds) {
		return true
	}
	round := &r.rounds[h.Round]
	if round.header == nil {
		round.header = &h
	}
	if round.header.Hash != h.Hash {
		r.addViolation("P3", "fork in round %d: operator %d served header %x after %x", h.Round, operator, h.Hash, round.header.Hash)
		return false
	}
	return true
}

// addDecision requires the decision that operator served to be valid and equal to all others of its round.
func (r *record) addDecision(operator, number int, d decision) {
	round := &r.rounds[number]
	switch digest, err := r.network.verifyDecision(d, number); {
	case err != nil:
		r.addViolation("P3", "operator %d served an invalid decision for round %d: %v", operator, number, err)
	case round.valueDigest == hash{}:
		round.valueDigest, round.hasEarlyCommits = digest, len(d.EarlyCommits) > 0
		for _, s := range d.Value.Seals {
			round.amendments = append(round.amendments, s.Amendments...)
		}
	case round.valueDigest != digest:
		r.addViolation("P3", "two decisions for round %d: operator %d served %x after %x", number, operator, digest, round.valueDigest)
	}
}

// parseContent requires inputs and outputs to have the count and the roots that h states.
func parseContent(h header, inputs, outputs []byte) (*content, error) {
	if len(inputs) != h.InputCount*idSize || len(outputs) != h.InputCount*payloadSize {
		return nil, fmt.Errorf("%d bytes of inputs and %d of outputs for input_count %d", len(inputs), len(outputs), h.InputCount)
	}
	payloads := slices.Collect(slices.Chunk(outputs, payloadSize))
	parsed := &content{isSorted: slices.IsSortedFunc(payloads, bytes.Compare)}
	var inputHashes []hash
	for index, payload := range payloads {
		id := submissionID(inputs[index*idSize:])
		inputHashes = append(inputHashes, hashLeaf(id[:]))
		parsed.inputs, parsed.outputs = append(parsed.inputs, id), append(parsed.outputs, hashLeaf(payload))
	}
	if inputRoot, outputRoot := computeRoot(inputHashes), computeRoot(parsed.outputs); inputRoot != h.InputRoot || outputRoot != h.OutputRoot {
		return nil, fmt.Errorf("input and output roots are %x and %x, expected %x and %x", inputRoot, outputRoot, h.InputRoot, h.OutputRoot)
	}
	return parsed, nil
}
