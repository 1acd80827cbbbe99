// Package congestion estimates the rates at which an operator may send: over its whole link, to each
// peer, and for background downloads. It has no clock, I/O or goroutine, so a recorded trace of its
// inputs replays exactly. Package link applies the rates.
package congestion

import (
	"cmp"
	"slices"
	"time"
)

const (
	// peakDecay is the factor by which Report.ReceivedRate can fall in one sample. It quarters the rate in a second.
	peakDecay = 0.93
	// A link that receives recoveryFactor times its outgoing capacity has probably become faster.
	recoveryFactor = 2
	// The link is congested while the unacknowledged batches occupy it for more than maxBatchDelay.
	maxBatchDelay = 300 * time.Millisecond
	// For headroomDuration after that, replies to clients need room on the link.
	headroomDuration = 3 * time.Second
	// Replies to clients never wait. They take at most maxReplyShare of the rate from the
	// other writes, so that a flood of requests stops no round.
	maxReplyShare = 0.5
	// Rates.Available is within these fractions of the capacity.
	minAvailableShare, maxAvailableShare = 0.05, 0.8
)

// Rates is what a Controller has decided. All rates are in bytes a second.
type Rates struct {
	// Total is the rate of admission for all writes together.
	Total float64
	Peers []PeerRate // By roster index. Element 0 is for clients.
	// Available can arrive beside intake without a queue. It assumes that the incoming
	// link is as fast as the outgoing one, and at most as fast as InitialCapacity.
	Available float64
	// IncomingDelay is how long packets from peers wait at this operator's link.
	IncomingDelay time.Duration
	Report        Report
	// IsCongested says that a new batch would wait for the link, or displace a reply to a client.
	IsCongested bool
	// NeedsHeadroom says that the link has been congested within headroomDuration.
	NeedsHeadroom bool
	// MayHaveRecovered lets spare traffic raise the capacity also during intake, until the link is next busy. An
	// operator that was left out for its slow link sends little else, and would otherwise fail every later probe.
	MayHaveRecovered bool
}

// PeerRate limits the writes to one peer.
type PeerRate struct {
	Limit float64 // 0 for none.
	// Pacing is the rate at which TCP may send the bytes that were admitted, or 0 for any rate.
	Pacing float64
	// IsSlow extends Limit to batches and lists.
	IsSlow bool
	// IsNew says that Limit starts with this sample, so that no earlier credit counts.
	IsNew bool
	// NeedsSmallWrites says that Limit is too low for writes that are sized for the whole link.
	NeedsSmallWrites bool
}

// Controller turns the measurements of one link into Rates.
type Controller struct {
	maxFaultCount int
	capacity      *capacityEstimator
	peerLimits    []peerLimit // By peer.
	lossMeters    []lossMeter // By peer.
	steal         stealMeter
	rates         Rates

	deliveredSize                  int64 // Acknowledged by peers, or admitted for clients.
	replyRate, receivedBatchRate   float64
	receivedRate, peakReceivedRate float64
	congestedAt                    time.Time
	// incomingDelays has the latest samples. A queue shows in all of them, and a busy machine's late wake-up in one.
	incomingDelays [3]time.Duration
}

// NewController returns a controller that assumes InitialCapacity, and that at most maxFaultCount peers
// are down or lie.
func NewController(operatorCount, maxFaultCount int) *Controller {
	c := &Controller{
		maxFaultCount: maxFaultCount,
		capacity:      newCapacityEstimator(),
		peerLimits:    make([]peerLimit, operatorCount+1),
		lossMeters:    make([]lossMeter, operatorCount+1),
		rates:         Rates{Total: InitialCapacity, Peers: make([]PeerRate, operatorCount+1)},
	}
	c.updateSpareCapacity()
	return c
}

func (c *Controller) getOperatorCount() int { return len(c.peerLimits) - 1 }

// GetRates returns the result of the last sample. Later samples do not modify it.
func (c *Controller) GetRates() Rates { return c.rates }

// AddSample updates the rates. It expects a call every SampleInterval.
func (c *Controller) AddSample(now time.Time, measurement Measurement, demand Demand) {
	c.steal.addSample(measurement.StolenTime)
	paths := map[int]pathState{}
	for peer, delivery := range measurement.Deliveries {
		path := c.lossMeters[peer].addSample(delivery, measurement.Delays[peer].Outgoing)
		path.totalRate = float64(measurement.Reports[peer].ReceivedRate)
		paths[peer] = path
	}
	own := pathState{
		delay:        findSharedValue(c, measurement, measurement.Delays, func(d Delay) time.Duration { return d.Outgoing }),
		lossFraction: findSharedValue(c, measurement, paths, func(p pathState) float64 { return p.lossFraction }),
		backlogSize:  findSharedValue(c, measurement, paths, func(p pathState) int64 { return p.backlogSize }),
	}
	own.backlogSize *= int64(len(paths))
	own.discountSteal(c.steal.average)
	for peer, path := range paths {
		path.discountSteal(c.steal.average + float64(measurement.Reports[peer].StolenPercent)/100)
		paths[peer] = path
	}
	quorumCapacity := float64(findSharedValue(c, measurement, measurement.Reports, func(r Report) uint64 { return r.Capacity }))

	c.updateIncomingRates(measurement)
	c.updateTotalRate(now, measurement, demand, own)
	c.updatePeerRates(paths, demand, own, quorumCapacity)
	c.updateCongestion(now, measurement, quorumCapacity)
	c.updateSpareCapacity()
}

