package link

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/peer/congestion"
)

const (
	testRoundTrip = 80 * time.Millisecond
	testWriteSize = 64 << 10
	gigabit       = 125e6
)

// testLink is a scheduler in front of a router with one first-in, first-out queue. It runs in virtual time.
type testLink struct {
	*Scheduler
	t                *testing.T
	acknowledgedSize atomic.Int64
	reportedDelay    atomic.Int64
	receiverDelay    atomic.Int64 // What peers 4, 5, 8 and 9 add to reportedDelay.

	// meanIncomingNoise is the mean of the exponentially distributed error of the incoming delay.
	meanIncomingNoise atomic.Int64

	isRecording bool

	routerMutex sync.Mutex
	capacity    float64
	idleAt      time.Time // When the router has sent its queue.
}

func runOnLink(t *testing.T, capacity float64, test func(*testLink)) {
	synctest.Test(t, func(t *testing.T) {
		l := &testLink{t: t, capacity: capacity}
		l.Scheduler = NewScheduler(Config{Self: 1, OperatorCount: 9, Measure: func() congestion.Measurement {
			own := l.measureDelay()
			random := rand.New(rand.NewPCG(uint64(time.Now().UnixNano()), 0))
			own.Incoming = own.Outgoing + time.Duration(random.ExpFloat64()*float64(l.meanIncomingNoise.Load()))
			longer := congestion.Delay{Outgoing: own.Outgoing + time.Duration(l.receiverDelay.Load()), Incoming: own.Incoming}
			return congestion.Measurement{AcknowledgedSize: l.acknowledgedSize.Swap(0), Delays: map[int]congestion.Delay{2: own, 3: own, 6: own, 7: own, 4: longer, 5: longer, 8: longer, 9: longer},
				Deliveries: map[int]congestion.Delivery{2: {}, 3: {}, 4: {}, 5: {}, 6: {}, 7: {}, 8: {}, 9: {}}}
		}})
		l.startMeasuring(l.Scheduler)
		test(l)
	})
}

// measureDelay sends a request for a peer's clock, and returns the result of the latest reply.
func (l *testLink) measureDelay() congestion.Delay {
	delay := l.queueBytes(0)
	time.AfterFunc(delay+testRoundTrip, func() { l.reportedDelay.Store(int64(delay)) })
	return congestion.Delay{Outgoing: time.Duration(l.reportedDelay.Load())}
}

func (l *testLink) setCapacity(capacity float64) {
	l.routerMutex.Lock()
	defer l.routerMutex.Unlock()
	l.capacity = capacity
}

// queueBytes returns how long the router takes until it has sent size more bytes.
func (l *testLink) queueBytes(size int) time.Duration {
	l.routerMutex.Lock()
	defer l.routerMutex.Unlock()
	l.idleAt = time.Now().Add(max(time.Until(l.idleAt), 0) + time.Duration(float64(size)/l.capacity*float64(time.Second)))
	return time.Until(l.idleAt)
}

// testConnection has a fixed window of unacknowledged bytes.
type testConnection struct {
	link          *testLink
	window        *semaphore.Weighted
	deliveredSize *atomic.Int64
}

func (c testConnection) Write(data []byte) (int, error) {
	if err := c.window.Acquire(c.link.t.Context(), int64(len(data))); err != nil {
		return 0, err
	}
	time.AfterFunc(c.link.queueBytes(len(data))+testRoundTrip, func() {
		c.link.acknowledgedSize.Add(int64(len(data)))
		c.deliveredSize.Add(int64(len(data)))
		c.window.Release(int64(len(data)))
	})
	return len(data), nil
}

// startTransfers sends to each of peers without end, on connections that could together carry
// maxRate to one peer. It returns the count of delivered bytes.
func (l *testLink) startTransfers(class Class, connectionCount int, maxRate float64, peers ...int) *atomic.Int64 {
	deliveredSize, data := new(atomic.Int64), make([]byte, testWriteSize)
	windowLength := int(maxRate*testRoundTrip.Seconds())/testWriteSize/connectionCount + 1
	for _, peer := range slices.Repeat(peers, connectionCount) {
		flow, connection := Flow{Scheduler: l.Scheduler, Peer: peer, Class: class}, testConnection{l, semaphore.NewWeighted(int64(windowLength) * testWriteSize), deliveredSize}
		go func() {
			for l.t.Context().Err() == nil {
				flow.Write(l.t.Context(), connection, data)
			}
		}()
	}
	return deliveredSize
}

// expectShare lets settleTime pass, and then measures a transfer's fraction of the capacity.
func (l *testLink) expectShare(deliveredSize *atomic.Int64, settleTime time.Duration, minShare float64) {
	l.t.Helper()
	const duration = 3 * time.Second
	time.Sleep(settleTime)
	startSize := deliveredSize.Load()
	time.Sleep(duration)
	if share := float64(deliveredSize.Load()-startSize) / duration.Seconds() / l.capacity; share < minShare {
		l.t.Errorf("the transfer has %.3f of %g bytes a second, expected at least %v", share, l.capacity, minShare)
	}
}

