// Package release is the state machine that says when a decided input set may be
// decrypted and its header signed. Beyond the fault model a round can have two
// decisions, and decrypting both would expose their difference. The release rule
// turns such a fork into a halt.
//
// On deciding, an operator signs one confirmation of the input root. With n operators
// of which f may be malicious, a round is released in one of three ways:
//
//   - All operators have confirmed the root, so no honest one has decided another.
//   - Within the release delay after the cutoff, more than (n+f)/2 have. Two such sets share
//     more than f operators, hence an honest one, so no other root has as many. Any later,
//     the other side of a fork could finish its wait before it hears of this decision.
//   - This process has forwarded its decision and then listened for twice the release
//     delay. That is a round trip to the other side of a fork, which may have released
//     at once. Its decision or header then arrives and halts this operator.
//
// With a supermajority quorum no timing can cause a fork, so the decision itself releases a round.
package release

import (
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/protocol"
)

const resendInterval = 500 * time.Millisecond

// Confirmations carries confirmations of one input root, from their signer or from a relay.
type Confirmations struct {
	Round      uint64
	InputRoot  protocol.Hash
	Signatures []protocol.Signature
}

// MessageKind implements machine.Message.
func (Confirmations) MessageKind() string { return "release/confirmations" }

// Messages returns a zero value of each message type.
func Messages() []machine.Message { return []machine.Message{Confirmations{}} }

// Statement returns what each of the signatures signs.
func (c Confirmations) Statement() protocol.Statement {
	return protocol.Statement{Type: protocol.TypeConfirmation, Round: c.Round, Digest: c.InputRoot}
}

// Barrier is a job that the shell returns at once, unchanged, as its result. The shell
// starts a job only after it has sent all earlier messages, so the result shows that
// the decision of Round has left this process, however long its sync took.
type Barrier struct{ Round uint64 }

// round is the state of one unpublished round.
type round struct {
	confirmers machine.OperatorSet                    // Only the first confirmation of each counts.
	signatures map[protocol.Hash][]protocol.Signature // By input root. Only appended to, so messages can share them.

	isDecided   bool
	inputRoot   protocol.Hash
	isForwarded bool
	forwardedAt time.Duration // A value of Env.Uptime.

	// hasSentAll says that all operators' confirmations have been broadcast. They then go only to
	// lackingPeers, which have sent fewer since the last resend.
	hasSentAll   bool
	lackingPeers machine.OperatorSet
}

// Machine applies the release rule to every unpublished round, so the waits of overdue
// rounds run concurrently. It stores only signing records: a restart repeats the wait.
type Machine struct {
	env            *machine.Env
	rounds         map[uint64]*round
	forgottenRound uint64
	isForked       bool
	nextResendAt   time.Duration
}

// New returns a machine with no rounds.
func New(env *machine.Env) *Machine { return &Machine{env: env, rounds: map[uint64]*round{}} }

// Decide confirms inputRoot for the round with number and starts its wait. The caller
// has queued the round's decision for all peers. Repeated calls have no effect.
func (m *Machine) Decide(number uint64, inputRoot protocol.Hash) {
	r := m.openRound(number)
	if r == nil || r.isDecided {
		return
	}
	own := Confirmations{Round: number, InputRoot: inputRoot}
	signature, isSigned := m.env.SignExclusive(own.Statement())
	if !isSigned {
		m.isForked = true
		return
	}
	r.isDecided, r.inputRoot = true, inputRoot
	own.Signatures = []protocol.Signature{signature}
	m.addConfirmations(own)
	m.env.Broadcast(own)
	m.env.Start(Barrier{number})
}

