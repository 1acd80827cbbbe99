package simulator

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// leaderTactic is what the coalition does in a view that one of its members leads.
type leaderTactic int

const (
	// proposeNothing lets the view time out.
	proposeNothing leaderTactic = iota
	// proposeTwoValues shows different values to two groups, and completes each
	// group's certificate at once.
	proposeTwoValues
	// proposeAtTimerEdges shows values and certificates to random groups, just before
	// or after their timers fire.
	proposeAtTimerEdges
	// certifyAtViewChange withholds the certificate until an honest operator requests
	// the next view, and completes that view change at the first honest commit.
	certifyAtViewChange
	// certifyAfterNextProposal withholds the certificate until the next leader has
	// proposed another value.
	certifyAfterNextProposal
	// proposeFewestBatches proposes to all a value with as few honest seals as possible.
	proposeFewestBatches
	// proposeBadSeals proposes seals with unavailable batches or stale labels.
	proposeBadSeals
	// certifySecondValue gives one operator a certificate, and shows the others a second
	// value just before they hear of the first. A later view proposes the second value
	// with its withheld certificate. This forks any commit wait below two link delays.
	certifySecondValue
	leaderTacticCount
	// conflictBeforeCommit lets all honest operators lock just before their timeout, which restarts
	// it, and shows a second value just before their commits. It needs short links, and is never drawn.
	conflictBeforeCommit
	// proposeBeforeTimeout is conflictBeforeCommit without the second value, so its view decides.
	proposeBeforeTimeout
)

// roundPlan is the coalition's part in the agreement of one round.
type roundPlan struct {
	*coalition
	round       uint64
	delta       time.Duration // That of the network.
	honestSeals []roundrecord.Seal
	values      map[protocol.Hash]*roundrecord.Value
	views       map[uint64]*viewPlan
	// withheld is the highest certificate that the coalition has completed.
	withheld *agreement.Certificate
	// delaysCertificates is set once certifyAfterNextProposal has been drawn.
	delaysCertificates bool
	observed           map[observation]bool
}

// observation identifies an honest signature to which the coalition has reacted.
type observation struct {
	signer        int
	statementType protocol.StatementType
	view          uint64
}

type viewPlan struct {
	agreement.State // With only Round, View and ViewProof.
	tactic          leaderTactic
	isProposed      bool // An honest operator has seen a proposal.
	firstVoter      int  // Of certifySecondValue.
}

func (c *coalition) getRoundPlan(round uint64) *roundPlan {
	if c.rounds[round] == nil {
		plan := &roundPlan{coalition: c, round: round, delta: c.network.MaxMessageDelay, values: map[protocol.Hash]*roundrecord.Value{}, views: map[uint64]*viewPlan{}, observed: map[observation]bool{}}
		c.rounds[round] = plan
		for _, member := range c.listNodes(c.members) {
			seals := []roundrecord.Seal{plan.createSeal(member.index, c.drawBool(50))}
			c.deliver(member, c.drawSubset(c.getHonest()), 0, agreement.Update{State: agreement.State{Round: round}, Seals: seals})
		}
	}
	return c.rounds[round]
}

// createSeal returns a seal that omits every batch. A bad one lists a batch that does not exist.
func (r *roundPlan) createSeal(member int, isBad bool) roundrecord.Seal {
	var tips []roundrecord.Tip
	if isBad {
		tips = append(tips, roundrecord.Tip{Label: drawItem(r.world, r.round, r.round, r.round-2, r.round+1), Hash: r.newHash()})
	}
	return roundrecord.NewSeal(machinetest.Keys{Self: member}, r.round, tips, nil)
}

// drawTimerEdge returns a delay close to one of the protocol's timers.
func (r *roundPlan) drawTimerEdge() time.Duration {
	viewTimeout := 5*r.delta + 2*time.Second
	return drawItem(r.world, 0, r.delta, 2*r.delta, 3*r.delta, viewTimeout-2*r.delta, viewTimeout-r.delta, viewTimeout) - r.delta/4 + r.drawDuration(r.delta/2)
}

// isFirstObservation reports whether the coalition sees this signature for the first time.
func (r *roundPlan) isFirstObservation(signer int, statementType protocol.StatementType, view uint64) bool {
	key := observation{signer, statementType, view}
	isFirst := !r.observed[key]
	r.observed[key] = true
	return isFirst
}

