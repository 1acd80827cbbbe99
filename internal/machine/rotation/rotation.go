// Package rotation is the pure state machine that replaces the network's encryption key. It runs
// key generation with its peers when a rotation is due, approves the resulting key amendment, and
// tracks which keys and shares this operator has. docs/design/rotation.md has the design.
package rotation

import (
	"cmp"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

const (
	attemptKey = "rotation/attempt"
	// AttemptRoundCount is the number of rounds that one attempt lasts. An operator that
	// dislikes a key can only abort, so this limits how far it can bias the result.
	AttemptRoundCount = 3
	maxResendInterval = 2 * time.Second
)

// Reason says why an attempt has failed.
type Reason string

// The reasons of a Failure.
const (
	ReasonAbsent         Reason = "absent"          // The blockers did not join.
	ReasonNoDealing      Reason = "no_dealing"      // They joined and dealt nothing.
	ReasonInvalidMessage Reason = "invalid_message" // They signed two values, an invalid dealing or a false dispute.
	ReasonNoApproval     Reason = "no_approval"     // They did not approve the key.
	ReasonNotAdopted     Reason = "not_adopted"     // All approved, but too late. There are no blockers.
	ReasonLocalFailure   Reason = "local_failure"   // This operator could not store its share.
)

// Failure describes an attempt that has ended without an adopted key.
type Failure struct {
	ExpiryRound uint64
	Reason      Reason
	Blockers    machine.OperatorSet
	Err         error // With ReasonLocalFailure.
}

// Host is what the machine needs of the pool of amendments.
type Host interface {
	// ApproveKey approves amendment, unless that is done. After an error, the next tick repeats it.
	ApproveKey(amendment protocol.Amendment)
	// GetApprovers returns the known signers of the pending amendment.
	GetApprovers(amendment protocol.Amendment) machine.OperatorSet
}

// Machine implements machine.Machine. In a network without protocol.KeyEpochMarker it does nothing.
type Machine struct {
	env  *machine.Env
	host Host
	inventory

	closedRound uint64
	maySign     bool
	attempt     *attempt // Nil between attempts.
	// lastExpiryRound names the latest attempt that this or an earlier process has joined. None is
	// joined twice: the secrets of the first process are gone, and a second share key would be a lie.
	lastExpiryRound uint64
	approvers       machine.OperatorSet // Of the attempt's amendment.
	// ended is the result of the last attempt until its last round is decided, and then becomes failure.
	ended, failure *Failure
	nextResendAt   time.Duration
}

// New returns a machine without state. isLossAccepted is the administrator's consent to give up a lost key.
func New(env *machine.Env, host Host, isLossAccepted bool) *Machine {
	return &Machine{env: env, host: host, inventory: newInventory(env, isLossAccepted)}
}

// Restore implements machine.Machine.
func (m *Machine) Restore(key string, value []byte) error {
	if key == attemptKey {
		return machine.Decode(value, &m.lastExpiryRound)
	}
	return nil
}

// SetProgress supplies the last round that a quorum of clocks has closed, the last published one, and whether the
// operator may sign. It follows each change of Env.Configuration, and precedes each job that needs a key.
func (m *Machine) SetProgress(closedRound, publishedRound uint64, maySign bool) {
	// closedRound can decrease, after clocks that were ahead have been corrected.
	m.closedRound = max(cmp.Or(closedRound, m.closedRound), m.env.GetDecidedRound())
	m.maySign = maySign && (closedRound > 0 || m.closedRound == 0) // Otherwise no quorum of clocks is heard.
	if m.isEnabled() {
		m.reportKeys(publishedRound)
	}
}

func (m *Machine) isEnabled() bool { return m.env.Configuration.LatestSettings().HasKeyEpochs }

// GetFailure returns the last failed attempt to replace the latest key, or nil.
func (m *Machine) GetFailure() *Failure { return m.failure }

// HandleMessage implements machine.Machine.
func (m *Machine) HandleMessage(sender int, message machine.Message) {
	switch message := message.(type) {
	case State:
		if m.attempt == nil && message.ExpiryRound == m.getExpiryRound() && message.Parent == m.getLatestKey().ID {
			m.tryStartAttempt()
		}
	case Shortage:
		m.handleShortage(sender, message)
	case KeyReply:
		m.handleKeyReply(message)
	}
	if m.attempt != nil {
		m.attempt.handleMessage(sender, message)
	}
}

// HandleResult implements machine.Machine.
func (m *Machine) HandleResult(result machine.Result) {
	if held, isHeld := result.(SharesHeld); isHeld {
		m.handleSharesHeld(held)
	} else if m.attempt != nil {
		m.attempt.handleResult(result)
		m.approveKey()
	}
}

// Tick implements machine.Machine.
func (m *Machine) Tick() {
	if !m.isEnabled() {
		return
	}
	m.approveKey()
	m.endAttempt()
	if m.attempt == nil && (m.getExpiryRound() >= GetDueRound(m.env.Configuration) || m.lacksShare(m.getLatestKey())) {
		m.tryStartAttempt()
	}
	if m.env.Uptime < m.nextResendAt {
		return
	}
	m.nextResendAt = m.env.Uptime + getResendInterval(m.env)
	m.reportShortage()
	if m.attempt != nil && m.approvers.Len() < m.env.OperatorCount() {
		m.attempt.resend()
	}
}

func getResendInterval(env *machine.Env) time.Duration {
	return min(maxResendInterval, env.Network.RoundDuration/8)
}

func (m *Machine) getLatestKey() protocol.KeyEpoch { return m.env.Configuration.Keys().GetLatest() }

// GetDueRound returns the expiry_round of the first scheduled attempt to replace the latest key of c.
func GetDueRound(c *protocol.Configuration) uint64 {
	firstLabel := c.Keys().GetLatest().FirstLabel
	if !c.Settings(firstLabel).HasKeyEpochs {
		return firstLabel // The key is from before the marker, so the backups hold its shares.
	}
	return firstLabel + c.Network().GetEpochRoundCount() - protocol.KeyDelay
}

// getExpiryRound returns that of the attempt that can run now. It ends when that round closes.
func (m *Machine) getExpiryRound() uint64 {
	openRound, dueRound := m.closedRound+1, GetDueRound(m.env.Configuration)
	return openRound + (AttemptRoundCount+dueRound%AttemptRoundCount-openRound%AttemptRoundCount)%AttemptRoundCount
}

func (m *Machine) tryStartAttempt() {
	expiryRound, nextRound, parent := m.getExpiryRound(), m.env.GetDecidedRound()+1, m.getLatestKey()
	configuration := m.env.Configuration
	proposal := configuration.LatestSettings().GetProposedRoster(nextRound)
	switch {
	case !m.maySign || expiryRound <= m.lastExpiryRound || !configuration.IsRosterLabel(parent.FirstLabel):
	case proposal.Roster != nil && nextRound < max(proposal.AdoptedRound, parent.FirstLabel)+candidatePriorityRoundCount:
	case !configuration.Settings(nextRound).HasKeyEpochs || parent.FirstLabel > nextRound:
	case configuration.LatestSettings().IsAfterFinalRound(expiryRound + protocol.KeyDelay):
	case nextRound+AttemptRoundCount <= m.closedRound: // Approved keys would only accumulate.
	default:
		m.lastExpiryRound, m.approvers = expiryRound, 0
		m.env.Put(attemptKey, expiryRound)
		m.attempt = startAttempt(m.env, expiryRound, parent.ID)
	}
}

func (m *Machine) approveKey() {
	if a := m.attempt; a != nil && a.amendment != nil && m.maySign {
		m.host.ApproveKey(*a.amendment)
		m.approvers |= m.host.GetApprovers(*a.amendment)
	}
}

// endAttempt ends the attempt once its time is over or its parent is replaced, and updates the failure.
func (m *Machine) endAttempt() {
	latest := m.getLatestKey()
	if a := m.attempt; a != nil && (a.parent != latest.ID || m.closedRound >= a.ExpiryRound) {
		m.env.Start(ForgetShareKey{a.Attempt})
		m.attempt, m.ended = nil, new(a.diagnose(m.approvers))
	}
	switch {
	case latest.FirstLabel > m.env.GetDecidedRound()+1: // A key is adopted, and not in force yet.
		m.ended, m.failure = nil, nil
	case m.ended != nil && m.ended.ExpiryRound <= m.env.GetDecidedRound():
		m.ended, m.failure = nil, m.ended
	}
	if m.failure != nil && m.failure.ExpiryRound < latest.FirstLabel {
		m.failure = nil // Catching up has skipped the rounds before that key.
	}
}
