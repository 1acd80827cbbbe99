package cascade

import (
	"cmp"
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
func Messages() []machine.Message {
	return []machine.Message{Records{}, Status{}, ClockOffsets{}, Diagnosis{}}
}

// recordID is a hash of a statement and its signer. A collision between two records
// of one malicious signer only keeps one of them from being relayed.
type recordID [16]byte

// recordLog holds the signed records of a round. Whether one is logged and relayed does
// not depend on another signer's, so all operators agree on who has reached the limit.
type recordLog struct {
	env        *machine.Env
	round      uint64
	exclusions *exclusions
	timeline   *timeline

	records      []Record
	recordIDs    []byte // Parallel to records. Only appended to, so messages can share it.
	recordIndex  map[recordID]int
	recordCounts []int    // By signer.
	orphans      []Record // Logged records that refer to an unknown stage.

	leaderRing  []int // From the first RingOrder, if any.
	stageByID   map[protocol.Hash]*stage
	stageBySlot map[roundrecord.Stage]*stage // The key has no OutputList.
	chains      []*chain                     // One for each stage at a position of at least a quorum.
	// hasLeaderUsedRoster is set if the leader has signed the first stage of the roster's ring in epoch 0.
	hasLeaderUsedRoster bool
}

func newRecordLog(env *machine.Env, round uint64, exclusions *exclusions, timeline *timeline) *recordLog {
	return &recordLog{
		env: env, round: round, exclusions: exclusions, timeline: timeline,
		recordIndex:  map[recordID]int{},
		recordCounts: make([]int, env.OperatorCount()+1),
		stageByID:    map[protocol.Hash]*stage{},
		stageBySlot:  map[roundrecord.Stage]*stage{},
	}
}

// getRecordLimit bounds the records that are kept of one signer. No honest one reaches it:
// it permits, in each attempt of each epoch, a stage, a proof, and four records for each operator.
func (l *recordLog) getRecordLimit() int {
	return int(l.exclusions.epoch+1) * (getMaxFaultCount(l.env) + 2) * (2 + 4*l.env.OperatorCount())
}

// announceRecord adopts a record of this operator and sends it to all peers. The
// stages up to basis go along, because this message can overtake their announcements.
func (l *recordLog) announceRecord(record Record, basis *stage) {
	if !l.addRecords([]Record{record}) {
		return
	}
	var records []Record
	if basis != nil {
		for _, s := range basis.lineage {
			records = append(records, Record{Stage: &s.record})
		}
	}
	l.env.Broadcast(Records{l.round, append(records, record)})
}

// addRecords logs and applies the valid records, and reports whether one was new.
func (l *recordLog) addRecords(records []Record) bool {
	previousCount, stageCount := len(l.records), len(l.stageByID)
	for _, record := range records[:min(len(records), l.getRecordLimit()*l.env.OperatorCount())] {
		statement, signature, isWellFormed := l.parseRecord(record)
		signer := signature.Operator
		if !isWellFormed || statement.Round != l.round || !l.isOperator(signer) || l.recordCounts[signer] >= l.getRecordLimit() {
			continue
		}
		hash := sha256.Sum256(binary.BigEndian.AppendUint64(append(statement.Digest[:], byte(statement.Type), byte(signer)), statement.Slot))
		id := recordID(hash[:])
		if _, isKnown := l.recordIndex[id]; isKnown {
			continue
		}
		if l.env.Keys.Verify(statement, signature) != nil {
			break // No honest peer relays an invalid signature.
		}
		l.recordIndex[id] = len(l.records)
		l.records, l.recordIDs = append(l.records, record), append(l.recordIDs, id[:]...)
		if l.recordCounts[signer]++; l.recordCounts[signer] == l.getRecordLimit() {
			l.exclusions.excludeFlooder(signer)
		}
		if !l.applyRecord(record) {
			l.orphans = append(l.orphans, record)
		}
	}
	for stageCount != len(l.stageByID) {
		stageCount = len(l.stageByID)
		l.orphans = slices.DeleteFunc(l.orphans, l.applyRecord)
	}
	// A ring order after the first stage would restart the round without an exclusion.
	if l.leaderRing != nil && l.hasLeaderUsedRoster {
		l.exclusions.markEquivocator(0, l.leaderRing[0])
	}
	return len(l.records) > previousCount
}

// listMissingRecords returns the records whose IDs are not in the concatenation knownIDs.
func (l *recordLog) listMissingRecords(knownIDs []byte) (missing []Record) {
	isKnown := make([]bool, len(l.records))
	for ; len(knownIDs) >= len(recordID{}); knownIDs = knownIDs[len(recordID{}):] {
		if index, ok := l.recordIndex[recordID(knownIDs)]; ok {
			isKnown[index] = true
		}
	}
	for index, record := range l.records {
		if !isKnown[index] {
			missing = append(missing, record)
		}
	}
	return missing
}

// parseRecord returns what the author of record has signed. It makes the checks that need no other record.
func (l *recordLog) parseRecord(record Record) (_ protocol.Statement, _ protocol.Signature, isWellFormed bool) {
	switch record {
	case Record{}:
	case Record{Ring: record.Ring}:
		return record.Ring.Statement(l.round), record.Ring.Signature, record.Ring.isWellFormed(listRosterRing(l.env, l.round))
	case Record{Accusation: record.Accusation}:
		return record.Accusation.Statement(l.round), record.Accusation.Signature, l.isOperator(record.Accusation.Accused)
	case Record{Stage: record.Stage}:
		stage, signature := record.Stage.Stage, record.Stage.Signature
		return stage.Statement(), signature, signature.Operator == stage.Operator && stage.Validate(l.env.OperatorCount()) == nil &&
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

func (l *recordLog) isOperator(index int) bool { return index >= 1 && index <= l.env.OperatorCount() }

// applyRecord adds a logged record to the round's state, or ignores it if it does not
// fit the stage that it refers to. It returns false if that stage is unknown.
func (l *recordLog) applyRecord(record Record) bool {
	switch {
	case record.Ring != nil:
		l.addRingOrder(*record.Ring)
	case record.Accusation != nil:
		l.exclusions.countAccusation(record.Accusation.Epoch, record.Accusation.Accused, record.Accusation.Signature.Operator)
	case record.Stage != nil && (record.Stage.Stage.Position == 1 || l.stageByID[record.Stage.Stage.Parent] != nil):
		l.addStage(*record.Stage)
	case record.Proof != nil && l.findChain(record.Proof.Chain) != nil:
		l.addProof(*record.Proof)
	case record.Share != nil && l.findChain(record.Share.Chain) != nil:
		if s := l.findChain(record.Share.Chain).findSlice(record.Share.Slice); s != nil {
			s.shares = append(s.shares, *record.Share)
		}
	case record.CheckShare != nil && l.findChain(record.CheckShare.Chain) != nil:
		if s := l.findChain(record.CheckShare.Chain).findSlice(record.CheckShare.Slice); s != nil {
			s.checkShares = append(s.checkShares, *record.CheckShare)
		}
	default:
		return false
	}
	return true
}

func (l *recordLog) addRingOrder(order RingOrder) {
	if l.leaderRing != nil { // Every peer can check that there are two, so they count as a withdrawal.
		l.exclusions.countAccusation(0, l.leaderRing[0], l.leaderRing[0])
		return
	}
	for _, operator := range order.Operators {
		l.leaderRing = append(l.leaderRing, int(operator))
	}
}

func (l *recordLog) addStage(record roundrecord.SignedStage) {
	slot := record.Stage
	slot.OutputList = protocol.Hash{}
	s := &stage{Stage: record.Stage, record: record, id: record.Stage.ID(), path: startPath(slot.InputRoot, slot.Epoch)}
	if s.Position > 1 {
		parent := l.stageByID[s.Parent]
		if parent.NextStage(s.Operator) != slot || parent.findStage(s.Operator) != nil {
			return
		}
		s.path, s.lineage = parent.path, slices.Clone(parent.lineage)
	}
	s.path, s.lineage = extendPath(s.path, s.Operator), append(s.lineage, s)
	l.stageByID[s.id] = s
	if s.Position == 1 && decodeRingID(s.Epoch) == (ringID{}) && s.Operator == listRosterRing(l.env, l.round)[0] {
		l.hasLeaderUsedRoster = true
	}
	if s.Position >= l.env.Quorum() {
		s.chain = newChain(s)
		l.chains = append(l.chains, s.chain)
	}
	if l.stageBySlot[slot] != nil {
		l.exclusions.markEquivocator(decodeRingID(s.Epoch).epoch, s.Operator)
		return
	}
	l.stageBySlot[slot] = s
	l.timeline.record(EventShuffled, s.Operator, s.id)
}

func (l *recordLog) findChain(id protocol.Hash) *chain {
	if s := l.stageByID[id]; s != nil {
		return s.chain
	}
	return nil
}

func (l *recordLog) addProof(proof roundrecord.ShuffleProof) {
	c := l.findChain(proof.Chain)
	s := c.findStage(proof.Operator)
	if s == nil || s.Position != proof.Position || !isWellFormedProof(proof, c.Position) {
		return
	}
	s.columnA = cmp.Or(s.columnA, proof.Output.A)
	if c.proofs[s.Position-1] != nil || s != c.stage && proof.Output.A != s.columnA {
		l.exclusions.markEquivocator(decodeRingID(s.Epoch).epoch, s.Operator)
		return
	}
	c.proofs[s.Position-1] = &proof
	l.timeline.record(EventProved, s.Operator, c.id)
}

// isWellFormedProof reports whether proof names a hash for exactly the files of its position.
func isWellFormedProof(proof roundrecord.ShuffleProof, chainLength int) bool {
	matches := func(projection roundrecord.Projection, isEnd bool) bool {
		return projection.A.IsZero() == isEnd && projection.B.IsZero() == isEnd
	}
	return !proof.Proof.IsZero() && matches(proof.Input, proof.Position == 1) && matches(proof.Output, proof.Position == chainLength)
}