func (r *roundPlan) observeUpdate(sender int, update agreement.Update) {
	state := update.State
	if len(update.Seals) > 0 && !r.omittedSealers.Contains(sender) && r.isFirstObservation(sender, protocol.TypeSeal, 0) {
		r.honestSeals = append(r.honestSeals, update.Seals[0])
	}
	if update.Value != nil {
		r.values[update.Value.Digest()] = update.Value
	}
	view := r.openView(state)
	if len(state.Proposals) > 0 && !view.isProposed {
		view.isProposed = true
		if r.delaysCertificates {
			r.revealCertificate(r.drawOperators(r.getHonest()&^machinetest.NewOperatorSet(sender), 1), 0)
		}
	}
	if state.Vote != nil && r.isFirstObservation(sender, protocol.TypeVote, state.View) {
		r.observeVote(view, sender, state.Proposals[0])
	}
	if state.Request != nil && state.Request.View > state.View && r.isFirstObservation(sender, protocol.TypeViewRequest, state.View) {
		if view.tactic == certifyAtViewChange {
			r.revealCertificate(r.drawOperators(r.getHonest()&^machinetest.NewOperatorSet(sender), 1), 0)
		} else if r.drawBool(30) {
			r.requestView(view, r.drawSubset(r.getHonest()), r.drawTimerEdge())
		}
	}
	if early := state.EarlyCommit; early != nil && r.isFirstObservation(sender, protocol.TypeEarlyCommit, early.View) {
		r.observeEarlyCommit(sender, newStatement(protocol.TypeEarlyCommit, r.round, early.View, early.Digest))
	}
	if state.Commit != nil && state.Commit.View == state.View && r.isFirstObservation(sender, protocol.TypeCommit, state.View) {
		r.observeCommit(view, sender, state.Commit.Digest)
	}
}

func (r *roundPlan) openView(state agreement.State) *viewPlan {
	view := r.views[state.View]
	if view == nil {
		view = &viewPlan{State: agreement.State{Round: r.round, View: state.View, ViewProof: state.ViewProof}, tactic: drawItem(r.world, r.leaderTactics...)}
		r.views[state.View] = view
		if r.getLeader(view).isMalicious() {
			r.schedule(r.delta/2, func() { r.leadView(view) })
		}
	}
	return view
}

func (r *roundPlan) getLeader(view *viewPlan) *node {
	return r.getNode(agreement.GetLeader(r.round, view.View, len(r.nodes)))
}

func (r *roundPlan) leadView(view *viewPlan) {
	honest, honestCount := r.getHonest(), r.network.Quorum()-r.members.Len()
	if len(r.honestSeals) < honestCount {
		r.schedule(r.delta/2, func() { r.leadView(view) })
		return
	}
	switch view.tactic {
	case proposeTwoValues:
		group := r.drawOperators(honest, honest.Len()/2)
		r.propose(view, group, 0)
		r.propose(view, honest&^group, 0)
	case proposeAtTimerEdges:
		r.propose(view, r.drawSubset(honest), drawItem(r.world, 0, r.drawTimerEdge()))
		r.propose(view, r.drawSubset(honest), r.drawTimerEdge())
	case certifyAtViewChange, certifyAfterNextProposal:
		r.delaysCertificates = r.delaysCertificates || view.tactic == certifyAfterNextProposal
		// Honest operators relay the value, so only a late proposal misses some of them.
		r.propose(view, r.drawOperators(honest, honestCount), 4*r.delta+2*time.Second-r.drawDuration(r.delta))
	case conflictBeforeCommit, proposeBeforeTimeout:
		delay := 4*r.delta + 2*time.Second + r.delta/4 // The view began Δ/2 ago.
		if r.withheld == nil {
			r.propose(view, honest, delay)
		} else {
			r.sendProposal(view, honest, delay, r.withheld.Proposal.Digest, r.withheld)
		}
		if view.tactic == conflictBeforeCommit {
			r.propose(view, honest, delay+2*r.delta)
		}
	case proposeFewestBatches, proposeBadSeals:
		r.propose(view, honest, 0)
	case certifySecondValue:
		if r.withheld != nil {
			r.sendProposal(view, honest, 0, r.withheld.Proposal.Digest, r.withheld)
			return
		}
		view.firstVoter = drawItem(r.world, r.listNodes(honest)...).index
		firstVoter, delay := machinetest.NewOperatorSet(view.firstVoter), r.delta
		r.updateLinks(firstVoter, honest&^firstVoter, func(l *link) { delay = min(delay, l.delay) })
		r.propose(view, firstVoter, 0)
		r.propose(view, honest&^firstVoter, delay)
	}
}

// propose sends recipients a new value, whatever is locked.
func (r *roundPlan) propose(view *viewPlan, recipients machine.OperatorSet, delay time.Duration) {
	// The rotation makes consecutive values differ.
	r.honestSeals = append(r.honestSeals[1:], r.honestSeals[0])
	seals := slices.Clone(r.honestSeals[:r.network.Quorum()-r.members.Len()])
	for _, member := range r.listNodes(r.members) {
		seals = append(seals, r.createSeal(member.index, view.tactic == proposeBadSeals))
	}
	if view.tactic == proposeTwoValues {
		// Honest seals are usually equal, so only a new batch makes the two input sets differ.
		signer := seals[len(seals)-1].Signature.Operator
		added := r.appendBatch(intake.NewLane(r.round, signer, r.random.Uint64()), signer, r.newSubmissionIDs(r.round, 1))
		r.applyToNodes(recipients, func(n *node) { n.process.scheduleResult(0, added.newResult(signer)) })
		seals[len(seals)-1] = roundrecord.NewSeal(machinetest.Keys{Self: signer}, r.round, []roundrecord.Tip{roundrecord.NewTip(added.Header)}, nil)
	}
	value := roundrecord.NewValue(seals)
	r.values[value.Digest()] = &value
	r.sendProposal(view, recipients, delay, value.Digest(), nil)
}

