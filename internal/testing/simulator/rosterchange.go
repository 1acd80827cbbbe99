package simulator

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/protocol"
)

// This file models how an operator ends one roster and starts the next, and checks that the two never overlap.

// maxRosterEndDelay is that of package operator.
const maxRosterEndDelay = 30 * time.Second

// rosterChange connects the worlds of two consecutive rosters, which share one clock.
type rosterChange struct {
	previous, next *world
	roster         *protocol.Roster
	members        []*member // In the order of roster.
	// lastHeader and configuration are those of the previous roster's last round, once a member has started.
	lastHeader     protocol.SignedHeader
	configuration  *protocol.Configuration
	configurations map[uint64]*protocol.Configuration // By round.
}

// newRosterChange prepares the world of a roster with quorum. Each of hosts is an index in w, or 0 for a newcomer.
// It must precede the start of w's nodes.
func (w *world) newRosterChange(hosts []int, quorum int) *rosterChange {
	next := newRosterWorld(Roster{len(hosts), quorum}, 0)
	next.eventLoop, next.random = w.eventLoop, w.random
	next.batches, next.inputSets, next.contents = w.batches, w.inputSets, w.contents
	next.checker.publishedIn, next.checker.isOnTime = w.checker.publishedIn, w.checker.isOnTime
	next.network.Parameters, next.network.Threshold, next.network.ID = w.network.Parameters, quorum, w.network.ID
	change := &rosterChange{
		previous: w, next: next, roster: &protocol.Roster{Parent: w.network.ID, Threshold: quorum},
		configurations: map[uint64]*protocol.Configuration{},
	}
	w.change, next.change = change, change
	for _, n := range w.nodes {
		w.network.Operators[n.index-1] = newOperator(n.index, n.index)
	}
	for offset, n := range next.nodes {
		m := &member{rosterChange: change, node: n, host: n, identity: maxOperatorCount + n.index}
		// The coalition uses the files of a member that has not started yet.
		n.process = &process{node: n, hasCrashed: true, linkState: newLinkState(), mixerState: newMixerState()}
		if hosts[offset] != 0 {
			m.host, m.identity = w.getNode(hosts[offset]), hosts[offset]
		}
		n.disk.isLost = true // A newcomer has no data directory yet.
		change.members = append(change.members, m)
		change.roster.Operators = append(change.roster.Operators, newOperator(n.index, m.identity))
		var tick func()
		tick = func() {
			if m.isHostRunning() {
				m.tickCandidate()
				m.followRoster()
			}
			if !m.isStarted {
				w.schedule(candidateTickInterval, tick)
			}
		}
		w.schedule(timeStep+w.drawDuration(candidateTickInterval), tick)
	}
	return change
}

// propose has approvers approve the roster amendment, and repeat that until a header has adopted it.
func (c *rosterChange) propose(approvers machine.OperatorSet) {
	amendment := protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: 1000, Roster: c.roster}
	if known := c.previous.checker.configuration; known != nil && len(known.Amendments(protocol.MaxRound)) > 0 {
		return
	}
	for _, n := range c.previous.listNodes(approvers) {
		p := n.process
		p.scheduleStep(0, func() { _ = p.replica.ApproveAmendment(amendment) }) // A recovering operator refuses.
	}
	c.previous.schedule(roundDuration/4, func() { c.propose(approvers) })
}

// getConfiguration returns the configuration of a header of the previous roster.
func (c *rosterChange) getConfiguration(header protocol.Header) *protocol.Configuration {
	if c.configurations[header.Round] == nil {
		amendments := c.previous.checker.configuration.Amendments(header.Round)
		configuration, err := protocol.VerifyConfiguration(c.previous.network, amendments, header)
		if err != nil {
			panic(err)
		}
		c.configurations[header.Round] = configuration
	}
	return c.configurations[header.Round]
}

// getFirstLabel returns that of the next roster, once an honest operator has published it, and otherwise 0.
func (c *rosterChange) getFirstLabel() uint64 {
	if headers := c.previous.checker.headers; len(headers) > 0 && !headers[len(headers)-1].NextRosterID.IsZero() {
		return headers[len(headers)-1].NextKeyFirstLabel
	}
	return 0
}

// waitForAdoption returns the first label of the next roster.
func (c *rosterChange) waitForAdoption(maxRoundCount int) uint64 {
	timeout := time.Duration(maxRoundCount)*roundDuration + publicationDeadline
	c.previous.waitUntil("an adopted roster", timeout, func() bool { return c.getFirstLabel() != 0 })
	return max(c.getFirstLabel(), protocol.KeyDelay)
}

// findLastHeader returns the previous roster's last header, if an operator that m reaches serves it.
func (m *member) findLastHeader(lastRound uint64) (header protocol.SignedHeader, isFound bool) {
	for _, n := range m.previous.nodes {
		if n.getPublishedRound() == lastRound && n.isResponsive() && m.getLink(n).blockCount == 0 {
			return n.disk.headers[lastRound-1], true
		}
	}
	return m.lastHeader, slices.ContainsFunc(m.members, func(other *member) bool { return other.node.isResponsive() })
}