func (c *Controller) updateIncomingRates(measurement Measurement) {
	c.receivedBatchRate = updateAverageRate(c.receivedBatchRate, float64(measurement.ReceivedBatchSize))
	c.receivedRate = updateAverageRate(c.receivedRate, float64(measurement.ReceivedSize))
	c.peakReceivedRate = max(c.receivedRate, peakDecay*c.peakReceivedRate)
	incoming := pathState{delay: findSharedValue(c, measurement, measurement.Delays, func(d Delay) time.Duration { return d.Incoming })}
	incoming.discountSteal(c.steal.average)
	copy(c.incomingDelays[1:], c.incomingDelays[:])
	c.incomingDelays[0] = incoming.delay
	c.rates.IncomingDelay = slices.Min(c.incomingDelays[:])
}

func (c *Controller) updateTotalRate(now time.Time, measurement Measurement, demand Demand, own pathState) {
	c.deliveredSize += measurement.AcknowledgedSize + demand.PublicSize + int64((1-own.lossFraction)*float64(demand.ReplySize))
	c.replyRate = updateAverageRate(c.replyRate, float64(demand.ReplySize))
	isBusy := demand.IsLimited && own.delay > busyDelay
	c.rates.MayHaveRecovered = c.receivedRate > recoveryFactor*c.capacity.capacity || c.rates.MayHaveRecovered && !isBusy
	rate := c.capacity.addSample(sample{
		time: now, deliveredSize: c.deliveredSize, queueDelay: own.delay, lossFraction: own.lossFraction,
		isLimited: demand.IsLimited, needsHeadroom: c.rates.NeedsHeadroom, backlogSize: own.backlogSize,
		isStolen: c.steal.peak > maxMeasurableSteal,
	})
	c.rates.Total = rate - min(c.replyRate, maxReplyShare*rate)
}

func (c *Controller) updatePeerRates(paths map[int]pathState, demand Demand, own pathState, quorumCapacity float64) {
	c.rates.Peers = make([]PeerRate, len(c.peerLimits))
	for peer := range c.peerLimits {
		rate := c.peerLimits[peer].addSample(paths[peer], own, demand.Peers[peer], c.rates.Total, quorumCapacity)
		if rate.IsSlow {
			rate.Pacing = rate.Limit
		} else if c.capacity.isDraining {
			rate.Pacing = headroomGain * c.rates.Total / float64(c.getOperatorCount()-1)
		}
		c.rates.Peers[peer] = rate
	}
}

func (c *Controller) updateCongestion(now time.Time, measurement Measurement, quorumCapacity float64) {
	// If most links have become as slow, clients have no better entry.
	isNewlyThrottled := c.capacity.isDraining && c.capacity.capacity < quorumCapacity/slowPeerDivisor
	// The link needs batchDelay until a quorum has all batches. Peers take turns, so the longer backlogs of slow peers add nothing.
	backlogSize := findSharedValue(c, measurement, measurement.Deliveries, func(d Delivery) int64 { return d.BatchBacklogSize })
	batchDelay := GetTransferTime(float64(backlogSize)*float64(len(measurement.Deliveries)), c.rates.Total)
	c.rates.IsCongested = isNewlyThrottled || batchDelay > maxBatchDelay
	if c.rates.IsCongested {
		c.congestedAt = now
	}
	c.rates.NeedsHeadroom = now.Sub(c.congestedAt) < headroomDuration
}

func (c *Controller) updateSpareCapacity() {
	// replyRate estimates the rate of the requests, which are about as large.
	capacity := min(c.capacity.capacity, InitialCapacity)
	c.rates.Available = max(maxAvailableShare*capacity-c.replyRate-c.receivedBatchRate, minAvailableShare*capacity)
	c.rates.Report = Report{uint64(c.capacity.capacity), max(uint64(c.peakReceivedRate), 1), uint8(100 * c.steal.average)}
}

// GetTransferTime returns how long size bytes take at rate.
func GetTransferTime(size, rate float64) time.Duration {
	return time.Duration(size / rate * float64(time.Second))
}

// findSharedValue returns the highest value that more peers reach than can be faulty. It is that of
// this operator's own link, whatever a minority of slow or lying peers shows.
func findSharedValue[Entry any, Value cmp.Ordered](
	c *Controller, measurement Measurement, entriesByPeer map[int]Entry, getValue func(Entry) Value,
) (shared Value) {
	var values []Value
	for _, entry := range entriesByPeer {
		values = append(values, getValue(entry))
	}
	if len(values) == 0 || len(values)+measurement.DisconnectedCount <= c.maxFaultCount {
		return shared
	}
	slices.Sort(values)
	return values[max(len(values)-1-c.maxFaultCount, 0)]
}
