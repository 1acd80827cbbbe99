package mixer

import (
	"context"
	"io"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/parallel"
)

const (
	calibrationPointCount  = 320
	calibrationSampleCount = 4
)

// InputList is the ciphertexts of an input set, in ID order.
type InputList interface {
	// WriteColumns writes the list column by column.
	WriteColumns(context.Context, io.Writer) error
	// TakeSum returns the list's sum with secret weights, if it has one.
	TakeSum(context.Context) (*shuffle.InputSum, error)
}

func (r *round) openInput(spec job.OpenInput) work {
	output := r.openFile(spec.Output)
	return func(ctx context.Context) (done job.Done, err error) {
		niceness := 0
		if !r.hasFullCache(spec.Output.RowCount) { // The cascade's first column then arrives during this job.
			niceness = backgroundNiceness
		}
		list, err := r.OpenInputList(r.number, spec.Output.Scope)
		if err == nil {
			err = list.WriteColumns(parallel.WithNiceness(ctx, niceness), output)
		}
		sample := make([]byte, min(spec.Output.RowCount, calibrationPointCount)*group.PointSize)
		if err == nil {
			_, err = output.NewReader(ctx).ReadAt(sample, 0)
		}
		if err != nil {
			return done, err
		}
		r.workers.Go(func() {
			if sum, err := list.TakeSum(parallel.WithNiceness(r.ctx, backgroundNiceness)); err == nil {
				output.inputSum.Store(sum)
			}
		})
		decodeTime := elgamal.ColumnCount * estimateDecodeTime(sample, spec.Output.RowCount)
		done, err = r.finishFiles(ctx, output)
		done.DecodeTime = decodeTime
		return done, err
	}
}

// findHint returns nil unless hint is complete and the sum of the input list first is ready.
func (r *round) findHint(first, hint *workFile) *shuffle.Hint {
	sum, isComplete := first.inputSum.Load(), hint.GetHeldSize() == hint.Size
	if r.wasHintMissing.Store(!isComplete); sum == nil || !isComplete {
		return nil
	}
	return &shuffle.Hint{Column: hint.columns, Sum: sum}
}

// estimateDecodeTime extrapolates from sample the time to decode pointCount points, so that the
// round's timeout fits this machine. It keeps the fastest sample, because the burst
// of submissions may still be loading the machine.
func estimateDecodeTime(sample []byte, pointCount int) time.Duration {
	sampleCount := len(sample) / group.PointSize
	var points group.Matrix
	var durations [calibrationSampleCount]time.Duration
	for i := range durations {
		startedAt := time.Now()
		points.Decode(sample, 1) // Intake has verified the encodings.
		durations[i] = time.Since(startedAt)
	}
	return slices.Min(durations[:]) * time.Duration(pointCount) / time.Duration(sampleCount*parallel.CountWorkers(pointCount))
}
