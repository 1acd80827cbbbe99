package replica

import (
	"maps"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/release"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	haltedKey = "replica/halted"

	// concurrentRoundCount is how many overdue rounds are in agreement at once, and how many the
	// cascade knows. Any number can wait for their release between the two.
	concurrentRoundCount = 16
	// maxFinalSealDelay keeps the final round well within the 180 s from cutoff to publication.
	maxFinalSealDelay = 30 * time.Second
	// refetchInterval is the period at which the missing batches of a decision are requested.
	refetchInterval = 500 * time.Millisecond
)

// progress says how far each stage of the pipeline has come. It is rebuilt after a
// restart. Normally publishedRound <= releasedRound <= cascadeRound <= inputRound <= decidedRound.
type progress struct {
	publishedRound uint64
	// releasedRound is the last round that may be decrypted and whose header may be signed.
	releasedRound uint64
	// cascadeRound is the last round whose decided input set the cascade has.
	cascadeRound uint64
	// inputRound is the last round whose input set is decided, and inputRoot its root.
	inputRound uint64
	inputRoot  protocol.Hash
	// decidedRound is the last round up to which every decision or header is known.
	// Env.Configuration includes exactly these rounds.
	decidedRound uint64

	build          inputSetBuild
	inputSets      map[uint64]decidedSet // Of the unpublished rounds up to inputRound.
	fetchedRound   uint64                // The last round whose decided batches were requested.
	nextRefetchAt  time.Duration
	isForkReported bool
	finalSealAt    time.Duration // When the final round may be sealed; 0 until its cutoff.
}

// decidedSet is the input set of a decided round.
type decidedSet struct {
	intake.InputSetBuilt
	isKeyLost bool
}

// inputSetBuild is the latest BuildInputSet job and, once isDone is set, its result.
type inputSetBuild struct {
	intake.InputSetBuilt
	isDone     bool
	isProposed bool // The cascade has been given the result.
}

// followPublisher adopts the rounds that were certified or published, with or
// without this operator, and drops their state.
func (r *Replica) followPublisher() {
	if certifiedRound := r.publisher.GetCertifiedRound(); certifiedRound > r.decidedRound {
		r.setConfiguration(certifiedRound, r.publisher.GetConfiguration())
	}
	round := r.publisher.GetPublishedRound()
	if round == r.publishedRound {
		return
	}
	r.publishedRound, r.releasedRound = round, max(r.releasedRound, round)
	r.cascadeRound = max(r.cascadeRound, round)
	if round >= r.inputRound {
		r.inputRound, r.inputRoot = round, r.publisher.GetPublishedHeader().InputRoot
	}
	maps.DeleteFunc(r.inputSets, func(decided uint64, _ decidedSet) bool { return decided <= round })
	r.witness.Finish(round)
	r.agreement.Finish(round)
	r.intake.Forget(round)
	r.release.Forget(round)
	r.cascade.Forget(round)
}

// answerForgottenRound answers a message about a published round whose decision is no
// longer kept with that round's header, which halts a sender that has decided otherwise.
func (r *Replica) answerForgottenRound(sender int, message machine.Message) {
	var round uint64
	switch message := message.(type) {
	case agreement.Close:
		round = message.Round
	case agreement.Update:
		round = message.State.Round
	case agreement.Decided:
		round = message.Decision.Round
	case release.Confirmations:
		round = message.Round
	default:
		return
	}
	if decision, _ := r.agreement.GetDecision(round); decision == nil && round <= r.publishedRound {
		r.publisher.SendHeadersFrom(sender, round)
	}
}

func (r *Replica) adoptDecisions() {
	for r.decidedRound < r.getLastRound() {
		decision, _ := r.agreement.GetDecision(r.decidedRound + 1)
		if decision == nil {
			return
		}
		r.setConfiguration(decision.Round, roundrecord.AdoptDecision(r.env.Configuration, *decision))
	}
}

func (r *Replica) setConfiguration(decidedRound uint64, configuration *protocol.Configuration) {
	r.decidedRound, r.markerErr = decidedRound, configuration.CheckMarkers(decidedRound)
	r.env.Configuration, r.env.ConfiguredLabel = configuration, decidedRound+protocol.AmendmentDelay
}

