package audit

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"petrel.example/petrel/protocol"
)

// MirrorMetrics is the prometheus.Collector of a Mirror. The zero value is ready to use.
type MirrorMetrics struct {
	mutex                sync.Mutex
	directory            string            // "" for a bucket, which has no free space to report.
	network              *protocol.Network // Nil until the mirror's directory is open.
	latestRound          uint64
	rejectionCount       int
	rejectionTime        time.Time
	incompleteRoundCount int
}

func (m *MirrorMetrics) setRejectionTime(rejectionTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.rejectionTime = rejectionTime
}

func (m *MirrorMetrics) addIncompleteRounds(count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.incompleteRoundCount += count
}

func (m *MirrorMetrics) setLatestRound(network *protocol.Network, round uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.network, m.latestRound = network, round
}

func (m *MirrorMetrics) setDirectory(directory string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.directory = directory
}

func (m *MirrorMetrics) countRejection() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.rejectionCount++
}

// Describe implements prometheus.Collector. It sends nothing, because the set of metrics varies.
func (m *MirrorMetrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *MirrorMetrics) Collect(metrics chan<- prometheus.Metric) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	addMetric := func(name string, valueType prometheus.ValueType, value float64, help string) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("petrel_mirror_"+name, help, nil, nil), valueType,
			value)
	}
	addMetric("rejected_transcripts_total", prometheus.CounterValue, float64(m.rejectionCount),
		"Invalid transcripts that this process has rejected.")
	if m.network == nil {
		return
	}
	addMetric("last_rejection_timestamp_seconds", prometheus.GaugeValue, float64(max(m.rejectionTime.Unix(), 0)),
		"When the last invalid transcript was rejected, or 0.")
	addMetric("incomplete_rounds", prometheus.GaugeValue, float64(m.incompleteRoundCount),
		"Rounds between mirrored ones that are missing or incomplete.")
	addMetric("latest_round", prometheus.GaugeValue, float64(m.latestRound), "The latest mirrored round.")
	addMetric("missing_round_age_seconds", prometheus.GaugeValue, max(time.Since(m.network.Cutoff(m.latestRound+1)),
		0).Seconds(), "Time since the cutoff of the next round to mirror, or 0.")
	if usage, err := vfs.Default.GetDiskUsage(m.directory); err == nil {
		addMetric("disk_free_bytes", prometheus.GaugeValue, float64(usage.AvailBytes),
			"Free space on the mirror's file system.")
	}
}
