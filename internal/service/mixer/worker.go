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

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/blockpool"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/internal/service/inputrows"
	"petrel.example/petrel/protocol"
)

// fileRetention is how long a published round's files are still served to slower peers.
const fileRetention = 30 * time.Second

const discardMethod pool.Method[uint64, pool.Empty] = "mixer.discard"

// WorkerConfig holds the dependencies of a Worker. All fields but WrapOutput and MaxCachedRowCount are required.
type WorkerConfig struct {
	NetworkID protocol.Hash
	Quorums   protocol.QuorumSystem
	Operator  int // The roster index.
	// Files is empty at the start. The caller resets it after Close.
	Files      *bulk.Store
	Downloader *bulk.Downloader
	Parts      parts.Store
	// FindInputList returns this worker's rows of a list that the coordinator has opened.
	FindInputList func(inputrows.ListID) (*inputrows.List, error)
	// WrapOutput, if set, intercepts what a task writes to one of its output files.
	WrapOutput func(job.File, io.Writer) io.Writer
	// MaxCachedRowCount is the size of the largest range whose lists and columns are all kept
	// decoded. The default is elgamal.MaxCachedRowCount.
	MaxCachedRowCount int
	Logger            *slog.Logger
}

// Worker runs the tasks of one range in one layout.
type Worker struct {
	WorkerConfig
	layout     *pool.Layout
	mailbox    *pool.Mailbox
	startTime  time.Time
	goroutines sync.WaitGroup
	fetches    sync.Map // From pool.JobID to *runningFetch.
	// pipelineStages has the *pipelineStage of each running shuffle and combination as a key.
	pipelineStages sync.Map
	// proofThreadCount is the number of threads that are making or verifying a proof. They never wait for a peer.
	proofThreadCount atomic.Int64
	// Tasks take the next two mutexes in a different order on each worker, so none exchanges while it holds one.
	//
	// backgroundMutex runs short background tasks in turn. Together, their threads
	// would outweigh those of a critical task.
	backgroundMutex sync.Mutex
	// shareMutex writes shares in turn. Together, their threads would take all of GOMAXPROCS, and stop every transfer.
	shareMutex sync.Mutex
	// wasHintMissing is set if the last verified chain had no complete hint.
	wasHintMissing atomic.Bool

	mutex          sync.Mutex
	rounds         map[uint64]*workerRound
	keys           map[protocol.Hash]*workerKey // By key ID.
	discardedRound uint64
}

// StartWorker serves the coordinator's tasks until layout ends.
func StartWorker(layout *pool.Layout, config WorkerConfig) *Worker {
	config.MaxCachedRowCount = cmp.Or(config.MaxCachedRowCount, elgamal.MaxCachedRowCount)
	w := &Worker{
		WorkerConfig: config,
		layout:       layout,
		mailbox:      pool.NewMailbox(layout),
		startTime:    time.Now(),
		keys:         map[protocol.Hash]*workerKey{},
		rounds:       map[uint64]*workerRound{},
	}
	balanceMethod.Handle(layout.Mux, w.setBalance)
	discardMethod.Handle(layout.Mux, w.discardRounds)
	offerMethod.Handle(layout.Mux, w.offerFile)
	precomputeMethod.Handle(layout.Mux, w.precomputeRange)
	speedMethod.Handle(layout.Mux, w.measureSpeed)
	warmUpMethod.Handle(layout.Mux, w.warmUpConnections)

	calibrateTask.handle(w, rangeTask.estimateListDecodeTime)
	checkRowTask.handle(w, rangeTask.computeCheckRow)
	checkShareTask.handle(w, rangeTask.createCheckShare)
	closeVerifierTask.handle(w, rangeTask.closeVerifier)
	combineTask.handle(w, rangeTask.combineSlice)
	dropTask.handle(w, rangeTask.dropFile)
	exportTask.handle(w, rangeTask.exportFile)
	fetchTask.handle(w, rangeTask.fetchFile)
	findDamageTask.handle(w, rangeTask.findDamage)
	finishVerifierTask.handle(w, rangeTask.finishVerifier)
	hashTask.handle(w, rangeTask.hashFile)
	inputTask.handle(w, rangeTask.writeInput)
	missingChunksTask.handle(w, rangeTask.listMissingChunks)
	preallocateTask.handle(w, rangeTask.preallocateFile)
	preloadTask.handle(w, rangeTask.preloadFile)
	prepareShareTask.handle(w, rangeTask.prepareShare)
	proveTask.handle(w, rangeTask.proveShuffle)
	readTask.handle(w, rangeTask.readFile)
	routeTask.handle(w, rangeTask.routePayloads)
	sampleTask.handle(w, rangeTask.samplePayloads)
	shareTask.handle(w, rangeTask.writeShare)
	shuffleTask.handle(w, rangeTask.shuffleList)
	sortTask.handle(w, rangeTask.sortOutputs)
	submissionsTask.handle(w, rangeTask.writeSubmissions)
	syncTask.handle(w, rangeTask.syncFile)
	verifyStageTask.handle(w, rangeTask.verifyStage)
	writeTask.handle(w, rangeTask.writeBytes)
	w.goroutines.Go(w.reportProgress)
	return w
}

