package simulator

import (
	"bytes"
	"cmp"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// mixTactic is a way in which a malicious operator deviates in the cascade.
type mixTactic int

const (
	tagColumn mixTactic = iota
	signUndecodableList
	withholdStage
	withholdProof
	claimFalseInput
	claimFalseOutput
	// serveOtherBytes gives each request its own bytes: a list that is not the signed
	// one, different plaintexts for different peers, or a corrupted relay.
	serveOtherBytes
	sendInvalidShare
	sendWrongPlaintexts
	// complainFalsely also accuses every honest operator.
	complainFalsely
	signTwoRecords
	// serveOtherFile answers a request with the content of another file of the same size.
	serveOtherFile
	// signInputAsOutput gives two lists one hash.
	signInputAsOutput
	// signOtherColumnA gives one column two hashes, in the proof records of two chains.
	signOtherColumnA
	mixTacticCount
)

func (c *coalition) drawMixPercents() (percents [mixTacticCount]int) {
	for range c.random.IntN(5) {
		percents[c.random.IntN(len(percents))] = drawItem(c.world, 30, 100)
	}
	return percents
}

// accuseHonestOperators returns the accusations of all members against all honest operators.
func (c *coalition) accuseHonestOperators(round, epoch uint64) (records []recordlog.Record) {
	for _, accused := range c.listNodes(c.getHonest()) {
		accusation := exclusion.Accusation{Epoch: epoch, Accused: accused.index}
		for _, accusation.Signature = range machinetest.SignAll(c.members, accusation.Statement(round)) {
			records = append(records, recordlog.Record{Accusation: new(accusation)})
		}
	}
	return records
}

func signStage(stage roundrecord.Stage) recordlog.Record {
	return recordlog.Record{Stage: &roundrecord.SignedStage{Stage: stage, Signature: machinetest.Sign(stage.Operator, stage.Statement())}}
}

func signProof(proof roundrecord.ShuffleProof) recordlog.Record {
	proof.Signature = machinetest.Sign(proof.Operator, proof.Statement())
	return recordlog.Record{Proof: &proof}
}

// chooseServedFile returns the file whose content p sends for a request of requested.
func (p *process) chooseServedFile(requested job.File) job.File {
	if !p.drawCheat(serveOtherFile) {
		return requested
	}
	candidates := []job.File{requested}
	for name, file := range p.files {
		if name != requested && !file.hash.IsZero() && name.RowCount > 0 && getFileSize(name) == getFileSize(requested) {
			candidates = append(candidates, name)
		}
	}
	slices.SortFunc(candidates, func(a, b job.File) int {
		return cmp.Or(bytes.Compare(a.Scope[:], b.Scope[:]), cmp.Compare(a.Kind, b.Kind), a.Operator-b.Operator, a.Slice-b.Slice)
	})
	return drawItem(p.world, candidates...)
}

// rewriteCascadeMessage returns what a member sends in place of message.
func (c *coalition) rewriteCascadeMessage(message machine.Message) machine.Message {
	switch sent := message.(type) {
	case gossip.Status:
		if c.drawBool(c.mixPercents[complainFalsely]) {
			sent.Complaint = c.lastHonestStage.ID()
			if c.accusedStage != c.lastHonestStage {
				c.accusedStage = c.lastHonestStage
				c.deliver(c.drawMember(), c.getHonest(), 0, recordlog.Records{Round: sent.Round, Records: c.accuseHonestOperators(sent.Round, c.lastHonestStage.Epoch/2)})
			}
		}
		return sent
	case recordlog.Records:
		var other recordlog.Record
		switch last := sent.Records[len(sent.Records)-1]; {
		case !c.drawBool(c.mixPercents[signTwoRecords]):
			return message
		case last.Stage != nil && c.members.Contains(last.Stage.Stage.Operator):
			stage := last.Stage.Stage
			stage.OutputList = c.newHash()
			other = signStage(stage)
		case last.Proof != nil && c.members.Contains(last.Proof.Operator):
			proof := *last.Proof
			proof.Proof = c.newHash()
			other = signProof(proof)
		}
		c.deliver(c.drawMember(), c.drawSubset(c.getHonest()), 0, recordlog.Records{Round: sent.Round, Records: []recordlog.Record{other}})
	}
	return message
}

// assistance is what the coalition knows and has signed of the cascades.
type assistance struct {
	rings                         map[uint64][]byte                       // By round.
	stageBySlot                   map[roundrecord.Stage]roundrecord.Stage // The key has no OutputList.
	chainRecords                  map[protocol.Hash][]recordlog.Record
	lastHonestStage, accusedStage roundrecord.Stage
}

func newAssistance() assistance {
	return assistance{rings: map[uint64][]byte{}, stageBySlot: map[roundrecord.Stage]roundrecord.Stage{}, chainRecords: map[protocol.Hash][]recordlog.Record{}}
}

func (c *coalition) observeCascadeMessage(sender *node, message machine.Message) {
	switch sent := message.(type) {
	case recordlog.Records:
		if ring := sent.Records[0].Ring; ring != nil {
			c.rings[sent.Round] = ring.Operators
		}
		if own := sent.Records[len(sent.Records)-1].Stage; own != nil && own.Stage.Operator == sender.index {
			slot := own.Stage
			slot.OutputList = protocol.Hash{}
			c.stageBySlot[slot], c.lastHonestStage = own.Stage, own.Stage
			c.assistDecryption(sender, sent.Round)
		}
	case gossip.Status:
		c.assistDecryption(sender, sent.Round)
	}
}

// assistDecryption does all that the members can do to open victim's gate, whichever
// input set it has. They help to exclude the honest operators that victim does not
// reach, and shuffle, prove and decrypt in the attempt that remains.
func (c *coalition) assistDecryption(victim *node, round uint64) {
	if !c.assistsDecryption || victim.process.inputList.RowCount == 0 {
		return
	}
	var order []int
	var stageEpoch uint64
	for view := range uint64(len(c.nodes)) {
		operator, excluded := agreement.GetLeader(round, view, len(c.nodes)), victim.process.excluded[round]
		if ring := c.rings[round]; ring != nil && !excluded.Contains(int(ring[0])) {
			operator, stageEpoch = int(ring[view]), 1
		}
		if !excluded.Contains(operator) {
			order = append(order, operator)
		}
	}
	lists := recordlog.NameLists(victim.process.inputList, stageEpoch, order)
	input := roundrecord.ChainInput{Round: round, InputRoot: lists[0].Scope, RowCount: lists[0].RowCount, List: lists[0].Scope}
	records := c.accuseHonestOperators(round, 0)
	var stages []roundrecord.Stage
	for index, operator := range order {
		slot := input.FirstStage(stageEpoch, operator)
		if index > 0 {
			slot = stages[index-1].NextStage(operator)
		}
		stage, isSigned := c.stageBySlot[slot]
		if !isSigned && !c.members.Contains(operator) {
			break
		} else if !isSigned {
			stage = slot
			stage.OutputList = c.getNode(operator).process.writeFile(lists[index+1], c.shuffleList(slot.InputList, operator, false, false))
			c.stageBySlot[slot] = stage
		}
		stages, records = append(stages, stage), append(records, signStage(stage))
	}
	if len(stages) == len(order) && len(order) > 0 {
		id := stages[len(order)-1].ID()
		if c.chainRecords[id] == nil {
			c.chainRecords[id] = c.finishChain(stages, lists)
		}
		records = append(records, c.chainRecords[id]...)
	}
	c.deliver(c.drawMember(), newSet(victim.index), 0, recordlog.Records{Round: round, Records: records})
}

// finishChain creates the members' proofs, shares and plaintexts for a signed chain.
func (c *coalition) finishChain(stages []roundrecord.Stage, lists []job.File) (records []recordlog.Record) {
	last := stages[len(stages)-1]
	for _, stage := range stages {
		if !c.members.Contains(stage.Operator) {
			continue
		}
		member := c.getNode(stage.Operator).process
		member.writeFile(lists[last.Position], last.OutputList)
		nameFile := func(kind job.FileKind) job.File {
			return job.File{Kind: kind, RowCount: last.RowCount, Scope: last.ID(), Operator: member.index}
		}
		proof := roundrecord.ShuffleProof{Round: last.Round, Chain: last.ID(), Position: stage.Position, Operator: member.index}
		proof.Proof = member.writeFile(nameFile(job.ProofFile), c.newHash())
		if stage.Position > 1 {
			proof.Input = projectList(stage.InputList, last)
		}
		if columnA := lists[stage.Position]; stage != last {
			proof.Output, columnA.Kind = projectList(stage.OutputList, last), job.ColumnAFile
			member.writeFile(columnA, proof.Output.A)
			member.writeFile(nameFile(job.ColumnBFile), proof.Output.B)
		}
		records = append(records, signProof(proof))
		for index, rows := range recordlog.ListSlices(last.RowCount, last.Position) {
			share := roundrecord.CheckShare{Round: last.Round, Chain: last.ID(), Slice: rows, Operator: member.index, Data: c.createCheckShare(false)}
			sliceShare := roundrecord.Share{Round: last.Round, Chain: last.ID(), Slice: rows, Operator: member.index}
			sliceShare.File = member.writeFile(nameFile(job.ShareFile).SelectSlice(index, rows), c.newHash())
			sliceShare.Signature = machinetest.Sign(member.index, sliceShare.Statement())
			share.Plaintexts = member.writeFile(nameFile(job.PlaintextFile).SelectSlice(index, rows), c.decryptSlice(last.OutputList, rows))
			share.Signature = machinetest.Sign(member.index, share.Statement())
			records = append(records, recordlog.Record{Share: &sliceShare}, recordlog.Record{CheckShare: &share})
		}
	}
	return records
}
