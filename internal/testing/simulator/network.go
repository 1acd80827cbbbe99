package simulator

import (
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/replica"
)

const (
	maxJitter = 20 * time.Millisecond
	// maxTimelyDelay leaves room within Δ for the jitter and for two group commits.
	maxTimelyDelay = delta - maxJitter - 2*maxSyncDuration - 2*timeStep
)

// link is one direction between two operators.
type link struct {
	delay       time.Duration
	extraJitter time.Duration
	lossPercent int // Also the percentage of duplicates.
	blockCount  int

	// These serve the resource model.
	flowCount            int
	nextActivityReportAt time.Duration
}

// updateLinks calls update for each link from senders to recipients.
func (w *world) updateLinks(senders, recipients machine.OperatorSet, update func(*link)) {
	for _, sender := range w.listNodes(senders) {
		for _, recipient := range w.listNodes(recipients) {
			update(&w.links[sender.index][recipient.index])
		}
	}
}

// canDownloadFrom reports whether a request to peer would be answered now.
func (n *node) canDownloadFrom(peer *node) bool {
	return peer.isResponsive() && n.links[n.index][peer.index].blockCount == 0 && n.links[peer.index][n.index].blockCount == 0 &&
		!peer.deniesDownloadsTo(n)
}

func (n *node) deniesDownloadsTo(peer *node) bool {
	return n.isMalicious() && n.coalition.deniedDownloads.Contains(peer.index)
}

// listRecipients returns the nodes that recipient addresses. They may include p's own.
func (p *process) listRecipients(recipient int) []*node {
	if recipient == machine.AllPeers {
		return p.nodes
	}
	return p.nodes[recipient-1 : recipient]
}

func (p *process) send(envelope machine.Envelope) {
	message := envelope.Message
	if p.usesCodec {
		var err error
		if message, err = replica.DecodeMessage(replica.EncodeMessage(message)); err != nil {
			p.failf("operator %d: %w", p.index, err)
			return
		}
	}
	if !p.isMalicious() {
		p.checker.observeMessage(p.node, message)
		p.coalition.observeMessage(p.node, message)
	}
	for _, recipient := range p.listRecipients(envelope.Recipient) {
		sent := message
		if p.isMalicious() {
			sent = p.coalition.rewriteRotationMessage(p.index, recipient, p.coalition.rewriteMessage(recipient, message))
		}
		if sent != nil && recipient != p.node && (p.filterMessage == nil || p.filterMessage(sent)) &&
			(p.filterLink == nil || p.filterLink(p.index, recipient.index, sent)) {
			p.transmit(recipient, event{message: sent})
		}
	}
}

// transmit delivers e to recipient, subject to the conditions of the link.
func (p *process) transmit(recipient *node, e event) {
	conditions := &p.links[p.index][recipient.index]
	if conditions.blockCount > 0 || recipient.process.hasCrashed || p.drawBool(conditions.lossPercent) {
		return
	}
	e.sender, e.process = p, recipient.process
	p.enqueue(p.getDelay(recipient)+p.drawDuration(maxJitter+conditions.extraJitter), e)
	if p.drawBool(conditions.lossPercent) {
		p.enqueue(conditions.delay+p.drawDuration(delta), e)
	}
}
