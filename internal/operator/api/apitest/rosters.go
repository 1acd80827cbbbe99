package apitest

import (
	"net/http/httptest"
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// ChangeRoster publishes two rounds, which propose a roster and adopt its key. Each of members is an index in the
// present roster, or testnet.NewOperator for one whose server is appended to c.Servers. It returns the network
// under the new roster, and that roster's first label.
func (c *Cluster) ChangeRoster(t Scope, members []int, threshold int) (next *testnet.Network, firstLabel uint64) {
	c.mutex.Lock()
	keyRound := uint64(len(c.rounds) + 2)
	present := c.findKey(keyRound)
	c.mutex.Unlock()
	listeners := map[int]*httptest.Server{}
	plan := present.PlanRosterChange(members, threshold, keyRound, func(roster *protocol.Roster) {
		for offset, member := range members {
			if member == testnet.NewOperator {
				listeners[offset], roster.Operators[offset].APIURL = newListener()
			}
		}
	})
	for offset, operator := range plan.Next.Operators {
		if listener := listeners[offset]; listener != nil {
			c.startServer(t, listener, operator)
		}
	}
	c.PublishRound(plan.Proposal)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rotations = append(c.rotations, plan.Next)
	c.publishRound([]protocol.Amendment{plan.Key}, plan.ProveChange)
	return plan.Next, keyRound + protocol.KeyDelay
}

// proveLatestRoster gives the pending change the header of the latest round, as operators do. It requires c.mutex.
func (c *Cluster) proveLatestRoster(header protocol.SignedHeader) {
	if header.NextRosterID.IsZero() {
		return
	}
	next := c.findKey(header.NextKeyFirstLabel)
	changes := slices.Clone(next.ListRosterChanges())
	changes[len(changes)-1].Header = header
	extended, err := next.ExtendRosters(changes)
	if err != nil {
		panic(err)
	}
	proved := *next
	proved.Network = extended
	c.rotations[slices.Index(c.rotations, next)] = &proved
}

// getRosters returns the network with all adopted roster changes. It requires c.mutex.
func (c *Cluster) getRosters() *protocol.Network { return c.findKey(protocol.MaxRound).Network }

// findTerm returns the last roster of the operator that applies up to the next round, or nil if it has not joined yet.
// lastRound is the last one that it holds.
func (b *backend) findTerm() (roster *protocol.Network, lastRound uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	lastRound = uint64(len(b.rounds))
	for roster = b.getRosters().ForRound(lastRound + 1); ; roster = roster.ForRound(lastRound) {
		if _, isMember := roster.FindOperator(b.server.identityKey); isMember {
			return roster, lastRound
		} else if lastRound = roster.GetFirstLabel() - 1; lastRound == 0 {
			return nil, 0
		}
	}
}

// refuseLabel returns nil if the operator signs for label now.
func (b *backend) refuseLabel(label uint64) *wire.Problem {
	roster, _ := b.findTerm()
	if roster == nil || roster.ForRound(label).GetFirstLabel() > roster.GetFirstLabel() {
		return wire.NewProblem(wire.CodeRecovering, "label %d belongs to a later roster", label)
	}
	return nil
}

// GetRosters implements api.Backend. An operator that has left knows no later change.
func (b *backend) GetRosters() *protocol.Network {
	rounds, _ := b.listRounds()
	if len(rounds) == 0 {
		return b.Network.Network
	}
	return rounds[len(rounds)-1].rosters
}
