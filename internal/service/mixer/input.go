package mixer

import (
	"context"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/platform/parallel"
)

const (
	calibrationPointCount  = 320
	calibrationSampleCount = 4
)

func (r *round) openInput(job cascade.OpenInput) work {
	output := r.openFile(job.Output)
	return func(ctx context.Context) (cascade.Done, error) {
		columns, err := r.ReadColumns(r.number, job.Output.Scope)
		for i := 0; err == nil && i < len(columns); i++ {
			_, err = output.Write(columns[i])
		}
		if err != nil {
			return cascade.Done{}, err
		}
		done, err := r.finishFiles(ctx, output)
		done.DecodeTime = elgamal.ColumnCount * estimateDecodeTime(columns[0])
		return done, err
	}
}

// estimateDecodeTime times the decoding of a few points of column, so that the
// round's timeout fits this machine. It keeps the fastest sample, because the burst
// of submissions may still be loading the machine.
func estimateDecodeTime(column []byte) time.Duration {
	pointCount := len(column) / group.PointSize
	sampleCount := min(pointCount, calibrationPointCount)
	var points group.Matrix
	var durations [calibrationSampleCount]time.Duration
	for i := range durations {
		startedAt := time.Now()
		points.Decode(column[:sampleCount*group.PointSize], 1) // Intake has verified the encodings.
		durations[i] = time.Since(startedAt)
	}
	return slices.Min(durations[:]) * time.Duration(pointCount) / time.Duration(sampleCount*parallel.CountWorkers(pointCount))
}
