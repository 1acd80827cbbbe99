package inputrows

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/platform/parallel"
)

// This file computes a range's shuffle.InputSum while its chunks arrive. The sum is optional: without it,
// the verifier reads all ten columns. Each worker draws its own weights, and uses them only for its own rows.

var errNoSum = errors.New("too few rows of the input set were summed during intake")

// labelSum is the sum of chunks of one label. It skips copies of a submission.
type labelSum struct {
	// intakeSums.mutex guards these.
	pending         []chunk
	pendingRowCount int

	mutex  sync.Mutex // Held while rows are summed.
	summer *shuffle.InputSummer
	summed []summedChunk
	// idPrefixes has those of all rows so far. A collision only leaves a row to listCorrections.
	idPrefixes map[[8]byte]bool
}

// summedChunk is a chunk whose submissions are in a labelSum, except where isCopy is set.
type summedChunk struct {
	chunk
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

func (s *intakeSums) addChunks(chunks []chunk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, added := range chunks {
		if added.Label <= s.takenLabel {
			continue
		} else if s.byLabel[added.Label] == nil {
			s.byLabel[added.Label] = &labelSum{summer: shuffle.NewInputSummer(), idPrefixes: map[[8]byte]bool{}}
		}
		sum := s.byLabel[added.Label]
		sum.pending = append(sum.pending, added)
		sum.pendingRowCount += added.Rows.countRows()
	}
	for _, sum := range s.byLabel {
		if sum.pendingRowCount >= shuffle.InputSumRowCount {
			select {
			case s.ready <- sum:
			default:
			}
		}
	}
}

// sumPending sums the chunks of ready labels until ctx is done.
func (s *intakeSums) sumPending(ctx context.Context) {
	for {
		select {
		case sum := <-s.ready:
			s.sumChunks(parallel.WithNiceness(ctx, parallel.BackgroundNiceness), sum)
		case <-ctx.Done():
			return
		}
	}
}

func (s *intakeSums) sumChunks(ctx context.Context, sum *labelSum) {
	sum.mutex.Lock()
	defer sum.mutex.Unlock()
	s.mutex.Lock()
	chunks := sum.pending
	sum.pending, sum.pendingRowCount = nil, 0
	s.mutex.Unlock()
	var terms []shuffle.InputTerm
	summed := make([]summedChunk, len(chunks))
	for i, pending := range chunks {
		summed[i] = summedChunk{pending, make([]bool, pending.Rows.countRows())}
		for index := range summed[i].isCopy {
			term := pending.Rows.newTerm(index)
			prefix := [8]byte(term.Key[:])
			if summed[i].isCopy[index] = sum.idPrefixes[prefix]; !summed[i].isCopy[index] {
				terms, sum.idPrefixes[prefix] = append(terms, term), true
			}
		}
	}
	if len(terms) > 0 && sum.summer.AddTerms(ctx, terms) == nil {
		sum.summed = append(sum.summed, summed...)
	}
}

func (r rows) newTerm(index int) shuffle.InputTerm {
	return shuffle.InputTerm{Key: r.getKey(index), Row: r.getSubmission(index).Ciphertext()}
}

// dropSumsAfter releases the chunks that the sums of later labels than lastLabel refer to. A new sum has new weights.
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
func (l *List) TakeSum(ctx context.Context) (*shuffle.InputSum, error) {
	sum := l.sums.takeSum(l.round)
	if sum == nil {
		return nil, errNoSum
	}
	sum.mutex.Lock()
	defer sum.mutex.Unlock()
	corrections := l.listCorrections(sum.summed)
	// Summing a row costs about as much as it saves the verifier. Without one range's sum, no range saves anything.
	if len(corrections) > max(l.roundRowCount/2, shuffle.InputSumRowCount) {
		return nil, errNoSum
	}
	if err := sum.summer.AddTerms(ctx, corrections); err != nil {
		return nil, err
	}
	// The sum outlives the list, and so keeps none of its bodies.
	ids, positions, numbering := make([][]byte, len(l.chunks)), l.positions, l.numbering
	for index, kept := range l.chunks {
		ids[index] = kept.IDs
	}
	return shuffle.NewInputSum(sum.summer.Export(), func(row int) [32]byte {
		position, _ := numbering.FindPosition(row)
		return rows{IDs: ids[positions[position].chunk]}.getKey(int(positions[position].index))
	})
}

// listCorrections returns the terms that turn the sum of the chunks summed into that of l.
// No weight of a row of l occurs in both.
func (l *List) listCorrections(summed []summedChunk) (terms []shuffle.InputTerm) {
	// isOpen[id][i] is set while a summed submission has not been found in l.
	isOpen := make(map[chunkID][]bool, len(summed))
	for _, added := range summed {
		if isOpen[added.ID] == nil { // After an eviction, a chunk can come again.
			isOpen[added.ID] = make([]bool, len(added.isCopy))
		}
		for index, isCopy := range added.isCopy {
			isOpen[added.ID][index] = isOpen[added.ID][index] || !isCopy
		}
	}
	isOpenByChunk := make([][]bool, len(l.chunks))
	for index, id := range l.chunkIDs {
		isOpenByChunk[index] = isOpen[id]
	}
	isSummed := make([]bool, len(l.positions))
	for position, source := range l.positions {
		if flags := isOpenByChunk[source.chunk]; flags != nil && flags[source.index] {
			flags[source.index], isSummed[position] = false, true
		}
	}
	compareID := func(source rowPosition, id []byte) int {
		return bytes.Compare(l.chunks[source.chunk].getID(int(source.index)), id)
	}
	for _, added := range summed {
		for index, isLeft := range isOpen[added.ID] {
			if !isLeft || added.isCopy[index] {
				continue
			}
			if position, isOwn := slices.BinarySearchFunc(l.positions, added.Rows.getID(index), compareID); isOwn {
				isSummed[position] = true // The set takes this submission from another batch.
			} else {
				terms = append(terms, added.Rows.newTerm(index))
				terms[len(terms)-1].IsSubtracted = true
			}
		}
	}
	for position, source := range l.positions {
		if !isSummed[position] {
			terms = append(terms, l.chunks[source.chunk].newTerm(int(source.index)))
		}
	}
	return terms
}
