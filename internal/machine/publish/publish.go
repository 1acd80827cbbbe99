// Package publish is the pure state machine that signs round headers, collects
// a quorum of signatures on each and publishes the rounds in order.
//
// A round passes through three states. It is endorsed when this operator has
// synced its transcript and signed its header. It is certified when a quorum has
// signed the header, with or without this operator. It is published when the
// archive serves it.
package publish

import (
	"slices"
	"strings"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	amendmentsKey   = "publish/amendments"
	certifiedPrefix = "publish/certified/"
	endorsementKey  = "publish/endorsement"
	publishedKey    = "publish/published"
)

const (
	statusInterval = time.Second
	retryInterval  = 250 * time.Millisecond
	// An operator that is still decrypting a certified round goes on for a grace
	// period, because downloading and verifying a peer's transcript costs about as
	// much as the whole round.
	baseGracePeriod   = 2 * time.Second
	gracePeriodPerRow = 100 * time.Microsecond
	maxGracePeriod    = 30 * time.Second
)

// Names of timeline events.
const (
	EventHeaderSigned    = "header_signed"
	EventHeaderCertified = "header_certified"
)

// localRound is this operator's own result for an unpublished round.
type localRound struct {
	inputs     Inputs
	outputRoot protocol.Hash
	hasOutput  bool
	// draft and configuration are set once the previous round is published.
	draft         *Draft
	configuration *protocol.Configuration
	isWriting     bool
	isWritten     bool
	retryAt       time.Duration
}

func (r *localRound) buildHeader() protocol.Header {
	return roundrecord.NewHeader(r.configuration, r.draft.Round, r.draft.Previous.HeaderHash, r.inputs.Count, r.inputs.Root, r.outputRoot)
}

// Publisher implements machine.Machine.
type Publisher struct {
	env           *machine.Env
	published     protocol.SignedHeader   // Zero before round 1.
	certified     []protocol.SignedHeader // The consecutive headers after published, or from a later start.
	highest       protocol.SignedHeader   // The highest header that arrived before its predecessors.
	configuration *protocol.Configuration // As of the latest certified header.
	rounds        map[uint64]*localRound
	// endorsements holds each operator's latest, by roster index. One is enough:
	// whoever endorses a round has the previous round's certified header to offer.
	endorsements []Endorsement
	isReading    []bool         // By roster index: a ReadHeaders job is running.
	peerRounds   map[int]uint64 // By roster index: the round in the latest Status.
	isCaughtUp   bool
	isPublishing bool
	isForked     bool
	graceStart   time.Duration // When certified[0] became the next round to publish.
	publishAt    time.Duration
	statusAt     time.Duration

	statusReceivedAt     []time.Duration         // By roster index.
	highestConfiguration *protocol.Configuration // As of highest, or an earlier header.
}

// New returns the publisher of an operator that has published nothing.
func New(env *machine.Env) *Publisher {
	return &Publisher{
		env:           env,
		configuration: protocol.NewConfiguration(env.Network),
		rounds:        make(map[uint64]*localRound),
		endorsements:  make([]Endorsement, env.OperatorCount()+1),
		peerRounds:    make(map[int]uint64),
		isReading:     make([]bool, env.OperatorCount()+1),

		statusReceivedAt:     make([]time.Duration, env.OperatorCount()+1),
		highestConfiguration: protocol.NewConfiguration(env.Network),
	}
}

// GetPublishedRound returns the last round that the archive serves. It can
// advance by many rounds at once.
func (p *Publisher) GetPublishedRound() uint64 { return p.published.Round }

// GetPublishedHeader returns the header of GetPublishedRound, or zero.
func (p *Publisher) GetPublishedHeader() protocol.SignedHeader { return p.published }

// GetCertifiedRound returns the last round up to which this operator has or has skipped every certified header.
func (p *Publisher) GetCertifiedRound() uint64 { return p.getLatestHeader().Round }

