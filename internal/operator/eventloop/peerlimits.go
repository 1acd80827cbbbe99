package eventloop

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/machine"
)

const (
	// A peer may have this many messages and frame bytes waiting for the event loop,
	// or one larger frame.
	maxPeerInputCount = 32
	maxPeerInputSize  = 512 << 10
	// maxUnsentReplies bounds the messages for one peer that wait for the commit loop.
	maxUnsentReplies = 1024
)

// peerLimits bounds each peer's share of the queues that all peers use, so that
// a flood costs little memory and delays mostly its sender. It is indexed by roster index.
type peerLimits []struct {
	inputs      *semaphore.Weighted
	unsentCount atomic.Int64
}

func newPeerLimits(operatorCount int) peerLimits {
	limits := make(peerLimits, operatorCount+1)
	for peer := range limits {
		limits[peer].inputs = semaphore.NewWeighted(maxPeerInputSize)
	}
	return limits
}

// reserveInput waits until a frame of frameSize bytes fits the share of sender.
func (l peerLimits) reserveInput(ctx context.Context, sender, frameSize int) (release func(), err error) {
	weight := int64(min(max(frameSize, maxPeerInputSize/maxPeerInputCount), maxPeerInputSize))
	return func() { l[sender].inputs.Release(weight) }, l[sender].inputs.Acquire(ctx, weight)
}

// admitMessages drops the messages beyond their recipient's share, as a full send
// queue would. It keeps every broadcast. Each admitted message needs a markSent.
func (l peerLimits) admitMessages(messages []machine.Envelope) []machine.Envelope {
	return slices.DeleteFunc(messages, func(envelope machine.Envelope) bool {
		unsentCount := &l[envelope.Recipient].unsentCount
		if envelope.Recipient != machine.AllPeers && unsentCount.Load() >= maxUnsentReplies {
			return true
		}
		unsentCount.Add(1)
		return false
	})
}

func (l peerLimits) markSent(recipient int) { l[recipient].unsentCount.Add(-1) }
