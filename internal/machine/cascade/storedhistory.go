package cascade

import (
	"reflect"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
)

// An exclusion needs five accusers, and each needs one budget to find a peer late. Operators that
// restart more often than that could never exclude anybody, so they store what they have observed.

const (
	historyKey = "cascade/history"
	// historyInterval separates two writes. Each one delays the messages behind it, so none precedes LateRoundAge.
	historyInterval = 250 * time.Millisecond
)

// historyRecord holds epochHistory.observations of the latest round that was unpublished at LateRoundAge.
type historyRecord struct {
	Round        uint64
	Observations []epochObservations
}

// Restore implements machine.Machine.
func (c *Cascade) Restore(key string, value []byte) error {
	if key != historyKey {
		return nil
	}
	return machine.Decode(value, &c.storedHistory)
}

// restoreHistory must follow newRound. The round reaches the stored epoch once its peers have sent their records.
func (r *round) restoreHistory() {
	if stored := r.storedHistory; stored.Round == r.number && len(stored.Observations) > 0 {
		r.history.observations = slices.Clone(stored.Observations)
		r.budgets.setEpoch(uint64(len(stored.Observations) - 1))
		copy(r.budgets.charges, stored.Observations[r.budgets.epoch].Charges)
	}
}

// storeHistory writes the observations if they have changed.
func (r *round) storeHistory() {
	if r.env.Uptime < r.history.nextStoreAt || r.env.Wall.Sub(r.env.Network.Cutoff(r.number)) < LateRoundAge {
		return
	}
	r.history.nextStoreAt = r.env.Uptime + historyInterval
	if record := (historyRecord{r.number, r.history.observations}); !reflect.DeepEqual(record, r.storedHistory) {
		r.storedHistory = historyRecord{r.number, slices.Clone(record.Observations)}
		r.env.Put(historyKey, record)
	}
}
