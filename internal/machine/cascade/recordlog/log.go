// Package recordlog holds the signed records of a round, and the stages, chains and attempts that follow
// from them. Every operator relays every record, so all converge on one attempt without an agreement.
package recordlog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Record holds exactly one signed record.
type Record struct {
	Ring       *RingOrder                `cbor:",omitempty"`
	Accusation *exclusion.Accusation     `cbor:",omitempty"`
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

// recordID is a hash of a statement and its signer. A collision between two records
// of one malicious signer only keeps one of them from being relayed.
type recordID [RecordIDSize]byte

// RecordIDSize is the size of one ID in the result of GetRecordIDs.
const RecordIDSize = 16

// Log holds the signed records of a round. Whether one is logged and relayed does
// not depend on another signer's, so all operators agree on who has reached the limit.
type Log struct {
	env        *machine.Env
	round      uint64
	exclusions *exclusion.Set
	timeline   *timeline.Timeline

	records      []Record
	recordIDs    []byte // Parallel to records. Only appended to, so messages can share it.
	recordIndex  map[recordID]int
	recordCounts []int    // By signer.
	orphans      []Record // Logged records that refer to an unknown stage.

	leaderRing  []int // From the first RingOrder, if any.
	stageByID   map[protocol.Hash]*LinkedStage
	stageBySlot map[roundrecord.Stage]*LinkedStage // The key has no OutputList.
	chains      []*Chain                           // One for each stage at a position of at least a quorum.
	// hasLeaderUsedRoster is set if the leader has signed the first stage of the roster's ring in epoch 0.
	hasLeaderUsedRoster bool
}

// New returns the empty log of round. It counts the accusations in exclusions.
func New(env *machine.Env, round uint64, exclusions *exclusion.Set, events *timeline.Timeline) *Log {
	return &Log{
		env: env, round: round, exclusions: exclusions, timeline: events,
		recordIndex:  map[recordID]int{},
		recordCounts: make([]int, env.OperatorCount()+1),
		stageByID:    map[protocol.Hash]*LinkedStage{},
		stageBySlot:  map[roundrecord.Stage]*LinkedStage{},
	}
}

// ListRecords returns all logged records.
func (l *Log) ListRecords() []Record { return l.records }

// GetRecordIDs returns the concatenated IDs of ListRecords. Later records do not change the result.
func (l *Log) GetRecordIDs() []byte { return slices.Clip(l.recordIDs) }

// CountRecordsOf returns the number of logged records of signer.
func (l *Log) CountRecordsOf(signer int) int { return l.recordCounts[signer] }

// ListChains returns one chain for each stage at a position of at least a quorum.
func (l *Log) ListChains() []*Chain { return l.chains }

// GetRecordLimit bounds the records that are kept of one signer. No honest one reaches it:
// it permits, in each attempt of each epoch, a stage, a proof, and four records for each operator.
func (l *Log) GetRecordLimit() int {
	return int(l.exclusions.GetEpoch()+1) * (l.env.GetMaxFaultCount() + 2) * (2 + 4*l.env.OperatorCount())
}

// AnnounceRecord adopts a record of this operator and sends it to all peers. The
// stages up to basis go along, because this message can overtake their announcements.
func (l *Log) AnnounceRecord(record Record, basis *LinkedStage) {
	if !l.AddRecords([]Record{record}) {
		return
	}
	var records []Record
	if basis != nil {
		for _, s := range basis.Lineage {
			records = append(records, Record{Stage: &s.Record})
		}
	}
	l.env.Broadcast(Records{l.round, append(records, record)})
}

// AddRecords logs and applies the valid records, and reports whether one was new.
func (l *Log) AddRecords(records []Record) bool {
	previousCount, stageCount := len(l.records), len(l.stageByID)
	for _, record := range records[:min(len(records), l.GetRecordLimit()*l.env.OperatorCount())] {
		statement, signature, isWellFormed := l.parseRecord(record)
		signer := signature.Operator
		if !isWellFormed || statement.Round != l.round || !l.isOperator(signer) ||
			l.recordCounts[signer] >= l.GetRecordLimit() {
			continue
		}
		hash := sha256.Sum256(binary.BigEndian.AppendUint64(append(statement.Digest[:], byte(statement.Type), byte(signer)),
			statement.Slot))
		id := recordID(hash[:])
		if _, isKnown := l.recordIndex[id]; isKnown {
			continue
		}
		if l.env.Keys.Verify(statement, signature) != nil {
			break // No honest peer relays an invalid signature.
		}
		l.recordIndex[id] = len(l.records)
		l.records, l.recordIDs = append(l.records, record), append(l.recordIDs, id[:]...)
		l.recordCounts[signer]++
		if l.recordCounts[signer] == l.GetRecordLimit() {
			l.exclusions.ExcludeFlooder(signer)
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
		l.exclusions.MarkEquivocator(0, l.leaderRing[0])
	}
	return len(l.records) > previousCount
}

// ListMissingRecords returns the records whose IDs are not in the concatenation knownIDs,
// and for whose index in ListRecords isDue is true.
func (l *Log) ListMissingRecords(knownIDs []byte, isDue func(index int) bool) (missing []Record) {
	isKnown := make([]bool, len(l.records))
	for ; len(knownIDs) >= len(recordID{}); knownIDs = knownIDs[len(recordID{}):] {
		if index, ok := l.recordIndex[recordID(knownIDs)]; ok {
			isKnown[index] = true
		}
	}
	for index, record := range l.records {
		if !isKnown[index] && isDue(index) {
			missing = append(missing, record)
		}
	}
	return missing
}

// parseRecord returns what the author of record has signed. It makes the checks that need no other record.
func (l *Log) parseRecord(record Record) (_ protocol.Statement, _ protocol.Signature, isWellFormed bool) {
	switch record {
	case Record{}:
	case Record{Ring: record.Ring}:
		return record.Ring.Statement(l.round), record.Ring.Signature, record.Ring.isWellFormed(ListRosterRing(l.env, l.round))
	case Record{Accusation: record.Accusation}:
		return record.Accusation.Statement(l.round), record.Accusation.Signature, l.isOperator(record.Accusation.Accused)
	case Record{Stage: record.Stage}:
		stage, signature := record.Stage.Stage, record.Stage.Signature
		return stage.Statement(), signature, signature.Operator == stage.Operator &&
			stage.Validate(l.env.OperatorCount()) == nil &&
			!stage.InputList.IsZero() && !stage.OutputList.IsZero() // A zero hash means "not known yet" in this package.
	case Record{Proof: record.Proof}:
		proof := record.Proof
		return proof.Statement(), proof.Signature, proof.Signature.Operator == proof.Operator
	case Record{Share: record.Share}:
		share := record.Share
		return share.Statement(), share.Signature, share.Signature.Operator == share.Operator
	case Record{CheckShare: record.CheckShare}:
		share := record.CheckShare
		return share.Statement(), share.Signature, share.Signature.Operator == share.Operator &&
			len(share.Data) == decrypt.CheckShareSize
	}
	return protocol.Statement{}, protocol.Signature{}, false
}

func (l *Log) isOperator(index int) bool { return index >= 1 && index <= l.env.OperatorCount() }

// applyRecord adds a logged record to the round's state, or ignores it if it does not
// fit the stage that it refers to. It returns false if that stage is unknown.
func (l *Log) applyRecord(record Record) bool {
	switch {
	case record.Ring != nil:
		l.addRingOrder(*record.Ring)
	case record.Accusation != nil:
		l.exclusions.CountAccusation(record.Accusation.Epoch, record.Accusation.Accused, record.Accusation.Signature.Operator)
	case record.Stage != nil && (record.Stage.Stage.Position == 1 || l.stageByID[record.Stage.Stage.Parent] != nil):
		l.addStage(*record.Stage)
	case record.Proof != nil && l.FindChain(record.Proof.Chain) != nil:
		l.addProof(*record.Proof)
	case record.Share != nil && l.FindChain(record.Share.Chain) != nil:
		if s := l.FindChain(record.Share.Chain).findSlice(record.Share.Slice); s != nil {
			s.Shares = append(s.Shares, *record.Share)
		}
	case record.CheckShare != nil && l.FindChain(record.CheckShare.Chain) != nil:
		if s := l.FindChain(record.CheckShare.Chain).findSlice(record.CheckShare.Slice); s != nil {
			s.CheckShares = append(s.CheckShares, *record.CheckShare)
		}
	default:
		return false
	}
	return true
}

func (l *Log) addRingOrder(order RingOrder) {
	if l.leaderRing != nil { // Every peer can check that there are two, so they count as a withdrawal.
		l.exclusions.CountAccusation(0, l.leaderRing[0], l.leaderRing[0])
		return
	}
	for _, operator := range order.Operators {
		l.leaderRing = append(l.leaderRing, int(operator))
	}
}

func (l *Log) addStage(record roundrecord.SignedStage) {
	slot := record.Stage
	slot.OutputList = protocol.Hash{}
	s := &LinkedStage{Stage: record.Stage, Record: record, StageID: record.Stage.ID(),
		Path: startPath(slot.InputRoot, slot.Epoch)}
	if s.Position > 1 {
		parent := l.stageByID[s.Parent]
		if parent.NextStage(s.Operator) != slot || parent.findStage(s.Operator) != nil {
			return
		}
		s.Path, s.Lineage = parent.Path, slices.Clone(parent.Lineage)
	}
	s.Path, s.Lineage = extendPath(s.Path, s.Operator), append(s.Lineage, s)
	l.stageByID[s.StageID] = s
	if s.Position == 1 && decodeRingID(s.Epoch) == (RingID{}) && s.Operator == ListRosterRing(l.env, l.round)[0] {
		l.hasLeaderUsedRoster = true
	}
	if s.Position >= l.env.Quorum() {
		s.Chain = newChain(s)
		l.chains = append(l.chains, s.Chain)
	}
	if l.stageBySlot[slot] != nil {
		l.exclusions.MarkEquivocator(decodeRingID(s.Epoch).Epoch, s.Operator)
		return
	}
	l.stageBySlot[slot] = s
	l.timeline.Record(timeline.EventShuffled, s.Operator, s.StageID)
}

// FindChain returns the chain whose last stage has id, or nil.
func (l *Log) FindChain(id protocol.Hash) *Chain {
	if s := l.stageByID[id]; s != nil {
		return s.Chain
	}
	return nil
}

func (l *Log) addProof(proof roundrecord.ShuffleProof) {
	c := l.FindChain(proof.Chain)
	s := c.findStage(proof.Operator)
	if s == nil || s.Position != proof.Position || !isWellFormedProof(proof, c.Position) {
		return
	}
	s.columnA = cmp.Or(s.columnA, proof.Output.A)
	if c.Proofs[s.Position-1] != nil || s != c.LinkedStage && proof.Output.A != s.columnA {
		l.exclusions.MarkEquivocator(decodeRingID(s.Epoch).Epoch, s.Operator)
		return
	}
	c.Proofs[s.Position-1] = &proof
	l.timeline.Record(timeline.EventProved, s.Operator, c.StageID)
}

// isWellFormedProof reports whether proof names a hash for exactly the files of its position.
func isWellFormedProof(proof roundrecord.ShuffleProof, chainLength int) bool {
	matches := func(projection roundrecord.Projection, isEnd bool) bool {
		return projection.A.IsZero() == isEnd && projection.B.IsZero() == isEnd
	}
	return !proof.Proof.IsZero() && matches(proof.Input, proof.Position == 1) &&
		matches(proof.Output, proof.Position == chainLength)
}
