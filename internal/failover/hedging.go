package failover

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxHedgingRequests is the number of a client's requests that may have parallel
	// attempts at once without a HedgeCredit. Without a limit, a slow network or a busy
	// client would multiply its own load by the number of operators.
	maxHedgingRequests = 8
	// hedgeRecheckInterval is when a request that was denied a hedge first asks again. It doubles up to the hedge delay.
	hedgeRecheckInterval = 100 * time.Millisecond
)

// HedgeCredit lets a busy client leave a failed entry with all of its requests in
// progress. Receipts earn it, so it adds at most a tenth to the load.
type HedgeCredit struct {
	mutex        sync.Mutex
	receiptCount int
}

const receiptsPerHedge, maxCreditedHedges = 10, 2000

// AddReceipt earns a tenth of a hedge.
func (c *HedgeCredit) AddReceipt() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.receiptCount = min(c.receiptCount+1, receiptsPerHedge*maxCreditedHedges)
}

// trySpend pays for one attempt. A nil credit is empty.
func (c *HedgeCredit) trySpend() bool {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.receiptCount < receiptsPerHedge {
		return false
	}
	c.receiptCount -= receiptsPerHedge
	return true
}

// LatencyHistory holds one entry's recent times to a receipt. It covers at least
// 16 s at any request rate, so it does not follow a queue that is growing.
type LatencyHistory struct {
	mutex         sync.Mutex
	samples       []time.Duration // Oldest first.
	lastSampledAt time.Time
	upperQuartile time.Duration // 0 while there are too few samples.
}

func (h *LatencyHistory) AddSample(latency time.Duration) {
	const minSampleCount, maxSampleCount, minInterval = 8, 64, 250 * time.Millisecond
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.lastSampledAt) < minInterval {
		return
	}
	h.samples, h.lastSampledAt = append(h.samples[len(h.samples)/maxSampleCount:], latency), time.Now()
	if len(h.samples) >= minSampleCount {
		h.upperQuartile = slices.Sorted(slices.Values(h.samples))[len(h.samples)*3/4]
	}
}

// GetHedgeDelay returns 0 while there are too few samples.
func (h *LatencyHistory) GetHedgeDelay(minDelay time.Duration) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.upperQuartile == 0 {
		return 0
	}
	return max(minDelay, h.upperQuartile*5/4)
}

// LatencyAverage is an exponential moving average of successful attempts.
type LatencyAverage struct{ nanoseconds atomic.Int64 }

// AddSample can lose a concurrent sample, which does not matter to an average.
func (a *LatencyAverage) AddSample(latency time.Duration) {
	average := a.nanoseconds.Load()
	a.nanoseconds.Store(average + (int64(latency)-average)/8)
}

// GetHedgeDelay stays well above the usual latency, so that hedging does not
// double the load on a network that is slow everywhere.
func (a *LatencyAverage) GetHedgeDelay(minDelay time.Duration) time.Duration {
	return max(minDelay, 3*time.Duration(a.nanoseconds.Load()))
}
