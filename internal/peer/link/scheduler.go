package link

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// burstDuration is how long unused capacity is kept. It covers a late timer on busy cores.
	burstDuration = 20 * time.Millisecond
	// roundByteWeight is what a byte of the round takes from the capacity for Spare. Above 1, the
	// round displaces Spare also while the capacity is overestimated.
	roundByteWeight = 4
	// Until intakeIdleTime after a batch, Spare leaves part of the capacity unused. A probe at
	// the full rate builds a queue in the routers, which delays receipts.
	spareShareDuringIntake = 0.85
	intakeIdleTime         = 200 * time.Millisecond
	// Spare may send one byte for every spareShareDivisor of the other classes, so it never starves.
	spareShareDivisor = 64
	// From firstLimitedClass on, a write yields when its receiver's link is full. The lists come before it.
	firstLimitedClass = Round + 2
)

// Config describes one operator's link.
type Config struct {
	Self          int // This operator's roster index, from 1.
	OperatorCount int
	// Measure is called by one goroutine.
	Measure func() Measurement
}

// Scheduler orders the writes to one link. It is safe for concurrent use.
type Scheduler struct {
	config                     Config
	isCongested, needsHeadroom atomic.Bool
	replySize                  atomic.Int64 // Sent to clients without admission, since the last sample.

	mutex     sync.Mutex
	rate      float64 // In bytes a second.
	isLimited bool    // A write has waited for tokens since the last sample.
	// mayHaveRecovered lets Spare raise the capacity also during intake, until the link is next busy. An operator
	// that was left out for its slow link sends little else, and would otherwise fail every later probe.
	mayHaveRecovered               bool
	incomingDelay                  time.Duration
	replyRate                      float64
	receivedBatchRate              float64
	receivedRate, peakReceivedRate float64
	estimator                      *capacityEstimator
	congestedAt                    time.Time
	// A write is admitted while tokens is positive, and a Spare one needs spareTokens too.
	// spareCredit is the guaranteed share of Spare. All three count bytes.
	tokens, spareTokens, spareCredit float64
	refilledAt                       time.Time
	timer                            *time.Timer
	peerLimits                       []peerLimit // By peer.
	lossMeters                       []lossMeter // By peer.
	queues                           [Spare + 1]classQueue
	deliveredSize                    int64 // Acknowledged by peers, or admitted for Public.
}

// pendingWrite's admitted is closed when it may proceed.
type pendingWrite struct {
	size     int
	admitted chan struct{}
}

// classQueue holds the pending writes of one class. Its peers take turns, however many
// connections each has.
type classQueue struct {
	writes     [][]pendingWrite // By peer.
	lastPeer   int
	admittedAt time.Time
}

// findNextPeer returns the peer whose turn it is in class, or false if none can take a write.
func (s *Scheduler) findNextPeer(class Class) (int, bool) {
	q := &s.queues[class]
	for distance := range q.writes {
		peer := (q.lastPeer + 1 + distance) % len(q.writes)
		if len(q.writes[peer]) == 0 {
			continue
		}
		limit := &s.peerLimits[peer]
		if !limit.appliesTo(class) || !limit.isExhausted() {
			return peer, true
		}
		limit.hasDelayedWrite = true
		s.timer.Reset(burstDuration / 4)
	}
	return 0, false
}

// NewScheduler returns a scheduler that assumes initialCapacity until MeasureCapacity runs.
func NewScheduler(config Config) *Scheduler {
	s := &Scheduler{config: config, peerLimits: make([]peerLimit, config.OperatorCount+1), rate: initialCapacity, estimator: newCapacityEstimator()}
	s.lossMeters = make([]lossMeter, config.OperatorCount+1)
	for class := range s.queues {
		s.queues[class] = classQueue{writes: make([][]pendingWrite, config.OperatorCount+1), lastPeer: config.Self}
	}
	s.timer = time.AfterFunc(time.Hour, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.admitPendingWrites()
	})
	s.timer.Stop()
	return s
}

