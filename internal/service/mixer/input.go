package mixer

import (
	"context"
	"io"
	"slices"
	"sort"
	"time"

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
)

const (
	calibrationPointCount  = 320
	calibrationSampleCount = 4
	// rowKeySize is the size of the key from which the weight of a row of the input list is derived.
	rowKeySize = 32
)

// InputList is the ciphertexts of an input set, in ID order.
type InputList interface {
	// WriteColumns writes the list column by column.
	WriteColumns(context.Context, io.Writer) error
	// TakeSum returns the list's sum with secret weights, if it has one.
	TakeSum(context.Context) (shuffle.InputSumData, error)
	// GetKey returns the key of the weight of row.
	GetKey(row int) [rowKeySize]byte
}

func (r *round) openInput(spec job.OpenInput) work {
	output := r.openFile(spec.Output)
	return func(ctx context.Context) (done job.Done, err error) {
		niceness := 0
		if spec.Output.RowCount > elgamal.MaxCachedRowCount { // The cascade's first column then arrives during this job.
			niceness = backgroundNiceness
		}
		list, err := r.OpenInputList(r.number, spec.Output.Scope)
		if err == nil {
			err = list.WriteColumns(parallel.WithNiceness(ctx, niceness), output.newWriter(ctx))
		}
		if err != nil {
			return done, err
		}
		r.goroutines.Go(func() { r.sendInputSum(list, output) })
		decodeTimes, err := calibrateTask.run(ctx, output.scope, 0, output.fileVersion)
		if err == nil {
			done.DecodeTime = slices.Max(decodeTimes)
			done.Hashes, err = r.hashFiles(ctx, output)
		}
		return done, err
	}
}

type inputSumRequest struct {
	List fileVersion
	Sum  shuffle.InputSumData
	Keys []byte // Of the range's rows, in order.
}

const inputSumTask task[inputSumRequest, pool.Empty] = "mixer.input-sum"

// sendInputSum is optional work. Without the sum, the verifier reads all columns of the input list.
func (r *round) sendInputSum(list InputList, file *poolFile) {
	sum, err := list.TakeSum(parallel.WithNiceness(r.ctx, backgroundNiceness))
	if err != nil {
		return
	}
	ranges := file.scope.getPartition()
	pool.RunTasks(r.ctx, ranges.CountRanges(), func(ctx context.Context, index int) (pool.Empty, error) {
		request := inputSumRequest{file.fileVersion, sum, make([]byte, 0, ranges.CountRows(index)*rowKeySize)}
		if index > 0 {
			request.Sum.Sums = nil // The check adds the sums of all ranges.
		}
		for _, rows := range ranges.ListRows(index) {
			for row := rows.Start; row < rows.End; row++ {
				key := list.GetKey(row)
				request.Keys = append(request.Keys, key[:]...)
			}
		}
		return inputSumTask.runOne(ctx, file.scope, index, 0, request)
	})
}

func (t rangeTask) storeInputSum(_ context.Context, request inputSumRequest) (pool.Empty, error) {
	intervals, keys := t.part.ListRows(t.part.Index), [][]byte{request.Keys}
	for i, rows := range intervals {
		keys = append(keys, keys[i][rows.GetLength()*rowKeySize:])
	}
	sum, err := shuffle.NewInputSum(request.Sum, func(row int) [rowKeySize]byte {
		i := sort.Search(len(intervals), func(i int) bool { return row < intervals[i].End })
		return [rowKeySize]byte(keys[i][(row-intervals[i].Start)*rowKeySize:])
	})
	if err == nil {
		t.openFile(request.List).inputSum.Store(sum)
	}
	return pool.Empty{}, err
}

// findHint returns nil unless this range of hint is complete, and the sum of the input list first is ready.
func (w *Worker) findHint(first, hint *workFile) *shuffle.Hint {
	sum, isComplete := first.inputSum.Load(), hint.GetHeldSize() == hint.Extents.GetSize()
	if w.wasHintMissing.Store(!isComplete); sum == nil || !isComplete {
		return nil
	}
	return &shuffle.Hint{Column: hint.columns, Sum: sum}
}

const calibrateTask task[fileVersion, time.Duration] = "mixer.calibrate"

// estimateListDecodeTime extrapolates the time to decode this range of the input list, so that the round's
// timeout fits this machine. It keeps the fastest sample, because the burst of submissions may still be loading it.
func (t rangeTask) estimateListDecodeTime(ctx context.Context, version fileVersion) (time.Duration, error) {
	list, rowCount := t.openFile(version), t.part.CountRows(t.part.Index)
	sampleCount := min(t.part.ListRows(t.part.Index)[0].GetLength(), calibrationPointCount)
	sample := make([]byte, sampleCount*group.PointSize)
	if _, err := list.NewReader(ctx).ReadAt(sample, list.Extents[0].Start); err != nil {
		return 0, err
	}
	var points group.Matrix
	var durations [calibrationSampleCount]time.Duration
	for i := range durations {
		startedAt := time.Now()
		points.Decode(sample, 1) // Intake has verified the encodings.
		durations[i] = time.Since(startedAt)
	}
	pointCount := time.Duration(rowCount * elgamal.ColumnCount)
	return slices.Min(durations[:]) * pointCount / time.Duration(sampleCount*parallel.CountWorkers(rowCount)), nil
}
