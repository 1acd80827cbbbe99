package replica

import (
	"cmp"
	"time"

	"petrel.example/petrel/internal/machine/cascade/measurement"
)

const (
	// The self-test is a small job on the threads that mix. The cascade measures only before large rounds.
	selfTestInterval = 5 * time.Second
	// The first self-tests of a pool follow each other closely. Each gives the next one more rows, and a
	// burst that began before they had enough would leave the pool's speed far too low.
	initialSelfTestInterval = 250 * time.Millisecond

	// A self-test has enough rows for selfTestDuration, so that starting its threads and calling the workers hardly count.
	selfTestDuration    = 16 * time.Millisecond
	minSelfTestRowCount = 256
	maxSelfTestRowCount = 1 << 18

	// speedPeriod is how long the fastest self-test counts, at least. It outlasts a burst of submissions.
	speedPeriod = 15 * time.Minute

	// A healthy round takes, for each row, as long as decoding it baseDecodeCount times, and
	// decodeCountPerOperator more for each operator. journal/admission-capacity.md has the calibration.
	baseDecodeCount        = 16
	decodeCountPerOperator = 2
)

// speedMeter derives this operator's mixing rate from its self-tests, which wait for no peer.
// It keeps the fastest, because the others shared the cores with intake or with a round.
type speedMeter struct {
	coreCount   int
	sampleCount int // Since coreCount last grew.
	period      int64
	// decodeTimes holds the least time for a row in period and in the one before. 0 means none.
	decodeTimes [2]time.Duration
}

// setCoreCount scales the samples of a larger pool. A new one could fall into a burst, and be far too slow.
func (m *speedMeter) setCoreCount(coreCount int) {
	if coreCount < m.coreCount {
		for index := range m.decodeTimes {
			m.decodeTimes[index] = m.decodeTimes[index] * time.Duration(m.coreCount) / time.Duration(coreCount)
		}
	}
	if coreCount > m.coreCount {
		m.sampleCount = 0
	}
	m.coreCount = coreCount
}

func (m *speedMeter) addSample(decodeTime, uptime time.Duration) {
	m.sampleCount++
	if period := int64(uptime / speedPeriod); period != m.period {
		m.period, m.decodeTimes = period, [2]time.Duration{0, m.decodeTimes[0]}
	}
	m.decodeTimes[0] = min(cmp.Or(m.decodeTimes[0], decodeTime), decodeTime)
}

func (m *speedMeter) getDecodeTime() time.Duration {
	return min(m.decodeTimes[0], cmp.Or(m.decodeTimes[1], m.decodeTimes[0]))
}

// getRowTime returns 0 before the first sample.
func (m *speedMeter) getRowTime(operatorCount int) time.Duration {
	return m.getDecodeTime() * time.Duration(baseDecodeCount+decodeCountPerOperator*operatorCount)
}

func (m *speedMeter) getSelfTestRowCount() int {
	rowCount := int(selfTestDuration / cmp.Or(m.getDecodeTime(), selfTestDuration))
	return min(max(rowCount, minSelfTestRowCount), maxSelfTestRowCount)
}

func (m *speedMeter) getSelfTestInterval() time.Duration {
	if m.sampleCount < measurement.ConclusiveSelfTestCount {
		return initialSelfTestInterval
	}
	return selfTestInterval
}
