package admission

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// indexedBatch is what receipts for the submissions of one batch need.
type indexedBatch struct {
	header     protocol.BatchHeader
	tip        roundrecord.Tip
	encodedIDs []byte
	// digests holds the SHA-256 of each verified submission, unless the batch was stored
	// before this process started.
	digests []protocol.Hash
	// issuerNumbers is empty if the label has no shares.
	issuerNumbers []uint16
	// hasAcks is closed once acks holds a quorum.
	hasAcks chan struct{}
	acks    []protocol.Signature
	// deliveryTime is when intake.MarkDelivered named the batch.
	deliveryTime atomic.Pointer[time.Time]
	// ackRequestTime is when the machine last began to collect acks.
	ackRequestTime atomic.Pointer[time.Time]

	// isSynced is set for a batch that a worker sends, and is closed once it may.
	isSynced  chan struct{}
	signature protocol.Signature // Of such a batch.

	treeMutex sync.Mutex
	// tree is weak because after the first receipts only a copy needs it.
	tree weak.Pointer[roundrecord.Tree]
}

func newIndexedBatch(
	header protocol.BatchHeader, encodedIDs []byte, digests []protocol.Hash, issuerNumbers []uint16,
) *indexedBatch {
	return &indexedBatch{header: header, tip: roundrecord.NewTip(header), encodedIDs: encodedIDs, digests: digests,
		issuerNumbers: issuerNumbers, hasAcks: make(chan struct{})}
}

func (b *indexedBatch) decodeIDs() []protocol.SubmissionID {
	ids, _ := roundrecord.DecodeIDs(b.encodedIDs) // This package encoded them.
	return ids
}

// getIDHash returns the ID at index without its label.
func (b *indexedBatch) getIDHash(index int) protocol.Hash {
	return protocol.Hash(b.encodedIDs[(index+1)*protocol.SubmissionIDSize-len(protocol.Hash{}):])
}

func (b *indexedBatch) getTree() *roundrecord.Tree {
	b.treeMutex.Lock()
	defer b.treeMutex.Unlock()
	tree := b.tree.Value()
	if tree == nil {
		tree = roundrecord.NewIDTree(b.decodeIDs())
		b.tree = weak.Make(tree)
	}
	return tree
}

func (b *indexedBatch) isAcked() bool {
	select {
	case <-b.hasAcks:
		return true
	default:
		return false
	}
}

// isDelivered reports whether a quorum holds b, by its acks or its announcements.
func (b *indexedBatch) isDelivered() bool { return b.deliveryTime.Load() != nil || b.isAcked() }

// claimAckRequest reports whether the caller should request the acks of b.
// It does so at most once for each interval, however many copies arrive.
func (b *indexedBatch) claimAckRequest(interval time.Duration) bool {
	last := b.ackRequestTime.Load()
	return (last == nil || time.Since(*last) >= interval) && b.ackRequestTime.CompareAndSwap(last, new(time.Now()))
}

// entry locates a verified submission. The zero value means "not found".
type entry struct {
	batch *indexedBatch
	index int
}

func (e entry) hasDigest(digest protocol.Hash) bool {
	return e.batch != nil && e.batch.digests != nil && e.batch.digests[e.index] == digest
}

// idLocation is an entry without a pointer, so that the garbage collector does
// not scan millions of them.
type idLocation struct {
	batchIndex, index int32 // batchIndex is into labelIndex.batchList.
}

type labelIndex struct {
	// entries has a keyed 64-bit hash of each ID as its key. A collision, which no sender can
	// cause, hides one ID, so that a copy of it is batched again.
	entries   map[uint64]idLocation
	batchList []*indexedBatch
	batches   map[protocol.Hash]*indexedBatch
	// excessBatches has a keyed 64-bit hash of each stored batch whose IDs are not indexed.
	excessBatches map[uint64]bool
	// ownCount and ownBatchCount are the submissions and batches in this operator's lanes.
	ownCount, ownBatchCount int
	// ownLaneHeads holds the last known header of each of those lanes, in the order of their discovery.
	ownLaneHeads []protocol.BatchHeader
	// sealedCount is the number of entries at the cutoff of the label's round.
	sealedCount int
	// issuerCounts has the entries of each issuer number, and sealedIssuerCounts those at the cutoff.
	issuerCounts, sealedIssuerCounts map[uint16]int
}

