package fetch

import (
	"context"
	"time"
)

// Sleep waits for delay, or returns the error of ctx.
func Sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(delay):
		return nil
	}
}

// IsInFuture is false for nil.
func IsInFuture(instant *time.Time) bool { return instant != nil && time.Now().Before(*instant) }
