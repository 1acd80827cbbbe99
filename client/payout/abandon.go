package payout

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/protocol"
)

var errAlreadyAbandoned = errors.New("the network is already abandoned")

// Abandon gives up a network after the last round that store has consumed. In one
// transaction, all pending charges of that network expire. From then on no worker
// pays a round of it and the store refuses its charges, even if the network returns.
//
// Abandon contacts no operator, and cannot be undone. Repeating it changes nothing. It
// refuses a network in which the store has neither its checkpoint nor a pending charge.
func Abandon(ctx context.Context, store Store, networkID protocol.Hash) error {
	err := store.Commit(ctx, func(stored Checkpoint, pending []Charge) (*Settlement, error) {
		if stored.Closed[networkID].IsAbandoned {
			return nil, errAlreadyAbandoned
		}
		settlement := &Settlement{ClosesNetwork: true, Checkpoint: stored.createNext()}
		settlement.Checkpoint.closeNetwork(networkID, Closure{IsAbandoned: true})
		settlement.classifyCharges(pending, nil)
		hasCharge := slices.ContainsFunc(pending, func(charge Charge) bool { return charge.NetworkID == networkID })
		if networkID.IsZero() || (networkID != stored.NetworkID && !hasCharge) {
			return nil, fmt.Errorf("%w: network %s has no pending charge, and the checkpoint is in network %s", protocol.ErrWrongNetwork, networkID, stored.NetworkID)
		}
		return settlement, stored.checkVersion()
	})
	if errors.Is(err, errAlreadyAbandoned) {
		return nil
	}
	return err
}
