package eventloop

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/release"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/platform/runclock"
	"petrel.example/petrel/internal/store"
)

// blockingStore returns from Apply with the next value of results.
type blockingStore struct{ results chan error }

func (s blockingStore) Apply([]machine.Write) error { return <-s.results }
func (s blockingStore) GetLoss() store.Loss         { return store.LossNone }
func (s blockingStore) MarkRecovered() error        { return nil }

func TestNothingIsReleasedBeforeItsSyncOrAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		records, clock, releasedCount := blockingStore{make(chan error)}, runclock.New(), 0
		go clock.Run(t.Context())
		loop := &Loop{committer: newCommitter(records, clock, newPeerLimits(3))}
		stopped := make(chan error, 1)
		go func() {
			stopped <- loop.committer.run(t.Context(), Handlers{
				SendMessage: func(machine.Envelope) { releasedCount++ },
				StartJob:    func(machine.Job) { releasedCount++ },
				ObserveSync: func(time.Duration) {},
			})
		}()
		for _, result := range []error{nil, store.ErrFailed} {
			previousCount := releasedCount
			// The second step has no write of its own, but depends on that of the first.
			for _, writes := range [][]machine.Write{{{}}, nil} {
				loop.committer.queueStep(t.Context(), step{Effects: machine.Effects{
					Writes: writes, Messages: []machine.Envelope{{Recipient: 2}}, Jobs: []machine.Job{release.Barrier{}},
				}})
			}
			time.Sleep(maxSyncTime + time.Second)
			if releasedCount != previousCount || !loop.IsSyncHung() {
				t.Errorf("%d effects released during a sync of %v", releasedCount-previousCount, loop.GetSyncTime())
			}
			records.results <- result
			synctest.Wait()
			if releasedCount != 4 || loop.IsSyncHung() {
				t.Errorf("%d effects released after result %v, expected 4", releasedCount, result)
			}
		}
		if err := <-stopped; !errors.Is(err, store.ErrFailed) {
			t.Errorf("error %v, expected %v", err, store.ErrFailed)
		}
	})
}

func TestCatchUpEndsWithTheReleaseOfItsLastStep(t *testing.T) {
	c := newCommitter(nil, runclock.New(), nil)
	for _, catchingUp := range []*replica.Status{{IsRecovering: true}, {Cause: liveness.CauseCatchingUp}} {
		for _, status := range []*replica.Status{catchingUp, {}} {
			c.releaseStep(step{status: status}, Handlers{})
			if actual := c.isCatchUpSynced.Load(); actual != (status != catchingUp) {
				t.Errorf("isCatchUpSynced is %t after status %+v", actual, status)
			}
		}
	}
}

// The clock does not run, as in a paused process.
func TestPauseDuringASyncIsNoHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		records := blockingStore{make(chan error)}
		loop := &Loop{committer: newCommitter(records, runclock.New(), newPeerLimits(3))}
		go loop.committer.run(t.Context(), Handlers{ObserveSync: func(time.Duration) {}})
		loop.committer.queueStep(t.Context(), step{Effects: machine.Effects{Writes: []machine.Write{{}}}})
		time.Sleep(time.Hour)
		if loop.IsSyncHung() {
			t.Errorf("the sync has taken %v, expected the pause not to count", loop.GetSyncTime())
		}
		records.results <- store.ErrFailed
	})
}
