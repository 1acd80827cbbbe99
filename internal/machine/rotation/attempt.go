package rotation

import (
	"slices"

	"petrel.example/petrel/internal/crypto/dkg"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/protocol"
)

// attempt is one run of key generation. Each step needs a contribution from every operator: a share key,
// a commitment to a dealing, that dealing, and an approval. Its slices are in roster order, and an
// element never changes once it is set.
type attempt struct {
	env *machine.Env
	Attempt
	parent protocol.Hash

	shareKeys, commitments []*SignedValue
	ceremony               *dkg.Ceremony // Set once shareKeys is complete.
	dealings               []dkg.Dealing
	heldDealings           machine.OperatorSet
	isRevealed, isStoring  bool
	amendment              *protocol.Amendment // Set once this operator has stored its share.

	dispute *Dispute // This operator's own.
	// accusers are the peers whose dispute has been given to the shell.
	accusers machine.OperatorSet
	// culprits are the operators that have provably broken the rules, or this one after a local failure.
	culprits machine.OperatorSet
	localErr error
	// relayed are the peers that have been sent a missing dealing since the last call of resend.
	relayed machine.OperatorSet
}

func startAttempt(env *machine.Env, expiryRound uint64, parent protocol.Hash) *attempt {
	count := env.OperatorCount()
	env.Start(CreateShareKey{Attempt{expiryRound}})
	return &attempt{
		env:         env,
		Attempt:     Attempt{expiryRound},
		parent:      parent,
		shareKeys:   make([]*SignedValue, count),
		commitments: make([]*SignedValue, count),
		dealings:    make([]dkg.Dealing, count),
	}
}

// NewStatement returns what an operator signs for a SignedValue of the attempt with expiryRound.
func NewStatement(statementType protocol.StatementType, expiryRound uint64, value protocol.Hash) protocol.Statement {
	return protocol.Statement{Type: statementType, Round: expiryRound, Digest: value}
}

func (a *attempt) signValue(statementType protocol.StatementType, value protocol.Hash) *SignedValue {
	return &SignedValue{value, a.env.Keys.Sign(NewStatement(statementType, a.ExpiryRound, value)).Bytes}
}

func (a *attempt) broadcastState() {
	shareKeys, commitments := slices.Clone(a.shareKeys), slices.Clone(a.commitments)
	a.env.Broadcast(State{a.ExpiryRound, a.parent, shareKeys, commitments, a.heldDealings, a.dispute})
}

func (a *attempt) resend() {
	a.relayed = 0
	a.broadcastState()
}

// mergeValues adds the valid elements of the untrusted received to known, and reports whether the two agree.
// A second value does not end the attempt: its signer could show it to one operator, who would then seem to block.
func (a *attempt) mergeValues(statementType protocol.StatementType, known, received []*SignedValue) (isEqual bool) {
	if len(received) != len(known) {
		return false
	}
	isEqual = true
	for offset, value := range received {
		if value == nil || known[offset] != nil && known[offset].Value == value.Value {
			isEqual = isEqual && value != nil
			continue
		}
		signature := protocol.Signature{Operator: offset + 1, Bytes: value.Signature}
		if a.env.Keys.Verify(NewStatement(statementType, a.ExpiryRound, value.Value), signature) != nil {
			return false
		}
		// Only the process that has drawn this operator's secrets can use its values.
		if known[offset] == nil && signature.Operator != a.env.Self {
			known[offset] = value
		} else {
			a.culprits.Add(signature.Operator)
			isEqual = false
		}
	}
	return isEqual
}

func (a *attempt) handleMessage(sender int, message machine.Message) {
	switch message := message.(type) {
	case State:
		if message.ExpiryRound == a.ExpiryRound && message.Parent == a.parent {
			a.handleState(sender, message)
		}
	case Reveal:
		if message.ExpiryRound == a.ExpiryRound {
			a.handleReveal(message)
		}
	}
}

func (a *attempt) handleState(sender int, state State) {
	isEqual := a.mergeValues(protocol.TypeShareKey, a.shareKeys, state.ShareKeys) &&
		a.mergeValues(protocol.TypeDealing, a.commitments, state.Commitments)
	if a.advance(); !isEqual {
		return
	}
	// A dealer could otherwise withhold its dealing from one operator, who would then seem to block.
	for dealer := range (a.heldDealings &^ state.HeldDealings).All() {
		if !a.relayed.Contains(sender) {
			a.relayed.Add(sender)
			a.env.Send(sender, Reveal{a.ExpiryRound, dealer, a.dealings[dealer-1]})
		}
	}
	if dispute := state.Dispute; dispute != nil && a.heldDealings.Contains(dispute.Dealer) &&
		!a.accusers.Contains(sender) {
		a.accusers.Add(sender)
		a.env.Start(CheckDispute{a.Attempt, *a.ceremony, a.dealings[dispute.Dealer-1], sender, *dispute})
	}
}

