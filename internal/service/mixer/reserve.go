package mixer

import (
	"context"
	"slices"

	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/protocol"
)

// reserveFiles takes the page faults of the files that a round of rowCount rows has without failures.
func (m *Mixer) reserveFiles(ctx context.Context, rowCount int) {
	operatorCount := m.Committee.CountOperators()
	sliceRowCount := rowCount/operatorCount + 1
	listFiles := func(kind cascade.FileKind, rowCount, count int) []cascade.File {
		return slices.Repeat([]cascade.File{{Kind: kind, RowCount: rowCount, Operator: 1}}, count)
	}
	// A file that is evicted while it is written reuses its own pages.
	listCount := 3 // The predecessor's list, this operator's, and the last one.
	if fileKinds[cascade.ListFile].getSize(rowCount) >= bulk.MinEvictedSize {
		listCount = 1
	}
	var diskSizes []int64
	var memorySize int64
	for _, file := range slices.Concat(
		[]cascade.File{{Kind: cascade.ListFile, RowCount: rowCount}},
		listFiles(cascade.ListFile, rowCount, listCount),
		listFiles(cascade.ColumnAFile, rowCount, operatorCount-1),
		listFiles(cascade.ColumnBFile, rowCount, operatorCount-1),
		listFiles(cascade.ProofFile, rowCount, operatorCount),
		listFiles(cascade.ShareFile, sliceRowCount, operatorCount), // A quorum made here, and one fewer fetched.
		listFiles(cascade.PlaintextFile, sliceRowCount, operatorCount),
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
