package mixer

import (
	"cmp"
	"fmt"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/service/mixer/outputsort"
	"petrel.example/petrel/protocol"
)

// The cascade has no name for a round's sorted payloads, or for the submissions of its input set.
const (
	outputsFile     job.FileKind = 255
	submissionsFile job.FileKind = 254
)

type fileKind struct {
	name    string
	getSize func(rowCount int) int64
	// locate returns the bytes that a range stores.
	locate      func(job.File, partition.Part) extent.Set
	columnCount int // Positive for the files that elgamal.Columns reads.
	// isPublished is set if files of this kind normally enter the transcript.
	isPublished bool
}

func newSizeFunction(rowSize int) func(int) int64 {
	return func(rowCount int) int64 { return int64(rowCount) * int64(rowSize) }
}

func newColumnsKind(name string, columnCount int, isPublished bool) fileKind {
	locate := func(_ job.File, part partition.Part) extent.Set {
		return part.LocateColumns(part.Index, columnCount, group.PointSize)
	}
	return fileKind{name, newSizeFunction(columnCount * group.PointSize), locate, columnCount, isPublished}
}

func getSlice(name job.File, part partition.Part) decrypt.Slice {
	return decrypt.Slice{Start: name.FirstRow, End: name.FirstRow + name.RowCount, Part: &part}
}

func locateShare(name job.File, part partition.Part) extent.Set {
	return getSlice(name, part).LocateShare()
}

var fileKinds = map[job.FileKind]fileKind{
	job.ListFile:           newColumnsKind("list", elgamal.ColumnCount, false),
	job.ColumnAFile:        newColumnsKind("column-a", 1, true),
	job.ColumnBFile:        newColumnsKind("column-b", 1, true),
	job.HintFile:           newColumnsKind("hint", 1, false),
	job.ShareFile:          {name: "share", getSize: decrypt.GetShareSize, locate: locateShare},
	job.EncryptedShareFile: {name: "encrypted-share", getSize: decrypt.GetShareSize, locate: locateShare},
	job.ProofFile: {
		name: "proof", getSize: shuffle.GetProofSize, isPublished: true,
		locate: func(_ job.File, part partition.Part) extent.Set {
			return shuffle.LocateProof(part.Partition, part.Index)
		},
	},
	job.PlaintextFile: {
		name: "plaintexts", getSize: newSizeFunction(decrypt.PlaintextRowSize), isPublished: true,
		locate: func(name job.File, part partition.Part) extent.Set { return getSlice(name, part).LocatePlaintexts() },
	},
	submissionsFile: {
		name: "submissions", getSize: newSizeFunction(protocol.SubmissionSize), isPublished: true,
		locate: func(_ job.File, part partition.Part) extent.Set {
			return part.LocateColumns(part.Index, 1, protocol.SubmissionSize)
		},
	},
	outputsFile: {
		name: "outputs", getSize: newSizeFunction(protocol.PayloadSize), isPublished: true,
		locate: func(_ job.File, part partition.Part) extent.Set { return outputsort.Locate(part.Partition, part.Index) },
	},
}

func getFileSize(name job.File) int64 { return fileKinds[name.Kind].getSize(name.RowCount) }

// countListRows returns the size of the round to which a file belongs.
func countListRows(name job.File) int { return cmp.Or(name.ListRowCount, name.RowCount) }

// LocateFile returns the bytes of a file that each of ranges stores.
func LocateFile(name job.File, ranges partition.Partition) []extent.Set {
	extents := make([]extent.Set, ranges.CountRanges())
	for index := range extents {
		extents[index] = fileKinds[name.Kind].locate(name, partition.Part{Partition: ranges, Index: index})
	}
	return extents
}

// GetFileName returns the name of a file of round in every operator's stores.
func GetFileName(round uint64, file job.File) bulk.Name {
	key := fmt.Sprintf("%s-%d-%d-%s", fileKinds[file.Kind].name, file.Operator, file.Slice, file.Scope)
	return bulk.Name{Round: round, Key: key}
}

// DescribeFile returns the kind and the producer of file, for a trace.
func DescribeFile(file job.File) string {
	return fmt.Sprintf("%s of operator %d", fileKinds[file.Kind].name, file.Operator)
}
