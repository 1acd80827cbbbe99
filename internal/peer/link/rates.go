package link

import (
	"context"
	"slices"
	"time"

	"petrel.example/petrel/internal/peer/congestion"
)

// MeasureCapacity keeps the rate of admission at the capacity of the link, until ctx is done.
func (s *Scheduler) MeasureCapacity(ctx context.Context) {
	for ticks := time.Tick(congestion.SampleInterval); ; {
		select {
		case <-ticks:
			s.addSample(s.config.Measure(), s.takeDemand())
		case <-ctx.Done():
			return
		}
	}
}

func (s *Scheduler) addSample(measurement congestion.Measurement, demand congestion.Demand) {
	s.controller.AddSample(time.Now(), measurement, demand)
	rates := s.controller.GetRates()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rates.Store(&rates)
	for peer := range s.peerBuckets {
		s.peerBuckets[peer].setRate(rates.Peers[peer])
	}
	s.admitPendingWrites()
}

// takeDemand returns what has been admitted and delayed since its last call.
func (s *Scheduler) takeDemand() congestion.Demand {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	demand := s.demand
	demand.ReplySize = max(s.publicSize.Swap(0)-demand.PublicSize, 0)
	demand.Peers = map[int]congestion.PeerDemand{}
	for peer := range s.peerBuckets {
		demand.Peers[peer], s.peerBuckets[peer].demand = s.peerBuckets[peer].demand, congestion.PeerDemand{}
	}
	s.demand = congestion.Demand{}
	return demand
}

// CountPublicBytes records size bytes sent to a client, admitted or not. It does not block.
func (s *Scheduler) CountPublicBytes(size int) { s.publicSize.Add(int64(size)) }

// GetRates returns the current rates, which must not be modified. It does not block.
func (s *Scheduler) GetRates() *congestion.Rates { return s.rates.Load() }

// GetIncomingDelay returns how long packets from peers wait at this operator's link.
func (s *Scheduler) GetIncomingDelay() time.Duration { return s.GetRates().IncomingDelay }

// HasSlowPeer reports whether some peer is slow, which needs its delay in every measurement.
func (s *Scheduler) HasSlowPeer() bool {
	return slices.ContainsFunc(s.GetRates().Peers, func(rate congestion.PeerRate) bool { return rate.IsSlow })
}
