package link

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/peer/congestion"
	"petrel.example/petrel/protocol"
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
	Quorum        int // 0 for a majority.
	// Measure is called by one goroutine.
	Measure func() congestion.Measurement
}

// Scheduler orders the writes to one link. It is safe for concurrent use.
type Scheduler struct {
	config     Config
	controller *congestion.Controller // Used only by MeasureCapacity.
	rates      atomic.Pointer[congestion.Rates]
	publicSize atomic.Int64 // Sent to clients since the last sample.

	mutex  sync.Mutex
	demand congestion.Demand // Since the last sample.
	// A write is admitted while tokens is positive, and a Spare one needs spareTokens too.
	// spareCredit is the guaranteed share of Spare. All three count bytes.
	tokens, spareTokens, spareCredit float64
	refilledAt                       time.Time
	timer                            *time.Timer
	peerBuckets                      []peerBucket // By peer.
	queues                           [Spare + 1]classQueue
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
		bucket := &s.peerBuckets[peer]
		if !bucket.appliesTo(class) || !bucket.isExhausted() {
			return peer, true
		}
		bucket.demand.HasDelayedWrite = true
		s.timer.Reset(burstDuration / 4)
	}
	return 0, false
}

// NewScheduler returns a scheduler that assumes congestion.InitialCapacity until MeasureCapacity runs.
func NewScheduler(config Config) *Scheduler {
	quorum := cmp.Or(config.Quorum, protocol.ComputeMajority(config.OperatorCount))
	s := &Scheduler{
		config:      config,
		controller:  congestion.NewController(config.OperatorCount, config.OperatorCount-quorum),
		peerBuckets: make([]peerBucket, config.OperatorCount+1),
	}
	s.rates.Store(new(s.controller.GetRates()))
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

func (s *Scheduler) getBurstSize() float64 { return s.GetRates().Total * burstDuration.Seconds() }

// getWriteSize returns the most that one admission to peer may cover.
func (s *Scheduler) getWriteSize(peer int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.peerBuckets[peer].getWriteSize(s.GetRates().Total)
}

// getBalance returns the tokens for a write of class, which waits unless they are positive.
func (s *Scheduler) getBalance(class Class) float64 {
	switch {
	case class == Control:
		return 1
	case class == Batches:
		return s.tokens + float64(getWriteSize(s.GetRates().Total)) + s.getBurstSize()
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
	for peer := range s.peerBuckets {
		s.peerBuckets[peer].refillTokens(now.Sub(s.refilledAt), s.GetRates().Total)
	}
	refill := s.GetRates().Total * now.Sub(s.refilledAt).Seconds()
	s.tokens, s.spareTokens, s.refilledAt = min(s.tokens+refill, s.getBurstSize()), min(s.spareTokens+refill, s.getBurstSize()), now
	for class, peer, isFound := s.findNextWrite(); isFound; class, peer, isFound = s.findNextWrite() {
		if balance := s.getBalance(class); balance <= 0 {
			s.demand.IsLimited = s.demand.IsLimited || class != Spare || s.tokens <= maxWriteSize || s.GetRates().MayHaveRecovered
			s.timer.Reset(max(congestion.GetTransferTime(-balance, s.GetRates().Total), time.Millisecond))
			return
		}
		queue := &s.queues[class]
		write := queue.writes[peer][0]
		queue.writes[peer], queue.lastPeer, queue.admittedAt = queue.writes[peer][1:], peer, now
		s.chargeWrite(class, float64(write.size))
		if bucket := &s.peerBuckets[peer]; bucket.appliesTo(class) {
			bucket.chargeWrite(write.size)
		}
		if peer == Public {
			s.demand.PublicSize += int64(write.size)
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
