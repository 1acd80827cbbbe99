package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// deliveryTime is how long a batch counts as in transit while its label lacks cover,
// and so gets no acks.
const deliveryTime = 200 * time.Millisecond

// ownLane is this process's lane of one label, with the batches that wait for acks.
type ownLane struct {
	*intake.Lane // Service.laneMutex guards it.
	id           uint64
	isNew        bool // This process has opened it.
	// wasBackedUp stays set once isBackedUp has been. Peers can disagree on which lane is beyond the tip quota, so acks do not clear it.
	wasBackedUp atomic.Bool
	// isBackedUp makes the entry refuse new submissions of the label.
	isBackedUp atomic.Bool
	// deliveryDelay is the time.Duration for which the oldest batch has waited.
	deliveryDelay atomic.Int64

	mutex   sync.Mutex
	unacked []sentBatch // Oldest first.
	// lastQuietTime is when the label last lacked cover. No peer owed an ack until then.
	lastQuietTime time.Time
	recentAcks    []ackSample // Oldest first.
}

type sentBatch struct {
	*indexedBatch
	// strongTree keeps the weak tree of the batch for its first receipts.
	strongTree               *roundrecord.Tree
	sendTime, transitEndTime time.Time
}

type ackSample struct {
	time            time.Time
	submissionCount int
}

func (l *ownLane) addBatch(batch sentBatch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unacked = append(l.unacked, batch)
}

// countInTransit returns the number of submissions that other entries may not have counted yet.
func (l *ownLane) countInTransit(now time.Time) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, batch := range l.unacked {
		if now.Before(batch.transitEndTime) && !batch.isDelivered() {
			count += batch.header.Count
		}
	}
	return count
}

// assessBacklog sets isBackedUp, and returns the newest batch if it is true. A lane is backed up
// if its oldest batch has waited for maxDelay, or if a new one would wait nearly that long.
func (l *ownLane) assessBacklog(now time.Time, isAckDue bool, maxDelay time.Duration) (newest *indexedBatch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	rateInterval := maxDelay / 4
	ackedCount := l.removeAcked(now, rateInterval)
	if !isAckDue {
		l.lastQuietTime = now
	}
	var delay time.Duration
	if len(l.unacked) > 0 {
		delay = min(now.Sub(l.unacked[0].sendTime), now.Sub(l.lastQuietTime))
		// Peers had batches to ack throughout rateInterval, so ackedCount is their capacity in it.
		// A backlog of less than one full batch says nothing about a rate.
		if delay > maxDelay || delay > rateInterval && countSubmissions(l.unacked) > max(3*ackedCount, maxBatchSize) {
			newest = l.unacked[len(l.unacked)-1].indexedBatch
		}
	}
	l.deliveryDelay.Store(int64(delay))
	l.isBackedUp.Store(newest != nil)
	l.wasBackedUp.Store(newest != nil || l.wasBackedUp.Load())
	return newest
}

// removeAcked removes the batches that a quorum holds, which include the ancestors of each
// delivered one. It returns the number of submissions removed during the last interval.
func (l *ownLane) removeAcked(now time.Time, interval time.Duration) (count int) {
	for index, batch := range slices.Backward(l.unacked) {
		if batch.isDelivered() {
			l.recentAcks = append(l.recentAcks, ackSample{now, countSubmissions(l.unacked[:index+1])})
			l.unacked = slices.Delete(l.unacked, 0, index+1)
			break
		}
	}
	l.recentAcks = slices.DeleteFunc(l.recentAcks, func(sample ackSample) bool { return now.Sub(sample.time) > interval })
	for _, sample := range l.recentAcks {
		count += sample.submissionCount
	}
	return count
}

func countSubmissions(batches []sentBatch) (count int) {
	for _, batch := range batches {
		count += batch.header.Count
	}
	return count
}

func (s *Service) findLane(label uint64) *ownLane {
	stored, _ := s.lanes.Load(label)
	lane, _ := stored.(*ownLane)
	return lane
}

func (s *Service) isBackedUp(label uint64) bool {
	lane := s.findLane(label)
	return lane != nil && lane.isBackedUp.Load()
}

// findReplacementLane returns an earlier lane if lane may be beyond the tip quota, which no peer acks. That takes
// many losses of data in one label. A batch that is still missing then forks the lane, so nothing else justifies it.
func (s *Service) findReplacementLane(label uint64, lane *ownLane) *intake.Lane {
	if lane.isNew || lane.wasBackedUp.Load() {
		if heads := s.index.listOtherLaneHeads(label, lane.id); len(heads) >= intake.GetMaxTipCount(s.config.Network.OperatorCount()) {
			return intake.ContinueLane(heads[0])
		}
	}
	return nil
}

