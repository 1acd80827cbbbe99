package simulator

import (
	"fmt"
	"maps"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/protocol"
)

// rotationTactic is how the coalition disturbs a key rotation.
type rotationTactic int

const (
	followRotation    rotationTactic = iota
	ignoreRotation                   // The members send no rotation message.
	hideFromVictim                   // They send the victim none, so that it would seem to block.
	signTwoShareKeys                 // The victim gets another share key than the others.
	dealInvalidShare                 // The victim's share is invalid.
	disputeValidShare                // They accuse the victim.
	withholdApproval                 // They keep the fully approved key to themselves.
	claimLostShares                  // They claim to have lost every share.
	rotationTacticCount
)

// rotationTactics is part of a strategy.
type rotationTactics struct {
	rotationTactic rotationTactic
	rotationVictim int
}

func (n *node) usesRotationTactic(tactic rotationTactic) bool {
	return n.isMalicious() && n.coalition.rotationTactic == tactic
}

// rewriteRotationMessage returns what the member sender sends recipient in place of message, or nil.
func (c *coalition) rewriteRotationMessage(sender int, recipient *node, message machine.Message) machine.Message {
	isVictim := recipient.index == c.rotationVictim
	switch message := message.(type) {
	case rotation.State, rotation.Reveal:
		if c.rotationTactic == ignoreRotation || c.rotationTactic == hideFromVictim && isVictim {
			return nil
		}
		state, isState := message.(rotation.State)
		if isState && c.rotationTactic == signTwoShareKeys && isVictim {
			statement := rotation.NewStatement(protocol.TypeShareKey, state.ExpiryRound, protocol.Hash{1})
			state.ShareKeys = append([]*rotation.SignedValue{}, state.ShareKeys...)
			state.ShareKeys[sender-1] = &rotation.SignedValue{
				Value:     statement.Digest,
				Signature: machinetest.Sign(sender, statement).Bytes,
			}
			return state
		} else if isState && c.rotationTactic == claimLostShares && c.drawBool(50) {
			return rotation.Shortage{LostShares: []protocol.Hash{state.Parent}}
		}
	case rotation.RosterApproval:
		if c.rotationTactic == withholdApproval && !recipient.isMalicious() {
			return nil
		}
	case replica.Approvals:
		// A member's own seal still offers the key, so an honest operator can find it adopted.
		if c.rotationTactic == withholdApproval && message.Amendment.IsKeyAmendment() && !recipient.isMalicious() {
			return nil
		}
	}
	return message
}

var rotationFaultModels = []faultModel{maliciousMinority, lostDisks, maliciousMinority, crashFaults, faultyMinority}

// RunRotationSeed runs a network of roster through a key rotation. It has faults during the first attempts,
// and faults and submissions around the key's first label. Lost disks then need a second rotation.
func RunRotationSeed(roster Roster, seed uint64) SeedResult {
	w, model := newRosterWorld(roster, seed), rotationFaultModels[seed%uint64(len(rotationFaultModels))]
	coverage := Coverage{"failed attempts": 0, "lost shares": 0, "receipts at a boundary": 0}
	w.runGuarded(func() { w.runRotation(model, coverage) })
	maps.Copy(coverage, w.measureCoverage())
	delete(coverage, "forks")
	delete(coverage, "margin checks")
	result := SeedResult{Checksum: w.checksum, Duration: w.now, Coverage: coverage}
	if w.err != nil {
		result.Err = fmt.Errorf("seed %d (rotation, %s): %w", seed, model, w.err)
	}
	return result
}

func (w *world) runRotation(model faultModel, coverage Coverage) {
	setKeyEpochs(w.network)
	w.network.MinRoundSize = drawItem(w, 1, 2, 3, 8)
	w.configureFaults(model)
	targets, resumeFaults := w.faults.targets, w.disturbRotation()
	w.startNodes()
	const lastFaultRound = 7 // The first attempt expires with round 5.
	w.faults.scheduleFaults(w.random.IntN(12), lastFaultRound)
	w.runUntil(w.getCutoff(lastFaultRound), nil)
	for _, n := range w.listNodes(w.timely) {
		if failure := n.getStatus().RotationFailure; failure != nil {
			coverage["failed attempts"]++
			w.expect(failure.Blockers&w.timely == 0 || failure.Reason == rotation.ReasonNoApproval && targets != 0,
				"operator %d blames the timely operators %09b: %s", n.index, failure.Blockers&w.timely, failure.Reason)
		}
	}
	w.faults.stop()
	w.coalition.strategy = strategy{}
	firstLabel := w.waitForNextKey(4 * rotation.AttemptRoundCount)

	w.runUntil(w.getCutoff(firstLabel-3), nil)
	resumeFaults()
	w.scheduleBoundaryLoad()
	lastRound := w.getOpenRound() + lastLabel
	w.runUntil(w.getCutoff(lastRound), nil)
	w.waitForPublication(w.timely, lastRound)
	w.faults.stop()
	w.waitForPublication(w.getHonest(), lastRound)
	w.checkErasure(w.getHonest())
	for _, id := range w.checker.receipts {
		if id.Label == firstLabel-1 {
			coverage["receipts at a boundary"]++
		}
	}
	w.replaceLostShares(firstLabel, coverage)
}

// disturbRotation replaces the drawn strategy by one against key generation. resume restores that and the fault targets.
func (w *world) disturbRotation() (resume func()) {
	targets, drawn := w.faults.targets, w.coalition.strategy
	// These tactics stall an honest operator's rounds for longer than an attempt, and belong to the boundary.
	w.coalition.leaderTactics, w.coalition.closingTactics = nil, closingTactics{}
	w.coalition.rotationTactic = rotationTactic(w.random.IntN(int(rotationTacticCount)))
	w.coalition.rotationVictim = drawItem(w, w.listNodes(w.getHonest())...).index
	w.logf("malicious %09b, timely %09b, %+v", w.coalition.members, w.timely, w.coalition.strategy)
	return func() { w.faults.targets, w.coalition.strategy = targets, drawn }
}

// scheduleBoundaryLoad schedules submissions and faults for the next rounds.
func (w *world) scheduleBoundaryLoad() {
	w.scheduleSubmissions(1 + w.random.IntN(28))
	if w.coalition.members != 0 {
		w.coalition.schedulePrivateBatches()
	}
	w.faults.scheduleFaults(w.random.IntN(12), lastLabel)
}

// replaceLostShares waits for another key, if an honest operator lacks its share of the key of label.
func (w *world) replaceLostShares(label uint64, coverage Coverage) {
	for _, n := range w.listNodes(w.getHonest()) {
		if _, isHeld := n.disk.shares[w.checker.headers[label-1].KeyID]; !isHeld && w.err == nil {
			coverage["lost shares"]++
			w.coalition.strategy = strategy{}
			w.waitForNextKey(4 * rotation.AttemptRoundCount)
		}
	}
}
