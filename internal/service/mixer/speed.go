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
	"petrel.example/petrel/protocol"
)

// speedMethod returns the time for a range of the rows.
const speedMethod pool.Method[job.MeasureSpeed, time.Duration] = "mixer.measure-speed"

// startSpeedMeasurement reports the speed of the slowest worker, because a round waits for every range.
func (m *Mixer) startSpeedMeasurement(spec job.MeasureSpeed) {
	workers := m.layout.Workers
	m.goroutines.Go(func() {
		durations, err := pool.RunTasks(m.ctx, len(workers), func(ctx context.Context, index int) (time.Duration, error) {
			return speedMethod.Call(ctx, workers[index], spec)
		})
		if err == nil && len(workers) > 0 {
			rowTime := slices.Max(durations) / time.Duration(spec.RowCount)
			m.Deliver(job.SpeedMeasured{RowDecodeTime: rowTime, DiagnosedRound: spec.DiagnosedRound})
		}
	})
}

// measureSpeed gives a worker that would have no range in such a round the size of the last range.
func (w *Worker) measureSpeed(ctx context.Context, spec job.MeasureSpeed) (time.Duration, error) {
	roundSize := spec.RowCount
	if spec.UsesAllWorkers {
		roundSize = protocol.MaxRoundSizeLimit
	}
	ranges := w.layout.GetPartition(roundSize)
	rowCount := spec.RowCount * ranges.CountRows(min(w.layout.Index, ranges.CountRanges()-1)) / roundSize
	duration, err := timeDecoding(ctx, rowCount)
	if err != nil || !spec.UsesAllWorkers {
		return duration, err
	}
	// A self-test starts on idle cores, which a busy host can take as long to wake as the test runs.
	warmDuration, err := timeDecoding(ctx, rowCount)
	return min(duration, warmDuration), err
}

// timeDecoding decodes the identity, which takes as long as any other point.
func timeDecoding(ctx context.Context, rowCount int) (time.Duration, error) {
	encodings, startedAt := make([]byte, group.BlockPointCount*group.PointSize), time.Now()
	ctx = parallel.WithNiceness(ctx, criticalNiceness)
	err := batch.ForEachBlock(ctx, rowCount*elgamal.ColumnCount, func(space *batch.Workspace, start, end int) error {
		return space.Points.Decode(encodings[:(end-start)*group.PointSize], 1)
	})
	return time.Since(startedAt), err
}
