package verify

import (
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// An inputList caches at most 131,072 rows, which take 42 MB.
const transposedBlockRowCount, maxTransposedBlockCount = 512, 256

// inputList presents a submissions file as the column-major list of its ciphertexts.
// It caches transposed blocks of rows, so that reading all columns of nearby rows
// reads the file once. It is safe for concurrent use.
type inputList struct {
	ciphertexts io.ReaderAt // Row-major.
	rowCount    int
	cache       []transposedBlock // Block b is kept at index b modulo the length.
}

type transposedBlock struct {
	mutex    sync.Mutex
	firstRow int
	columns  []byte // Empty unless it holds the block that starts at firstRow.
}

func newInputList(submissions io.ReaderAt, rowCount int) *inputList {
	blockCount := min(parallel.CountBlocks(rowCount, transposedBlockRowCount), maxTransposedBlockCount)
	return &inputList{ciphertextReader{submissions}, rowCount, make([]transposedBlock, blockCount)}
}

func getListSize(rowCount int) int64 { return int64(rowCount) * protocol.CiphertextSize }

func getColumnSize(rowCount int) int64 { return int64(rowCount) * elgamal.PointSize }

func (l *inputList) ReadAt(destination []byte, offset int64) (count int, err error) {
	for count < len(destination) && err == nil {
		var copied int
		copied, err = l.readFromBlock(destination[count:], offset+int64(count))
		count += copied
	}
	return count, err
}

// readFromBlock reads from offset up to the end of its column in its block.
func (l *inputList) readFromBlock(destination []byte, offset int64) (int, error) {
	if offset >= getListSize(l.rowCount) {
		return 0, io.EOF
	}
	const fullColumnSize = transposedBlockRowCount * elgamal.PointSize
	column, columnOffset := int(offset/getColumnSize(l.rowCount)), offset%getColumnSize(l.rowCount)
	index := int(columnOffset / fullColumnSize)
	block := &l.cache[index%len(l.cache)]
	block.mutex.Lock()
	defer block.mutex.Unlock()
	if firstRow := index * transposedBlockRowCount; len(block.columns) == 0 || block.firstRow != firstRow {
		if err := l.loadBlock(block, firstRow); err != nil {
			return 0, err
		}
	}
	columnSize := len(block.columns) / elgamal.ColumnCount
	return copy(destination, block.columns[column*columnSize:][columnOffset%fullColumnSize:columnSize]), nil
}

var rowBuffers = sync.Pool{New: func() any { return new(batch.Buffer) }}

func (l *inputList) loadBlock(block *transposedBlock, firstRow int) error {
	buffer := rowBuffers.Get().(*batch.Buffer)
	defer rowBuffers.Put(buffer)
	rowCount := min(transposedBlockRowCount, l.rowCount-firstRow)
	rows, err := buffer.Read(l.ciphertexts, getListSize(firstRow), rowCount*protocol.CiphertextSize)
	if err != nil {
		return err
	}
	block.firstRow, block.columns = firstRow, slices.Grow(block.columns[:0], len(rows))
	for column := range elgamal.ColumnCount {
		for row := range slices.Chunk(rows, protocol.CiphertextSize) {
			block.columns = append(block.columns, row[column*elgamal.PointSize:][:elgamal.PointSize]...)
		}
	}
	return nil
}

// computeHash returns the content hash of the list in every range. It hashes the chunks in the order
// of their first rows, because file order would read a large file once for each column.
func (l *inputList) computeHash(ctx context.Context, part partition.Part) (protocol.Hash, error) {
	content := partition.Content{Size: getListSize(l.rowCount), Reader: l}
	for index := range part.CountRanges() {
		content.Extents = append(content.Extents, part.LocateColumns(index, elgamal.ColumnCount, elgamal.PointSize))
	}
	hashes := make([][sha256.Size]byte, contenthash.CountChunks(content.Size))
	var chunks []int // Those that lie in this range.
	for chunk := range hashes {
		offset, length := contenthash.LocateChunk(content.Size, chunk)
		if content.Extents[part.Index].Contains(extent.Extent{Start: offset, End: offset + int64(length)}) {
			chunks = append(chunks, chunk)
		}
	}
	getColumnOffset := func(chunk int) int64 { return int64(chunk) * contenthash.ChunkSize % getColumnSize(l.rowCount) }
	slices.SortFunc(chunks, func(a, b int) int { return cmp.Compare(getColumnOffset(a), getColumnOffset(b)) })

	buffers := make([]batch.Buffer, parallel.CountWorkers(len(chunks)))
	err := parallel.For(ctx, len(chunks), func(worker, index int) error {
		offset, length := contenthash.LocateChunk(content.Size, chunks[index])
		data, err := buffers[worker].Read(l, offset, length)
		hashes[chunks[index]] = sha256.Sum256(data)
		return err
	})
	if err != nil {
		return protocol.Hash{}, err
	}
	content.HashChunk = func(chunk int) ([sha256.Size]byte, error) { return hashes[chunk], nil }
	chunkHashes, err := part.HashChunks(ctx, "first-list", content)
	return contenthash.CombineChunks(content.Size, chunkHashes), err
}
