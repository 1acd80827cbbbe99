package exclusion

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/protocol"
)

// Totals of delay are in budgets, so that they stay comparable when the waits change.
const (
	// An outlier has outlierFactor times the total of a quorum, and of minOutlierTotal, or more whole budgets.
	outlierFactor   = 2
	minOutlierTotal = 0.2
	// Every readmissionInterval-th epoch has no outliers, so that a wrong judgment cannot block a round. Letting
	// the totals decay would readmit real outliers for good, while restarts end each epoch before they are charged.
	readmissionInterval = 8

	// PredictedDelay is added for a measurement before the cutoff, which may be outdated.
	PredictedDelay = 0.5
	// ProvenDelay is added for a diagnosis, and for misconduct.
	ProvenDelay = 1.0
)

// Delays holds the total time by which each peer has delayed a round. A peer is charged while the round waits
// for it beyond the allowance for its work. A charge of one budget within an epoch causes an accusation.
// The totals of all epochs say who is accused again at once, and how much the waits grow.
type Delays struct {
	env        *machine.Env
	exclusions *Set
	timing     *timing.Timing

	record, stored DelayRecord
	nextStoreAt    time.Duration
	outliers       machine.OperatorSet
	growth         time.Duration

	waits []wait // Of the latest pass.
	// waitTotals add up over passes, so a wait that ends and begins again gets no new allowance.
	waitTotals map[waitKey]waitTotal
}

// waitKey names a piece of a peer's work.
type waitKey struct {
	peer  int
	scope protocol.Hash
}

type wait struct {
	waitKey
	allowance time.Duration
	// isWithheld charges the peer its whole budget within timing.Timing.GetShortBudget.
	isWithheld bool
}

type waitTotal struct {
	waited time.Duration
	excess time.Duration // The most by which waited has exceeded the allowance, which can grow.
}

// NewDelays continues from stored if that belongs to the round of exclusions.
// The round reaches the stored epoch once its peers have sent their records.
func NewDelays(exclusions *Set, roundTiming *timing.Timing, stored DelayRecord) *Delays {
	d := &Delays{env: exclusions.env, exclusions: exclusions, timing: roundTiming, waitTotals: map[waitKey]waitTotal{}}
	size := d.env.OperatorCount() + 1
	d.record = DelayRecord{Round: exclusions.round, Totals: make([]float64, size), Charges: make([]time.Duration, size)}
	if stored.Round == exclusions.round {
		d.record.Epoch, d.record.Interrupted, d.record.OverBudget = stored.Epoch, stored.Interrupted, stored.OverBudget
		copy(d.record.Totals, stored.Totals)
		copy(d.record.Charges, stored.Charges)
	}
	d.judgeTotals()
	return d
}

// FollowEpoch adds the charges of each ended epoch to the totals, and reports whether an epoch has ended.
func (d *Delays) FollowEpoch() bool {
	hasEnded := d.record.Epoch < d.exclusions.epoch
	for d.record.Epoch < d.exclusions.epoch {
		for peer := range d.env.GetPeers().All() {
			total := d.GetTotal(peer)
			if d.outliers.Contains(peer) { // It gets another chance once the waits have grown.
				total = min(total, max(d.record.Totals[peer], float64(d.growth)))
			}
			d.record.Totals[peer] = total
		}
		clear(d.record.Charges)
		d.record.Epoch, d.record.Interrupted, d.record.OverBudget = d.record.Epoch+1, 0, 0
		d.judgeTotals()
	}
	return hasEnded
}

// judgeTotals compares each total with that of a quorum, which no minority can raise.
func (d *Delays) judgeTotals() {
	d.outliers, d.growth = 0, 1
	if d.record.Epoch > 0 {
		quorumTotal := slices.Sorted(slices.Values(d.record.Totals[1:]))[d.env.Quorum()-1]
		d.growth += time.Duration(quorumTotal)
		limit := min(outlierFactor*max(quorumTotal, minOutlierTotal), float64(d.growth))
		if d.record.Epoch%readmissionInterval != 0 {
			d.outliers = d.env.SelectOperators(func(peer int) bool { return d.record.Totals[peer] >= limit })
		}
	}
}

