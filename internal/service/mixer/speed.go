package mixer

import (
	"context"
	"math"
	"time"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/machineusage"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/protocol"
)

// rowDiskSize covers the files of a row's round on a worker's disk.
const rowDiskSize = 3800

// speedSample is a worker's answer to a job.MeasureSpeed.
type speedSample struct {
	// Duration is the time for its nominal range of the rows.
	Duration time.Duration
	// These are counters of an average core: its busy and stolen time, and the CPU time of the worker's process.
	BusySeconds, StolenSeconds, ProcessSeconds float64
	Uptime                                     time.Duration // Of the worker, in its layout.
	// MaxRowCount is the size of the largest range that fits its memory and its disk.
	MaxRowCount int
}

const speedMethod pool.Method[job.MeasureSpeed, speedSample] = "mixer.measure-speed"

// startSpeedMeasurement reports the speed of the slowest range, because a round waits for all of them.
func (m *Mixer) startSpeedMeasurement(spec job.MeasureSpeed) {
	layout := m.layout
	m.goroutines.Go(func() {
		samples, err := pool.RunTasks(m.ctx, len(layout.Workers), func(ctx context.Context, index int) (speedSample, error) {
			return speedMethod.Call(ctx, layout.Workers[index], spec)
		})
		if err != nil || len(samples) == 0 {
			m.Deliver(job.SpeedMeasured{DiagnosedRound: spec.DiagnosedRound, HasFailed: true})
			return
		} else if spec.UsesAllWorkers {
			m.updateBalance(layout, samples, spec.RowCount)
		}
		var slowest float64
		for index, sample := range samples {
			scale := getMeasuredShare(spec, layout.PredictWeights(0), index) / getMeasuredShare(spec, layout.GetNominalWeights(), index)
			slowest = max(slowest, float64(sample.Duration)*scale)
		}
		m.Deliver(job.SpeedMeasured{RowDecodeTime: time.Duration(slowest) / time.Duration(spec.RowCount), DiagnosedRound: spec.DiagnosedRound})
	})
}

// getMeasuredShare gives a worker that would have no range in such a round the share of the last range.
func getMeasuredShare(spec job.MeasureSpeed, weights pool.Weights, index int) float64 {
	roundSize := spec.RowCount
	if spec.UsesAllWorkers {
		roundSize = protocol.MaxRoundSizeLimit
	}
	ranges := weights.GetPartition(roundSize)
	return float64(ranges.CountRows(min(index, ranges.CountRanges()-1))) / float64(roundSize)
}

func (w *Worker) measureSpeed(ctx context.Context, spec job.MeasureSpeed) (sample speedSample, err error) {
	rowCount := int(float64(spec.RowCount) * getMeasuredShare(spec, w.layout.GetNominalWeights(), w.layout.Index))
	if sample.Duration, err = timeDecoding(ctx, rowCount); err != nil || !spec.UsesAllWorkers {
		return sample, err
	}
	// A self-test starts on idle cores, which a busy host can take as long to wake as the test runs.
	warmDuration, err := timeDecoding(ctx, rowCount)
	sample.Duration = min(sample.Duration, warmDuration)
	sample.BusySeconds, sample.StolenSeconds = machineusage.MeasureCores()
	cpuTime, _ := machineusage.MeasureProcess()
	sample.Uptime, sample.ProcessSeconds = time.Since(w.startTime), cpuTime.Seconds()/float64(parallel.CountWorkers(math.MaxInt))
	freeBytes, _ := store.GetFreeBytes(w.Parts.DataPath) // After an error, the ranges stay nominal.
	sample.MaxRowCount = int(min(uint64(GetMaxRowCount()), freeBytes/rowDiskSize))
	return sample, err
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
