package cascade

import (
	"time"

	"petrel.example/petrel/internal/machine/cascade/timing"
)

// These are assumed times of honest work, in steps. No timer depends on them.
const (
	verificationStepCount = 2 // To verify a chain whose files are held, or to find its invalid proof.
	sliceStepCount        = 4 // To share, combine, send and check a slice.
)

// ringCount is the number of ring orders in an epoch, and so of the honest successors of a malicious shuffler.
const ringCount = 2

// MixAssumptions are the conditions under which GetMixBound holds.
type MixAssumptions struct {
	OperatorCount, Quorum int
	// Step and Stall are the longest that an honest operator uses in a late round.
	Step, Stall  time.Duration
	MessageDelay time.Duration
}

// MixBound holds the terms of the time from the decision of a late round to its publication.
// docs/design/delay-bound.md derives each.
type MixBound struct {
	Preparation, Stages, Disputes, Proofs, Budgets, Sources, Ending time.Duration
}

// GetTotal returns the sum of the terms.
func (b MixBound) GetTotal() time.Duration {
	return b.Preparation + b.Stages + b.Disputes + b.Proofs + b.Budgets + b.Sources + b.Ending
}

// GetMixBound returns the bound for a first attempt with a quorum of honest shufflers and maliciousCount malicious
// ones.
func GetMixBound(assumed MixAssumptions, maliciousCount int) (bound MixBound) {
	t := timing.Timing{Step: assumed.Step, Stall: assumed.Stall, IsLate: true,
		MaxFaultCount: assumed.OperatorCount - assumed.Quorum}
	gossipTime := t.GetStatusInterval() + 2*assumed.MessageDelay
	proofTime, fileTime, verificationTime := timing.ProofStepCount*t.Step, t.GetQueueTime()+t.Step,
		verificationStepCount*t.Step
	bound.Preparation = t.Step // Of the input list and of the transcript.
	for count := maliciousCount; count > 0; count-- {
		shufflerCount := assumed.Quorum + count
		broadcastTime := max(t.GetBroadcastTime(shufflerCount-1), fileTime)
		bound.Stages += time.Duration(shufflerCount) * t.Step
		// A witness waits this long for a shuffler's input and output together, unless that output is the last list.
		pairTime := t.GetBroadcastTime(shufflerCount-1) + 2*t.Step
		bound.Disputes += time.Duration(count-1)*pairTime + 2*broadcastTime + time.Duration(count)*(t.Step/2+2*gossipTime)
		bound.Proofs += 3*gossipTime + max(
			proofTime+2*broadcastTime+t.Step,                    // Two neighbors disagree on a projection.
			proofTime+fileTime+broadcastTime+2*verificationTime) // A proof is invalid.
		bound.Budgets += t.GetBudget() + timing.PlanInterval
		bound.Sources += time.Duration(assumed.Quorum)*(t.Step/2+t.Stall+timing.PlanInterval) + ringCount*t.Step/2
	}
	// Either an attempt without malicious shufflers follows, or the last one counted above is valid.
	// Each operator then combines the slice of its malicious shuffler again.
	sliceTime := sliceStepCount * t.Step
	honestAttempt := time.Duration(assumed.Quorum)*t.Step + max(t.GetBroadcastTime(assumed.Quorum-1), fileTime) +
		fileTime + verificationTime
	delayedSliceTime := sliceTime + t.GetQueueTime() + t.GetTurn() + time.Duration(t.MaxFaultCount)*t.Step/2
	bound.Ending = 4*assumed.MessageDelay + max(honestAttempt+sliceTime, 2*delayedSliceTime+t.GetTurn()-verificationTime)
	return bound
}
