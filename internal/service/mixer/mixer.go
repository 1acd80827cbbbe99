// Package mixer runs the jobs of the cascade state machine: it fetches, shuffles,
// proves, verifies and decrypts the lists of a round. It makes no decisions.
//
// A Mixer runs on the coordinator. It holds no bytes of a round, and turns each job into tasks, one for
// each range. A Worker runs the tasks of one range. Each job's file has both halves: the methods of round
// belong to the coordinator, and those of rangeTask to a worker.
package mixer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/inputrows"
	"petrel.example/petrel/protocol"
)

var errNoLayout = errors.New("no worker is connected")

// Config holds the dependencies of a Mixer. All fields but CountDistinctRows are required.
type Config struct {
	NetworkID protocol.Hash
	Keyring   Keyring
	// Client sends the probes.
	Client bulk.DuplexClient
	// OpenInputList gives the workers their rows of the input set with root, until release is called.
	OpenInputList func(ctx context.Context, round uint64, root protocol.Hash) (list inputrows.ListID, release func(), err error)
	// CreateTemporaryDirectory returns a new directory for the files of evidence. The caller removes it.
	CreateTemporaryDirectory func() (string, error)
	// CheckEvidence reports whether evidence holds, and then stores it. During the
	// call, directory has its files under their hashes.
	CheckEvidence func(ctx context.Context, evidence roundrecord.Evidence, directory string) (bool, error)
	// Deliver receives each job result, from any goroutine.
	Deliver func(machine.Result)
	// ReportFailure receives each local error of a job, and nil once a job has written a file.
	ReportFailure func(error)
	// ReportTraffic is called while a peer's bytes arrive.
	ReportTraffic func(peer int)
	// CountDistinctRows, if set, returns the size of the next round so far, with each submission counted once.
	CountDistinctRows func() int
	Logger            *slog.Logger
}

// Mixer is the shell service for cascade jobs.
type Mixer struct {
	Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	padding    bulk.PaddingClient
	// lastID is the latest job ID or file version.
	lastID  atomic.Uint64
	fetches sync.Map // From pool.JobID to *fetchProgress.

	mutex            sync.Mutex
	layout           *pool.Layout
	speeds           []workerSpeed // Of the workers of layout.
	rounds           map[uint64]*round
	precompute       precomputeRequest // RowCount is 0 during a round.
	cancelPrecompute context.CancelFunc
	// startedRound is the last round that has been opened or discarded. Pads are prepared for the next.
	startedRound uint64
}

// New returns an idle mixer, whose jobs fail until SetLayout.
func New(config Config) *Mixer {
	ended, end := context.WithCancelCause(context.Background())
	end(errNoLayout)
	m := &Mixer{
		Config:           config,
		padding:          bulk.PaddingClient{Client: config.Client},
		layout:           &pool.Layout{Context: ended},
		rounds:           map[uint64]*round{},
		cancelPrecompute: func() {},
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m
}

// SetLayout gives all later jobs to the workers of layout, which have called StartWorker. The
// previous layout has ended, and its files and secrets count as lost.
func (m *Mixer) SetLayout(layout *pool.Layout) {
	m.serveKeys(layout)
	progressMethod.Handle(layout.Mux, m.receiveProgress)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.layout, m.speeds = layout, make([]workerSpeed, len(layout.Workers))
	m.startPrecompute()
}

// CancelJobs ends all running and later jobs without a result. A shutdown calls it before
// the layout ends, so that no job reports its files as lost.
func (m *Mixer) CancelJobs() { m.cancel() }

// Close cancels all jobs and waits for them.
func (m *Mixer) Close() {
	m.cancel()
	m.goroutines.Wait()
}

// Start begins spec without blocking.
func (m *Mixer) Start(spec job.Job) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch spec := spec.(type) {
	case job.OpenInput:
		m.startedRound = max(m.startedRound, spec.Round)
		m.cancelPrecompute()
		m.precompute = precomputeRequest{LastRowCount: spec.Output.RowCount}
		startJob(m, spec, (*round).openInput)
	case job.Fetch:
		startJob(m, spec, (*round).fetchFile)
	case job.Preload:
		startJob(m, spec, (*round).preloadFile)
	case job.Shuffle:
		startJob(m, spec, (*round).shuffleList)
	case job.Prove:
		startJob(m, spec, (*round).proveShuffle)
	case job.VerifyChain:
		startJob(m, spec, (*round).verifyChain)
	case job.AddProof:
		m.openRound(spec.Round).addProof(spec)
	case job.CheckEvidence:
		startJob(m, spec, (*round).checkEvidence)
	case job.CheckFiles:
		startJob(m, spec, (*round).checkFiles)
	case job.PrepareShare:
		startJob(m, spec, (*round).prepareShare)
	case job.EncryptShare:
		startJob(m, spec, (*round).encryptShare)
	case job.CreateShare:
		startJob(m, spec, (*round).createShare)
	case job.CombineSlice:
		startJob(m, spec, (*round).combineSlice)
	case job.CreateCheckShare:
		startJob(m, spec, (*round).createCheckShare)
	case job.CheckSlice:
		startJob(m, spec, (*round).checkSlice)
	case job.SortOutputs:
		startJob(m, spec, (*round).sortOutputs)
	case job.SetMix:
		m.openRound(spec.Round).setMix(spec)
	case job.Cancel:
		m.openRound(spec.Round).removeJob(spec.Task)
	case job.DropFile:
		m.openRound(spec.Round).dropFile(spec.File)
	case job.Precompute:
		m.precompute.RowCount, m.precompute.IsDuringRound = spec.RowCount, spec.IsDuringRound
		if !spec.IsDuringRound {
			m.precompute.RowCount = m.estimateRowCount(spec.RowCount)
		}
		m.startPrecompute()
	case job.Offer:
		notifyWorkers(m.ctx, m, offerMethod, spec)
	case job.WarmUp:
		notifyWorkers(m.ctx, m, warmUpMethod, spec.Peers)
	case job.MeasureSpeed:
		m.startSpeedMeasurement(spec)
	case job.Probe:
		m.startProbe(spec)
	case job.Discard:
		m.discardRounds(spec.LastRound)
	default:
		panic(fmt.Sprintf("mixer: unknown job type %T", spec))
	}
}

func (m *Mixer) openRound(number uint64) *round {
	if m.rounds[number] == nil {
		m.rounds[number] = newRound(m, number)
	}
	return m.rounds[number]
}

func (m *Mixer) discardRounds(lastRound uint64) {
	m.startedRound = max(m.startedRound, lastRound)
	for number, r := range m.rounds {
		if number <= lastRound {
			r.cancel()
			delete(m.rounds, number)
		}
	}
	notifyWorkers(m.ctx, m, discardMethod, lastRound)
}