// recordCutoff makes all later entries late ones. Only its first call counts.
func (l *labelIndex) recordCutoff() {
	if l.sealedIssuerCounts == nil {
		l.sealedCount, l.sealedIssuerCounts = len(l.entries), maps.Clone(l.issuerCounts)
	}
}

// index maps the IDs of unpublished labels to their batches. It is also the cache
// of positive verdicts.
type index struct {
	self int
	seed maphash.Seed

	mutex      sync.RWMutex
	labels     map[uint64]*labelIndex
	firstLabel uint64
}

func newIndex(self int) *index {
	return &index{self: self, seed: maphash.MakeSeed(), labels: map[uint64]*labelIndex{}}
}

func (x *index) loadBatches(records intake.Records) error {
	var onTime, late []intake.StoredBatch
	err := intake.ScanHeaders(records, func(stored intake.StoredBatch) {
		switch {
		case stored.IsExcess:
			x.addExcessBatch(roundrecord.NewTip(stored.Header))
		case stored.IsLate:
			late = append(late, stored)
		default:
			onTime = append(onTime, stored)
		}
	})
	if err != nil {
		return err
	}
	for _, stored := range append(onTime, late...) {
		ids, err := intake.ReadIDs(records, roundrecord.NewTip(stored.Header))
		if err != nil {
			return err
		}
		if stored.IsLate {
			x.openLabel(stored.Header.Label).recordCutoff()
		}
		x.addBatch(newIndexedBatch(stored.Header, ids, nil, stored.IssuerNumbers))
	}
	return nil
}

func (x *index) addStoredBatch(job intake.IndexBatch) {
	if x.findBatch(roundrecord.NewTip(job.Header)) == nil {
		x.addBatch(newIndexedBatch(job.Header, job.IDs, job.Digests, job.IssuerNumbers))
	}
}

// addBatch indexes the IDs of batch. For a repeated ID, this operator's own batch
// takes precedence, because peers may refuse that of another source.
func (x *index) addBatch(batch *indexedBatch) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if batch.tip.Label < x.firstLabel {
		return
	}
	label := x.openLabel(batch.tip.Label)
	label.batches[batch.tip.Hash] = batch
	label.batchList = append(label.batchList, batch)
	isOwn := batch.header.Source == x.self
	if isOwn {
		label.ownCount += batch.header.Count
		label.ownBatchCount++
		if i := slices.IndexFunc(label.ownLaneHeads, func(head protocol.BatchHeader) bool { return head.Lane == batch.header.Lane }); i < 0 {
			label.ownLaneHeads = append(label.ownLaneHeads, batch.header)
		} else if batch.header.Sequence > label.ownLaneHeads[i].Sequence {
			label.ownLaneHeads[i] = batch.header
		}
	}
	for i := range batch.header.Count {
		key := maphash.Comparable(x.seed, batch.getIDHash(i))
		_, isKnown := label.entries[key]
		if !isKnown && i < len(batch.issuerNumbers) {
			label.issuerCounts[batch.issuerNumbers[i]]++
		}
		if isOwn || !isKnown {
			label.entries[key] = idLocation{int32(len(label.batchList) - 1), int32(i)}
		}
	}
}

func (x *index) addExcessBatch(tip roundrecord.Tip) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if tip.Label >= x.firstLabel {
		x.openLabel(tip.Label).excessBatches[maphash.Comparable(x.seed, tip.Hash)] = true
	}
}

func (x *index) hasBatch(tip roundrecord.Tip) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	label := x.getLabel(tip.Label)
	return label.batches[tip.Hash] != nil || label.excessBatches[maphash.Comparable(x.seed, tip.Hash)]
}

// openLabel returns the index of label, which it creates if needed. The caller holds the mutex.
func (x *index) openLabel(label uint64) *labelIndex {
	if x.labels[label] == nil {
		x.labels[label] = &labelIndex{entries: map[uint64]idLocation{}, batches: map[protocol.Hash]*indexedBatch{},
			excessBatches: map[uint64]bool{}, issuerCounts: map[uint16]int{}}
	}
	return x.labels[label]
}

