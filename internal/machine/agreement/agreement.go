// Package agreement decides, for each round, one set of seals from a quorum of
// operators, which closing.go delays until they cover every receipt. It is
// single-shot Sync HotStuff with a second vote phase:
//
//  1. The leader of a view proposes the value of its lock, or else the seals whose
//     batches it holds.
//  2. An operator forwards the proposal. It votes if it holds the batches, has seen
//     no conflict, and the lock with which it entered the view permits the value.
//  3. A quorum of votes is a certificate. An operator locks and forwards it, and
//     commits 2Δ later if it is still in the view and has seen no conflict.
//     On the same conditions, it signs an early commit at once. It skips the 2Δ once
//     every operator has signed that early commit or is silent.
//  4. From one view, a quorum of commits or every operator's early commit is the decision.
//  5. On a timeout, a conflict or a suspected leader, an operator requests a later
//     view. On a quorum of requests it forwards them and enters that view.
//
// Without malicious operators, quorum intersection between commits and later votes
// makes this safe at any timing. With them, it is safe while a quorum of honest
// operators are within Δ of each other: one of these signed a commit, so each of
// them received the certificate before leaving its view, and none voted for
// another value in it.
//
// With a supermajority quorum, a commit follows the lock at once. Any two quorums then share
// an honest operator, so quorum intersection makes this safe at any timing.
//
// Early commits are safe at any timing. They show that every honest operator locked the
// value before leaving the view, and voted for no other in it. With even one missing, that
// operator and the malicious ones could be a quorum for another value.
package agreement

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// TrackedRoundCount is the number of rounds after the last decided one for which
	// messages are accepted. It is far above the number of rounds that run at once,
	// so that an operator that lags still records and forwards locks.
	TrackedRoundCount = 64
	// RetainedRoundCount is the number of finished rounds whose decisions are kept
	// for comparison with peers.
	RetainedRoundCount = 16

	resendInterval  = 500 * time.Millisecond
	summaryInterval = time.Second
	// SummaryPeriod is the interval between summaries, on which the release rule of peers relies.
	SummaryPeriod = summaryInterval
)

// Store keys. Restore relies on their order: decisions come before instances.
const (
	decisionPrefix = "agreement/decision/"
	finishedKey    = "agreement/finished"
	forkKey        = "agreement/fork"
	instancePrefix = "agreement/instance/"
)

// Host is the rest of the operator, as agreement needs it.
type Host interface {
	// IsSuspected reports whether the failure detector suspects operator.
	IsSuspected(operator int) bool
	// IsSilent reports whether operator is silent to this operator, and IsSilentTo the reverse.
	IsSilent(operator int) bool
	IsSilentTo(operator int) bool
	// MaySign reports whether closes, seals, proposals, votes and both kinds of commit are permitted in round.
	MaySign(round uint64) bool
	// Close stops the acks with round as their target, and returns this operator's closing tips.
	Close(round uint64) []roundrecord.Tip
	// AdoptClosingTips fetches the closing tips of peer, and returns those that are not held yet.
	AdoptClosingTips(peer int, tips []roundrecord.Tip) []roundrecord.Tip
	// SealClosingTips returns the tips of the seal of round, given all closing tips that are known.
	SealClosingTips(round uint64, closingTips []roundrecord.Tip, isComplete bool) []roundrecord.Tip
	// SealWithoutClose replaces the three methods above in a round without IsOnTimeEnforced.
	SealWithoutClose(round uint64) []roundrecord.Tip
	// ListAmendments returns the approved amendments for a seal.
	ListAmendments() []protocol.Amendment
	// AreHeld reports whether every batch under tips is verified and stored.
	AreHeld(tips []roundrecord.Tip) bool
	// GetFloodingSources returns the sources that have exceeded their quota for a label of round.
	GetFloodingSources(round uint64) machine.OperatorSet
	// Fetch requests the missing batches under tips from the peer holder.
	Fetch(holder int, tips []roundrecord.Tip)
	// FetchCertified requests from any peer the missing batches under tips, which a quorum holds.
	FetchCertified(tips []roundrecord.Tip)
}

// Machine runs one instance of the protocol for each unfinished round.
type Machine struct {
	env   *machine.Env
	host  Host
	delta time.Duration

	finishedRound uint64 // Rounds up to this one need no agreement any more.
	decidedRound  uint64 // A cache of getDecidedRound.
	closedRound   uint64
	lastRound     uint64

	instances      []*instance // Undecided rounds, ascending.
	decisions      []decided   // Ascending by round.
	fork           *Fork
	nextSummaryAt  time.Duration
	summaryReplies machine.ReplyLimiter
}

// New returns a machine that runs no round until SetWindow is called.
func New(env *machine.Env, host Host) *Machine {
	return &Machine{env: env, host: host, delta: env.Network.MaxMessageDelay}
}

// GetLeader returns the roster index of the leader of view in round.
func GetLeader(round, view uint64, operatorCount int) int {
	return int((round+view)%uint64(operatorCount)) + 1
}

// SetWindow reports that a quorum of clocks has passed the cutoff of closedRound,
// and limits sealing and view timers to rounds up to lastRound.
func (m *Machine) SetWindow(closedRound, lastRound uint64) {
	if closedRound == m.closedRound && lastRound == m.lastRound {
		return
	}
	m.closedRound, m.lastRound = closedRound, lastRound
	for round := m.getDecidedRound() + 1; round <= min(closedRound, lastRound); round++ {
		m.openInstance(round)
	}
	m.Advance()
}

