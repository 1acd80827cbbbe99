package cascade

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Record holds exactly one signed record.
type Record struct {
	Ring       *RingOrder                `cbor:",omitempty"`
	Accusation *Accusation               `cbor:",omitempty"`
	Stage      *roundrecord.SignedStage  `cbor:",omitempty"`
	Proof      *roundrecord.ShuffleProof `cbor:",omitempty"`
	Share      *roundrecord.Share        `cbor:",omitempty"`
	CheckShare *roundrecord.CheckShare   `cbor:",omitempty"`
}

// Records carries signed records of a round, from their signer or from a relay.
type Records struct {
	Round   uint64
	Records []Record
}

// MessageKind implements machine.Message.
func (Records) MessageKind() string { return "cascade/records" }

// Messages returns one value of each message type.
func Messages() []machine.Message { return []machine.Message{Records{}, Status{}, ClockOffsets{}} }

// recordID is a hash of a statement and its signer. A collision between two records
// of one malicious signer only keeps one of them from being relayed.
type recordID [16]byte

// recordLog holds the signed records of a round. Whether one is logged and relayed does
// not depend on another signer's, so all operators agree on who has reached the limit.
type recordLog struct {
	records      []Record
	recordIDs    []byte // Parallel to records. Only appended to, so messages can share it.
	recordIndex  map[recordID]int
	recordCounts []int    // By signer.
	orphans      []Record // Logged records that refer to an unknown stage.

	stageByID   map[protocol.Hash]*stage
	stageBySlot map[roundrecord.Stage]*stage // The key has no OutputList.
	chains      []*chain                     // One for each stage at a position of at least a quorum.
}

func newRecordLog(operatorCount int) recordLog {
	return recordLog{
		recordIndex:  map[recordID]int{},
		recordCounts: make([]int, operatorCount+1),
		stageByID:    map[protocol.Hash]*stage{},
		stageBySlot:  map[roundrecord.Stage]*stage{},
	}
}

// getRecordLimit bounds the records that are kept of one signer. No honest one reaches it:
// it permits, in each attempt of each epoch, a stage, a proof, and four records for each operator.
func (r *round) getRecordLimit() int {
	return int(r.epoch+1) * (r.getMaxFaultCount() + 2) * (2 + 4*r.env.OperatorCount())
}

// announceRecord adopts a record of this operator and sends it to all peers. The
// stages up to basis go along, because this message can overtake their announcements.
func (r *round) announceRecord(record Record, basis *stage) {
	if !r.addRecords([]Record{record}) {
		return
	}
	var records []Record
	if basis != nil {
		for _, s := range basis.lineage {
			records = append(records, Record{Stage: &s.record})
		}
	}
	r.env.Broadcast(Records{r.number, append(records, record)})
}

// addRecords logs and applies the valid records, and reports whether one was new.
func (r *round) addRecords(records []Record) bool {
	previousCount, stageCount := len(r.records), len(r.stageByID)
	for _, record := range records[:min(len(records), r.getRecordLimit()*r.env.OperatorCount())] {
		statement, signature, isWellFormed := r.parseRecord(record)
		signer := signature.Operator
		if !isWellFormed || statement.Round != r.number || !r.isOperator(signer) || r.recordCounts[signer] >= r.getRecordLimit() {
			continue
		}
		hash := sha256.Sum256(binary.BigEndian.AppendUint64(append(statement.Digest[:], byte(statement.Type), byte(signer)), statement.Slot))
		id := recordID(hash[:])
		if _, isKnown := r.recordIndex[id]; isKnown {
			continue
		}
		if r.env.Keys.Verify(statement, signature) != nil {
			break // No honest peer relays an invalid signature.
		}
		r.recordIndex[id] = len(r.records)
		r.records, r.recordIDs = append(r.records, record), append(r.recordIDs, id[:]...)
		if r.recordCounts[signer]++; r.recordCounts[signer] == r.getRecordLimit() {
			r.excludeFlooder(signer)
		}
		if !r.applyRecord(record) {
			r.orphans = append(r.orphans, record)
		}
	}
	for stageCount != len(r.stageByID) {
		stageCount = len(r.stageByID)
		r.orphans = slices.DeleteFunc(r.orphans, r.applyRecord)
	}
	return len(r.records) > previousCount
}

