package simulator

import (
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/dkg"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/protocol"
)

// This file models package keyring, and checks the promises of key epochs. A dealing is a random
// hash, and the roster index of the one recipient whose share is invalid, if there is any.

// share is a share file.
type share struct {
	expiryRound uint64
	key         protocol.JointKey
}

// setKeyEpochs is the option for a network with the shortest key epochs.
func setKeyEpochs(network *protocol.Network) {
	network.ID, network.KeyEpochDuration = protocol.Hash{1}, protocol.MinEpochRoundCount*network.RoundDuration
	setGenesisMarker(protocol.KeyEpochMarker)(network)
}

func (p *process) runRotationJob(spec rotation.Job) {
	keys, isSetKeys := spec.(rotation.SetKeys)
	if !isSetKeys {
		p.runAttemptJob(spec, p.scheduleStep, p.replica.HandleResult, func(keyID protocol.Hash, stored share) {
			p.disk.shares[keyID] = stored
			p.reportShares()
		})
		return
	}
	delay, isFirst := p.drawJobDuration(), p.keys.Schedule == nil
	p.keys = keys
	maps.DeleteFunc(p.disk.shares,
		func(keyID protocol.Hash, s share) bool { return !keys.NeedsShare(keyID, s.expiryRound) })
	if isFirst {
		p.scheduleStep(delay, p.reportShares)
	}
}

// runAttemptJob models the dealer of n. It calls deliver and storeShare in a step of scheduleStep.
func (n *node) runAttemptJob(
	spec rotation.Job, scheduleStep func(time.Duration, func()), deliver func(machine.Result), storeShare func(protocol.Hash, share),
) {
	// Each result depends on the one before, so their order needs no queue.
	delay, outcome := n.drawJobDuration(), rotation.AttemptResult{}
	scheduleResult := func(result machine.Result) { scheduleStep(delay, func() { deliver(result) }) }
	switch spec := spec.(type) {
	case rotation.CreateShareKey:
		outcome.ExpiryRound = spec.ExpiryRound
		scheduleResult(rotation.ShareKeyCreated{AttemptResult: outcome, PublicKey: n.newHash()})
	case rotation.CreateDealing:
		outcome.ExpiryRound = spec.ExpiryRound
		dealing := dkg.Dealing{Commitments: [][][32]byte{{n.newHash()}}, EncryptedShares: [][]byte{{0}}}
		if n.usesRotationTactic(dealInvalidShare) {
			dealing.EncryptedShares[0][0] = byte(n.coalition.rotationVictim)
		}
		scheduleResult(rotation.DealingCreated{AttemptResult: outcome, Dealing: dealing})
	case rotation.StoreShare:
		scheduleStep(delay, func() { deliver(n.combineDealings(spec, storeShare)) })
	case rotation.CheckDispute:
		outcome.ExpiryRound = spec.ExpiryRound
		culprit := spec.Accuser
		if isInvalidFor(spec.Dealing, spec.Accuser) {
			culprit = spec.Dispute.Dealer
		}
		scheduleResult(rotation.DisputeChecked{AttemptResult: outcome, Culprit: culprit})
	}
}

func isInvalidFor(dealing dkg.Dealing, recipient int) bool {
	return int(dealing.EncryptedShares[0][0]) == recipient
}

func (n *node) combineDealings(spec rotation.StoreShare, storeShare func(protocol.Hash, share)) rotation.ShareStored {
	result := rotation.ShareStored{AttemptResult: rotation.AttemptResult{ExpiryRound: spec.ExpiryRound}}
	if offset := slices.IndexFunc(spec.Dealings,
		func(d dkg.Dealing) bool { return isInvalidFor(d, n.index) }); offset >= 0 {
		result.Dispute = &rotation.Dispute{Dealer: offset + 1}
	} else if n.usesRotationTactic(disputeValidShare) {
		result.Dispute = &rotation.Dispute{Dealer: n.coalition.rotationVictim}
	} else {
		key := protocol.JointKey{Commitments: make([][]protocol.Point, 1)}
		for _, dealing := range spec.Dealings {
			key.Commitments[0] = append(key.Commitments[0], dealing.Commitments[0][0])
		}
		result.KeyID = key.ComputeID(n.network.ID)
		storeShare(result.KeyID, share{spec.ExpiryRound, key})
	}
	return result
}

