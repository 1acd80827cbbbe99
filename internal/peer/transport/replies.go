package transport

import (
	"context"
	"hash/maphash"
	"io"
	"sync"

	"petrel.example/petrel/internal/peer/link"
)

var replySeed = maphash.MakeSeed()

// replyQueue holds the frames that one peer has asked for. They wait here for spare capacity, so
// that requests can displace neither new batches nor the round.
type replyQueue struct {
	frames *frameQueue
	// pendingHashes has a key for each frame that is not yet sent. A peer that waits asks again.
	pendingHashes sync.Map
}

// SendReply is Send on the Data stream, for a frame that recipient has asked for. It drops a
// frame that is still waiting from an earlier call. Frames of Send may overtake it.
func (t *Transport) SendReply(recipient int, frame []byte) bool {
	return t.queueFrame(recipient, frame, func(p *peer) bool {
		hash := maphash.Bytes(replySeed, frame)
		if _, isPending := p.replies.pendingHashes.LoadOrStore(hash, true); isPending || p.replies.frames.push(frame) {
			return true
		}
		p.replies.pendingHashes.Delete(hash)
		return false
	})
}

// admitFrames sends each frame to admitted once flow has been charged for it, until ctx is done.
func (q *replyQueue) admitFrames(ctx context.Context, flow link.Flow, admitted chan<- []byte) error {
	for {
		select {
		case <-q.frames.ready:
		case <-ctx.Done():
			return ctx.Err()
		}
		for _, frame := range q.frames.popAll() {
			flow.Write(ctx, io.Discard, frame) // It fails only if ctx is done.
			select {
			case admitted <- frame:
			case <-ctx.Done():
			}
			q.pendingHashes.Delete(maphash.Bytes(replySeed, frame))
		}
	}
}

// dropFrames empties the queue while admitFrames is not running, and returns the number of frames.
func (q *replyQueue) dropFrames() int {
	defer q.pendingHashes.Clear()
	return len(q.frames.popAll())
}