// canRebatch reports whether this process's lane may get the acks that batch lacks.
func (s *Service) canRebatch(batch protocol.BatchHeader) bool {
	if batch.Source != s.config.Self {
		return true
	} else if lane := s.findLane(batch.Label); lane != nil && lane.id == batch.Lane {
		return s.findReplacementLane(batch.Label, lane) != nil
	}
	return len(s.index.listOtherLaneHeads(batch.Label, batch.Lane)) >= intake.GetMaxTipCount(s.config.Network.OperatorCount())
}

// replaceExcessLane can act after the first batches, because peers return the earlier lanes while the entry is ready.
func (s *Service) replaceExcessLane(label uint64) {
	if replacement := s.findReplacementLane(label, s.openLane(label)); replacement != nil {
		s.lanes.Store(label, &ownLane{Lane: replacement, id: replacement.GetID()})
	}
}

// hasBacklog reports whether a new batch of label would wait too long, for the link or for acks.
func (s *Service) hasBacklog(current conditions, label uint64) bool {
	return current.health.IsLinkCongested || s.isBackedUp(label)
}

// assessBacklogs updates isBackedUp of each lane.
func (s *Service) assessBacklogs() {
	// A round trip takes twice max_message_delay. The lower bound allows for a batch's
	// verification, and the upper one keeps the wait below replyTimeout.
	maxDelay := min(max(2*s.config.Network.MaxMessageDelay, time.Second), 2*time.Second)
	for key, lane := range s.lanes.Range {
		label, window := key.(uint64), s.window.Load()
		isAckDue := s.hasCover(window, label) && !window.IsExpired(label, s.config.GetTime()) && s.findReplacementLane(label, lane.(*ownLane)) == nil
		if newest := lane.(*ownLane).assessBacklog(time.Now(), isAckDue, maxDelay); newest != nil {
			s.requestAcks(newest) // The machine gives up after intake.AckTimeout.
		}
	}
}

// hasCover reports whether a peer that holds this operator's batches of label can ack them.
// It also counts those that window lacks because they wait for the disk.
func (s *Service) hasCover(window *intake.Window, label uint64) bool {
	count, minCount := window.GetCover(label)
	ownCount, _ := s.index.countOwn(label)
	return count >= minCount || ownCount >= minCount && window.GetTarget(label) == label
}

// getTransitCapacity returns how many submissions of label may be batched now. An entry stops at
// max_round_size of the IDs that it knows, so the label exceeds that by what the others
// have in transit. The limit makes that half of max_round_size, which leaves the other
// half for an entry that lags the quorum. Likewise the entries share what is left of the mixing capacity.
func (s *Service) getTransitCapacity(current conditions, label uint64) int {
	if _, batchCount := s.index.countOwn(label); batchCount >= current.window.GetPacedBatchCount(label, current.now) {
		return 0
	}
	entryCount := s.config.Network.OperatorCount()
	mixingCapacity, _ := s.getMixingCapacity(current, label)
	limit := min(getMaxTransitCount(current.window, label), max(mixingCapacity/entryCount, maxBatchSize))
	return max(0, limit-s.openLane(label).countInTransit(time.Now()))
}

func getMaxTransitCount(window *intake.Window, label uint64) int {
	return max(1, window.Configuration.Settings(label).MaxRoundSize/(2*window.Configuration.Network().OperatorCount()))
}

func (s *Service) openLane(label uint64) *ownLane {
	if s.findLane(label) == nil {
		lane := intake.ResumeLane(s.config.Store, label, s.config.Self, s.laneID)
		s.lanes.Store(label, &ownLane{Lane: lane, id: lane.GetID(), isNew: lane.GetID() == s.laneID})
	}
	return s.findLane(label)
}

func (s *Service) deleteLanesBelow(firstLabel uint64) {
	for label := range s.lanes.Range {
		if label.(uint64) < firstLabel {
			s.lanes.Delete(label)
		}
	}
}

// trackAcks indexes the new batch, and adds it to the backlog of its lane. tree may be nil.
func (s *Service) trackAcks(current conditions, batch *indexedBatch, tree *roundrecord.Tree) {
	now, transitTimeout := time.Now(), intake.AckTimeout
	batch.ackRequestTime.Store(&now)
	s.index.addBatch(batch)
	if coverCount, minCount := current.window.GetCover(batch.tip.Label); coverCount+batch.header.Count < minCount {
		transitTimeout = deliveryTime
	}
	s.openLane(batch.tip.Label).addBatch(sentBatch{batch, tree, now, now.Add(transitTimeout)})
}
