// Package replica composes an operator's state machines into one: liveness, recovery,
// intake, agreement, release, cascade, publish and rotation. It moves each round from one to the
// next, and keeps the configuration. It performs no I/O: package operator and the
// simulation drive it with the time, peer messages and job results.
package replica

import (
	"errors"
	"fmt"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/recovery"
	"petrel.example/petrel/internal/machine/release"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/protocol"
)

// maxTimeStep is the most that one call of SetTime adds to the uptime. The rest of
// a longer interval was a pause, in which this operator did not listen.
const maxTimeStep = 250 * time.Millisecond

// Config holds the arguments of New.
type Config struct {
	Self    int
	Network *protocol.Network
	Keys    machine.Keys
	// IsDataLost is set if the data directory is missing, damaged, copied or restored.
	// The writes of the first Tick record it, unless IsDataCopied is set.
	IsDataLost   bool
	IsDataCopied bool
	// Nonce is a random number that is drawn for each process.
	Nonce   uint64
	Host    recovery.Host
	Cascade cascade.Options
	// LacksBodies is the first value of SetLacksBodies.
	LacksBodies bool
	// MaxRowCount is the size of the largest round that fits the memory of this process. 0 means unlimited.
	MaxRowCount int
}

// Replica is the protocol state of one operator. It implements machine.Machine and
// is not safe for concurrent use. Besides the jobs of its machines, it starts a
// roundrecord.Evidence as a job for the shell to store; that may repeat after a restart.
type Replica struct {
	env        *machine.Env
	witness    *recovery.Witness
	detector   *liveness.Detector
	recovery   *recovery.Machine
	intake     *intake.Machine
	agreement  *agreement.Machine
	release    *release.Machine
	cascade    *cascade.Cascade
	publisher  *publish.Publisher
	rotation   *rotation.Machine
	amendments amendmentPool

	progress
	isHalted  bool
	markerErr error // The result of CheckMarkers.
	// isRunning is set while recovery permits intake and cascade to run.
	isRunning       bool
	deferredResults []machine.Result

	slowness    slownessState
	impairment  liveness.Cause
	lacksBodies bool          // The argument of SetLacksBodies.
	upToDateAt  time.Duration // When this operator last kept up with the certified rounds.
}

var _ machine.Machine = (*Replica)(nil)

// New returns a replica with no state. It is recovering until peers have answered.
func New(config Config) *Replica {
	env := &machine.Env{Self: config.Self, Network: config.Network}
	r := &Replica{env: env, amendments: amendmentPool{env: env}, lacksBodies: config.LacksBodies}
	r.setConfiguration(0, protocol.NewConfiguration(config.Network))
	r.inputSets = make(map[uint64]decidedSet)
	r.witness = recovery.NewWitness(env, config.Keys)
	env.Keys = r.witness
	r.detector = liveness.New(env)
	r.detector.SetCause(liveness.CauseRecovering)
	r.detector.SetMaxRowCount(config.MaxRowCount)
	r.intake = intake.New(env)
	r.agreement = agreement.New(env, agreementHost{r.detector, r.intake, r})
	r.release = release.New(env)
	r.cascade = cascade.New(env, cascadePeers{r.detector}, config.Cascade)
	r.publisher = publish.New(env)
	r.rotation = rotation.New(env, rotationHost{r}, config.Host.IsLossAccepted)
	r.recovery = recovery.New(env, recovery.Config{
		Witness:      r.witness,
		Batches:      r.intake,
		Agreement:    r.agreement,
		Nonce:        config.Nonce,
		IsDataLost:   config.IsDataLost,
		IsDataCopied: config.IsDataCopied,
		Host:         config.Host,
		IsSuspected:  r.detector.IsSuspected,
	})
	return r
}

// agreementHost implements agreement.Host.
type agreementHost struct {
	*liveness.Detector
	*intake.Machine
	replica *Replica
}

// IsSuspected also replaces a leader that the cascade expects to be slow. It affects only view changes.
func (h agreementHost) IsSuspected(operator int) bool {
	return h.Detector.IsSuspected(operator) || h.replica.cascade.IsStraggler(operator)
}

// MaySign excludes certified rounds. Peers forget their decisions, so an operator that
// returns among malicious ones could otherwise decide such a round again, unnoticed.
func (h agreementHost) MaySign(round uint64) bool {
	return h.replica.recovery.MaySign(round) && !h.replica.lacksBodies && round > h.replica.publisher.GetHighestRound()
}

func (h agreementHost) ListAmendments() []protocol.Amendment {
	return keepOneRoster(h.replica.amendments.listApproved())
}

// Restore implements machine.Machine.
func (r *Replica) Restore(key string, value []byte) error {
	r.isHalted = r.isHalted || key == haltedKey
	err := errors.Join(
		r.env.RestoreSigned(key, value),
		r.witness.Restore(key, value),
		r.recovery.Restore(key, value),
		r.intake.Restore(key, value),
		r.agreement.Restore(key, value),
		r.cascade.Restore(key, value),
		r.publisher.Restore(key, value),
		r.rotation.Restore(key, value),
		r.amendments.restore(key, value),
	)
	if err != nil {
		return fmt.Errorf("restore record %q: %w", key, err)
	}
	return nil
}

// SetMaxRowCount replaces Config.MaxRowCount, after the operator's workers have changed.
func (r *Replica) SetMaxRowCount(rowCount int) { r.detector.SetMaxRowCount(rowCount) }

// SetWorkerCount reports the number of workers, each of which has a link of its own.
func (r *Replica) SetWorkerCount(workerCount int) { r.detector.SetWorkerCount(workerCount) }

