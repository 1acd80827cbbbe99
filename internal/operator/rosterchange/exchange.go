package rosterchange

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/keyring"
	"petrel.example/petrel/protocol"
)

// maxQueuedMessages bounds the messages that wait for one recipient. The candidate repeats what is dropped.
const maxQueuedMessages = 16

var errNotProposed = errors.New("this operator knows no such proposed roster")

// Store holds the records of a candidate. *store.Store implements it.
type Store interface {
	Apply(writes []machine.Write) error
	Scan(prefix string, visit func(key string, value []byte) error) error
}

// ExchangeConfig holds the dependencies of an Exchange.
type ExchangeConfig struct {
	Tracker     *Tracker
	IdentityKey ed25519.PrivateKey
	Store       Store
	Keyring     *keyring.Service
	GetTime     func() time.Time
	// OfferKey passes a verified roster key to this operator's replica.
	OfferKey func(protocol.Amendment)
	// ConfirmStore is called once an approval is stored, and before it is sent. An error ends Run.
	ConfirmStore func() error
}

// Exchange runs the rotation.Candidate of each proposed roster that includes this operator. Its messages travel
// over the public API, because a newcomer has no peer connections. It is safe for concurrent use.
type Exchange struct {
	config  ExchangeConfig
	session atomic.Pointer[session] // Nil unless this operator is in the proposed roster.
}

// session is the candidate of one proposed roster. Only Run calls its methods.
type session struct {
	*Exchange
	ctx       context.Context
	cancel    context.CancelFunc
	roster    *protocol.Roster
	keys      *roundrecord.Keys
	env       *machine.Env
	candidate *rotation.Candidate
	dealer    *keyring.Dealer
	startTime time.Time
	inputs    chan func()
	queues    map[string]chan []byte // By API URL.
	failure   atomic.Pointer[rotation.Failure]
}

// NewExchange returns an exchange that is ready for Run.
func NewExchange(config ExchangeConfig) *Exchange { return &Exchange{config: config} }

// Run follows the tracker until ctx is done, or the store fails.
func (e *Exchange) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(GetPollInterval(e.config.Tracker.GetHistory().Configuration.Network()) / 4)
	defer ticker.Stop()
	for {
		var inputs chan func()
		current := e.session.Load()
		if current != nil {
			inputs = current.inputs
		}
		var err error
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case handleInput := <-inputs:
			err = current.runStep(handleInput)
		case <-ticker.C:
			err = e.followHistory(ctx, e.config.Tracker.GetHistory())
		}
		if err != nil {
			return err
		}
	}
}