func (a *attempt) handleReveal(reveal Reveal) {
	dealer := reveal.Dealer
	if a.ceremony == nil || dealer < 1 || dealer > len(a.dealings) || a.heldDealings.Contains(dealer) {
		return
	}
	if commitment := a.commitments[dealer-1]; commitment != nil &&
		a.ceremony.HashDealing(dealer, reveal.Dealing) == commitment.Value {
		a.dealings[dealer-1] = reveal.Dealing
		a.heldDealings.Add(dealer)
		a.advance()
	}
}

func (a *attempt) handleResult(result machine.Result) {
	outcome, isAttemptResult := result.(interface{ getAttemptResult() AttemptResult })
	if !isAttemptResult || outcome.getAttemptResult().ExpiryRound != a.ExpiryRound {
		return
	} else if err := outcome.getAttemptResult().Err; err != nil {
		a.localErr = err
		return
	}
	self := a.env.Self
	switch result := result.(type) {
	case ShareKeyCreated:
		a.shareKeys[self-1] = a.signValue(protocol.TypeShareKey, result.PublicKey)
		a.broadcastState()
	case DealingCreated:
		if result.InvalidRecipient != 0 {
			a.culprits.Add(result.InvalidRecipient)
			return
		}
		a.commitments[self-1] = a.signValue(protocol.TypeDealing, a.ceremony.HashDealing(self, result.Dealing))
		a.dealings[self-1] = result.Dealing
		a.heldDealings.Add(self)
		a.broadcastState()
	case ShareStored:
		if a.dispute = result.Dispute; a.dispute != nil {
			a.culprits.Add(a.dispute.Dealer)
			a.broadcastState()
			return
		}
		change := protocol.KeyChange{ID: result.KeyID, Parent: a.parent, Roster: a.env.Network.GetRosterID()}
		a.amendment = &protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: a.ExpiryRound, Key: change}
	case DisputeChecked:
		a.culprits.Add(result.Culprit)
	}
	a.advance()
}

// advance starts each step whose inputs are complete.
func (a *attempt) advance() {
	if a.ceremony == nil && !slices.Contains(a.shareKeys, nil) {
		a.ceremony = new(a.newCeremony())
		a.env.Start(CreateDealing{a.Attempt, *a.ceremony})
	}
	if !a.isRevealed && !slices.Contains(a.commitments, nil) {
		a.isRevealed = true
		a.broadcastState() // It gives each peer the commitment before the dealing.
		a.env.Broadcast(Reveal{a.ExpiryRound, a.env.Self, a.dealings[a.env.Self-1]})
	}
	if !a.isStoring && a.heldDealings.Len() == len(a.dealings) {
		a.isStoring = true
		a.env.Start(StoreShare{a.Attempt, *a.ceremony, a.dealings})
	}
}

// newCeremony derives an ID that is fresh if any share key is.
func (a *attempt) newCeremony() dkg.Ceremony {
	ceremony := dkg.Ceremony{Roster: a.env.Network.GetRosterID(), Threshold: a.env.Quorum()}
	e := canonical.NewEncoder("petrel/v1/rotation").Append32(a.parent).AppendUint64(a.ExpiryRound)
	for _, shareKey := range a.shareKeys {
		ceremony.ShareKeys, e = append(ceremony.ShareKeys, shareKey.Value), e.Append32(shareKey.Value)
	}
	ceremony.ID = e.Sum()
	return ceremony
}

// diagnose says why a has not ended with a key that approvers, the known signers of its amendment, complete.
func (a *attempt) diagnose(approvers machine.OperatorSet) Failure {
	failure := Failure{ExpiryRound: a.ExpiryRound, Err: a.localErr}
	findMissing := func(values []*SignedValue) machine.OperatorSet {
		return a.env.SelectOperators(func(operator int) bool { return values[operator-1] == nil })
	}
	all := a.env.GetPeers() | machine.NewOperatorSet(a.env.Self)
	switch {
	case a.localErr != nil:
		failure.Reason, failure.Blockers = ReasonLocalFailure, machine.NewOperatorSet(a.env.Self)
	case a.culprits != 0:
		failure.Reason, failure.Blockers = ReasonInvalidMessage, a.culprits
	case a.ceremony == nil:
		failure.Reason, failure.Blockers = ReasonAbsent, findMissing(a.shareKeys)
	case !a.isRevealed:
		failure.Reason, failure.Blockers = ReasonNoDealing, findMissing(a.commitments)
	case !a.isStoring:
		failure.Reason, failure.Blockers = ReasonNoDealing, all&^a.heldDealings
	case a.amendment == nil:
		failure.Reason, failure.Blockers = ReasonNoApproval, machine.NewOperatorSet(a.env.Self)
	case approvers != all:
		failure.Reason, failure.Blockers = ReasonNoApproval, all&^approvers
	default:
		failure.Reason = ReasonNotAdopted
	}
	return failure
}
