package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// GetRound returns a published round with a verified header. If it is not
// published yet, GetProblemCode of the error is wire.CodeNotFound.
func (c *Client) GetRound(ctx context.Context, number uint64) (*wire.Round, error) {
	return askOperatorsOrMirror(ctx, c, 0, func(ctx context.Context) (*wire.Round, error) {
		return askAny(ctx, c, c.planQuery(), func(ctx context.Context, endpoint *Endpoint) (*wire.Round, error) {
			return endpoint.GetRound(ctx, number)
		})
	}, func(ctx context.Context) (*wire.Round, error) { return c.readMirroredRound(ctx, number) })
}

// recallRound is GetRound, but a header that the client has verified before counts
// although most operators still lack it. Only the signed fields of the result are set then.
func (c *Client) recallRound(ctx context.Context, number uint64) (*wire.Round, error) {
	round, err := c.GetRound(ctx, number)
	if header, isLogged := c.headers.getHeader(number); isLogged && GetProblemCode(err) == wire.CodeNotFound {
		return &wire.Round{SignedHeader: header}, nil
	}
	return round, err
}

// fetchPublishedRound asks every operator for a round of a network that has ended.
func (c *Client) fetchPublishedRound(ctx context.Context, number uint64) (*wire.Round, error) {
	round, _, err := c.CompareRound(ctx, number)
	if GetProblemCode(err) == wire.CodeNotFound {
		return nil, fmt.Errorf("%w: network %s has ended, and no operator or mirror serves its round %d", ErrUnreachable, c.network.ID, number)
	}
	return round, err
}

// WaitForRound is like GetRound, but waits until the round is published. It
// fails if ctx is done or all operators have failed, and with wire.CodeNotFound
// if the network turns out to end before the round.
func (c *Client) WaitForRound(ctx context.Context, number uint64) (*wire.Round, error) {
	for {
		if c.canMirrorReplaceOperators() {
			if round, err := c.GetRound(ctx, number); err == nil {
				return round, nil
			}
		}
		round, err := c.pollOperators(ctx, number)
		if c.shouldAskMirror(ctx, err) && err != errRoundOverdue && err != errRoundAfterEnd {
			return c.GetRound(ctx, number)
		} else if err != errRoundOverdue {
			return round, err
		}
	}
}

var (
	errRoundOverdue        = newUnreachableError(errors.New("the round is overdue"))
	errRoundAfterEnd error = wire.NewProblem(wire.CodeNotFound, "the network ends before this round")
)

// isAfterLastRound allows for the round after the final one, which is published empty so that expiry proofs exist.
func (c *Client) isAfterLastRound(number uint64) bool {
	return number > 0 && c.Configuration().LatestSettings().IsAfterFinalRound(number-1)
}

// waitForEarlierEnd returns errRoundAfterEnd once an amendment ends the network before round number, or else the error of ctx.
func (c *Client) waitForEarlierEnd(ctx context.Context, number uint64) error {
	for {
		if err := sleepContext(ctx, max(min(c.options.RetryTimeout, c.network.RoundDuration), followRetryDelay)); err != nil {
			return err
		}
		// An amendment after the latest header cannot rule out the next rounds, so a follower sends no request here.
		if latest := c.headers.getLatestHeader(); number > latest.Round+protocol.AmendmentDelay || (latest.Round > 0 && c.Configuration().Hash(latest.Round) != latest.Configuration) {
			c.refreshAddresses(ctx)
		}
		if c.isAfterLastRound(number) {
			return errRoundAfterEnd
		}
	}
}

// pollOperators returns errRoundOverdue once every operator has had Options.RetryTimeout after the
// cutoff. Otherwise one that denies the round could hold the call for ever after the others have failed once.
func (c *Client) pollOperators(ctx context.Context, number uint64) (*wire.Round, error) {
	plan := c.planQuery()
	plan.longPollUntil = c.estimateCutoff(ctx, number)
	timeout := c.options.RetryTimeout + time.Duration(len(c.endpoints))*plan.hedgeDelay
	deadline := slices.MaxFunc([]time.Time{time.Now(), plan.longPollUntil}, time.Time.Compare).Add(timeout)
	ctx, cancel := context.WithDeadlineCause(ctx, deadline, errRoundOverdue)
	defer cancel()
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancelPoll := context.WithCancelCause(ctx)
	defer cancelPoll(nil)
	watcher.Go(func() { cancelPoll(c.waitForEarlierEnd(ctx, number)) })
	round, err := askAny(ctx, c, plan, func(ctx context.Context, endpoint *Endpoint) (*wire.Round, error) {
		return endpoint.WaitForRound(ctx, number)
	})
	if cause := context.Cause(ctx); err != nil && (cause == errRoundOverdue || cause == errRoundAfterEnd) {
		return nil, cause
	}
	return round, err
}

// GetLatestRound returns the highest round that any responsive operator has published.
func (c *Client) GetLatestRound(ctx context.Context) (*wire.Round, error) {
	if c.canMirrorReplaceOperators() {
		return c.GetRound(ctx, c.Configuration().LatestSettings().FinalRound+1)
	}
	answers, err := askAll(ctx, c, func(ctx context.Context, endpoint *Endpoint) (*wire.Round, error) {
		return endpoint.GetLatestRound(ctx)
	})
	if err != nil {
		return nil, err
	}
	return slices.MaxFunc(answers, func(a, b answer[*wire.Round]) int { return cmp.Compare(a.value.Round, b.value.Round) }).value, nil
}

