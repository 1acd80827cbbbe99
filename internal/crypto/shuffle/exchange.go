package shuffle

import (
	"context"
	"crypto/sha256"
	"fmt"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/platform/parallel"
)

// exchangedColumn is a column whose messages have arrived.
type exchangedColumn struct {
	part     partition.Part
	step     string
	packed   encodedColumn
	messages [][]byte
}

// wipeMessages is needed because each shows which output rows have come from its sender.
func (c exchangedColumn) wipeMessages() {
	for _, message := range c.messages {
		clearOnAllCores(message)
	}
}

// exchangeColumn sends a finished packed column to the owners of its rows. It consumes packed, which is from s.buffers.
func (s *Shuffler) exchangeColumn(
	ctx context.Context, part partition.Part, step string, packed encodedColumn,
) (exchangedColumn, error) {
	messages := make([][]byte, part.CountRanges())
	for k := range messages {
		messages[k] = packed.getRows(s.routes.messageBounds[k], s.routes.messageBounds[k+1])
	}
	// After an error, the Exchanger may still be reading packed, so that is not recycled.
	messages, err := part.Exchange(ctx, step, messages)
	return exchangedColumn{part, step, packed, messages}, err
}

// finishColumn returns this range's output rows of column, in a buffer from s.buffers. No range returns rows before
// all hold theirs, so a delayed or invalid input row stops all ranges alike, wherever the permutation sends it.
func (s *Shuffler) finishColumn(ctx context.Context, column exchangedColumn) (encodedColumn, error) {
	if s.isWhole() {
		return column.packed, nil
	}
	output := s.buffers.acquire()
	err := s.unpackColumn(ctx, output, column.messages)
	column.wipeMessages()
	if err == nil {
		_, err = column.part.Gather(ctx, column.step+"/unpacked", nil)
	}
	if err != nil {
		s.buffers.release(output)
		return nil, err
	}
	s.buffers.release(column.packed)
	return output.getRows(0, s.rows.Count), nil
}

// unpackColumn copies the rows of messages to output, and clears the rest of output.
func (s *Shuffler) unpackColumn(ctx context.Context, output encodedColumn, messages [][]byte) error {
	if len(messages) != s.part.CountRanges() {
		return fmt.Errorf("shuffle: a column has %d messages, expected %d", len(messages), s.part.CountRanges())
	}
	for k, message := range messages {
		if expected := s.routes.countMessageRows(k) * group.PointSize; len(message) != expected {
			return fmt.Errorf("shuffle: range %d sent a message of %d bytes, expected %d", k, len(message), expected)
		}
	}
	clear(output[s.rows.Count*group.PointSize:])
	return parallel.ForBlocks(ctx, s.rows.Count, permutationBlockRowCount, func(_, start, end int) error {
		for i, origin := range s.routes.origins[start:end] {
			*output.getRow(start + i) = *encodedColumn(messages[origin.sender]).getRow(int(origin.index))
		}
		return nil
	})
}

// decodeColumn returns the points of a result of finishColumn.
func decodeColumn(ctx context.Context, column encodedColumn) (*pointColumn, error) {
	rowCount := len(column) / group.PointSize
	points := newPointColumn(rowCount)
	return points, batch.ForEachBlock(ctx, rowCount, func(space *batch.Workspace, start, end int) error {
		if space.Points.Decode(column.getRows(start, end), 1) != nil {
			return fmt.Errorf("shuffle: another range sent an invalid point for positions [%d, %d)", start, end)
		}
		space.Points.Store(points.Slice(start, end))
		return nil
	})
}

// hashColumn returns the content hash of a whole column, given the rows of part.
func hashColumn(ctx context.Context, part partition.Part, step string, column encodedColumn) ([32]byte, error) {
	reader := rangeReader{column, part.GetRows(part.Index)}
	content := partition.Content{Size: int64(part.RowCount) * group.PointSize, Reader: reader}
	content.Extents = make([]extent.Set, part.CountRanges())
	for k := range content.Extents {
		content.Extents[k] = part.LocateColumns(k, 1, group.PointSize)
	}
	content.HashChunk = func(index int) ([sha256.Size]byte, error) {
		offset, length := contenthash.LocateChunk(content.Size, index)
		return sha256.Sum256(reader.getSuffix(offset)[:length]), nil
	}
	hashes, err := part.HashChunks(ctx, step, content)
	return contenthash.CombineChunks(content.Size, hashes), err
}

// rangeReader reads whole rows of one range's column, at their offsets in the whole column.
type rangeReader struct {
	column encodedColumn
	rows   partition.Rows
}

func (r rangeReader) getSuffix(offset int64) []byte {
	position, _ := r.rows.FindPosition(int(offset / group.PointSize))
	return r.column[position*group.PointSize:]
}

func (r rangeReader) ReadAt(data []byte, offset int64) (int, error) {
	return copy(data, r.getSuffix(offset)[:len(data)]), nil
}
