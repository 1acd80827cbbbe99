package exclusion

import (
	"reflect"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
)

// An exclusion needs five accusers, and each needs one budget to find a peer late. Operators that
// restart more often than that could never exclude anybody, so they store the delays.

const (
	// RecordKey is the key of the DelayRecord in the operator's store.
	RecordKey = "cascade/history"
	// storeInterval separates two writes, each of which delays the messages behind it.
	storeInterval = 250 * time.Millisecond
)

// DelayRecord is the stored state of Delays. Its slices are by roster index.
type DelayRecord struct {
	Round, Epoch uint64
	Totals       []float64       // In budgets, without Charges.
	Charges      []time.Duration // In Epoch.
	Interrupted  machine.OperatorSet
	// OverBudget have spent a budget in Epoch. That counts in full, even if this operator's timeouts have grown since.
	OverBudget machine.OperatorSet `cbor:",omitempty"`
}

// Store writes the DelayRecord if it has changed.
func (d *Delays) Store() {
	if d.env.Uptime < d.nextStoreAt {
		return
	}
	d.nextStoreAt = d.env.Uptime + storeInterval
	if !reflect.DeepEqual(d.record, d.stored) {
		d.stored = d.record
		d.stored.Totals, d.stored.Charges = slices.Clone(d.record.Totals), slices.Clone(d.record.Charges)
		d.env.Put(RecordKey, d.stored)
	}
}

// DecodeRecord also reads the record of release 0.4.0, which has one observation for each epoch.
func DecodeRecord(encoded []byte, operatorCount int) (DelayRecord, error) {
	var decoded struct {
		DelayRecord
		Observations []struct {
			Interrupted, Charged, Diagnosed, Predicted machine.OperatorSet
			Charges                                    []time.Duration
		}
	}
	err := machine.Decode(encoded, &decoded)
	record := decoded.DelayRecord
	if len(decoded.Observations) > 0 {
		record.Totals = make([]float64, operatorCount+1)
	}
	for epoch, observed := range decoded.Observations {
		record.Epoch, record.Charges, record.Interrupted = uint64(epoch), observed.Charges, observed.Interrupted
		late := observed.Diagnosed
		if epoch+1 < len(decoded.Observations) {
			late |= observed.Charged &^ observed.Interrupted
		}
		for peer := range late.All() {
			record.Totals[peer] += ProvenDelay
		}
		for peer := range observed.Predicted.All() {
			record.Totals[peer] += PredictedDelay
		}
	}
	return record, err
}
