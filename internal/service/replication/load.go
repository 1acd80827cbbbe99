package replication

import (
	"log/slog"
	"sync"
	"time"
)

// loadCounts holds the total size of the running downloads of each worker or peer. It is safe for concurrent use.
type loadCounts[Key comparable] struct {
	mutex sync.Mutex
	sizes map[Key]int
}

// acquire adds size to the first of keys that then has the least for its weight, and returns its index.
func (l *loadCounts[Key]) acquire(keys []Key, size int, getWeight func(index int) int) (best int, release func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sizes == nil {
		l.sizes = map[Key]int{}
	}
	for index, key := range keys {
		if (l.sizes[key]+size)*getWeight(best) < (l.sizes[keys[best]]+size)*getWeight(index) {
			best = index
		}
	}
	key := keys[best]
	l.sizes[key] += size
	return best, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.sizes[key] -= size; l.sizes[key] == 0 {
			delete(l.sizes, key)
		}
	}
}

// catchUpMeter sums the transcripts that are fetched until the queues are next empty. It is safe for concurrent use.
type catchUpMeter struct {
	mutex                           sync.Mutex
	transcriptCount                 int
	size                            int64
	startTime, downloadEnd, endTime time.Time
}

// addTranscript counts a transcript of size bytes that has just been installed.
func (m *catchUpMeter) addTranscript(size int64, startTime, downloadEnd time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.transcriptCount == 0 || startTime.Before(m.startTime) {
		m.startTime = startTime
	}
	if downloadEnd.After(m.downloadEnd) {
		m.downloadEnd = downloadEnd
	}
	m.transcriptCount, m.size, m.endTime = m.transcriptCount+1, m.size+size, time.Now()
}

// logTotals logs and resets the sums, unless they are empty.
func (m *catchUpMeter) logTotals(logger *slog.Logger) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.transcriptCount > 0 {
		logger.Info("fetched and verified all missing transcripts", "transcripts", m.transcriptCount, "bytes", m.size,
			"download_seconds", countSeconds(m.startTime, m.downloadEnd), "seconds", countSeconds(m.startTime, m.endTime))
	}
	m.transcriptCount, m.size = 0, 0
}

func countSeconds(start, end time.Time) float64 { return float64(end.Sub(start).Milliseconds()) / 1000 }
