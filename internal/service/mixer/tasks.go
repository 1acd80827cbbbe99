package mixer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
)

// This file carries tasks from the coordinator to the workers, and their results back.

var errRangesDisagree = errors.New("the ranges have different results")

// rejection is the error of a job that found a peer's data invalid, or whose source failed.
type rejection struct {
	Cause           string
	Operator        int // 0 if the job cannot tell the author.
	IsSourceFailure bool
}

func (r *rejection) Error() string { return r.Cause }

func newRejection(cause error, operator int) error {
	return &rejection{Cause: cause.Error(), Operator: operator}
}

// scope is the ranges of a list of one round, in one layout.
type scope struct {
	layout   *pool.Layout
	round    uint64
	rowCount int
	weights  pool.Weights
}

func (s scope) getPartition() partition.Partition { return s.weights.GetPartition(s.rowCount) }

// envelope is a task's request with its scope. The call itself names the layout.
type envelope[Request any] struct {
	Round    uint64
	RowCount int
	Weights  pool.Weights
	Job      pool.JobID
	Request  Request
}

// outcome keeps a rejection apart from errors, which lose their type on the network.
type outcome[Response any] struct {
	Response  Response
	Rejection *rejection
}

// task is a procedure that a worker runs on its range.
type task[Request, Response any] string

// rangeTask is a running task.
type rangeTask struct {
	*workerRound
	job     pool.JobID
	part    partition.Part
	weights pool.Weights
}

func (m *Mixer) newJobID() pool.JobID { return pool.JobID(m.lastID.Add(1)) }

// handle registers serve with w. Its context ends with the round.
func (t task[Request, Response]) handle(w *Worker, serve func(rangeTask, context.Context, Request) (Response, error)) {
	method := pool.Method[envelope[Request], outcome[Response]](t)
	method.Handle(w.layout.Mux, func(ctx context.Context, e envelope[Request]) (result outcome[Response], err error) {
		r, err := w.openRound(e.Round)
		if err != nil {
			return result, err
		}
		ctx, cancel := context.WithCancel(parallel.WithNiceness(ctx, criticalNiceness))
		defer cancel()
		defer context.AfterFunc(r.ctx, cancel)()
		part := w.mailbox.NewPart(e.Job, e.Weights.GetPartition(e.RowCount))
		result.Response, err = serve(rangeTask{r, e.Job, part, e.Weights}, ctx, e.Request)
		if errors.Is(err, bulk.ErrSourceFailed) {
			err = &rejection{Cause: err.Error(), IsSourceFailure: true}
		}
		if errors.As(err, &result.Rejection) {
			return result, nil
		}
		return result, err
	})
}

// runOne runs t on the range at index. A task that exchanges nothing needs no id.
func (t task[Request, Response]) runOne(ctx context.Context, s scope, index int, id pool.JobID, request Request) (Response, error) {
	method := pool.Method[envelope[Request], outcome[Response]](t)
	result, err := method.Call(ctx, s.layout.Workers[index], envelope[Request]{s.round, s.rowCount, s.weights, id, request})
	if err != nil && len(s.layout.Workers) > 1 {
		err = fmt.Errorf("range %d: %w", index, err)
	} else if result.Rejection != nil {
		err = result.Rejection
	}
	return result.Response, err
}

// run runs t on every range, and returns exactly one response for each.
func (t task[Request, Response]) run(ctx context.Context, s scope, id pool.JobID, request Request) ([]Response, error) {
	if s.layout.Context.Err() != nil {
		return nil, context.Cause(s.layout.Context)
	}
	return pool.RunTasks(ctx, s.getPartition().CountRanges(), func(ctx context.Context, index int) (Response, error) {
		return t.runOne(ctx, s, index, id, request)
	})
}

// runAgreeing is run for a task whose ranges all compute the same response.
func runAgreeing[Request any, Response comparable](ctx context.Context, t task[Request, Response], s scope, id pool.JobID, request Request) (agreed Response, err error) {
	responses, err := t.run(ctx, s, id, request)
	if err != nil {
		return agreed, err
	} else if len(slices.Compact(responses)) > 1 {
		return agreed, fmt.Errorf("%s: %w", t, errRangesDisagree)
	}
	return responses[0], nil
}

// start is run in the background, for a task that only saves time or resources.
func (t task[Request, Response]) start(r *round, s scope, id pool.JobID, request Request) {
	r.goroutines.Go(func() { t.run(r.ctx, s, id, request) })
}

// notifyWorkers calls method on every worker in the background. A call fails only with the layout,
// whose workers then need no notice. The caller holds m.mutex.
func notifyWorkers[Request any](ctx context.Context, m *Mixer, method pool.Method[Request, pool.Empty], request Request) {
	for _, worker := range m.layout.Workers {
		m.goroutines.Go(func() { method.Call(ctx, worker, request) })
	}
}
