package rotation

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

const (
	candidateAttemptKey = "rotation/candidate-attempt"
	approvedPrefix      = "rotation/approved-roster/"
	// candidatePriorityRoundCount is how long a proposed roster has the next key to itself. An operator
	// could otherwise put off its replacement by starting a rotation whenever one is possible.
	candidatePriorityRoundCount = 3 * AttemptRoundCount
)

// FormatApprovedKey returns the key of the record that a Candidate stores with each approval for the roster rosterID.
// The record shows that the store is older than everything else that this operator signs in that roster.
func FormatApprovedKey(rosterID protocol.Hash) string { return approvedPrefix + rosterID.String() }

// RosterApproval is the sender's approval of the roster key of one attempt.
type RosterApproval struct {
	ExpiryRound uint64
	Signature   protocol.Signature
}

// MessageKind implements machine.Message.
func (RosterApproval) MessageKind() string { return "rotation/roster-approval" }

// OfferRosterKey is the job of passing a fully approved roster key to the operators of the present roster.
// It has no result, and is repeated until its attempt ends.
type OfferRosterKey struct{ Amendment protocol.Amendment }

// Candidate implements machine.Machine for one operator of a proposed roster, and generates that roster's key. Its
// Env has that roster and only the time, so it works alike for a newcomer and beside the replica of a member.
type Candidate struct {
	env    *machine.Env
	roster *protocol.Roster

	parent         protocol.KeyEpoch
	publishedRound uint64
	isProposed     bool

	attempt         *attempt // Nil between attempts.
	lastExpiryRound uint64   // As in Machine.
	approvals       []protocol.Signature
	failure         *Failure
	nextResendAt    time.Duration
}

// NewCandidate returns a machine without state. env.Network is the view of the network under roster.
func NewCandidate(env *machine.Env, roster *protocol.Roster) *Candidate {
	return &Candidate{env: env, roster: roster}
}

// Restore implements machine.Machine.
func (c *Candidate) Restore(key string, value []byte) error {
	if key == candidateAttemptKey {
		return machine.Decode(value, &c.lastExpiryRound)
	}
	return nil
}

// SetProgress supplies the configuration of the latest certified header, whose round is publishedRound.
func (c *Candidate) SetProgress(configuration *protocol.Configuration, publishedRound uint64) {
	c.parent, c.publishedRound = configuration.Keys().GetLatest(), publishedRound
	proposed := configuration.LatestSettings().GetProposedRoster(publishedRound + 1).Roster
	c.isProposed = proposed != nil && proposed.ComputeID() == c.env.Network.GetRosterID()
}

// GetFailure returns the last attempt that has ended without all approvals, or nil. Its indexes are those of the roster.
func (c *Candidate) GetFailure() *Failure { return c.failure }

// HandleMessage implements machine.Machine.
func (c *Candidate) HandleMessage(sender int, message machine.Message) {
	a := c.attempt
	if a == nil {
		return
	}
	a.handleMessage(sender, message)
	approval, isApproval := message.(RosterApproval)
	if isApproval && a.amendment != nil && approval.ExpiryRound == a.ExpiryRound && approval.Signature.Operator == sender &&
		!c.getApprovers().Contains(sender) && c.env.Keys.Verify(c.getAmendment().Statement(), approval.Signature) == nil {
		c.approvals = append(c.approvals, approval.Signature)
		// The sender may have stored its share later, and so have ignored this operator's approval.
		c.env.Send(sender, RosterApproval{a.ExpiryRound, c.approvals[0]})
		c.offerKey()
	}
}

// HandleResult implements machine.Machine.
func (c *Candidate) HandleResult(result machine.Result) {
	a := c.attempt
	if a == nil {
		return
	}
	if a.handleResult(result); a.amendment != nil && c.approvals == nil {
		c.env.Put(FormatApprovedKey(c.env.Network.GetRosterID()), true)
		c.approvals = []protocol.Signature{c.env.Keys.Sign(c.getAmendment().Statement())}
		c.env.Broadcast(RosterApproval{a.ExpiryRound, c.approvals[0]})
	}
}

// Tick implements machine.Machine.
func (c *Candidate) Tick() {
	openRound := c.env.Network.OpenRound(c.env.Wall)
	if a := c.attempt; a != nil && (openRound > a.ExpiryRound || a.parent != c.parent.ID || !c.isProposed) {
		c.env.Start(ForgetShareKey{a.Attempt})
		c.attempt, c.failure = nil, new(a.diagnose(c.getApprovers()))
		if c.failure.Reason == ReasonNotAdopted || a.parent != c.parent.ID {
			c.failure = nil
		}
	}
	expiryRound := (openRound + AttemptRoundCount - 1) / AttemptRoundCount * AttemptRoundCount
	// A clock that is far ahead must not use up the attempts of later rounds.
	isCurrent := openRound > c.publishedRound && openRound <= c.publishedRound+1+AttemptRoundCount
	if c.attempt == nil && c.isProposed && isCurrent && c.parent.FirstLabel <= openRound && expiryRound > c.lastExpiryRound {
		c.lastExpiryRound, c.approvals = expiryRound, nil
		c.env.Put(candidateAttemptKey, expiryRound)
		c.attempt = startAttempt(c.env, expiryRound, c.parent.ID)
	}
	if c.attempt == nil || c.env.Uptime < c.nextResendAt {
		return
	}
	c.nextResendAt = c.env.Uptime + getResendInterval(c.env)
	if len(c.approvals) < c.env.OperatorCount() {
		c.attempt.resend()
	}
	if c.approvals != nil {
		c.env.Broadcast(RosterApproval{c.attempt.ExpiryRound, c.approvals[0]})
		c.offerKey()
	}
}

func (c *Candidate) getApprovers() (approvers machine.OperatorSet) {
	for _, approval := range c.approvals {
		approvers.Add(approval.Operator)
	}
	return approvers
}

// getAmendment requires that the attempt has a key.
func (c *Candidate) getAmendment() protocol.Amendment {
	amendment := *c.attempt.amendment
	amendment.Roster, amendment.Approvals = c.roster, slices.Clone(c.approvals)
	return amendment
}

func (c *Candidate) offerKey() {
	if len(c.approvals) == c.env.OperatorCount() {
		c.env.Start(OfferRosterKey{c.getAmendment()})
	}
}