// GetHighestRound returns the highest round that is known to be certified. It is above
// GetCertifiedRound while the headers between the two are being fetched.
func (p *Publisher) GetHighestRound() uint64 { return max(p.GetCertifiedRound(), p.highest.Round) }

// HasHeader reports whether this operator has the certified header of the unpublished round.
func (p *Publisher) HasHeader(round uint64) bool { return p.findHeader(round) != nil }

// GetConfiguration returns the configuration as of GetCertifiedRound.
func (p *Publisher) GetConfiguration() *protocol.Configuration { return p.configuration }

// IsForked reports whether a certified header contradicts another one, or this
// operator's own result. The publisher then signs and publishes nothing more.
func (p *Publisher) IsForked() bool { return p.isForked }

func (p *Publisher) getLatestHeader() *protocol.SignedHeader {
	if len(p.certified) == 0 {
		return &p.published
	}
	return &p.certified[len(p.certified)-1]
}

// Decide supplies the decided input set of round. Repeated calls have no effect.
func (p *Publisher) Decide(round uint64, inputs Inputs) {
	if round > p.published.Round && p.rounds[round] == nil {
		p.rounds[round] = &localRound{inputs: inputs}
		p.advance()
	}
}

// DiscardRounds forgets all calls of Decide for unpublished rounds.
func (p *Publisher) DiscardRounds() { clear(p.rounds) }

// SetOutput supplies the output root of a round that was passed to Decide.
// Repeated calls have no effect.
func (p *Publisher) SetOutput(round uint64, outputRoot protocol.Hash) {
	if local := p.rounds[round]; local != nil && !local.hasOutput {
		local.outputRoot, local.hasOutput = outputRoot, true
		p.advance()
	}
}

// Restore implements machine.Machine.
func (p *Publisher) Restore(key string, value []byte) (err error) {
	switch {
	case key == amendmentsKey:
		var amendments []protocol.AdoptedAmendment
		if err = machine.Decode(value, &amendments); err == nil {
			p.configuration, err = protocol.RestoreConfiguration(p.env.Network, amendments)
		}
	case strings.HasPrefix(key, certifiedPrefix):
		var header protocol.SignedHeader
		err = machine.Decode(value, &header)
		p.certified = append(p.certified, header)
		p.followKeys(header)
	case key == endorsementKey:
		err = machine.Decode(value, &p.endorsements[p.env.Self])
	case key == publishedKey:
		err = machine.Decode(value, &p.published)
		// This record follows those of the later headers.
		p.configuration = p.configuration.WithKeys(protocol.NewKeySchedule(p.env.Network.ID))
		for _, header := range slices.Concat([]protocol.SignedHeader{p.published}, p.certified) {
			p.followKeys(header)
		}
	}
	return err
}

// HandleMessage implements machine.Machine.
func (p *Publisher) HandleMessage(sender int, message machine.Message) {
	switch message := message.(type) {
	case Endorsement:
		p.handleEndorsement(sender, message)
	case Status:
		p.handleStatus(sender, message)
	case Headers:
		p.handleHeaders(sender, message)
	default:
		return
	}
	p.advance()
}

// HandleResult implements machine.Machine.
func (p *Publisher) HandleResult(result machine.Result) {
	switch result := result.(type) {
	case TranscriptWritten:
		p.handleTranscriptWritten(result)
	case RoundsPublished:
		p.handleRoundsPublished(result)
	case HeadersRead:
		p.isReading[result.Peer] = false
		p.sendHeaders(result.Peer, result.Headers)
	default:
		return
	}
	p.advance()
}

// Tick implements machine.Machine.
func (p *Publisher) Tick() {
	if p.env.Uptime >= p.statusAt {
		p.statusAt = p.env.Uptime + statusInterval
		p.SendStatus(machine.AllPeers)
		p.sendAddressesToSilentPeers()
		if own := p.endorsements[p.env.Self]; own.Header.Round > p.GetCertifiedRound() {
			p.env.Broadcast(own)
		}
	}
	p.advance()
}

