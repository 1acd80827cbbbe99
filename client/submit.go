package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	batchSize = 512
	// The bounds of a batchWindow on a link that is not congested.
	minWindowSize      = 16
	maxBatchesPerEntry = 6
	// batchHedgeFactor scales the hedge delay for a batch, which every operator must verify.
	batchHedgeFactor = 8
	// maxHedgePostponement bounds how long an operator that reads slowly can keep a batch from the others.
	maxHedgePostponement = 40 * time.Second
)

// Submit sends a signed submission until an operator returns a valid receipt.
// Its error is a *RequestError, after which the submission can still be published.
func (c *Client) Submit(ctx context.Context, submission *protocol.Submission) (*protocol.Receipt, error) {
	return c.SubmitVia(ctx, c.rankedEndpoints[0].index, submission)
}

// SubmitVia is like Submit, but starts at the operator with the roster index
// entry, unless that operator has just failed.
func (c *Client) SubmitVia(ctx context.Context, entry int, submission *protocol.Submission) (*protocol.Receipt, error) {
	first := c.GetOperator(entry)
	if first == nil {
		return nil, fmt.Errorf("entry %d: %w", entry, protocol.ErrUnknownOperator)
	}
	plan := failoverPlan{
		endpoints:  moveToFront(c.rankedEndpoints, first),
		hedgeDelay: c.singleLatency.getHedgeDelay(c.options.HedgeDelay),
		getEntryDelay: func(entry *Endpoint) time.Duration {
			return entry.receiptLatency.getHedgeDelay(c.options.HedgeDelay / 2)
		},
		credit: &c.hedgeCredit,
	}
	return askAny(ctx, c, plan, func(ctx context.Context, endpoint *Endpoint) (*protocol.Receipt, error) {
		start := time.Now()
		receipt, err := endpoint.Submit(ctx, submission)
		if err == nil {
			c.singleLatency.addSample(time.Since(start))
			endpoint.receiptLatency.addSample(time.Since(start))
			c.hedgeCredit.addReceipt()
		}
		return receipt, err
	})
}

// Result is the outcome of sending one submission.
type Result struct {
	ID      protocol.SubmissionID
	Receipt *protocol.Receipt // Verified; nil if Err is set.
	Err     error             // A *RequestError. The submission can still be published.
}

// SubmitAll is Submit for many submissions. It sends them in batches, spread
// over the preferred entries or else all operators, and returns the results in order.
func (c *Client) SubmitAll(ctx context.Context, submissions []*protocol.Submission) []Result {
	return c.submitBatches(ctx, slices.Clone(submissions), func([]Result) {})
}

// submitBatches calls handleBatch, concurrently, with the results of each batch.
// It clears the finished elements of submissions, so that receipts reuse their memory.
func (c *Client) submitBatches(ctx context.Context, submissions []*protocol.Submission, handleBatch func([]Result)) []Result {
	results := make([]Result, len(submissions))
	for i, id := range roundrecord.ComputeIDs(c.network.ID, submissions) {
		results[i].ID = id
	}
	// Once a batch has timed out, those not yet started fail with its error, so
	// that the timeouts of a long input do not add up.
	group, timeoutContext := errgroup.WithContext(context.Background())
	minRoundSize := max(c.Configuration().Settings(c.GetOpenRound()).MinRoundSize, c.Configuration().LatestSettings().MinRoundSize)
	window := newBatchWindow(minRoundSize, maxBatchesPerEntry*c.preferredCount)
	for start := 0; start < len(submissions); start += batchSize {
		end := min(start+batchSize, len(submissions))
		batch := &pendingBatch{window: window, submissions: submissions[start:end], results: results[start:end], refusals: map[refusalKey]*wire.Problem{}}
		releaseSlot := window.acquireSlot()
		group.Go(func() error {
			defer releaseSlot()
			err := context.Cause(timeoutContext)
			if err == nil {
				endpoints := moveToFront(c.rankedEndpoints, c.rankedEndpoints[start/batchSize%c.preferredCount])
				hedgeDelay := c.batchLatency.getHedgeDelay(batchHedgeFactor * c.options.HedgeDelay * time.Duration(end-start) / batchSize)
				_, err = askAny(ctx, c, batch.planUpload(endpoints, c.options.HedgeDelay+hedgeDelay), batch.sendRemainder)
			}
			requestError, hasFailed := errors.AsType[*RequestError](err)
			if hasFailed {
				batch.failRemainder(requestError)
			}
			clear(batch.submissions)
			if handleBatch(batch.results); hasFailed && requestError.Interruption != nil {
				return requestError
			}
			return nil
		})
	}
	group.Wait() // Its error is in the results.
	return results
}

