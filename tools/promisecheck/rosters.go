package main

// This file implements docs/spec-rosters.md, and the amendments that a roster change or a key rotation needs.

import (
	"errors"
	"fmt"
	"slices"
)

const amendmentStatement = 14

// roster is the operators and the threshold that apply from firstLabel.
type roster struct {
	Parent    hash
	Threshold int
	Operators []rosterEntry

	id         hash
	firstLabel int
	// members has the tool's number for each of Operators. The numbers follow the network file, and then the order of joining.
	members []int
}

type rosterEntry struct {
	Index       int
	Name        string
	URL         string `json:"api_url"`
	PeerAddress string `json:"peer_address"`
	Key         hash   `json:"identity_key"`
	ShareKey    hash   `json:"share_key"`
}

type rosterChange struct {
	Roster roster
	Header header
}

// amendment omits the settings, so the digest of an amendment that changes one is wrong and is reported.
type amendment struct {
	ExpiryRound int `json:"expiry_round"`
	Key         *keyChange
	Roster      *roster
	Approvals   []signature
}

type keyChange struct{ ID, Parent, Roster hash }

type adoptedAmendment struct {
	Round     int
	Amendment amendment
}

func (r *roster) computeID() hash {
	fields := []any{r.Parent, r.Threshold, len(r.Operators)}
	for _, o := range r.Operators {
		fields = append(fields, o.Index, o.Name, o.URL, o.PeerAddress, o.Key, o.ShareKey)
	}
	return hashMessage("roster-id", fields...)
}

func (a amendment) computeDigest() hash {
	fields := []any{1, a.ExpiryRound, 0, 0, 0, 0, 0, 0, hash{}}
	if a.Key != nil {
		fields = append(fields, "key", *a.Key)
	}
	if a.Roster != nil {
		fields = append(fields, "roster", a.Roster.computeID())
	}
	return hashMessage("amendment", fields...)
}

// hashConfiguration returns the configuration hash of round, from the amendments of that or a later round.
func (n *network) hashConfiguration(amendments []adoptedAmendment, round int) hash {
	var fields []any
	for _, a := range amendments {
		if a.Round <= round {
			fields = append(fields, a.Round, a.Amendment.computeDigest())
		}
	}
	return hashMessage("configuration", append([]any{n.ID, len(fields) / 2}, fields...)...)
}

// verifyApprovals requires a quorum of the roster of round, or for a key all operators that get a share of it.
func (n *network) verifyApprovals(a amendment, round int) error {
	signers := n.getRoster(round)
	minCount := signers.Threshold
	if a.Key != nil {
		if a.Roster != nil {
			signers = *a.Roster
			signers.id = signers.computeID()
		}
		if minCount = len(signers.Operators); a.Key.Roster != signers.id {
			return fmt.Errorf("key.roster is %x, expected %x", a.Key.Roster, signers.id)
		}
	}
	return n.verifyRosterSignatures(signers, a.Approvals, minCount, amendmentStatement, a.ExpiryRound, 0, a.computeDigest())
}

// listRosters returns the verified chain, from the roster of the network file.
func (n *network) listRosters() []roster {
	if chain := n.chain.Load(); chain != nil {
		return *chain
	}
	first := roster{Threshold: n.Threshold, Operators: n.Operators, id: n.ID}
	for index := range n.Operators {
		first.members = append(first.members, index+1)
	}
	return []roster{first}
}

func (n *network) getRoster(round int) (result roster) {
	for _, r := range n.listRosters() {
		if r.firstLabel <= round {
			result = r
		}
	}
	return result
}

func (n *network) isMember(operator, round int) bool {
	return slices.Contains(n.getRoster(round).members, operator)
}

// listOperators returns the operators of all rosters. An operator's number is its index plus 1.
func (n *network) listOperators() (operators []rosterEntry) {
	for _, r := range n.listRosters() {
		for index, member := range r.members {
			if member > len(operators) {
				operators = append(operators, r.Operators[index])
			}
		}
	}
	return operators
}

// extendChain verifies changes, and appends those that are new. Calls must not overlap.
func (n *network) extendChain(changes []rosterChange) error {
	for index, change := range changes {
		chain, next := n.listRosters(), change.Roster
		next.id, next.firstLabel = next.computeID(), change.Header.NextKeyFirstLabel
		switch parent := chain[index]; {
		case next.Parent != parent.id || change.Header.NextRosterID != next.id:
			return fmt.Errorf("roster change %d does not link its parent, its roster and its header", index+1)
		case n.getRoster(change.Header.Round).id != parent.id || next.firstLabel <= change.Header.Round:
			return fmt.Errorf("the header of roster change %d is not of a round of its parent", index+1)
		case next.Threshold <= len(next.Operators)/2:
			return fmt.Errorf("roster change %d has the threshold %d for %d operators", index+1, next.Threshold, len(next.Operators))
		}
		if err := n.verifyHeader(change.Header); err != nil {
			return fmt.Errorf("roster change %d: %w", index+1, err)
		}
		if index+1 < len(chain) {
			if known := chain[index+1]; known.id != next.id || known.firstLabel != next.firstLabel {
				return errors.New("the roster chain is a fork of an earlier one")
			}
			continue
		}
		operators := n.listOperators()
		for _, o := range next.Operators {
			operatorIndex := slices.IndexFunc(operators, func(known rosterEntry) bool { return known.Key == o.Key })
			if operatorIndex < 0 {
				operatorIndex, operators = len(operators), append(operators, o)
			}
			next.members = append(next.members, operatorIndex+1)
		}
		chain = append(slices.Clone(chain), next)
		n.chain.Store(&chain)
	}
	return nil
}