func (r *roundPlan) sendProposal(view *viewPlan, recipients machine.OperatorSet, delay time.Duration, digest protocol.Hash, justification *agreement.Certificate) {
	state, leader := view.State, r.getLeader(view)
	state.Justification = justification
	state.Proposals = []agreement.Proposal{{Digest: digest, Signature: machinetest.Sign(leader.index, newStatement(protocol.TypeProposal, r.round, view.View, digest))}}
	r.deliver(leader, recipients, delay, agreement.Update{State: state, Value: r.values[digest]})
}

func (r *roundPlan) observeVote(view *viewPlan, voter int, proposal agreement.Proposal) {
	statement := newStatement(protocol.TypeVote, r.round, view.View, proposal.Digest)
	signers := r.checker.getPossibleSigners(statement)
	if signers.Len() < r.network.Quorum() || r.withheld != nil && r.withheld.View > view.View {
		return
	}
	r.withheld = &agreement.Certificate{View: view.View, Proposal: proposal, Votes: machinetest.SignAll(signers, statement)}
	switch view.tactic {
	case proposeTwoValues:
		r.revealCertificate(machinetest.NewOperatorSet(voter), 0)
	case certifySecondValue:
		if voter == view.firstVoter {
			r.revealCertificate(machinetest.NewOperatorSet(voter), 0)
		}
	case proposeAtTimerEdges:
		r.revealCertificate(r.drawSubset(r.getHonest()), r.drawTimerEdge())
	}
}

func (r *roundPlan) revealCertificate(recipients machine.OperatorSet, delay time.Duration) {
	if r.withheld != nil {
		state := r.views[r.withheld.View].State
		state.Lock = r.withheld
		sender := r.drawMember()
		// The vote makes the sender's double votes visible one by one as well.
		state.Proposals = []agreement.Proposal{r.withheld.Proposal}
		state.Vote = new(machinetest.Sign(sender.index, newStatement(protocol.TypeVote, r.round, state.View, r.withheld.Proposal.Digest)))
		r.deliver(sender, recipients, delay, agreement.Update{State: state})
	}
}

func (r *roundPlan) observeCommit(view *viewPlan, signer int, digest protocol.Hash) {
	if view.tactic == certifyAtViewChange {
		r.requestView(view, r.getHonest(), 0)
	}
	r.revealDecision(signer, newStatement(protocol.TypeCommit, r.round, view.View, digest))
}

// observeEarlyCommit may give signer the members' early commits, or the decision that they complete.
func (r *roundPlan) observeEarlyCommit(signer int, statement protocol.Statement) {
	r.revealDecision(signer, statement)
	if !r.drawBool(r.revealPercent) {
		return
	}
	for _, member := range r.listNodes(r.members) {
		early := &agreement.Commit{View: statement.Slot, Digest: statement.Digest, Signature: machinetest.Sign(member.index, statement)}
		r.deliver(member, machinetest.NewOperatorSet(signer), 0, agreement.Update{State: agreement.State{Round: r.round, EarlyCommit: early}})
	}
}

// revealDecision may show recipient the decision on statement, if the coalition can complete it.
func (r *roundPlan) revealDecision(recipient int, statement protocol.Statement) {
	if !r.checker.canDecide(statement) || r.values[statement.Digest] == nil || !r.drawBool(r.revealPercent) {
		return
	}
	decision := roundrecord.Decision{Round: r.round, View: statement.Slot, Value: *r.values[statement.Digest]}
	if signatures := machinetest.SignAll(r.checker.getPossibleSigners(statement), statement); statement.Type == protocol.TypeCommit {
		decision.Commits = signatures
	} else {
		decision.EarlyCommits = signatures
	}
	r.deliver(r.drawMember(), machinetest.NewOperatorSet(recipient), 0, agreement.Decided{Decision: decision})
}

// requestView sends every member's request for a later view.
func (r *roundPlan) requestView(view *viewPlan, recipients machine.OperatorSet, delay time.Duration) {
	requested := view.View + drawItem[uint64](r.world, 1, 1, 1, 1<<40)
	for _, member := range r.listNodes(r.members) {
		state := view.State
		state.Request = &agreement.Request{View: requested, Signature: machinetest.Sign(member.index, newStatement(protocol.TypeViewRequest, r.round, requested, protocol.Hash{}))}
		r.deliver(member, recipients, delay, agreement.Update{State: state})
	}
}