func (p *process) reportShares() {
	// share.key is in the backup, so no lost disk loses the first key.
	held := rotation.SharesHeld{Keys: map[protocol.Hash]protocol.JointKey{p.network.ID: {}}}
	for keyID, s := range p.disk.shares {
		held.Keys[keyID] = s.key
	}
	p.replica.HandleResult(held)
}

// hasKeyFor reports whether the shell runs spec, which it drops if that needs a share that p lacks.
func (p *process) hasKeyFor(spec machine.Job) bool {
	task, isTask := spec.(interface{ GetTask() job.Task })
	if !isTask || p.keys.Schedule == nil {
		return true
	}
	round := task.GetTask().Round
	keyID := p.keys.Schedule.Find(round).ID
	if _, isKnown := p.keys.JointKeys[keyID]; keyID == p.network.ID || round <= p.keys.PublishedRound {
		return true
	} else if !isKnown {
		p.failf("operator %d starts %T in round %d without the commitments of its key", p.index, spec, round)
	}
	switch spec.(type) {
	case job.PrepareShare, job.EncryptShare, job.CreateShare, job.CreateCheckShare:
		_, isHeld := p.disk.shares[keyID]
		p.expect(isHeld || (p.checker.rolledBack|p.coalition.members).Contains(p.index),
			"operator %d has an intact disk, and no share for round %d", p.index, round)
		return isHeld
	}
	return true
}

// checkHeaderKeys checks that the inputs of the next header have its key, and that every intact disk has its next one.
func (c *checker) checkHeaderKeys(header protocol.Header) {
	if ids := c.inputSets[header.InputRoot]; len(ids) > 0 && ids[0].Label < header.KeyFirstLabel {
		c.failf("round %d decrypts label %d of the previous key", header.Round, ids[0].Label)
	}
	if header.IsKeyLost && !c.isKeyLossAllowed {
		c.failf("round %d gives up its key, although no honest administrator has accepted that", header.Round)
	}
	if !header.NextRosterID.IsZero() {
		c.change.checkNextShares(header.NextKeyID)
		return
	}
	for _, n := range c.listNodes(c.getHonest() &^ c.rolledBack) {
		if _, isHeld := n.disk.shares[header.NextKeyID]; !isHeld && !header.NextKeyID.IsZero() {
			c.failf("operator %d has no share of the key that applies from label %d", n.index, header.NextKeyFirstLabel)
		}
	}
}

// checkErasure fails the run if one of operators keeps a share that its published header rules out.
func (w *world) checkErasure(operators machine.OperatorSet) {
	for _, n := range w.listNodes(operators) {
		header := n.disk.headers[len(n.disk.headers)-1]
		w.waitUntil("the erasure of ended shares", time.Minute,
			func() bool { return n.process.keys.PublishedRound >= header.Round })
		for keyID, s := range n.disk.shares {
			isNamed := keyID == header.NextKeyID || keyID == header.KeyID && header.NextKeyFirstLabel != header.Round+1
			w.expect(isNamed || s.expiryRound > header.Round,
				"operator %d keeps the share with expiry_round %d after round %d", n.index, s.expiryRound, header.Round)
		}
	}
}

// getNextKeyLabel returns the first label of the next key in the last published header, or 0.
func (w *world) getNextKeyLabel() uint64 {
	if len(w.checker.headers) == 0 {
		return 0
	}
	return w.checker.headers[len(w.checker.headers)-1].NextKeyFirstLabel
}

// waitForNextKey returns the first label of the next key, once a published header has one.
func (w *world) waitForNextKey(maxRoundCount int) uint64 {
	for operator := range w.getHonest().All() {
		// A quorum of wrong clocks has closed later rounds already, and only a round after those can adopt a key.
		if closedRound := w.checker.closedRounds[operator]; closedRound > w.getOpenRound() {
			w.runUntil(w.getCutoff(closedRound), func() bool { return w.getNextKeyLabel() != 0 })
		}
	}
	timeout := time.Duration(maxRoundCount)*w.network.RoundDuration + publicationDeadline
	w.waitUntil("an adopted key", timeout, func() bool { return w.getNextKeyLabel() != 0 })
	return max(w.getNextKeyLabel(), protocol.KeyDelay)
}
