package simulator

import (
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/recovery"
	"petrel.example/petrel/internal/machine/release"
	"petrel.example/petrel/protocol"
)

// coalition is the malicious operators. Each runs a replica whose output the
// coalition alters. The coalition also sees every honest message when it is sent,
// signs anything with its members' keys, and delivers its messages without delay.
type coalition struct {
	*world
	members machine.OperatorSet
	strategy
	rounds          map[uint64]*roundPlan
	rewrittenRounds map[uint64]bool
	assistance
}

// strategy says how the coalition misbehaves. The zero value is honest behaviour.
type strategy struct {
	// leaderTactics, if not empty, replace the members' part in agreement. One is
	// drawn for each view that a member leads.
	leaderTactics []leaderTactic
	// omittedSealers are the honest operators whose seals the members never propose.
	omittedSealers machine.OperatorSet
	// revealPercent is the probability of showing a decision as soon as one can be completed.
	revealPercent int
	closingTactics
	rotationTactics

	clockShift      time.Duration
	mixPercents     [mixTacticCount]int // The probability of each tactic, at each opportunity.
	deniedDownloads machine.OperatorSet
	// confirmsClockTo are the operators to which the members report the clock of steppedOperator.
	confirmsClockTo machine.OperatorSet
	steppedOperator int
	// rewritesHistoryFor are the operators to which the members offer published rounds anew.
	rewritesHistoryFor machine.OperatorSet
	// isSilent drops all messages but heartbeats and empty recovery replies.
	isSilent bool
	// assistsDecryption confirms, shuffles and decrypts every input set that an honest operator decides.
	assistsDecryption bool
}

func newCoalition(w *world) *coalition {
	return &coalition{world: w, rounds: map[uint64]*roundPlan{}, rewrittenRounds: map[uint64]bool{}, assistance: newAssistance()}
}

func (c *coalition) drawStrategy() {
	c.strategy = strategy{
		revealPercent:     drawItem(c.world, 0, 0, 30, 100),
		clockShift:        drawItem(c.world, 0, 0, 24*time.Hour, -24*time.Hour),
		mixPercents:       c.drawMixPercents(),
		deniedDownloads:   drawItem(c.world, 0, 0, 0, c.drawSubset(c.getHonest())),
		closingTactics:    c.drawClosingTactics(),
		isSilent:          c.drawBool(15),
		assistsDecryption: c.drawBool(30),
	}
	for range c.random.IntN(4) {
		c.leaderTactics = append(c.leaderTactics, leaderTactic(c.random.IntN(int(leaderTacticCount))))
	}
}

func (c *coalition) drawMember() *node { return drawItem(c.world, c.listNodes(c.members)...) }

// deliver hands message from a member to recipients after delay, whatever the state of the links.
func (c *coalition) deliver(sender *node, recipients machine.OperatorSet, delay time.Duration, message machine.Message) {
	for _, recipient := range c.listNodes(recipients) {
		if recipient != sender {
			c.enqueue(delay, event{process: recipient.process, sender: sender.process, message: message})
		}
	}
}

// rewriteMessage returns what a member sends recipient in place of its replica's message, or nil.
func (c *coalition) rewriteMessage(recipient *node, message machine.Message) machine.Message {
	if c.rewritesHistoryFor.Contains(recipient.index) {
		message = hideHistory(message)
	}
	controlsAgreement := len(c.leaderTactics) > 0
	switch message := message.(type) {
	case liveness.Heartbeat:
		message.UnixNanoseconds += int64(c.clockShift)
		if c.confirmsClockTo.Contains(recipient.index) {
			message.UnixNanoseconds = c.getNode(c.steppedOperator).getClock().UnixNano()
		}
		return message
	case agreement.Close:
		if c.isSilent || c.withholdsClosesFrom.Contains(recipient.index) {
			return nil
		}
		return c.falsifyClosingTips(message.TipsSignature.Operator, recipient, message)
	case recovery.Reply:
		return recovery.Reply{Nonce: message.Nonce, IsIntact: true}
	case recovery.Query:
		return message
	case agreement.Update, agreement.Decided, agreement.Fork:
		if controlsAgreement {
			return nil
		}
	}
	if c.isSilent {
		return nil
	}
	return c.rewriteCascadeMessage(message)
}

// observeMessage reacts to a message that the honest operator sender is sending.
func (c *coalition) observeMessage(sender *node, message machine.Message) {
	c.observeCascadeMessage(sender, message)
	switch message := message.(type) {
	case agreement.Close:
		c.completeCloses(sender, message)
	case agreement.Update:
		if c.rewritesHistoryFor.Contains(sender.index) {
			c.rewriteRound(sender, message)
		}
		if len(c.leaderTactics) > 0 {
			c.getRoundPlan(message.State.Round).observeUpdate(sender.index, message)
		}
	case release.Confirmations:
		if c.assistsDecryption {
			message.Signatures = machinetest.SignAll(c.members, message.Statement())
			c.deliver(c.drawMember(), machinetest.NewOperatorSet(sender.index), 0, message)
		}
	case publish.Endorsement:
		if c.assistsDecryption {
			for _, member := range c.listNodes(c.members) {
				message.Signature = machinetest.Sign(member.index, message.Header.Statement())
				c.deliver(member, machinetest.NewOperatorSet(sender.index), 0, message)
			}
		}
	}
}

// submitPrivately sends a new batch to recipient only, whose ack completes a receipt.
func (c *coalition) submitPrivately(recipient *node, label uint64) {
	source := c.drawMember()
	lane := intake.NewLane(label, source.index, c.random.Uint64())
	sent := c.appendBatch(lane, source.index, []protocol.SubmissionID{c.newSubmissionID(label)})
	recipient.skipHolderWait(sent)
	source.process.sendBatch(recipient, sent)
}

// submitForkedLane creates two batches with one parent, and shows each to some operators.
func (c *coalition) submitForkedLane(label uint64) {
	source := c.drawMember()
	lane := intake.NewLane(label, source.index, c.random.Uint64())
	parent := c.appendBatch(lane, source.index, []protocol.SubmissionID{c.newSubmissionID(label)})
	for range 2 {
		child := c.appendBatch(new(*lane), source.index, []protocol.SubmissionID{c.newSubmissionID(label)})
		for _, recipient := range c.listNodes(c.drawOperators(c.getHonest(), 1+c.random.IntN(2))) {
			source.process.sendBatch(recipient, child)
			if c.drawBool(80) {
				source.process.sendBatch(recipient, parent)
			}
		}
	}
}