// CompareRound is like GetRound, but asks every operator. It returns a
// *ForkError if two serve different quorum-signed headers, and otherwise also
// the sorted roster indexes of the operators that served the header.
func (c *Client) CompareRound(ctx context.Context, number uint64) (round *wire.Round, operators []int, err error) {
	urls := c.listBaseURLs()
	round, err = askOperatorsOrMirror(ctx, c, 0, func(ctx context.Context) (round *wire.Round, err error) {
		round, operators, err = c.compareOperatorRounds(ctx, number)
		return round, err
	}, func(ctx context.Context) (*wire.Round, error) { return c.readMirroredRound(ctx, number) })
	if len(operators) < len(urls) && (err == nil || GetProblemCode(err) != "") && c.lastRefresh.Load() == nil {
		// Operators may have moved, or a successor may have taken over their URLs.
		if c.refreshIfStale(ctx); !slices.Equal(urls, c.listBaseURLs()) || (err != nil && c.canMirrorReplaceOperators()) {
			return c.CompareRound(ctx, number)
		}
	}
	return round, operators, err
}

func (c *Client) compareOperatorRounds(ctx context.Context, number uint64) (round *wire.Round, operators []int, err error) {
	laggingRounds := make([]uint64, len(c.endpoints))
	// The other branch of a fork can be at the operators that are slow, have failed before, or publish later.
	answers, err := collectAnswers(ctx, c, len(c.endpoints), true, func(ctx context.Context, endpoint *Endpoint) (*wire.Round, error) {
		round, err := endpoint.GetRound(ctx, number)
		if GetProblemCode(err) == wire.CodeNotFound {
			// It logs a valid header, but the log compares only equal and adjacent rounds.
			if latest, err := endpoint.GetLatestRound(ctx); err == nil && latest.Round+1 < number {
				laggingRounds[endpoint.index-1] = latest.Round
			}
		}
		return round, err
	})
	if err != nil {
		return nil, nil, err
	}
	round = answers[0].value
	var holders []*Endpoint
	for _, answer := range answers {
		if err := CheckHeadersEqual(round.SignedHeader, answer.value.SignedHeader); err != nil {
			return nil, nil, err
		}
		operators, holders = append(operators, answer.endpoint.index), append(holders, answer.endpoint)
	}
	if laggingRounds = slices.DeleteFunc(laggingRounds, func(round uint64) bool { return round == 0 }); len(laggingRounds) > 0 {
		if c.logHeaders(ctx, holders, laggingRounds); c.headers.getFork() != nil {
			return nil, nil, c.headers.getFork()
		}
	}
	slices.Sort(operators)
	return round, operators, nil
}

// GetOutputs returns the sorted payloads of a round, checked against header,
// which must be verified, as the header of a round from this package is. It checks
// no proof: before paying, call GetVerifiedOutputs instead.
func (c *Client) GetOutputs(ctx context.Context, header protocol.Header) ([][]byte, error) {
	size := int64(header.InputCount) * protocol.PayloadSize
	return askOperatorsOrMirror(ctx, c, size, func(ctx context.Context) ([][]byte, error) {
		return askAny(ctx, c, c.planDownload(c.rankedEndpoints, size), func(ctx context.Context, endpoint *Endpoint) ([][]byte, error) {
			return endpoint.GetOutputs(ctx, header)
		})
	}, func(ctx context.Context) ([][]byte, error) {
		records, err := c.readMirroredRecords(ctx, header, protocol.OutputsFile, protocol.PayloadSize, header.OutputRoot)
		return splitPayloads(records), err
	})
}

// GetInputIDs is GetOutputs for the round's sorted input IDs.
func (c *Client) GetInputIDs(ctx context.Context, header protocol.Header) ([]protocol.SubmissionID, error) {
	size, askOperators, readMirror := c.getInputSources(header)
	return askOperatorsOrMirror(ctx, c, size, askOperators, readMirror)
}

// GetInputIDsFromAnySource is GetInputIDs, but also falls back to Options.Mirror for a network that has not ended.
// It also passes a failure to Options.OnRetry, because an abandonment continues without the list.
func (c *Client) GetInputIDsFromAnySource(ctx context.Context, header protocol.Header) (inputIDs []protocol.SubmissionID, err error) {
	c.refreshIfStale(ctx) // Operators may have moved.
	size, askOperators, readMirror := c.getInputSources(header)
	if c.options.Mirror == "" {
		inputIDs, err = askOperators(ctx)
	} else {
		var mirrorErr error
		inputIDs, err, mirrorErr = fetchWithFallback(ctx, firstAnswerGracePeriod+c.planDownload(nil, size).hedgeDelay, askOperators, readMirror)
		err = combineSourceErrors(err, mirrorErr)
	}
	if err != nil {
		c.reportRetry(fmt.Errorf("no operator or mirror served the inputs of round %d: %w", header.Round, err))
	}
	return inputIDs, err
}

// getInputSources returns the size in bytes of the input list of header, and its two sources.
func (c *Client) getInputSources(header protocol.Header) (size int64, askOperators, readMirror fetchFunc[[]protocol.SubmissionID]) {
	size = int64(header.InputCount) * protocol.SubmissionIDSize
	askOperators = func(ctx context.Context) ([]protocol.SubmissionID, error) {
		return askAny(ctx, c, c.planDownload(c.rankedEndpoints, size), func(ctx context.Context, endpoint *Endpoint) ([]protocol.SubmissionID, error) {
			return endpoint.GetInputIDs(ctx, header)
		})
	}
	readMirror = func(ctx context.Context) ([]protocol.SubmissionID, error) {
		records, err := c.readMirroredRecords(ctx, header, protocol.InputsFile, protocol.SubmissionIDSize, header.InputRoot)
		if err != nil {
			return nil, err
		}
		return roundrecord.DecodeInputIDs(records)
	}
	return size, askOperators, readMirror
}
