package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/protocol"
)

// keyStatus is the state of the key epochs: the keys of the latest header, and what the operators report.
type keyStatus struct {
	ID             protocol.Hash `json:"id"`
	FirstLabel     uint64        `json:"first_label"`
	AgeSeconds     float64       `json:"age_seconds"`
	NextID         protocol.Hash `json:"next_id,omitzero"`
	NextFirstLabel uint64        `json:"next_first_label,omitempty"`
	// WithoutShare are the operators that report a lost share.
	WithoutShare []int `json:"without_share,omitempty"`
	// FailureReporters are those whose last attempt has failed. Accusers maps each blocker to those that name it.
	FailureReporters []int         `json:"failure_reporters,omitempty"`
	Accusers         map[int][]int `json:"blocked_by,omitempty"`
	// ProposedRosterID has yet to generate its key. RosterAccusers is Accusers for that, by the name of each blocker.
	ProposedRosterID protocol.Hash    `json:"proposed_roster_id,omitzero"`
	RosterAccusers   map[string][]int `json:"roster_blocked_by,omitempty"`
}

// summarizeKey returns nil for a network without key epochs.
func summarizeKey(configuration *protocol.Configuration, openRound uint64, operators []operatorStatus) *keyStatus {
	if settings := configuration.LatestSettings(); !settings.HasKeyEpochs || settings.IsAfterFinalRound(openRound) {
		return nil
	}
	latest := configuration.Keys().GetLatest()
	current := configuration.Keys().Find(max(openRound, configuration.Keys()[0].FirstLabel))
	key := &keyStatus{ID: current.ID, FirstLabel: current.FirstLabel, Accusers: map[int][]int{}}
	key.AgeSeconds = max(0, time.Since(configuration.Network().Cutoff(current.FirstLabel-1)).Seconds())
	if latest.ID != current.ID {
		key.NextID, key.NextFirstLabel = latest.ID, latest.FirstLabel
	}
	proposed := configuration.LatestSettings().GetProposedRoster(openRound).Roster
	if proposed != nil {
		key.ProposedRosterID, key.RosterAccusers = proposed.ComputeID(), map[string][]int{}
	}
	for _, operator := range operators {
		if operator.Status == nil || operator.Status.Key == nil {
			continue
		}
		if operator.Status.Key.LacksShare {
			key.WithoutShare = append(key.WithoutShare, operator.Index)
		}
		if failure := operator.Status.Key.RosterFailure; failure != nil && proposed != nil {
			for _, blocker := range proposed.Operators {
				if slices.Contains(failure.Blockers, blocker.Index) {
					key.RosterAccusers[blocker.Name] = append(key.RosterAccusers[blocker.Name], operator.Index)
				}
			}
		}
		if failure := operator.Status.Key.Failure; failure != nil {
			key.FailureReporters = append(key.FailureReporters, operator.Index)
			for _, blocker := range operators {
				if slices.Contains(failure.Blockers, blocker.Index) {
					key.Accusers[blocker.Index] = append(key.Accusers[blocker.Index], operator.Index)
				}
			}
		}
	}
	return key
}

func (k *keyStatus) printSummary(output io.Writer, network *protocol.Network) {
	if k == nil {
		return
	}
	age := time.Duration(k.AgeSeconds) * time.Second
	fmt.Fprintf(output, "Key %.16s applies since round %d, and is %v old.\n", k.ID.String(), k.FirstLabel, age)
	if !k.NextID.IsZero() {
		fmt.Fprintf(output, "Key %.16s replaces it from round %d (%s).\n",
			k.NextID.String(), k.NextFirstLabel, formatClockTime(network.Cutoff(k.NextFirstLabel-1)))
	}
	if len(k.WithoutShare) > 0 {
		fmt.Fprintf(output, "Operators %v have lost their key share, and count as down until a new key applies.\n",
			k.WithoutShare)
	}
	if len(k.FailureReporters) > 0 {
		fmt.Fprintf(output, "The last key rotation has failed, according to operators %v.\n", k.FailureReporters)
	}
	for _, blocker := range slices.Sorted(maps.Keys(k.Accusers)) {
		fmt.Fprintf(output, "Operator %d blocks it, according to operators %v.\n", blocker, k.Accusers[blocker])
	}
	if !k.ProposedRosterID.IsZero() {
		fmt.Fprintf(output, "Roster %.16s is proposed, and needs all its operators to generate a key.\n", k.ProposedRosterID.String())
	}
	for _, name := range slices.Sorted(maps.Keys(k.RosterAccusers)) {
		fmt.Fprintf(output, "%q blocks that key, according to operators %v.\n", name, k.RosterAccusers[name])
	}
}