// Close returns once the layout has ended, all tasks have, and the secrets of all rounds are wiped.
func (w *Worker) Close() {
	w.layout.Mux.WaitForHandlers()
	w.goroutines.Wait()
}

// workerRound holds what the tasks of one round share on a worker.
type workerRound struct {
	*Worker
	number uint64
	ctx    context.Context
	cancel context.CancelFunc
	key    atomic.Pointer[workerKey] // Nil until getKey.

	// Worker.mutex guards these.
	files        map[uint64]*workFile // By version.
	servedFiles  map[job.File]*workFile
	verifiers    map[pool.JobID]*shuffle.Verifier
	proofJob     pool.JobID // Of proof.
	proof        *shuffle.Proof
	shuffledFile job.File // The input of the latest shuffle.

	// secretsMutex is held by the one task that uses the shuffle secrets.
	secretsMutex sync.Mutex
	shuffleJob   pool.JobID // Of the latest shuffle.
	shuffler     *shuffle.Shuffler
}

func (w *Worker) openRound(number uint64) (*workerRound, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if number <= w.discardedRound {
		return nil, fmt.Errorf("round %d has been discarded", number)
	} else if w.rounds[number] != nil {
		return w.rounds[number], nil
	}
	r := &workerRound{
		Worker:      w,
		number:      number,
		files:       map[uint64]*workFile{},
		servedFiles: map[job.File]*workFile{},
		verifiers:   map[pool.JobID]*shuffle.Verifier{},
	}
	r.ctx, r.cancel = context.WithCancel(parallel.WithNiceness(w.layout.Context, criticalNiceness))
	w.rounds[number] = r
	w.goroutines.Go(func() {
		<-r.ctx.Done()
		r.releaseResources()
	})
	return r, nil
}

func (r *workerRound) releaseResources() {
	for _, file := range r.listFiles() {
		if file.isDetached.Load() {
			r.removeFile(file)
		}
		file.releaseColumns()
		r.discardPreparedShares(file)
	}
	r.secretsMutex.Lock()
	defer r.secretsMutex.Unlock()
	r.discardSecrets()
	blockpool.LimitReserve(maxIdleReserveSize)
}

func (w *Worker) discardRounds(_ context.Context, lastRound uint64) (pool.Empty, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.discardedRound = max(w.discardedRound, lastRound)
	for number, r := range w.rounds {
		if number <= lastRound {
			r.cancel()
			delete(w.rounds, number)
		}
	}
	w.goroutines.Go(func() {
		retry.Sleep(w.layout.Context, fileRetention)
		if err := w.Files.RemoveThrough(lastRound); err != nil {
			w.Logger.Error("cannot remove work files", "round", lastRound, "error", err)
		}
	})
	return pool.Empty{}, nil
}

// runInBackground runs compute at low priority, once the bytes of input before offset end have arrived in every
// range. compute reads a few of another range, which a source could otherwise withhold while the mutex is held.
func (t rangeTask) runInBackground(ctx context.Context, input *workFile, end int64, compute func(context.Context)) error {
	if err := input.WaitForSize(ctx, end); err != nil {
		return err
	}
	if _, err := t.part.Gather(ctx, "input-held", nil); err != nil {
		return err
	}
	t.backgroundMutex.Lock()
	defer t.backgroundMutex.Unlock()
	compute(t.withSpareCores(ctx))
	return nil
}
