package loadgen

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"petrel.example/petrel/protocol"
)

// PublicationDeadline is the promised time from cutoff to publication (P4).
const PublicationDeadline = 180 * time.Second

// maxListedViolations limits the listed violations of each promise.
const maxListedViolations = 20

// Violation is one way in which a history breaks a promise.
type Violation struct {
	Promise string `json:"promise"`
	Detail  string `json:"detail"`
}

// sentSubmission merges the records of one submission ID.
type sentSubmission struct {
	payloadHash protocol.Hash
	hasReceipt  bool
	isOnTime    bool // A receipt arrived before the cutoff of its label, by the generator's clock.
}

// findings accumulates the violations and measurements of a history.
type findings struct {
	// checkedRound is the last round whose contents are included. The requests of
	// all earlier labels are included too.
	checkedRound           uint64
	submissionCount        int
	outcomes, copyOutcomes map[string]int
	latenciesByLabel       map[uint64][]time.Duration
	failureLatencies       []time.Duration
	violations             []Violation
	violationCounts        map[string]int // By promise.
}

func newFindings() findings {
	return findings{
		outcomes: map[string]int{}, copyOutcomes: map[string]int{}, latenciesByLabel: map[uint64][]time.Duration{},
		violations: []Violation{}, violationCounts: map[string]int{},
	}
}

// checker extends a copy of the findings of a history's compacted records.
type checker struct {
	*History
	findings
	rounds []uint64
	sent   map[protocol.SubmissionID]sentSubmission
}

// Check measures the history and checks it against P1 to P6. deadline is the time
// from cutoff within which a quorum must serve a round. With 0, for runs with more
// faults than P4 allows, a quorum must serve it by the end of the run.
func (h *History) Check(deadline time.Duration) Report {
	c := h.checkSubmissions(math.MaxUint64)
	c.rounds = h.listRounds()
	c.checkHeaders()
	c.checkDeadlines(deadline)
	c.checkShufflers()
	return c.buildReport()
}

// compactBefore replaces the requests and contents of the rounds before round by
// their findings. Those of round and of all earlier rounds must be complete.
func (h *History) compactBefore(round uint64) {
	h.compacted = h.checkSubmissions(round).findings
	h.Requests = slices.Clone(slices.DeleteFunc(h.Requests, func(request RequestRecord) bool {
		return request.Submissions[0].ID.Label < round
	}))
	maps.DeleteFunc(h.Contents, func(number uint64, _ ContentsRecord) bool { return number < round })
}

// checkSubmissions checks P1, P2 and P6 for the contents up to lastRound and for the
// requests with earlier labels, and measures those requests.
func (h *History) checkSubmissions(lastRound uint64) *checker {
	c := &checker{History: h, findings: h.compacted, sent: map[protocol.SubmissionID]sentSubmission{}}
	c.outcomes, c.copyOutcomes, c.latenciesByLabel = maps.Clone(c.outcomes), maps.Clone(c.copyOutcomes), maps.Clone(c.latenciesByLabel)
	c.violations, c.violationCounts, c.failureLatencies = slices.Clone(c.violations), maps.Clone(c.violationCounts), slices.Clone(c.failureLatencies)
	c.rounds = slices.DeleteFunc(h.listRounds(), func(round uint64) bool { return round <= c.checkedRound || round > lastRound })
	c.checkedRound = lastRound
	for _, request := range h.Requests {
		for _, submission := range request.Submissions {
			known, isKnown := c.sent[submission.ID]
			hasReceipt := submission.Outcome == OutcomeReceipt
			isOnTime := hasReceipt && !request.CompletedAt.IsZero() && request.CompletedAt.Before(h.Network.Cutoff(submission.ID.Label))
			c.sent[submission.ID] = sentSubmission{submission.PayloadHash, known.hasReceipt || hasReceipt, known.isOnTime || isOnTime}
			if submission.ID.Label < lastRound {
				c.addMeasurement(request, submission, !isKnown)
			}
		}
	}
	c.checkReceipts()
	c.checkOutputs()
	c.checkAnonymitySets()
	return c
}

// listRounds returns the rounds that were loaded or downloaded.
func (h *History) listRounds() []uint64 {
	isListed := map[uint64]bool{}
	for round := range h.Contents {
		isListed[round] = true
	}
	for _, run := range h.Runs {
		for index := range uint64(run.RoundCount) {
			isListed[run.FirstRound+index] = true
		}
	}
	return slices.Sorted(maps.Keys(isListed))
}

