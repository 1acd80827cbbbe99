package agreement

import (
	"cmp"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// maxSealsPerUpdate covers the sender's seal and the recipient's.
const maxSealsPerUpdate = 2

// receive adopts each valid part of update that is new. It signs nothing.
func (i *instance) receive(sender int, update *Update) {
	state := &update.State
	if len(update.Seals) > maxSealsPerUpdate || len(state.Proposals) > 2 || !i.areWithinLimits(update.Seals) {
		return
	}
	i.abstainers[sender], i.updateTimes[sender] = update.IsAbstaining, i.env.Uptime
	for index := range update.Seals {
		i.receiveSeal(&update.Seals[index])
	}
	if state.View > i.View && i.isValidViewProof(state.View, state.ViewProof) {
		i.enterView(state.View, state.ViewProof)
	}
	if state.View == i.View {
		i.inView.Add(sender)
		for _, proposal := range state.Proposals {
			i.receiveProposal(proposal)
		}
		if state.Vote != nil && len(state.Proposals) > 0 {
			i.receiveVote(sender, state.Proposals[0].Digest, state.Vote)
		}
	}
	i.receiveCertificate(state.Justification)
	i.receiveCertificate(state.Lock)
	i.receiveCommit(i.commits, sender, state.Commit)
	i.receiveCommit(i.earlyCommits, sender, state.EarlyCommit)
	i.receiveRequest(sender, state.Request)
	i.receiveValue(update.Value)
	if update.MissingValue != nil && i.values[*update.MissingValue] != nil && i.valueReplies.AllowReply(sender, i.env.Uptime, resendInterval) {
		i.env.Send(sender, Update{State: i.State, Value: i.values[*update.MissingValue].Value, IsAbstaining: i.abstainers[i.env.Self]})
	}
}

func (i *instance) isSignedBy(operator int, statement protocol.Statement, signature protocol.Signature) bool {
	return signature.Operator == operator && i.env.Keys.Verify(statement, signature) == nil
}

func (i *instance) receiveSeal(seal *roundrecord.Seal) {
	if seal.Round != i.Round || i.sealers.Contains(seal.Signature.Operator) || seal.Verify(i.env.Keys) != nil {
		return
	}
	i.addSeal(seal)
	i.fetchFrom(seal.Signature.Operator, seal.Tips)
}

func (i *instance) isValidViewProof(view uint64, proof []Request) bool {
	if len(proof) != i.env.Quorum() {
		return false
	}
	var signers machine.OperatorSet
	for _, request := range proof {
		if request.View < view || i.env.Keys.Verify(i.getRequestStatement(request.View), request.Signature) != nil {
			return false
		}
		signers.Add(request.Signature.Operator)
	}
	return signers.Len() == len(proof)
}

func (i *instance) getRequestStatement(view uint64) protocol.Statement {
	return i.getStatement(protocol.TypeViewRequest, view, protocol.Hash{})
}

func (i *instance) enterView(view uint64, proof []Request) {
	i.checkLeaderOfFailedView()
	i.View, i.ViewProof = view, proof
	i.Proposals, i.Justification, i.Vote = nil, nil, nil
	i.entryLock = i.Lock
	clear(i.votes)
	i.inView = 0
	i.inView.Add(i.env.Self)
	i.viewStartAt, i.viewEnteredAt = i.env.Uptime, i.env.Uptime
	i.isChanged = true
	i.env.RecordEvent(i.Round, EventViewChanged, i.getLeader(view))
}

func (i *instance) isValidProposal(view uint64, proposal Proposal) bool {
	return i.isSignedBy(i.getLeader(view), i.getStatement(protocol.TypeProposal, view, proposal.Digest), proposal.Signature)
}

// receiveProposal adopts a proposal for the current view. A second one is a conflict.
func (i *instance) receiveProposal(proposal Proposal) {
	isKnown := len(i.Proposals) > 0 && i.Proposals[0].Digest == proposal.Digest
	if isKnown || i.hasConflict() || !i.isValidProposal(i.View, proposal) {
		return
	}
	// Sent messages share the old slice, so it is copied.
	i.Proposals = append(slices.Clip(i.Proposals), proposal)
	i.isChanged = true
}

func (i *instance) receiveVote(sender int, digest protocol.Hash, vote *protocol.Signature) {
	isForProposal := len(i.Proposals) > 0 && i.Proposals[0].Digest == digest
	if isForProposal && i.votes[sender] != nil {
		return
	}
	// A vote for another value is verified too, so that a double vote becomes evidence.
	if i.isSignedBy(sender, i.getStatement(protocol.TypeVote, i.View, digest), *vote) && isForProposal {
		i.votes[sender] = vote
	}
}

func (i *instance) receiveCertificate(certificate *Certificate) {
	if certificate == nil || certificate.View > i.View {
		return
	}
	if certificate.View == i.View {
		i.receiveProposal(certificate.Proposal)
	}
	if !isHigher(certificate, i.Lock) && !i.isBetterJustification(certificate) {
		return
	}
	votes := i.getStatement(protocol.TypeVote, certificate.View, certificate.Proposal.Digest)
	if i.isValidProposal(certificate.View, certificate.Proposal) && protocol.VerifyQuorum(i.env.Keys, votes, certificate.Votes) == nil {
		i.adoptCertificate(certificate)
	}
}

func isHigher(certificate, other *Certificate) bool {
	return other == nil || certificate.View > other.View
}

func (i *instance) isBetterJustification(certificate *Certificate) bool {
	return len(i.Proposals) > 0 && i.Proposals[0].Digest == certificate.Proposal.Digest && isHigher(certificate, i.Justification)
}

// adoptCertificate locks a valid certificate, also one from a view that has been left.
func (i *instance) adoptCertificate(certificate *Certificate) {
	if i.isBetterJustification(certificate) {
		i.Justification = certificate
	}
	if isHigher(certificate, i.Lock) {
		i.Lock, i.lockedAt = certificate, i.env.Uptime
		i.isChanged = true
		i.env.RecordEvent(i.Round, EventLocked, 0)
	}
}

func (i *instance) receiveRequest(sender int, request *Request) {
	if request == nil || request.View <= i.View || i.requests[sender] != nil && i.requests[sender].View >= request.View {
		return
	}
	if i.isSignedBy(sender, i.getRequestStatement(request.View), request.Signature) {
		i.addRequest(request)
	}
}

// addRequest counts a valid request, and enters the highest view that a quorum has requested.
func (i *instance) addRequest(request *Request) {
	i.requests[request.Signature.Operator] = request
	var pending []Request
	for _, request := range i.requests {
		if request != nil && request.View > i.View {
			pending = append(pending, *request)
		}
	}
	if quorum := i.env.Quorum(); len(pending) >= quorum {
		slices.SortStableFunc(pending, func(a, b Request) int { return cmp.Compare(b.View, a.View) })
		i.enterView(pending[quorum-1].View, pending[:quorum])
	}
}

// receiveValue keeps proposed if it is the valid value that this operator lacks.
func (i *instance) receiveValue(proposed *roundrecord.Value) {
	if proposed == nil {
		return
	}
	digest := i.findMissingValue()
	if digest == nil || !i.areWithinLimits(proposed.Seals) || *digest != proposed.Digest() || proposed.Verify(i.env.Keys, i.Round) != nil {
		return
	}
	i.values[*digest] = newValue(proposed)
	for index, seal := range proposed.Seals {
		if !i.sealers.Contains(seal.Signature.Operator) {
			i.addSeal(&proposed.Seals[index])
		}
	}
	i.fetchBatches()
}
