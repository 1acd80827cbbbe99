package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	amendmentPrefix         = "replica/amendment/"
	amendmentGossipInterval = 2 * time.Second
	// maxPendingApprovals bounds the pending amendments that one operator can introduce.
	maxPendingApprovals = 16
)

// Errors of ApproveAmendment, besides those of protocol.Configuration.CheckAmendment.
var (
	ErrRecovering       = errors.New("the operator is recovering and signs nothing yet")
	ErrTooManyApprovals = fmt.Errorf("this operator has already approved %d pending amendments", maxPendingApprovals)
)

// Approvals carries a pending amendment with the approvals that the sender has gathered.
type Approvals struct {
	Amendment protocol.Amendment
}

// MessageKind implements machine.Message.
func (Approvals) MessageKind() string { return "replica/approvals" }

// ApproveAmendment signs amendment, stores it and sends it to all peers. Once a
// quorum has approved it, it enters this operator's seals until a round adopts it.
// Repeating the call has no further effect.
func (r *Replica) ApproveAmendment(amendment protocol.Amendment) error {
	if amendment.IsKeyAmendment() {
		return ErrKeyAmendment
	}
	return r.approveAmendment(amendment)
}

func (r *Replica) approveAmendment(amendment protocol.Amendment) error {
	if !r.isRunning {
		return ErrRecovering
	}
	pool := &r.amendments
	if err := pool.checkAdoptable(amendment); err != nil {
		return err
	}
	index := pool.find(amendment.Digest())
	if index < 0 && !pool.hasCapacity(r.env.Self) {
		return ErrTooManyApprovals
	}
	if index < 0 || !isApprovedBy(pool.pending[index], r.env.Self) {
		if err := pool.checkOrder(amendment); err != nil {
			return err
		}
	}
	amendment.Approvals = []protocol.Signature{r.env.Keys.Sign(amendment.Statement())}
	pool.receive(amendment)
	pool.nextGossipAt = 0
	return nil
}

// amendmentPool gathers approvals for the amendments that no round has adopted yet.
type amendmentPool struct {
	env          *machine.Env
	pending      []protocol.Amendment // Each has at least one approval, and all are verified.
	dropped      []DroppedAmendment
	nextGossipAt time.Duration
}

// DroppedAmendment is an amendment that this operator has approved, and that no round can adopt any more.
type DroppedAmendment struct {
	Amendment protocol.Amendment
	Cause     error
}

// TakeDroppedAmendments returns those since the last call.
func (r *Replica) TakeDroppedAmendments() (dropped []DroppedAmendment) {
	dropped, r.amendments.dropped = r.amendments.dropped, nil
	return dropped
}

func (p *amendmentPool) restore(key string, value []byte) error {
	if !strings.HasPrefix(key, amendmentPrefix) {
		return nil
	}
	var amendment protocol.Amendment
	if err := machine.Decode(value, &amendment); err != nil {
		return err
	}
	p.pending = append(p.pending, amendment)
	return nil
}

// checkAdoptable returns nil if the next undecided round could adopt amendment,
// and it keeps the rules of the network file.
func (p *amendmentPool) checkAdoptable(amendment protocol.Amendment) error {
	return p.checkWithSettings(p.env.Configuration.LatestSettings(), amendment)
}

// checkPending is checkAdoptable, but also passes an amendment that only waits for protocol.OnTimeMarker.
func (p *amendmentPool) checkPending(amendment protocol.Amendment) error {
	settings := p.env.Configuration.LatestSettings()
	settings.IsOnTimeEnforced = true
	return p.checkWithSettings(settings, amendment)
}

func (p *amendmentPool) checkWithSettings(settings protocol.Settings, amendment protocol.Amendment) error {
	if err := p.env.Configuration.CheckAmendment(p.env.GetDecidedRound()+1, amendment); err != nil {
		return err
	}
	if p.env.GetDecidedRound() >= p.env.Configuration.GetLastRosterLabel() {
		return fmt.Errorf("%w: this roster has ended with round %d; approve the amendment again in the next one",
			protocol.ErrAmendmentInapplicable, p.env.Configuration.GetLastRosterLabel())
	}
	if settings.IsAfterFinalRound(p.env.GetDecidedRound()) {
		return fmt.Errorf("%w: the network has ended with round %d; if it has a successor, amend that with its own network file and operator directory",
			protocol.ErrAmendmentInapplicable, settings.FinalRound)
	}
	for _, issuer := range p.env.Configuration.ListRevokedIssuers() {
		if slices.Contains(amendment.AddIssuers, issuer) {
			return fmt.Errorf("%w: it adds the revoked issuer %s; create a new key", protocol.ErrAmendmentInapplicable, issuer)
		}
	}
	return settings.WithRosterOf(p.env.Network.GetFirstLabel()).CheckNewAmendment(amendment)
}