func (c *checker) addViolation(promise, format string, arguments ...any) {
	if c.violationCounts[promise]++; c.violationCounts[promise] <= maxListedViolations {
		c.violations = append(c.violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

// checkReceipts checks P1: every ID is an input at most once, in the round of its
// label or the next, and every ID with a receipt is an input.
func (c *checker) checkReceipts() {
	roundByID := map[protocol.SubmissionID]uint64{}
	for _, id := range c.Contents[c.compacted.checkedRound].InputIDs {
		roundByID[id] = c.compacted.checkedRound
	}
	for _, round := range c.rounds {
		for _, id := range c.Contents[round].InputIDs {
			if earlier, isRepeated := roundByID[id]; isRepeated {
				c.addViolation("P1", "submission %s is an input of round %d and of round %d", id, earlier, round)
			} else if round != id.Label && round != id.Label+1 {
				c.addViolation("P1", "submission %s is an input of round %d", id, round)
			}
			roundByID[id] = round
		}
	}
	var lost []protocol.SubmissionID
	for id, submission := range c.sent {
		if _, isInput := roundByID[id]; submission.hasReceipt && !isInput && id.Label < c.checkedRound {
			lost = append(lost, id)
		}
	}
	slices.SortFunc(lost, protocol.SubmissionID.Compare)
	unconfirmedCounts := map[uint64]int{}
	for _, id := range lost {
		_, hasFirstRound := c.Contents[id.Label]
		if _, hasSecondRound := c.Contents[id.Label+1]; hasFirstRound && hasSecondRound {
			c.addViolation("P1", "submission %s has a receipt but is in no recorded round", id)
		} else {
			unconfirmedCounts[id.Label]++
		}
	}
	for _, label := range slices.Sorted(maps.Keys(unconfirmedCounts)) {
		c.addViolation("P1", "%d receipts are unconfirmed: the run ended without round %d or %d", unconfirmedCounts[label], label, label+1)
	}
}

// checkOutputs checks P2: a round has as many outputs as inputs, and each known
// payload is an output exactly as often as it is the payload of an input.
func (c *checker) checkOutputs() {
	isKnown := make(map[protocol.Hash]bool, len(c.sent))
	for _, submission := range c.sent {
		isKnown[submission.payloadHash] = true
	}
	for _, round := range c.rounds {
		contents := c.Contents[round]
		if publications := c.Publications[round]; len(publications) > 0 {
			if count := publications[0].Header.InputCount; len(contents.InputIDs) != count || len(contents.OutputHashes) != count {
				c.addViolation("P2", "round %d has %d recorded inputs and %d outputs, and its header says %d", round, len(contents.InputIDs), len(contents.OutputHashes), count)
			}
		}
		unmatchedCounts := make(map[protocol.Hash]int, len(contents.InputIDs))
		for _, hash := range contents.OutputHashes {
			unmatchedCounts[hash]++
		}
		for _, id := range contents.InputIDs {
			if submission, isSent := c.sent[id]; isSent {
				if unmatchedCounts[submission.payloadHash]--; unmatchedCounts[submission.payloadHash] < 0 {
					c.addViolation("P2", "round %d has input %s but not its payload", round, id)
				}
			}
		}
		for _, hash := range contents.OutputHashes {
			if unmatchedCounts[hash] > 0 && isKnown[hash] {
				unmatchedCounts[hash]--
				c.addViolation("P2", "round %d has an output with hash %s that matches no input", round, hash)
			}
		}
	}
}

// checkHeaders checks P3: all operators serve one chain of headers, each in round order.
func (c *checker) checkHeaders() {
	for _, round := range slices.Sorted(maps.Keys(c.Publications)) {
		publications, earlier := c.Publications[round], c.Publications[round-1]
		first := publications[0]
		if len(earlier) > 0 && first.Header.Previous != earlier[0].Header.Hash() {
			c.addViolation("P3", "the header of round %d does not follow that of round %d", round, round-1)
		}
		for _, publication := range publications {
			if publication.Header != first.Header {
				c.addViolation("P3", "operators %d and %d serve different headers for round %d", first.Operator, publication.Operator, round)
			}
			// After a disk loss an operator publishes old rounds again, so one record in order suffices.
			isSameOperator := func(previous PublicationRecord) bool { return previous.Operator == publication.Operator }
			if slices.ContainsFunc(earlier, isSameOperator) && !slices.ContainsFunc(earlier, func(previous PublicationRecord) bool {
				return isSameOperator(previous) && !previous.PublishedAt.After(publication.PublishedAt)
			}) {
				c.addViolation("P3", "operator %d published round %d before round %d", publication.Operator, round, round-1)
			}
		}
	}
}

// checkDeadlines checks P4.
func (c *checker) checkDeadlines(deadline time.Duration) {
	for _, round := range c.rounds {
		delays := c.listPublicationDelays(round)
		if quorum := c.Network.Quorum(); len(delays) < quorum {
			c.addViolation("P4", "round %d was served by %d operators, expected at least %d", round, len(delays), quorum)
		} else if delay := delays[quorum-1]; deadline > 0 && delay > deadline {
			c.addViolation("P4", "round %d was served by a quorum %v after its cutoff, expected at most %v", round, delay.Round(time.Millisecond), deadline)
		}
	}
}

// checkShufflers checks P5 on the chains that the operators report; package verify
// checks their proofs. An operator that took the outputs from a peer reports no chain.
func (c *checker) checkShufflers() {
	for _, round := range c.rounds {
		if publications := c.Publications[round]; len(publications) > 0 && publications[0].Header.InputCount > 0 {
			if count := c.countShufflers(round); count < c.Network.Quorum() {
				c.addViolation("P5", "round %d has a chain of %d distinct shufflers, expected at least %d", round, count, c.Network.Quorum())
			}
		}
	}
}

// checkAnonymitySets checks the parts of P6 that a user can see: the list with a submission
// reaches the min_round_size of its label, and one with a receipt before the cutoff is in that
// round. A label of an earlier release is held only to what that release promised. A history
// of such a release has no amendments, so its rounds after the first amendment are skipped.
func (c *checker) checkAnonymitySets() {
	for _, round := range c.rounds {
		if publications := c.Publications[round]; len(publications) == 0 || publications[0].Header.Configuration != c.Configuration.Hash(round) {
			continue
		}
		ids := c.Contents[round].InputIDs
		for index, id := range ids {
			settings := c.Configuration.Settings(id.Label)
			if isFirstOfLabel := index == 0 || ids[index-1].Label != id.Label; isFirstOfLabel && settings.IsMinSizeEnforced && len(ids) < settings.MinRoundSize {
				c.addViolation("P6", "round %d has %d inputs, below min_round_size %d of label %d", round, len(ids), settings.MinRoundSize, id.Label)
			}
			if round == id.Label+1 && settings.IsOnTimeEnforced && c.sent[id].isOnTime {
				c.addViolation("P6", "submission %s had its receipt before the cutoff, but is an input of round %d", id, round)
			}
		}
	}
}
