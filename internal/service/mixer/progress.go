package mixer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/pool"
)

// This file reports the progress of downloads. That of a Fetch is its slowest range's. Otherwise
// a source could starve one range, and the next source would be blamed for the missing bytes.

// runningFetch is one range's download.
type runningFetch struct {
	file        *workFile
	hasProgress atomic.Bool
	// reportedSize shows the progress of verified chunks, which can come from another range's download.
	reportedSize int64
}

type progressReport struct {
	Range   int
	Fetches []fetchReport
}

type fetchReport struct {
	Job          pool.JobID
	HeldFraction float64
	// HasProgress is set if bytes have arrived from the source since the last report.
	HasProgress bool
}

const progressMethod pool.Method[progressReport, pool.Empty] = "mixer.progress"

func (w *Worker) trackFetch(id pool.JobID, fetch *runningFetch) (stop func()) {
	w.fetches.Store(id, fetch)
	return func() { w.fetches.Delete(id) }
}

// reportProgress sends the state of all running downloads in each interval, until the layout ends.
func (w *Worker) reportProgress() {
	for ticks := time.Tick(job.ProgressInterval); ; {
		select {
		case <-w.layout.Context.Done():
			return
		case <-ticks:
		}
		report := progressReport{Range: w.layout.Index}
		w.fetches.Range(func(id, value any) bool {
			fetch := value.(*runningFetch)
			if size := fetch.file.Extents.GetSize(); size > 0 {
				heldSize := fetch.file.GetHeldSize()
				hasProgress := fetch.hasProgress.Swap(false) || heldSize > fetch.reportedSize
				fetch.reportedSize = heldSize
				report.Fetches = append(report.Fetches, fetchReport{id.(pool.JobID), float64(heldSize) / float64(size), hasProgress})
			}
			return true
		})
		if len(report.Fetches) > 0 {
			progressMethod.Call(w.layout.Context, w.layout.Coordinator, report) // It fails only with the layout.
		}
	}
}

// fetchProgress is the coordinator's record of a running Fetch.
type fetchProgress struct {
	job.Fetch
	mutex     sync.Mutex
	fractions []float64 // By range.
}

func newFetchProgress(spec job.Fetch, rangeCount int) *fetchProgress {
	return &fetchProgress{Fetch: spec, fractions: make([]float64, rangeCount)}
}

// setFraction returns the least fraction of any range, and whether the range at index had it before.
func (p *fetchProgress) setFraction(index int, fraction float64) (least float64, wasSlowest bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	wasSlowest = p.fractions[index] == slices.Min(p.fractions)
	p.fractions[index] = max(p.fractions[index], fraction)
	return slices.Min(p.fractions), wasSlowest
}

func (m *Mixer) receiveProgress(_ context.Context, report progressReport) (pool.Empty, error) {
	for _, fetch := range report.Fetches {
		value, isRunning := m.fetches.Load(fetch.Job)
		if !isRunning {
			continue
		}
		progress := value.(*fetchProgress)
		least, wasSlowest := progress.setFraction(report.Range, fetch.HeldFraction)
		if fetch.HasProgress {
			m.ReportTraffic(progress.Source)
		}
		if size := getFileSize(progress.File); fetch.HasProgress && wasSlowest {
			m.Deliver(job.Progress{Task: progress.Task, HeldSize: int64(least * float64(size)), Size: size})
		}
	}
	return pool.Empty{}, nil
}
