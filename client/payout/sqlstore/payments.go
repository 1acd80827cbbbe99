package sqlstore

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/internal/platform/retry"
)

// ErrPaymentRefused is the error for a payment that stays in the outbox after a failure of its own.
var ErrPaymentRefused = errors.New("the payment stays in the outbox")

// ErrPaymentsSuspended is an error for a PayFunc to wrap if it can make no payment for now. The batch is then not
// split. It stays first in the outbox, and RunPayments reports the error and tries again after a second.
var ErrPaymentsSuspended = errors.New("payments are suspended")

const (
	outboxPollInterval = 100 * time.Millisecond
	faultRetryDelay    = time.Second
	// A refused payment is due again after 2^attempts seconds, but at most after maxRetryDelay.
	maxRetryDelay = 10 * time.Minute
)

// Payments is one batch of the outbox, of at most payout.RangeSize entries. Batches have no order.
type Payments struct {
	// Outputs are the payloads to pay. Equal payloads are separate withdrawals.
	Outputs []client.Output
	// Refunds are the expired charges. No settlement ever pays their submissions.
	Refunds []payout.Charge
}

// PayFunc makes all of payments, which leave the outbox when tx commits. It must return the error of a failed
// statement, and be safe for concurrent use. Whatever it does outside tx can be repeated, and needs
// an idempotency key: the OutputID, or the SubmissionID of a refund.
//
// After an error it is called with parts of the batch, until the payments that it refuses are isolated.
// Those stay in the table petrel_outbox with their errors, and are offered again later.
type PayFunc func(ctx context.Context, tx *sql.Tx, payments Payments) error

// payer is one call of RunPayments or PayDue.
type payer struct {
	*Store
	pay     PayFunc
	onError func(error)
}

// RunPayments calls pay for the batches of the outbox as they become payable, until ctx is done, and returns
// the error of ctx. Any number of processes can run it. It passes each ErrPaymentRefused and each failure
// of the database to onError, one at a time, and continues.
func (o *Outbox) RunPayments(ctx context.Context, pay PayFunc, onError func(error)) error {
	var mutex sync.Mutex
	p := payer{o.Store, pay, func(err error) {
		mutex.Lock()
		defer mutex.Unlock()
		onError(err)
	}}
	// The loops are separate, so that the search for refused payloads delays no range.
	var loops sync.WaitGroup
	for _, payAll := range []func(context.Context) error{p.payRanges, p.paySingles} {
		loops.Go(func() { p.pollOutbox(ctx, payAll) })
	}
	loops.Wait()
	return ctx.Err()
}

// PayDue is RunPayments for a program that runs on a schedule. It returns once it has offered each payment
// that is due and that no other process holds, or at a failure of the database.
// If pay has refused any, it still makes the others, and then returns the first ErrPaymentRefused.
func (o *Outbox) PayDue(ctx context.Context, pay PayFunc) error {
	var firstRefusal error
	p := payer{o.Store, pay, func(refusal error) { firstRefusal = cmp.Or(firstRefusal, refusal) }}
	if err := p.payRanges(ctx); err != nil {
		return err
	}
	err := p.paySingles(ctx)
	return cmp.Or(err, firstRefusal)
}

func (p payer) pollOutbox(ctx context.Context, payAll func(context.Context) error) {
	for ctx.Err() == nil {
		delay := outboxPollInterval
		if err := payAll(ctx); err != nil && ctx.Err() == nil {
			p.onError(err)
			delay = faultRetryDelay
		}
		retry.Sleep(ctx, delay)
	}
}

// payBatch passes the result of take, which deletes rows of the outbox, to p.pay in the same transaction.
// refusal is any failure of p.pay or of the commit. One recipient can cause even a timeout or a lock conflict,
// and taking an outage for a refusal loses nothing.
func (p payer) payBatch(ctx context.Context, take func(*sql.Tx) (Payments, error)) (isTaken bool, refusal, err error) {
	err = p.runLocked(ctx, "", func(tx *sql.Tx) error {
		payments, err := take(tx)
		if err != nil || len(payments.Outputs)+len(payments.Refunds) == 0 {
			return err
		}
		isTaken = true
		return p.pay(ctx, tx, payments)
	})
	if isTaken && ctx.Err() == nil && !errors.Is(err, ErrPaymentsSuspended) {
		return true, err, nil
	}
	return isTaken, nil, err
}

