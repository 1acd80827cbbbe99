package inputset

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// This file computes each round's shuffle.InputSum while its batches arrive. The sum is
// optional: without it, or if it covers other rows, the verifier reads all ten columns.

var errNoSum = errors.New("too few rows of the input set were summed during intake")

// labelSum is the sum of batches of one label. It skips copies of a submission.
type labelSum struct {
	// intakeSums.mutex guards these.
	pending         []intake.IndexBatch
	pendingRowCount int

	mutex  sync.Mutex // Held while rows are summed.
	summer *shuffle.InputSummer
	summed []summedBatch
	// idPrefixes has those of all rows so far. A collision only leaves a row to listCorrections.
	idPrefixes map[[8]byte]bool
}

// summedBatch is a batch whose submissions are in a labelSum, except where isCopy is set.
type summedBatch struct {
	intake.IndexBatch
	isCopy []bool
}

// intakeSums holds the sum of each label until its round takes it.
type intakeSums struct {
	mutex   sync.Mutex
	byLabel map[uint64]*labelSum
	// takenLabel is the last label that gets no more rows.
	takenLabel uint64
	// ready receives each label with enough pending rows for an efficient sum.
	ready chan *labelSum
}

func newIntakeSums() *intakeSums {
	return &intakeSums{byLabel: map[uint64]*labelSum{}, ready: make(chan *labelSum, 1)}
}

func (s *intakeSums) addBatch(job intake.IndexBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	label := job.Header.Label
	if label <= s.takenLabel {
		return
	} else if s.byLabel[label] == nil {
		s.byLabel[label] = &labelSum{summer: shuffle.NewInputSummer(), idPrefixes: map[[8]byte]bool{}}
	}
	sum := s.byLabel[label]
	sum.pending = append(sum.pending, intake.IndexBatch{Header: job.Header, IDs: job.IDs, Body: job.Body})
	if sum.pendingRowCount += job.Header.Count; sum.pendingRowCount >= shuffle.InputSumRowCount {
		select {
		case s.ready <- sum:
		default:
		}
	}
}

// sumPending sums the batches of ready labels until ctx is done.
func (s *intakeSums) sumPending(ctx context.Context) {
	for {
		select {
		case sum := <-s.ready:
			s.sumBatches(parallel.WithNiceness(ctx, parallel.BackgroundNiceness), sum)
		case <-ctx.Done():
			return
		}
	}
}

func (s *intakeSums) sumBatches(ctx context.Context, sum *labelSum) {
	sum.mutex.Lock()
	defer sum.mutex.Unlock()
	s.mutex.Lock()
	batches := sum.pending
	sum.pending, sum.pendingRowCount = nil, 0
	s.mutex.Unlock()
	var terms []shuffle.InputTerm
	summed := make([]summedBatch, len(batches))
	for i, batch := range batches {
		summed[i] = summedBatch{batch, make([]bool, batch.Header.Count)}
		for index := range batch.Header.Count {
			term := summed[i].newTerm(index)
			prefix := [8]byte(term.Key[:])
			if summed[i].isCopy[index] = sum.idPrefixes[prefix]; !summed[i].isCopy[index] {
				terms, sum.idPrefixes[prefix] = append(terms, term), true
			}
		}
	}
	if sum.summer.AddTerms(ctx, terms) == nil {
		sum.summed = append(sum.summed, summed...)
	}
}

func (b *summedBatch) getID(index int) protocol.SubmissionID {
	return idTable{b.IDs}.getID(idLocation{index: int32(index)})
}

func (b *summedBatch) newTerm(index int) shuffle.InputTerm {
	return shuffle.InputTerm{Key: b.getID(index).Hash, Row: getSubmission(b.Body, index).Ciphertext()}
}

// dropSumsAfter releases the bodies that the sums of later labels than lastLabel refer to. A new sum has new weights.
func (s *intakeSums) dropSumsAfter(lastLabel uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.byLabel, func(label uint64, _ *labelSum) bool { return label > lastLabel })
}

// takeSum drops the sums of the labels up to label, and returns that of label or nil.
func (s *intakeSums) takeSum(label uint64) *labelSum {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sum := s.byLabel[label]
	if sum != nil {
		sum.pending = nil
	}
	s.takenLabel = max(s.takenLabel, label)
	maps.DeleteFunc(s.byLabel, func(other uint64, _ *labelSum) bool { return other <= label })
	return sum
}

// TakeSum completes the sum of the round's label to that of l. It succeeds at most once for each round.
func (l *List) TakeSum(ctx context.Context) (data shuffle.InputSumData, err error) {
	set := l.set
	sum := set.sums.takeSum(set.Round)
	if sum == nil || set.filter != nil {
		return data, errNoSum
	}
	sum.mutex.Lock()
	defer sum.mutex.Unlock()
	corrections := l.listCorrections(sum.summed)
	// Summing a row costs about as much as it saves the verifier.
	if len(corrections) > max(set.Count/2, shuffle.InputSumRowCount) {
		return data, errNoSum
	}
	if err := sum.summer.AddTerms(ctx, corrections); err != nil {
		return data, err
	}
	return sum.summer.Export(), nil
}

// GetKey returns the key from which the weight of row is derived.
func (l *List) GetKey(row int) [32]byte { return l.set.ids[row].Hash }

// listCorrections returns the terms that turn the sum of the batches summed into that of l.
// No weight of a row of l occurs in both.
func (l *List) listCorrections(summed []summedBatch) (terms []shuffle.InputTerm) {
	rowsByTip := make(map[roundrecord.Tip][]int32, len(l.set.tips))
	for index, tip := range l.set.tips {
		rowsByTip[tip] = l.set.rows[index]
	}
	isSummed := make([]bool, l.set.Count)
	for _, batch := range summed {
		rows := rowsByTip[roundrecord.NewTip(batch.Header)]
		for index, isCopy := range batch.isCopy {
			if isCopy {
				continue
			}
			if index < len(rows) && rows[index] != noRow {
				isSummed[rows[index]] = true
			} else if row, isInput := slices.BinarySearchFunc(l.set.ids, batch.getID(index), protocol.SubmissionID.Compare); isInput {
				isSummed[row] = true // The set takes this submission from another batch.
			} else {
				terms = append(terms, batch.newTerm(index))
				terms[len(terms)-1].IsSubtracted = true
			}
		}
	}
	for row, id := range l.set.ids {
		if !isSummed[row] {
			terms = append(terms, shuffle.InputTerm{Key: id.Hash, Row: l.getRow(row).Ciphertext()})
		}
	}
	return terms
}
