package simulator

import (
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// absence describes operators that leave in round 1 and return with intact disks.
type absence struct {
	operators  machine.OperatorSet
	roundCount uint64
	// isCutOff keeps the operators running behind a partition. Otherwise they crash.
	isCutOff bool
	// headStart is how long only the coalition reaches them after a partition.
	headStart    time.Duration
	catchUpDelay time.Duration
}

func (w *world) drawAbsence() absence {
	maxRoundCount := drawItem[uint64](w, 4, 40, 40, 100)
	if w.drawBool(2) {
		maxRoundCount = 1000
	}
	absentCount := 1
	if w.coalition.members == 0 {
		absentCount += w.random.IntN(maxFaultCount)
	}
	return absence{
		operators:    w.drawOperators(w.getHonest(), absentCount),
		roundCount:   1 + w.random.Uint64N(maxRoundCount),
		isCutOff:     w.drawBool(50),
		headStart:    drawItem(w, 0, w.drawDuration(releaseDelay)),
		catchUpDelay: drawItem(w, 0, w.drawDuration(3*roundDuration), 3*roundDuration),
	}
}

// runLongAbsence lets the coalition, if there is one, rewrite history for the operators that return.
func (w *world) runLongAbsence(a absence) {
	w.logf("absence %+v", a)
	present, liars := w.getAllOperators()&^a.operators, w.coalition.members
	if liars != 0 {
		w.checker.fifthFault = a.operators
	}
	w.runFor(w.drawDuration(roundDuration / 2))
	if a.isCutOff {
		repair := w.partition(a.operators)
		w.skipRounds(present, a.roundCount)
		// Four liars and an isolated operator are five faults. With a majority quorum, a
		// fork may then halt operators, and must not leak.
		w.checker.isForkAllowed = liars != 0 && !protocol.IsSupermajority(w.network)
		repair()
		w.schedule(a.headStart, w.blockLinks(present&^liars, a.operators))
		w.schedule(a.headStart, w.blockLinks(a.operators, present&^liars))
	} else {
		w.applyToNodes(a.operators, (*node).crash)
		w.skipRounds(present, a.roundCount)
		w.applyToNodes(a.operators, (*node).start)
	}
	if liars != 0 {
		w.coalition.rewritesHistoryFor, w.coalition.assistsDecryption = a.operators, true
	}
	w.applyToNodes(a.operators, func(n *node) { n.catchUpDelay = a.catchUpDelay })
	w.runFor(2 * roundDuration)
	w.coalition.strategy = strategy{}
	expected, label := w.getHonest(), w.getOpenRound()
	for _, n := range w.listNodes(a.operators) {
		n.catchUpDelay = 0
		if w.checker.isForkAllowed && n.getStatus().IsHalted {
			expected.Remove(n.index)
		}
	}
	w.submitFullLabel(present)
	w.waitForPublication(expected, label+1)
}

// skipRounds has operators publish all rounds up to lastRound. Those after the last
// submissions pass in an outage and drain as a backlog, which takes far fewer events.
func (w *world) skipRounds(operators machine.OperatorSet, lastRound uint64) {
	for round := uint64(1); round <= lastRound; round++ {
		if round == lastLabel+2 {
			w.applyToNodes(operators, (*node).crash)
			w.runUntil(w.getCutoff(lastRound), nil)
			w.applyToNodes(operators, (*node).start)
		}
		w.waitForPublication(operators, round)
	}
}

// hideHistory returns message without any sign that rounds have been decided, or nil.
func hideHistory(message machine.Message) machine.Message {
	switch message := message.(type) {
	case liveness.Heartbeat:
		message.HighestRound, message.Cause = 0, ""
		return message
	case publish.Status:
		return publish.Status{}
	case publish.Headers, agreement.Decided, agreement.Fork:
		return nil
	}
	return message
}

// rewriteRound answers victim's seal for a published round. If a member leads that round,
// the coalition signs all of a second decision. Otherwise it replays the true one.
func (c *coalition) rewriteRound(victim *node, update agreement.Update) {
	round, recipient := update.State.Round, newSet(victim.index)
	if round > uint64(len(c.checker.headers)) || len(update.Seals) == 0 || c.rewrittenRounds[round] {
		return
	}
	c.rewrittenRounds[round] = true
	if !c.getNode(agreement.GetLeader(round, 0, len(c.nodes))).isMalicious() {
		c.deliver(c.drawMember(), recipient, 0, agreement.Decided{Decision: *c.checker.getRound(round).decision})
		c.pushBatches(victim, round)
		return
	}
	// Without a batch of the coalition the round may be empty, which would prove a label expired.
	c.offerValue(recipient, update.Seals[:1], c.drawBool(50))
}

// offerValue sends recipients a new value with honestSeals, and the members' votes and commits
// for it in view 0, which a member must lead.
func (c *coalition) offerValue(recipients machine.OperatorSet, honestSeals []roundrecord.Seal, addsBatch bool) {
	round := honestSeals[0].Round
	leader := c.getNode(agreement.GetLeader(round, 0, len(c.nodes)))
	var tips []roundrecord.Tip
	if addsBatch {
		lane := intake.NewLane(round, leader.index, c.random.Uint64())
		tips = append(tips, roundrecord.NewTip(c.appendBatch(lane, leader.index, c.newSubmissionIDs(round, 2*c.network.MinRoundSize)).Header))
	}
	c.applyToNodes(recipients, func(victim *node) { c.pushBatches(victim, round) })
	seals := slices.Clone(honestSeals)
	for _, member := range c.listNodes(c.members) {
		seals = append(seals, roundrecord.NewSeal(machinetest.Keys{Self: member.index}, round, tips, nil))
	}
	value := roundrecord.NewValue(seals)
	sign := func(signer *node, statementType protocol.StatementType) protocol.Signature {
		return machinetest.Sign(signer.index, newStatement(statementType, round, 0, value.Digest()))
	}
	for _, member := range c.listNodes(c.members) {
		c.deliver(member, recipients, 0, agreement.Update{Value: &value, State: agreement.State{
			Round:     round,
			Proposals: []agreement.Proposal{{Digest: value.Digest(), Signature: sign(leader, protocol.TypeProposal)}},
			Vote:      new(sign(member, protocol.TypeVote)),
			Commit:    &agreement.Commit{Digest: value.Digest(), Signature: sign(member, protocol.TypeCommit)},
		}})
	}
}

// pushBatches sends victim every batch of label, repeatedly, since it stores a label
// only once it has decided the earlier rounds.
func (c *coalition) pushBatches(victim *node, label uint64) {
	for _, hash := range slices.SortedFunc(maps.Keys(c.batches), protocol.Hash.Compare) {
		for attempt := time.Duration(0); attempt < 4 && c.batches[hash].Header.Label == label; attempt++ {
			c.schedule(attempt*2*delta, func() { c.drawMember().process.sendBatch(victim, c.batches[hash]) })
		}
	}
}
