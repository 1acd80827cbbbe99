package link

import (
	"time"

	"petrel.example/petrel/internal/peer/congestion"
)

// peerBucket is the token bucket for the writes to one peer.
type peerBucket struct {
	rate   congestion.PeerRate
	tokens float64
	demand congestion.PeerDemand // Since the last sample.
}

func (b *peerBucket) setRate(rate congestion.PeerRate) {
	b.rate = rate
	if rate.IsNew {
		b.tokens = 0
	}
}

// appliesTo exempts batches and lists unless the peer is slow. The other classes then make room for them.
func (b *peerBucket) appliesTo(class Class) bool {
	return class >= firstLimitedClass || class != Control && b.rate.IsSlow
}

// getWriteSize returns the most that one admission may cover on a link of linkRate.
func (b *peerBucket) getWriteSize(linkRate float64) int {
	if b.rate.NeedsSmallWrites {
		linkRate = min(linkRate, b.rate.Limit)
	}
	return getWriteSize(linkRate)
}

func (b *peerBucket) refillTokens(elapsed time.Duration, linkRate float64) {
	burstSize := max(b.rate.Limit*burstDuration.Seconds(), float64(b.getWriteSize(linkRate)))
	b.tokens = min(b.tokens+b.rate.Limit*elapsed.Seconds(), burstSize)
}

func (b *peerBucket) chargeWrite(size int) {
	b.tokens -= float64(size)
	b.demand.AdmittedSize += int64(size)
}

func (b *peerBucket) isExhausted() bool { return b.rate.Limit > 0 && b.tokens <= 0 }
