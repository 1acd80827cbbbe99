package admission

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/testing/knownbug"
	"petrel.example/petrel/protocol"
)

// overload is a network that mixes one round at a time, and is offered loadFactor times what it can mix.
type overload struct {
	roundDuration, predictedRowTime, actualRowTime time.Duration
	loadFactor                                     float64
	maxRowCount                                    int
}

// run returns the longest time from a cutoff to its publication, the fraction of the time
// spent mixing, and the peak memory in rows of a running round.
func (o overload) run(roundCount int) (maxDelay time.Duration, busyFraction float64, peakRowCount int) {
	const stepsPerRound = 24
	start, step := time.Unix(1<<30, 0), o.roundDuration/stepsPerRound
	f := forecast{rounds: []pendingRound{{cutoff: start.Add(o.roundDuration)}}, rowTime: o.predictedRowTime, maxRowCount: o.maxRowCount}
	var busyTime time.Duration
	for f.now = start; f.now.Before(start.Add(time.Duration(roundCount)*o.roundDuration)) || len(f.rounds) > 1; f.now = f.now.Add(step) {
		if last := f.rounds[len(f.rounds)-1]; !f.now.Before(last.cutoff) {
			f.rounds = append(f.rounds, pendingRound{cutoff: last.cutoff.Add(o.roundDuration)})
		}
		for len(f.rounds) > 1 {
			head := f.rounds[0]
			startTime, duration := getLaterTime(f.published.endTime, head.cutoff), time.Duration(head.rowCount)*o.actualRowTime
			if startTime.Add(duration).After(f.now) {
				break
			}
			if f.rounds = f.rounds[1:]; head.rowCount > 0 {
				f.published = f.published.addRound(head, startTime.Add(duration))
				maxDelay, busyTime = max(maxDelay, f.published.endTime.Sub(head.cutoff)), busyTime+duration
			}
		}
		if f.target = len(f.rounds) - 1; f.now.Sub(start) < time.Duration(roundCount)*o.roundDuration {
			capacity, _ := f.getCapacity()
			f.rounds[f.target].rowCount += min(capacity, int(o.loadFactor*float64(step)/float64(o.actualRowTime)))
		}
		for running := range f.rounds {
			rowCount := f.rounds[running].rowCount
			for _, waiting := range f.rounds[running+1:] {
				rowCount += waiting.rowCount / waitingRowsPerMixedRow
			}
			peakRowCount = max(peakRowCount, rowCount)
		}
	}
	return maxDelay, busyTime.Seconds() / f.published.endTime.Sub(start.Add(o.roundDuration)).Seconds(), peakRowCount
}

// The self-test predicts up to eight times too little, as when operators share their cores.
func TestOverloadMeetsTheDeadlineAndKeepsMixing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var worstDelay time.Duration
	defer func() { t.Logf("the slowest round took %v", worstDelay) }()
	for range 200 {
		o := overload{roundDuration: time.Duration(2+random.IntN(11)) * time.Second, loadFactor: 1.5 + 2*random.Float64(), maxRowCount: math.MaxInt}
		o.predictedRowTime = time.Duration(5+random.IntN(100)) * time.Microsecond
		o.actualRowTime = time.Duration((0.8 + 7.2*random.Float64()) * float64(o.predictedRowTime))
		maxDelay, busyFraction, _ := o.run(60)
		if worstDelay = max(worstDelay, maxDelay); maxDelay > maxPublicationDelay*2/3 || busyFraction < 0.95 {
			t.Errorf("%+v: a round took %v, and the busy fraction is %.2f", o, maxDelay, busyFraction)
		}
	}
}

// Requests can leave the mix almost no CPU time. Rounds of 1,500 rows then took about 18 s.
func TestBacklogOfSmallSlowRoundsMeetsTheDeadline(t *testing.T) {
	o := overload{10 * time.Second, 85 * time.Microsecond, 12 * time.Millisecond, 1.8, math.MaxInt}
	var violation error
	if maxDelay, _, _ := o.run(30); maxDelay > maxPublicationDelay {
		violation = fmt.Errorf("an admitted round took %v", maxDelay)
	}
	knownbug.ExpectFailure(t, "slow-rounds-evade-capacity", "an admitted round took", violation)
}

func TestCorrectRowTimeLeavesSlackForFourFailures(t *testing.T) {
	for _, roundDuration := range []time.Duration{12 * time.Second, time.Minute, 10 * time.Minute} {
		o := overload{roundDuration, 10 * time.Microsecond, 10 * time.Microsecond, 10, math.MaxInt}
		if maxDelay, _, _ := o.run(20); maxDelay > maxHealthyDelay || maxDelay < maxHealthyDelay*9/10 {
			t.Errorf("%+v: the slowest round took %v, expected nearly %v", o, maxDelay, maxHealthyDelay)
		}
	}
}

