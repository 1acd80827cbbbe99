package mixer

import (
	"context"
	"math"

	"petrel.example/petrel/internal/platform/parallel"
)

// This file decides which of a worker's tasks get its cores.

// Arithmetic yields to receipts and transfers. Work that is done ahead of its use
// also yields to the work that peers are waiting for.
const (
	combinerNiceness   = 1 // For a slice, and a share that delays one. Every peer needs them.
	criticalNiceness   = 3
	verifierNiceness   = 7 // For a chain or a check row. The peers need only a quorum of those results.
	backgroundNiceness = parallel.BackgroundNiceness
)

// maxLag is the fraction of its input by which a task that keeps up lags. A shuffle holds three columns.
const maxLag = 0.3

// pipelineStage is a task that turns arriving files into one that the peers wait for.
type pipelineStage struct {
	inputs []*workFile
	output *workFile
}

// hasBacklog reports whether s waits for this machine, and not for a peer.
func (s *pipelineStage) hasBacklog() bool {
	inputFraction := 1.0
	for _, input := range s.inputs {
		inputFraction = min(inputFraction, input.getPrefixFraction())
	}
	return inputFraction >= min(s.output.getPrefixFraction()+maxLag, 1)
}

// getPrefixFraction ignores the bytes after a gap, with which a peer could fake a backlog.
func (f *workFile) getPrefixFraction() float64 {
	if size := f.Extents.GetSize(); size > 0 {
		return float64(f.GetPrefixSize()) / float64(size)
	}
	return 1
}

// addPipelineStage lets a task that writes output take the cores of all low-priority loops, until remove is called.
func (w *Worker) addPipelineStage(output *workFile, inputs ...*workFile) (remove func()) {
	stage := &pipelineStage{inputs, output}
	w.pipelineStages.Store(stage, nil)
	return func() { w.pipelineStages.Delete(stage) }
}

// withLowPriority returns a context whose loops have niceness, and one thread each while a pipeline stage has a
// backlog. A nice value alone is too weak, because the threads of several loops add up.
func (w *Worker) withLowPriority(ctx context.Context, niceness int) context.Context {
	return parallel.WithWorkerLimit(parallel.WithNiceness(ctx, niceness), w.getLowPriorityLimit)
}

func (w *Worker) getLowPriorityLimit() int {
	for stage := range w.pipelineStages.Range {
		if stage.(*pipelineStage).hasBacklog() {
			return 1
		}
	}
	return parallel.CountWorkers(math.MaxInt)
}

// withSpareCores is withLowPriority for work that fills the waits of a proof or a verification.
func (w *Worker) withSpareCores(ctx context.Context) context.Context {
	return parallel.WithWorkerLimit(parallel.WithNiceness(ctx, backgroundNiceness), func() int {
		return w.getLowPriorityLimit() - int(w.proofThreadCount.Load())
	})
}
