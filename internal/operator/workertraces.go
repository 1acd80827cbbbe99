package operator

import (
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/pool/membership"
	"petrel.example/petrel/internal/worker"
)

// maxWorkerRecordings bounds the calls that stay open while no round is published.
const maxWorkerRecordings = 4

// maxMarkedCutoffs exceeds the number of unpublished rounds that can have inputs.
const maxMarkedCutoffs = 32

// workerTraces samples the worker processes during rounds. It is safe for concurrent use.
type workerTraces struct {
	layout         atomic.Pointer[pool.Layout] // Nil unless the workers are other processes.
	recordingCount atomic.Int64
	pool           atomic.Pointer[membership.Coordinator] // Set before the first tick.
	usageAtCutoff  sync.Map                               // From a round to a membership.WorkerUsage.
}

func (w *workerTraces) markCutoff(round uint64) {
	w.usageAtCutoff.Store(round, w.pool.Load().GetWorkerUsage())
	w.usageAtCutoff.Delete(round - maxMarkedCutoffs)
}

// addUsage adds what the workers have used since the cutoff of round.
func (w *workerTraces) addUsage(round uint64, usage *wire.Usage) {
	if marked, isMarked := w.usageAtCutoff.Load(round); isMarked {
		start, end := marked.(membership.WorkerUsage), w.pool.Load().GetWorkerUsage()
		usage.CPUSeconds += (end.CPUTime - start.CPUTime).Seconds()
		usage.BytesSent += end.BytesSent - start.BytesSent
		usage.BytesReceived += end.BytesReceived - start.BytesReceived
	}
}

func (w *workerTraces) setLayout(layout *pool.Layout) {
	if layout.WorkerIDs[0] == (pool.WorkerID{}) {
		layout = nil
	}
	w.layout.Store(layout)
}

// startRound passes the traces to deliver after finishThrough, unless the layout ends first. It does not block.
func (w *workerTraces) startRound(round uint64, now time.Time, deliver func(uint64, []wire.WorkerTrace)) {
	layout := w.layout.Load()
	if layout == nil || w.recordingCount.Load() >= maxWorkerRecordings {
		return
	}
	w.recordingCount.Add(1)
	go func() {
		defer w.recordingCount.Add(-1)
		if traces, err := worker.RecordTraces(layout, round, now); err == nil {
			deliver(round, traces)
		}
	}()
}

func (w *workerTraces) finishThrough(lastRound uint64) {
	if layout := w.layout.Load(); layout != nil {
		worker.FinishTraces(layout, lastRound)
	}
}
