// Package mixer runs the jobs of the cascade state machine: it fetches, shuffles,
// proves, verifies and decrypts the lists of a round. It makes no decisions.
package mixer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// fileRetention is how long a published round's files are still served to slower peers.
const fileRetention = 30 * time.Second

// Arithmetic yields to receipts and transfers. Work that is done ahead of its use
// also yields to the work that peers are waiting for.
const (
	combinerNiceness   = 1 // For a slice, and a share that delays one. Every peer needs them.
	criticalNiceness   = 3
	verifierNiceness   = 7 // For a chain or a check row. The peers need only a quorum of those results.
	backgroundNiceness = parallel.BackgroundNiceness
)

// Config holds the dependencies of a Mixer. All fields but CountDistinctRows, WrapOutput and MaxCachedRowCount are required.
type Config struct {
	NetworkID  protocol.Hash
	Committee  *decrypt.Committee
	KeyShare   *decrypt.KeyShare
	Files      *bulk.Store
	Client     bulk.DuplexClient
	Downloader *bulk.Downloader
	// OpenInputList returns the input set with the given root.
	OpenInputList func(round uint64, root protocol.Hash) (InputList, error)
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
	// WrapOutput, if set, intercepts what a job writes to one of its output files.
	WrapOutput func(job.File, io.Writer) io.Writer
	// MaxCachedRowCount is the size of the largest round whose lists and columns are all kept
	// decoded. The default is elgamal.MaxCachedRowCount.
	MaxCachedRowCount int
	Logger            *slog.Logger
}

// Mixer is the shell service for cascade jobs.
type Mixer struct {
	Config
	pool    *shuffle.Pool
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// backgroundMutex runs short background jobs in turn. Together, their threads
	// would outweigh those of a critical job.
	backgroundMutex sync.Mutex
	// shareMutex writes shares in turn. Together, their threads would take all of GOMAXPROCS, and stop every transfer.
	shareMutex sync.Mutex
	// wasHintMissing is set if the last verified chain had no hint, as when its first shuffler runs release 0.2.0.
	wasHintMissing atomic.Bool
	padding        bulk.PaddingClient

	mutex            sync.Mutex
	rounds           map[uint64]*round
	cancelPrecompute context.CancelFunc
	lastRowCount     int // Of the latest round.
}

// New returns an idle mixer.
func New(config Config) *Mixer {
	config.MaxCachedRowCount = cmp.Or(config.MaxCachedRowCount, elgamal.MaxCachedRowCount)
	ctx, cancel := context.WithCancel(parallel.WithNiceness(context.Background(), criticalNiceness))
	return &Mixer{
		Config:           config,
		pool:             shuffle.NewPool(config.Committee.GetPublicKey()),
		padding:          bulk.PaddingClient{Client: config.Client},
		ctx:              ctx,
		cancel:           cancel,
		rounds:           map[uint64]*round{},
		cancelPrecompute: func() {},
	}
}

// Close cancels all jobs and waits for them.
func (m *Mixer) Close() {
	m.cancel()
	m.workers.Wait()
}

// Start begins job without blocking.
func (m *Mixer) Start(spec job.Job) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch spec := spec.(type) {
	case job.OpenInput:
		m.cancelPrecompute()
		m.lastRowCount = spec.Output.RowCount
		startTask(m, spec, (*round).openInput)
	case job.CopyFile:
		startTask(m, spec, (*round).copyFile)
	case job.Fetch:
		startTask(m, spec, (*round).fetchFile)
	case job.Preload:
		startTask(m, spec, (*round).preloadFile)
	case job.Shuffle:
		startTask(m, spec, (*round).shuffleList)
	case job.Prove:
		startTask(m, spec, (*round).proveShuffle)
	case job.VerifyChain:
		startTask(m, spec, (*round).verifyChain)
	case job.AddProof:
		m.openRound(spec.Round).addProof(spec)
	case job.CheckEvidence:
		startTask(m, spec, (*round).checkEvidence)
	case job.CheckFiles:
		startTask(m, spec, (*round).checkFiles)
	case job.PrepareShare:
		startTask(m, spec, (*round).prepareShare)
	case job.EncryptShare:
		startTask(m, spec, (*round).encryptShare)
	case job.CreateShare:
		startTask(m, spec, (*round).createShare)
	case job.CombineSlice:
		startTask(m, spec, (*round).combineSlice)
	case job.CreateCheckShare:
		startTask(m, spec, (*round).createCheckShare)
	case job.CheckSlice:
		startTask(m, spec, (*round).checkSlice)
	case job.SortOutputs:
		startTask(m, spec, (*round).sortOutputs)
	case job.SetMix:
		m.openRound(spec.Round).setMix(spec)
	case job.Cancel:
		m.openRound(spec.Round).removeTask(spec.Task)
	case job.DropFile:
		m.openRound(spec.Round).dropFile(spec.File)
	case job.Precompute:
		m.startPrecompute(spec.RowCount)
	case job.Offer:
		m.offerFile(spec)
	case job.WarmUp:
		m.startWarmUp(spec.Peers)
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
		if err := m.Files.RemoveThrough(lastRound); err != nil {
			m.Logger.Error("cannot remove work files", "round", lastRound, "error", err)
		}
	})
}
