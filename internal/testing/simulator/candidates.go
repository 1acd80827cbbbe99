package simulator

import (
	"crypto/ed25519"
	"fmt"
	"sync"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/protocol"
)

// This file models package rosterchange: the candidates of a proposed roster, and their messages over the public API.

// candidateTickInterval is a quarter of the real one's poll interval.
const candidateTickInterval = roundDuration / 32

// listIdentityKeys returns real keys for two rosters, because package protocol checks a roster and its key's approvals.
var listIdentityKeys = sync.OnceValue(func() (keys []ed25519.PrivateKey) {
	for index := range byte(2 * maxOperatorCount) {
		keys = append(keys, ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), index)))
	}
	return keys
})

// newOperator returns the roster entry with the identity key listIdentityKeys()[identity-1].
func newOperator(index, identity int) protocol.Operator {
	name, publicKey := fmt.Sprint("operator-", identity), listIdentityKeys()[identity-1].Public().(ed25519.PublicKey)
	return protocol.Operator{
		Index: index, Name: name, APIURL: "http://" + name, PeerAddress: name + ":1",
		IdentityKey: protocol.PublicKey(publicKey), ShareKey: protocol.PublicKey{byte(identity)},
	}
}

// candidateKeys makes real signatures only on amendments.
type candidateKeys struct {
	machinetest.Keys
	network     *protocol.Network
	identityKey ed25519.PrivateKey
}

func (k candidateKeys) Sign(statement protocol.Statement) protocol.Signature {
	if statement.Type != protocol.TypeAmendment {
		return k.Keys.Sign(statement)
	}
	signed := ed25519.Sign(k.identityKey, statement.EncodeMessage(k.network.GetRosterID(), k.Self))
	return protocol.Signature{Operator: k.Self, Bytes: protocol.SignatureBytes(signed)}
}

func (k candidateKeys) Verify(statement protocol.Statement, signature protocol.Signature) error {
	if statement.Type == protocol.TypeAmendment {
		return k.network.Verify(statement, signature)
	}
	return k.Keys.Verify(statement, signature)
}

// member is one operator of the next roster.
type member struct {
	*rosterChange
	// node has the member's index and tactics in the next roster. It runs once isStarted is set.
	node *node
	// host runs the candidate and has the disk until then. It is in the previous roster, or for a newcomer is node.
	host      *node
	identity  int
	isStarted bool
	isDown    bool       // Of a newcomer.
	candidate *candidate // Nil while the host knows no proposal.
	// endSeenAt is when this member has first had the previous roster's last header, or 0.
	endSeenAt time.Duration
}

// candidate is the rotation.Candidate of one process.
type candidate struct {
	*rotation.Candidate
	member  *member
	process *process
	env     *machine.Env
}

func (m *member) isNewcomer() bool { return m.host == m.node }

func (m *member) isHostRunning() bool {
	return !m.isStarted && !m.isDown && m.host.pauseCount == 0 && (m.isNewcomer() || !m.host.process.hasCrashed)
}

// getHistoryRound returns the round of the latest header that the member's tracker has.
func (m *member) getHistoryRound() uint64 {
	if m.isNewcomer() {
		return uint64(len(m.previous.checker.headers))
	}
	return min(m.host.getPublishedRound(), uint64(len(m.previous.checker.headers)))
}

func (m *member) tickCandidate() {
	round := m.getHistoryRound()
	if m.candidate != nil && m.candidate.process != m.host.process {
		m.candidate = nil
	}
	if round == 0 {
		return
	}
	configuration := m.getConfiguration(m.previous.checker.headers[round-1].Header)
	if m.candidate == nil && configuration.LatestSettings().GetProposedRoster(round+1).Roster != nil {
		network := m.previous.network.WithRoster(m.roster, 0)
		keys := candidateKeys{m.next.getKeys(m.node.index), network, listIdentityKeys()[m.identity-1]}
		env := &machine.Env{Self: m.node.index, Network: network, Keys: keys}
		m.candidate = &candidate{rotation.NewCandidate(env, m.roster), m, m.host.process, env}
		if err := m.host.disk.store.Replay(m.candidate.Restore); err != nil {
			m.next.failf("candidate %d: %w", m.node.index, err)
		}
	}
	if c := m.candidate; c != nil {
		c.SetProgress(configuration, round)
		c.runStep(c.Tick)
	}
}

// scheduleStep drops step if the candidate's process has ended, or does not run then.
func (c *candidate) scheduleStep(delay time.Duration, step func()) {
	m := c.member
	m.next.schedule(delay, func() {
		if m.candidate == c && c.process == m.host.process && m.isHostRunning() {
			c.runStep(step)
		}
	})
}

func (c *candidate) runStep(step func()) {
	m := c.member
	c.env.Wall, c.env.Uptime = m.host.getClock(), m.next.now
	step()
	effects := c.env.TakeEffects()
	m.host.disk.store.Apply(effects.Writes)
	for _, write := range effects.Writes {
		if m.isNewcomer() && write.Key == rotation.FormatApprovedKey(c.env.Network.GetRosterID()) {
			m.host.disk.isLost = false
		}
	}
	for _, envelope := range effects.Messages {
		for _, recipient := range m.members {
			if recipient != m && (envelope.Recipient == machine.AllPeers || envelope.Recipient == recipient.node.index) {
				c.sendMessage(recipient, envelope.Message)
			}
		}
	}
	for _, job := range effects.Jobs {
		if offer, isOffer := job.(rotation.OfferRosterKey); isOffer {
			c.offerKey(offer.Amendment)
			continue
		}
		m.node.runAttemptJob(job.(rotation.Job), c.scheduleStep, c.HandleResult, func(keyID protocol.Hash, stored share) {
			if m.host.disk.shares[keyID] = stored; !m.isNewcomer() {
				m.host.process.scheduleStep(0, m.host.process.reportShares)
			}
		})
	}
}

// getLink returns the link from the member's host to the operator recipient of the previous roster, or a perfect one.
func (m *member) getLink(recipient *node) link {
	if m.isNewcomer() || recipient.world != m.previous {
		return link{delay: 5 * timeStep}
	}
	return m.previous.links[m.host.index][recipient.index]
}

func (c *candidate) sendMessage(recipient *member, message machine.Message) {
	m := c.member
	if m.node.isMalicious() {
		message = m.next.coalition.rewriteRotationMessage(m.node.index, recipient.node, message)
	}
	conditions := m.getLink(recipient.host)
	if target := recipient.candidate; message != nil && target != nil && conditions.blockCount == 0 &&
		!m.next.drawBool(conditions.lossPercent) {
		target.scheduleStep(conditions.delay+m.next.drawDuration(maxJitter+conditions.extraJitter),
			func() { target.HandleMessage(m.node.index, message) })
	}
}

func (c *candidate) offerKey(amendment protocol.Amendment) {
	m := c.member
	for _, n := range m.previous.nodes {
		isWithheld := m.node.usesRotationTactic(withholdApproval) && !n.isMalicious()
		if p, conditions := n.process, m.getLink(n); conditions.blockCount == 0 && !isWithheld {
			p.scheduleStep(conditions.delay, func() { p.replica.OfferRosterKey(amendment) })
		}
	}
}
