package loadgen

import (
	"maps"
	"slices"
	"time"
)

// Report is the result of History.Check.
type Report struct {
	SubmissionCount int `json:"submission_count"` // Distinct IDs.
	// Outcomes counts the submissions by outcome, and CopyOutcomes their copies.
	Outcomes       map[string]int `json:"outcomes"`
	CopyOutcomes   map[string]int `json:"copy_outcomes"`
	ReceiptLatency Latency        `json:"receipt_latency"`
	// FailureLatency covers the submissions that got no receipt.
	FailureLatency Latency       `json:"failure_latency"`
	Rounds         []RoundReport `json:"rounds"`
	ViolationCount int           `json:"violation_count"`
	// Violations lists the first few violations of each promise.
	Violations []Violation `json:"violations"`
	// Lookups is nil if none was sent.
	Lookups *LookupReport `json:"lookups,omitempty"`
}

// LookupReport describes the lookups of a history.
type LookupReport struct {
	Outcomes map[string]int `json:"outcomes"`
	// ProofLatency covers the lookups with a verified proof, and OtherLatency all others.
	ProofLatency Latency `json:"proof_latency"`
	OtherLatency Latency `json:"other_latency"`
	// RoundProofLatency is the part of ProofLatency between the cutoff and the publication of a loaded round.
	RoundProofLatency Latency `json:"round_proof_latency"`
}

// RoundReport describes one round.
type RoundReport struct {
	Round      uint64 `json:"round"`
	InputCount int    `json:"input_count"`
	// ShuffleCount is the length of the shortest chain that an operator reported.
	ShuffleCount int `json:"shuffle_count"`
	// OperatorCount is the number of operators that served the round.
	OperatorCount int `json:"operator_count"`
	// CutoffToPublishSeconds ends when a generator has received the round from a
	// quorum of operators. It is nil if that never happened.
	CutoffToPublishSeconds *float64 `json:"cutoff_to_publish_seconds"`
	// ReceiptLatency covers the submissions with this round's label.
	ReceiptLatency Latency `json:"receipt_latency"`
}

func (c *checker) buildReport() Report {
	var receiptLatencies histogram
	for _, latencies := range c.LatenciesByLabel {
		addCounts(&receiptLatencies, latencies)
	}
	report := Report{
		SubmissionCount: c.SubmissionCount, Outcomes: c.Outcomes, CopyOutcomes: c.CopyOutcomes,
		ReceiptLatency: receiptLatencies.summarizeLatency(), FailureLatency: c.FailureLatencies.summarizeLatency(),
		ViolationCount: c.Violations.Count, Violations: append([]Violation{}, c.Violations.Listed...),
	}
	if len(c.LookupOutcomes) > 0 {
		report.Lookups = &LookupReport{c.LookupOutcomes, c.LookupLatencies.summarizeLatency(),
			c.UnprovedLookupLatencies.summarizeLatency(), c.RoundLookupLatencies.summarizeLatency()}
	}
	for _, round := range c.rounds {
		delays := c.listPublicationDelays(round)
		summary := RoundReport{Round: round, ShuffleCount: c.countShufflers(round), OperatorCount: len(delays),
			ReceiptLatency: c.LatenciesByLabel[round].summarizeLatency()}
		if len(delays) > 0 {
			summary.InputCount = c.Publications[round][0].Header.InputCount
		}
		if quorum := c.Network.Quorum(); len(delays) >= quorum {
			summary.CutoffToPublishSeconds = new(delays[quorum-1].Seconds())
		}
		report.Rounds = append(report.Rounds, summary)
	}
	return report
}

// listPublicationDelays returns, sorted, the time from the cutoff of round to its
// first observation at each operator that served it.
func (h *History) listPublicationDelays(round uint64) []time.Duration {
	delays := map[int]time.Duration{}
	for _, publication := range h.Publications[round] {
		delay := publication.ObservedAt.Sub(h.Network.Cutoff(round))
		if known, isKnown := delays[publication.Operator]; !isKnown || delay < known {
			delays[publication.Operator] = delay
		}
	}
	return slices.Sorted(maps.Values(delays))
}

// countShufflers returns the fewest distinct shufflers in a reported chain of round, or 0 if there is none.
func (h *History) countShufflers(round uint64) (minCount int) {
	for _, publication := range h.Publications[round] {
		count := len(slices.Compact(slices.Sorted(slices.Values(publication.Shufflers))))
		if count > 0 && (minCount == 0 || count < minCount) {
			minCount = count
		}
	}
	return minCount
}
