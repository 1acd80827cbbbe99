package mixer

import (
	"reflect"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/memorylimit"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

func TestCopiesGetNoPrecomputedPads(t *testing.T) {
	const distinctCount = group.BlockPointCount / 4 // With its margin and the spare pads, this fits one chunk.
	countChunks := func(rowCount int) int {
		layout, views := pool.NewLocalLayouts(t.Context(), pool.Endpoint{Weight: 1})
		keyring := FixedKeyring{cryptotest.DealKeys(3), 1}
		w := StartWorker(views[0], WorkerConfig{Quorums: keyring, Files: cryptotest.Must(bulk.NewStore(t.TempDir()))})
		m := New(Config{Keyring: keyring, CountDistinctRows: func() int { return distinctCount }})
		defer m.Close()
		m.SetLayout(layout)
		m.Start(job.Precompute{RowCount: rowCount})
		m.WaitForTasks()
		return reflect.ValueOf(w.keys[protocol.Hash{}].pads).Elem().FieldByName("chunks").Len()
	}
	if actual, expected := countChunks(9*distinctCount), countChunks(distinctCount); actual != expected || expected == 0 {
		t.Errorf("%d chunks of pads with nine copies and %d with one, expected the same positive count", actual, expected)
	}
}

func TestRowCountEstimateIsBoundedByDistinctRows(t *testing.T) {
	m := &Mixer{Config: Config{CountDistinctRows: func() int { return 60_000 }}}
	for rowCount, expected := range map[int]int{66_000: 66_000, 9 * 60_000: 75_000} {
		if actual := m.estimateRowCount(rowCount); actual != expected {
			t.Errorf("pads for %d rows with rowCount %d, expected %d", actual, rowCount, expected)
		}
	}
}

func TestWaitingRoundGetsPadsOnlyWithinTheMemoryLimit(t *testing.T) {
	const rowCount = 3 * group.BlockPointCount
	for spareSize, expected := range map[int64]int{0: 3, -1: 0} {
		layout, views := pool.NewLocalLayouts(t.Context(), pool.Endpoint{Weight: 1})
		keyring := FixedKeyring{cryptotest.DealKeys(3), 1}
		w := StartWorker(views[0], WorkerConfig{Quorums: keyring, MaxCachedRowCount: -1})
		m := New(Config{Keyring: keyring, CountDistinctRows: func() int { return 1 }})
		m.SetLayout(layout)
		neededSize := int64(baseSize + rowCount*(requiredRowSize+lastListRowSize+padRowSize))
		backlogSize := memorylimit.GetRoundLimit() - neededSize - spareSize
		memorylimit.AddBacklogSize(backlogSize)
		m.Start(job.Precompute{RowCount: rowCount, IsDuringRound: true})
		m.WaitForTasks()
		memorylimit.AddBacklogSize(-backlogSize)
		m.Close()
		chunkCount := 0
		if key := w.keys[protocol.Hash{}]; key != nil {
			chunkCount = reflect.ValueOf(key.pads).Elem().FieldByName("chunks").Len()
		}
		if chunkCount != expected {
			t.Errorf("%d chunks of pads with spareSize %d, expected %d", chunkCount, spareSize, expected)
		}
	}
}
