package api

import (
	"context"
	"math"
	"runtime"

	"petrel.example/petrel/internal/platform/fairness"
)

// fairLock is a lock that clients get in round-robin order.
type fairLock struct{ slots *fairness.Semaphore }

func newFairLock() *fairLock { return &fairLock{fairness.NewSemaphore(1, 1)} }

// newComputeLocks returns locks for short computations. One client gets half of GOMAXPROCS.
func newComputeLocks() *fairLock {
	coreCount := int64(runtime.GOMAXPROCS(0))
	return &fairLock{fairness.NewSemaphore((coreCount+1)/2, 2*coreCount)}
}

// newStorageLocks is for work that mostly waits for a remote store.
func newStorageLocks() *fairLock { return &fairLock{fairness.NewSemaphore(8, 32)} }

// newClientLocks returns one lock for each client.
func newClientLocks() *fairLock { return &fairLock{fairness.NewSemaphore(1, math.MaxInt64)} }

// acquire takes the lock for the client of ctx. The caller must call release unless err is set.
func (l *fairLock) acquire(ctx context.Context) (release func(), err error) {
	return l.slots.Acquire(ctx, GetClientKey(ctx))
}

// runLocked returns the result of compute, which it calls while the client of ctx holds lock.
func runLocked[Result any](ctx context.Context, lock *fairLock, compute func() (Result, error)) (result Result, err error) {
	release, err := lock.acquire(ctx)
	if err != nil {
		return result, err
	}
	defer release()
	return compute()
}
