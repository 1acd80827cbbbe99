package simulator

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// closingTactics is the part of a strategy that concerns closes. Each field is a set of victims.
type closingTactics struct {
	// withholdsClosesFrom get no close from the members' replicas.
	withholdsClosesFrom machine.OperatorSet
	// namesMissingBatchTo get closing tips that no operator can supply.
	namesMissingBatchTo machine.OperatorSet
	// completesClosesOf get all members' closes as soon as they send their own.
	completesClosesOf machine.OperatorSet
	// truthfulClosers are members, not victims: those that name no missing batch.
	truthfulClosers machine.OperatorSet
}

func (c *coalition) drawClosingTactics() closingTactics {
	drawVictims := func() machine.OperatorSet {
		return drawItem(c.world, 0, 0, c.getAllOperators(), c.drawSubset(c.getAllOperators()))
	}
	return closingTactics{drawVictims(), drawVictims(), drawVictims(), 0}
}

func (c *coalition) falsifyClosingTips(sender int, recipient *node, message agreement.Close) agreement.Close {
	if c.namesMissingBatchTo.Contains(recipient.index) && !c.truthfulClosers.Contains(sender) {
		message.Tips = []roundrecord.Tip{{Label: message.Round, Hash: protocol.Hash{1}}}
	}
	message.TipsSignature, message.RelayedTips = machinetest.Sign(sender, agreement.SignedTips{Tips: message.Tips}.Statement(message.Round)), nil
	return message
}

// completeCloses answers the close of the honest sender with those of all members.
func (c *coalition) completeCloses(sender *node, sent agreement.Close) {
	if !(c.completesClosesOf | c.rewritesHistoryFor).Contains(sender.index) || len(sent.Signatures) == c.network.Quorum() {
		return
	}
	message := agreement.Close{Round: sent.Round, Signatures: machinetest.SignAll(c.members, sent.Statement())}
	for _, member := range c.listNodes(c.members) {
		c.deliver(member, newSet(sender.index), 0, c.falsifyClosingTips(member.index, sender, message))
	}
}

// deliverBatch gives only recipient a member's new batch of ids, without delay.
func (c *coalition) deliverBatch(recipient *node, ids []protocol.SubmissionID) *batch {
	source := c.drawMember().index
	sent := c.appendBatch(intake.NewLane(ids[0].Label, source, c.random.Uint64()), source, ids)
	recipient.skipHolderWait(sent)
	recipient.process.scheduleResult(0, sent.newResult(source))
	return sent
}

// repeatBatch gives recipients a member's batch, without delay.
func (c *coalition) repeatBatch(recipients machine.OperatorSet, sent *batch) {
	c.applyToNodes(recipients, func(n *node) { n.process.scheduleResult(0, sent.newResult(sent.Header.Source)) })
}

// skipHolderWait makes n ack sent at once. The closing
// tips must protect a receipt even then.
func (n *node) skipHolderWait(sent *batch) {
	p, message := n.process, intake.HeldTips{Tips: []roundrecord.Tip{roundrecord.NewTip(sent.Header)}}
	p.scheduleStep(0, func() {
		for peer := range (n.getAllOperators() &^ newSet(n.index)).All() {
			p.replica.HandleMessage(peer, message)
		}
	})
}

// requestAcks asks every honest operator for its acks of the batches of label that lack receipts.
func (c *coalition) requestAcks(label uint64) {
	var collections []intake.CollectionID
	for _, known := range c.batches {
		if known.Header.Label == label && !known.hasReceipts {
			collections = append(collections, intake.CollectionID{Tip: roundrecord.NewTip(known.Header)})
		}
	}
	slices.SortFunc(collections, func(a, b intake.CollectionID) int { return a.Tip.Compare(b.Tip) })
	c.deliver(c.drawMember(), c.getHonest(), 0, intake.AckRequest{Collections: collections})
}

// schedulePrivateBatches collects as few honest acks as a receipt needs, at the edges of each label's window.
func (c *coalition) schedulePrivateBatches() {
	for range c.random.IntN(2 * lastLabel) {
		label := c.getOpenRound() + c.random.Uint64N(lastLabel)
		delay, count := c.drawSubmissionTime(label), drawItem(c.world, 1, c.network.MinRoundSize)
		c.schedule(delay, func() {
			recipient := drawItem(c.world, c.listNodes(c.getHonest())...)
			sent := c.deliverBatch(recipient, c.newSubmissionIDs(label, count))
			if protocol.IsSupermajority(c.network) {
				others := c.drawOperators(c.getHonest()&^newSet(recipient.index), c.network.Quorum()-c.members.Len()-1)
				c.repeatBatch(others, sent)
			}
		})
		c.schedule(delay+c.drawDuration(4*delta), func() { c.requestAcks(label) })
	}
}
