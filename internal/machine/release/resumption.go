package release

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
)

// A process that resumes a wait needs one message delay, not a round trip. Every operator lists its
// decisions in a periodic agreement.Summary. So a peer that had decided otherwise when this process
// forwarded its decision is heard within the release delay plus that period, and one that decides
// later gets the forwarded decision before its own wait ends. That peer must wait, because this last
// interval starts only after a full wait's worth of listening, and so long after the cutoff.
//
// A summary is unsigned, so it halts nobody: a disputed round takes the round trip in one process.
// That a round was released is not stored, because the other side of a fork may have decrypted it since.

const (
	waitsKey = "release/waits"
	// summaryTimeout exceeds the period of agreement.Summary.
	summaryTimeout = agreement.SummaryPeriod * 3 / 2
	// waitResolution is the unit of stored waits, so a round that finishes sooner writes none.
	waitResolution = time.Second
)

// waitRecord is how long this operator has listened, in all its processes, after forwarding the decision of Round.
type waitRecord struct {
	Round    uint64
	Duration time.Duration
}

// Restore implements machine.Machine.
func (m *Machine) Restore(key string, value []byte) error {
	if key != waitsKey {
		return nil
	}
	return machine.Decode(value, &m.storedWaits)
}

// MarkDisputed discards the earlier waits of the round with number, because a peer may hold another decision.
func (m *Machine) MarkDisputed(number uint64) {
	if r := m.openRound(number); r != nil && !r.isDisputed {
		r.isDisputed = true
		m.storeWaits()
	}
}

func (m *Machine) getResumedWait() time.Duration { return m.env.Network.ReleaseDelay + summaryTimeout }

func (m *Machine) isResumedWaitComplete(r *round) bool {
	remainingWait := max(0, 2*m.env.Network.ReleaseDelay-r.earlierWait)
	return !r.isDisputed && m.env.Uptime-r.forwardedAt >= remainingWait+m.getResumedWait()
}

func (m *Machine) getStoredWait(number uint64) time.Duration {
	if index := slices.IndexFunc(m.storedWaits, func(w waitRecord) bool { return w.Round == number }); index >= 0 {
		return m.storedWaits[index].Duration
	}
	return 0
}

// storeWaits writes the waits of the oldest unpublished rounds, if they have changed.
func (m *Machine) storeWaits() {
	var waits []waitRecord
	for number := m.forgottenRound + 1; number <= m.forgottenRound+agreement.TrackedRoundCount; number++ {
		duration := m.getStoredWait(number)
		if r := m.rounds[number]; r != nil && r.isDisputed {
			continue
		} else if r != nil && r.isForwarded {
			duration = min(r.earlierWait+(m.env.Uptime-r.forwardedAt).Truncate(waitResolution), 2*m.env.Network.ReleaseDelay)
		}
		if duration > 0 {
			waits = append(waits, waitRecord{number, duration})
		}
	}
	if !slices.Equal(waits, m.storedWaits) {
		m.storedWaits = waits
		m.env.Put(waitsKey, waits)
	}
}
