package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/protocol"
)

const (
	pollInterval = 50 * time.Millisecond
	// lastOperatorTimeout is how long the run waits for the operators beyond a quorum.
	lastOperatorTimeout = 2 * time.Second
)

// watchOperator records each round that operator serves, until ctx is done.
func (g *generator) watchOperator(ctx context.Context, operator int) {
	for number := g.FirstRound; ctx.Err() == nil; {
		endpoint := g.clients[0].GetRoundOperator(number, operator)
		if endpoint == nil { // checkRosterSize ends the run.
			return
		}
		round, err := endpoint.WaitForRound(ctx, number)
		if err != nil {
			retry.Sleep(ctx, pollInterval)
			continue
		}
		g.recordLine(line{Publication: &PublicationRecord{operator, round.Header, round.Shufflers, round.PublishedAt, time.Now()}})
		g.notePublication(number)
		number++
	}
}

// sentLoad is a label whose requests have all started.
type sentLoad struct {
	label    uint64
	requests *sync.WaitGroup
	timeline *latencyTimeline
}

// collectResults records the contents of each loaded round once it is published,
// and those of the round after lastRound if a receipt depends on it.
func (g *generator) collectResults(ctx context.Context, loads <-chan sentLoad, lastRound uint64) error {
	var lookups sync.WaitGroup
	defer lookups.Wait()
	lookupContext, stopLookups := context.WithCancel(ctx)
	defer stopLookups()
	if g.Workload.LookupRate > 0 {
		lookups.Go(func() { g.sendLookups(ctx, lookupContext) })
	}
	for load := range loads {
		g.waitForOperators(ctx, load.label, g.Network.Quorum(), g.Network.Cutoff(lastRound).Add(g.Timeout))
		if load.label == lastRound { // The last download and the check wait, so that they do not delay the lookups.
			time.AfterFunc(g.Workload.BurstDuration, stopLookups)
			lookups.Wait()
		}
		if err := g.recordContents(ctx, load.label); err != nil {
			return err
		}
		load.requests.Wait()
		if text := load.timeline.formatSlowestSeconds(); text != "" {
			g.printProgress("Round %d: p50/p99 in ms of the slowest seconds before the cutoff: %s.", load.label, text)
		}
	}
	// The check blocks the recorder, so the last operators are observed first.
	g.waitForOperators(ctx, lastRound, g.Network.OperatorCount(), time.Now().Add(lastOperatorTimeout))
	isUnconfirmed, err := g.hasUnconfirmedReceipt(ctx, lastRound)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if isUnconfirmed {
		lastRound++
		g.printProgress("Waiting for round %d, which must hold the remaining receipts.", lastRound)
		g.waitForOperators(ctx, lastRound, g.Network.Quorum(), g.Network.Cutoff(lastRound).Add(g.Timeout))
		if err := g.recordContents(ctx, lastRound); err != nil {
			return err
		}
		g.waitForOperators(ctx, lastRound, g.Network.OperatorCount(), time.Now().Add(lastOperatorTimeout))
	}
	return context.Cause(ctx)
}

// waitForOperators waits until operatorCount operators have served round, or until deadline.
func (g *generator) waitForOperators(ctx context.Context, round uint64, operatorCount int, deadline time.Time) {
	for g.countPublications(round) < operatorCount && time.Now().Before(deadline) && retry.Sleep(ctx, pollInterval) == nil {
	}
}

// checkRosterSize refuses a change of the number of operators or of the threshold, on which the load and its
// check depend. It does so from the change's adoption, before any request can have an index that no longer exists.
func (g *generator) checkRosterSize() error {
	roster := g.clients[0].Network().ForRound(protocol.MaxRound)
	if roster.OperatorCount() == g.Network.OperatorCount() && roster.Quorum() == g.Network.Quorum() {
		return nil
	}
	return fmt.Errorf("the roster of round %d has a threshold of %d of %d, expected %d of %d for the whole run",
		roster.GetFirstLabel(), roster.Quorum(), roster.OperatorCount(), g.Network.Quorum(), g.Network.OperatorCount())
}

// UpdateConfiguration asks the operators until reader has the amendments that header covers.
func UpdateConfiguration(ctx context.Context, reader *client.Client, header protocol.Header) error {
	for reader.Configuration().Hash(header.Round) != header.Configuration {
		if err := reader.RefreshConfiguration(ctx); retry.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("amendments of round %d: %w", header.Round, cmp.Or(err, ctx.Err()))
		}
	}
	return nil
}
