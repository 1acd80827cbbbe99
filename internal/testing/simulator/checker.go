package simulator

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/release"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// checker checks the invariants against everything that leaves an honest operator.
// It assumes that malicious operators sign anything: a receipt or a decision counts
// as soon as they could complete it.
type checker struct {
	*world
	receiptChecker
	// isForkAllowed is set beyond the fault model, where P1 and P3 are not promised.
	isForkAllowed bool
	// isKeyLossAllowed is set once honest administrators have accepted the loss of a key, and of its receipts.
	isKeyLossAllowed bool
	// isSecondHeaderAllowed is set if the two sides of a fork stay apart for longer than the release rule waits.
	isSecondHeaderAllowed bool
	// ignoresUnusedAcks forgets each ack after intake.AckTimeout, as every honest entry does. That suits
	// runs with lost disks and no liar, whose safety relies on that timeout.
	ignoresUnusedAcks bool
	// fifthFault is an honest operator that leaves beside four liars. P1 does not cover a batch
	// that only it has acked, so its acks also count only once an entry issues a receipt.
	fifthFault machine.OperatorSet
	rolledBack machine.OperatorSet

	signers          map[protocol.Statement]machine.OperatorSet
	signedDigests    map[signerSlot]protocol.Hash
	sealedRounds     [maxOperatorCount + 1]uint64
	closedRounds     [maxOperatorCount + 1]uint64
	rounds           map[uint64]*roundHistory
	headers          []protocol.SignedHeader
	publishedIn      map[protocol.SubmissionID]uint64
	lossFinders      machine.OperatorSet // The operators that have counted their data as lost.
	accused          machine.OperatorSet
	hasForkEvidence  bool
	marginCheckCount int
	lastSignedRound  uint64 // Only with a roster change.
}

type signerSlot struct {
	signer int
	machine.StatementSlot
}

// roundHistory is what has happened in one round, at any operator.
type roundHistory struct {
	decidedValues []protocol.Hash
	decision      *roundrecord.Decision // The first one that was sent.
	headerHash    protocol.Hash         // Of the first header that could be certified.
	lastView      uint64
	inputValues   map[protocol.Hash][]protocol.Hash // The values that gave each input root.
	releasers     machine.OperatorSet               // The operators at which the release rule has held.
	decryptedRoot protocol.Hash
	shufflers     machine.OperatorSet // Of the last list for which a share was made.
}

func newChecker(w *world) checker {
	return checker{
		world:          w,
		receiptChecker: receiptChecker{isOnTime: map[protocol.SubmissionID]bool{}},
		signers:        map[protocol.Statement]machine.OperatorSet{},
		signedDigests:  map[signerSlot]protocol.Hash{},
		rounds:         map[uint64]*roundHistory{},
		publishedIn:    map[protocol.SubmissionID]uint64{},
	}
}

func (c *checker) getRound(round uint64) *roundHistory {
	if c.rounds[round] == nil {
		c.rounds[round] = &roundHistory{inputValues: map[protocol.Hash][]protocol.Hash{}}
	}
	return c.rounds[round]
}

// getPossibleSigners returns the operators that have signed statement or would do so.
func (c *checker) getPossibleSigners(statement protocol.Statement) machine.OperatorSet {
	return c.signers[statement] | c.coalition.members
}

// canDecide reports whether statement is a commit or an early commit with enough possible signers for a decision.
func (c *checker) canDecide(statement protocol.Statement) bool {
	signers := c.getPossibleSigners(statement)
	return statement.Type == protocol.TypeCommit && signers.Len() >= c.network.Quorum() ||
		statement.Type == protocol.TypeEarlyCommit && signers == c.getAllOperators()
}

func (c *checker) observeMessage(sender *node, message machine.Message) {
	c.maxClockOffset = max(c.maxClockOffset, sender.clockOffset)
	switch message := message.(type) {
	case agreement.Close:
		c.observeClose(sender.index, message.Round)
	case agreement.Update:
		c.observeUpdate(sender.index, message)
	case agreement.Decided:
		if history := c.getRound(message.Decision.Round); history.decision == nil {
			history.decision = &message.Decision
		}
		statement := message.Decision.Statement()
		for _, commit := range message.Decision.Certificate().Signatures {
			c.observeSignature(commit.Operator, statement)
		}
	case intake.Ack:
		if message.Tip.Label < c.closedRounds[sender.index] && !c.rolledBack.Contains(sender.index) {
			c.failf("operator %d acked label %d after closing round %d", sender.index, message.Tip.Label, c.closedRounds[sender.index])
		}
		if !c.fifthFault.Contains(sender.index) {
			c.observeAck(sender.index, message)
		}
	case release.Confirmations:
		for _, signature := range message.Signatures {
			c.observeSignature(signature.Operator, message.Statement())
		}
	case gossip.Status:
		for _, key := range message.ShareKeys {
			if share := c.contents[protocol.Hash(key.Key)]; share.sharedStage != nil {
				c.observeShare(sender, *share.sharedStage)
				c.contents[protocol.Hash(key.Key)] = content{isInvalid: share.isInvalid}
			}
		}
	case publish.Endorsement:
		c.observeEndorsement(sender.index, message.Header.Statement())
	}
}

