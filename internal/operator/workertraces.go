package operator

import (
	"sync/atomic"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/worker"
)

// maxWorkerRecordings bounds the calls that stay open while no round is published.
const maxWorkerRecordings = 4

// workerTraces samples the worker processes during rounds. It is safe for concurrent use.
type workerTraces struct {
	layout         atomic.Pointer[pool.Layout] // Nil unless the workers are other processes.
	recordingCount atomic.Int64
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
