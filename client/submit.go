package client

import (
	"context"
	"fmt"
	"slices"

	"petrel.example/petrel/protocol"
)

// Submit sends a signed submission until an operator returns a valid receipt.
// Its error is a *RequestError, after which the submission can still be published.
func (c *Client) Submit(ctx context.Context, submission *protocol.Submission) (*protocol.Receipt, error) {
	return c.submitter.submitVia(ctx, 0, submission)
}

// SubmitVia is like Submit, but starts at the operator with the index
// entry, unless that operator has just failed.
func (c *Client) SubmitVia(ctx context.Context, entry int, submission *protocol.Submission) (*protocol.Receipt, error) {
	if c.GetOperator(entry) == nil {
		return nil, fmt.Errorf("entry %d: %w", entry, protocol.ErrUnknownOperator)
	}
	return c.submitter.submitVia(ctx, entry, submission)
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
	return c.submitter.submitBatches(ctx, slices.Clone(submissions), func([]Result) {})
}
