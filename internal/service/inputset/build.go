package inputset

import (
	"context"
	"slices"
	"sync/atomic"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/inputrows"
	"petrel.example/petrel/protocol"
)

const locationBlockSize = 2048

// inputSet is an immutable input set. The submissions' bytes stay in its source.
type inputSet struct {
	intake.InputSetBuilt
	networkID   protocol.Hash
	source      *batchSource
	ids         []protocol.SubmissionID
	previousIDs []protocol.SubmissionID
	batches     []protocol.BatchHeader
	tips        []roundrecord.Tip // Of batches.
	batchIDs    idTable           // Empty for a batch that the previous round has published in full.
	// rows[b][i] is the index in ids of submission i of batches[b], or inputrows.NoRow.
	rows [][]int32
	// filter is nil without a flood. Otherwise batchIDs and rows cover only the submissions that it has selected.
	filter *copyFilter
	// hasRemainder[b] is set if batches[b] may have an ID for the next round.
	hasRemainder []atomic.Bool
	// columnsWritten is done once a caller of OpenList has released the list.
	columnsWritten    context.Context
	setColumnsWritten context.CancelFunc

	list *sharedList
}

// buildInputSet needs the ids of previous. Its tips, if known, save reading the
// batches that it has published in full.
func (s *Service) buildInputSet(job intake.BuildInputSet, previous *inputSet) (*inputSet, error) {
	s.buffers.rowCount.Store(0)
	tips, filter := make([]roundrecord.Tip, len(job.Batches)), newCopyFilter(job)
	batchIDs, err := s.readCandidates(job.Batches, tips, previous, filter)
	if err != nil {
		return nil, err
	}
	rows := make([][]int32, len(tips))
	for index, ids := range batchIDs {
		rows[index] = slices.Repeat([]int32{inputrows.NoRow}, len(ids)/protocol.SubmissionIDSize)
	}
	candidates, locations, err := batchIDs.sortIDs(s.ctx, job.Round, s.buffers)
	if err != nil {
		return nil, err
	}
	ids := roundrecord.SelectInputSet(job.Configuration, job.Round, candidates, previous.ids)

	// Submissions with one ID have one ciphertext and are all valid, so the first fills the row.
	hasRemainder := make([]atomic.Bool, len(tips))
	err = parallel.ForBlocks(s.ctx, len(locations), locationBlockSize, func(_, start, end int) error {
		var previousID protocol.SubmissionID
		if start > 0 {
			previousID = batchIDs.getID(locations[start-1])
		}
		row, _ := slices.BinarySearchFunc(ids, previousID, protocol.SubmissionID.Compare)
		// A loop without branches lets the cache misses of many IDs overlap.
		var blockIDs [locationBlockSize]protocol.SubmissionID
		batchIDs.readIDs(blockIDs[:], locations[start:end])
		for i, location := range locations[start:end] {
			// ids is a subsequence of the sorted candidates, so row advances by at most one.
			id := blockIDs[i]
			if id != previousID && row < len(ids) && ids[row] == previousID {
				row++
			}
			if row == len(ids) || ids[row] != id {
				hasRemainder[location.batch].Store(true)
			} else if id != previousID {
				rows[location.batch][location.index] = int32(row)
			}
			previousID = id
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	built := job.NewResult(ids, roundrecord.ComputeIDRoot(ids))
	s.buffers.previousRowCount.Store(int64(len(locations)))
	set := &inputSet{InputSetBuilt: built, source: s.source, batchIDs: batchIDs, ids: ids, previousIDs: previous.ids,
		batches: job.Batches, tips: tips, rows: rows, filter: filter, hasRemainder: hasRemainder, list: new(sharedList),
		networkID: job.Configuration.Network().ID}
	set.columnsWritten, set.setColumnsWritten = context.WithCancel(context.Background())
	return set, nil
}

// readCandidates fills tips, and returns the IDs of batches without those that filter, if not nil, removes.
func (s *Service) readCandidates(batches []protocol.BatchHeader, tips []roundrecord.Tip, previous *inputSet, filter *copyFilter) (idTable, error) {
	isPublished := map[roundrecord.Tip]bool{}
	for index, tip := range previous.tips {
		// A filter hides the remainder of all batches but one.
		if previous.filter == nil && !previous.hasRemainder[index].Load() {
			isPublished[tip] = true
		}
	}
	err := parallel.For(s.ctx, len(tips), func(_, index int) error {
		tips[index] = roundrecord.NewTip(batches[index])
		return nil
	})
	if err != nil {
		return nil, err
	}
	batchIDs := make(idTable, len(tips))
	remaining, err := s.source.scanUncached(s.ctx, tips, s.source.hasIDs, intake.ScanIDs, func(index int, ids []byte) error {
		if !isPublished[tips[index]] {
			batchIDs[index] = slices.Clone(filter.selectNewIDs(tips[index], ids))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return batchIDs, parallel.For(s.ctx, len(remaining), func(_, position int) error {
		index := remaining[position]
		if isPublished[tips[index]] {
			return nil
		}
		ids, err := s.source.getIDs(tips[index])
		batchIDs[index] = filter.selectNewIDs(tips[index], ids)
		return err
	})
}
