// Package mixer runs the jobs of the cascade state machine: it fetches, shuffles,
// proves, verifies and decrypts the lists of a round. It makes no decisions.
package mixer

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/wikstrom"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// fileRetention is how long a published round's files are still served to slower peers.
const fileRetention = 30 * time.Second

// Arithmetic yields to receipts and transfers. Work that no peer is waiting for
// also yields to this operator's hop, proof and share.
const (
	criticalNiceness   = 3
	backgroundNiceness = 9
)

// FileStore is the part of *bulk.Store that the mixer uses.
type FileStore interface {
	Open(name bulk.Name) (*bulk.File, error)
	Put(round uint64, data []byte) (*bulk.File, error)
	RemoveThrough(lastRound uint64) error
}

// Config holds the dependencies of a Mixer. All fields are required.
type Config struct {
	NetworkID protocol.Hash
	Committee *decrypt.Committee
	KeyShare  *decrypt.KeyShare
	Files     FileStore
	Fetcher   *bulk.Fetcher
	// GetCiphertexts returns the rows of the input set with the given root, in ID order.
	GetCiphertexts func(round uint64, root protocol.Hash) ([]byte, error)
	// SaveEvidence stores evidence. paths locates its files during the call.
	SaveEvidence func(evidence protocol.Evidence, paths map[protocol.Hash]string) error
	// ReportFailure is called with the error of a job that fails locally, and with nil when one succeeds.
	ReportFailure func(error)
	// Deliver receives each job result, from any goroutine.
	Deliver func(machine.Result)
	Logger  *slog.Logger
}

// Mixer is the shell service for cascade jobs.
type Mixer struct {
	config  Config
	pool    *wikstrom.Pool
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mutex            sync.Mutex
	rounds           map[uint64]*round
	cancelByTask     map[cascade.Task]context.CancelFunc
	downloads        map[cascade.Task]*bulk.Download
	cancelPrecompute context.CancelFunc
}

// New returns an idle mixer.
func New(config Config) *Mixer {
	ctx, cancel := context.WithCancel(parallel.WithNiceness(context.Background(), criticalNiceness))
	return &Mixer{
		config:           config,
		pool:             wikstrom.NewPool(config.Committee.GetPublicKey()),
		ctx:              ctx,
		cancel:           cancel,
		rounds:           map[uint64]*round{},
		cancelByTask:     map[cascade.Task]context.CancelFunc{},
		downloads:        map[cascade.Task]*bulk.Download{},
		cancelPrecompute: func() {},
	}
}

// Close cancels all jobs and waits for them.
func (m *Mixer) Close() {
	m.cancel()
	m.workers.Wait()
}

// Start begins job without blocking. It returns false if job is not a cascade job.
func (m *Mixer) Start(job machine.Job) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch job := job.(type) {
	case cascade.OpenInput:
		m.cancelPrecompute()
		startTask(m, job.Task, job, (*round).openInput)
	case cascade.Fetch:
		m.startFetch(job)
	case cascade.Shuffle:
		startTask(m, job.Task, job, (*round).shuffleList)
	case cascade.AbsorbProof:
		startTask(m, job.Task, job, (*round).absorbProof)
	case cascade.VerifyChain:
		startTask(m, job.Task, job, (*round).verifyChain)
	case cascade.CreateShare:
		startTask(m, job.Task, job.List, (*round).createShare)
	case cascade.Combine:
		startTask(m, job.Task, job, (*round).combineShares)
	case cascade.Cancel:
		m.removeTask(job.Task)
	case cascade.Precompute:
		m.startPrecompute(job.RowCount)
	case cascade.WarmUp:
		m.startWarmUp(job)
	case cascade.Discard:
		m.discardRounds(job.LastRound)
	default:
		return false
	}
	return true
}

// rejection is the error of a job that found an operator's file invalid.
type rejection struct {
	error
	operator int
}

// startTask runs one job on its own goroutine and delivers its result.
func startTask[Job any](m *Mixer, task cascade.Task, job Job, run func(*round, context.Context, Job) (cascade.Done, error)) {
	r := m.rounds[task.Round]
	if r == nil {
		r = newRound(m, task.Round)
		m.rounds[task.Round] = r
	}
	ctx, cancel := context.WithCancel(r.ctx)
	m.cancelByTask[task] = cancel
	m.workers.Go(func() {
		done, err := run(r, ctx, job)
		done.Task = task
		if rejected, ok := errors.AsType[rejection](err); ok {
			m.config.Logger.Warn("invalid file from a peer", "round", task.Round, "error", err)
			m.config.Deliver(cascade.Rejected{Task: task, Operator: rejected.operator})
		} else if err == nil {
			m.config.ReportFailure(nil)
			m.config.Deliver(done)
		} else if ctx.Err() == nil {
			m.config.Logger.Error("cascade job failed", "round", task.Round, "error", err)
			m.config.ReportFailure(err)
			m.config.Deliver(cascade.Failed{Task: task})
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.removeTask(task)
	})
}

func (m *Mixer) removeTask(task cascade.Task) {
	if cancel, ok := m.cancelByTask[task]; ok {
		cancel()
	}
	delete(m.cancelByTask, task)
	delete(m.downloads, task)
}

func (m *Mixer) discardRounds(lastRound uint64) {
	for number, r := range m.rounds {
		if number <= lastRound {
			r.cancel()
			delete(m.rounds, number)
		}
	}
	m.workers.Go(func() {
		select {
		case <-time.After(fileRetention):
		case <-m.ctx.Done():
		}
		if err := m.config.Files.RemoveThrough(lastRound); err != nil {
			m.config.Logger.Error("cannot remove work files", "round", lastRound, "error", err)
		}
	})
}
