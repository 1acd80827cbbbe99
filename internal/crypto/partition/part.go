package partition

import (
	"context"
	"crypto/rand"
	"slices"
)

// Exchanger connects the ranges of one job. All of them belong to one operator and trust each other.
type Exchanger interface {
	// Exchange sends messages[k] to range k, and returns exactly one message from each range, its own included,
	// or an error. Every range calls it once with the same step, which serves only that exchange. Different
	// steps may run concurrently and in any order. The result may alias the messages of any range, so the
	// ranges must not modify a message that they have sent, or a received one that another range also gets.
	Exchange(ctx context.Context, step string, messages [][]byte) ([][]byte, error)
}

// Part is one range of a job. If a range returns an error, the job's caller cancels the contexts of the others.
type Part struct {
	Partition
	Index int
	// Exchanger may be nil if there is one range.
	Exchanger Exchanger
}

// NewWhole returns the only part of a list that one machine holds.
func NewWhole(rowCount int) Part { return Part{Partition: New(rowCount, []int{1})} }

// Exchange is that of the Exchanger.
func (p Part) Exchange(ctx context.Context, step string, messages [][]byte) ([][]byte, error) {
	if p.CountRanges() == 1 {
		return messages, nil
	}
	return p.Exchanger.Exchange(ctx, step, messages)
}

// Gather sends message to every range, and returns the message of each.
func (p Part) Gather(ctx context.Context, step string, message []byte) ([][]byte, error) {
	return p.Exchange(ctx, step, slices.Repeat([][]byte{message}, p.CountRanges()))
}

// DrawSeed returns the same fresh secret in every range. It returns in none before all have called it.
func (p Part) DrawSeed(ctx context.Context, step string) (seed [32]byte, err error) {
	var drawn []byte
	if p.Index == 0 {
		drawn = make([]byte, len(seed))
		rand.Read(drawn)
	}
	messages, err := p.Gather(ctx, step, drawn)
	if err != nil {
		return seed, err
	}
	return [32]byte(messages[0]), nil
}
