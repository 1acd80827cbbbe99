package monitor

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"petrel.example/petrel/protocol"
)

// status is the state of all followed networks at one instant.
type status struct {
	isOverdue, hasLocalFailure, needsUpgrade bool
	unpublishedAge, unverifiedAge            time.Duration
	unverifiedCount                          uint64
	// current is the first network that has not ended, or else the last.
	current *followedNetwork
}

// getStatus requires m.mutex.
func (m *Monitor) getStatus(now time.Time) status {
	s := status{hasLocalFailure: errors.Is(m.pollErr, ErrLocalFailure)}
	for _, n := range m.state.Networks {
		if s.current == nil || s.current.hasAllHeaders() {
			s.current = n
		}
		if m.fork != nil {
			continue // The loops have ended, so the other values are stale.
		}
		s.isOverdue = s.isOverdue || n.isOverdue
		s.needsUpgrade = s.needsUpgrade || n.client.Configuration().CheckMarkers(protocol.MaxRound) != nil
		s.unpublishedAge = max(s.unpublishedAge, n.getUnpublishedAge(now))
		s.unverifiedCount += max(n.latestRound+1, n.NextRound) - n.NextRound
		oldestRound := n.NextRound
		for round, failure := range n.FailedRounds {
			if failure.IsVerified {
				continue
			}
			s.unverifiedCount++
			oldestRound, s.hasLocalFailure = min(oldestRound, round), s.hasLocalFailure ||
				errors.Is(failure.err, ErrLocalFailure)
		}
		if oldestRound <= n.latestRound {
			s.unverifiedAge = max(s.unverifiedAge, now.Sub(n.client.Network().Cutoff(oldestRound)))
		}
	}
	return s
}

// Describe implements prometheus.Collector.
func (m *Monitor) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(m, descriptions)
}

// Collect implements prometheus.Collector.
func (m *Monitor) Collect(metrics chan<- prometheus.Metric) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	addGauge := func(name string, value float64, help string) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("petrel_monitor_"+name, help, nil, nil),
			prometheus.GaugeValue, value)
	}
	s, times, valueOf := m.getStatus(time.Now()), m.state.EventTimes, map[bool]float64{true: 1}
	addGauge("latest_round", float64(s.current.latestRound), "The latest round that any operator serves.")
	addGauge("reachable_operators", float64(s.current.reachableCount), "Operators that answered the last poll.")
	addGauge("quorum", float64(s.current.client.GetRoster().Quorum()), "Operators that a round needs.")
	addGauge("overdue", valueOf[s.isOverdue], "1 while a round is overdue.")
	addGauge("unpublished_round_age_seconds", s.unpublishedAge.Seconds(),
		"Time since the cutoff of the first unpublished round, or 0.")
	addGauge("unverified_rounds", float64(s.unverifiedCount), "Published rounds that are not verified.")
	addGauge("unverified_round_age_seconds", s.unverifiedAge.Seconds(),
		"Time since the cutoff of the oldest published round that is not verified, or 0.")
	addGauge("fork", valueOf[m.fork != nil], "1 once two conflicting headers have been found.")
	addGauge("local_failure", valueOf[s.hasLocalFailure],
		"1 while a failure of this machine keeps the monitor from checking or saving.")
	addGauge("upgrade_required", valueOf[s.needsUpgrade],
		"1 if the network has adopted rules that this release does not know.")
	key := s.current.client.Configuration().Keys().Find(s.current.latestRound + 1)
	keyAge := max(time.Since(s.current.client.Network().Cutoff(max(key.FirstLabel, 1)-1)), 0)
	addGauge("key_age_seconds", keyAge.Seconds(), "Time since the encryption key of the next round took effect.")
	addGauge("key_lost", valueOf[key.IsLost(s.current.latestRound+1)],
		"1 while rounds are empty because too few shares of their key are left.")
	addGauge("last_amendment_timestamp_seconds", float64(times.Amendment),
		"When the last amendment was reported, or 0.")
	addGauge("last_new_issuer_timestamp_seconds", float64(times.NewIssuer),
		"When the last new issuer was reported, or 0.")
	addGauge("last_invalid_timestamp_seconds", float64(times.Invalid),
		"When the last invalid transcript was reported, or 0.")
}
