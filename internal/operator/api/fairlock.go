package api

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// clientLocks is one lock for each client. In front of a shared FIFO queue, it
// leaves each client one position there, so the queue serves the clients in
// round-robin order however many requests each has. The zero value is ready.
type clientLocks struct {
	mutex sync.Mutex
	locks map[string]*clientLock // By client key. Only locks that are in use.
}

type clientLock struct {
	*semaphore.Weighted
	userCount int // The holder and the waiters.
}

// acquire takes the lock of the client of ctx. The caller must call release unless err is set.
func (l *clientLocks) acquire(ctx context.Context) (release func(), err error) {
	clientKey := GetClientKey(ctx)
	lock := l.addUsers(clientKey, 1)
	if err := lock.Acquire(ctx, 1); err != nil {
		l.addUsers(clientKey, -1)
		return nil, err
	}
	return func() {
		lock.Release(1)
		l.addUsers(clientKey, -1)
	}, nil
}

func (l *clientLocks) addUsers(clientKey string, count int) *clientLock {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.locks == nil {
		l.locks = map[string]*clientLock{}
	}
	if l.locks[clientKey] == nil {
		l.locks[clientKey] = &clientLock{Weighted: semaphore.NewWeighted(1)}
	}
	lock := l.locks[clientKey]
	if lock.userCount += count; lock.userCount == 0 {
		delete(l.locks, clientKey)
	}
	return lock
}

// fairLock is a lock that clients get in round-robin order.
type fairLock struct {
	clients clientLocks
	shared  *semaphore.Weighted
}

func newFairLock() *fairLock { return &fairLock{shared: semaphore.NewWeighted(1)} }

// acquire takes the lock for the client of ctx. The caller must call release unless err is set.
func (l *fairLock) acquire(ctx context.Context) (release func(), err error) {
	releaseClient, err := l.clients.acquire(ctx)
	if err != nil {
		return nil, err
	}
	if err := l.shared.Acquire(ctx, 1); err != nil {
		releaseClient()
		return nil, err
	}
	return func() {
		l.shared.Release(1)
		releaseClient()
	}, nil
}
