package agreement

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// viewTimeoutMargin is the part of the view timeout that is left for fetching batches.
const viewTimeoutMargin = 2 * time.Second

// maxUsualTipCount is the number of tips that a voter requests at once. Only malicious
// operators can make a seal longer, and its batches may then take more than a view to fetch.
const maxUsualTipCount = 256

// advance takes each protocol step whose conditions hold, then stores and sends the result.
func (i *instance) advance() {
	if !i.isActive && i.Round <= i.lastRound && (i.Round <= i.closedRound || (i.sealers|i.closers).Len() >= i.env.Quorum()) {
		i.isActive, i.viewStartAt = true, i.env.Uptime
	}
	maySign := i.host.MaySign(i.Round)
	if !maySign || i.abstainers[i.env.Self] {
		// This operator may have committed to any certificate that peers show it. Its
		// 2Δ wait and its view timeout start when it may sign again.
		i.entryLock, i.lockedAt = i.Lock, i.env.Uptime
		// It may also have regained batches that its closing tips lack.
		i.isClosed = false
		if maySign {
			i.viewStartAt, i.isChanged = i.env.Uptime, true
		}
	}
	i.abstainers[i.env.Self] = !maySign
	if maySign {
		i.closeRound()
		i.seal()
		i.propose()
	}
	i.checkSignedTips()
	i.checkProposedBatches()
	if maySign {
		i.vote()
	}
	i.certify()
	if maySign {
		i.commit()
		i.requestView()
	}
	if decision, digest := i.findDecidingCommits(); decision != nil && i.values[digest] != nil {
		decision.Value = *i.values[digest].Value
		i.decide(decision, digest)
		return
	}
	i.flush()
}

func (i *instance) seal() {
	if !i.isActive || i.isSealed {
		return
	}
	tips, isReady := i.chooseSealTips()
	if !isReady {
		return
	}
	i.isSealed, i.viewStartAt = true, i.env.Uptime
	seal := roundrecord.NewSeal(i.env.Keys, i.Round, tips, i.host.ListAmendments())
	if i.sealers.Contains(i.env.Self) || !i.env.RecordSigned(seal.Statement()) {
		return
	}
	i.addSeal(&seal)
	i.store("seal", instanceRecord{Seal: &seal})
	i.outgoing.Seals = []roundrecord.Seal{seal}
	i.env.RecordEvent(i.Round, EventSealed, i.env.Self)
}

func (i *instance) propose() {
	if !i.isActive || i.getLeader(i.View) != i.env.Self || len(i.Proposals) > 0 {
		return
	}
	// Peers enter the view within Δ, and their locks arrive within another Δ.
	if i.View > 0 && i.isWaitingOutside(i.inView) && i.env.Uptime < i.viewStartAt+2*i.delta {
		return
	}
	digest, ok := i.chooseValue()
	if !ok {
		return
	}
	signature, ok := i.env.SignExclusive(i.getStatement(protocol.TypeProposal, i.View, digest))
	if !ok {
		return
	}
	i.Proposals, i.Justification = []Proposal{{digest, signature}}, i.Lock
	i.storeValue(digest)
	i.outgoing.Value = i.values[digest].Value
	i.isChanged = true
	i.env.RecordEvent(i.Round, EventProposed, i.env.Self)
}

// chooseValue returns the digest of the locked value or, without a lock, of the seals whose
// batches are held. It omits the long ones that a quorum does not need. It waits up to Δ/4 for
// more seals if a long one remains, or in a round without closes, whose seals differ.
func (i *instance) chooseValue() (protocol.Hash, bool) {
	if i.Lock != nil {
		return i.Lock.Proposal.Digest, i.values[i.Lock.Proposal.Digest] != nil
	}
	if i.heldSealers.Len() < i.env.Quorum() {
		i.sealQuorumAt = i.env.Uptime
	}
	for operator, seal := range i.seals {
		if seal != nil && !i.heldSealers.Contains(operator) && i.host.AreHeld(seal.Tips) {
			i.heldSealers.Add(operator)
		}
	}
	if i.heldSealers.Len() < i.env.Quorum() {
		return protocol.Hash{}, false
	}
	var seals []roundrecord.Seal
	for operator, seal := range i.seals {
		if i.heldSealers.Contains(operator) {
			seals = append(seals, *seal)
		}
	}
	slices.SortStableFunc(seals, func(a, b roundrecord.Seal) int { return len(b.Tips) - len(a.Tips) })
	for len(seals) > i.env.Quorum() && len(seals[0].Tips) > maxUsualTipCount {
		seals = seals[1:]
	}
	needsMoreSeals := !i.usesCloses() || len(seals[0].Tips) > maxUsualTipCount
	if needsMoreSeals && i.isWaitingOutside(i.heldSealers) && i.env.Uptime < i.sealQuorumAt+i.delta/4 {
		return protocol.Hash{}, false
	}
	proposed := roundrecord.NewValue(seals)
	digest := proposed.Digest()
	i.values[digest] = newValue(&proposed)
	return digest, true
}

