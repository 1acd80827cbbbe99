package loadgen

import (
	"context"
	"maps"
	"slices"
	"time"
)

// PublicationDeadline is the promised time from cutoff to publication (P4).
const PublicationDeadline = 180 * time.Second

// checker adds the checks of the publications to the findings of a history.
type checker struct {
	*History
	findings
	rounds []uint64 // Those that were loaded or downloaded.
}

// Check measures the history and checks it against P1 to P6. deadline is the time
// from cutoff within which a quorum must serve a round. With 0, for runs with more
// faults than P4 allows, a quorum must serve it by the end of the run.
func (h *History) Check(ctx context.Context, deadline time.Duration) (Report, error) {
	found, err := h.computeFindings(ctx)
	if err != nil {
		return Report{}, err
	}
	isListed := map[uint64]bool{}
	for round, violations := range found.ListViolations {
		isListed[round] = true
		found.Violations.addSet(violations)
	}
	for _, run := range h.Runs {
		for index := range uint64(run.RoundCount) {
			isListed[run.FirstRound+index] = true
		}
	}
	c := checker{h, found, slices.Sorted(maps.Keys(isListed))}
	for label, count := range c.UnconfirmedCounts {
		c.addViolation("P1", "%d receipts are unconfirmed: the run ended without round %d or %d", count, label, label+1)
	}
	c.checkHeaders()
	c.checkDeadlines(deadline)
	c.checkShufflers()
	return c.buildReport(), nil
}

func (c *checker) addViolation(promise, format string, arguments ...any) {
	c.Violations.addViolation(promise, format, arguments...)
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
