package apiclient

import (
	"context"
	"errors"
	"fmt"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/protocol"
)

// verifyWithRosters returns the result of verify, which checks an answer. label is that of a receipt, which
// unlike a header does not name its roster, or else 0.
// If a roster change that the client has missed can explain a failure, it first asks this operator for that.
func (e *Endpoint) verifyWithRosters(ctx context.Context, label uint64, verify func() error) error {
	isExplainable := func(err error) bool {
		return errors.Is(err, protocol.ErrWrongRoster) || (err != nil && !e.view.IsRosterDetermined(label))
	}
	err := verify()
	if !isExplainable(err) || e.rosterLock.Acquire(ctx, 1) != nil {
		return err
	}
	defer e.rosterLock.Release(1)
	if err = verify(); !isExplainable(err) { // A concurrent call has fetched the change.
		return err
	}
	e.FetchConfiguration(ctx, nil) // After a failure, the answer stays invalid.
	return verify()
}

// checkStatus returns nil if status is that of this operator, which can have another index in an adjacent roster.
func (e *Endpoint) checkStatus(status *wire.Status) error {
	if status.NetworkID == e.roster.ID {
		roster := netview.FindRosterByID(e.view.Network(), status.RosterID)
		if roster == nil {
			return fmt.Errorf("%w: the server is in the unknown roster %s", protocol.ErrWrongRoster, status.RosterID)
		}
		index, isMember := roster.FindOperator(e.roster.Operators[e.Index-1].IdentityKey)
		if isMember && index == status.Operator {
			return nil
		}
	}
	return fmt.Errorf("the server is operator %d of network %s", status.Operator, status.NetworkID)
}
