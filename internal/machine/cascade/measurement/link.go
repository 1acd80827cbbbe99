package measurement

import (
	"cmp"
	"math"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/protocol"
)

// Rates are in bytes a second.
const (
	defaultLinkRate = 128e6 / 8
	maxLinkRate     = 1e9 / 8
	// minProbeRate stops the probes from shrinking, because a tiny one cannot show that a link has recovered.
	minProbeRate = defaultLinkRate / 2
	// minLinkRate limits the waits that follow from probes which a cut has ended early.
	minLinkRate = 4e6 / 8
)

// LinkRateKey is the key of the link rate in the operator's store. An operator that restarted during a round would
// otherwise assume defaultLinkRate, and its accusations of crashed peers would come too late for the next attempt.
const LinkRateKey = "cascade/link-rate"

// linkEstimate is the rate of this operator's link, from the probes of the baseline.
type linkEstimate struct {
	// rate is what this operator has received together with a quorum, or 0 if unknown.
	rate, previousRate float64
	// highestRate is what rate would be if the peers that sent no padding had still fetched theirs.
	highestRate float64
	// storedRate is the value of LinkRateKey. It stands for rate until the first probes of this process.
	storedRate float64
	// canOnlyRise is set for repeated probes, and those beside the burst of a large round. Other traffic may go first.
	canOnlyRise bool
	// isUnreliable is set if the probes of a quorum were incomplete, or rate has fallen by half.
	// A fault that has ended since may be the cause.
	isUnreliable bool
}

// update covers peers that sent their padding late or never. They may still have fetched theirs, and so have
// used up to their share of every link. Within that range it keeps the previous rate, or takes the middle.
func (l *linkEstimate) update(probes *probeSet) {
	minRate, highestRate := minLinkRate, probes.rate
	if l.canOnlyRise {
		minRate = cmp.Or(l.previousRate, minProbeRate)
	}
	if probes.quorumTime > 0 {
		highestRate = float64(int64(probes.requested.Len())*probes.size) / probes.quorumTime.Seconds()
	}
	rate := min(max(cmp.Or(l.previousRate, (probes.rate+highestRate)/2), probes.rate), highestRate)
	l.rate, l.highestRate = min(max(rate, minRate), maxLinkRate), min(max(highestRate, minRate), maxLinkRate)
	l.isUnreliable = probes.quorumTime == 0 || l.rate < l.previousRate/2
}

// RestoreLinkRate takes the stored value of LinkRateKey.
func (m *Meter) RestoreLinkRate(encoded []byte) error {
	return machine.Decode(encoded, &m.link.storedRate)
}

// storeLinkRate ignores changes of under a quarter, since a write delays the messages behind it.
func (m *Meter) storeLinkRate() {
	if l := &m.link; !l.isUnreliable && math.Abs(l.rate-l.storedRate) > l.storedRate/4 {
		l.storedRate = l.rate
		m.env.Put(LinkRateKey, l.rate)
	}
}

// GetLinkRate returns the rate from which the waits derive, in bytes a second.
func (m *Meter) GetLinkRate() float64 { return cmp.Or(m.link.rate, m.link.storedRate, defaultLinkRate) }

// GetListTime returns how long a list of rowCount rows may take to cross a link.
func (m *Meter) GetListTime(rowCount int) time.Duration {
	return getTransferTime(rowCount, timing.MinRateFraction*m.GetLinkRate())
}

// GetShortestListTime is GetListTime without the part that peers can have added by withholding their padding.
func (m *Meter) GetShortestListTime(rowCount int) time.Duration {
	return getTransferTime(rowCount, timing.MinRateFraction*cmp.Or(m.link.highestRate, m.link.storedRate, defaultLinkRate))
}

func getTransferTime(rowCount int, rate float64) time.Duration {
	return time.Duration(float64(rowCount) * protocol.CiphertextSize / rate * float64(time.Second))
}