// SetCoreCount reports the cores of all workers together, or those of the operator's own process without any.
func (r *Replica) SetCoreCount(coreCount int) { r.slowness.speed.setCoreCount(coreCount) }

// SetTime supplies the time of the steps that follow. monotonic is the time since
// the process started.
func (r *Replica) SetTime(wall time.Time, monotonic time.Duration) {
	if r.env.StartTime.IsZero() {
		r.env.StartTime = wall.Add(-monotonic)
	}
	r.env.Wall = wall
	if elapsed := monotonic - r.env.Monotonic; elapsed > 0 {
		r.env.Uptime, r.env.Monotonic = r.env.Uptime+min(elapsed, maxTimeStep), monotonic
		r.detector.ObserveTime(max(0, elapsed-maxTimeStep))
	}
	// The first step after Restore must already see the restored rounds.
	r.followPublisher()
	r.adoptDecisions()
}

// HandleMessage implements machine.Machine.
func (r *Replica) HandleMessage(sender int, message machine.Message) {
	r.detector.ObserveMessage(sender)
	switch message := message.(type) {
	case liveness.Heartbeat:
		closedRound := r.detector.GetClosedRound()
		r.detector.HandleHeartbeat(sender, message)
		if r.detector.GetClosedRound() == closedRound {
			return
		}
	case recovery.Query:
		// The header precedes the reply, so the sender has it before it resumes.
		r.publisher.SendLatestHeader(sender)
	case Approvals:
		r.amendments.receive(message.Amendment)
	}
	r.recovery.HandleMessage(sender, message)
	r.agreement.HandleMessage(sender, message)
	r.release.HandleMessage(sender, message)
	r.publisher.HandleMessage(sender, message)
	r.rotation.HandleMessage(sender, message)
	r.answerForgottenRound(sender, message)
	if r.isRunning {
		r.intake.HandleMessage(sender, message)
		r.cascade.HandleMessage(sender, message)
	}
	r.advance()
}

// AdoptLastHeader is publish.Publisher.AdoptLastHeader.
func (r *Replica) AdoptLastHeader(header protocol.SignedHeader, amendments []protocol.AdoptedAmendment) {
	r.publisher.AdoptLastHeader(header, amendments)
	r.advance()
}

// HandleResult implements machine.Machine.
func (r *Replica) HandleResult(result machine.Result) {
	r.dispatchResult(result)
	r.advance()
}

func (r *Replica) dispatchResult(result machine.Result) {
	if r.endSelfTest(result) {
		return
	}
	if _, isRotation := result.(rotation.Result); isRotation {
		r.rotation.HandleResult(result)
		return
	}
	batch, isBatch := result.(intake.BatchVerified)
	if isBatch {
		r.detector.ObserveMessage(batch.Sender)
	}
	if r.isRunning {
		r.intake.HandleResult(result)
		r.release.HandleResult(result)
		r.cascade.HandleResult(result)
		r.publisher.HandleResult(result)
		r.handleInputSet(result)
		if isBatch {
			r.cascade.GetMeter().ObserveBatch(batch.Sender, batch.Batch.Header.Count)
			r.agreement.Advance()
		}
		return
	}
	switch result.(type) {
	case publish.RoundsPublished, publish.HeadersRead:
		// Catching up on published rounds signs nothing.
		r.publisher.HandleResult(result)
	default:
		// A peer's batch is dropped, which bounds the queue. Intake fetches it later.
		if !isBatch || batch.Sender == r.env.Self {
			r.deferredResults = append(r.deferredResults, result)
		}
	}
}

// Tick implements machine.Machine.
func (r *Replica) Tick() {
	r.recovery.Tick()
	r.detector.SetFrequentHeartbeats(r.cascade.NeedsFrequentHeartbeats())
	r.detector.Tick()
	r.witness.Tick()
	r.agreement.Tick()
	r.publisher.Tick()
	r.approveMarkers()
	r.rotation.Tick()
	if r.env.Uptime >= r.amendments.nextGossipAt {
		r.repeatRevocations()
	}
	r.amendments.tick()
	r.scheduleRefetch()
	r.advance()
	if r.isRunning {
		r.intake.Tick()
		r.release.Tick()
		r.cascade.Tick()
		r.prepareCascade()
		r.checkSlowness()
	}
}

// TakeEffects returns the effects of the steps since the last call.
func (r *Replica) TakeEffects() machine.Effects {
	if effects := r.env.TakeEffects(); r.markerErr == nil {
		return effects
	}
	return machine.Effects{}
}

// advance passes on whatever the last step has changed in one machine to the others.
func (r *Replica) advance() {
	r.followPublisher()
	r.intake.SetAbstaining(r.recovery.GetAbstentionRound() > 0, r.lacksBodies)
	r.followRecovery()
	r.checkForks()
	r.adoptDecisions()
	r.rotation.SetProgress(r.detector.GetClosedRound(), r.publishedRound, r.isRunning && !r.isHalted)
	r.followKeyLoss()
	r.updateAgreementWindow()
	if r.isRunning && !r.isHalted {
		r.advanceInputSet()
		r.intake.SetInputSet(r.inputRound, r.inputRoot)
		r.checkForks()
	}
	if r.isRunning && !r.isHalted {
		r.feedCascade()
		r.releaseRounds()
		r.forwardOutput()
	}
	r.reportCause()
}

func (r *Replica) followRecovery() {
	if r.isRunning != r.recovery.IsRecovering() {
		return
	}
	r.isRunning = !r.isRunning
	if !r.isRunning {
		return
	}
	// The release rule counts from the forwarding of a decision by this process.
	r.agreement.ForwardDecisions()
	for _, result := range r.deferredResults {
		r.dispatchResult(result)
	}
	r.deferredResults = nil
}
