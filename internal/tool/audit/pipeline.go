package audit

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/verify"
)

const (
	// MaxPendingJobCount is the number of jobs that a Pipeline holds between AddJob and their outcome.
	MaxPendingJobCount = 64
	// Small rounds are limited by round trips, so several are verified at once. A round takes
	// one more slot for each InputsPerSlot, which keeps a single large transcript in TMPDIR.
	slotCount, InputsPerSlot = 8, 1000
	// exclusiveInputCount is the size from which a round takes all slots.
	exclusiveInputCount = (slotCount - 1) * InputsPerSlot
	// maxWaitingJobCount is the number of jobs that can be in or past FetchInputCount and wait for slots.
	maxWaitingJobCount = 2 * slotCount
)

// Job is one attempt to verify a round.
type Job struct {
	// FetchInputCount returns the size of the round. Its error is the outcome of the job.
	FetchInputCount func(context.Context) (int, error)
	Verify          func(context.Context) (*verify.Report, error)
	// HandleOutcome is called in the order of AddJob, and never concurrently. Its error stops the pipeline.
	HandleOutcome func(Outcome) error
}

// Outcome is the result of a Job.
type Outcome struct {
	Report   *verify.Report
	Err      error
	Duration time.Duration // Of Job.Verify.
}

// Pipeline verifies consecutive rounds concurrently, within a bound on their total size, and reports them in order.
type Pipeline struct {
	ctx                     context.Context
	stop                    context.CancelCauseFunc
	slots, pending, waiting *semaphore.Weighted
	jobs                    sync.WaitGroup
	// The last added job closes these once it has its slots, and once its outcome is handled.
	lastStarted, lastHandled chan struct{}
}

// RunPipeline passes a pipeline to addJobs, and waits for the jobs. The context of addJobs ends when the pipeline
// stops. The result is the cause of that stop, or otherwise the error of addJobs.
func RunPipeline(ctx context.Context, addJobs func(context.Context, *Pipeline) error) error {
	done := make(chan struct{})
	close(done)
	p := &Pipeline{slots: semaphore.NewWeighted(slotCount), pending: semaphore.NewWeighted(MaxPendingJobCount),
		waiting: semaphore.NewWeighted(maxWaitingJobCount), lastStarted: done, lastHandled: done}
	p.ctx, p.stop = context.WithCancelCause(ctx)
	defer p.stop(nil)
	err := addJobs(p.ctx, p)
	p.jobs.Wait()
	if ctx.Err() != nil {
		return ctx.Err()
	} else if p.ctx.Err() != nil {
		return context.Cause(p.ctx)
	}
	return err
}

// AddJob blocks while the pipeline is full. It fails only once the pipeline has stopped.
func (p *Pipeline) AddJob(job Job) error {
	if err := p.pending.Acquire(p.ctx, 1); err != nil {
		return err
	} else if err := p.waiting.Acquire(p.ctx, 1); err != nil {
		return err
	}
	previousStarted, previousHandled := p.lastStarted, p.lastHandled
	started, handled := make(chan struct{}), make(chan struct{})
	p.lastStarted, p.lastHandled = started, handled
	p.jobs.Go(func() {
		defer p.pending.Release(1)
		defer close(handled)
		outcome := p.runJob(job, previousStarted, started)
		<-previousHandled
		if p.ctx.Err() != nil {
			return
		} else if err := job.HandleOutcome(outcome); err != nil {
			p.stop(err)
		}
	})
	return nil
}

func (p *Pipeline) runJob(job Job, previousStarted <-chan struct{}, started chan<- struct{}) Outcome {
	inputCount, err := job.FetchInputCount(p.ctx)
	weight := int64(1 + min(inputCount, exclusiveInputCount)/InputsPerSlot)
	<-previousStarted
	if err == nil {
		err = p.slots.Acquire(p.ctx, weight)
	}
	close(started)
	p.waiting.Release(1)
	if err != nil {
		return Outcome{Err: err}
	}
	defer p.slots.Release(weight)
	start := time.Now()
	report, err := job.Verify(p.ctx)
	return Outcome{report, err, time.Since(start)}
}
