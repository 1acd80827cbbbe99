package mixer

import (
	"context"
	"slices"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/blockpool"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

// This file prepares pads, files and memory for the open round.

type precomputeRequest struct {
	Round        uint64
	RowCount     int
	LastRowCount int // Of the latest round.
	// IsDuringRound asks only for pads, because the latest round still has its files and memory.
	IsDuringRound bool
}

const precomputeMethod pool.Method[precomputeRequest, pool.Empty] = "mixer.precompute"

// estimateRowCount returns the size to prepare for. rowCount counts a submission once for each entry that has batched it.
func (m *Mixer) estimateRowCount(rowCount int) int {
	if m.CountDistinctRows != nil {
		rowCount = min(rowCount, m.CountDistinctRows()*5/4) // The largest margin of cascade.Prepare.
	}
	return max(rowCount, 1)
}

// startPrecompute replaces the running precomputation by m.precompute. The caller holds m.mutex.
func (m *Mixer) startPrecompute() {
	m.cancelPrecompute()
	if m.precompute.RowCount == 0 {
		return
	}
	ctx, cancel := context.WithCancel(m.ctx)
	m.cancelPrecompute, m.precompute.Round = cancel, m.startedRound+1
	notifyWorkers(ctx, m, precomputeMethod, m.precompute) // After a cancellation, the round does what is left.
}

// findRange returns this worker's range of a round of rowCount rows, and its number of rows, which is 0 if it has none.
func (w *Worker) findRange(rowCount int) (partition.Part, int) {
	part := partition.Part{Partition: w.layout.PredictWeights(rowCount).GetPartition(rowCount), Index: w.layout.Index}
	if part.Index >= part.CountRanges() {
		return part, 0
	}
	return part, part.CountRows(part.Index)
}

func (w *Worker) precomputeRange(ctx context.Context, request precomputeRequest) (pool.Empty, error) {
	part, rowCount := w.findRange(request.RowCount)
	// Most submissions may arrive in a round's last seconds, so it expects at least as many as the last small round had.
	lastPart, lastCount := w.findRange(request.LastRowCount)
	if lastCount > rowCount && w.hasFullCache(lastCount) && !request.IsDuringRound {
		part, rowCount = lastPart, lastCount
	}
	if rowCount == 0 || request.IsDuringRound && !w.fitsPadsBesideRound(rowCount, lastCount) {
		return pool.Empty{}, nil
	}
	key, err := w.fetchKey(ctx, request.Round)
	if err != nil {
		return pool.Empty{}, err
	}
	ctx = w.withLowPriority(ctx, backgroundNiceness)
	if request.IsDuringRound {
		return pool.Empty{}, key.pads.GrowPads(ctx, rowCount)
	}
	// A loop of one task moves the serial work to a background thread.
	return pool.Empty{}, parallel.For(ctx, 1, func(int, int) error {
		key.pads.Grow(ctx, part)
		w.reserveFiles(ctx, part)
		switch {
		case ctx.Err() != nil:
		case w.hasFullCache(rowCount):
			blockpool.Reserve(ctx, rowCount*fullCacheReserveRowSize)
			// Spare pads serve a second attempt at once, or else the next round.
			key.pads.GrowPads(ctx, 2*rowCount)
		case hasLastListCache(rowCount):
			blockpool.Reserve(ctx, rowCount*lastListReserveRowSize)
		}
		return nil
	})
}

// reserveFiles takes the page faults of the files that part has in a round without failures.
func (w *Worker) reserveFiles(ctx context.Context, part partition.Part) {
	operatorCount := w.Quorums.OperatorCount()
	sliceRowCount := part.RowCount/operatorCount + 1
	listFiles := func(kind job.FileKind, rowCount, count int) []job.File {
		return slices.Repeat([]job.File{{Kind: kind, RowCount: rowCount, Operator: 1}}, count)
	}
	getOwnSize := func(file job.File) int64 { return fileKinds[file.Kind].getSize(scaleRowCount(file.RowCount, part)) }
	inputList := job.File{Kind: job.ListFile, RowCount: part.RowCount}
	// A file that is evicted while it is written reuses its own pages.
	listCount := 3 // The predecessor's list, this operator's, and the last one.
	if getOwnSize(inputList) >= bulk.MinEvictedSize {
		listCount = 1
	}
	var diskSizes []int64
	var memorySize int64
	for _, file := range slices.Concat(
		[]job.File{inputList},
		listFiles(job.ListFile, part.RowCount, listCount),
		listFiles(job.ColumnAFile, part.RowCount, operatorCount-1),
		listFiles(job.ColumnBFile, part.RowCount, operatorCount-1),
		listFiles(job.ProofFile, part.RowCount, operatorCount),
		listFiles(job.ShareFile, sliceRowCount, operatorCount), // A quorum made here, and one fewer fetched.
		listFiles(job.PlaintextFile, sliceRowCount, operatorCount),
		listFiles(outputsFile, part.RowCount, 1),
	) {
		if w.isKeptInMemory(file, part) {
			memorySize += getOwnSize(file)
		} else {
			diskSizes = append(diskSizes, getOwnSize(file))
		}
	}
	if size := int64(part.CountRows(part.Index)) * protocol.SubmissionSize; size < bulk.MinEvictedSize {
		diskSizes = append(diskSizes, size)
	}
	w.Files.Reserve(ctx, diskSizes, memorySize) // After an error, the round takes the faults itself.
}
