package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/handover"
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

// submitter sends submissions, and adapts its hedging to the times to a receipt. It is safe for concurrent use.
type submitter struct {
	tracker *handover.Tracker

	hedgeCredit                 failover.HedgeCredit
	singleLatency, batchLatency failover.LatencyAverage
	receiptLatencies            failover.EndpointMap[failover.LatencyHistory]
}

// submitVia starts at the most preferred operator if the roster has no index entry.
func (s *submitter) submitVia(
	ctx context.Context, entry int, submission *protocol.Submission,
) (*protocol.Receipt, error) {
	return handover.AskSigners(ctx, s.tracker, submission.Label(),
		func(ctx context.Context, roster *failover.Roster) (*protocol.Receipt, error) {
			return s.submitToRoster(ctx, roster, cmp.Or(roster.GetEndpoint(entry), roster.RankedEndpoints[0]), submission)
		})
}

func (s *submitter) submitToRoster(
	ctx context.Context, roster *failover.Roster, first *Endpoint, submission *protocol.Submission,
) (*protocol.Receipt, error) {
	plan := failover.Plan{
		Endpoints:  failover.MoveToFront(roster.RankedEndpoints, first),
		HedgeDelay: s.singleLatency.GetHedgeDelay(roster.HedgeDelay),
		GetEntryDelay: func(entry *Endpoint) time.Duration {
			return s.receiptLatencies.Get(entry).GetHedgeDelay(roster.HedgeDelay / 2)
		},
		Credit: &s.hedgeCredit,
	}
	return failover.AskAny(ctx, roster, plan, func(ctx context.Context, endpoint *Endpoint) (*protocol.Receipt, error) {
		start := time.Now()
		receipt, err := endpoint.Submit(ctx, submission)
		if err == nil {
			s.singleLatency.AddSample(time.Since(start))
			s.receiptLatencies.Get(endpoint).AddSample(time.Since(start))
			s.hedgeCredit.AddReceipt()
		}
		return receipt, err
	})
}

// submitBatches calls handleBatch, concurrently, with the results of each batch.
// It clears the finished elements of submissions, so that receipts reuse their memory.
func (s *submitter) submitBatches(
	ctx context.Context, submissions []*protocol.Submission, handleBatch func([]Result),
) []Result {
	view, results := s.tracker.View, make([]Result, len(submissions))
	for i, id := range roundrecord.ComputeIDs(view.Network().ID, submissions) {
		results[i].ID = id
	}
	// Once a batch has timed out, those not yet started fail with its error, so
	// that the timeouts of a long input do not add up.
	group, timeoutContext := errgroup.WithContext(context.Background())
	minRoundSize := max(view.Configuration().Settings(view.GetOpenRound()).MinRoundSize,
		view.Configuration().LatestSettings().MinRoundSize)
	window := newBatchWindow(minRoundSize, maxBatchesPerEntry*s.tracker.Rosters.GetOpen().PreferredCount)
	for start, end := 0, 0; start < len(submissions); start = end {
		end = start + s.measureBatch(submissions[start:])
		batch := &pendingBatch{window: window, latency: &s.batchLatency, submissions: submissions[start:end],
			results: results[start:end], refusals: map[refusalKey]*wire.Problem{}}
		releaseSlot, batchIndex := window.acquireSlot(), start/batchSize
		group.Go(func() error {
			defer releaseSlot()
			err := context.Cause(timeoutContext)
			if err == nil {
				err = s.sendBatch(ctx, batch, batchIndex)
			}
			requestError, hasFailed := errors.AsType[*RequestError](err)
			if hasFailed {
				batch.failRemainder(requestError)
			}
			clear(batch.submissions)
			handleBatch(batch.results)
			if hasFailed && requestError.Interruption != nil {
				return requestError
			}
			return nil
		})
	}
	group.Wait() // Its error is in the results.
	return results
}

// measureBatch returns the number of leading submissions that form one batch. They have one roster.
func (s *submitter) measureBatch(submissions []*protocol.Submission) int {
	submissions = submissions[:min(len(submissions), batchSize)]
	view, label := s.tracker.View, submissions[0].Label()
	count := slices.IndexFunc(submissions, func(other *protocol.Submission) bool {
		return other.Label() != label && view.FindRoster(other.Label()).GetFirstLabel() != view.FindRoster(label).GetFirstLabel()
	})
	if count < 0 {
		return len(submissions)
	}
	return count
}

// sendBatch starts at the preferred entry that batchIndex selects.
func (s *submitter) sendBatch(ctx context.Context, batch *pendingBatch, batchIndex int) error {
	size := time.Duration(len(batch.submissions))
	_, err := handover.AskSigners(ctx, s.tracker, batch.submissions[0].Label(),
		func(ctx context.Context, roster *failover.Roster) (struct{}, error) {
			clear(batch.refusals) // Those of an earlier roster have other indexes.
			first := roster.RankedEndpoints[batchIndex%roster.PreferredCount]
			hedgeDelay := s.batchLatency.GetHedgeDelay(batchHedgeFactor * roster.HedgeDelay * size / batchSize)
			plan := batch.planUpload(failover.MoveToFront(roster.RankedEndpoints, first), roster.HedgeDelay+hedgeDelay)
			return failover.AskAny(ctx, roster, plan, batch.sendRemainder)
		})
	return err
}

// pendingBatch collects the receipts of one batch from concurrent attempts.
type pendingBatch struct {
	submissions  []*protocol.Submission
	window       *batchWindow
	latency      *failover.LatencyAverage
	lastUploadAt atomic.Pointer[time.Time]

	mutex    sync.Mutex
	results  []Result
	refusals map[refusalKey]*wire.Problem
}

type refusalKey struct{ index, operator int }

// planUpload counts HedgeDelay from the last progress of an upload. On a slow link, a hedge would only take its
// capacity.
func (b *pendingBatch) planUpload(endpoints []*Endpoint, hedgeDelay time.Duration) failover.Plan {
	start := time.Now()
	return failover.Plan{Endpoints: endpoints, HedgeDelay: hedgeDelay, IsLinkSaturated: func() bool {
		_, isFast := b.window.getLinkState()
		lastUploadAt := b.lastUploadAt.Load()
		return !isFast && lastUploadAt != nil && time.Since(*lastUploadAt) < hedgeDelay &&
			time.Since(start) < maxHedgePostponement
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
		responses, requestErr := endpoint.SubmitBatchWithProgress(ctx, remainder[:count], func() {
			b.lastUploadAt.Store(new(time.Now()))
		})
		err := cmp.Or(requestErr, b.storeResponses(endpoint, indexes, responses))
		if ctx.Err() == nil {
			b.window.recordRequest(count, time.Since(start), err)
		}
		if requestErr != nil {
			return struct{}{}, requestErr
		} else if err == nil {
			b.latency.AddSample(time.Since(start))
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
			b.refusals[refusalKey{indexes[i], endpoint.Index}] = response.Problem
			if err == nil || response.Problem.Code.IsRetryable() {
				err = response.Problem
			}
		}
	}
	return err
}

// listRemainder returns the submissions whose result has no receipt, and their indexes.
func listRemainder(
	submissions []*protocol.Submission, results []Result,
) (indexes []int, remainder []*protocol.Submission) {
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
		b.results[index].Err = &RequestError{Failures: failures, Interruption: batchError.Interruption,
			Awaiting: batchError.Awaiting}
	}
}