// payRanges pays the committed ranges. An idle outbox costs one transaction.
func (p payer) payRanges(ctx context.Context) error {
	if isTaken, err := p.payRange(ctx); err != nil || !isTaken {
		return err
	}
	var group errgroup.Group
	for range p.dialect.paymentConcurrency {
		group.Go(func() (err error) {
			for isTaken := true; isTaken && err == nil; {
				isTaken, err = p.payRange(ctx)
			}
			return err
		})
	}
	return group.Wait()
}

// payRange pays the first range that no other transaction holds. After a refusal, it splits it into single payments.
func (p payer) payRange(ctx context.Context) (isTaken bool, err error) {
	var taken outputRange
	isTaken, refusal, err := p.payBatch(ctx, func(tx *sql.Tx) (_ Payments, err error) {
		taken, err = takeRange(ctx, tx, "("+rangeKey+") = (SELECT "+rangeKey+
			" FROM petrel_outbox_ranges WHERE is_committed = 1 ORDER BY "+rangeKey+" LIMIT 1 "+p.dialect.skipLockedRows+")")
		return Payments{Outputs: taken.outputs}, err
	})
	if refusal == nil {
		return isTaken, err
	}
	return true, p.runLocked(ctx, "", func(tx *sql.Tx) error {
		retaken, err := takeRange(ctx, tx, isCommittedRange, taken.round, taken.headerHash, taken.firstIndex)
		if err != nil {
			return err
		}
		return p.insertPayments(ctx, tx, Payments{Outputs: retaken.outputs}, retaken.createdAt)
	})
}

// paySingles pays the rows of petrel_outbox that are due at its start, first those with the fewest attempts.
func (p payer) paySingles(ctx context.Context) error {
	condition := fmt.Sprintf(
		"id IN (SELECT id FROM petrel_outbox WHERE due_at <= $1 ORDER BY attempt_count, due_at LIMIT %d %s)",
		payout.RangeSize,
		p.dialect.skipLockedRows,
	)
	for now := time.Now().UnixMilli(); ; {
		if isTaken, err := p.paySelectedSingles(ctx, condition, now); err != nil || !isTaken {
			return err
		}
	}
}

// paySelectedSingles pays the rows that match condition. It bisects a refused batch, and postpones a refused row.
func (p payer) paySelectedSingles(ctx context.Context, condition string, argument any) (isTaken bool, err error) {
	var rows []singlePayment
	isTaken, refusal, err := p.payBatch(ctx, func(tx *sql.Tx) (payments Payments, err error) {
		rows, payments, err = takeSingles(ctx, tx, condition, argument)
		return payments, err
	})
	if refusal == nil {
		return isTaken, err
	} else if len(rows) == 1 {
		return true, p.postponePayment(ctx, rows[0], refusal)
	}
	for half := range slices.Chunk(rows, (len(rows)+1)/2) {
		ids := encodeList(half, func(row singlePayment) string { return row.id })
		if _, err := p.paySelectedSingles(ctx, "id "+p.dialect.isListed, ids); err != nil {
			return true, err
		}
	}
	return true, nil
}

func (p payer) postponePayment(ctx context.Context, row singlePayment, refusal error) error {
	attemptCount := row.attemptCount + 1
	dueTime := time.Now().Add(min(time.Second<<min(attemptCount, 20), maxRetryDelay))
	err := p.runLocked(ctx, "", func(tx *sql.Tx) error {
		_, err := tx.ExecContext(ctx, "UPDATE petrel_outbox SET attempt_count = $2, due_at = $3, error = $4 WHERE id = $1",
			row.id, attemptCount, dueTime.UnixMilli(), formatRefusal(refusal))
		return err
	})
	if err == nil {
		p.onError(fmt.Errorf("%w: attempt %d of %s: %w", ErrPaymentRefused, attemptCount, row.id, refusal))
	}
	return cmp.Or(err, ctx.Err())
}