func (c *checker) observeUpdate(sender int, update agreement.Update) {
	state := update.State
	history := c.getRound(state.Round)
	history.lastView = max(history.lastView, state.View)
	for _, seal := range update.Seals {
		c.observeSignature(sender, seal.Statement())
		c.observeClose(sender, seal.Round)
		c.sealedRounds[sender] = max(c.sealedRounds[sender], seal.Round)
	}
	for _, proposal := range state.Proposals {
		c.observeSignature(proposal.Signature.Operator, newStatement(protocol.TypeProposal, state.Round, state.View, proposal.Digest))
	}
	if state.Vote != nil {
		c.observeSignature(sender, newStatement(protocol.TypeVote, state.Round, state.View, state.Proposals[0].Digest))
	}
	if state.Commit != nil {
		c.observeSignature(sender, newStatement(protocol.TypeCommit, state.Round, state.Commit.View, state.Commit.Digest))
	}
	if state.EarlyCommit != nil {
		c.observeSignature(sender, newStatement(protocol.TypeEarlyCommit, state.Round, state.EarlyCommit.View, state.EarlyCommit.Digest))
	}
}

// observeClose checks a close or a seal of round.
func (c *checker) observeClose(sender int, round uint64) {
	if lead := c.getCutoff(round) - c.now; lead > delta && c.timely.Contains(sender) {
		c.failf("operator %d closed round %d %v before its cutoff", sender, round, lead)
	}
	c.closedRounds[sender] = max(c.closedRounds[sender], round)
}

func newStatement(statementType protocol.StatementType, round, view uint64, digest protocol.Hash) protocol.Statement {
	return protocol.Statement{Type: statementType, Round: round, Slot: view, Digest: digest}
}

// observeSignature checks that an honest signer never signs twice, and that a round has one decision.
func (c *checker) observeSignature(signer int, statement protocol.Statement) {
	signers := c.signers[statement]
	if signers.Contains(signer) || c.coalition.members.Contains(signer) {
		return
	}
	signers.Add(signer)
	c.signers[statement] = signers
	slot := signerSlot{signer, machine.GetSlot(statement)}
	if _, isSigned := c.signedDigests[slot]; isSigned && !c.rolledBack.Contains(signer) {
		c.failf("operator %d signed two digests for %+v", signer, slot.StatementSlot)
	}
	c.signedDigests[slot] = statement.Digest

	history := c.getRound(statement.Round)
	if !c.canDecide(statement) || slices.Contains(history.decidedValues, statement.Digest) {
		return
	}
	history.decidedValues = append(history.decidedValues, statement.Digest)
	if len(history.decidedValues) > 1 && !c.isForkAllowed {
		c.failf("P3: round %d has a second decision in view %d", statement.Round, statement.Slot)
	}
}

// observeEndorsement checks that a round has one certified header, even after a fork.
// With two, a client could be shown both the publication and the expiry of one ID.
func (c *checker) observeEndorsement(signer int, statement protocol.Statement) {
	c.observeSignature(signer, statement)
	if c.getPossibleSigners(statement).Len() < c.network.Quorum() || c.isSecondHeaderAllowed {
		return
	}
	history := c.getRound(statement.Round)
	if !history.headerHash.IsZero() && history.headerHash != statement.Digest {
		c.failf("operator %d completes a second certified header for round %d", signer, statement.Round)
	}
	history.headerHash = statement.Digest
}

func (c *checker) observeInputSet(job intake.BuildInputSet, root protocol.Hash) {
	if values := c.getRound(job.Round).inputValues; !slices.Contains(values[root], job.Digest) {
		values[root] = append(values[root], job.Digest)
	}
}

