package release

import (
	"maps"
	"slices"
	"strings"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
)

// An operator that restarts within every wait would never finish one. So it also adds up the intervals in
// which any of its processes has listened, and releases at a total that is several times the usual wait.
//
// The other side of a fork must then have been out of reach in both directions. Each counted interval ends with
// a broadcast of the decision, which halts that side or makes it adopt the decision. And one agreement.Summary from
// that side ends the counting for good. A summary is unsigned, so it halts nobody and the wait of one process remains.
//
// A message may need the release delay to arrive, with the set-up of its connection, and a restart loses it.
// So a process adds its intervals only once it has run for that long, and for summaryTimeout.

const (
	waitPrefix = "release/wait/"
	// waitInterval is the unit of the total. The last, partial interval of a process is not counted.
	waitInterval = time.Second
	// summaryTimeout exceeds the time between two summaries of a peer.
	summaryTimeout = agreement.SummaryPeriod * 3 / 2
	// minTotalWait is a third of the time from the cutoff to the promised publication.
	minTotalWait = time.Minute
)

// waitRecord is how long the processes of this operator have listened after forwarding the decision of Round.
type waitRecord struct {
	Round      uint64
	Total      time.Duration
	IsDisputed bool
}

// Restore implements machine.Machine.
func (m *Machine) Restore(key string, value []byte) error {
	if !strings.HasPrefix(key, waitPrefix) {
		return nil
	}
	var record waitRecord
	err := machine.Decode(value, &record)
	m.waits[record.Round] = record
	return err
}

// MarkDisputed voids the total wait of the decided round with number, because a peer may hold another decision.
func (m *Machine) MarkDisputed(number uint64) {
	if !m.waits[number].IsDisputed {
		m.storeWait(waitRecord{Round: number, IsDisputed: true})
	}
}

// CountWaits must be called at each Tick. It counts an elapsed interval for each of the oldest waiting rounds,
// if this operator hearsQuorum. It returns those rounds, whose decisions the caller must broadcast in the same step.
func (m *Machine) CountWaits(hearsQuorum bool) (rounds []uint64) {
	for number := m.forgottenRound + 1; number <= m.forgottenRound+agreement.TrackedRoundCount; number++ {
		r, record := m.rounds[number], m.waits[number]
		switch {
		case r == nil || !r.isForwarded:
		case !hearsQuorum || record.IsDisputed || m.isConfirmed(number) || m.isTotalWaitComplete(number):
			r.intervalStartedAt = m.env.Uptime
		case m.env.Uptime-r.intervalStartedAt >= waitInterval:
			r.intervalStartedAt, r.pendingWait = r.intervalStartedAt+waitInterval, r.pendingWait+waitInterval
			rounds = append(rounds, number)
		case r.pendingWait > 0 && m.env.Uptime >= m.env.Network.ReleaseDelay+summaryTimeout:
			m.storeWait(waitRecord{Round: number, Total: record.Total + r.pendingWait})
			r.pendingWait = 0
		}
	}
	return rounds
}

func (m *Machine) isTotalWaitComplete(number uint64) bool {
	return m.waits[number].Total >= max(minTotalWait, 2*m.env.Network.ReleaseDelay)
}

func (m *Machine) storeWait(record waitRecord) {
	m.waits[record.Round] = record
	m.env.Put(machine.FormatRoundKey(waitPrefix, record.Round), record)
}

func (m *Machine) deleteForgottenWaits() {
	for _, number := range slices.Sorted(maps.Keys(m.waits)) {
		if number <= m.forgottenRound {
			delete(m.waits, number)
			m.env.DeletePrefix(machine.FormatRoundKey(waitPrefix, number))
		}
	}
}