// parseRecord returns what the author of record has signed. It makes the checks that need no other record.
func (r *round) parseRecord(record Record) (_ protocol.Statement, _ protocol.Signature, isWellFormed bool) {
	switch record {
	case Record{}:
	case Record{Ring: record.Ring}:
		return record.Ring.Statement(r.number), record.Ring.Signature, r.isWellFormedRing(*record.Ring)
	case Record{Accusation: record.Accusation}:
		return record.Accusation.Statement(r.number), record.Accusation.Signature, r.isOperator(record.Accusation.Accused)
	case Record{Stage: record.Stage}:
		stage, signature := record.Stage.Stage, record.Stage.Signature
		return stage.Statement(), signature, signature.Operator == stage.Operator && stage.Validate(r.env.OperatorCount()) == nil &&
			!stage.InputList.IsZero() && !stage.OutputList.IsZero() // A zero hash means "not known yet" in this package.
	case Record{Proof: record.Proof}:
		proof := record.Proof
		return proof.Statement(), proof.Signature, proof.Signature.Operator == proof.Operator
	case Record{Share: record.Share}:
		share := record.Share
		return share.Statement(), share.Signature, share.Signature.Operator == share.Operator
	case Record{CheckShare: record.CheckShare}:
		share := record.CheckShare
		return share.Statement(), share.Signature, share.Signature.Operator == share.Operator && len(share.Data) == decrypt.CheckShareSize
	}
	return protocol.Statement{}, protocol.Signature{}, false
}

func (r *round) isOperator(index int) bool { return index >= 1 && index <= r.env.OperatorCount() }

// applyRecord adds a logged record to the round's state, or ignores it if it does not
// fit the stage that it refers to. It returns false if that stage is unknown.
func (r *round) applyRecord(record Record) bool {
	switch {
	case record.Ring != nil:
		r.addRingOrder(*record.Ring)
	case record.Accusation != nil:
		r.countAccusation(record.Accusation.Epoch, record.Accusation.Accused, record.Accusation.Signature.Operator)
	case record.Stage != nil && (record.Stage.Stage.Position == 1 || r.stageByID[record.Stage.Stage.Parent] != nil):
		r.addStage(*record.Stage)
	case record.Proof != nil && r.findChain(record.Proof.Chain) != nil:
		r.addProof(*record.Proof)
	case record.Share != nil && r.findChain(record.Share.Chain) != nil:
		if s := r.findChain(record.Share.Chain).findSlice(record.Share.Slice); s != nil {
			s.shares = append(s.shares, *record.Share)
		}
	case record.CheckShare != nil && r.findChain(record.CheckShare.Chain) != nil:
		if s := r.findChain(record.CheckShare.Chain).findSlice(record.CheckShare.Slice); s != nil {
			s.checkShares = append(s.checkShares, *record.CheckShare)
		}
	default:
		return false
	}
	return true
}

func (r *round) addStage(record roundrecord.SignedStage) {
	slot := record.Stage
	slot.OutputList = protocol.Hash{}
	s := &stage{Stage: record.Stage, record: record, id: record.Stage.ID(), path: startPath(slot.InputRoot, slot.Epoch)}
	if s.Position > 1 {
		parent := r.stageByID[s.Parent]
		if parent.NextStage(s.Operator) != slot || parent.findStage(s.Operator) != nil {
			return
		}
		s.path, s.lineage = parent.path, slices.Clone(parent.lineage)
	}
	s.path, s.lineage = extendPath(s.path, s.Operator), append(s.lineage, s)
	r.stageByID[s.id] = s
	if s.Position >= r.env.Quorum() {
		s.chain = newChain(s)
		s.chain.signedAt = r.env.Uptime
		r.chains = append(r.chains, s.chain)
	}
	if r.stageBySlot[slot] != nil {
		r.markEquivocator(s)
		return
	}
	r.stageBySlot[slot] = s
	r.recordEvent(EventShuffled, s.Operator, s.id)
}

func (r *round) findChain(id protocol.Hash) *chain {
	if s := r.stageByID[id]; s != nil {
		return s.chain
	}
	return nil
}

func (r *round) addProof(proof roundrecord.ShuffleProof) {
	c := r.findChain(proof.Chain)
	s := c.findStage(proof.Operator)
	if s == nil || s.Position != proof.Position || !isWellFormedProof(proof, c.Position) {
		return
	}
	if c.proofs[s.Position-1] != nil {
		r.markEquivocator(s)
		return
	}
	c.proofs[s.Position-1] = &proof
	r.recordEvent(EventProved, s.Operator, c.id)
}

// isWellFormedProof reports whether proof names a hash for exactly the files of its position.
func isWellFormedProof(proof roundrecord.ShuffleProof, chainLength int) bool {
	matches := func(projection roundrecord.Projection, isEnd bool) bool {
		return projection.A.IsZero() == isEnd && projection.B.IsZero() == isEnd
	}
	return !proof.Proof.IsZero() && matches(proof.Input, proof.Position == 1) && matches(proof.Output, proof.Position == chainLength)
}
