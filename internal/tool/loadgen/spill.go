package loadgen

import (
	"encoding/binary"
	"os"
	"slices"
	"unsafe"

	"petrel.example/petrel/internal/download"
	"petrel.example/petrel/protocol"
)

const (
	// partitionCount divides the records that a check holds in memory on each core.
	partitionCount = 1024
	// recordsPerBlock is the number of records of one partition that are written together.
	recordsPerBlock = 128
)

// createScratchFile returns a file in os.TempDir that has no name, and so ends with the process.
func createScratchFile() (*os.File, error) {
	file, err := new(download.Set).CreateFile(protocol.ManifestEntry{Name: "loadgen"})
	if err != nil {
		return nil, err
	}
	return file.Storage, nil
}

// getBytes returns the memory of records, whose type must hold no pointer.
func getBytes[Record any](records []Record) []byte {
	first := unsafe.SliceData(records)
	return unsafe.Slice((*byte)(unsafe.Pointer(first)), len(records)*int(unsafe.Sizeof(*first)))
}

// spillTable groups records by a uniformly distributed key, and keeps all full blocks in a scratch file.
// Record must hold no pointer. The zero value is empty. Only readPartition is safe for concurrent use.
type spillTable[Record any] struct {
	file       *os.File // Nil until a block is full.
	size       int64
	partitions [partitionCount]struct {
		blockOffsets []int64
		unwritten    []Record
	}
	err error // The first failure, which readPartition returns.
}

func (t *spillTable[Record]) addRecord(key protocol.Hash, record Record) {
	partition := &t.partitions[binary.LittleEndian.Uint16(key[:])%partitionCount]
	partition.unwritten = append(partition.unwritten, record)
	if len(partition.unwritten) < recordsPerBlock {
		return
	}
	if t.file == nil && t.err == nil {
		t.file, t.err = createScratchFile()
	}
	block := getBytes(partition.unwritten)
	if t.err == nil {
		_, t.err = t.file.Write(block)
	}
	partition.blockOffsets, partition.unwritten = append(partition.blockOffsets, t.size), partition.unwritten[:0]
	t.size += int64(len(block))
}

// readPartition returns the records of the partition with index, in the order of their addition.
func (t *spillTable[Record]) readPartition(index int) ([]Record, error) {
	if t.err != nil {
		return nil, t.err
	}
	partition := &t.partitions[index]
	writtenCount := len(partition.blockOffsets) * recordsPerBlock
	records := slices.Grow([]Record(nil), writtenCount+len(partition.unwritten))[:writtenCount]
	for block, offset := range partition.blockOffsets {
		if _, err := t.file.ReadAt(getBytes(records[block*recordsPerBlock:][:recordsPerBlock]), offset); err != nil {
			return nil, err
		}
	}
	return append(records, partition.unwritten...), nil
}

func (t *spillTable[Record]) closeFile() {
	if t.file != nil {
		t.file.Close()
	}
}
