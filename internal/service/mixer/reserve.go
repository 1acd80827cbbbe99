package mixer

import (
	"context"
	"slices"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/protocol"
)

// reserveFiles takes the page faults of the files that a round of rowCount rows has without failures.
func (m *Mixer) reserveFiles(ctx context.Context, rowCount int) {
	operatorCount := m.Committee.CountOperators()
	sliceRowCount := rowCount/operatorCount + 1
	listFiles := func(kind job.FileKind, rowCount, count int) []job.File {
		return slices.Repeat([]job.File{{Kind: kind, RowCount: rowCount, Operator: 1}}, count)
	}
	// A file that is evicted while it is written reuses its own pages.
	listCount := 3 // The predecessor's list, this operator's, and the last one.
	if fileKinds[job.ListFile].getSize(rowCount) >= bulk.MinEvictedSize {
		listCount = 1
	}
	var diskSizes []int64
	var memorySize int64
	for _, file := range slices.Concat(
		[]job.File{{Kind: job.ListFile, RowCount: rowCount}},
		listFiles(job.ListFile, rowCount, listCount),
		listFiles(job.ColumnAFile, rowCount, operatorCount-1),
		listFiles(job.ColumnBFile, rowCount, operatorCount-1),
		listFiles(job.ProofFile, rowCount, operatorCount),
		listFiles(job.ShareFile, sliceRowCount, operatorCount), // A quorum made here, and one fewer fetched.
		listFiles(job.PlaintextFile, sliceRowCount, operatorCount),
	) {
		if size := fileKinds[file.Kind].getSize(file.RowCount); m.isKeptInMemory(file) {
			memorySize += size
		} else {
			diskSizes = append(diskSizes, size)
		}
	}
	diskSizes = append(diskSizes, int64(rowCount)*protocol.PayloadSize)
	if size := int64(rowCount) * protocol.SubmissionSize; size < bulk.MinEvictedSize {
		diskSizes = append(diskSizes, size)
	}
	m.Files.Reserve(ctx, diskSizes, memorySize) // After an error, the round takes the faults itself.
}
