package link

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/peer/congestion"
)

// startWindowDownload requests parts through a window of maxSize without end. It returns the count of delivered bytes.
func (l *testLink) startWindowDownload(maxSize int64) *atomic.Int64 {
	window, deliveredSize := NewWindow(maxSize, l.GetIncomingDelay), new(atomic.Int64)
	go func() {
		for {
			release, err := window.Acquire(l.t.Context(), 4*PacedStreamWindow)
			if err != nil {
				return
			}
			go func() {
				stream, data := testConnection{l, semaphore.NewWeighted(PacedStreamWindow), deliveredSize}, make([]byte, testWriteSize)
				for range 4 * PacedStreamWindow / testWriteSize {
					stream.Write(data)
				}
				stream.window.Acquire(l.t.Context(), PacedStreamWindow) // This waits for the last bytes.
				release(true)
			}()
		}
	}()
	return deliveredSize
}

func TestWorkerWindowFillsAFastLinkWithAShortQueue(t *testing.T) {
	for _, capacity := range []float64{gigabit, 2 * gigabit} {
		runOnLink(t, capacity, func(l *testLink) {
			l.expectShare(l.startWindowDownload(WorkerWindowSize), 2*time.Second, 0.8)
			const sampleCount, maxMeanDelay = 100, 15 * time.Millisecond
			var meanDelay time.Duration
			for range sampleCount {
				time.Sleep(100 * time.Millisecond)
				meanDelay += l.queueBytes(0) / sampleCount
			}
			if l.t.Logf("mean delay %v", meanDelay); meanDelay > maxMeanDelay {
				l.t.Errorf("the router's queue takes %v at %g bytes a second, expected at most %v", meanDelay, capacity, maxMeanDelay)
			}
		})
	}
}

func TestWorkerWindowGrowsDespiteNoisyReadings(t *testing.T) {
	runOnLink(t, 2*gigabit, func(l *testLink) {
		l.meanIncomingNoise.Store(int64(8 * time.Millisecond))
		l.expectShare(l.startWindowDownload(WorkerWindowSize), 5*time.Second, 0.6)
	})
}

func TestWindowUsesMostOfTheLinkWithoutALongQueue(t *testing.T) {
	for _, capacity := range []float64{gigabit * 0.03, gigabit / 10, gigabit} {
		runOnLink(t, capacity, func(l *testLink) {
			deliveredSize := l.startWindowDownload(UrgentWindowSize)
			l.expectShare(deliveredSize, 5*time.Second, 0.6)
			for range 100 {
				if time.Sleep(100 * time.Millisecond); l.queueBytes(0) > 3*congestion.MaxQueueDelay {
					l.t.Fatalf("the router's queue takes %v at %g bytes a second", l.queueBytes(0), capacity)
				}
			}
		})
	}
}

func TestBackgroundWindowDrainsQuicklyOnAThrottledLink(t *testing.T) {
	window, requestCount := NewWindow(BackgroundWindowSize, func() time.Duration { return 0 }), 0
	for range 10 { // Each pass fills the window and completes its requests, which lets it grow.
		var releases []func(bool)
		for release := window.tryAcquire(PacedStreamWindow, 0); release != nil; release = window.tryAcquire(PacedStreamWindow, 0) {
			releases = append(releases, release)
		}
		for _, release := range releases {
			release(true)
		}
		requestCount = len(releases)
	}
	if drainTime := congestion.GetTransferTime(float64(requestCount*PacedStreamWindow), 0.03*gigabit); requestCount <= 2 || drainTime > 600*time.Millisecond {
		t.Errorf("%d requests in flight take %v at 30 Mbit/s, expected more than 2 and at most 600ms", requestCount, drainTime)
	}
}
