package replica

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/protocol"
)

// The phases of a closed, unpublished round.
const (
	PhaseAgreeing   = "agreeing"
	PhaseDecided    = "decided"
	PhaseMixing     = "mixing"
	PhasePublishing = "publishing"
)

// Status is an immutable snapshot of a replica.
type Status struct {
	// Monotonic is the time of the snapshot, as passed to SetTime.
	Monotonic time.Duration
	// IsRecovering is set while the operator must refuse clients.
	IsRecovering bool
	// IsDataLost is set while recovery waits for a quorum of peers with intact data.
	IsDataLost bool
	// AwaitedPeers is the result of recovery.Machine.GetAwaitedPeers.
	AwaitedPeers machine.OperatorSet
	// Cause says why this operator cannot finish a round. It is empty if it can.
	Cause liveness.Cause
	// HasQuorum is set while a quorum of operators can vote, mix and sign.
	HasQuorum bool
	// MaxRowCount is the result of liveness.Detector.GetMaxRowCount.
	MaxRowCount int
	// RowTime is the result of liveness.Detector.GetRowTime.
	RowTime time.Duration
	// LinkRate and Step are the results of cascade.Cascade.GetPace.
	LinkRate float64
	Step     time.Duration
	// ObservedSlow is the result of Detector.GetObservedSlow, and SlowOperators that of Detector.FindSlowOperators.
	ObservedSlow, SlowOperators machine.OperatorSet
	// IsHalted is set permanently once a fork has been seen.
	IsHalted bool
	// AbstainThroughRound is the last round in which the operator does not vote, or 0.
	AbstainThroughRound uint64

	ClosedRound    uint64 // The last cutoff that a quorum of clocks has passed; 0 without a quorum.
	DecidedRound   uint64
	CertifiedRound uint64
	PublishedRound uint64

	// HighestConfiguration is that of a certified header beyond CertifiedRound, or nil. It has the
	// addresses at which peers serve the headers in between.
	HighestConfiguration *protocol.Configuration

	// JointKeys holds the commitments of the keys in use, except for the first, by key ID.
	JointKeys map[protocol.Hash]protocol.JointKey
	// LacksShare is set while the operator has no share of a key that an unpublished round has.
	LacksShare bool
	// RotationFailure is the last failed attempt to replace the latest key, or nil.
	RotationFailure *rotation.Failure

	Configuration     *protocol.Configuration
	PendingAmendments []protocol.Amendment
	Peers             []liveness.PeerStatus
	Rounds            []RoundStatus // The closed, unpublished rounds that are being worked on.
}

// RoundStatus is the state of a closed, unpublished round.
type RoundStatus struct {
	Round uint64
	Phase string
	// View and SealCount are set in PhaseAgreeing.
	View      uint64
	SealCount int
	// InputCount is set from PhaseMixing on.
	InputCount int
}

// IsRunning reports whether recovery has let the replica resume. Until then it signs nothing.
func (r *Replica) IsRunning() bool { return !r.recovery.IsRecovering() }

// GetStatus returns a snapshot of the replica.
func (r *Replica) GetStatus() Status {
	status := Status{
		Monotonic:           r.env.Monotonic,
		IsRecovering:        !r.isRunning || !r.publisher.IsCaughtUp(),
		IsDataLost:          r.recovery.IsDataLost(),
		AwaitedPeers:        r.recovery.GetAwaitedPeers(),
		Cause:               r.getCause(),
		HasQuorum:           r.detector.HasQuorum(),
		MaxRowCount:         r.detector.GetMaxRowCount(),
		RowTime:             r.detector.GetRowTime(),
		ObservedSlow:        r.detector.GetObservedSlow(),
		SlowOperators:       r.detector.FindSlowOperators(),
		IsHalted:            r.isHalted,
		AbstainThroughRound: r.recovery.GetAbstentionRound(),
		ClosedRound:         r.detector.GetClosedRound(),
		DecidedRound:        r.decidedRound,
		CertifiedRound:      r.publisher.GetCertifiedRound(),
		PublishedRound:      r.publisher.GetPublishedRound(),
		Configuration:       r.env.Configuration,
		PendingAmendments:   slices.Clone(r.amendments.pending),
		Peers:               r.detector.GetPeers(),
	}
	status.JointKeys, status.RotationFailure = r.rotation.GetJointKeys(), r.rotation.GetFailure()
	status.LinkRate, status.Step = r.cascade.GetPace()
	status.LacksShare = r.rotation.LacksShare()
	status.HighestConfiguration = r.publisher.GetHighestConfiguration()
	lastRound := min(max(status.ClosedRound, r.decidedRound), r.publishedRound+concurrentRoundCount, r.getLastRound())
	for round := r.publishedRound + 1; round <= lastRound; round++ {
		status.Rounds = append(status.Rounds, r.getRoundStatus(round))
	}
	return status
}

func (r *Replica) getRoundStatus(round uint64) RoundStatus {
	status := RoundStatus{Round: round, InputCount: r.inputSets[round].Count}
	decision, _ := r.agreement.GetDecision(round)
	_, hasOutput := r.cascade.GetOutput(round)
	switch {
	case hasOutput || round <= r.publisher.GetCertifiedRound():
		status.Phase = PhasePublishing
	case round <= r.inputRound:
		status.Phase = PhaseMixing
	case decision != nil:
		status.Phase = PhaseDecided
	default:
		status.Phase = PhaseAgreeing
		status.View, status.SealCount = r.agreement.GetProgress(round)
	}
	return status
}
