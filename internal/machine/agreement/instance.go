package agreement

import (
	"fmt"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// instance is the protocol state of one undecided round. Slices are indexed by
// roster index, and times are values of Env.Uptime.
type instance struct {
	*Machine
	State
	closingState
	delayerState
	// entryLock is the lock at the moment of entering the view. Votes are checked
	// against it, not against Lock: a certificate that malicious operators withhold
	// until after the proposal would otherwise defeat every honest leader.
	entryLock *Certificate

	seals        []*roundrecord.Seal
	sealers      machine.OperatorSet // The operators in seals.
	heldSealers  machine.OperatorSet // Those whose batches are held.
	values       map[protocol.Hash]*value
	valueReplies machine.ReplyLimiter

	votes        []*protocol.Signature // For Proposals[0].
	commits      commitTally
	earlyCommits commitTally
	requests     []*Request
	inView       machine.OperatorSet // The operators that have sent their lock in this view.
	abstainers   []bool
	updateTimes  []time.Duration // When each peer's latest update arrived.

	isActive     bool // The round is closed and in the window.
	isSealed     bool // This process has signed or restored its seal.
	timeoutCount int
	viewStartAt  time.Duration
	lockedAt     time.Duration
	sealQuorumAt time.Duration
	nextResendAt time.Duration

	isChanged bool   // State differs from what was last stored and sent.
	outgoing  Update // Attachments of the next update.
}

// value is a valid set of seals.
type value struct {
	*roundrecord.Value
	tips   []roundrecord.Tip
	isHeld bool
}

func newValue(seals *roundrecord.Value) *value { return &value{Value: seals, tips: seals.Tips()} }

// instanceRecord is a stored part of an instance: its state, its own seal, or a
// value that it proposed or voted for.
type instanceRecord struct {
	Round     uint64
	State     *State
	EntryLock *Certificate
	Seal      *roundrecord.Seal
	Value     *roundrecord.Value
}

func newInstance(m *Machine, round uint64) *instance {
	size := m.env.OperatorCount() + 1
	return &instance{
		Machine:      m,
		State:        State{Round: round},
		seals:        make([]*roundrecord.Seal, size),
		values:       make(map[protocol.Hash]*value),
		votes:        make([]*protocol.Signature, size),
		commits:      commitTally{protocol.TypeCommit, m.env.Quorum(), make([]*Commit, size)},
		earlyCommits: commitTally{protocol.TypeEarlyCommit, m.env.OperatorCount(), make([]*Commit, size)},
		requests:     make([]*Request, size),
		abstainers:   make([]bool, size),
		updateTimes:  make([]time.Duration, size),
	}
}

func (i *instance) restore(stored instanceRecord) {
	switch self := i.env.Self; {
	case stored.State != nil:
		i.State, i.entryLock = *stored.State, stored.EntryLock
		i.votes[self], i.requests[self] = i.Vote, i.Request
		i.commits.latest[self], i.earlyCommits.latest[self] = i.Commit, i.EarlyCommit
	case stored.Seal != nil:
		i.addSeal(stored.Seal)
	case stored.Value != nil:
		i.values[stored.Value.Digest()] = newValue(stored.Value)
	}
}

func (i *instance) store(name string, record instanceRecord) {
	record.Round = i.Round
	i.env.Put(machine.FormatRoundKey(instancePrefix, i.Round)+name, record)
}

func (i *instance) storeValue(digest protocol.Hash) {
	i.store(fmt.Sprintf("value/%x", digest[:]), instanceRecord{Value: i.values[digest].Value})
}

func (i *instance) getStatement(statementType protocol.StatementType, view uint64, digest protocol.Hash) protocol.Statement {
	return protocol.Statement{Type: statementType, Round: i.Round, Slot: view, Digest: digest}
}

func (i *instance) getLeader(view uint64) int {
	return GetLeader(i.Round, view, i.env.OperatorCount())
}

// isAvailable reports whether operator can be expected to seal and to propose.
func (i *instance) isAvailable(operator int) bool {
	return !i.isAbstaining(operator) && !i.host.IsSuspected(operator)
}

// isAbstaining reports whether peer has recently said that it may not sign. It repeats that while
// the round is active. An older update can precede the round, and its correction can have been lost.
func (i *instance) isAbstaining(peer int) bool {
	return i.abstainers[peer] && i.env.Uptime < i.updateTimes[peer]+i.env.GetSilenceTimeout()
}

// isWaitingOutside reports whether an available peer is absent from operators.
func (i *instance) isWaitingOutside(operators machine.OperatorSet) bool {
	for operator := 1; operator < len(i.seals); operator++ {
		if operator != i.env.Self && !operators.Contains(operator) && i.isAvailable(operator) {
			return true
		}
	}
	return false
}

func (i *instance) hasConflict() bool { return len(i.Proposals) > 1 }

func (i *instance) isLockedInView() bool { return i.Lock != nil && i.Lock.View == i.View }

func (i *instance) addSeal(seal *roundrecord.Seal) {
	i.seals[seal.Signature.Operator] = seal
	i.sealers.Add(seal.Signature.Operator)
}

// getSeals returns the known seals of operators.
func (i *instance) getSeals(operators ...int) []roundrecord.Seal {
	var seals []roundrecord.Seal
	for _, operator := range operators {
		if i.seals[operator] != nil {
			seals = append(seals, *i.seals[operator])
		}
	}
	return seals
}

// flush stores and broadcasts the state if it has changed, and resends it periodically.
func (i *instance) flush() {
	isResendDue := i.env.Uptime >= i.nextResendAt && (i.isActive || i.View > 0 || len(i.Proposals) > 0)
	if !i.isChanged && !isResendDue && i.outgoing.Seals == nil {
		return
	}
	if i.isChanged {
		i.store("state", instanceRecord{State: &i.State, EntryLock: i.entryLock})
	}
	if isResendDue {
		i.nextResendAt = i.env.Uptime + resendInterval
		if i.Lock == nil {
			i.outgoing.Seals = i.getSeals(i.env.Self)
		}
		i.outgoing.MissingValue = i.findMissingValue()
		i.fetchBatches()
	}
	i.outgoing.State, i.outgoing.IsAbstaining = i.State, i.abstainers[i.env.Self]
	i.env.Broadcast(i.outgoing)
	i.isChanged, i.outgoing = false, Update{}
}

// findMissingValue returns the digest of a value that is needed in order to
// decide, vote or propose, or nil.
func (i *instance) findMissingValue() *protocol.Hash {
	var digest protocol.Hash
	if decision, decided := i.findDecidingCommits(); decision != nil {
		digest = decided
	} else if len(i.Proposals) == 1 {
		digest = i.Proposals[0].Digest
	} else if i.Lock != nil {
		digest = i.Lock.Proposal.Digest
	} else {
		return nil
	}
	if i.values[digest] != nil {
		return nil
	}
	return &digest
}

// fetchBatches requests the batches of each seal from its signer, and those of the
// proposed value from the leader.
func (i *instance) fetchBatches() {
	for operator, seal := range i.seals {
		if seal != nil && !i.heldSealers.Contains(operator) {
			i.fetchFrom(operator, seal.Tips)
		}
	}
	if len(i.Proposals) != 1 {
		return
	}
	proposed := i.values[i.Proposals[0].Digest]
	if proposed == nil || proposed.isHeld {
		return
	}
	if i.Justification != nil {
		i.host.FetchCertified(proposed.tips)
	} else {
		i.fetchFrom(i.getLeader(i.View), proposed.tips)
	}
}

func (i *instance) fetchFrom(holder int, tips []roundrecord.Tip) {
	if holder != i.env.Self {
		i.host.Fetch(holder, tips)
	}
}