// admitWrite blocks until size bytes of class may be written to peer.
func (s *Scheduler) admitWrite(ctx context.Context, class Class, peer, size int) error {
	own, writes := pendingWrite{size, make(chan struct{})}, &s.queues[class].writes[peer]
	s.mutex.Lock()
	*writes = append(*writes, own)
	s.admitPendingWrites()
	s.mutex.Unlock()
	select {
	case <-own.admitted:
		return nil
	case <-ctx.Done():
		s.mutex.Lock()
		defer s.mutex.Unlock()
		*writes = slices.DeleteFunc(*writes, func(write pendingWrite) bool { return write == own })
		return ctx.Err()
	}
}

func (s *Scheduler) getBurstSize() float64 { return s.rate * burstDuration.Seconds() }

// getWriteSize returns the most that one admission to peer may cover.
func (s *Scheduler) getWriteSize(peer int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.peerLimits[peer].getWriteSize(s.rate)
}

// getBalance returns the tokens for a write of class, which waits unless they are positive.
func (s *Scheduler) getBalance(class Class) float64 {
	switch {
	case class == Control:
		return 1
	case class == Batches:
		return s.tokens + float64(getWriteSize(s.rate)) + s.getBurstSize()
	case class == Spare && s.spareCredit <= 0:
		return min(s.tokens, s.spareTokens)
	case class < Spare && slices.ContainsFunc(s.queues[Round:class], func(q classQueue) bool { return s.refilledAt.Sub(q.admittedAt) < burstDuration }):
		// A connection has one pending write, so a more urgent transfer needs tokens kept for its next ones.
		return s.tokens - s.getBurstSize()/2
	}
	return s.tokens
}

// findNextWrite returns the class and peer of the write that goes next, or false if none is pending.
func (s *Scheduler) findNextWrite() (Class, int, bool) {
	for class := range Spare + 1 {
		if class == Round && s.spareCredit > 0 {
			if peer, isFound := s.findNextPeer(Spare); isFound {
				return Spare, peer, true
			}
		}
		if peer, isFound := s.findNextPeer(class); isFound {
			return class, peer, true
		}
	}
	return 0, 0, false
}

// admitPendingWrites admits writes while there are tokens, and sets the timer for the next one.
// The caller holds the mutex.
func (s *Scheduler) admitPendingWrites() {
	now := time.Now()
	for peer := range s.peerLimits {
		s.peerLimits[peer].refillTokens(now.Sub(s.refilledAt), s.rate)
	}
	refill := s.rate * now.Sub(s.refilledAt).Seconds()
	s.tokens, s.spareTokens, s.refilledAt = min(s.tokens+refill, s.getBurstSize()), min(s.spareTokens+refill, s.getBurstSize()), now
	for class, peer, isFound := s.findNextWrite(); isFound; class, peer, isFound = s.findNextWrite() {
		if balance := s.getBalance(class); balance <= 0 {
			s.isLimited = s.isLimited || class != Spare || s.tokens <= maxWriteSize || s.mayHaveRecovered
			s.timer.Reset(max(getTransferTime(-balance, s.rate), time.Millisecond))
			return
		}
		queue := &s.queues[class]
		write := queue.writes[peer][0]
		queue.writes[peer], queue.lastPeer, queue.admittedAt = queue.writes[peer][1:], peer, now
		s.chargeWrite(class, float64(write.size))
		if limit := &s.peerLimits[peer]; limit.appliesTo(class) {
			limit.chargeWrite(float64(write.size))
		}
		if peer == Public {
			s.deliveredSize += int64(write.size)
			s.replySize.Add(-int64(write.size))
		}
		close(write.admitted)
	}
}

func (s *Scheduler) chargeWrite(class Class, size float64) {
	weight := 1.0
	if class >= Round && class < Spare {
		weight = roundByteWeight
	} else if class == Spare && s.refilledAt.Sub(s.queues[Batches].admittedAt) < intakeIdleTime {
		weight = 1 / spareShareDuringIntake
	}
	minTokens := -2 * (maxWriteSize + s.getBurstSize())
	s.tokens, s.spareTokens = max(s.tokens-size, minTokens), max(s.spareTokens-weight*size, minTokens)
	if class != Spare {
		s.spareCredit = min(s.spareCredit+size/spareShareDivisor, maxWriteSize)
	} else if s.spareCredit > 0 {
		s.spareCredit -= size
	}
}