func TestLoadBelowTheMixingRateIsNotRefused(t *testing.T) {
	for _, slowdown := range []time.Duration{1, 4, 30} {
		o := overload{12 * time.Second, 20 * time.Microsecond, slowdown * 20 * time.Microsecond, 0.9, math.MaxInt}
		if _, busyFraction, _ := o.run(20); busyFraction < 0.899 {
			t.Errorf("%+v: the busy fraction is %.3f, expected the whole load", o, busyFraction)
		}
	}
}

func TestBacklogStaysWithinTheMemory(t *testing.T) {
	o := overload{10 * time.Second, 100 * time.Microsecond, 250 * time.Microsecond, 2, 87_381}
	if _, busyFraction, peakRowCount := o.run(20); peakRowCount > o.maxRowCount || busyFraction < 0.95 {
		t.Errorf("the peak is %d rows of %d, and the busy fraction is %.2f", peakRowCount, o.maxRowCount, busyFraction)
	}
}

// Malicious operators can delay any round to its deadline, also one that is still running.
func TestDelayedRoundsDoNotLowerTheCapacityOfLaterOnes(t *testing.T) {
	const rowTime, roundDuration = 10 * time.Microsecond, 10 * time.Minute
	cutoff := time.Unix(1<<30, 0)
	for _, rowCount := range []int{1, 400, 60_000, 6_000_000} {
		f := forecast{
			rounds: []pendingRound{{cutoff, rowCount}, {cutoff.Add(roundDuration), 0}}, target: 1,
			now: cutoff.Add(maxPublicationDelay), rowTime: rowTime, maxRowCount: math.MaxInt,
			published: mixingSample{rowCount, maxPublicationDelay, cutoff.Add(maxPublicationDelay - roundDuration)},
		}
		if capacity, _ := f.getCapacity(); capacity != int(maxHealthyDelay/rowTime) {
			t.Errorf("after delayed rounds of %d rows, the capacity is %d", rowCount, capacity)
		}
	}
}

func (c *cluster) closeRound(round uint64) {
	c.elapsed.Store(int64(c.network.Cutoff(round).Sub(c.network.GenesisTime)))
	for operator := 1; operator < len(c.nodes); operator++ {
		c.getNode(operator).runStep(func(m *intake.Machine) { m.StopAcks(round) })
	}
}

func TestEntryRefusesBeyondTheMixingRateUntilTheBacklogEnds(t *testing.T) {
	c := newCluster(t, 3, func(proposal *protocol.NetworkProposal) { proposal.RoundDuration = 20 * time.Second })
	entry := c.getNode(1)
	entry.health.Store(&Health{HasQuorum: true, RowTime: 10 * time.Second})
	first, second := c.network.GenerateSubmissions(1, 7), c.network.GenerateSubmissions(2, 6)
	c.checkSubmit(1, codeReceipt, first[:6]...)
	c.checkSubmit(1, wire.CodeOverloaded, first[6])
	c.checkSubmit(1, codeReceipt, first[0])

	// Round 1 ends 40 s after the cutoff of round 2.
	c.closeRound(1)
	c.checkSubmit(1, codeReceipt, second[:2]...)
	c.checkSubmit(1, wire.CodeOverloaded, second[2], first[6])
	if count := entry.CountSubmissions(2); count != 2 {
		t.Errorf("label 2 has %d submissions, expected no refused one", count)
	}
	if capacity, problem := entry.GetOpenCapacity(); capacity != 0 || problem.Reason != wire.ReasonMixingRate {
		t.Errorf("the open round can take %d, with the refusal %+v", capacity, problem)
	}
	entry.runStep(func(m *intake.Machine) { m.Forget(1) })
	c.checkSubmit(1, codeReceipt, second...)
}

// A malicious entry ignores the capacity. Its quota bounds the excess, which honest entries then count.
func TestMaliciousEntryExceedsTheCapacityByItsQuotaAtMost(t *testing.T) {
	const capacity, maxRoundSize = 6, 20
	c := newCluster(t, 3, func(proposal *protocol.NetworkProposal) { proposal.MaxRoundSize = maxRoundSize })
	for _, honest := range []int{1, 2} {
		c.getNode(honest).health.Store(&Health{HasQuorum: true, RowTime: maxHealthyDelay / capacity})
	}
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(1, capacity)...)
	batch := c.network.NewBatch(3, c.network.GenerateSubmissions(1, 1))
	for range 2 * maxRoundSize {
		c.getNode(1).ReceiveFrame(3, encodeFrame(batch))
		batch = c.network.NewChildBatch(batch, c.network.GenerateSubmissions(1, 1))
	}
	// The frames of one sender are processed in order.
	marker := c.network.NewBatch(2, c.network.GenerateSubmissions(2, 1))
	c.getNode(1).ReceiveFrame(3, encodeFrame(marker))
	c.waitUntil("the last frame is stored", func() bool { return c.getNode(1).IsPending(marker.IDs[0]) })
	if count := c.countBatched(1, 1); count != capacity+maxRoundSize {
		t.Errorf("the seal would have %d submissions, expected %d", count, capacity+maxRoundSize)
	}
}