// GetTotal returns the delay of peer in budgets. An epoch adds at most one budget of charges,
// and none if the peer has paused or restarted in it, which says nothing about its speed.
func (d *Delays) GetTotal(peer int) float64 {
	hasWithdrawn := d.exclusions.accusers[exclusionKey{d.record.Epoch, peer}].Contains(peer)
	if hasWithdrawn || d.record.Interrupted.Contains(peer) {
		return d.record.Totals[peer]
	} else if d.record.OverBudget.Contains(peer) {
		return d.record.Totals[peer] + 1
	}
	return d.record.Totals[peer] + min(float64(d.record.Charges[peer])/float64(d.timing.GetBudget()), 1)
}

// AddDelay adds budgetCount budgets to the total of a peer that is accused without having spent its budget.
func (d *Delays) AddDelay(peer int, budgetCount float64) {
	if peer != d.env.Self && !d.record.Interrupted.Contains(peer) {
		d.record.Totals[peer] += budgetCount
	}
}

// MarkInterrupted names the peers that are unreachable, and that this operator has not accused.
func (d *Delays) MarkInterrupted(peers machine.OperatorSet) {
	if d.record.Epoch == d.exclusions.epoch {
		d.record.Interrupted |= peers
	}
}

// IsInterrupted reports whether MarkInterrupted has named peer in this epoch.
func (d *Delays) IsInterrupted(peer int) bool { return d.record.Interrupted.Contains(peer) }

// IsOutlier reports whether peer has delayed the ended epochs far more than a quorum has.
func (d *Delays) IsOutlier(peer int) bool { return d.outliers.Contains(peer) }

// GetGrowth returns the factor on all waits. It exceeds 1 once more operators have been late than can be faulty.
func (d *Delays) GetGrowth() time.Duration { return d.growth }

// GetCharge returns what peer has been charged in this epoch.
func (d *Delays) GetCharge(peer int) time.Duration { return d.record.Charges[peer] }

// GetLargestCharge returns the highest GetCharge.
func (d *Delays) GetLargestCharge() time.Duration { return slices.Max(d.record.Charges) }

// HasSpentBudget is false for this operator.
func (d *Delays) HasSpentBudget(peer int) bool {
	return peer != d.env.Self && d.record.Charges[peer] > d.timing.GetBudget()
}

// ScaleCharges keeps the spent fraction of each budget when a late round multiplies the budgets by factor.
func (d *Delays) ScaleCharges(factor float64) {
	for peer, charge := range d.record.Charges {
		d.record.Charges[peer] = time.Duration(factor * float64(charge))
	}
}

// EndWaits starts a pass.
func (d *Delays) EndWaits() { d.waits = d.waits[:0] }

// AwaitWork says that the round cannot advance without the work of peer that scope names.
func (d *Delays) AwaitWork(peer int, scope protocol.Hash, allowance time.Duration) {
	d.waits = append(d.waits, wait{waitKey: waitKey{peer, scope}, allowance: allowance})
}

// AwaitOverdueWork is AwaitWork with no allowance left.
func (d *Delays) AwaitOverdueWork(peer int) { d.AwaitWork(peer, protocol.Hash{}, 0) }

// AwaitWithheldFile is AwaitOverdueWork for the origin of a file of which nothing arrives.
func (d *Delays) AwaitWithheldFile(origin int) {
	d.waits = append(d.waits, wait{waitKey: waitKey{peer: origin}, isWithheld: true})
}

// ChargeWaits charges each peer outside exempt once for elapsed, however many of its waits run at the same time.
// It charges nobody while more operators are late than can be faulty, since a quorum needs that time.
func (d *Delays) ChargeWaits(elapsed time.Duration, exempt machine.OperatorSet) {
	increases := map[int]time.Duration{}
	for _, w := range d.waits {
		if exempt.Contains(w.peer) {
			continue
		}
		total := d.waitTotals[w.waitKey]
		total.waited += elapsed
		if excess := total.waited - w.allowance; excess > total.excess {
			increase := min(elapsed, excess-total.excess)
			if w.isWithheld {
				increase = time.Duration(float64(increase) * (float64(d.timing.GetBudget()) / float64(d.timing.GetShortBudget())))
			}
			increases[w.peer] = max(increases[w.peer], increase)
			total.excess = excess
		}
		d.waitTotals[w.waitKey] = total
	}
	if len(increases) <= d.env.GetMaxFaultCount() {
		for peer, increase := range increases {
			if d.record.Charges[peer] += increase; d.HasSpentBudget(peer) {
				d.record.OverBudget.Add(peer)
			}
		}
	}
}
