package replica

import (
	"time"

	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/protocol"
)

// BoundAssumptions describes a round of 60,000 rows on the reference cluster.
var BoundAssumptions = cascade.MixAssumptions{
	OperatorCount: 9, Quorum: 5,
	Step: cascade.MaxLateStep, Stall: 375 * time.Millisecond, MessageDelay: 100 * time.Millisecond,
}

// GetDecisionBound returns the longest time from a cutoff to its decision, if malicious operators accept that
// failedViewCount of them are excluded for their views and, with hasSealDelayer, one for its closing tips.
func GetDecisionBound(parameters protocol.Parameters, hasSealDelayer bool, failedViewCount int) time.Duration {
	delta, messageDelay := parameters.MaxMessageDelay, BoundAssumptions.MessageDelay
	return agreement.GetSealBound(parameters, messageDelay, hasSealDelayer) + agreement.GetVotingBound(delta, messageDelay) +
		time.Duration(failedViewCount)*agreement.GetFailedViewBound(delta, messageDelay)
}

// GetRoundBound returns the longest time from a cutoff to publication with four malicious operators, under BoundAssumptions.
func GetRoundBound(parameters protocol.Parameters) (bound time.Duration) {
	maxMaliciousCount := BoundAssumptions.OperatorCount - BoundAssumptions.Quorum
	for delayerCount := range maxMaliciousCount + 1 {
		mix := cascade.GetMixBound(BoundAssumptions, maxMaliciousCount-delayerCount)
		decisionTime := max(GetDecisionBound(parameters, false, delayerCount), cascade.LateRoundAge)
		if delayerCount > 0 {
			decisionTime = max(decisionTime, GetDecisionBound(parameters, true, delayerCount-1))
		}
		// The release rule waits beside the shuffles. Up to four slices may then be combined again, and not just one.
		bound = max(bound, decisionTime+max(mix.GetTotal(), 2*parameters.ReleaseDelay+2*mix.Ending))
	}
	return bound
}
