package sqlstore

import (
	"cmp"
	"context"
	"database/sql"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/protocol"
)

const (
	maxGroupSize = 1000
	// groupTimeout bounds the transaction of a group, which no single caller may cancel.
	groupTimeout = 2 * time.Minute
)

// DebitFunc debits the accounts of charges, which are distinct, best with one statement. It returns a refusal
// for each account that it has left unchanged, such as for insufficient funds, and err if a statement has failed.
//
// It must act only through tx, and be safe for concurrent use. After an error, it is called again with each half
// of the charges, so that the error reaches only the caller whose charge causes it.
type DebitFunc func(ctx context.Context, tx *sql.Tx, charges []payout.Charge) (refusalsByAccount map[string]error, err error)

// Charger adds the charges of concurrent callers in shared transactions. It is safe for concurrent use,
// and runs goroutines only while calls are open. A process needs only one.
type Charger struct {
	store *Store
	debit DebitFunc

	mutex       sync.Mutex
	queue       []*chargeRequest
	workerCount int
	// The accounts and submissions of the open groups. A second charge of one waits in the queue.
	isAccountBusy    map[string]bool
	isSubmissionBusy map[protocol.SubmissionID]bool
}

type chargeRequest struct {
	ctx    context.Context
	charge payout.Charge
	result chan error
}

// NewCharger returns a charger that calls debit for the new charges of each transaction.
func (s *Store) NewCharger(debit DebitFunc) *Charger {
	return &Charger{store: s, debit: debit,
		isAccountBusy: map[string]bool{}, isSubmissionBusy: map[protocol.SubmissionID]bool{}}
}

// AddCharge returns nil once charge and its debit are durable. Only then release the submission's signature.
// It debits nothing for a charge that is pending or published, so a device can repeat its request after any error.
// It has the refusals of Store.AddCharge, and that of the DebitFunc.
func (c *Charger) AddCharge(ctx context.Context, charge payout.Charge) error {
	defer c.store.observeCharge(time.Now())
	request := &chargeRequest{ctx, charge, make(chan error, 1)}
	c.mutex.Lock()
	c.queue = append(c.queue, request)
	if c.workerCount < c.store.dialect.concurrency {
		c.workerCount++
		go c.runWorker()
	}
	c.mutex.Unlock()
	select {
	case err := <-request.result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Charger) runWorker() {
	for group := c.replaceGroup(nil); len(group) > 0; group = c.replaceGroup(group) {
		c.commitGroup(group)
	}
}

// replaceGroup releases the finished group, and takes the next from the queue. If that is empty, the worker must end:
// each request that stays in the queue waits for the group of another worker.
func (c *Charger) replaceGroup(finished []*chargeRequest) (group []*chargeRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, request := range finished {
		delete(c.isAccountBusy, request.charge.Account)
		delete(c.isSubmissionBusy, request.charge.SubmissionID)
	}
	var waiting []*chargeRequest
	for _, request := range c.queue {
		switch charge := request.charge; {
		case request.ctx.Err() != nil:
		case len(group) == maxGroupSize || c.isAccountBusy[charge.Account] || c.isSubmissionBusy[charge.SubmissionID]:
			waiting = append(waiting, request)
		default:
			c.isAccountBusy[charge.Account], c.isSubmissionBusy[charge.SubmissionID] = true, true
			group = append(group, request)
		}
	}
	c.queue = waiting
	if len(group) == 0 {
		c.workerCount--
	}
	return group
}

// commitGroup sends each request its result.
func (c *Charger) commitGroup(group []*chargeRequest) {
	charges := make([]payout.Charge, len(group))
	for index, request := range group {
		charges[index] = request.charge
	}
	ctx, cancel := context.WithTimeout(context.Background(), groupTimeout)
	defer cancel()
	var refusals map[string]error
	hasBegun := false
	err := c.store.RunTransaction(ctx, func(tx *sql.Tx) (err error) {
		hasBegun = true
		refusals, err = c.store.addCharges(ctx, tx, charges, c.debit)
		return err
	})
	isOutage := !hasBegun || isServerFault(err) || isInterruption(err)
	if err != nil && len(group) > 1 && (!isOutage || hasSQLState(err, deadlockState)) {
		for half := range slices.Chunk(group, (len(group)+1)/2) {
			c.commitGroup(half)
		}
		return
	}
	for _, request := range group {
		request.result <- cmp.Or(err, refusals[request.charge.Account])
	}
}
