package mixer

import (
	"context"
	"errors"
	"sync"

	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/blockpool"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// round holds what the jobs of one round share.
type round struct {
	*Mixer
	number uint64
	ctx    context.Context
	cancel context.CancelFunc

	// Mixer.mutex guards these.
	cancelByTask map[job.Task]context.CancelFunc
	proofQueues  map[job.Task]chan queuedProof // For each VerifyChain.
	ownProofID   proofID
	ownProof     *shuffle.Proof
	files        map[job.File]*workFile
	outputs      map[protocol.Hash]*workFile // By output root.
	outputsFile  outputsFile
	transcript   *transcript
	shuffledFile job.File // The input of the latest Shuffle.

	// secretsMutex is held by the one job that uses the shuffle secrets.
	secretsMutex sync.Mutex
	secrets      *stageSecrets
}

func newRound(m *Mixer, number uint64) *round {
	r := &round{
		Mixer:        m,
		number:       number,
		cancelByTask: map[job.Task]context.CancelFunc{},
		proofQueues:  map[job.Task]chan queuedProof{},
		files:        map[job.File]*workFile{},
		outputs:      map[protocol.Hash]*workFile{},
	}
	r.ctx, r.cancel = context.WithCancel(m.ctx)
	m.workers.Go(func() {
		<-r.ctx.Done()
		r.releaseMemory()
	})
	return r
}

func (r *round) releaseMemory() {
	for _, file := range r.listFiles() {
		file.releaseColumns()
	}
	r.secretsMutex.Lock()
	defer r.secretsMutex.Unlock()
	r.discardSecrets()
	blockpool.LimitReserve(maxIdleReserveSize)
}

// work is the part of a job that runs on its own goroutine. The function that
// returns it runs inside Mixer.Start and opens the job's files, so that they are
// those of that moment in the order of jobs.
type work func(ctx context.Context) (job.Done, error)

// rejection is the error of a job that found a peer's data invalid. operator is 0 if the job cannot tell its author.
type rejection struct {
	error
	operator int
}

func startTask[Job interface{ GetTask() job.Task }](m *Mixer, spec Job, begin func(*round, Job) work) {
	task := spec.GetTask()
	r := m.openRound(task.Round)
	ctx, cancel := context.WithCancel(r.ctx)
	r.cancelByTask[task] = cancel
	run := begin(r, spec)
	m.workers.Go(func() {
		done, err := run(ctx)
		if done.Task = task; ctx.Err() == nil {
			m.Deliver(r.buildResult(done, err))
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		r.removeTask(task)
	})
}

func (r *round) buildResult(done job.Done, err error) machine.Result {
	if err == nil {
		if len(done.Hashes) > 0 {
			r.ReportFailure(nil)
		}
		return done
	}
	if errors.Is(err, bulk.ErrSourceFailed) {
		r.Logger.Debug("download failed", "round", r.number, "error", err)
		return job.Rejected{Task: done.Task}
	}
	// No peer is blamed for what the local disk has changed.
	damagedFiles := r.listDamagedFiles()
	if rejected, ok := errors.AsType[rejection](err); ok && len(damagedFiles) == 0 {
		r.Logger.Warn("invalid data from a peer", "round", r.number, "error", err)
		return job.Rejected{Task: done.Task, Operator: rejected.operator}
	}
	r.Logger.Error("cascade job failed", "round", r.number, "damaged_file_count", len(damagedFiles), "error", err)
	r.ReportFailure(err)
	return job.Failed{Task: done.Task, DamagedFiles: damagedFiles}
}

func (r *round) removeTask(task job.Task) {
	if cancel, ok := r.cancelByTask[task]; ok {
		cancel()
	}
	delete(r.cancelByTask, task)
	delete(r.proofQueues, task)
}

// runInBackground runs compute at low priority, once the first size bytes of input have arrived.
func (r *round) runInBackground(ctx context.Context, input *workFile, size int64, compute func(context.Context)) error {
	if err := input.WaitForSize(ctx, size); err != nil {
		return err
	}
	r.backgroundMutex.Lock()
	defer r.backgroundMutex.Unlock()
	compute(parallel.WithNiceness(ctx, backgroundNiceness))
	return nil
}
