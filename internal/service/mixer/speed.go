package mixer

import (
	"context"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
)

// speedMethod takes the size of a round, and returns the time for a range of it.
const speedMethod pool.Method[int, time.Duration] = "mixer.measure-speed"

// startSpeedMeasurement reports the speed of the slowest worker, because a round waits for every range.
func (m *Mixer) startSpeedMeasurement(spec job.MeasureSpeed) {
	workers := m.layout.Workers
	m.goroutines.Go(func() {
		durations, err := pool.RunTasks(m.ctx, len(workers), func(ctx context.Context, index int) (time.Duration, error) {
			return speedMethod.Call(ctx, workers[index], spec.RowCount)
		})
		if err == nil && len(workers) > 0 {
			rowTime := slices.Max(durations) / time.Duration(spec.RowCount)
			m.Deliver(job.SpeedMeasured{RowDecodeTime: rowTime, DiagnosedRound: spec.DiagnosedRound})
		}
	})
}

// measureSpeed decodes the identity, which takes as long as any other point.
// A worker that would have no range in such a round takes the size of the last range.
func (w *Worker) measureSpeed(ctx context.Context, rowCount int) (time.Duration, error) {
	ranges := w.layout.GetPartition(rowCount)
	rowCount = ranges.CountRows(min(w.layout.Index, ranges.CountRanges()-1))
	encodings, startedAt := make([]byte, group.BlockPointCount*group.PointSize), time.Now()
	ctx = parallel.WithNiceness(ctx, criticalNiceness)
	err := batch.ForEachBlock(ctx, rowCount*elgamal.ColumnCount, func(space *batch.Workspace, start, end int) error {
		return space.Points.Decode(encodings[:(end-start)*group.PointSize], 1)
	})
	return time.Since(startedAt), err
}
