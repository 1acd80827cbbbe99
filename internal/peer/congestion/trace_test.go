package congestion

import (
	"compress/gzip"
	"encoding/json"
	"math"
	"os"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
)

// replayTrace calls check after each sample of a trace. capacity is the true one of the
// router, and has applied for stableTime. Each test names the test of package link whose run it replays:
//
//	go test ./internal/peer/link -run TEST -record-trace $PWD/internal/peer/congestion/testdata/NAME.jsonl.gz
func replayTrace(t *testing.T, name string, check func(rates Rates, capacity float64, stableTime time.Duration)) {
	file := cryptotest.Must(os.Open("testdata/" + name + ".jsonl.gz"))
	defer file.Close()
	controller := newTestController()
	var capacity float64
	var stableTime time.Duration
	for decoder := json.NewDecoder(cryptotest.Must(gzip.NewReader(file))); decoder.More(); {
		var sample struct {
			Capacity    float64
			Measurement Measurement
			Demand      Demand
		}
		if err := decoder.Decode(&sample); err != nil {
			t.Fatal(err)
		}
		if sample.Capacity != capacity {
			capacity, stableTime = sample.Capacity, 0
		}
		controller.now, stableTime = controller.now.Add(SampleInterval), stableTime+SampleInterval
		controller.AddSample(controller.now, sample.Measurement, sample.Demand)
		check(controller.GetRates(), capacity, stableTime)
	}
}

// TestRateFollowsTheCapacityAndKeepsTheRouterQueueShort: 100, 1,000 and 250 Mbit/s, always busy.
func TestEstimateFollowsAChangingCapacity(t *testing.T) {
	checked := map[float64]bool{}
	replayTrace(t, "changing-capacity", func(rates Rates, capacity float64, stableTime time.Duration) {
		if stableTime < 6*time.Second {
			return
		}
		checked[capacity] = true
		if math.Abs(float64(rates.Report.Capacity)/capacity-1) > 0.1 {
			t.Fatalf("estimate %d after %v at capacity %g, expected it within 10%%", rates.Report.Capacity, stableTime, capacity)
		}
	})
	if len(checked) != 3 {
		t.Errorf("checked the capacities %v, expected three", checked)
	}
}

// TestThrottledEntryLeavesRoomForReplies: intake of 63 Mbit/s on 1,000, 30 and again 1,000 Mbit/s.
func TestOnlyAThrottledEntryIsCongested(t *testing.T) {
	var firstCongestionTime time.Duration
	replayTrace(t, "throttled-entry", func(rates Rates, capacity float64, stableTime time.Duration) {
		isThrottled := capacity < gigabit
		if isThrottled && rates.IsCongested && firstCongestionTime == 0 {
			firstCongestionTime = stableTime
		}
		if !isThrottled && rates.IsCongested && (firstCongestionTime == 0 || stableTime > 3*time.Second) {
			t.Fatalf("the link is congested after %v at its full capacity", stableTime)
		}
	})
	if firstCongestionTime == 0 || firstCongestionTime > 1200*time.Millisecond {
		t.Errorf("the first congestion comes %v after the throttle, expected at most 1.2s", firstCongestionTime)
	}
}

// TestEightSendersLeaveRoomOnASlowLink: one of eight senders to a peer with 30 and then 1,000 Mbit/s.
func TestSlowPeerGetsAShareOfItsLinkUntilThatRecovers(t *testing.T) {
	var slowCount, recoveredCount int
	replayTrace(t, "slow-peer", func(rates Rates, capacity float64, stableTime time.Duration) {
		switch rate := rates.Peers[slowPeer]; {
		case capacity < gigabit && stableTime > 6*time.Second:
			slowCount++
			if !rate.IsSlow || rate.Limit > capacity/2 || rates.Total < gigabit {
				t.Fatalf("rate %+v of %g after %v, expected a share of %g for this peer alone", rate, rates.Total, stableTime, capacity)
			}
		case capacity == gigabit && stableTime > slowPeerLifetime:
			recoveredCount++
			if rate.IsSlow {
				t.Fatalf("the peer is slow %v after its recovery", stableTime)
			}
		}
	})
	if slowCount == 0 || recoveredCount == 0 {
		t.Errorf("checked %d slow and %d recovered samples, expected some of each", slowCount, recoveredCount)
	}
}
