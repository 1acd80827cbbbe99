package audit

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"time"

	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/internal/platform/retry"
)

const (
	// defaultLeaseInterval is the time between two renewals.
	defaultLeaseInterval = 15 * time.Second
	// A lease that stays unchanged for leaseExpiryFactor intervals belongs to a process that has ended.
	leaseExpiryFactor = 3
	maxLeaseSize      = 256
)

// lease keeps two processes from writing one bucket, where they could mix the files of two transcripts. The
// object lockFile holds the ID of its owner and a new random value after each renewal, so no clocks are compared.
type lease struct {
	store objectstore.Store
	id    string
}

// acquireLease returns the error of store at once, because that is most often a wrong setting. It calls
// abort if another process takes the lease, as one can after this one has been cut off.
func acquireLease(
	ctx context.Context, store objectstore.Store, interval time.Duration, reportWait func(error), abort func(error),
) (release func(), err error) {
	l := lease{store, rand.Text()}
	first, err := l.readValue(ctx)
	if len(first) > 0 {
		reportWait(fmt.Errorf("%s is locked, so waiting up to %v for the lock to expire", store,
			leaseExpiryFactor*interval))
	}
	for count, value := 0, first; count < leaseExpiryFactor && len(value) > 0 && err == nil; count++ {
		if err := retry.Sleep(ctx, interval); err != nil {
			return nil, err
		}
		value, err = l.readValue(ctx)
		if len(value) > 0 && !bytes.Equal(value, first) {
			return nil, l.newLockedError()
		}
	}
	if err != nil {
		return nil, err
	} else if err := l.writeValue(ctx); err != nil {
		return nil, err
	}
	var renewals sync.WaitGroup
	renewalContext, stopRenewals := context.WithCancel(ctx)
	renewals.Go(func() {
		// The first renewal is early, and ends one of two processes that have started together.
		for delay := interval / 10; retry.Sleep(renewalContext, delay) == nil; delay = interval {
			if err := l.runIfOwner(ctx, interval, l.writeValue); errors.Is(err, ErrMirrorLocked) {
				abort(err)
			}
		}
	})
	return func() {
		stopRenewals()
		renewals.Wait()
		// After a failure, the next process waits for the expiry.
		l.runIfOwner(ctx, interval, func(ctx context.Context) error { return store.Delete(ctx, lockFile) })
	}, nil
}

func (l lease) newLockedError() error { return fmt.Errorf("%s: %w", l.store, ErrMirrorLocked) }

// readValue returns nil if nobody holds the lease.
func (l lease) readValue(ctx context.Context) ([]byte, error) {
	value, err := objectstore.ReadAll(ctx, l.store, lockFile, maxLeaseSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return value, err
}

func (l lease) writeValue(ctx context.Context) error {
	value := strings.NewReader(l.id + rand.Text())
	return l.store.Put(ctx, lockFile, io.NewSectionReader(value, 0, value.Size()), objectstore.Headers{})
}

// runIfOwner ignores the cancellation of ctx, because a cancelled renewal could take effect after the release.
func (l lease) runIfOwner(ctx context.Context, timeout time.Duration, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	value, err := l.readValue(ctx)
	if err != nil {
		return err
	} else if len(value) > 0 && !bytes.HasPrefix(value, []byte(l.id)) {
		return l.newLockedError()
	}
	return request(ctx)
}
