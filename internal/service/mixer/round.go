package mixer

import (
	"context"
	"errors"
	"sync"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/service/mixer/outputsort"
	"petrel.example/petrel/protocol"
)

// round holds what the jobs of one round share on the coordinator.
type round struct {
	*Mixer
	number uint64
	ctx    context.Context
	cancel context.CancelFunc

	// Mixer.mutex guards these.
	cancelByTask    map[job.Task]context.CancelFunc
	proofQueues     map[job.Task]chan queuedProof // For each VerifyChain.
	ownProof        ownProof
	files           map[job.File]*poolFile
	outputs         map[protocol.Hash]*poolFile // By output root.
	splitters       map[scope][]outputsort.Splitter
	preparedOutputs *poolFile
	transcript      *transcript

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
		files:        map[job.File]*poolFile{},
		splitters:    map[scope][]outputsort.Splitter{},
		outputs:      map[protocol.Hash]*poolFile{},
	}
	r.ctx, r.cancel = context.WithCancel(m.ctx)
	return r
}

// work is the part of a job that runs on its own goroutine. The function that
// returns it runs inside Mixer.Start and opens the job's files, so that they are
// those of that moment in the order of jobs.
type work func(ctx context.Context) (job.Done, error)

func startJob[Job interface{ GetTask() job.Task }](m *Mixer, spec Job, begin func(*round, Job) work) {
	task := spec.GetTask()
	r := m.openRound(task.Round)
	ctx, cancel := context.WithCancel(r.ctx)
	r.cancelByTask[task] = cancel
	var run work
	if err := r.checkLayout(); err != nil {
		run = func(context.Context) (job.Done, error) { return job.Done{}, err }
	} else {
		run = begin(r, spec)
	}
	m.goroutines.Go(func() {
		done, err := run(ctx)
		if done.Task = task; ctx.Err() == nil {
			m.Deliver(r.buildResult(done, err))
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		r.removeJob(task)
	})
}

func (r *round) buildResult(done job.Done, err error) machine.Result {
	if err == nil {
		if len(done.Hashes) > 0 {
			r.ReportFailure(nil)
		}
		return done
	}
	rejected, isRejected := errors.AsType[*rejection](err)
	if isRejected && rejected.IsSourceFailure {
		r.Logger.Debug("download failed", "round", r.number, "error", err)
		return job.Rejected{Task: done.Task, Operator: rejected.Operator}
	}
	// No peer is blamed for what a local disk has changed, or for a lost worker.
	damagedFiles := r.listDamagedFiles()
	if isRejected && len(damagedFiles) == 0 {
		r.Logger.Warn("invalid data from a peer", "round", r.number, "error", err)
		return job.Rejected{Task: done.Task, Operator: rejected.Operator}
	}
	r.Logger.Error("cascade job failed", "round", r.number, "damaged_file_count", len(damagedFiles), "error", err)
	r.ReportFailure(err)
	return job.Failed{Task: done.Task, DamagedFiles: damagedFiles}
}

func (r *round) removeJob(task job.Task) {
	if cancel, ok := r.cancelByTask[task]; ok {
		cancel()
	}
	delete(r.cancelByTask, task)
	delete(r.proofQueues, task)
}
