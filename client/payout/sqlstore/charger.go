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
	// requestsPerBeginning is the queue length that each beginning transaction covers before another one starts.
	requestsPerBeginning = 32
	// groupTimeout bounds the transaction of a group, which no single caller may cancel.
	groupTimeout = 2 * time.Minute
)

// DebitFunc debits the accounts of charges, which are distinct, best with one statement. It returns a refusal
// for each account that it has left unchanged, such as for insufficient funds, and err if a statement has failed.
//
// It must act only through tx, and be safe for concurrent use. After an error, it is called again with each half
// of the charges, so that the error reaches only the caller whose charge causes it.
type DebitFunc func(
	ctx context.Context, tx *sql.Tx, charges []payout.Charge,
) (refusalsByAccount map[string]error, err error)

// Charger adds the charges of concurrent callers in shared transactions. It is safe for concurrent use,
// and runs goroutines only while calls are open. A process needs only one.
type Charger struct {
	store *Store
	debit DebitFunc

	mutex       sync.Mutex
	queue       []*chargeRequest
	workerCount int
	// beginningCount is the number of workers that are beginning their transaction, and will take the queue after that.
	beginningCount int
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
	c.startWorkerIfNeeded()
	c.mutex.Unlock()
	select {
	case err := <-request.result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startWorkerIfNeeded needs the mutex. With a worker for each call, the first calls of a burst would occupy them all.
// With one beginning at a time, a group would collect the calls of two round trips, and take longer to write.
func (c *Charger) startWorkerIfNeeded() {
	if len(c.queue) > c.beginningCount*requestsPerBeginning && c.workerCount < c.store.dialect.chargeConcurrency &&
		slices.ContainsFunc(c.queue, c.canJoinGroup) {
		c.beginningCount++
		c.workerCount++
		go func() { c.releaseGroup(c.commitGroup(sync.OnceValue(c.takeGroup))) }()
	}
}

func (c *Charger) canJoinGroup(request *chargeRequest) bool {
	return !c.isAccountBusy[request.charge.Account] && !c.isSubmissionBusy[request.charge.SubmissionID]
}

// takeGroup also drops the requests whose callers have left.
func (c *Charger) takeGroup() (group []*chargeRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var waiting []*chargeRequest
	for _, request := range c.queue {
		switch {
		case request.ctx.Err() != nil:
		case len(group) == maxGroupSize || !c.canJoinGroup(request):
			waiting = append(waiting, request)
		default:
			c.isAccountBusy[request.charge.Account], c.isSubmissionBusy[request.charge.SubmissionID] = true, true
			group = append(group, request)
		}
	}
	c.queue = waiting
	c.beginningCount--
	c.startWorkerIfNeeded()
	return group
}

func (c *Charger) releaseGroup(group []*chargeRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, request := range group {
		delete(c.isAccountBusy, request.charge.Account)
		delete(c.isSubmissionBusy, request.charge.SubmissionID)
	}
	c.workerCount--
	c.startWorkerIfNeeded()
}

// commitGroup sends each request of a group its result, and returns the group. It calls
// getGroup only once the transaction has begun, so that the calls of those round trips can still join.
func (c *Charger) commitGroup(getGroup func() []*chargeRequest) []*chargeRequest {
	ctx, cancel := context.WithTimeout(context.Background(), groupTimeout)
	defer cancel()
	var refusals map[string]error
	hasBegun := false
	err := c.store.RunTransaction(ctx, func(tx *sql.Tx) (err error) {
		hasBegun = true
		var charges []payout.Charge
		for _, request := range getGroup() {
			charges = append(charges, request.charge)
		}
		refusals, err = c.store.addCharges(ctx, tx, charges, c.debit)
		return err
	})
	group, isOutage := getGroup(), !hasBegun || isServerFault(err) || isInterruption(err)
	if err != nil && len(group) > 1 && (!isOutage || hasSQLState(err, deadlockState)) {
		for half := range slices.Chunk(group, (len(group)+1)/2) {
			c.commitGroup(func() []*chargeRequest { return half })
		}
		return group
	}
	for _, request := range group {
		request.result <- cmp.Or(err, refusals[request.charge.Account])
	}
	return group
}