// advance starts the jobs that the round after the published one is ready for.
func (p *Publisher) advance() {
	p.updateCaughtUp()
	p.isForked = p.isForked || p.contradictsCertifiedHeader()
	local := p.rounds[p.published.Round+1]
	if p.isForked || p.isPublishing {
		return
	}
	if local != nil {
		p.writeTranscript(local)
	}
	if len(p.certified) > 0 && p.env.Uptime >= p.publishAt && !p.isInGracePeriod(local) {
		p.isPublishing = true
		p.env.Start(PublishRounds{slices.Clone(p.certified)})
	}
}

// contradictsCertifiedHeader reports whether this operator's own result for any
// unpublished round differs from that round's certified header.
func (p *Publisher) contradictsCertifiedHeader() bool {
	for round, local := range p.rounds {
		header := p.findHeader(round)
		if header != nil && (header.InputRoot != local.inputs.Root || local.hasOutput && header.OutputRoot != local.outputRoot) {
			return true
		}
	}
	return false
}

func (p *Publisher) isInGracePeriod(local *localRound) bool {
	if local == nil || local.isWritten {
		return false
	}
	gracePeriod := min(baseGracePeriod+time.Duration(local.inputs.Count)*gracePeriodPerRow, maxGracePeriod)
	return p.env.Uptime < p.graceStart+gracePeriod
}

// writeTranscript starts the next transcript job of the round after the published one.
func (p *Publisher) writeTranscript(local *localRound) {
	if local.draft == nil {
		round := p.published.Round + 1
		local.configuration = p.configuration
		if round > p.GetCertifiedRound() {
			local.configuration = roundrecord.AdoptDecision(p.configuration, local.inputs.Decision)
		}
		if local.inputs.IsKeyLost {
			local.configuration = local.configuration.WithKeys(local.configuration.Keys().MarkLost(round))
		}
		local.draft = &Draft{round, local.inputs, p.published, local.configuration.Amendments(round)}
		p.env.Start(PrepareTranscript{*local.draft})
	}
	if local.hasOutput && !local.isWriting && !local.isWritten && p.env.Uptime >= local.retryAt {
		local.isWriting = true
		p.env.Start(WriteTranscript{*local.draft, local.buildHeader()})
	}
}

// handleTranscriptWritten is the only place where a header is signed.
func (p *Publisher) handleTranscriptWritten(result TranscriptWritten) {
	local := p.rounds[result.Round]
	if local == nil || !local.isWriting {
		return
	}
	local.isWriting, local.isWritten, local.retryAt = false, result.Err == nil, p.env.Uptime+retryInterval
	if !local.isWritten || p.isForked || result.Round <= p.GetCertifiedRound() {
		return
	}
	header := local.buildHeader()
	signature, isSigned := p.env.SignExclusive(header.Statement())
	if !isSigned {
		return
	}
	own := Endorsement{header, signature}
	p.endorsements[p.env.Self] = own
	p.env.Put(endorsementKey, own)
	p.env.Broadcast(own)
	p.env.RecordEvent(header.Round, EventHeaderSigned, p.env.Self)
	p.countEndorsements(header)
}

func (p *Publisher) handleRoundsPublished(result RoundsPublished) {
	p.isPublishing = false
	if result.Err != nil {
		p.publishAt = p.env.Uptime + retryInterval
		return
	}
	if len(p.certified) == maxCertifiedCount {
		p.statusAt = 0 // Headers were dropped for lack of room: ask again at once.
	}
	for len(p.certified) > 0 && p.certified[0].Round <= result.Round {
		p.published, p.certified = p.certified[0], p.certified[1:]
		delete(p.rounds, p.published.Round)
		p.env.DeletePrefix(machine.FormatRoundKey(certifiedPrefix, p.published.Round))
	}
	p.env.Put(publishedKey, p.published)
	p.graceStart = p.env.Uptime
}
