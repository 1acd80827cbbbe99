package elgamal_test

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/prooftest"
)

const columnRowCount = 2*group.BlockPointCount + 3

var allRows = []partition.Interval{{End: columnRowCount}}

func drawColumnList() []byte {
	return cryptotest.ConvertToColumns(keys.EncryptList(cryptotest.DrawPayloads(columnRowCount)))
}

func checkRead(t *testing.T, columns *elgamal.Columns, list []byte, start, end, firstColumn, endColumn int) {
	t.Helper()
	var expected []byte
	for row := start; row < end; row++ {
		for column := firstColumn; column < endColumn; column++ {
			expected = append(expected, prooftest.GetPoint(list, row, column)...)
		}
	}
	var rows group.Matrix
	if err := columns.ReadRows(&rows, new(batch.Buffer), start, end, firstColumn, endColumn); err != nil {
		t.Error(err)
	} else if !bytes.Equal(batch.EncodePoints(rows.GetPoints()...), expected) {
		t.Errorf("rows [%d, %d) of columns [%d, %d) differ from the list", start, end, firstColumn, endColumn)
	}
}

func TestColumnsReadAlikeWithAnyCacheState(t *testing.T) {
	list := drawColumnList()
	source := bytes.NewReader(list)
	columns := elgamal.NewColumns(source, columnRowCount, elgamal.ColumnCount)
	checkReads := func() {
		for _, r := range [][4]int{{0, 1, 0, 10}, {250, 260, 3, 5}, {256, 512, 9, 10}, {1, columnRowCount, 0, 1}, {7, 7, 0, 2}} {
			checkRead(t, columns, list, r[0], r[1], r[2], r[3])
		}
	}
	preload := func() {
		if err := columns.Preload(t.Context(), allRows); err != nil {
			t.Error(err)
		}
	}
	checkReads()
	columns.EnableCache(allRows)
	var calls sync.WaitGroup
	for _, call := range []func(){checkReads, preload, checkReads, columns.Release, checkReads} {
		calls.Go(call)
	}
	calls.Wait()

	preload()
	source.Reset(nil) // A full cache needs no source.
	checkReads()
	columns.Release()
	if err := columns.ReadRows(new(group.Matrix), new(batch.Buffer), 0, 1, 0, 1); !errors.Is(err, io.EOF) {
		t.Errorf("a read after Release returned %v, expected the source's io.EOF", err)
	}
}

func TestPreloadReadsAndKeepsOnlyItsRows(t *testing.T) {
	list, rows := drawColumnList(), []partition.Interval{{Start: 3, End: 9}, {Start: 20, End: 300}, {Start: 511, End: 514}}
	damaged := bytes.Clone(list)
	for _, row := range []int{2, 9, 19, 300, 510, 514} {
		cryptotest.SetHighBit(prooftest.GetPoint(damaged, row, 1))
	}
	source := bytes.NewReader(damaged)
	columns := elgamal.NewColumns(source, columnRowCount, elgamal.ColumnCount)
	if err := columns.Preload(t.Context(), rows); err != nil {
		t.Fatal(err)
	}
	source.Reset(nil)
	for _, interval := range rows {
		checkRead(t, columns, list, interval.Start, interval.End, 0, elgamal.ColumnCount)
		checkRead(t, columns, list, interval.Start+1, interval.End-1, 1, 2)
	}
	source.Reset(list)
	for _, r := range [][2]int{{2, 5}, {8, 21}, {250, 301}, {299, 512}, {513, 515}} {
		checkRead(t, columns, list, r[0], r[1], 0, 2)
	}
}

// stalledReader blocks each read past limit until resume is closed.
type stalledReader struct {
	io.ReaderAt
	limit       int64
	reportStall func()
	resume      chan struct{}
}

func (r stalledReader) ReadAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) > r.limit {
		r.reportStall()
		<-r.resume
	}
	return r.ReaderAt.ReadAt(data, offset)
}

func TestStalledPreloadBlocksNeitherReadsNorRelease(t *testing.T) {
	list, stalled := drawColumnList(), make(chan struct{})
	source := stalledReader{bytes.NewReader(list), columnRowCount * elgamal.PointSize, sync.OnceFunc(func() { close(stalled) }), make(chan struct{})}
	columns, result := elgamal.NewColumns(source, columnRowCount, elgamal.ColumnCount), make(chan error)
	go func() { result <- columns.Preload(t.Context(), allRows) }()
	<-stalled
	checkRead(t, columns, list, 0, columnRowCount, 0, 1)
	columns.Release()
	close(source.resume)
	if err := <-result; err != nil {
		t.Error(err)
	}
}

func TestColumnsRefuseInvalidPointsAndRanges(t *testing.T) {
	list := drawColumnList()
	cryptotest.SetHighBit(prooftest.GetPoint(list, 300, 4))
	columns := cryptotest.OpenColumns(list)
	readRows := func(r [4]int) error {
		return columns.ReadRows(new(group.Matrix), new(batch.Buffer), r[0], r[1], r[2], r[3])
	}
	for _, err := range []error{readRows([4]int{290, 310, 2, 6}), columns.Preload(t.Context(), allRows), readRows([4]int{290, 310, 2, 6})} {
		if invalid, ok := errors.AsType[*elgamal.InvalidRowError](err); !ok || invalid.Row != 300 {
			t.Errorf("error is %v, expected an invalid row 300", err)
		}
	}
	for _, r := range [][4]int{{-1, 1, 0, 1}, {2, 1, 0, 1}, {0, columnRowCount + 1, 0, 1}, {0, 1, -1, 1}, {0, 1, 1, 1}, {0, 1, 0, 11}} {
		if readRows(r) == nil {
			t.Errorf("ReadRows accepted the range %v", r)
		}
	}
}

func TestOneLargeListIsCachedAtATime(t *testing.T) {
	rowCount := elgamal.MaxCachedRowCount + 1
	source := bytes.NewReader(make([]byte, rowCount*elgamal.PointSize))
	first, second, third := elgamal.NewColumns(source, rowCount, 1), elgamal.NewColumns(nil, rowCount, 1), elgamal.NewColumns(nil, rowCount, 1)
	rows := []partition.Interval{{End: rowCount}}
	defer second.Release()
	if !first.EnableLargeCache(rows) || second.EnableLargeCache(rows) {
		t.Error("the first list is not the only cached one")
	}
	if !third.EnableLargeCache([]partition.Interval{{Start: 1, End: rowCount}}) {
		t.Error("a cache of MaxCachedRowCount rows of a longer list counts as large")
	}
	for range 2 {
		if err := first.ReadRows(new(group.Matrix), new(batch.Buffer), rowCount-2, rowCount, 0, 1); err != nil {
			t.Error(err)
		}
		source.Reset(nil)
	}
	if first.Release(); !second.EnableLargeCache(rows) {
		t.Error("the second list is not cached after the first was released")
	}
}