// followHistory ticks the session, and then replaces it if another roster is proposed.
func (e *Exchange) followHistory(ctx context.Context, history History) error {
	proposed := history.GetProposal().Roster
	if current := e.session.Load(); current != nil {
		current.candidate.SetProgress(history.Configuration, history.Header.Round)
		err := current.runStep(current.candidate.Tick)
		if err != nil || proposed != nil && proposed.ComputeID() == current.env.Network.GetRosterID() {
			return err
		}
		current.cancel()
		e.session.Store(nil)
	}
	if proposed == nil {
		return nil
	}
	network := history.Configuration.Network().WithRoster(proposed, 0)
	keys, err := roundrecord.NewKeys(network, e.config.IdentityKey)
	if err != nil {
		return nil // This operator is not in the proposed roster.
	}
	s := &session{
		Exchange: e, roster: proposed, keys: keys, env: &machine.Env{Self: keys.Operator(), Network: network, Keys: keys},
		startTime: time.Now(), inputs: make(chan func()), queues: map[string]chan []byte{},
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.candidate = rotation.NewCandidate(s.env, proposed)
	s.dealer = e.config.Keyring.NewDealer(network, keys.Operator(), func(result machine.Result) {
		s.addInput(s.ctx, func() { s.candidate.HandleResult(result) })
	})
	e.config.Tracker.logger.Info("this operator is in a proposed roster, and generates its key",
		"roster_id", network.GetRosterID(), "operator", keys.Operator())
	e.session.Store(s)
	return e.config.Store.Scan("rotation/", s.candidate.Restore)
}

// GetFailure returns the last failed attempt to generate the key of the proposed roster, or nil.
func (e *Exchange) GetFailure() *rotation.Failure {
	if current := e.session.Load(); current != nil {
		return current.failure.Load()
	}
	return nil
}

// ReceiveMessage handles the untrusted body of a request.
func (e *Exchange) ReceiveMessage(ctx context.Context, message wire.RosterMessage) error {
	if key := message.Key; key != nil {
		proposed := e.config.Tracker.GetHistory().GetProposal().Roster
		if proposed == nil || !key.IsRosterKey() || key.Key.Roster != proposed.ComputeID() {
			return errNotProposed
		} else if err := key.Verify(e.config.Tracker.GetHistory().Configuration.Network()); err != nil {
			return err
		}
		e.config.OfferKey(*key)
		return nil
	}
	s := e.session.Load()
	if s == nil {
		return errNotProposed
	} else if message.Signature.Operator == s.keys.Operator() {
		return errors.New("the message has this operator as its sender")
	} else if err := s.keys.Verify(newMessageStatement(s.keys.Operator(), message.Frame), message.Signature); err != nil {
		return err
	}
	decoded, err := replica.DecodeMessage(message.Frame)
	if err == nil {
		s.addInput(ctx, func() { s.candidate.HandleMessage(message.Signature.Operator, decoded) })
	}
	return err
}

func newMessageStatement(recipient int, frame []byte) protocol.Statement {
	return protocol.Statement{Type: protocol.TypeRosterMessage, Slot: uint64(recipient), Digest: sha256.Sum256(frame)}
}

// addInput waits until Run has taken handleInput. Any goroutine may call it.
func (s *session) addInput(ctx context.Context, handleInput func()) {
	select {
	case s.inputs <- handleInput:
	case <-ctx.Done():
	case <-s.ctx.Done():
	}
}

// runStep calls the candidate, syncs its writes, and then releases its messages and jobs.
func (s *session) runStep(step func()) error {
	s.env.Wall, s.env.Uptime = s.config.GetTime(), time.Since(s.startTime)
	step()
	effects := s.env.TakeEffects()
	if err := s.config.Store.Apply(effects.Writes); err != nil {
		return err
	}
	for _, write := range effects.Writes {
		if write.Key == rotation.FormatApprovedKey(s.env.Network.GetRosterID()) {
			if err := s.config.ConfirmStore(); err != nil {
				return err
			}
		}
	}
	present := s.config.Tracker.GetHistory().Configuration.LatestSettings().Operators
	for _, envelope := range effects.Messages {
		frame := replica.EncodeMessage(envelope.Message)
		for _, peer := range s.roster.InheritAddresses(present) {
			if peer.Index == envelope.Recipient || envelope.Recipient == machine.AllPeers && peer.Index != s.env.Self {
				s.queueMessage(peer, wire.RosterMessage{Frame: frame, Signature: s.keys.Sign(newMessageStatement(peer.Index, frame))})
			}
		}
	}
	for _, job := range effects.Jobs {
		switch job := job.(type) {
		case rotation.OfferRosterKey:
			s.config.OfferKey(job.Amendment)
			for _, operator := range present {
				s.queueMessage(operator, wire.RosterMessage{Key: &job.Amendment})
			}
		case rotation.Job:
			s.dealer.Start(job)
		default:
			panic(fmt.Sprintf("rosterchange: unknown job type %T", job))
		}
	}
	s.reportFailure()
	return nil
}

func (s *session) reportFailure() {
	failure := s.candidate.GetFailure()
	if s.failure.Swap(failure) == failure || failure == nil {
		return
	}
	var blockers []string
	for operator := range failure.Blockers.All() {
		blockers = append(blockers, s.roster.Operators[operator-1].Name)
	}
	s.config.Tracker.logger.Warn("the proposed roster has failed to generate its key, and tries again",
		"expiry_round", failure.ExpiryRound, "reason", failure.Reason, "blockers", blockers, "error", failure.Err)
}

// queueMessage keeps the order of the messages to one recipient.
func (s *session) queueMessage(recipient protocol.Operator, message wire.RosterMessage) {
	queue := s.queues[recipient.APIURL]
	if queue == nil {
		queue = make(chan []byte, maxQueuedMessages)
		s.queues[recipient.APIURL] = queue
		go s.sendMessages(recipient, queue)
	}
	body, _ := json.Marshal(message) // No member has an encoder that can fail.
	select {
	case queue <- body:
	default:
	}
}

func (s *session) sendMessages(recipient protocol.Operator, queue <-chan []byte) {
	for tracker := s.config.Tracker; ; {
		select {
		case <-s.ctx.Done():
			return
		case body := <-queue:
			_, err := tracker.sendRequest(s.ctx, http.MethodPost, recipient.APIURL, wire.RosterMessagesPath, body)
			if err != nil {
				tracker.logger.Debug("cannot send a message of the proposed roster", "peer", recipient.Name, "error", err)
			}
		}
	}
}
