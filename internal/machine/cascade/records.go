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

// recordLog holds the valid records of a round. A record follows those that it refers to.
type recordLog struct {
	records      []Record
	recordIDs    []byte // Parallel to records. Only appended to, so messages can share it.
	recordIndex  map[recordID]int
	recordCounts []int // By signer.
	// hasForgery is set for the rest of a Records message after an invalid signature.
	hasForgery bool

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

// getRecordLimit bounds the records that are kept of one signer. It permits, in
// each attempt of each epoch, a stage, a proof, and four records for each operator.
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

// addRecords keeps the valid records, and reports whether one was new. One that
// refers to an unknown record is dropped, and comes again in answer to a Status.
func (r *round) addRecords(records []Record) bool {
	previousCount := len(r.records)
	r.hasForgery = false
	for _, record := range records[:min(len(records), r.getRecordLimit()*r.env.OperatorCount())] {
		switch {
		case record.Ring != nil:
			r.addRingOrder(*record.Ring)
		case record.Accusation != nil:
			r.addAccusation(*record.Accusation)
		case record.Stage != nil:
			r.addStage(*record.Stage)
		case record.Proof != nil:
			r.addProof(*record.Proof)
		case record.Share != nil:
			r.addShare(*record.Share)
		case record.CheckShare != nil:
			r.addCheckShare(*record.CheckShare)
		}
	}
	return len(r.records) > previousCount
}

// acceptRecord logs a record if it is new, within its signer's limit and signed by operator.
func (r *round) acceptRecord(record Record, operator int, statement protocol.Statement, signature protocol.Signature) bool {
	if r.hasForgery || statement.Round != r.number || signature.Operator != operator || !r.isOperator(operator) ||
		r.recordCounts[operator] >= r.getRecordLimit() {
		return false
	}
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(append(statement.Digest[:], byte(statement.Type), byte(operator)), statement.Slot))
	id := recordID(hash[:])
	if _, isKnown := r.recordIndex[id]; isKnown {
		return false
	}
	// No honest peer relays an invalid signature, so the rest of such a message is not verified.
	if r.hasForgery = r.env.Keys.Verify(statement, signature) != nil; r.hasForgery {
		return false
	}
	r.recordCounts[operator]++
	r.recordIndex[id] = len(r.records)
	r.records, r.recordIDs = append(r.records, record), append(r.recordIDs, id[:]...)
	return true
}

func (r *round) isOperator(index int) bool { return index >= 1 && index <= r.env.OperatorCount() }

func (r *round) addAccusation(accusation Accusation) {
	accuser := accusation.Signature.Operator
	if accusation.Epoch <= r.epoch+1 && r.isOperator(accusation.Accused) &&
		r.acceptRecord(Record{Accusation: &accusation}, accuser, accusation.Statement(r.number), accusation.Signature) {
		r.countAccusation(accusation.Epoch, accusation.Accused, accuser)
	}
}

func (r *round) addStage(record roundrecord.SignedStage) {
	statement, slot := record.Stage.Statement(), record.Stage
	if r.stageByID[statement.Digest] != nil || slot.Validate(r.env.OperatorCount()) != nil || slot.Epoch > r.epoch+1 || slot.OutputList.IsZero() {
		return
	}
	slot.OutputList = protocol.Hash{}
	s := &stage{Stage: record.Stage, record: record, id: statement.Digest, path: startPath(slot.InputRoot, slot.Epoch)}
	if s.Position > 1 {
		parent := r.stageByID[s.Parent]
		if parent == nil || parent.NextStage(s.Operator) != slot || parent.findStage(s.Operator) != nil {
			return
		}
		s.path, s.lineage = parent.path, slices.Clone(parent.lineage)
	}
	if !r.acceptRecord(Record{Stage: &s.record}, s.Operator, statement, record.Signature) {
		return
	}
	s.path, s.lineage = extendPath(s.path, s.Operator), append(s.lineage, s)
	r.stageByID[s.id] = s
	if s.Position >= r.env.Quorum() {
		s.chain = newChain(s)
		s.chain.signedAt = r.env.Uptime
		r.chains = append(r.chains, s.chain)
	}
	if r.stageBySlot[slot] != nil {
		r.excludeEquivocator(s)
		return
	}
	r.stageBySlot[slot] = s
	r.recordEvent(EventShuffled, s.Operator, s.id)
}

// excludeEquivocator excludes the operator of s, which has signed two stages or two
// proofs where peers can follow only one. Every peer gets both records, and does the same.
func (r *round) excludeEquivocator(s *stage) { r.countAccusation(s.Epoch, s.Operator, s.Operator) }

func (r *round) findChain(id protocol.Hash) *chain {
	if s := r.stageByID[id]; s != nil {
		return s.chain
	}
	return nil
}

func (r *round) addProof(proof roundrecord.ShuffleProof) {
	c := r.findChain(proof.Chain)
	if c == nil {
		return
	}
	s := c.findStage(proof.Operator)
	if s == nil || s.Position != proof.Position || !isWellFormedProof(proof, c.Position) ||
		!r.acceptRecord(Record{Proof: &proof}, proof.Operator, proof.Statement(), proof.Signature) {
		return
	}
	if c.proofs[s.Position-1] != nil {
		r.excludeEquivocator(s)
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

func (r *round) findSlice(chainID protocol.Hash, rows roundrecord.Slice) *slice {
	if c := r.findChain(chainID); c != nil {
		if index := slices.IndexFunc(c.slices, func(s *slice) bool { return s.Slice == rows }); index >= 0 {
			return c.slices[index]
		}
	}
	return nil
}

func (r *round) addShare(share roundrecord.Share) {
	if s := r.findSlice(share.Chain, share.Slice); s != nil && r.acceptRecord(Record{Share: &share}, share.Operator, share.Statement(), share.Signature) {
		s.shares = append(s.shares, share)
	}
}

func (r *round) addCheckShare(share roundrecord.CheckShare) {
	if s := r.findSlice(share.Chain, share.Slice); s != nil && len(share.Data) == decrypt.CheckShareSize &&
		r.acceptRecord(Record{CheckShare: &share}, share.Operator, share.Statement(), share.Signature) {
		s.checkShares = append(s.checkShares, share)
	}
}
