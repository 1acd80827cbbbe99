package inputset

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// noRow marks a submission that the input set excludes or takes from another batch.
const noRow = -1

// inputSet is an immutable input set. The submissions' bytes stay in its source.
type inputSet struct {
	intake.InputSetBuilt
	source      *batchSource
	ids         []protocol.SubmissionID
	previousIDs []protocol.SubmissionID
	batches     []protocol.BatchHeader
	tips        []protocol.Tip // Of batches.
	// rows[b][i] is the index in ids of submission i of batches[b], or noRow.
	rows [][]int32
	// isCovered[b] is set only if no ID of batches[b] is left for the next round.
	isCovered []bool
}

// buildInputSet needs the ids of previous. Its tips, if known, save reading the
// batches that it has published in full.
func (s *Service) buildInputSet(job intake.BuildInputSet, previous *inputSet) (*inputSet, error) {
	s.reserve.rowCount.Store(0)
	isPublished := make(map[protocol.Tip]bool, len(previous.tips))
	for index, tip := range previous.tips {
		isPublished[tip] = previous.isCovered[index]
	}
	tips, batchIDs, rows := make([]protocol.Tip, len(job.Batches)), make(idTable, len(job.Batches)), make([][]int32, len(job.Batches))
	err := parallel.For(s.ctx, len(job.Batches), func(_, index int) (err error) {
		if tips[index] = job.Batches[index].Tip(); isPublished[tips[index]] {
			return nil
		}
		batchIDs[index], err = s.source.getIDs(tips[index])
		rows[index] = slices.Repeat([]int32{noRow}, len(batchIDs[index])/protocol.SubmissionIDSize)
		return err
	})
	if err != nil {
		return nil, err
	}
	candidates, locations, err := batchIDs.sortIDs(s.ctx, job.Round, s.reserve)
	if err != nil {
		return nil, err
	}
	ids := job.Configuration.SelectInputSet(job.Round, candidates, previous.ids)

	// ids is a subsequence of the sorted candidates. Submissions with one ID have one
	// ciphertext and are all valid, so the first fills the row.
	row, isCovered := 0, slices.Repeat([]bool{true}, len(tips))
	for _, location := range locations {
		if id := batchIDs.getID(location); row < len(ids) && id == ids[row] {
			rows[location.batch][location.index] = int32(row)
			row++
		} else if row == 0 || id != ids[row-1] {
			isCovered[location.batch] = false
		}
	}
	if row != len(ids) {
		return nil, fmt.Errorf("located %d of the %d inputs of round %d", row, len(ids), job.Round)
	}
	built := job.NewResult(ids, protocol.ComputeIDRoot(ids))
	return &inputSet{built, s.source, ids, previous.ids, job.Batches, tips, rows, isCovered}, nil
}

// gatherRows fills destination with consecutive rows from firstRow on. getRow
// selects rowSize bytes of a submission.
func (s *inputSet) gatherRows(ctx context.Context, destination []byte, firstRow, rowSize int, getRow func(*protocol.Submission) []byte) error {
	endRow := firstRow + len(destination)/rowSize
	isInRange := func(row int32) bool { return firstRow <= int(row) && int(row) < endRow }
	var tips []protocol.Tip
	rowsByTip := make(map[protocol.Tip][]int32, len(s.tips))
	for index, tip := range s.tips {
		if slices.ContainsFunc(s.rows[index], isInRange) {
			tips, rowsByTip[tip] = append(tips, tip), s.rows[index]
		}
	}
	var foundCount atomic.Int64
	err := s.source.visitBodies(ctx, tips, s.Round, func(tip protocol.Tip, body []byte) error {
		rows := rowsByTip[tip]
		if len(body) != len(rows)*protocol.SubmissionSize {
			return fmt.Errorf("batch %s has %d bytes for %d IDs", tip.Hash, len(body), len(rows))
		}
		for i, row := range rows {
			if isInRange(row) {
				submission := (*protocol.Submission)(body[i*protocol.SubmissionSize:])
				copy(destination[(int(row)-firstRow)*rowSize:], getRow(submission))
			}
		}
		foundCount.Add(1)
		return nil
	})
	if err == nil && int(foundCount.Load()) != len(tips) {
		return fmt.Errorf("the store has %d of %d batches of round %d", foundCount.Load(), len(tips), s.Round)
	}
	return err
}
