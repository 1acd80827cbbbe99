// Package retry repeats an operation with exponential backoff, and waits between attempts.
package retry

import (
	"context"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// RunUntilSuccess calls operation until it returns nil or a result of MarkPermanent, or ctx is done.
// The delay between two calls doubles from minDelay to maxDelay. There is no limit on the total time.
func RunUntilSuccess(ctx context.Context, minDelay, maxDelay time.Duration, operation func() error) error {
	delays := &backoff.ExponentialBackOff{InitialInterval: minDelay, Multiplier: 2, MaxInterval: maxDelay}
	_, err := backoff.Retry(ctx, func() (struct{}, error) { return struct{}{}, operation() },
		backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(0))
	return err
}

// MarkPermanent makes RunUntilSuccess return err, which can be nil.
func MarkPermanent(err error) error { return backoff.Permanent(err) }

// GetNextDelay is the backoff of RunUntilSuccess for a caller that schedules its own attempts. previous is 0 at first.
func GetNextDelay(previous, minDelay, maxDelay time.Duration) time.Duration {
	return min(max(2*previous, minDelay), maxDelay)
}

// Sleep waits for delay or until ctx is done, and returns the error of ctx.
func Sleep(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