// getLastRound returns the last round of this roster, or of the network: the empty one
// after final_round, which makes expiry proofs possible.
func (r *Replica) getLastRound() uint64 {
	lastRound := r.env.Configuration.GetLastRosterLabel()
	if finalRound := r.env.Configuration.LatestSettings().FinalRound; finalRound != 0 {
		return min(finalRound+1, lastRound)
	}
	return lastRound
}

func (r *Replica) updateAgreementWindow() {
	closedRound := r.detector.GetClosedRound()
	if closedRound > r.publishedRound && closedRound <= r.recovery.GetAbstentionRound() {
		// The lost disk may have closed this round, so acks stop although no close is signed.
		r.intake.StopAcks(closedRound)
	}
	// A decision or a header also closes its round.
	r.intake.StopAcks(max(r.decidedRound, r.publisher.GetHighestRound()))
	baseRound := r.decidedRound
	if r.isHalted {
		baseRound = r.publishedRound // Further decisions would only accumulate.
	}
	r.agreement.SetWindow(closedRound, min(baseRound+concurrentRoundCount, r.closeFinalLabel(closedRound)))
}

// closeFinalLabel returns the last round that may be closed now. Without IsOnTimeEnforced,
// a batch that only one honest operator acked reaches the others in the half round between
// its label's last ack and last seal. The final label has no following round, so its acks
// then stop at the cutoff, and its seal waits.
func (r *Replica) closeFinalLabel(closedRound uint64) (lastRound uint64) {
	finalRound := r.env.Configuration.LatestSettings().FinalRound
	if r.decidedRound >= finalRound || r.env.Configuration.Settings(finalRound).IsOnTimeEnforced {
		return r.getLastRound()
	}
	if r.finalSealAt == 0 && closedRound >= finalRound {
		r.intake.StopAcks(finalRound)
		r.finalSealAt = r.env.Uptime + min(r.env.Network.RoundDuration/2, maxFinalSealDelay)
	}
	if r.finalSealAt == 0 || r.env.Uptime < r.finalSealAt {
		return finalRound - 1
	}
	return r.getLastRound()
}

// advanceInputSet builds the input set of the round after inputRound, from its
// decision or else from its proposal, and gives it to the cascade.
func (r *Replica) advanceInputSet() {
	round := r.inputRound + 1
	previous, isKnown := r.getPreviousDecision(round)
	if !isKnown {
		return
	}
	decision, digest := r.agreement.GetDecision(round)
	var value *roundrecord.Value
	if decision != nil {
		value = &decision.Value
	} else {
		value, digest = r.agreement.GetProposedValue(round)
	}
	isKeyLost := r.isKeyLost(round)
	if !r.mayBuild(round) || isKeyLost && decision == nil {
		return
	} else if isKeyLost {
		value, digest = &roundrecord.Value{}, publish.ComputeLostKeyDigest(r.inputRoot)
	}
	if value == nil {
		// The shell reuses this build for a value with the same tips. The cascade does not get
		// its result, because a wrong guess would use up the precomputed shuffle.
		if tips := r.agreement.GetExpectedTips(round); tips != nil && previous == nil && r.build.Round != round {
			r.startBuild(round, protocol.Hash{}, tips, false)
		}
		return
	}
	if r.build.Round != round || r.build.Digest != digest {
		r.startBuild(round, digest, value.CandidateTips(previous), decision != nil)
		return
	}
	if !r.build.isDone {
		return
	}
	if decision == nil {
		if !r.build.isProposed {
			r.build.isProposed = true
			r.cascade.Propose(round, r.build.Root, r.build.Count)
		}
		return
	}
	r.inputRound, r.inputRoot = round, r.build.Root
	r.inputSets[round] = decidedSet{r.build.InputSetBuilt, isKeyLost}
	if !isKeyLost {
		r.release.Decide(round, r.build.Root)
	}
	r.publisher.Decide(round, publish.Inputs{
		Decision: *decision, PreviousDecision: previous, Root: r.build.Root, Count: r.build.Count, IsKeyLost: isKeyLost,
		JointKey: r.rotation.GetJointKeys()[r.env.Configuration.Keys().Find(round).ID],
	})
}

// getPreviousDecision returns the decision of round-1, or nil if the input set of round
// does not depend on it. An operator that has caught up by headers gets that decision
// from a peer's agreement machine, and fetches its batches here.
func (r *Replica) getPreviousDecision(round uint64) (previous *roundrecord.Decision, isKnown bool) {
	if !roundrecord.NeedsPreviousDecision(r.env.Configuration, round) {
		return nil, true
	}
	previous, _ = r.agreement.GetDecision(round - 1)
	if previous != nil && r.fetchedRound < previous.Round {
		r.fetchedRound = previous.Round
		r.intake.FetchCertified(roundrecord.Value{}.CandidateTips(previous))
	}
	return previous, previous != nil
}

