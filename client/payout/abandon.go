package payout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/protocol"
)

// ErrStillPublishing means that AbandonNetwork has changed nothing, because the network has neither stopped nor forked.
var ErrStillPublishing = errors.New("the network still publishes")

var errAlreadyAbandoned = errors.New("the network is already abandoned")

const (
	// publicationDeadline is the time after its cutoff within which a working network publishes a round.
	publicationDeadline = 180 * time.Second
	livenessTimeout     = 15 * time.Second
)

// AbandonOptions tunes AbandonNetwork.
type AbandonOptions struct {
	// Force turns off ErrStillPublishing, for a network that you no longer trust. No operator is then contacted.
	Force bool
}

// AbandonNetwork is Abandon for the network of source, but first asks its operators. It fails with ErrStillPublishing if
// they show no fork, and either serve a round that store has not consumed or have no overdue round. It needs no answer.
// It also accepts the successor of an abandoned network, whose devices would otherwise never hear of an expiry.
func AbandonNetwork(ctx context.Context, store Store, source *client.Client, options AbandonOptions) error {
	network := source.Network()
	checkpoint, err := store.LoadCheckpoint(ctx)
	if err != nil {
		return err
	}
	if !options.Force && !checkpoint.isClosed(network.ID) {
		if err := checkStopped(ctx, source, checkpoint); err != nil {
			return err
		}
	}
	return commitAbandonment(ctx, store, network.ID, network.Predecessor)
}

// checkStopped returns ErrStillPublishing only on an answer of the operators. Any failed request allows the abandonment.
func checkStopped(ctx context.Context, source *client.Client, checkpoint Checkpoint) error {
	requestContext, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	network := source.Network()
	consumedRound := checkpoint.getLastRound(network.ID)
	latest, err := source.FetchLatestRound(requestContext)
	if err == nil && consumedRound > 0 {
		err = compareHeader(requestContext, source, *checkpoint.Header)
	}
	if err == nil && latest.Number > consumedRound {
		if _, _, err = source.CompareRound(requestContext, latest.Number); err == nil {
			return fmt.Errorf("%w: it serves round %d, and the store has consumed only round %d, so run the worker first", ErrStillPublishing, latest.Number, consumedRound)
		}
	}
	if deadline := network.Cutoff(latest.Number + 1).Add(publicationDeadline); err == nil && time.Now().Before(deadline) {
		return fmt.Errorf("%w: round %d is not overdue before %s", ErrStillPublishing, latest.Number+1, deadline.UTC().Format(time.RFC3339))
	}
	return ctx.Err()
}

// Abandon gives up a network after the last round that store has consumed. In one
// transaction, all pending charges of that network expire. From then on no worker
// pays a round of it and the store refuses its charges, even if the network returns.
//
// Abandon contacts no operator, and cannot be undone, so prefer AbandonNetwork. Repeating it changes
// nothing. It refuses a network in which the store has neither its checkpoint nor a pending charge.
func Abandon(ctx context.Context, store Store, networkID protocol.Hash) error {
	return commitAbandonment(ctx, store, networkID, protocol.Hash{})
}

func commitAbandonment(ctx context.Context, store Store, networkID, predecessorID protocol.Hash) error {
	err := store.Commit(ctx, func(stored Checkpoint, pending []Charge) (*Settlement, error) {
		if stored.Closed[networkID].IsAbandoned {
			return nil, errAlreadyAbandoned
		}
		settlement := &Settlement{ClosesNetwork: true, Checkpoint: stored.createNext()}
		settlement.Checkpoint.closeNetwork(networkID, Closure{IsAbandoned: true})
		settlement.classifyCharges(pending, nil)
		hasCharge := slices.ContainsFunc(pending, func(charge Charge) bool { return charge.NetworkID == networkID })
		isUnusedSuccessor := stored.Closed[predecessorID].IsAbandoned && !stored.isClosed(networkID)
		if networkID.IsZero() || (networkID != stored.NetworkID && !hasCharge && !isUnusedSuccessor) {
			return nil, fmt.Errorf("%w: network %s has no pending charge, and the checkpoint is in network %s", protocol.ErrWrongNetwork, networkID, stored.NetworkID)
		}
		return settlement, stored.checkVersion()
	})
	if errors.Is(err, errAlreadyAbandoned) {
		return nil
	}
	return err
}