// followRoster starts the next roster under the conditions of package operator.
func (m *member) followRoster() {
	lastRound, w := m.getFirstLabel()-1, m.previous
	if m.getFirstLabel() == 0 || w.getOpenRound()+1 < lastRound {
		return
	}
	header, isFound := m.findLastHeader(lastRound)
	if m.endSeenAt == 0 && isFound {
		m.endSeenAt = w.now
		if p, amendments := m.host.process, w.checker.configuration.Amendments(lastRound); !m.isNewcomer() {
			p.scheduleStep(0, func() { p.replica.AdoptLastHeader(header, amendments) })
		}
	}
	isDone := m.isNewcomer() || m.host.getPublishedRound() == lastRound || !m.host.getStatus().HasQuorum
	if !isFound || w.now-m.endSeenAt < roundDuration/8 || !isDone && w.now-m.endSeenAt < maxRosterEndDelay {
		return
	}
	if m.configuration == nil {
		m.startNextWorld(header)
	}
	if !m.isNewcomer() {
		m.host.crash()
		m.host.hasLeft, m.node.disk = true, m.host.disk.clone()
		if w.checker.rolledBack.Contains(m.host.index) || m.host.isMalicious() {
			m.next.checker.rolledBack.Add(m.node.index)
		}
	}
	m.next.faults.snapshots[m.node.index] = new(m.node.disk.clone())
	m.isStarted = true
	m.node.start()
}

func (c *rosterChange) startNextWorld(lastHeader protocol.SignedHeader) {
	if checker := &c.previous.checker; uint64(len(checker.headers)) < lastHeader.Round {
		checker.addHeader(lastHeader)
	}
	c.lastHeader, c.next.network = lastHeader, c.previous.network.WithRoster(c.roster, lastHeader.Round+1)
	c.configuration = c.getConfiguration(lastHeader.Header).WithNetwork(c.next.network)
	c.next.checker.headers, c.next.checker.configuration = slices.Clone(c.previous.checker.headers), c.configuration
}

// prepareStore gives the store of n the records of the next roster, as each process of that roster does at its start.
func (c *rosterChange) prepareStore(n *node) {
	writes, err := replica.ListRosterStartWrites(c.lastHeader, c.configuration, func(key string) []byte { return n.disk.store[key] })
	if err != nil {
		n.failf("operator %d: %w", n.index, err)
	}
	n.disk.store.Apply(writes)
	if slices.ContainsFunc(writes, func(write machine.Write) bool { return write.Key == "recovery/state" }) {
		n.checker.observeDataLoss(n)
	}
}

// canBackfill reports whether an operator of the previous roster serves round to one of the next.
func (c *rosterChange) canBackfill(round uint64) bool {
	return slices.ContainsFunc(c.previous.nodes, func(n *node) bool {
		isLeaving := !slices.ContainsFunc(c.members, func(m *member) bool { return m.host == n })
		return isLeaving && n.isResponsive() && !n.isMalicious() && n.getPublishedRound() >= round
	})
}

// checkNextShares checks that each honest member with an intact disk has its share of the roster key keyID.
func (c *rosterChange) checkNextShares(keyID protocol.Hash) {
	for _, m := range c.members {
		_, isHeld := m.host.disk.shares[keyID]
		isFaulty := m.node.isMalicious() || m.host.isMalicious() || m.host.checker.rolledBack.Contains(m.host.index)
		c.next.expect(isHeld || isFaulty || m.isStarted, "member %d has no share of the roster key", m.node.index)
	}
}

// rosterKeys records the rounds for which the replicas of one world sign.
type rosterKeys struct {
	machine.Keys
	node *node
}

func (k rosterKeys) Sign(statement protocol.Statement) protocol.Signature {
	if n := k.node; statement.Type != protocol.TypeAmendment && !n.isMalicious() {
		n.expect(statement.Round >= n.network.GetFirstLabel(), "operator %d signs %+v before its roster", n.index, statement)
		n.checker.lastSignedRound = max(n.checker.lastSignedRound, statement.Round)
	}
	return k.Keys.Sign(statement)
}

// checkBoundary checks the previous roster's signatures and receipts against the rounds of both rosters.
func (c *rosterChange) checkBoundary() {
	earlier := &c.previous.checker
	c.next.expect(earlier.lastSignedRound <= c.lastHeader.Round,
		"the previous roster has signed for round %d, after its last round %d", earlier.lastSignedRound, c.lastHeader.Round)
	c.next.checker.checkReceipts(earlier.receipts)
	if headers := c.next.checker.headers; c.next.err == nil {
		first := headers[c.lastHeader.Round]
		c.next.expect(first.Previous == c.lastHeader.HeaderHash && first.RosterID == c.roster.ComputeID(),
			"round %d does not continue the chain under the next roster", first.Round)
	}
}