// observeShare checks a use of n's key share on the output list of stage.
func (c *checker) observeShare(n *node, stage roundrecord.Stage) {
	if n.isMalicious() {
		return
	}
	shuffled, history := c.contents[stage.OutputList], c.getRound(stage.Round)
	isDecided := func(value protocol.Hash) bool { return slices.Contains(history.decidedValues, value) }
	switch {
	case shuffled.shufflers.Len() < c.network.Quorum():
		c.failf("P5: operator %d decrypts round %d after %d shuffles", n.index, stage.Round, shuffled.shufflers.Len())
	case !shuffled.verifiers.Contains(n.index):
		c.failf("P5: operator %d decrypts a chain of round %d that it has not verified", n.index, stage.Round)
	case !slices.ContainsFunc(history.inputValues[shuffled.plaintexts], isDecided):
		c.failf("P6: operator %d decrypts an undecided input set of round %d", n.index, stage.Round)
	case c.isBelowMinimum(n, c.inputSets[shuffled.plaintexts]):
		c.failf("P6: operator %d decrypts only %d inputs in round %d", n.index, len(c.inputSets[shuffled.plaintexts]), stage.Round)
	case !history.decryptedRoot.IsZero() && history.decryptedRoot != shuffled.plaintexts:
		c.failf("P6: operator %d decrypts a second input set of round %d", n.index, stage.Round)
	}
	history.decryptedRoot, history.shufflers = shuffled.plaintexts, shuffled.shufflers
}

// observeDataLoss checks that an operator with an intact disk never finds one of its
// signatures missing there, which holds only if it syncs before it sends.
func (c *checker) observeDataLoss(n *node) {
	c.lossFinders.Add(n.index)
	if !(c.coalition.members | c.rolledBack).Contains(n.index) {
		c.failf("operator %d has an intact disk and counts its data as lost", n.index)
	}
}

func (c *checker) observeEvidence(n *node, evidence roundrecord.Evidence) {
	if err := evidence.VerifyRecords(c.getKeys(0)); err != nil {
		c.failf("operator %d: %w", n.index, err)
	}
	if evidence.Kind == protocol.EvidenceTwoDecisions {
		c.hasForkEvidence = true
		return
	}
	c.accused.Add(evidence.Operator)
	if !(c.coalition.members | c.rolledBack).Contains(evidence.Operator) {
		c.failf("operator %d has %s evidence against honest operator %d", n.index, evidence.Kind, evidence.Operator)
	}
}

func (c *checker) observePublication(n *node, header protocol.SignedHeader) {
	if n.isMalicious() {
		return
	}
	c.logf("operator %d publishes round %d with %d inputs", n.index, header.Round, header.InputCount)
	switch {
	case header.Round != n.getPublishedRound()+1:
		c.failf("P3: operator %d publishes round %d after round %d", n.index, header.Round, n.getPublishedRound())
	case header.OutputRoot != header.InputRoot:
		c.failf("P2: the output of round %d is not the decryption of its inputs", header.Round)
	case c.timely.Contains(n.index) && c.now > c.getCutoff(header.Round)+publicationDeadline:
		c.failf("P4: operator %d publishes round %d %v after cutoff", n.index, header.Round, c.now-c.getCutoff(header.Round))
	case c.isForkAllowed:
	case header.Round > uint64(len(c.headers)):
		c.configuration = n.getStatus().Configuration
		c.addHeader(header)
	case header.HeaderHash != c.headers[header.Round-1].HeaderHash:
		c.failf("P3: operator %d publishes a second header for round %d", n.index, header.Round)
	}
}

func (c *checker) addHeader(header protocol.SignedHeader) {
	c.headers = append(c.headers, header)
	c.checkHeaderKeys(header.Header)
	for _, id := range c.inputSets[header.InputRoot] {
		if earlier := c.publishedIn[id]; earlier != 0 {
			c.failf("P1: submission %s is in rounds %d and %d", id, earlier, header.Round)
		}
		if id.Label != header.Round && id.Label+1 != header.Round {
			c.failf("P1: submission %s is in round %d", id, header.Round)
		}
		c.publishedIn[id] = header.Round
	}
	c.checkReceipts(c.receipts)
}

// isBelowMinimum reports whether the list ids is shorter than the minimum that the label of one of them promises.
func (c *checker) isBelowMinimum(n *node, ids []protocol.SubmissionID) bool {
	configuration := n.getStatus().Configuration
	return slices.ContainsFunc([]protocol.SubmissionID{ids[0], ids[len(ids)-1]}, func(id protocol.SubmissionID) bool {
		settings := configuration.Settings(id.Label)
		return settings.IsMinSizeEnforced && len(ids) < settings.MinRoundSize
	})
}
