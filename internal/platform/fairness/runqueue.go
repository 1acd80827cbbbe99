package fairness

import (
	"context"
	"crypto/tls"
	"runtime"
)

// The number of goroutines that a RunQueueLimiter leaves runnable, for one client and for all.
const (
	maxRunnablePerClient = 16
	maxRunnable          = 256
)

// RunQueueLimiter keeps clients from filling Go's run queue. That queue has no priorities, so
// thousands of busy connections would delay every other goroutine of the process by seconds.
type RunQueueLimiter struct{ slots *Semaphore }

// NewRunQueueLimiter returns a limiter without waiters.
func NewRunQueueLimiter() RunQueueLimiter {
	return RunQueueLimiter{NewSemaphore(maxRunnablePerClient, maxRunnable)}
}

// YieldProcessor must precede each short piece of work for clientKey. It holds a slot while it
// waits in the run queue, so the client's other goroutines stay blocked outside of it.
func (l RunQueueLimiter) YieldProcessor(ctx context.Context, clientKey string) error {
	release, err := l.slots.Acquire(ctx, clientKey)
	if err == nil {
		runtime.Gosched()
		release()
	}
	return err
}

// LimitHandshakes returns a copy of the server's config that calls YieldProcessor before each key exchange.
func (l RunQueueLimiter) LimitHandshakes(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, l.YieldProcessor(hello.Context(), IdentifyConnection(hello.Conn))
	}
	return config
}
