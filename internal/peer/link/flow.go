// Package link schedules everything that an operator sends over its network link.
//
// TCP shares a link equally among connections, and the queue in which a priority could act is
// in a router. So the Scheduler admits writes at the rates that package congestion estimates. The
// queue then forms here, where the most urgent write goes first. A write that waits for its own
// connection has already left the queue, so a slow receiver delays no other.
package link

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"petrel.example/petrel/internal/peer/congestion"
	"petrel.example/petrel/internal/platform/retry"
)

// Class is the priority of a write. A lower value goes first.
type Class uint8

const (
	// Control messages count against the capacity, but never wait.
	Control Class = iota
	// Batches wait only if they alone exceed the capacity.
	Batches
	// Round is the most urgent class for the files of the running round. Round+1 is the next
	// one, and so on below Spare.
	Round
	// Spare traffic gets the capacity that the other classes leave: catch-up, public downloads,
	// padding, and files that their receiver was not expected to fetch.
	Spare Class = 16
)

// Public is the Flow.Peer of all clients of the public API. Together they get one peer's share.
const Public = 0

// One admission covers what a link sends in writeDuration, within these sizes. So one write of every sender fits a router's queue.
const (
	minWriteSize  = 8 << 10
	maxWriteSize  = 65 << 10
	writeDuration = 8 * time.Millisecond
	// On a fast link, it covers at least minWriteDuration, which saves CPU time. That exceeds maxWriteSize above 210 Mbit/s.
	minWriteDuration = 2500 * time.Microsecond
)

func getWriteSize(rate float64) int {
	return max(min(int(rate*writeDuration.Seconds()), maxWriteSize), minWriteSize, int(rate*minWriteDuration.Seconds()))
}

// Flow is a sequence of writes to one receiver. Class may change between two writes.
type Flow struct {
	Scheduler *Scheduler // If nil, no write waits.
	Peer      int
	Class     Class
	MaxRate   float64 // In bytes a second, or 0 for any rate.

	nextWriteTime time.Time
}

// Write passes data to writer as the scheduler admits it.
func (f *Flow) Write(ctx context.Context, writer io.Writer, data []byte) (count int, err error) {
	if f.Scheduler == nil {
		return writer.Write(data)
	}
	for chunk := range slices.Chunk(data, min(f.Scheduler.getWriteSize(f.Peer), getWriteSize(cmp.Or(f.MaxRate, congestion.InitialCapacity)))) {
		if err := f.waitForAdmission(ctx, len(chunk)); err != nil {
			return count, err
		}
		size, err := writer.Write(chunk)
		if count += size; err != nil {
			return count, err
		}
	}
	return count, nil
}

func (f *Flow) waitForAdmission(ctx context.Context, size int) error {
	if f.MaxRate > 0 {
		delay := max(time.Until(f.nextWriteTime), -burstDuration)
		f.nextWriteTime = time.Now().Add(delay + congestion.GetTransferTime(float64(size), f.MaxRate))
		if err := retry.Sleep(ctx, delay); err != nil {
			return err
		}
	}
	return f.Scheduler.admitWrite(ctx, f.Class, f.Peer, size)
}

// NewWriter returns a writer that calls Write with ctx and writer.
func (f *Flow) NewWriter(ctx context.Context, writer io.Writer) io.Writer {
	return flowWriter{ctx, f, writer}
}

type flowWriter struct {
	ctx    context.Context
	flow   *Flow
	writer io.Writer
}

func (w flowWriter) Write(data []byte) (int, error) { return w.flow.Write(w.ctx, w.writer, data) }

type flowKey struct{}

// WithFlow returns the context for a request whose response is flow.
func WithFlow(ctx context.Context, flow *Flow) context.Context {
	return context.WithValue(ctx, flowKey{}, flow)
}

// GetFlow returns the flow of WithFlow, or else one without a scheduler.
func GetFlow(ctx context.Context) *Flow {
	if flow, isSet := ctx.Value(flowKey{}).(*Flow); isSet {
		return flow
	}
	return &Flow{Class: Spare}
}
