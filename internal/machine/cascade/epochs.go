package cascade

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
)

// A new epoch readmits everybody. Five exclusions need no five faults, because an operator stays excluded after
// a pause or a restart. So each operator keeps a score of each peer, and accuses the late ones again at once.

const (
	// latenessScore is added for an epoch in which a peer was late although it was reachable. Any other exclusion
	// adds 1, unless this operator repeated its accusation. So the scores of the others catch up with a wrong judgment.
	latenessScore = 4
	// A measurement says less than a spent budget, and one from before the cutoff may be outdated.
	diagnosisScore, predictionScore = 3, 2
	// An outlier has been charged outlierFactor times as much as a quorum, and as one turn.
	outlierFactor = 2
	// The judgment can be wrong, so outliers take part in the second epoch and then in one of every outlierPeriod.
	outlierPeriod = 6
	// The outage allowance is minOutageAllowance times the epoch, up to maxOutageAllowance.
	minOutageAllowance, maxOutageAllowance = 5 * time.Second, 30 * time.Second
	// maxSchedulingDelay is the longest silence that slow or shared processors explain.
	maxSchedulingDelay = 6 * time.Second
)

// epochObservations is what the signed records of an epoch do not show.
type epochObservations struct {
	Interrupted machine.OperatorSet // They were unreachable before this operator had accused them.
	Charged     machine.OperatorSet // They have spent half of their budgets.
	Repeated    machine.OperatorSet // They were epochHistory.latePeers.
	Diagnosed   machine.OperatorSet // The round's diagnosis found them slow.
	Predicted   machine.OperatorSet // They were accused as stragglers.
	Charges     []time.Duration     // A copy of budgets.charges, which is never modified.
}

// getLateness returns the score of operator for its lateness in epoch.
func (o epochObservations) getLateness(e *exclusions, epoch uint64, operator int) int {
	accusers := e.accusers[exclusionKey{epoch, operator}]
	isBlamed := accusers.Contains(e.env.Self) || o.Charged.Contains(operator) && !accusers.Contains(operator) && e.isExcludedBy(operator, accusers)
	switch {
	case o.Diagnosed.Contains(operator):
		return diagnosisScore
	case !isBlamed || operator == e.env.Self || o.Interrupted.Contains(operator):
		return 0
	case o.Predicted.Contains(operator):
		return predictionScore
	}
	return latenessScore
}

// epochHistory is what this operator has learned of its peers in the epochs of a round.
type epochHistory struct {
	observations []epochObservations // By epoch.
	epoch        uint64              // The one to which latePeers and growth apply.
	nextStoreAt  time.Duration
	outageTimes  []time.Duration // By roster index: how long the peer has been unreachable in this epoch.
	// latePeers have been later in the ended epochs than a quorum has failed in any way.
	latePeers machine.OperatorSet
	// growth multiplies all waits. It rises once more operators have been late than can be faulty.
	growth time.Duration
	// falselyAccused have stayed reachable although they lacked only one accuser. A delay
	// of their heartbeats at one honest operator must not exclude them, so only their budgets count.
	falselyAccused machine.OperatorSet
	accusedAt      map[exclusionKey]time.Duration // The Env.Uptime from which the peer has lacked only one accuser.
}

func newEpochHistory(operatorCount int) epochHistory {
	return epochHistory{observations: make([]epochObservations, 1), outageTimes: make([]time.Duration, operatorCount+1), growth: 1, accusedAt: map[exclusionKey]time.Duration{}}
}

