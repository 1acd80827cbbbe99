package publish

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// maxHeadersPerMessage bounds the signature checks of one step to about 10 ms.
	maxHeadersPerMessage = 32
	// maxCertifiedCount bounds the headers that wait for the archive.
	maxCertifiedCount = 1024
	// maxNewAmendmentCount bounds the hashing that precedes any check of a message's amendments.
	maxNewAmendmentCount = 4096
)

// SendStatus sends the latest certified round to recipient, which may be machine.AllPeers.
func (p *Publisher) SendStatus(recipient int) {
	latest := p.getLatestHeader()
	p.env.Send(recipient, Status{latest.Round, latest.HeaderHash, recipient == machine.AllPeers && !p.isCaughtUp})
}

// IsCaughtUp reports whether, at some time since the start, this operator served
// every round that it knew to be certified and formed a quorum with peers that
// were not ahead. Until then its latest round can be arbitrarily old. Peers that
// overstate their round delay this no more than silent ones.
func (p *Publisher) IsCaughtUp() bool { return p.isCaughtUp }

func (p *Publisher) updateCaughtUp() {
	if p.isCaughtUp || p.published.Round < p.GetHighestRound() {
		return
	}
	operatorCount := 1
	for _, round := range p.peerRounds {
		if round <= p.published.Round {
			operatorCount++
		}
	}
	p.isCaughtUp = operatorCount >= p.env.Quorum()
}

func (p *Publisher) handleEndorsement(sender int, endorsement Endorsement) {
	round := endorsement.Header.Round
	isNew := round > p.GetCertifiedRound() && p.configuration.IsRosterLabel(round) && round >= p.endorsements[sender].Header.Round && endorsement != p.endorsements[sender]
	if !isNew || endorsement.Signature.Operator != sender || p.env.Keys.Verify(endorsement.Header.Statement(), endorsement.Signature) != nil {
		return
	}
	p.endorsements[sender] = endorsement
	if round > p.GetCertifiedRound()+1 {
		p.SendStatus(sender)
	}
	p.countEndorsements(endorsement.Header)
}

// countEndorsements certifies header if it is the next one and a quorum has endorsed it.
func (p *Publisher) countEndorsements(header protocol.Header) {
	if header.Round != p.GetCertifiedRound()+1 {
		return
	}
	var signatures []protocol.Signature
	for i := range p.endorsements {
		if p.endorsements[i].Header == header {
			signatures = append(signatures, p.endorsements[i].Signature)
		}
	}
	if len(signatures) < p.env.Quorum() {
		return
	}
	// Without the decision, a header that adopts amendments is refused here, and
	// arrives again with them in a Headers message.
	var amendments []protocol.AdoptedAmendment
	if local := p.rounds[header.Round]; local != nil {
		amendments = roundrecord.AdoptDecision(p.configuration, local.inputs.Decision).Amendments(header.Round)
	}
	if signed := roundrecord.NewSignedHeader(header, signatures); p.appendHeader(signed, amendments) {
		p.sendHeaders(machine.AllPeers, []protocol.SignedHeader{signed})
	}
}

// canStartAt reports whether this operator may skip the headers before round. With a new disk in an old network,
// it has no header or decision that they could contradict, and fetching them would keep it unready for minutes.
func (p *Publisher) canStartAt(round uint64) bool {
	startRound := p.env.Network.GetFirstLabel() - 1
	return round > startRound+maxCertifiedCount && round >= p.highest.Round && p.GetCertifiedRound() == startRound &&
		len(p.rounds) == 0
}

// appendHeader stores the next certified header, whose signatures the caller has
// verified. amendments is untrusted, and is used if the configuration changed.
func (p *Publisher) appendHeader(header protocol.SignedHeader, amendments []protocol.AdoptedAmendment) bool {
	p.isForked = p.isForked || header.Previous != p.getLatestHeader().HeaderHash && !p.canStartAt(header.Round)
	if p.isForked || len(p.certified) >= maxCertifiedCount {
		return false
	}
	if header.Configuration != p.configuration.Hash(header.Round) && !p.adoptAmendments(header.Header, amendments) {
		return false
	}
	if len(p.certified) == 1 && p.certified[0].Round+1 != header.Round { // It skips the previous roster's last header.
		p.env.DeletePrefix(certifiedPrefix)
		p.certified = nil
	}
	if len(p.certified) == 0 {
		p.graceStart = p.env.Uptime
	}
	p.certified = append(p.certified, header)
	p.followKeys(header)
	if local := p.rounds[header.Round]; local != nil && local.inputs.IsKeyLost != header.IsKeyLost {
		delete(p.rounds, header.Round) // That is no fork: the decision is the same.
	}
	p.env.Put(machine.FormatRoundKey(certifiedPrefix, header.Round), header)
	p.env.RecordEvent(header.Round, EventHeaderCertified, 0)
	return true
}

// followKeys adds the keys that the certified header names to the configuration.
func (p *Publisher) followKeys(header protocol.SignedHeader) {
	p.configuration = p.configuration.WithKeys(p.configuration.Keys().FollowHeader(header.Header))
}

