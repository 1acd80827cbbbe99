package verify

import (
	"fmt"
	"io"
	"slices"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func isListFile(name string) bool { return slices.Contains(ListFiles, name) }

func (c *transcriptCheck) locateWholeFiles(isSelected func(name string) bool) map[string][]Extent {
	extents := map[string][]Extent{}
	for _, entry := range c.manifest.Files {
		if isSelected(entry.Name) {
			extents[entry.Name] = extent.NewSet(0, entry.Size)
		}
	}
	return extents
}

// locateRange returns the chunks that checkRows reads for part. The mix records need not be valid.
func (c *transcriptCheck) locateRange(part partition.Part) map[string][]Extent {
	extents := c.locateWholeFiles(func(name string) bool {
		return name == protocol.HeaderFile || name == protocol.RecordsFile
	})
	// addElements adds the elements of a file from firstOffset on, and the rest of their chunks.
	addElements := func(name string, firstOffset int64, elements extent.Set, elementSize int64) {
		entry, _ := c.manifest.FindFile(name)
		chunks := extent.Set(extents[name])
		for _, e := range elements {
			e = extent.Extent{Start: firstOffset + e.Start*elementSize, End: firstOffset + e.End*elementSize}
			chunks = chunks.Add(alignExtent(e, contenthash.ChunkSize))
		}
		extents[name] = chunks.Intersect(extent.NewSet(0, entry.Size))
	}
	rows := part.LocateColumns(part.Index, 1, 1)
	addElements(protocol.InputsFile, 0, rows, protocol.SubmissionIDSize)
	var blockRows extent.Set
	for _, e := range rows {
		blockRows = blockRows.Add(alignExtent(e, transposedBlockRowCount))
	}
	addElements(protocol.SubmissionsFile, 0, blockRows, protocol.SubmissionSize)

	mix, listRows := c.records.Mix, slices.Clone(rows)
	if roundrecord.CheckTiling(mix.Slices, part.RowCount, c.network.OperatorCount()) != nil {
		return extents // The round is empty, or checkMixRecords fails.
	}
	// A range also reads the proof's points and scalars, which start the file, and two entries of the next range.
	proofBytes := extent.NewSet(0, 1)
	for _, e := range shuffle.LocateProof(part.Partition, part.Index) {
		proofBytes = proofBytes.Add(extent.Extent{Start: e.Start, End: e.End + 2*group.ScalarSize})
	}
	for position := 1; position <= len(mix.Proofs); position++ {
		addElements(roundrecord.FormatProofFile(position), 0, proofBytes, 1)
		if a, b := roundrecord.FormatProjectionFiles(position); position < len(mix.Proofs) {
			addElements(a, 0, rows, elgamal.PointSize)
			addElements(b, 0, rows, elgamal.PointSize)
		}
	}
	for index, entry := range mix.Slices {
		plaintexts := locatePlaintexts(part, entry.Slice)
		addElements(roundrecord.FormatPlaintextsFile(index+1), 0, plaintexts, 1)
		for _, e := range plaintexts {
			getRow := func(offset int64) int64 { return int64(entry.Slice.Start) + offset/decrypt.PlaintextRowSize }
			listRows = listRows.Add(extent.Extent{Start: getRow(e.Start), End: getRow(e.End)})
		}
	}
	for column := range int64(elgamal.ColumnCount) {
		addElements(roundrecord.ListFile, column*getColumnSize(part.RowCount), listRows, elgamal.PointSize)
	}
	return extents
}

func locatePlaintexts(part partition.Part, slice roundrecord.Slice) extent.Set {
	return decrypt.Slice{Start: slice.Start, End: slice.End, Part: &part}.LocatePlaintexts()
}

// alignExtent widens e to multiples of alignment.
func alignExtent(e extent.Extent, alignment int64) extent.Extent {
	return extent.Extent{Start: e.Start / alignment * alignment, End: (e.End + alignment - 1) / alignment * alignment}
}

// hashedReader refuses to read a byte that checkFileHashes does not hash from the same copy.
type hashedReader struct {
	file    io.ReaderAt
	extents extent.Set
}

func (r hashedReader) ReadAt(destination []byte, offset int64) (int, error) {
	end := offset + int64(len(destination))
	if end > offset && !r.extents.Contains(extent.Extent{Start: offset, End: end}) {
		return 0, fmt.Errorf("the bytes from offset %d to %d are outside this range", offset, end)
	}
	return r.file.ReadAt(destination, offset)
}