// Finish drops the instances of all rounds up to round, which has a certified header.
func (m *Machine) Finish(round uint64) {
	if round <= m.finishedRound {
		return
	}
	m.finishedRound = round
	m.env.Put(finishedKey, round)
	if _, isDecided := m.findDecision(round); !isDecided {
		m.nextSummaryAt = 0 // Peers answer with the decision.
	}
	for len(m.instances) > 0 && m.instances[0].Round <= round {
		m.closeInstance(m.instances[0].Round)
	}
	for len(m.decisions) > 0 && m.decisions[0].Round+RetainedRoundCount <= round {
		m.env.DeletePrefix(machine.FormatRoundKey(decisionPrefix, m.decisions[0].Round))
		m.decisions = slices.Delete(m.decisions, 0, 1)
	}
}

// GetProposedValue returns the value proposed in the current view of the undecided
// round, and its digest, once this operator holds its batches. Until then it returns nil.
func (m *Machine) GetProposedValue(round uint64) (*roundrecord.Value, protocol.Hash) {
	index, ok := m.findInstance(round)
	if !ok || len(m.instances[index].Proposals) != 1 {
		return nil, protocol.Hash{}
	}
	digest := m.instances[index].Proposals[0].Digest
	proposed := m.instances[index].values[digest]
	if proposed == nil || !proposed.isHeld {
		return nil, protocol.Hash{}
	}
	return proposed.Value, digest
}

// GetProgress returns the current view of the undecided round and the number of seals seen.
func (m *Machine) GetProgress(round uint64) (view uint64, sealCount int) {
	if index, ok := m.findInstance(round); ok {
		return m.instances[index].View, m.instances[index].sealers.Len()
	}
	return 0, 0
}

// Restore implements machine.Machine.
func (m *Machine) Restore(key string, encoded []byte) error {
	switch {
	case key == finishedKey:
		return machine.Decode(encoded, &m.finishedRound)
	case key == forkKey:
		return machine.Decode(encoded, &m.fork)
	case strings.HasPrefix(key, decisionPrefix):
		var decision roundrecord.Decision
		if err := machine.Decode(encoded, &decision); err != nil {
			return err
		}
		m.decisions = append(m.decisions, decided{Decision: &decision, digest: decision.Value.Digest()})
	case strings.HasPrefix(key, instancePrefix):
		var stored instanceRecord
		if err := machine.Decode(encoded, &stored); err != nil {
			return err
		}
		if instance := m.openInstance(stored.Round); instance != nil {
			instance.restore(stored)
		}
	}
	return nil
}

// HandleMessage implements machine.Machine.
func (m *Machine) HandleMessage(sender int, message machine.Message) {
	switch message := message.(type) {
	case Update:
		if instance := m.openInstance(message.State.Round); instance != nil {
			instance.receive(sender, &message)
			instance.advance()
		}
	case Close:
		if instance := m.openInstance(message.Round); instance != nil {
			instance.receiveClose(sender, message)
			instance.advance()
		}
	case Decided:
		m.receiveDecision(&message.Decision)
	case Fork:
		m.receiveFork(message)
	case Summary:
		m.answerSummary(sender, message)
	}
}

// Tick implements machine.Machine.
func (m *Machine) Tick() {
	m.Advance()
	if m.env.Uptime >= m.nextSummaryAt {
		m.nextSummaryAt = m.env.Uptime + summaryInterval
		m.broadcastSummary()
	}
}

// Advance takes every step that has become possible. Call it when an answer of the
// Host may have changed.
func (m *Machine) Advance() {
	for index := 0; index < len(m.instances); {
		instance := m.instances[index]
		instance.advance()
		// An instance that decides removes itself from m.instances.
		if index < len(m.instances) && m.instances[index] == instance {
			index++
		}
	}
}

func (m *Machine) isTracked(round uint64) bool {
	return round > m.finishedRound && round <= m.getDecidedRound()+TrackedRoundCount
}

// getDecidedRound returns the last round up to which all are finished or decided.
func (m *Machine) getDecidedRound() uint64 {
	for m.decidedRound = max(m.decidedRound, m.finishedRound); ; m.decidedRound++ {
		if _, isDecided := m.findDecision(m.decidedRound + 1); !isDecided {
			return m.decidedRound
		}
	}
}

func (m *Machine) findInstance(round uint64) (int, bool) {
	return slices.BinarySearchFunc(m.instances, round, func(i *instance, round uint64) int { return cmp.Compare(i.Round, round) })
}

// openInstance returns the instance of round, or nil if round is decided or not tracked.
func (m *Machine) openInstance(round uint64) *instance {
	index, ok := m.findInstance(round)
	if !ok {
		if _, isDecided := m.findDecision(round); isDecided || !m.isTracked(round) {
			return nil
		}
		m.instances = slices.Insert(m.instances, index, newInstance(m, round))
	}
	return m.instances[index]
}

func (m *Machine) closeInstance(round uint64) {
	if index, ok := m.findInstance(round); ok {
		m.instances = slices.Delete(m.instances, index, index+1)
		m.env.DeletePrefix(machine.FormatRoundKey(instancePrefix, round))
	}
}