func TestUrgentTransferDisplacesOthersAtAnyCapacity(t *testing.T) {
	for _, capacity := range []float64{gigabit / 30, gigabit / 10, gigabit, 4 * gigabit} {
		runOnLink(t, capacity, func(l *testLink) {
			l.expectShare(l.startTransfers(Round+1, 3, capacity, 2, 3, 4, 5, 6, 7, 8, 9), 2*time.Second, 0.95)
			l.expectShare(l.startTransfers(Round, 6, 2*capacity, 2), 3*time.Second, 0.85)
		})
	}
}

func TestGreedyPeersDoNotSlowTheRound(t *testing.T) {
	for _, capacity := range []float64{gigabit / 10, gigabit} {
		runOnLink(t, capacity, func(l *testLink) {
			greedy := l.startTransfers(Spare, 16, 4*capacity, 6, 7, 8, 9)
			l.expectShare(greedy, 5*time.Second, 0.95)
			l.expectShare(l.startTransfers(Round, 6, 2*capacity, 2), testRoundTrip, 0.85)
			l.expectShare(greedy, 0, 0.5/spareShareDivisor)
		})
	}
}

func TestSlowReceiversHoldNothingBack(t *testing.T) {
	runOnLink(t, gigabit, func(l *testLink) {
		l.startTransfers(Round, 1, gigabit/200, 2, 3, 4, 5)
		time.Sleep(10 * time.Second)
		l.expectShare(l.startTransfers(Round+1, 3, 2*gigabit, 6), testRoundTrip, 0.9)
	})
}

func TestPeersShareAClassWhateverTheirConnectionCount(t *testing.T) {
	runOnLink(t, gigabit, func(l *testLink) {
		l.startTransfers(Spare, 16, 8*gigabit, 2)
		l.expectShare(l.startTransfers(Spare, 2, gigabit, 3), time.Second, 0.45)
	})
}

func TestRateFollowsTheCapacityAndKeepsTheRouterQueueShort(t *testing.T) {
	runOnLink(t, gigabit, func(l *testLink) {
		transfers := l.startTransfers(Round, 3, gigabit/4, 2, 3, 4, 5, 6, 7, 8, 9)
		for _, capacity := range []float64{gigabit / 10, gigabit, gigabit / 4} {
			l.setCapacity(capacity)
			l.expectShare(transfers, 6*time.Second, 0.95)
			// A control message waits only in the router.
			if delay := l.queueBytes(0); delay > 3*congestion.MaxQueueDelay {
				l.t.Errorf("the router's queue takes %v at %g bytes a second", delay, capacity)
			}
		}
	})
}

func TestOnlyListsGoAtFullRateToACongestedReceiver(t *testing.T) {
	runOnLink(t, gigabit, func(l *testLink) {
		l.receiverDelay.Store(int64(50 * time.Millisecond))
		columns := l.startTransfers(firstLimitedClass, 3, gigabit, 4)
		l.expectShare(columns, 0, 0.5/32)
		if size := columns.Load(); size > gigabit/2 {
			l.t.Errorf("the receiver got %d bytes in 3 s, expected under a sixth of the capacity", size)
		}
		l.expectShare(l.startTransfers(Round, 6, 2*gigabit, 4), testRoundTrip, 0.9)
	})
}

func TestMinorityCannotLowerTheRateByItsDelays(t *testing.T) {
	runOnLink(t, gigabit, func(l *testLink) {
		l.receiverDelay.Store(int64(time.Minute))
		l.expectShare(l.startTransfers(Spare, 3, 2*gigabit, 2), 5*time.Second, 0.9)
	})
}

func TestProbesDuringIntakeRaiseTheCapacityOfARecoveredLink(t *testing.T) {
	runOnLink(t, gigabit, func(l *testLink) {
		// The link was busy at a twentieth of its capacity.
		busy := congestion.Measurement{AcknowledgedSize: gigabit / 20 / 20, Delays: map[int]congestion.Delay{}}
		for peer := 2; peer <= 9; peer++ {
			busy.Delays[peer] = congestion.Delay{Outgoing: testQueueLimit}
		}
		for age := 10 * time.Second; age > 2*time.Second; age -= congestion.SampleInterval {
			l.controller.AddSample(time.Now().Add(-age), busy, congestion.Demand{})
		}
		l.addSample(congestion.Measurement{ReceivedSize: int64(gigabit * congestion.SampleInterval.Seconds())}, congestion.Demand{})
		if capacity := l.GetRates().Report.Capacity; capacity != gigabit/20 {
			t.Fatalf("capacity %d before the probes, expected %v", capacity, gigabit/20)
		}
		l.startTransfers(Batches, 1, 0, 2)
		l.expectShare(l.startTransfers(Spare, 3, gigabit, 2, 3, 4, 5), 5*time.Second, 0.6)
	})
}