func (i *instance) checkProposedBatches() {
	if len(i.Proposals) == 0 {
		return
	}
	if proposed := i.values[i.Proposals[0].Digest]; proposed != nil && !proposed.isHeld {
		proposed.isHeld = i.host.AreHeld(proposed.tips)
	}
}

func (i *instance) vote() {
	if i.Vote != nil || len(i.Proposals) == 0 || i.hasConflict() {
		return
	}
	digest := i.Proposals[0].Digest
	if proposed := i.values[digest]; proposed == nil || !proposed.isHeld || !i.isPermittedByLock(digest) {
		return
	}
	signature, ok := i.env.SignExclusive(i.getStatement(protocol.TypeVote, i.View, digest))
	if !ok {
		return
	}
	i.Vote, i.votes[i.env.Self] = &signature, &signature
	i.storeValue(digest)
	i.isChanged = true
	i.env.RecordEvent(i.Round, EventVoted, i.env.Self)
}

// isPermittedByLock reports whether digest is the value of the entry lock, or has a
// certificate that is at least as high.
func (i *instance) isPermittedByLock(digest protocol.Hash) bool {
	return i.entryLock == nil || i.entryLock.Proposal.Digest == digest ||
		i.Justification != nil && i.Justification.View >= i.entryLock.View
}

func (i *instance) certify() {
	if i.isLockedInView() || countPresent(i.votes) < i.env.Quorum() {
		return
	}
	certificate := &Certificate{View: i.View, Proposal: i.Proposals[0]}
	for _, vote := range i.votes {
		if vote != nil {
			certificate.Votes = append(certificate.Votes, *vote)
		}
	}
	i.adoptCertificate(certificate)
}

func (i *instance) requestView() {
	if !i.isActive || i.Request != nil && i.Request.View > i.View {
		return
	}
	if i.isSealed && i.env.Uptime >= i.getViewDeadline() {
		if !i.maySealsBeDelayed() {
			i.timeoutCount++
		}
	} else if !i.hasConflict() && !i.isLeaderDistrusted() && (len(i.Proposals) > 0 || i.isAvailable(i.getLeader(i.View))) {
		// A leader that has proposed has no further role, so its failure changes nothing.
		return
	}
	view := i.View + 1
	for !i.isAvailable(i.getLeader(view)) {
		view++
	}
	i.Request = &Request{view, i.env.Keys.Sign(i.getRequestStatement(view))}
	i.isChanged = true
	i.addRequest(i.Request)
}

// GetViewTimeout returns how long a view may last without a certificate, if Δ is delta.
func GetViewTimeout(delta time.Duration) time.Duration { return 5*delta + viewTimeoutMargin }

// getViewDeadline returns the time by which an honest leader's view has a
// certificate (Δ of skew, 2Δ for locks, Δ each for proposal and votes) or, after
// that, a decision. The timeout grows only once more views have timed out than
// faulty leaders can explain.
func (i *instance) getViewDeadline() time.Duration {
	start, timeout := i.viewStartAt, GetViewTimeout(i.delta)
	if i.isLockedInView() {
		start = max(start, i.lockedAt)
	} else if i.View > 0 && len(i.Proposals) == 0 && !i.inView.Contains(i.getLeader(i.View)) {
		// A timely leader gets the forwarded view proof within Δ, and answers within another Δ.
		timeout = 2*i.delta + viewTimeoutMargin/2
	}
	factor := 1 + max(0, i.timeoutCount-i.env.GetMaxFaultCount())
	return start + time.Duration(factor)*timeout
}

func countPresent[T any](items []*T) int {
	count := 0
	for _, item := range items {
		if item != nil {
			count++
		}
	}
	return count
}