func (p *Publisher) adoptAmendments(header protocol.Header, amendments []protocol.AdoptedAmendment) bool {
	// The known amendments keep their approvals, which can be those of earlier rosters.
	known := p.configuration.Amendments(protocol.MaxRound)
	amendments = slices.Concat(known, amendments[min(len(known), len(amendments)):])
	configuration, err := protocol.VerifyConfiguration(p.env.Network, amendments, header)
	if err != nil {
		return false
	}
	for _, adopted := range amendments[len(known):] {
		if adopted.Round <= header.Round && adopted.Amendment.Verify(p.env.Keys) != nil { // Transcripts need the approvals.
			return false
		}
	}
	p.configuration = configuration.WithKeys(p.configuration.Keys())
	p.env.Put(amendmentsKey, configuration.Amendments(header.Round))
	return true
}

// findHeader returns the header of round if it is in memory, and otherwise nil.
func (p *Publisher) findHeader(round uint64) *protocol.SignedHeader {
	switch {
	case round > p.GetCertifiedRound() && round == p.highest.Round:
		return &p.highest
	case round == 0 || round < p.published.Round || round > p.GetCertifiedRound():
		return nil
	case round == p.published.Round:
		return &p.published
	case round < p.certified[0].Round:
		return nil
	}
	return &p.certified[round-p.certified[0].Round]
}

func (p *Publisher) handleStatus(sender int, status Status) {
	p.peerRounds[sender], p.statusReceivedAt[sender] = status.Round, p.env.Uptime
	if status.NeedsReply {
		p.SendStatus(sender)
	}
	if own := p.findHeader(status.Round); own != nil && own.HeaderHash != status.HeaderHash {
		p.sendHeaders(sender, []protocol.SignedHeader{*own})
		return
	}
	p.SendHeadersFrom(sender, status.Round+1)
}

// SendLatestHeader tells the peer recipient, in one message, which rounds it must not sign for any more.
func (p *Publisher) SendLatestHeader(recipient int) {
	if latest := p.getLatestHeader(); latest.Round > 0 {
		p.sendHeaders(recipient, []protocol.SignedHeader{*latest})
	}
}

// SendHeadersFrom sends the peer recipient the certified headers from firstRound, as many as fit a message.
func (p *Publisher) SendHeadersFrom(recipient int, firstRound uint64) {
	if firstRound == 0 || firstRound > p.GetCertifiedRound() || p.isReading[recipient] {
		return
	}
	lastRound := min(firstRound+maxHeadersPerMessage-1, p.GetCertifiedRound())
	if firstRound < p.published.Round {
		p.SendLatestHeader(recipient)
		p.isReading[recipient] = true
		p.env.Start(ReadHeaders{recipient, firstRound, min(lastRound, p.published.Round)})
		return
	}
	if p.findHeader(firstRound) == nil { // It has been skipped.
		p.SendLatestHeader(recipient)
		return
	}
	var headers []protocol.SignedHeader
	// An operator that has missed the end of its previous roster lacks the headers before that roster's last.
	for round := firstRound; round <= lastRound && p.findHeader(round) != nil; round++ {
		headers = append(headers, *p.findHeader(round))
	}
	p.sendHeaders(recipient, headers)
}

func (p *Publisher) sendHeaders(recipient int, headers []protocol.SignedHeader) {
	if len(headers) > 0 {
		p.env.Send(recipient, Headers{headers, p.configuration.Amendments(headers[len(headers)-1].Round)})
	}
}

func (p *Publisher) handleHeaders(sender int, message Headers) {
	initialRound := p.GetCertifiedRound()
	if p.adoptHeaders(message); p.GetCertifiedRound() == initialRound {
		return
	}
	p.SendStatus(sender) // Ask for the headers that follow.
	for _, endorsement := range p.endorsements {
		p.countEndorsements(endorsement.Header)
	}
}

// adoptHeaders keeps those of the untrusted headers in message that are the next or the highest, or that show a fork.
func (p *Publisher) adoptHeaders(message Headers) {
	newAmendmentCount := len(message.Amendments) - len(p.configuration.Amendments(protocol.MaxRound))
	if len(message.Headers) > maxHeadersPerMessage || newAmendmentCount > maxNewAmendmentCount || p.isForked {
		return
	}
	for _, header := range message.Headers {
		own := p.findHeader(header.Round)
		isConflicting := own != nil && own.HeaderHash != header.HeaderHash
		isNext := header.Round == p.GetCertifiedRound()+1 || p.canStartAt(header.Round)
		isAhead := !isNext && header.Round > p.GetHighestRound()
		if !isConflicting && !isAhead && !isNext || !p.configuration.IsRosterLabel(header.Round) {
			continue
		}
		if header.Verify(p.env.Keys) != nil {
			break
		}
		if isAhead {
			p.highest = roundrecord.NewSignedHeader(header.Header, header.Signatures)
			continue
		}
		p.isForked = isConflicting
		if !p.appendHeader(roundrecord.NewSignedHeader(header.Header, header.Signatures), message.Amendments) {
			break
		}
	}
	p.adoptHighestAmendments(message.Amendments)
}
