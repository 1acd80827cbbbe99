package operator

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/httpcall"
	"petrel.example/petrel/internal/platform/proxy"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/protocol"
)

const (
	successorPollInterval = 2 * time.Second
	maxHandoverRetryDelay = time.Minute
	handoverTimeout       = 10 * time.Second
)

// handoverSender is the part of an operator that hands its network over to a successor.
type handoverSender struct{ operator *Operator }

// runHandover waits until an adopted amendment names a successor. It then gives the proof
// to the successor's operators, which serve it to clients after this network has shut down.
func (h handoverSender) runHandover(ctx context.Context) {
	var successor *protocol.Network
	attemptCount := 0
	h.pollHandoverStep(ctx, "cannot fetch the successor's network file yet; if this lasts, supply it with: petrel operator approve --successor FILE",
		func(configuration *protocol.Configuration, _ uint64) (isDone bool, err error) {
			attemptCount++
			successor, err = h.fetchSuccessorFile(ctx, configuration, attemptCount > earlyFetchAttemptCount)
			return err == nil, err
		})
	if ctx.Err() != nil {
		return
	}
	source := client.New(successor, client.Options{})
	defer source.Close()
	var deliveries sync.WaitGroup
	var deliveredCount atomic.Int64
	for offset := range successor.Operators {
		deliveries.Go(func() {
			h.pollHandoverStep(ctx, "cannot deliver the proof of the handover yet", func(configuration *protocol.Configuration, latestRound uint64) (isDone bool, err error) {
				if isDone, err = h.deliverHandovers(ctx, successor.Operators[offset], configuration, latestRound); err == nil || source.RefreshConfiguration(ctx) != nil {
					return isDone, err
				}
				current := source.Configuration().LatestSettings().Operators // The successor's roster may have shrunk.
				return h.deliverHandovers(ctx, current[offset%len(current)], configuration, latestRound)
			})
			// The other operators of the successor copy the proof from these.
			if ctx.Err() == nil && deliveredCount.Add(1) == int64(successor.Quorum()) {
				h.operator.logger.Info("a quorum of the successor has the final proof of the handover")
			}
		})
	}
	if deliveries.Wait(); ctx.Err() == nil {
		h.operator.logger.Info("every operator of the successor has the final proof of the handover")
	}
}

// pollHandoverStep calls runStep at each round that is published after a successor was named, until
// it is done or ctx is. It logs an error with failureMessage, and then also retries with backoff.
func (h handoverSender) pollHandoverStep(ctx context.Context, failureMessage string, runStep func(_ *protocol.Configuration, latestRound uint64) (isDone bool, err error)) {
	o := h.operator
	ticker := time.NewTicker(successorPollInterval)
	defer ticker.Stop()
	var attemptedRound uint64
	var isRetryDue <-chan time.Time
	for delay := successorPollInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-isRetryDue:
			attemptedRound = 0
		}
		latestRound, configuration := backend{o}.GetLatestRound(), o.node.Load().loop.GetStatus().Configuration
		if configuration.LatestSettings().Successor.IsZero() || latestRound == attemptedRound {
			continue
		}
		isDone, err := runStep(configuration, latestRound)
		if isDone || ctx.Err() != nil {
			return
		}
		if attemptedRound, isRetryDue = latestRound, nil; err != nil {
			o.logger.Warn(failureMessage, "error", err)
			delay = retry.GetNextDelay(delay, successorPollInterval, maxHandoverRetryDelay)
			isRetryDue = time.After(delay)
		}
	}
}

// deliverHandovers sends recipient this network's proof as of latestRound, and then those of its predecessors.
func (h handoverSender) deliverHandovers(ctx context.Context, recipient protocol.Operator, configuration *protocol.Configuration, latestRound uint64) (isFinal bool, err error) {
	o := h.operator
	latest, err := backend{o}.GetRound(latestRound)
	if err != nil {
		return false, err
	}
	published, err := protocol.VerifyConfiguration(o.network, configuration.Amendments(latestRound), latest.Header)
	if err != nil || published.LatestSettings().Successor.IsZero() {
		return false, err
	}
	own, err := api.NewHandover(published, latest.SignedHeader)
	if err != nil {
		return false, err
	}
	earlier := api.LoadHandovers(o.options.Directory.GetPath(operatordir.PredecessorsName), o.network)
	for _, handover := range append([]api.Handover{own}, earlier...) {
		if err := sendHandover(ctx, recipient.APIURL, handover); err != nil {
			return false, fmt.Errorf("operator %d of the successor: %w", recipient.Index, err)
		}
	}
	return own.IsFinal, nil
}

func sendHandover(ctx context.Context, apiURL string, handover api.Handover) error {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	_, err := httpcall.Send(ctx, proxy.NewSingleUseTransport(), httpcall.Request{
		Method: http.MethodPut, URL: wire.FormatPredecessorURL(apiURL, handover.Network.ID), Body: handover.Text,
		ExpectedStatuses: []int{http.StatusNoContent},
	})
	return err
}
