package link

import (
	"slices"
	"time"
)

// Capacities are in bytes a second. journal/link-scheduler.md has the reasons for these values.
const (
	initialCapacity = 125e6
	minCapacity     = 1e6

	sampleInterval = 50 * time.Millisecond
	// A delivery rate is measured over rateIntervalCount sample intervals, since acknowledgements arrive in bursts.
	rateIntervalCount = 4
	// The capacity is the highest delivery rate during the last cycleLength saturated samples.
	cycleLength = 32
	// In the first probeLength samples of each cycle, the rate of admission is probeGain times the
	// capacity, which finds out whether the link can do more. In the others, drainGain empties the router's queue.
	probeLength = 5
	probeGain   = 1.25
	drainGain   = 0.95
	// A queue delay above maxQueueDelay lowers the gain further, so as to end within drainDuration.
	maxQueueDelay = 50 * time.Millisecond
	drainDuration = 2 * time.Second
	// A capacity that has grown by minGrowthFactor within probeLength saturated samples may be far too
	// low, so growthGain applies.
	minGrowthFactor = 1.15
	growthGain      = 2
)

// sample is the state of the link at one time.
type sample struct {
	time          time.Time
	deliveredSize int64
	queueDelay    time.Duration
	// isSaturated says that more was waiting to be sent than the scheduler or the link would take.
	isSaturated bool
}

// capacityEstimator is a maximum filter over delivery rates. Any rate can raise the estimate,
// but old rates expire only while the link is saturated, so idle time does not lower it.
type capacityEstimator struct {
	samples        []sample // The last rateIntervalCount+1.
	saturatedCount int
	// maxRates and capacities are indexed by saturatedCount modulo their length.
	maxRates   [cycleLength]float64
	capacities [probeLength]float64
}

func newCapacityEstimator() *capacityEstimator {
	// The initial capacity is no measurement, so it expires early.
	e := &capacityEstimator{maxRates: [cycleLength]float64{cycleLength / 2: initialCapacity}}
	for i := range e.capacities {
		e.capacities[i] = initialCapacity
	}
	return e
}

// addSample returns the rate of admission until the next sample.
func (e *capacityEstimator) addSample(next sample) float64 {
	e.samples = append(e.samples[max(len(e.samples)-rateIntervalCount, 0):], next)
	if next.isSaturated {
		e.capacities[e.saturatedCount%probeLength] = e.getCapacity()
		e.saturatedCount++
		e.maxRates[e.saturatedCount%cycleLength] = 0
	}
	phase := e.saturatedCount % cycleLength
	if first := e.samples[0]; len(e.samples) > rateIntervalCount {
		e.maxRates[phase] = max(e.maxRates[phase], float64(next.deliveredSize-first.deliveredSize)/next.time.Sub(first.time).Seconds())
	}
	switch capacity := e.getCapacity(); {
	case capacity > minGrowthFactor*e.capacities[e.saturatedCount%probeLength]:
		return growthGain * capacity
	case phase < probeLength:
		return probeGain * capacity
	default:
		return (drainGain - min(max(float64(next.queueDelay-maxQueueDelay)/float64(drainDuration), 0), drainGain/2)) * capacity
	}
}

func (e *capacityEstimator) getCapacity() float64 { return max(slices.Max(e.maxRates[:]), minCapacity) }
