package transport

import (
	"cmp"
	"context"
	"encoding/binary"
	"net/http"
	"time"

	"petrel.example/petrel/internal/peer/congestion"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/machineusage"
)

const (
	// clockPath answers with the time since Start, in nanoseconds, and a congestion.Report, all big-endian.
	clockPath = "/clock"
	// clockConnection carries nothing else, so that a reading waits only in the network.
	clockConnection   = BulkConnectionCount - 1
	clockTimeout      = 3 * time.Second
	clockStallTimeout = 3 * congestion.SampleInterval
	// The peers' clocks are read at each measurement that follows minActiveSize bytes of traffic
	// within activeDuration, and otherwise every idleClockInterval, which only finds the lowest round-trip time.
	minActiveSize     = 64 << 10
	activeDuration    = 250 * time.Millisecond
	idleClockInterval = time.Second
)

type clockReply struct {
	Time   time.Duration
	Report congestion.Report
}

// linkMeter belongs to the goroutine that calls measureLink.
type linkMeter struct {
	trafficSize, receivedSize uint64
	activeAt, idleReadingAt   time.Time
	// stolenTime is the last reading, and stolenSampleCount the measurements since.
	stolenTime, meanStolenTime time.Duration
	stolenSampleCount          int
}

// measureStolenTime returns the stolen time of one measurement. A reading costs as much as the
// rest of an idle one, so without isReadingDue it repeats the mean between the last two.
func (m *linkMeter) measureStolenTime(isReadingDue bool) time.Duration {
	if m.stolenSampleCount++; isReadingDue {
		stolenTime := machineusage.MeasureStolenTime()
		m.meanStolenTime = (stolenTime - cmp.Or(m.stolenTime, stolenTime)) / time.Duration(m.stolenSampleCount)
		m.stolenTime, m.stolenSampleCount = stolenTime, 0
	}
	return m.meanStolenTime
}

func (t *Transport) measureLink() (measurement congestion.Measurement) {
	measurement.Delays, measurement.Deliveries = map[int]congestion.Delay{}, map[int]congestion.Delivery{}
	measurement.ReceivedBatchSize = t.receivedBatchSize.Swap(0)
	measurement.Reports = map[int]congestion.Report{}
	var trafficSize, receivedSize uint64
	for _, p := range t.peers {
		delivery, pacingRate := congestion.Delivery{BatchBacklogSize: int64(p.queues[Data].getSize())}, t.scheduler.GetRates().Peers[p.index].Pacing
		p.mutex.Lock()
		sockets := p.listSockets()
		for _, s := range sockets {
			if s.collectDelivery(&delivery); s.carriesBatches.Load() {
				delivery.BatchBacklogSize += s.getBacklogSize()
			}
		}
		for _, s := range sockets {
			s.paceBacklog(pacingRate, delivery.BacklogSize)
		}
		if t.isWorker() {
			p.status.IsConnected = p.delayMeter.HasReadingAfter(time.Since(t.startTime) - idleTimeout)
		}
		p.mutex.Unlock()
		measurement.AcknowledgedSize += delivery.AcknowledgedSize
		trafficSize += p.bytesSent.Load() + p.bytesReceived.Load()
		receivedSize += p.bytesReceived.Load()
		if !p.getStatus().IsConnected {
			measurement.DisconnectedCount++
			continue
		}
		delivery.HasRestarted = p.hasRestarted.Swap(false)
		delivery.IsClockStalled = !p.delayMeter.HasReadingAfter(time.Since(t.startTime) - clockStallTimeout)
		measurement.Deliveries[p.index] = delivery
		if report := p.report.Load(); report != nil {
			if delivery.HasRestarted { // Catch-up can overflow its link before its next report arrives.
				report.ReceivedRate = 1
			}
			measurement.Reports[p.index] = *report
		}
		if delay, isKnown := p.delayMeter.CollectDelay(time.Since(t.startTime) - clockTimeout); isKnown && time.Since(t.meter.activeAt) < activeDuration {
			measurement.Delays[p.index] = delay
		}
	}
	measurement.ReceivedSize, t.meter.receivedSize = int64(receivedSize-t.meter.receivedSize), receivedSize
	if trafficSize-t.meter.trafficSize+uint64(measurement.AcknowledgedSize) >= minActiveSize || t.scheduler.HasSlowPeer() {
		t.meter.activeAt = time.Now()
	}
	t.meter.trafficSize = trafficSize
	isIdleReadingDue := time.Since(t.meter.idleReadingAt) >= idleClockInterval
	if isIdleReadingDue {
		t.meter.idleReadingAt = time.Now()
	}
	isReadingDue := isIdleReadingDue || time.Since(t.meter.activeAt) < activeDuration
	measurement.StolenTime = t.meter.measureStolenTime(isReadingDue)
	for _, p := range t.peers {
		// A worker has no stream, so only a reading shows that a peer is back.
		if isReadingDue && p.getStatus().IsConnected || isIdleReadingDue && t.isWorker() {
			t.tasks.Go(func() { t.readClock(p) })
		}
	}
	return measurement
}

// readClock adds a reading to the delay meter of p. A peer that gives none has no say in the link's delay.
func (t *Transport) readClock(p *peer) {
	ctx, cancel := context.WithTimeout(t.context, clockTimeout)
	defer cancel()
	sentAt := time.Since(t.startTime)
	address := p.getStatus().mainEndpoint
	response, err := t.SendToEndpoint(ctx, http.MethodGet, p.index, address, clockConnection, clockPath, nil)
	if err != nil {
		return
	}
	defer response.Body.Close()
	var reply clockReply
	if response.StatusCode == http.StatusOK && binary.Read(response.Body, binary.BigEndian, &reply) == nil {
		p.report.Store(&reply.Report)
		p.delayMeter.AddReading(sentAt, reply.Time, time.Since(t.startTime))
	}
}

func (t *Transport) serveClock(response http.ResponseWriter, request *http.Request) {
	link.GetFlow(request.Context()).Class = link.Control
	binary.Write(response, binary.BigEndian, clockReply{time.Since(t.startTime), t.scheduler.GetRates().Report}) // After an error, the peer has gone.
}