func (p *amendmentPool) find(digest protocol.Hash) int {
	return slices.IndexFunc(p.pending, func(a protocol.Amendment) bool { return a.Digest() == digest })
}

func isApprovedBy(amendment protocol.Amendment, operator int) bool {
	return slices.ContainsFunc(amendment.Approvals, func(s protocol.Signature) bool { return s.Operator == operator })
}

func (p *amendmentPool) hasCapacity(approver int) bool {
	approvedCount := 0
	for _, amendment := range p.pending {
		if isApprovedBy(amendment, approver) && !amendment.IsRosterKey() {
			approvedCount++
		}
	}
	return approvedCount < maxPendingApprovals
}

// receive merges the valid approvals of an untrusted amendment into the pool.
func (p *amendmentPool) receive(received protocol.Amendment) {
	if received.IsRosterKey() {
		p.receiveRosterKey(received)
		return
	}
	if len(received.Approvals) > p.env.OperatorCount() {
		return
	}
	statement, merged := received.Statement(), received
	merged.Approvals = nil
	index := p.find(statement.Digest)
	if index >= 0 {
		merged.Approvals = slices.Clone(p.pending[index].Approvals)
	}
	isNew := func(approval protocol.Signature) bool { return !isApprovedBy(merged, approval.Operator) }
	if !slices.ContainsFunc(received.Approvals, isNew) || p.checkPending(received) != nil {
		return
	}
	isAccepted := false
	for _, approval := range received.Approvals {
		if isNew(approval) && p.env.Keys.Verify(statement, approval) == nil {
			merged.Approvals = append(merged.Approvals, approval)
			isAccepted = isAccepted || index >= 0 || p.hasCapacity(approval.Operator)
		}
	}
	if !isAccepted {
		return
	}
	roundrecord.SortSignatures(merged.Approvals)
	if index >= 0 {
		p.pending[index] = merged
	} else {
		p.pending = append(p.pending, merged)
	}
	p.env.Put(amendmentPrefix+statement.Digest.String(), merged)
}

// tick drops the amendments that are adopted, expired or inapplicable, and resends the rest.
func (p *amendmentPool) tick() {
	if p.env.Uptime < p.nextGossipAt {
		return
	}
	p.nextGossipAt = p.env.Uptime + amendmentGossipInterval
	var remaining []protocol.Amendment
	for _, amendment := range p.pending {
		if err := p.checkPending(amendment); err != nil {
			p.env.DeletePrefix(amendmentPrefix + amendment.Digest().String())
			if isApprovedBy(amendment, p.env.Self) && !amendment.IsKeyAmendment() && !errors.Is(err, protocol.ErrAmendmentAdopted) {
				p.dropped = append(p.dropped, DroppedAmendment{amendment, err})
			}
			continue
		}
		remaining = append(remaining, amendment)
		p.env.Broadcast(Approvals{amendment})
	}
	p.pending = remaining
}

// listApproved returns the amendments for a seal. One that waits for protocol.OnTimeMarker may
// follow it in the same seal, because both then apply from the same label.
func (p *amendmentPool) listApproved() []protocol.Amendment {
	approved := slices.DeleteFunc(slices.Clone(p.pending), func(amendment protocol.Amendment) bool {
		return len(amendment.Approvals) < amendment.CountRequiredApprovals(p.env) || p.checkPending(amendment) != nil
	})
	if index := slices.IndexFunc(approved, func(a protocol.Amendment) bool { return a.Marker() == protocol.OnTimeMarker }); index >= 0 {
		approved[0], approved[index] = approved[index], approved[0] // A seal takes only the first ones.
		return approved
	}
	return slices.DeleteFunc(approved, func(amendment protocol.Amendment) bool { return p.checkAdoptable(amendment) != nil })
}