// IsReleased reports whether the release rule holds for the root that was passed to
// Decide. The caller must also check that this operator has seen no fork.
func (m *Machine) IsReleased(number uint64) bool {
	r := m.rounds[number]
	if r == nil || !r.isDecided {
		return false
	}
	if protocol.IsSupermajority(m.env) {
		return true
	}
	operatorCount, confirmationCount := m.env.OperatorCount(), len(r.signatures[r.inputRoot])
	maxFaultCount := (operatorCount - 1) / 2
	isNearCutoff := m.env.Wall.Before(m.env.Network.Cutoff(number).Add(m.env.Network.ReleaseDelay))
	return confirmationCount == operatorCount || isNearCutoff && 2*confirmationCount > operatorCount+maxFaultCount ||
		r.isForwarded && m.env.Uptime-r.forwardedAt >= 2*m.env.Network.ReleaseDelay
}

// IsForked reports whether Decide was given another root than the one that this
// operator had confirmed for the same round before a restart.
func (m *Machine) IsForked() bool { return m.isForked }

// Forget drops all rounds up to lastRound, which have been published.
func (m *Machine) Forget(lastRound uint64) {
	m.forgottenRound = lastRound
	maps.DeleteFunc(m.rounds, func(number uint64, _ *round) bool { return number <= lastRound })
}

// HandleMessage processes a message from a peer, and ignores those of other machines.
func (m *Machine) HandleMessage(sender int, message machine.Message) {
	confirmations, ok := message.(Confirmations)
	if !ok {
		return
	}
	m.addConfirmations(confirmations)
	if r := m.rounds[confirmations.Round]; r != nil && len(confirmations.Signatures) < m.env.OperatorCount() {
		r.lackingPeers.Add(sender)
	}
}

// HandleResult processes a result from the shell, and ignores those of other machines.
func (m *Machine) HandleResult(result machine.Result) {
	if barrier, ok := result.(Barrier); ok {
		if r := m.rounds[barrier.Round]; r != nil {
			r.isForwarded, r.forwardedAt = true, m.env.Uptime
		}
	}
}

// Tick resends the confirmations of the oldest decided roots, those of peers included.
func (m *Machine) Tick() {
	if m.env.Uptime < m.nextResendAt {
		return
	}
	m.nextResendAt = m.env.Uptime + resendInterval
	for _, number := range slices.Sorted(maps.Keys(m.rounds)) {
		if r := m.rounds[number]; r.isDecided && number <= m.forgottenRound+agreement.TrackedRoundCount {
			m.resendConfirmations(number, r)
		}
	}
}

func (m *Machine) resendConfirmations(number uint64, r *round) {
	message := Confirmations{number, r.inputRoot, slices.Clip(r.signatures[r.inputRoot])}
	if r.hasSentAll {
		for peer := range r.lackingPeers.All() {
			m.env.Send(peer, message)
		}
	} else {
		m.env.Broadcast(message)
	}
	r.hasSentAll, r.lackingPeers = len(message.Signatures) == m.env.OperatorCount(), 0
}

func (m *Machine) addConfirmations(confirmations Confirmations) {
	r := m.openRound(confirmations.Round)
	if r == nil || len(confirmations.Signatures) > m.env.OperatorCount() {
		return
	}
	for _, signature := range confirmations.Signatures {
		if r.confirmers.Contains(signature.Operator) {
			continue
		}
		// No honest peer relays an invalid signature, so the rest costs no verification.
		if m.env.Keys.Verify(confirmations.Statement(), signature) != nil {
			return
		}
		r.confirmers.Add(signature.Operator)
		r.signatures[confirmations.InputRoot] = append(r.signatures[confirmations.InputRoot], signature)
	}
}

// openRound returns the state of a round, or nil if it is published or too far ahead to be decided.
func (m *Machine) openRound(number uint64) *round {
	if m.rounds[number] == nil && number > m.forgottenRound && number <= max(m.forgottenRound, m.env.GetDecidedRound())+agreement.TrackedRoundCount {
		m.rounds[number] = &round{signatures: map[protocol.Hash][]protocol.Signature{}}
	}
	return m.rounds[number]
}
