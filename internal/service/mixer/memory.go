package mixer

import (
	"context"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/blockpool"
	"petrel.example/petrel/internal/platform/memorylimit"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// This file decides how much memory a round spends to save time.

// Bytes for each row of a round.
const (
	requiredRowSize  = 2400 // Without any of the following.
	lastListRowSize  = 640  // The decoded last list.
	fullCacheRowSize = 3400 // Every decoded list and column, spare pads, and files in memory.

	// What a round takes from the block pool after the cutoff, with a full cache and with the last list alone.
	fullCacheReserveRowSize = 2300
	lastListReserveRowSize  = 900
)

// maxIdleReserveSize limits the blocks that are kept between rounds. It suffices for 72,000 rows.
const maxIdleReserveSize = 160 << 20

// baseSize is the memory that an operator needs beside the rows of a large round.
const baseSize = 400 << 20

// GetMaxRowCount returns the size of the largest round that fits the memory limit.
// A small round needs less than baseSize, so a quarter of any limit counts as available.
func GetMaxRowCount() int {
	limit := memorylimit.GetLimit()
	return int(min(max(limit-baseSize, limit/4)/requiredRowSize, protocol.MaxRoundSizeLimit))
}

// fitsMemoryLimit reports whether rowCount rows may each take rowSize more bytes than they require.
func fitsMemoryLimit(rowCount, rowSize int) bool {
	return baseSize+int64(rowCount)*int64(requiredRowSize+rowSize) <= memorylimit.GetLimit()
}

func (m *Mixer) hasFullCache(rowCount int) bool {
	return rowCount <= m.MaxCachedRowCount && fitsMemoryLimit(rowCount, fullCacheRowSize)
}

func hasLastListCache(rowCount int) bool {
	return fitsMemoryLimit(rowCount, lastListRowSize)
}

// estimateRowCount returns the size to prepare for. rowCount counts a submission once for each entry that has batched it.
// Most submissions may arrive in a round's last seconds, so it expects at least as many as the last small round had.
func (m *Mixer) estimateRowCount(rowCount int) int {
	if m.CountDistinctRows != nil {
		rowCount = min(rowCount, m.CountDistinctRows()*5/4) // The largest margin of cascade.Prepare.
	}
	if m.hasFullCache(m.lastRowCount) {
		rowCount = max(rowCount, m.lastRowCount)
	}
	return rowCount
}

// startPrecompute prepares pads and memory for the open round.
func (m *Mixer) startPrecompute(rowCount int) {
	rowCount = m.estimateRowCount(rowCount)
	m.cancelPrecompute()
	ctx, cancel := context.WithCancel(parallel.WithNiceness(m.ctx, backgroundNiceness))
	m.cancelPrecompute = cancel
	// These calls fail only when cancelled, and the round then does what is left.
	m.startAtLowPriority(ctx, func() {
		m.pool.Grow(ctx, partition.NewWhole(rowCount))
		m.reserveFiles(ctx, rowCount)
		switch {
		case ctx.Err() != nil:
		case m.hasFullCache(rowCount):
			blockpool.Reserve(ctx, rowCount*fullCacheReserveRowSize)
			// Spare pads serve a second attempt at once, or else the next round.
			m.pool.Grow(ctx, partition.NewWhole(2*rowCount))
		case hasLastListCache(rowCount):
			blockpool.Reserve(ctx, rowCount*lastListReserveRowSize)
		}
	})
}

// startAtLowPriority runs task on a background thread, unless ctx is done.
func (m *Mixer) startAtLowPriority(ctx context.Context, task func()) {
	m.workers.Go(func() {
		parallel.For(parallel.WithNiceness(ctx, backgroundNiceness), 1, func(int, int) error {
			task()
			return nil
		})
	})
}

// isKeptInMemory reports whether a file stays off the disk. No such file enters a transcript.
func (m *Mixer) isKeptInMemory(file job.File) bool {
	isInputList := file.Kind == job.ListFile && file.Operator == 0
	return (isInputList || file.Kind == job.HintFile || file.Kind == job.ShareFile || file.Kind == job.EncryptedShareFile) && m.hasFullCache(file.RowCount)
}

// preloadFile reports no decoding error: the job that uses the file finds it again, and names its author.
func (r *round) preloadFile(spec job.Preload) work {
	file := r.openFile(spec.File)
	isLastList := spec.File.Kind == job.ListFile && spec.File.Operator != 0
	if isLastList {
		file.DisableEviction()
	}
	rows := []partition.Interval{{End: spec.File.RowCount}}
	if isLastList && hasLastListCache(spec.File.RowCount) && file.columns.EnableLargeCache(rows) {
		context.AfterFunc(r.ctx, file.releaseColumns) // The round may have released its files already.
	} else if !r.hasFullCache(spec.File.RowCount) {
		return func(context.Context) (job.Done, error) { return job.Done{}, nil }
	}
	preload := func(ctx context.Context) {
		if !r.isSkippedByVerifier(spec.File) {
			file.columns.Preload(ctx, rows)
		}
	}
	return func(ctx context.Context) (job.Done, error) {
		if spec.File.Kind != job.ListFile {
			return job.Done{}, r.runInBackground(ctx, file, file.Size, preload)
		}
		// A list is decoded while it arrives.
		err := file.WaitForSize(ctx, 1)
		if err == nil {
			preload(parallel.WithNiceness(ctx, backgroundNiceness))
		}
		return job.Done{}, err
	}
}

// isSkippedByVerifier reports whether the verifier will probably not read a file, because a
// hint replaces it, or it holds the input or the output of this operator's own shuffle.
func (r *round) isSkippedByVerifier(file job.File) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if file.Kind == job.ListFile {
		return file.Operator == 0 && (file == r.shuffledFile || !r.wasHintMissing.Load())
	}
	return file.Operator == r.KeyShare.GetOperator() || file.Operator == r.shuffledFile.Operator
}

// releaseVerifiedColumns recycles the decoded points that only a chain's verifier reads.
func (r *round) releaseVerifiedColumns() {
	for name, file := range r.listFiles() {
		if name.Kind != job.ListFile || name.Operator == 0 {
			file.releaseColumns()
		}
	}
}