// updateHistory follows the exclusions into a new epoch, and records this operator's observations.
func (r *round) updateHistory() {
	h := &r.history
	if h.epoch < r.exclusions.epoch {
		for h.epoch < r.exclusions.epoch {
			h.epoch++
			h.scoreEndedEpochs(r.exclusions)
			if h.addOutliers(r.exclusions, r.timing.getTurn()/h.growth); h.epoch == uint64(len(h.observations)) {
				h.observations = append(h.observations, epochObservations{Repeated: h.latePeers})
			}
		}
		h.falselyAccused = 0
		r.updateTiming()
		for peer := range (selectPeers(r.env) &^ r.unreachable).All() {
			h.outageTimes[peer] = 0
		}
	}
	if h.epoch < r.budgets.epoch {
		return // An earlier process has reached a later epoch.
	}
	current := &h.observations[h.epoch]
	if !slices.Equal(current.Charges, r.budgets.charges) {
		current.Charges = slices.Clone(r.budgets.charges)
	}
	current.Interrupted |= r.unreachable &^ selectOperators(r.env, r.hasAccused)
	current.Charged |= selectOperators(r.env, func(operator int) bool { return r.budgets.hasSpent(operator, r.timing.getBudget()/2) })
	for peer := range (selectOperators(r.env, r.exclusions.lacksOneAccuser) & selectPeers(r.env) &^ current.Interrupted &^ r.unreachable).All() {
		key := exclusionKey{r.exclusions.epoch, peer}
		// The accusers of a real failure can be ahead of this operator, but not by half the timeout.
		if h.accusedAt[key] = cmp.Or(h.accusedAt[key], r.env.Uptime); r.env.Uptime-h.accusedAt[key] > r.peers.GetTimeout()/2 && !r.exclusions.excluded.Contains(peer) {
			h.falselyAccused.Add(peer)
		}
	}
}

// scoreEndedEpochs sets latePeers and growth from the observations before h.epoch.
func (h *epochHistory) scoreEndedEpochs(e *exclusions) {
	lateness, scores := make([]int, e.env.OperatorCount()+1), make([]int, e.env.OperatorCount()+1)
	for epoch, observed := range h.observations[:h.epoch] {
		for operator := 1; operator < len(scores); operator++ {
			if observed.Repeated.Contains(operator) {
				continue
			}
			score := observed.getLateness(e, uint64(epoch), operator)
			if lateness[operator] += score; e.isExcludedBy(operator, e.accusers[exclusionKey{uint64(epoch), operator}]) {
				score = max(score, 1)
			}
			scores[operator] += score
		}
	}
	quorumScore := slices.Sorted(slices.Values(scores[1:]))[e.env.Quorum()-1]
	h.latePeers = selectOperators(e.env, func(operator int) bool { return lateness[operator] > quorumScore })
	h.growth = time.Duration(1 + quorumScore/latenessScore)
}

// addOutliers adds to latePeers those that have been charged far more than a quorum, over all epochs in which they kept running.
// Restarts of other operators can end every epoch before such a peer has spent one budget, and they raise the quorum's score.
func (h *epochHistory) addOutliers(e *exclusions, minCharge time.Duration) {
	if h.epoch%outlierPeriod == 1 {
		return
	}
	totals := make([]time.Duration, e.env.OperatorCount()+1)
	for epoch, observed := range h.observations[:h.epoch] {
		for operator, charge := range observed.Charges {
			if !observed.Interrupted.Contains(operator) && !e.accusers[exclusionKey{uint64(epoch), operator}].Contains(operator) {
				totals[operator] += charge
			}
		}
	}
	quorumTotal := slices.Sorted(slices.Values(totals[1:]))[e.env.Quorum()-1]
	h.latePeers |= selectOperators(e.env, func(operator int) bool { return totals[operator] > outlierFactor*max(quorumTotal, minCharge) })
}

// listAwaitedPeers returns the unreachable peers that are neither accused nor charged yet. Excluding at once is
// best against crashes, and waiting is best against pauses that follow each other closely. So the epochs alternate.
func (r *round) listAwaitedPeers() machine.OperatorSet {
	allowance := min(time.Duration(r.exclusions.epoch%2*r.exclusions.epoch)*minOutageAllowance, maxOutageAllowance)
	return selectOperators(r.env, func(peer int) bool {
		return peer != r.env.Self && r.unreachable.Contains(peer) && (r.history.outageTimes[peer] < allowance || r.mayBeDescheduled(peer))
	})
}

// mayBeDescheduled reports whether the quorum's processors are slow enough to explain the silence of peer.
func (r *round) mayBeDescheduled(peer int) bool {
	silence := max(r.peers.GetIdleTime(peer), r.peers.GetTimeout()+r.history.outageTimes[peer])
	return silence < min(r.stragglers.getQuorumShuffleTime(measuredRowCount), maxSchedulingDelay)
}