func (r *Replica) startBuild(round uint64, digest protocol.Hash, tips []roundrecord.Tip, isDecided bool) {
	if r.intake.AreHeld(tips) {
		r.build = inputSetBuild{InputSetBuilt: intake.InputSetBuilt{Round: round, Digest: digest}}
		r.env.Start(r.intake.NewBuildInputSet(round, digest, r.inputRoot, tips))
	} else if isDecided && r.fetchedRound != round {
		r.fetchedRound = round
		r.intake.FetchCertified(tips)
	}
}

// scheduleRefetch makes the next advance request the decided batches again, because intake
// drops a request for a label that it cannot store yet.
func (r *Replica) scheduleRefetch() {
	if r.env.Uptime >= r.nextRefetchAt {
		r.fetchedRound, r.nextRefetchAt = 0, r.env.Uptime+refetchInterval
	}
}

func (r *Replica) handleInputSet(result machine.Result) {
	if built, ok := result.(intake.InputSetBuilt); ok && built.Round == r.build.Round && built.Digest == r.build.Digest {
		r.build.InputSetBuilt, r.build.isDone = built, true
		r.env.RecordEvent(built.Round, "input_set_built", 0)
	}
}

// feedCascade gives the cascade the decided input sets of the next rounds to be published.
func (r *Replica) feedCascade() {
	for r.cascadeRound < min(r.inputRound, r.publishedRound+concurrentRoundCount) {
		r.cascadeRound++
		set := r.inputSets[r.cascadeRound]
		if set.isKeyLost {
			continue
		}
		r.cascade.Decide(set.Round, set.Root, set.Count, roundrecord.GetMinInputCount(r.env.Configuration, set.Round, set.LastLabel))
		r.cascade.ReportDelayers(set.Round, r.agreement.GetDelayers(set.Round))
	}
}

// releaseRounds opens the decryption gate for the decided input sets that may be decrypted.
func (r *Replica) releaseRounds() {
	for r.releasedRound < r.cascadeRound && r.mayRelease(r.releasedRound+1) {
		r.releasedRound++
		r.env.RecordEvent(r.releasedRound, "released", 0)
		r.cascade.Release(r.releasedRound)
	}
}

// mayRelease reports whether the decided input set of round may be decrypted. That of a
// certified round is public already: a header with another root has halted this operator.
func (r *Replica) mayRelease(round uint64) bool {
	if r.inputSets[round].isKeyLost {
		return false // The cascade may have another input set of round.
	}
	if round <= r.publisher.GetHighestRound() {
		return r.publisher.HasHeader(round)
	}
	return r.release.IsReleased(round)
}

// forwardOutput gives the publisher the output of the round that it waits for. Even an
// empty round has none before its release, because two empty headers prove a label expired.
func (r *Replica) forwardOutput() {
	if round := r.publishedRound + 1; r.inputSets[round].isKeyLost {
		r.publisher.SetOutput(round, r.inputSets[round].Root) // Both trees are empty.
	} else if outputRoot, ok := r.cascade.GetOutput(r.publishedRound + 1); ok {
		r.publisher.SetOutput(r.publishedRound+1, outputRoot)
	}
}

// checkForks halts decryption permanently once any machine has seen a fork.
func (r *Replica) checkForks() {
	fork := r.agreement.GetFork()
	if fork != nil && !r.isForkReported {
		r.isForkReported = true
		r.env.Start(roundrecord.NewTwoDecisionsEvidence(fork.First.Certificate(), fork.Second.Certificate()))
	}
	if !r.isHalted && (fork != nil || r.publisher.IsForked() || r.release.IsForked()) {
		r.isHalted = true
		r.env.Put(haltedKey, true)
	}
	if r.isHalted && !r.cascade.IsHalted() {
		r.cascade.Halt()
	}
}

func (r *Replica) prepareCascade() {
	// Between cutoff and the input set, the next round to shuffle is not the open one.
	round := min(r.env.Network.OpenRound(r.env.Wall), r.inputRound+1)
	r.cascade.Prepare(r.intake.GetSubmissionCount(round))
}
