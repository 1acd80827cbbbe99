package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/recovery"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/operator/rosterchange"
	"petrel.example/petrel/internal/pool/membership"
	"petrel.example/petrel/internal/service/keyring"
	"petrel.example/petrel/protocol"
)

// runJoining is Run for an operator that knows no roster in which it may sign. It follows the network over the public
// API, and helps to generate the key of a proposed roster that includes it. Once that roster has started, it
// returns errRosterChanged.
func (o *Operator) runJoining(ctx context.Context) (err error) {
	directory := o.options.Directory
	o.logger.Warn("this operator is in no roster that it knows, and waits for one",
		"network_id", o.network.ID, "identity_key", directory.GetPublicKey())
	records, err := o.openStore(o.options.Store)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, records.Close()) }()
	shares, err := o.openKeyring(0, func(machine.Result) {})
	if err != nil {
		return err
	}
	defer shares.Close()
	exchange := rosterchange.NewExchange(rosterchange.ExchangeConfig{
		Tracker: o.rosters, IdentityKey: directory.IdentityKey, Store: records, Keyring: shares,
		GetTime: o.options.GetTime, OfferKey: func(protocol.Amendment) {},
		ConfirmStore: func() error {
			if _, isMember, err := o.rosters.GetHistory().FindMembership(directory.GetPublicKey()); isMember || err != nil {
				return err
			}
			// All operators of the roster take part in an attempt. So it has not started, and no store has signed in it.
			if err := records.Apply([]machine.Write{recovery.CreateNewcomerCheckpoint(o.describeHost())}); err != nil {
				return err
			}
			return records.MarkRecovered()
		},
	})
	if address := directory.Config.PoolListen; address != "" { // Its pool must be complete when its roster starts.
		joinServer, err := o.startJoinServer(address)
		if err != nil {
			return err
		}
		defer joinServer.Close()
	}
	listener, err := o.apiListener.open(directory.Config.APIListen)
	if err != nil {
		return err
	}
	server := api.NewJoiningServer(o.createAPIConfig(exchange))
	loops, ctx := errgroup.WithContext(ctx)
	loops.Go(func() error {
		if err := server.Serve(listener); err != nil {
			return fmt.Errorf("serve the API: %w", err)
		}
		return nil
	})
	loops.Go(func() error { return exchange.Run(ctx) })
	loops.Go(func() error {
		err := o.waitForRoster(ctx, shares)
		o.apiListener.retainSocket(err)
		shutdownContext, cancel := context.WithTimeout(ctx, o.apiListener.getShutdownTimeout())
		defer cancel()
		server.Shutdown(shutdownContext)
		return err
	})
	return loops.Wait()
}

func (o *Operator) startJoinServer(address string) (*membership.Coordinator, error) {
	directory := o.options.Directory
	listener, err := operatordir.Listen("pool_listen", address)
	if err != nil {
		return nil, err
	}
	return membership.StartJoinServer(membership.CoordinatorConfig{
		Key: directory.IdentityKey, NetworkID: o.network.ID, Listener: listener, Logger: o.logger,
		Members: membership.MemberList(directory.GetPath(operatordir.WorkersName)),
	})
}

// waitForRoster returns errRosterChanged once a later roster than that of this process has started with the operator.
func (o *Operator) waitForRoster(ctx context.Context, shares *keyring.Service) error {
	var loggedLabel uint64
	changeCount := len(o.rosters.GetHistory().ListFinalChanges())
	for ticks := time.Tick(rosterchange.GetPollInterval(o.network)); ; {
		o.rosters.Poll(ctx)
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticks:
		}
		history := o.rosters.GetHistory()
		shares.Start(rotation.SetKeys{Schedule: history.Configuration.Keys(), PublishedRound: history.Header.Round})
		latest := history.Configuration.LatestSettings().FindRoster(protocol.MaxRound)
		if _, isMember := latest.FindOperator(o.options.Directory.GetPublicKey()); isMember && latest.FirstLabel > loggedLabel {
			loggedLabel = latest.FirstLabel
			o.logger.Info("a roster with this operator is adopted", "roster_id", latest.ID, "first_label", latest.FirstLabel)
		}
		if len(history.ListFinalChanges()) > changeCount && o.saveHistory(history) == nil {
			return errRosterChanged
		}
	}
}
