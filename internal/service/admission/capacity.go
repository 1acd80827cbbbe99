package admission

import (
	"cmp"
	"math"
	"sort"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/protocol"
)

// This file predicts when the pending rounds are published, and how much memory they take.
// journal/admission-capacity.md has the alternatives.

const (
	// maxHealthyDelay is the predicted time from cutoff to publication that an entry accepts.
	// Four operators that fail in turn make a round take up to three times as long.
	maxHealthyDelay = maxPublicationDelay / 3
	// maxSlowdown limits an observed time in multiples of the predicted one, so that a
	// stalled round of a few rows does not look like a low mixing rate.
	maxSlowdown = 16
	// overdueFactor is the remaining time of an overdue round, in multiples of its delay so far.
	overdueFactor = 2
	// waitingRowsPerMixedRow is how many rows of waiting rounds take the memory of one row of the running round.
	waitingRowsPerMixedRow = 8
)

// mixingSample is the time that some rounds took together. The last of them ended at endTime.
type mixingSample struct {
	rowCount int
	duration time.Duration
	endTime  time.Time
}

// addRound halves the weight of the earlier rounds, so that one small round does not replace them.
func (s mixingSample) addRound(round pendingRound, endTime time.Time) mixingSample {
	duration := endTime.Sub(getLaterTime(s.endTime, round.cutoff))
	return mixingSample{s.rowCount/2 + round.rowCount, s.duration/2 + duration, endTime}
}

// getExcess returns how much longer than rowTime predicts rowCount rows take, as on shared cores or slow links.
// It does not scale the observed excess up, since that may have been a fixed delay.
func (s mixingSample) getExcess(rowCount int, rowTime time.Duration) time.Duration {
	observedRowTime := min(s.duration/time.Duration(max(s.rowCount, 1)), maxSlowdown*rowTime)
	return time.Duration(min(rowCount, s.rowCount)) * max(observedRowTime-rowTime, 0)
}

// pendingRound is an unpublished round with the rows that it has so far.
type pendingRound struct {
	cutoff   time.Time
	rowCount int
}

// forecast is the pending rounds, which are mixed one at a time.
type forecast struct {
	rounds []pendingRound
	// target is the index of the round that a new submission joins.
	target int
	now    time.Time
	// rowTime and maxRowCount are those of Health. No minority can make them worse.
	rowTime     time.Duration
	maxRowCount int
	// published has the published rounds with rows.
	published mixingSample
}

// estimateRunningRound returns the first pending round as a sample. Nothing tells how far
// it has come once it is overdue, so overdueFactor predicts the rest.
func (f forecast) estimateRunningRound() mixingSample {
	running := mixingSample{endTime: f.published.endTime}.addRound(f.rounds[0], f.now)
	expected := time.Duration(running.rowCount)*f.rowTime + f.published.getExcess(running.rowCount, f.rowTime)
	running.duration += overdueFactor * max(running.duration-expected, 0)
	return running
}

func (f forecast) countRows(index, addedCount int) int {
	if index == f.target {
		return f.rounds[index].rowCount + addedCount
	}
	return f.rounds[index].rowCount
}

// isTimely reports whether the target round with addedCount more rows, and each later one, is within maxHealthyDelay.
// Malicious operators can lengthen the observed times. So those count only for a round that waits for an earlier one.
func (f forecast) isTimely(addedCount int, running mixingSample) bool {
	var endTime time.Time
	for index, round := range f.rounds {
		rowCount := f.countRows(index, addedCount)
		if rowCount == 0 {
			continue
		}
		isWaiting, delay := endTime.After(round.cutoff), time.Duration(rowCount)*f.rowTime
		startTime := getLaterTime(getLaterTime(endTime, f.published.endTime), round.cutoff)
		excess := max(f.published.getExcess(rowCount, f.rowTime), running.getExcess(rowCount, f.rowTime))
		if endTime = getLaterTime(startTime.Add(delay+excess), f.now); isWaiting {
			delay = endTime.Sub(round.cutoff)
		}
		if index >= f.target && delay > maxHealthyDelay {
			return false
		}
	}
	return true
}

// fitsMemory reports whether the largest round fits while all others wait, with addedCount more rows in the target.
func (f forecast) fitsMemory(addedCount int) bool {
	largestCount, totalCount := 0, 0
	for index := range f.rounds {
		rowCount := f.countRows(index, addedCount)
		largestCount, totalCount = max(largestCount, rowCount), totalCount+rowCount
	}
	return largestCount+(totalCount-largestCount)/waitingRowsPerMixedRow <= f.maxRowCount
}

// getCapacity returns how many rows may join the target round, and the refusal for those beyond that.
func (f forecast) getCapacity() (capacity int, problem *wire.Problem) {
	running := f.estimateRunningRound()
	capacity = sort.Search(2*protocol.MaxRoundSizeLimit, func(count int) bool {
		return !f.fitsMemory(count+1) || !f.isTimely(count+1, running)
	})
	if f.fitsMemory(capacity + 1) {
		return capacity, problemTooSlow
	}
	return capacity, problemMemoryFull
}

// GetRoundCapacity returns the largest round that an entry accepts without a backlog, for those fields of Health.
func GetRoundCapacity(rowTime time.Duration, maxRowCount int) int {
	capacity, _ := forecast{rounds: make([]pendingRound, 1), rowTime: rowTime, maxRowCount: cmp.Or(maxRowCount, math.MaxInt)}.getCapacity()
	return capacity
}

// getMixingCapacity returns how many new submissions of label the operators can mix in time and within their memory.
func (s *Service) getMixingCapacity(c conditions, label uint64) (capacity int, problem *wire.Problem) {
	firstRound, targetRound := c.window.PublishedRound+1, max(label, c.window.ClosedRound+1)
	f := forecast{
		target: int(targetRound - firstRound), now: c.now, published: *s.publishedSample.Load(),
		rowTime: c.health.RowTime, maxRowCount: cmp.Or(c.health.MaxRowCount, math.MaxInt),
	}
	for round := firstRound; round <= targetRound+1; round++ {
		f.rounds = append(f.rounds, pendingRound{s.config.Network.Cutoff(round), s.index.countRoundRows(round, c.window.ClosedRound)})
	}
	return f.getCapacity()
}

// recordPublication measures the rounds that are published in window and not in previous.
func (s *Service) recordPublication(previous, window intake.Window) {
	var published pendingRound
	for round := previous.PublishedRound + 1; round <= min(window.PublishedRound, previous.ClosedRound); round++ {
		if published.rowCount == 0 {
			published.cutoff = s.config.Network.Cutoff(round)
		}
		published.rowCount += s.index.countRoundRows(round, previous.ClosedRound)
	}
	if published.rowCount > 0 {
		s.publishedSample.Store(new(s.publishedSample.Load().addRound(published, s.config.GetTime())))
	}
}

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
