package payout

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"petrel.example/petrel/protocol"
)

var (
	roundsBehindDescription = prometheus.NewDesc("petrel_payout_rounds_behind",
		"Rounds whose cutoff has passed and that the worker has not seen settled.", nil, nil)
	settlementDelayDescription = prometheus.NewDesc("petrel_payout_cutoff_to_settlement_seconds",
		"Time from the cutoff to the commit of the last round that this worker has settled.", nil, nil)
)

// Metrics is a prometheus.Collector for the progress of Run. The zero value is ready for Options.Metrics.
type Metrics struct {
	mutex           sync.Mutex
	network         *protocol.Network // Nil until Run has loaded the checkpoint.
	lastRound       uint64
	settlementDelay time.Duration // Zero until Run has settled a round.
}

// setPosition records the last consumed round. m can be nil.
func (m *Metrics) setPosition(network *protocol.Network, round uint64) {
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.network, m.lastRound = network, round
	}
}

// recordSettlement is setPosition for a round that has just been committed.
func (m *Metrics) recordSettlement(network *protocol.Network, round uint64) {
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.network, m.lastRound, m.settlementDelay = network, round, time.Since(network.Cutoff(round))
	}
}

// Describe implements prometheus.Collector.
func (m *Metrics) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- roundsBehindDescription
	descriptions <- settlementDelayDescription
}

// Collect implements prometheus.Collector. It counts the rounds by the local clock, so a stalled network shows too.
func (m *Metrics) Collect(metrics chan<- prometheus.Metric) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.network != nil {
		roundCount := max(time.Since(m.network.Cutoff(m.lastRound))/m.network.RoundDuration, 0)
		metrics <- prometheus.MustNewConstMetric(roundsBehindDescription, prometheus.GaugeValue, float64(roundCount))
	}
	if m.settlementDelay != 0 {
		metrics <- prometheus.MustNewConstMetric(settlementDelayDescription, prometheus.GaugeValue,
			m.settlementDelay.Seconds())
	}
}
