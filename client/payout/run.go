package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// ErrUnchargedInput means that a round has an input for which the store holds no pending charge.
var ErrUnchargedInput = errors.New("uncharged input")

var (
	// errReloadCheckpoint ends one pass of Run: another process has committed, or the network has ended.
	errReloadCheckpoint = errors.New("the stored checkpoint has changed")
	errCaughtUp         = errors.New("the latest round is consumed")
	errOtherAmendments  = fmt.Errorf("fork: a quorum signed amendments that are not those of the consumed rounds: %w", protocol.ErrConfigurationMismatch)
)

// Options tunes Run. The zero value is the strictest.
type Options struct {
	// Client configures the requests. Its TrustedIssuers default to the issuers in the network file.
	Client client.Options
	// AllowAnyIssuer removes that default. Set it only if each payload proves its own value, as a token does.
	AllowAnyIssuer bool
	// AllowUnchargedInputs turns off ErrUnchargedInput. A stolen issuer key can then create
	// outputs, and a store that was emptied pays every round again.
	AllowUnchargedInputs bool
	// After is the last round that an earlier program has paid. A store without a
	// checkpoint starts after it, and by default at round 1.
	After *protocol.SignedHeader
	// StopAtLatest makes Run return once it has consumed the latest published round.
	// An outage at the start is then an error.
	StopAtLatest bool
}

// Run commits a settlement to store for each round after its checkpoint. It verifies
// every proof, waits out operator failures, and continues on the successors of network.
// Several workers can run on one store, and only one of them commits each round.
//
// It returns nil after the last round of a network without a successor. These errors
// need a person: a *client.ForkError, protocol.ErrConfigurationMismatch,
// client.ErrUntrustedIssuer, ErrUnchargedInput and ErrAbandoned. Calling Run again is
// safe after any error, even if the store could not tell whether it has committed.
func Run(ctx context.Context, network *protocol.Network, store Store, options Options) error {
	if !options.AllowAnyIssuer && len(options.Client.TrustedIssuers) == 0 {
		if network.OpenAdmission {
			return fmt.Errorf("%w: network %s has open admission, which needs Options.AllowAnyIssuer", client.ErrUntrustedIssuer, network.ID)
		}
		options.Client.TrustedIssuers = network.Issuers
	}
	w := &worker{root: client.New(network, options.Client), store: store, options: options}
	defer w.root.Close()
	for {
		if err := w.followNetwork(ctx); errors.Is(err, errCaughtUp) {
			return nil
		} else if !errors.Is(err, errReloadCheckpoint) {
			return err
		}
	}
}

// worker is one call of Run.
type worker struct {
	root       *client.Client
	store      Store
	options    Options
	checkpoint Checkpoint // The last one that this worker loaded or committed.
}

// followNetwork loads the checkpoint and consumes the later rounds of its network.
func (w *worker) followNetwork(ctx context.Context) error {
	if err := w.loadCheckpoint(ctx); err != nil {
		return err
	}
	networkID, err := w.checkpoint.selectNetwork(w.root.Network().ID)
	if err != nil || networkID.IsZero() {
		return err
	}
	var source *client.Client
	connect := func() (err error) {
		if source, err = w.root.FindNetwork(ctx, networkID); errors.Is(err, client.ErrNoSuccessor) {
			return fmt.Errorf("%w: no source proves the handover to %s that the checkpoint records", client.ErrSuccessorUnavailable, networkID)
		} else if err != nil {
			return err
		}
		return w.compareCheckpoint(ctx, source)
	}
	firstRound, stopRound := w.checkpoint.getLastRound(networkID)+1, uint64(protocol.MaxRound)
	if !w.options.StopAtLatest {
		err = w.root.RetryDuringOutage(ctx, connect)
	} else if err = connect(); err == nil {
		stopRound, err = fetchLatestRound(ctx, source)
	}
	if err != nil || firstRound > stopRound {
		return err
	}
	err = source.FollowVerifiedRounds(ctx, firstRound, func(publisher *client.Client, round *wire.Round, getOutputs outputSource) error {
		if publisher != source {
			return errOtherAmendments
		} else if err := w.consumeRound(ctx, source, round.SignedHeader, getOutputs); err != nil || round.Round < stopRound {
			return err
		}
		return errCaughtUp
	})
	// Only a consumed header may end a network, but FollowRounds believes any signed one.
	return cmp.Or(err, errOtherAmendments)
}

