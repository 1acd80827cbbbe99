package loadgen

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"petrel.example/petrel/protocol"
)

// MaxBatchSize is the most submissions that package client sends in one request.
const MaxBatchSize = 512

const maxLookupRate = 1_000_000

// Workload is the load that one generator sends in each round.
type Workload struct {
	// BaseRate is the number of submissions a second before the burst.
	BaseRate float64
	// BurstRate is the number of submissions a second during the burst.
	BurstRate     float64
	BurstDuration time.Duration
	// CutoffMargin is the time from the end of the burst to the cutoff.
	CutoffMargin time.Duration
	// BatchSize is the number of submissions in a request. At 1, requests go to the
	// endpoint for single submissions.
	BatchSize int
	// BusyEntries are the first choice of the fraction BusyShare of the requests.
	// The other requests start at any operator.
	BusyEntries []int
	BusyShare   float64
	// CopyShare is the fraction of the requests that also go to a random second entry.
	CopyShare float64
	// IsSingleAttempt sends each request to its entry once, without failover, hedging or
	// retries, so that the offered rate stays as given under overload.
	IsSingleAttempt bool
	// WarmConnectionCount is the number of connections that are opened before each burst, as a load balancer has them.
	// It is 0 by default, because the start of a burst is then part of the measurement: see journal/load-generator.md.
	WarmConnectionCount int
	// LookupRate is the number of lookups a second, from the opening of the first round until
	// BurstDuration after the publication of the last. They are spread over the entries like requests.
	LookupRate float64
}

// NewDefaultWorkload returns 60,000 submissions in the last 20 seconds of each
// round, mostly at two entries.
func NewDefaultWorkload() Workload {
	return Workload{
		BurstRate: 3000, BurstDuration: 20 * time.Second, CutoffMargin: 500 * time.Millisecond,
		BatchSize: 1, BusyEntries: []int{1, 2}, BusyShare: 0.8,
	}
}

// Validate checks that the workload fits network.
func (w Workload) Validate(network *protocol.Network) error {
	isFraction := func(value float64) bool { return value >= 0 && value <= 1 }
	switch {
	case !(w.BaseRate >= 0 && w.BurstRate >= 0 && w.LookupRate >= 0) || w.BurstDuration < 0 || w.CutoffMargin < 0:
		return errors.New("rates and durations must not be negative")
	case w.BurstDuration > network.RoundDuration-w.CutoffMargin:
		return fmt.Errorf("burst duration %v plus cutoff margin %v exceeds the round duration %v", w.BurstDuration, w.CutoffMargin, network.RoundDuration)
	case !(w.BaseRate*network.RoundDuration.Seconds()+w.BurstRate*w.BurstDuration.Seconds() <= protocol.MaxRoundSizeLimit):
		return fmt.Errorf("the rates exceed %d submissions a round", protocol.MaxRoundSizeLimit)
	case w.WarmConnectionCount < 0 || w.WarmConnectionCount > maxRunningRequests:
		return fmt.Errorf("warm connection count %d is outside 0 to %d", w.WarmConnectionCount, maxRunningRequests)
	case w.LookupRate > maxLookupRate:
		return fmt.Errorf("lookup rate %v exceeds %d", w.LookupRate, maxLookupRate)
	case w.BatchSize < 1 || w.BatchSize > MaxBatchSize:
		return fmt.Errorf("batch size %d is outside 1 to %d", w.BatchSize, MaxBatchSize)
	case !isFraction(w.BusyShare) || !isFraction(w.CopyShare):
		return fmt.Errorf("busy share %v or copy share %v is outside 0 to 1", w.BusyShare, w.CopyShare)
	case slices.ContainsFunc(w.BusyEntries, func(entry int) bool { return entry < 1 || entry > network.OperatorCount() }):
		return fmt.Errorf("busy entries %v are not all from 1 to %d", w.BusyEntries, network.OperatorCount())
	}
	return nil
}

// scheduledRequest is one request of a round's schedule.
type scheduledRequest struct {
	offset    time.Duration // From the opening of the round.
	count     uint16
	entry     uint16
	copyEntry uint16 // 0 if no copy is sent.
}

// drawSchedule returns a round's requests in time order. Each phase has exactly
// rate × duration submissions at uniformly random times, which is a Poisson
// process conditioned on its count.
func (w Workload) drawSchedule(network *protocol.Network, random *rand.Rand) (schedule []scheduledRequest) {
	drawPhase := func(start, duration time.Duration, rate float64) {
		for remaining := int(math.Round(rate * duration.Seconds())); remaining > 0; remaining -= w.BatchSize {
			request := scheduledRequest{
				offset: start + time.Duration(random.Int64N(int64(duration))),
				count:  uint16(min(remaining, w.BatchSize)),
				entry:  w.drawEntry(network, random),
			}
			if random.Float64() < w.CopyShare {
				request.copyEntry = uint16(1 + random.IntN(network.OperatorCount()))
			}
			schedule = append(schedule, request)
		}
	}
	burstStart := network.RoundDuration - w.CutoffMargin - w.BurstDuration
	drawPhase(0, burstStart, w.BaseRate)
	drawPhase(burstStart, w.BurstDuration, w.BurstRate)
	slices.SortFunc(schedule, func(a, b scheduledRequest) int { return int(a.offset - b.offset) })
	return schedule
}

func (w Workload) drawEntry(network *protocol.Network, random *rand.Rand) uint16 {
	entry := 1 + random.IntN(network.OperatorCount())
	if len(w.BusyEntries) > 0 && random.Float64() < w.BusyShare {
		entry = w.BusyEntries[random.IntN(len(w.BusyEntries))]
	}
	return uint16(entry)
}

func countScheduled(schedule []scheduledRequest) (count int) {
	for _, request := range schedule {
		count += int(request.count)
	}
	return count
}
