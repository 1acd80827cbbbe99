package congestion

import (
	"slices"
	"time"
)

// Capacities are in bytes a second. journal/link-scheduler.md has the reasons for these values.
const (
	// InitialCapacity is assumed until the link has been busy.
	InitialCapacity = 125e6
	minCapacity     = 1e6

	// SampleInterval is the time between two measurements of a link that is in use.
	SampleInterval = 50 * time.Millisecond
	// busyDelay is the queue delay above which the link counts as busy.
	busyDelay = 25 * time.Millisecond
	// A delivery rate is measured over a duration in this range, since acknowledgements arrive in bursts.
	minRateDuration = 150 * time.Millisecond
	maxRateDuration = time.Second
	// A busy period that delivers less than minBusySize bytes is due to other traffic.
	minBusySize = 512 << 10
	// The capacity is the upper quartile of the last busyRateCount delivery rates of a busy link.
	// Most errors lower a rate: a lost packet holds back the acknowledgement of all later ones.
	busyRateCount = 48
	// A rate that exceeds all of those by minUpgradeFactor, after the capacity has grown as much, replaces them.
	minUpgradeFactor = 1.25
	// So does the rate of a link that drops packets, if the capacity exceeds it by minDowngradeFactor.
	minDowngradeFactor = 3

	// The rate of admission is a gain times the capacity. On a busy link the gain is at most
	// drainGain less the loss, and low enough to empty the router's queue within drainDuration.
	drainGain     = 0.95
	drainDuration = time.Second
	// While writes wait and the router has no queue, the nth sample multiplies the gain by 1 + n·gainStep.
	gainStep = 0.003
	minGain  = 0.5
	maxGain  = 2
	// These replace drainGain and gainStep while the link needs headroom.
	headroomGain     = 0.7
	headroomGainStep = gainStep / 5
)

// sample is the state of the outgoing link at one time.
type sample struct {
	time          time.Time
	deliveredSize int64
	queueDelay    time.Duration
	lossFraction  float64 // 0 unless the paths to most peers are lossy.
	// isLimited says that a write has waited for the rate of admission since the last sample.
	isLimited bool
	// needsHeadroom says that a lost packet costs more than unused capacity.
	needsHeadroom bool
	isStolen      bool  // The host takes over maxMeasurableSteal of the CPU time.
	backlogSize   int64 // Unacknowledged by all peers, if each had the backlog that most have.
}

// capacityEstimator measures a link by what it delivers while its router has a queue. Idle
// time and slow receivers make no such queue, so they cannot lower the estimate.
type capacityEstimator struct {
	samples   []sample  // Of the last maxRateDuration.
	busySince time.Time // Zero unless the link is busy.
	busyRates []float64 // The last busyRateCount.
	capacity  float64
	gain      float64
	stepCount int // The samples that have raised gain since the link was last busy.
	// isDraining says that TCP still holds the backlog from before the capacity fell.
	isDraining bool
}

func newCapacityEstimator() *capacityEstimator {
	// The first three rates cannot outweigh the initial one.
	return &capacityEstimator{busyRates: []float64{InitialCapacity}, capacity: InitialCapacity, gain: 1}
}

// addSample returns the rate of admission until the next sample.
func (e *capacityEstimator) addSample(next sample) float64 {
	e.samples = append(slices.DeleteFunc(e.samples, func(old sample) bool { return next.time.Sub(old.time) > maxRateDuration }), next)
	e.isDraining = e.isDraining && isBacklog(next.backlogSize, e.capacity)
	busyGain, step := drainGain, gainStep
	if next.needsHeadroom {
		busyGain, step = headroomGain, headroomGainStep
	}
	if next.queueDelay > busyDelay {
		// A packet that has waited for some time proves that the link was sending for as long.
		if start := next.time.Add(-next.queueDelay); e.busySince.IsZero() || start.Before(e.busySince) {
			e.busySince = start
		}
		// Loss that the host does not explain still shows a slower link.
		if rate, isKnown := e.measureRate(e.busySince); isKnown && (!next.isStolen || next.lossFraction > 0) {
			if next.lossFraction > 0 && rate*minDowngradeFactor < e.capacity {
				e.busyRates, e.isDraining = nil, true
			}
			e.addBusyRate(rate)
		}
		e.gain, e.stepCount = max(min(e.gain, busyGain-next.lossFraction), minGain), 0
		return e.capacity * max(e.gain-float64(next.queueDelay-busyDelay)/float64(drainDuration), minGain)
	}
	if e.busySince = (time.Time{}); next.isLimited && (next.queueDelay < busyDelay/2 || e.gain < 1) {
		e.stepCount++
		rate := e.capacity * min(e.gain*(1+step*float64(e.stepCount)), maxGain)
		if delivered, isKnown := e.measureRate(next.time.Add(-2 * minRateDuration)); isKnown {
			e.capacity = max(e.capacity, min(delivered, rate))
		}
		e.gain = rate / e.capacity
	}
	return e.capacity * e.gain
}

func (e *capacityEstimator) addBusyRate(rate float64) {
	if len(e.busyRates) > 0 && min(rate, e.capacity) > slices.Max(e.busyRates)*minUpgradeFactor {
		e.busyRates = nil
	}
	e.busyRates = append(e.busyRates[max(len(e.busyRates)+1-busyRateCount, 0):], rate)
	e.capacity = max(slices.Sorted(slices.Values(e.busyRates))[len(e.busyRates)*3/4], minCapacity)
}

// measureRate returns the delivery rate since start, or false if the samples cover too little.
func (e *capacityEstimator) measureRate(start time.Time) (float64, bool) {
	first := e.samples[slices.IndexFunc(e.samples, func(s sample) bool { return !s.time.Before(start) })]
	last := e.samples[len(e.samples)-1]
	size, duration := last.deliveredSize-first.deliveredSize, last.time.Sub(first.time)
	return float64(size) / duration.Seconds(), size >= minBusySize && duration >= minRateDuration
}

// updateAverageRate adds the size bytes of one sample to a moving average over about four.
func updateAverageRate(rate, size float64) float64 {
	return 0.75*rate + 0.25*size/SampleInterval.Seconds()
}