func (w *worker) loadCheckpoint(ctx context.Context) (err error) {
	if w.checkpoint, err = w.store.LoadCheckpoint(ctx); err != nil {
		return err
	}
	if after := w.options.After; after != nil && w.checkpoint.NetworkID.IsZero() && !w.checkpoint.isClosed(after.NetworkID) {
		w.checkpoint.NetworkID, w.checkpoint.Header = after.NetworkID, after
	}
	return w.checkpoint.checkVersion()
}

// compareCheckpoint finds a fork during the worker's downtime without waiting for another round.
func (w *worker) compareCheckpoint(ctx context.Context, source *client.Client) error {
	if w.checkpoint.Header == nil {
		return nil
	} else if err := source.RefreshConfiguration(ctx); err != nil { // Operators may have moved.
		return err
	}
	served, _, err := source.CompareRound(ctx, w.checkpoint.Header.Round)
	if err != nil {
		return fmt.Errorf("compare round %d with the checkpoint: %w", w.checkpoint.Header.Round, err)
	}
	return client.CheckHeadersEqual(*w.checkpoint.Header, served.SignedHeader)
}

// fetchLatestRound returns 0 before the first publication.
func fetchLatestRound(ctx context.Context, source *client.Client) (uint64, error) {
	latest, err := source.GetLatestRound(ctx)
	if client.GetProblemCode(err) == wire.CodeNotFound {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return latest.Round, nil
}

// outputSource returns the verified outputs of one round.
type outputSource = func() ([]client.Output, error)

// consumeRound verifies and commits the round after the checkpoint.
func (w *worker) consumeRound(ctx context.Context, source *client.Client, header protocol.SignedHeader, getOutputs outputSource) error {
	next, err := w.checkpoint.appendRound(header, source.Configuration())
	if err != nil {
		return err
	}
	outputs, isInput, err := fetchRound(ctx, source, header.Header, getOutputs)
	if err != nil {
		return err
	}
	closesNetwork := next.isClosed(header.NetworkID)
	err = w.store.Commit(ctx, func(stored Checkpoint, pending []Charge) (*Settlement, error) {
		if stored.Sequence != w.checkpoint.Sequence {
			return nil, errReloadCheckpoint
		}
		settlement := &Settlement{Header: &header, Outputs: outputs, ClosesNetwork: closesNetwork, Checkpoint: next}
		settlement.classifyCharges(pending, isInput)
		if count := header.InputCount - len(settlement.Published); count > 0 && !w.options.AllowUnchargedInputs {
			return nil, fmt.Errorf("%w: %d of the %d inputs of round %d have no charge in this store; to pay them anyway, set Options.AllowUnchargedInputs",
				ErrUnchargedInput, count, header.InputCount, header.Round)
		}
		return settlement, nil
	})
	if err != nil {
		return err
	} else if closesNetwork {
		return errReloadCheckpoint
	}
	w.checkpoint = next
	return nil
}

func fetchRound(ctx context.Context, source *client.Client, header protocol.Header, getOutputs outputSource) (outputs []client.Output, isInput map[protocol.SubmissionID]bool, err error) {
	if header.InputCount == 0 {
		return nil, nil, nil
	}
	var inputIDs []protocol.SubmissionID
	err = source.RetryDuringOutage(ctx, func() (err error) {
		var inputs errgroup.Group
		inputs.Go(func() (err error) {
			inputIDs, err = source.GetInputIDs(ctx, header)
			return err
		})
		outputs, err = getOutputs()
		return cmp.Or(err, inputs.Wait())
	})
	isInput = make(map[protocol.SubmissionID]bool, len(inputIDs))
	for _, id := range inputIDs {
		isInput[id] = true
	}
	return outputs, isInput, err
}
