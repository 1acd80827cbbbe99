package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
)

// findConnected returns a largest set of ready operators in which none suspects
// another. Any quorum within that set publishes, so it bounds the margin from below.
// While none is ready, one that lacks only a quorum counts, so that a negative margin is the number that must return.
func findConnected(operators []operatorStatus) machine.OperatorSet {
	hasReadyOperator := slices.ContainsFunc(operators, func(operator operatorStatus) bool { return operator.State == wire.StateReady })
	var ready machine.OperatorSet
	suspected := map[int][]int{}
	for _, operator := range operators {
		if operator.State == wire.StateReady || !hasReadyOperator && operator.State == wire.StateNoQuorum {
			ready.Add(operator.Index)
			suspected[operator.Index] = listSuspected(operator.Status)
		}
	}
	return machine.FindLargestClique(ready, func(operator, peer int) bool { return !slices.Contains(suspected[operator], peer) })
}

// listSlow returns the fewest of connected without which none of them reports slowness.
func listSlow(operators []operatorStatus, connected machine.OperatorSet) []int {
	return slices.Collect(machine.FindSlowOperators(connected, func(operator int) (report machine.OperatorSet) {
		for _, index := range operators[operator-1].Status.ObservedSlow {
			report.Add(index)
		}
		return report
	}).All())
}

func listSuspected(status *wire.Status) (suspected []int) {
	for _, peer := range status.Peers {
		if peer.IsSuspected {
			suspected = append(suspected, peer.Operator)
		}
	}
	return suspected
}

// diskReplacement says whether one more operator may give up its data.
type diskReplacement struct {
	IsSafe bool `json:"is_safe"`
	// Obstacle says what to wait for, unless IsSafe is set.
	Obstacle string `json:"obstacle,omitempty"`
	// SoleHolders have transcripts or evidence that no other operator has. IsSafe does not cover them.
	SoleHolders []int `json:"sole_holders,omitempty"`
	// PossibleSoleHolders are unreachable, and may have transcripts that no reachable operator has. IsSafe does not cover them.
	PossibleSoleHolders []int              `json:"possible_sole_holders,omitempty"`
	UnderReplicated     []wire.RoundCopies `json:"under_replicated,omitempty"`
}

// hasAllTranscripts is false for an operator that is not ready, which may lack the latest rounds.
func hasAllTranscripts(operator operatorStatus) bool {
	return operator.State == wire.StateReady && operator.Status != nil && operator.Status.Transcripts != nil && operator.Status.Transcripts.FirstRetainedRound == 1 && operator.Status.Transcripts.MissingCount == 0
}

// isReportedRecovering reports whether one of operators hears that the operator with index is recovering.
func isReportedRecovering(operators []operatorStatus, index int) bool {
	return slices.ContainsFunc(operators, func(operator operatorStatus) bool {
		return operator.Status != nil && slices.ContainsFunc(operator.Status.Peers, func(peer wire.PeerStatus) bool {
			return peer.Operator == index && peer.IsHeard && peer.IsRecovering
		})
	})
}

func assessDiskReplacement(operators []operatorStatus, failureMargin, quorum int) (result diskReplacement) {
	var incomplete []int
	var underReplicatedCount, repairableCount uint64
	isArchiveComplete := slices.ContainsFunc(operators, hasAllTranscripts)
	for _, operator := range operators {
		if operator.Status == nil {
			if !isArchiveComplete {
				result.PossibleSoleHolders = append(result.PossibleSoleHolders, operator.Index)
			}
			if isReportedRecovering(operators, operator.Index) {
				incomplete = append(incomplete, operator.Index)
			}
			continue
		}
		transcripts := operator.Status.Transcripts
		if transcripts == nil {
			result.Obstacle = fmt.Sprintf("the release of operator %d does not count copies", operator.Index)
			continue
		}
		if transcripts.BackfillCount > 0 || operator.State == wire.StateRecovering {
			incomplete = append(incomplete, operator.Index)
		}
		// An operator that has stopped or is cut off sees no other copy.
		if transcripts.SoleCopyCount > 0 && (operator.State == wire.StateReady || !isArchiveComplete) || transcripts.SoleEvidenceCount > 0 {
			result.SoleHolders = append(result.SoleHolders, operator.Index)
		}
		// An operator that is gone for good must not block every replacement.
		repairableCount = max(repairableCount, transcripts.UnderReplicatedCount-min(transcripts.AwaitingPeersCount, transcripts.UnderReplicatedCount))
		// The operator with the longest retention reports the most rounds.
		listed := transcripts.UnderReplicated[:min(len(transcripts.UnderReplicated), wire.MaxUnderReplicatedRanges)]
		if cmp.Or(cmp.Compare(transcripts.UnderReplicatedCount, underReplicatedCount), len(listed)-len(result.UnderReplicated)) > 0 {
			underReplicatedCount, result.UnderReplicated = transcripts.UnderReplicatedCount, listed
		}
	}
	switch {
	case len(incomplete) > 0:
		result.Obstacle = fmt.Sprintf("operators %v are still recovering or fetching transcripts", incomplete)
	case repairableCount > 0:
		result.Obstacle = fmt.Sprintf("%d transcripts have too few copies", repairableCount)
	case failureMargin < 1:
		result.Obstacle = "no quorum would be left to restore it from"
		if connected := findConnected(operators); connected.Len() > quorum && len(listSlow(operators, connected)) > 0 {
			result.Obstacle = fmt.Sprintf("no quorum would be left without operators %v, which are slow", listSlow(operators, connected))
		}
	}
	result.IsSafe = result.Obstacle == ""
	return result
}

func (r diskReplacement) printAdvice(output io.Writer) {
	var exceptions []string
	if len(r.SoleHolders) > 0 {
		exceptions = append(exceptions, fmt.Sprintf("at operators %v, which have the only copy of some transcripts or evidence", r.SoleHolders))
	}
	if len(r.PossibleSoleHolders) > 0 {
		exceptions = append(exceptions, fmt.Sprintf("at operators %v, which are unreachable and may have the only copy of some transcripts", r.PossibleSoleHolders))
	}
	switch {
	case !r.IsSafe:
		fmt.Fprintf(output, "Do not replace another disk yet: %s.\n", r.Obstacle)
	case len(exceptions) > 0:
		fmt.Fprintf(output, "The next disk may be replaced, except %s.\n", strings.Join(exceptions, ", and "))
	default:
		fmt.Fprintln(output, "The next disk may be replaced.")
	}
	for _, rounds := range r.UnderReplicated {
		fmt.Fprintf(output, "Reachable copies of the transcripts of rounds %d to %d: %d.\n", rounds.FirstRound, rounds.LastRound, rounds.CopyCount)
	}
}
