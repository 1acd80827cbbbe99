// Package ceremony drafts proposals and amendments, runs key generation among the
// processes of all operators, and recovers a key share from the network file.
//
// The operators exchange nonces, from which they derive a fresh ceremony ID;
// commit to their dealings; reveal and verify them; and sign the network ID. A
// fault aborts the run and names the operator. When one process restarts, the
// others deal again with fresh secrets under a new ceremony ID.
package ceremony

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/protocol"
)

const (
	// pollInterval is how often timers and the state of connections are checked.
	pollInterval = 50 * time.Millisecond
	// resendInterval is how often unchanged state is sent again.
	resendInterval = time.Second
	// reportInterval is the shortest time between two lists of missing operators.
	reportInterval = 2 * time.Second
	// outcomeTimeout is how long a process stays to send its outcome to peers that lack one.
	outcomeTimeout = 5 * time.Second
)

// Config describes one operator's part in key generation.
type Config struct {
	Directory *operatordir.Directory
	// Proposal is valid, and the caller has confirmed its fingerprint.
	Proposal *protocol.NetworkProposal
	// Overrides maps a roster index to the address to dial instead of the proposal's.
	Overrides map[int]string
	// Progress receives lines that name the current step and the missing operators.
	Progress io.Writer
}

// Run performs key generation and then creates data/ and network.json in the
// operator's directory. If the directory has already finished, Run only offers
// its network file to peers that are still waiting. If ctx ends first, the error
// wraps its cause and names the missing operators.
func Run(ctx context.Context, config Config) (*protocol.Network, error) {
	p, err := loadParticipant(config.Directory, config.Proposal)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &runner{participant: p, progress: config.Progress, events: make(chan event)}
	postEvent := func(e event) {
		select {
		case r.events <- e:
		case <-ctx.Done():
		}
	}
	// A peer serves its api_url until it has finished, which needs this operator to
	// handle its frames. So each check comes before the first frame of its peer.
	apiChecks := newAPIChecks(ctx, config.Proposal.Operators, func(peer int, err error) { postEvent(event{peer: peer, apiError: err}) })
	isUnfinished := p.network == nil
	if isUnfinished {
		if responder, err := startAPIResponder(config.Directory); err != nil {
			fmt.Fprintf(config.Progress, "Warning: this operator cannot serve its API yet: %v.\n", err)
		} else {
			defer responder.Close()
		}
	}
	receiveFrame := func(sender int, _ transport.Stream, frame []byte) {
		if isUnfinished {
			apiChecks[sender-1]()
		}
		postEvent(event{peer: sender, frame: frame})
	}
	r.transport, err = transport.Listen(transport.Config{
		Self:          p.self,
		PrivateKey:    p.identityKey,
		Roster:        transport.NewRoster(config.Proposal.Operators),
		Scope:         config.Proposal.Fingerprint(),
		ListenAddress: config.Directory.Config.PeerListen,
		Overrides:     config.Overrides,
		Receive:       receiveFrame,
		OnConnect:     func(peer int) { postEvent(event{peer: peer}) },
	})
	if err != nil && p.network != nil {
		fmt.Fprintf(config.Progress, "already finished; cannot offer the network file to other operators: %v\n", err)
		return p.network, nil
	} else if err != nil {
		return nil, err
	}
	r.transport.Start()
	defer func() {
		cancel() // Unblocks postEvent, for which Close waits.
		r.transport.Close()
	}()

	if p.network == nil {
		p.reportStep = r.reportStep
		r.reportStep()
		if err := r.runUntil(ctx, p.hasOutcome); errors.Is(err, ErrWrongAPIURL) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w in %s%s", err, p.describeStep(), p.describeWaiting(r.transport.GetPeerStatuses()))
		}
		if err = p.failure; err == nil {
			err = installNetwork(config.Directory, p.network)
		}
	}
	outcomeContext, cancelOutcome := context.WithTimeout(ctx, outcomeTimeout)
	defer cancelOutcome()
	r.runUntil(outcomeContext, r.isOutcomeDelivered) // A peer that misses it can still use Complete.
	if err != nil {
		return nil, err
	}
	return p.network, nil
}

// Complete finishes key generation offline with the verified network file of an
// operator that received all signatures. It accepts only the network that this
// operator signed last.
func Complete(directory *operatordir.Directory, network *protocol.Network) error {
	p, err := loadParticipant(directory, &network.NetworkProposal)
	if err != nil {
		return err
	}
	isInstalled := p.network != nil
	if err := p.adoptNetwork(network); err != nil || isInstalled {
		return err
	}
	return installNetwork(directory, network)
}

// event is a frame from peer, a failed check of its api_url, or else a new connection to it.
type event struct {
	peer     int
	frame    []byte
	apiError error
}

// runner connects a participant to the network and the clock.
type runner struct {
	participant *participant
	transport   *transport.Transport
	progress    io.Writer
	events      chan event

	sentState          []byte
	sentAt, reportedAt time.Time
	reportedWaiting    string
}

// runUntil exchanges state with the peers until isDone returns true or ctx ends.
func (r *runner) runUntil(ctx context.Context, isDone func() bool) error {
	poll := time.Tick(pollInterval)
	for !isDone() {
		r.broadcastState()
		r.reportWaiting()
		select {
		case e := <-r.events:
			switch {
			case errors.Is(e.apiError, ErrWrongAPIURL):
				return e.apiError
			case e.apiError != nil:
				peer := r.participant.proposal.Operators[e.peer-1]
				fmt.Fprintf(r.progress, "Warning: clients cannot reach %s at its api_url %s yet: %.300q.\n", describeOperator(peer), peer.APIURL, e.apiError)
			case e.frame == nil:
				r.transport.Send(e.peer, transport.Control, r.participant.encodeState(time.Now()))
			default:
				r.participant.handleFrame(e.peer, e.frame, time.Now())
			}
		case <-poll:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// broadcastState sends the state if it has changed, or after resendInterval.
func (r *runner) broadcastState() {
	state := r.participant.encodeState(time.Time{})
	if !bytes.Equal(state, r.sentState) || time.Since(r.sentAt) > resendInterval {
		r.sentState, r.sentAt = state, time.Now()
		r.transport.Broadcast(transport.Control, r.participant.encodeState(r.sentAt))
	}
}

// isOutcomeDelivered reports whether every peer has an outcome, and either knows
// that this operator has one too or has exited.
func (r *runner) isOutcomeDelivered() bool {
	for _, status := range r.transport.GetPeerStatuses() {
		if peer := r.participant.peers[status.Index-1]; !peer.hasOutcome || (!peer.hasSeenOutcome && status.IsConnected) {
			return false
		}
	}
	return true
}

// reportStep prints the step that the participant has just entered.
func (r *runner) reportStep() {
	r.reportedWaiting, r.reportedAt = "", time.Now()
	fmt.Fprintln(r.progress, r.participant.describeStep())
}

// reportWaiting prints the missing operators once a step is late, and when they change.
func (r *runner) reportWaiting() {
	if r.participant.hasOutcome() || time.Since(r.reportedAt) < reportInterval {
		return
	}
	r.reportedAt = time.Now()
	if waiting := r.participant.describeWaiting(r.transport.GetPeerStatuses()); waiting != r.reportedWaiting {
		r.reportedWaiting = waiting
		fmt.Fprintln(r.progress, "still in "+r.participant.describeStep()+waiting)
	}
}