// pendingBatch collects the receipts of one batch from concurrent attempts.
type pendingBatch struct {
	submissions  []*protocol.Submission
	window       *batchWindow
	lastUploadAt atomic.Pointer[time.Time]

	mutex    sync.Mutex
	results  []Result
	refusals map[refusalKey]*wire.Problem
}

type refusalKey struct{ index, operator int }

// planUpload counts hedgeDelay from the last progress of an upload. On a slow link, a hedge would only take its capacity.
func (b *pendingBatch) planUpload(endpoints []*Endpoint, hedgeDelay time.Duration) failoverPlan {
	start := time.Now()
	return failoverPlan{endpoints: endpoints, hedgeDelay: hedgeDelay, isLinkSaturated: func() bool {
		_, isFast := b.window.getLinkState()
		lastUploadAt := b.lastUploadAt.Load()
		return !isFast && lastUploadAt != nil && time.Since(*lastUploadAt) < hedgeDelay && time.Since(start) < maxHedgePostponement
	}}
}

// sendRemainder sends the submissions that have no receipt yet, in several requests on a
// slow link. If some are refused it returns one of the refusals, a retryable one if there is any.
func (b *pendingBatch) sendRemainder(ctx context.Context, endpoint *Endpoint) (_ struct{}, refusal error) {
	b.mutex.Lock()
	indexes, remainder := listRemainder(b.submissions, b.results)
	b.mutex.Unlock()
	for len(remainder) > 0 {
		requestSize, _ := b.window.getLinkState()
		count, start := min(requestSize, len(remainder)), time.Now()
		responses, requestErr := endpoint.submitBatch(ctx, remainder[:count], func() { b.lastUploadAt.Store(new(time.Now())) })
		err := cmp.Or(requestErr, b.storeResponses(endpoint, indexes, responses))
		if ctx.Err() == nil {
			b.window.recordRequest(count, time.Since(start), err)
		}
		if requestErr != nil {
			return struct{}{}, requestErr
		} else if err == nil {
			endpoint.client.batchLatency.addSample(time.Since(start))
		} else if refusal == nil || GetProblemCode(err).IsRetryable() {
			refusal = err
		}
		indexes, remainder = indexes[count:], remainder[count:]
	}
	return struct{}{}, refusal
}

// storeResponses returns a refusal among responses, a retryable one if there is any.
func (b *pendingBatch) storeResponses(endpoint *Endpoint, indexes []int, responses []wire.SubmitResult) (err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for i, response := range responses {
		switch result := &b.results[indexes[i]]; {
		case result.Receipt != nil:
		case response.Receipt != nil:
			result.Receipt = response.Receipt
		default:
			b.refusals[refusalKey{indexes[i], endpoint.index}] = response.Problem
			if err == nil || response.Problem.Code.IsRetryable() {
				err = response.Problem
			}
		}
	}
	return err
}

// listRemainder returns the submissions whose result has no receipt, and their indexes.
func listRemainder(submissions []*protocol.Submission, results []Result) (indexes []int, remainder []*protocol.Submission) {
	for index, result := range results {
		if result.Receipt == nil {
			indexes, remainder = append(indexes, index), append(remainder, submissions[index])
		}
	}
	return indexes, remainder
}

// failRemainder gives each submission without a receipt a copy of batchError with its own refusals.
func (b *pendingBatch) failRemainder(batchError *RequestError) {
	indexes, _ := listRemainder(b.submissions, b.results)
	for _, index := range indexes {
		failures := slices.Clone(batchError.Failures)
		for i, failure := range failures {
			if refusal := b.refusals[refusalKey{index, failure.Operator}]; refusal != nil {
				failures[i].Err = refusal
			}
		}
		b.results[index].Err = &RequestError{failures, batchError.Interruption, batchError.Awaiting}
	}
}
