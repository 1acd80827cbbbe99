package mixer

import (
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/memorylimit"
	"petrel.example/petrel/protocol"
)

// This file decides how much memory a worker spends to save time. Every row count is that of its range.

// Bytes for each row.
const (
	requiredRowSize  = 2400 // Without any of the following.
	lastListRowSize  = 640  // The decoded last list.
	padRowSize       = 672
	fullCacheRowSize = 3400 // Every decoded list and column, spare pads, and files in memory.

	// What a round takes from the block pool after the cutoff, with a full cache and with the last list alone.
	fullCacheReserveRowSize = 2300
	lastListReserveRowSize  = 900
)

// maxIdleReserveSize limits the blocks that are kept between rounds. It suffices for 72,000 rows.
const maxIdleReserveSize = 160 << 20

// baseSize is the memory that a process needs beside the rows of a large round.
const baseSize = 400 << 20

// GetMaxRowCount returns the size of the largest range that fits the memory limit of this process.
// A small round needs less than baseSize, so a quarter of any limit counts as available.
func GetMaxRowCount() int {
	limit := memorylimit.GetLimit()
	return int(min(max(limit-baseSize, limit/4)/requiredRowSize, protocol.MaxRoundSizeLimit))
}

// fitsMemoryLimit reports whether rowCount rows may each take rowSize more bytes than they require.
func fitsMemoryLimit(rowCount, rowSize int) bool {
	return baseSize+int64(rowCount)*int64(requiredRowSize+rowSize) <= memorylimit.GetRoundLimit()
}

func (w *Worker) hasFullCache(rowCount int) bool {
	return rowCount <= w.MaxCachedRowCount && fitsMemoryLimit(rowCount, fullCacheRowSize)
}

func hasLastListCache(rowCount int) bool { return fitsMemoryLimit(rowCount, lastListRowSize) }

// fitsPadsBesideRound reports whether pads for rowCount rows fit beside a round of runningRowCount rows with its cache.
func (w *Worker) fitsPadsBesideRound(rowCount, runningRowCount int) bool {
	cacheRowSize := lastListRowSize
	if w.hasFullCache(runningRowCount) {
		cacheRowSize = fullCacheRowSize
	}
	return fitsMemoryLimit(max(rowCount, runningRowCount), cacheRowSize+padRowSize)
}

// scaleRowCount returns the average share of part in rowCount rows of its list.
func scaleRowCount(rowCount int, part partition.Part) int {
	return int(int64(rowCount) * int64(part.CountRows(part.Index)) / int64(part.RowCount))
}

// isKeptInMemory reports whether a file stays off the disk. No such file enters a transcript.
func (w *Worker) isKeptInMemory(file job.File, part partition.Part) bool {
	isInputList := file.Kind == job.ListFile && file.Operator == 0
	isShare := file.Kind == job.ShareFile || file.Kind == job.EncryptedShareFile
	return (isInputList || isShare || file.Kind == job.HintFile) && w.hasFullCache(scaleRowCount(file.RowCount, part))
}
