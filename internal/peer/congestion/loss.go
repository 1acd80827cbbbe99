package congestion

import "time"

const (
	// Loss is measured over lossSampleCount samples.
	lossSampleCount = 6
	lossDuration    = lossSampleCount * SampleInterval
	// A path is lossy if TCP resends at least minLossSize bytes, and minLossFraction of all that it sends.
	minLossSize     = 4 << 10
	minLossFraction = 0.1
	// One lost packet can be a large part of the bytes, so minLossySampleCount samples must have a loss.
	minLossySampleCount = 3
)

// lossMeter holds the last lossSampleCount deliveries to one peer. Unlike delay, loss is not caused by busy cores.
type lossMeter []Delivery

// pathState describes the path to one peer.
type pathState struct {
	delay          time.Duration
	deliveredRate  float64 // In bytes a second.
	totalRate      float64 // The peer's Report.ReceivedRate, or 0 if unknown.
	lossFraction   float64 // Of the bytes sent. It is 0 unless the path is lossy.
	hasNewLoss     bool    // Of minLossSize, in the latest sample.
	isClockStalled bool
	hasRestarted   bool
	backlogSize    int64
}

// addSample reports no loss for a peer that acknowledges almost nothing, since that one is cut off.
func (m *lossMeter) addSample(next Delivery, delay time.Duration) pathState {
	*m = append((*m)[max(len(*m)+1-lossSampleCount, 0):], next)
	var acknowledgedSize, retransmittedSize float64
	lossySampleCount := 0
	for _, delivery := range *m {
		acknowledgedSize += float64(delivery.AcknowledgedSize)
		if retransmittedSize += float64(delivery.RetransmittedSize); delivery.RetransmittedSize > 0 {
			lossySampleCount++
		}
	}
	path := pathState{
		delay: delay, deliveredRate: acknowledgedSize / float64(len(*m)) / SampleInterval.Seconds(),
		hasNewLoss: next.RetransmittedSize >= minLossSize, backlogSize: next.BacklogSize,
		isClockStalled: next.IsClockStalled, hasRestarted: next.HasRestarted,
	}
	sentSize := acknowledgedSize + retransmittedSize
	if path.deliveredRate >= minPeerRate/2 && lossySampleCount >= minLossySampleCount && retransmittedSize >= max(minLossSize, minLossFraction*sentSize) {
		path.lossFraction = retransmittedSize / sentSize
	}
	return path
}
