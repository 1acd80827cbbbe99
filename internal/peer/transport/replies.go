package transport

import (
	"context"
	"io"
	"sync"

	"petrel.example/petrel/internal/peer/link"
)

// replyQueue holds the frames that one peer has asked for. They wait here for spare capacity, so
// that requests can displace neither new batches nor the round.
type replyQueue struct {
	frames *frameQueue
	// pendingKeys has the key of each frame that is not yet sent. A peer that waits asks again.
	pendingKeys sync.Map
	// keyByFrame maps the address of the first byte of such a frame to its key.
	keyByFrame sync.Map
}

// SendReply is Send on the Data stream, for a frame that recipient has asked for. It drops the
// frame if one with key is still waiting from an earlier call. Frames of Send may overtake it.
func (t *Transport) SendReply(recipient int, key [32]byte, frame []byte) bool {
	return t.queueFrame(recipient, frame, func(p *peer) bool {
		if _, isPending := p.replies.pendingKeys.LoadOrStore(key, true); isPending {
			return true
		}
		p.replies.keyByFrame.Store(&frame[0], key)
		isQueued := p.replies.frames.push(frame)
		if !isQueued {
			p.replies.forgetFrame(frame)
		}
		return isQueued
	})
}

// WouldDropReply reports whether a reply to recipient with key is still waiting, or its queue is
// nearly full. The caller can then save the cost of building the frame.
func (t *Transport) WouldDropReply(recipient int, key [32]byte) bool {
	replies := &t.peers[recipient].replies
	_, isPending := replies.pendingKeys.Load(key)
	return isPending || replies.frames.getSize() > replies.frames.limit-MaxFrameSize
}

func (q *replyQueue) forgetFrame(frame []byte) {
	key, _ := q.keyByFrame.LoadAndDelete(&frame[0])
	q.pendingKeys.Delete(key)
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
			q.forgetFrame(frame)
		}
	}
}

// dropFrames empties the queue while admitFrames is not running, and returns the number of frames.
func (q *replyQueue) dropFrames() int {
	frames := q.frames.popAll()
	for _, frame := range frames {
		q.forgetFrame(frame)
	}
	return len(frames)
}