// getLabel returns a shallow copy of the index of label, which is empty if there
// is none. The caller holds the mutex.
func (x *index) getLabel(label uint64) labelIndex {
	if found := x.labels[label]; found != nil {
		return *found
	}
	return labelIndex{}
}

func (x *index) findEntry(id protocol.SubmissionID) entry {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.findEntryLocked(id)
}

// tryFindEntry is findEntry for the goroutine of a request, and fails instead of waiting. A writer
// waits until every reader that has waited before has been scheduled, which takes long among thousands.
func (x *index) tryFindEntry(id protocol.SubmissionID) (found entry, hasSearched bool) {
	if !x.mutex.TryRLock() {
		return entry{}, false
	}
	defer x.mutex.RUnlock()
	return x.findEntryLocked(id), true
}

func (x *index) findEntryLocked(id protocol.SubmissionID) entry {
	label := x.getLabel(id.Label)
	location, isFound := label.entries[maphash.Comparable(x.seed, id.Hash)]
	if !isFound || label.batchList[location.batchIndex].getIDHash(int(location.index)) != id.Hash {
		return entry{}
	}
	return entry{label.batchList[location.batchIndex], int(location.index)}
}

func (x *index) findBatch(tip roundrecord.Tip) *indexedBatch {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.getLabel(tip.Label).batches[tip.Hash]
}

func (x *index) countOwn(label uint64) (submissionCount, batchCount int) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.getLabel(label).ownCount, x.getLabel(label).ownBatchCount
}

// listOtherLaneHeads returns the last known header of each of this operator's lanes of label except laneID.
func (x *index) listOtherLaneHeads(label, laneID uint64) []protocol.BatchHeader {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.DeleteFunc(slices.Clone(x.getLabel(label).ownLaneHeads), func(head protocol.BatchHeader) bool { return head.Lane == laneID })
}

// countIDs returns the number of distinct IDs with a label from firstLabel to lastLabel.
func (x *index) countIDs(firstLabel, lastLabel uint64) (count int) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for number, label := range x.labels {
		if firstLabel <= number && number <= lastLabel {
			count += len(label.entries)
		}
	}
	return count
}

// recordCutoffs sets sealedCount for the labels after previousRound, up to sealedRound.
func (x *index) recordCutoffs(previousRound, sealedRound uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for number, label := range x.labels {
		if previousRound < number && number <= sealedRound {
			label.recordCutoff()
		}
	}
}

// countLateIDs returns the number of distinct IDs of label that arrived after its cutoff.
func (x *index) countLateIDs(label uint64) int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return len(x.getLabel(label).entries) - x.getLabel(label).sealedCount
}

// countIssuerIDs returns the number of distinct IDs of one issuer in label, or only of those after its cutoff.
func (x *index) countIssuerIDs(label uint64, issuerNumber uint16, onlyLate bool) int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	count := x.getLabel(label).issuerCounts[issuerNumber]
	if onlyLate {
		count -= x.getLabel(label).sealedIssuerCounts[issuerNumber]
	}
	return count
}

// countRoundRows returns the size of round so far. It takes the IDs of its label until
// its cutoff, and those of the previous label that arrived after theirs.
func (x *index) countRoundRows(round, closedRound uint64) (rowCount int) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if rowCount = len(x.getLabel(round).entries); round <= closedRound {
		rowCount = x.getLabel(round).sealedCount
	}
	if previous := x.getLabel(round - 1); round-1 <= closedRound {
		rowCount += len(previous.entries) - previous.sealedCount
	}
	return rowCount
}

func (x *index) setAcks(tip roundrecord.Tip, acks []protocol.Signature) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if batch := x.getLabel(tip.Label).batches[tip.Hash]; batch != nil && !batch.isAcked() {
		batch.acks = acks
		close(batch.hasAcks)
	}
}

func (x *index) deleteLabelsBelow(firstLabel uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.firstLabel = firstLabel
	maps.DeleteFunc(x.labels, func(label uint64, _ *labelIndex) bool { return label < firstLabel })
}
