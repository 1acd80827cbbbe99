package congestion

import "time"

// A virtual machine's packets wait, and are dropped, while its host runs other machines. That looks like a full
// link, and sending less does not end it. journal/link-scheduler.md has the measurements.
const (
	// stealDelay times the stolen fraction of the CPU time is the delay that the host explains.
	stealDelay = 250 * time.Millisecond
	// Above maxMeasurableSteal, a delivery rate says nothing about the capacity.
	maxMeasurableSteal = 0.1
)

// stealMeter follows the fraction of the CPU time that the host takes.
type stealMeter struct{ average, peak float64 }

func (m *stealMeter) addSample(stolenTime time.Duration) {
	m.average = min(updateAverageRate(m.average, stolenTime.Seconds()), 1)
	m.peak = max(m.average, peakDecay*m.peak)
}

// discountSteal removes the delay and the loss that stolenFraction explains.
func (p *pathState) discountSteal(stolenFraction float64) {
	stolenFraction = min(stolenFraction, 1)
	p.delay = max(p.delay-time.Duration(stolenFraction*float64(stealDelay)), 0)
	if p.lossFraction <= stolenFraction {
		p.lossFraction = 0
	}
}
