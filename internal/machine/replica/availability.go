package replica

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine/cascade/measurement"
	"petrel.example/petrel/internal/machine/liveness"
)

// maxLag is how long an operator may be behind the certified rounds before it counts as
// down. Any operator can be the last to finish a round by a moment.
const maxLag = 2 * time.Second

// SetImpairment reports a local fault, such as a full disk, that keeps this operator from
// finishing a round. An empty cause clears it. Peers then count the operator as down and
// give it no turn in a cascade. It still acks, votes and runs every other job.
func (r *Replica) SetImpairment(cause liveness.Cause) {
	r.impairment = cause
	r.reportCause()
}

// SetLacksBodies reports whether some stored batch that an unpublished round can take is only on workers that
// are gone. The operator then signs no ack, close, seal, proposal, vote or commit, as if it had crashed.
func (r *Replica) SetLacksBodies(lacksBodies bool) {
	if r.lacksBodies != lacksBodies {
		r.lacksBodies = lacksBodies
		r.advance()
	}
}

// ObserveActivity reports that bulk data has arrived from the authenticated peer sender.
// The peer is then not suspected while its heartbeats wait behind that data.
func (r *Replica) ObserveActivity(sender int) { r.detector.ObserveActivity(sender) }

// ObserveUsage supplies the counters from which the cascade tells a slow operator from a busy one. It precedes each Tick.
func (r *Replica) ObserveUsage(usage measurement.Usage) {
	r.slowness.syncTime = usage.SyncTime
	r.cascade.GetMeter().ObserveUsage(usage)
}

func (r *Replica) reportCause() {
	// The next round needs the input set and the decision of the highest one, and its
	// header needs all earlier rounds published.
	_, hasPreviousDecision := r.getPreviousDecision(r.inputRound + 1)
	if highestRound := r.publisher.GetHighestRound(); hasPreviousDecision && r.inputRound >= highestRound && r.publishedRound+1 >= highestRound {
		r.upToDateAt = r.env.Uptime
	}
	r.detector.SetRounds(r.publishedRound, r.publisher.GetHighestRound())
	r.detector.SetCause(r.getCause())
}

func (r *Replica) getCause() liveness.Cause {
	switch {
	case !r.isRunning:
		return liveness.CauseRecovering
	case r.isHalted:
		return liveness.CauseHalted
	case r.recovery.GetAbstentionRound() > 0:
		return liveness.CauseAbstaining
	case r.impairment != "":
		return r.impairment
	case r.lacksBodies:
		return liveness.CauseAbstaining
	case r.detector.IsClockWrong():
		return liveness.CauseWrongClock
	case !r.publisher.IsCaughtUp() || r.detector.HasMissedRounds() || r.env.Uptime-r.upToDateAt > maxLag:
		return liveness.CauseCatchingUp
	case r.rotation.LacksShare():
		return liveness.CauseNoKeyShare
	}
	return ""
}

// cascadePeers implements cascade.Peers.
type cascadePeers struct{ *liveness.Detector }

func (p cascadePeers) IsSuspected(operator int) bool { return p.IsExcluded(operator) }

// ReportsFault ignores CauseCatchingUp, which follows a pause.
func (p cascadePeers) ReportsFault(operator int) bool {
	return slices.ContainsFunc(p.GetPeers(), func(peer liveness.PeerStatus) bool {
		isPassing := peer.Cause == liveness.CauseCatchingUp || peer.Cause == liveness.CausePartlyConnected
		return peer.Operator == operator && peer.Cause != "" && !isPassing
	})
}
