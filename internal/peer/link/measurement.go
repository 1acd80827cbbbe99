package link

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// peakDecay is the factor by which Report.ReceivedRate can fall in one sample. It quarters the rate in a second.
const peakDecay = 0.93

// A link that receives recoveryFactor times its outgoing capacity has probably become faster.
const recoveryFactor = 2

// Report is what an operator tells its peers about its link, in bytes a second. Only the
// receiver can tell a slow link from a fast one that other senders fill.
type Report struct {
	Capacity     uint64 // Of the outgoing link.
	ReceivedRate uint64 // The recent peak, from all peers together. It is at least 1.
}

// Measurement is what the transport knows about the link.
type Measurement struct {
	// These count the bytes from all peers since the last measurement.
	ReceivedSize, ReceivedBatchSize int64
	// AcknowledgedSize counts the bytes that peers have acknowledged in that time.
	AcknowledgedSize int64
	// Deliveries has an entry for each connected peer, and the other maps for each whose value is known.
	Deliveries map[int]Delivery
	Delays     map[int]Delay
	Reports    map[int]Report
	// DisconnectedCount counts the peers that are known to be faulty because they cannot be reached.
	DisconnectedCount int
}

// GetReport returns the Report for peers.
func (s *Scheduler) GetReport() Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Report{uint64(s.estimator.capacity), max(uint64(s.peakReceivedRate), 1)}
}

// MeasureCapacity keeps the rate of admission at the capacity of the link, until ctx is done.
func (s *Scheduler) MeasureCapacity(ctx context.Context) {
	for ticks := time.Tick(SampleInterval); ; {
		select {
		case <-ticks:
			s.addMeasurement(s.config.Measure())
		case <-ctx.Done():
			return
		}
	}
}

func (s *Scheduler) addMeasurement(measurement Measurement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delay := Delay{
		findSharedValue(s, measurement, measurement.Delays, func(d Delay) time.Duration { return d.Outgoing }),
		findSharedValue(s, measurement, measurement.Delays, func(d Delay) time.Duration { return d.Incoming }),
	}
	paths := map[int]pathState{}
	for peer, delivery := range measurement.Deliveries {
		path := s.lossMeters[peer].addSample(delivery, measurement.Delays[peer].Outgoing)
		path.totalRate = float64(measurement.Reports[peer].ReceivedRate)
		paths[peer] = path
		if delivery.HasRestarted { // It asks all peers at once for what it has missed.
			s.peerLimits[peer].rate, s.peerLimits[peer].tokens = minPeerRate, 0
		}
	}
	lossFraction := findSharedValue(s, measurement, paths, func(path pathState) float64 { return path.lossFraction })
	backlogSize := findSharedValue(s, measurement, paths, func(path pathState) int64 { return path.backlogSize }) * int64(len(paths))

	replySize := max(s.replySize.Swap(0), 0)
	s.deliveredSize += measurement.AcknowledgedSize + int64((1-lossFraction)*float64(replySize))
	s.receivedBatchRate = updateAverageRate(s.receivedBatchRate, float64(measurement.ReceivedBatchSize))
	s.receivedRate = updateAverageRate(s.receivedRate, float64(measurement.ReceivedSize))
	s.peakReceivedRate = max(s.receivedRate, peakDecay*s.peakReceivedRate)
	s.mayHaveRecovered = s.receivedRate > recoveryFactor*s.estimator.capacity || s.mayHaveRecovered && !(s.isLimited && delay.Outgoing > busyDelay)
	s.replyRate = updateAverageRate(s.replyRate, float64(replySize))
	s.rate = s.estimator.addSample(sample{time.Now(), s.deliveredSize, delay.Outgoing, lossFraction, s.isLimited, s.NeedsHeadroom(), backlogSize})
	s.rate -= min(s.replyRate, maxReplyShare*s.rate)
	s.incomingDelay, s.isLimited = delay.Incoming, false

	quorumCapacity := findSharedValue(s, measurement, measurement.Reports, func(r Report) float64 { return float64(r.Capacity) })
	for peer := range s.peerLimits {
		s.peerLimits[peer].addSample(paths[peer], pathState{delay: delay.Outgoing, lossFraction: lossFraction}, s.rate, quorumCapacity)
	}
	s.updateCongestion(measurement, quorumCapacity)
	s.admitPendingWrites()
}

// GetIncomingDelay returns how long packets from peers wait at this operator's link.
func (s *Scheduler) GetIncomingDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.incomingDelay
}

// findSharedValue returns the highest value that more peers reach than can be faulty. It is that of
// this operator's own link, whatever a minority of slow or lying peers shows.
func findSharedValue[Entry any, Value cmp.Ordered](s *Scheduler, measurement Measurement, entriesByPeer map[int]Entry, getValue func(Entry) Value) (shared Value) {
	var values []Value
	for _, entry := range entriesByPeer {
		values = append(values, getValue(entry))
	}
	maxFaultCount := (s.config.OperatorCount - 1) / 2
	if len(values) == 0 || len(values)+measurement.DisconnectedCount <= maxFaultCount {
		return shared
	}
	slices.Sort(values)
	return values[max(len(values)-1-maxFaultCount, 0)]
}
