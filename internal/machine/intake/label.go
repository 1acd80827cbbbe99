package intake

import (
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// batch is a stored batch.
type batch struct {
	headerRecord
	tip roundrecord.Tip
	// isHeld says that all ancestors are stored and correctly linked.
	isHeld bool
	// isListed is set only during listBatches.
	isListed bool
	// isClosing says that the batch is under the closing tips.
	isClosing bool
	// encodedIDs holds the IDs of a batch that may be acked. A subtraction leaves only those
	// outside the input set of the batch's label, and sets isInInputSet if there are none.
	encodedIDs   []byte
	isInInputSet bool
	// parent is set once the batch is held. It is nil at sequence 0.
	parent *batch
	// ack caches this operator's signature, so that repeated requests cost none.
	ack     *protocol.Signature
	ackSlot uint64 // The slot that ack signs.
	// descendantEndorsers holds the Endorser of each endorsed descendant.
	descendantEndorsers machine.OperatorSet
	// searchFrom is the ancestor at which findMissing continues. The batches between are stored.
	searchFrom protocol.Hash

	// holders are the peers whose HeldTips cover the batch.
	holders machine.OperatorSet
	// wait is set while acks wait for more holders.
	wait         *holderWait
	isDelivered  bool // MarkDelivered has been started.
	hasWaitEnded bool
	isAnnounced  bool // It has been in this operator's HeldTips.
}

// laneSlot is a position in a lane. An honest source signs one batch for each.
type laneSlot struct {
	source         int
	lane, sequence uint64
}

// tipSet holds the childless members of a set of batches.
type tipSet map[roundrecord.Tip]struct{}

// extend adds child to the underlying set of batches.
func (s tipSet) extend(child *batch) {
	delete(s, roundrecord.Tip{Label: child.tip.Label, Hash: child.Batch.Header.Parent})
	s[child.tip] = struct{}{}
}

func (s tipSet) listSorted() []roundrecord.Tip {
	return slices.SortedFunc(maps.Keys(s), roundrecord.Tip.Compare)
}

// labelState holds the batches of one label.
type labelState struct {
	batches map[protocol.Hash]*batch
	// orphans lists, by parent hash, the batches whose parent is not held.
	orphans map[protocol.Hash][]*batch
	slots   map[laneSlot]*batch

	storedTips   tipSet
	endorsedTips tipSet
	ackableTips  tipSet
	closingTips  tipSet

	hasNewClosingTips bool // Since the last HeldTips with this label.
	// coveredPeers have announced a batch of this label for its current target.
	coveredPeers machine.OperatorSet
	// earlyHolders holds the announcements of batches that are not held, and earlyTipCounts their number for each peer.
	earlyHolders   map[protocol.Hash]machine.OperatorSet
	earlyTipCounts [protocol.MaxOperatorCount + 1]int

	cover coverState // Of the round with this label as a target.
	// unacked lists the ackable batches whose first ack waits for cover.
	unacked []*batch
	// subtracting lists the batches of the running SubtractInputSet job, and unsubtracted those of the next.
	subtracting, unsubtracted []*batch

	storedUsage    map[quotaKey]usage
	sourceUsage    map[int]usage // The sum over all accounts.
	endorsedCounts map[quotaKey]endorsedCount
	// isExceeded marks the peers that gossiped more of a source than an honest one acks.
	isExceeded map[quotaKey]bool
	// submissionCount counts the submissions in endorsed batches, copies included.
	submissionCount int
	forkedSources   machine.OperatorSet
	hasExcess       bool // Some batch is beyond the first quota of its source.

	fetches map[protocol.Hash]*fetch
	// fetchCounts is the number of fetches that list each account.
	fetchCounts map[int]int
	// lastPushTime is the uptime at which a batch last came from its source.
	lastPushTime time.Duration
}

func newLabelState() *labelState {
	return &labelState{
		batches:        map[protocol.Hash]*batch{},
		orphans:        map[protocol.Hash][]*batch{},
		slots:          map[laneSlot]*batch{},
		storedTips:     tipSet{},
		endorsedTips:   tipSet{},
		ackableTips:    tipSet{},
		closingTips:    tipSet{},
		earlyHolders:   map[protocol.Hash]machine.OperatorSet{},
		cover:          coverState{distinctIDs: map[[protocol.SubmissionIDSize]byte]struct{}{}},
		storedUsage:    map[quotaKey]usage{},
		sourceUsage:    map[int]usage{},
		endorsedCounts: map[quotaKey]endorsedCount{},
		isExceeded:     map[quotaKey]bool{},
		fetches:        map[protocol.Hash]*fetch{},
		fetchCounts:    map[int]int{},
	}
}

func getLaneSlot(header protocol.BatchHeader) laneSlot {
	return laneSlot{header.Source, header.Lane, header.Sequence}
}

// insertBatch adds a new batch and returns those that it makes held, parents first.
func (l *labelState) insertBatch(inserted *batch) (held []*batch) {
	header := inserted.Batch.Header
	inserted.searchFrom = header.Parent
	l.batches[inserted.tip.Hash] = inserted
	if inserted.isExcess() {
		l.hasExcess = true
	} else {
		l.slots[getLaneSlot(header)] = inserted
	}
	key := quotaKey{inserted.StorageAccount, header.Source}
	l.storedUsage[key], l.sourceUsage[header.Source] = l.storedUsage[key].addBatch(header), l.sourceUsage[header.Source].addBatch(header)
	l.storedTips.extend(inserted)
	if len(l.orphans[inserted.tip.Hash]) > 0 {
		delete(l.storedTips, inserted.tip)
	}

	// A batch that names a parent in another lane or position is never held.
	holdIfLinked := func(child, parent *batch) {
		if parent == nil || child.Batch.Header.IsChildOf(parent.Batch.Header) {
			child.isHeld, child.parent = true, parent
			held = append(held, child)
		}
	}
	if header.Sequence == 0 {
		holdIfLinked(inserted, nil)
	} else if parent := l.batches[header.Parent]; parent != nil && parent.isHeld {
		holdIfLinked(inserted, parent)
	} else {
		l.orphans[header.Parent] = append(l.orphans[header.Parent], inserted)
	}
	for index := 0; index < len(held); index++ {
		parent := held[index]
		for _, child := range l.orphans[parent.tip.Hash] {
			holdIfLinked(child, parent)
		}
		delete(l.orphans, parent.tip.Hash)
	}
	return held
}

// findMissing returns the newest batch in the chain of hash that is not stored. It
// compresses the path, so that a long chain without a root is not walked for each tip.
func (l *labelState) findMissing(hash protocol.Hash) (missing protocol.Hash, isFound bool) {
	missing = hash
	for stored := l.batches[missing]; stored != nil && !stored.isHeld; stored = l.batches[missing] {
		missing = stored.searchFrom
	}
	for hash != missing {
		stored := l.batches[hash]
		hash, stored.searchFrom = stored.searchFrom, missing
	}
	return missing, l.batches[missing] == nil
}
