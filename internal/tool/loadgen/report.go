package loadgen

import (
	"maps"
	"math"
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

// Latency summarizes the times from the scheduled send to the verified receipt, or to the
// final error. Copies are excluded.
type Latency struct {
	Count       int     `json:"count"`
	P50Seconds  float64 `json:"p50_seconds"`
	P90Seconds  float64 `json:"p90_seconds"`
	P99Seconds  float64 `json:"p99_seconds"`
	P999Seconds float64 `json:"p999_seconds"`
	MaxSeconds  float64 `json:"max_seconds"`
}

// summarizeLatency sorts samples and returns their nearest-rank percentiles.
func summarizeLatency(samples []time.Duration) Latency {
	if len(samples) == 0 {
		return Latency{}
	}
	slices.Sort(samples)
	getQuantile := func(fraction float64) float64 {
		return samples[int(math.Ceil(fraction*float64(len(samples))))-1].Seconds()
	}
	return Latency{len(samples), getQuantile(0.5), getQuantile(0.9), getQuantile(0.99), getQuantile(0.999), getQuantile(1)}
}

func (f *findings) addMeasurement(request RequestRecord, submission SubmissionRecord, isNewID bool) {
	if isNewID {
		f.submissionCount++
	}
	if request.IsCopy {
		f.copyOutcomes[submission.Outcome]++
		return
	}
	f.outcomes[submission.Outcome]++
	if label := submission.ID.Label; submission.Outcome == OutcomeReceipt {
		f.latenciesByLabel[label] = append(f.latenciesByLabel[label], request.CompletedAt.Sub(request.ScheduledAt))
	} else {
		f.failureLatencies = append(f.failureLatencies, request.CompletedAt.Sub(request.ScheduledAt))
	}
}

func (c *checker) buildReport() Report {
	report := Report{SubmissionCount: c.submissionCount, Outcomes: c.outcomes, CopyOutcomes: c.copyOutcomes, Violations: c.violations}
	for _, count := range c.violationCounts {
		report.ViolationCount += count
	}
	report.ReceiptLatency = summarizeLatency(slices.Concat(slices.Collect(maps.Values(c.latenciesByLabel))...))
	report.FailureLatency = summarizeLatency(c.failureLatencies)
	for _, round := range c.rounds {
		delays := c.listPublicationDelays(round)
		summary := RoundReport{Round: round, ShuffleCount: c.countShufflers(round), OperatorCount: len(delays), ReceiptLatency: summarizeLatency(c.latenciesByLabel[round])}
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
