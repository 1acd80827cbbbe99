package pool

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"

	"golang.org/x/sync/errgroup"
)

// MaxWorkerCount limits the workers of a pool, and so the endpoints that a peer dials.
const MaxWorkerCount = 64

// ErrLayoutEnded is the cause, or is wrapped by the cause, with which the context of a layout ends.
var ErrLayoutEnded = errors.New("the pool's layout has ended")

// LayoutID is random, so that no message or file of an earlier layout matches it.
type LayoutID [16]byte

// NewLayoutID returns a fresh ID.
func NewLayoutID() (id LayoutID) {
	rand.Read(id[:])
	return id
}

// String returns id in hexadecimal.
func (id LayoutID) String() string { return hex.EncodeToString(id[:]) }

// WorkerID identifies a worker across layouts and restarts. It is the worker's public key, or zero for the
// coordinator's own process.
type WorkerID [32]byte

// Endpoint is a worker as other operators see it.
type Endpoint struct {
	// Address is HOST:PORT. It is empty for the coordinator's own process, which serves at its peer address.
	Address string
	// Weight is the worker's share of the rows while all workers have their full speed, from 1 to partition.MaxWeight.
	Weight int
}

// Announcement is the public description of a layout.
type Announcement struct {
	ID        LayoutID
	Endpoints []Endpoint // In the order of their ranges.
	// Only Layout.Announce sets these. Workers at less than their full speed have smaller ranges.
	NextWeights   Weights            `cbor:",omitempty"`
	RoundBalances map[uint64]Balance `cbor:",omitempty"`
}

// IsSingleProcess reports whether the coordinator's own process is the only worker.
func (a Announcement) IsSingleProcess() bool {
	return len(a.Endpoints) == 1 && a.Endpoints[0].Address == ""
}

// Layout is an ordered list of at least one worker, as one member sees it. Any change of the workers,
// any broken connection between two members, and any restart of one, ends it.
type Layout struct {
	Announcement
	// Context is done once the layout has ended.
	Context context.Context
	// Mux holds this member's handlers. Calls arrive only once every member has registered its own.
	Mux         *Mux
	Coordinator Member
	Workers     []Member   // Parallel to Endpoints.
	WorkerIDs   []WorkerID // Parallel to Endpoints.
	// Index is this worker's position in Workers. The coordinator does not use it.
	Index int

	balancer balancer
}

// NewLocalLayouts returns the views of a coordinator and its workers that all run in this process.
// The layout ends with ctx.
func NewLocalLayouts(ctx context.Context, endpoints ...Endpoint) (coordinator *Layout, workers []*Layout) {
	announcement := Announcement{ID: NewLayoutID(), Endpoints: endpoints}
	coordinatorMux, members, ids := NewMux(ctx), make([]Member, len(endpoints)), make([]WorkerID, len(endpoints))
	newView := func(mux *Mux, index int) *Layout {
		return &Layout{
			Announcement: announcement, Context: ctx, Mux: mux, Coordinator: coordinatorMux, Workers: members, WorkerIDs: ids, Index: index,
		}
	}
	for index := range endpoints {
		workers = append(workers, newView(NewMux(ctx), index))
		members[index], ids[index][0] = workers[index].Mux, byte(index)
	}
	return newView(coordinatorMux, 0), workers
}

// RunTasks calls run concurrently for each index below count, and returns exactly one result for each.
// The first error cancels the other calls, and is returned once they have ended. No task is repeated.
func RunTasks[Result any](ctx context.Context, count int, run func(ctx context.Context, index int) (Result, error)) ([]Result, error) {
	results := make([]Result, count)
	tasks, ctx := errgroup.WithContext(ctx)
	for index := range count {
		tasks.Go(func() (err error) {
			results[index], err = run(ctx, index)
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	return results, nil
}
