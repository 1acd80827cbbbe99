package loadgen

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client"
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
		round, err := g.clients[0].GetOperator(operator).WaitForRound(ctx, number)
		if err != nil {
			sleepFor(ctx, pollInterval)
			continue
		}
		g.recordLine(line{Publication: &PublicationRecord{operator, round.Header, round.Shufflers, round.PublishedAt, time.Now()}})
		number++
	}
}

// sentLoad is a label whose requests have all started.
type sentLoad struct {
	label    uint64
	requests *sync.WaitGroup
}

// collectResults records the contents of each loaded round once it is published,
// and those of the round after lastRound if a receipt depends on it.
func (g *generator) collectResults(ctx context.Context, loads <-chan sentLoad, lastRound uint64) error {
	for load := range loads {
		g.waitForOperators(ctx, load.label, g.Network.Quorum(), g.Network.Cutoff(lastRound).Add(g.Timeout))
		if err := g.recordContents(ctx, load.label); err != nil {
			return err
		}
		load.requests.Wait()
		g.limitMemory(load.label)
	}
	if g.hasDeferredReceipt(lastRound) {
		lastRound++
		g.printProgress("Waiting for round %d, which must hold the remaining receipts.", lastRound)
		g.waitForOperators(ctx, lastRound, g.Network.Quorum(), g.Network.Cutoff(lastRound).Add(g.Timeout))
		if err := g.recordContents(ctx, lastRound); err != nil {
			return err
		}
	}
	g.waitForOperators(ctx, lastRound, g.Network.OperatorCount(), time.Now().Add(lastOperatorTimeout))
	return context.Cause(ctx)
}

// waitForOperators waits until operatorCount operators have served round, or until deadline.
func (g *generator) waitForOperators(ctx context.Context, round uint64, operatorCount int, deadline time.Time) {
	for g.countPublications(round) < operatorCount && time.Now().Before(deadline) && sleepFor(ctx, pollInterval) {
	}
}

// hasDeferredReceipt reports whether round is published without a submission that
// has its label and a receipt.
func (g *generator) hasDeferredReceipt(round uint64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	contents, isPublished := g.history.Contents[round]
	return isPublished && slices.ContainsFunc(g.history.Requests, func(request RequestRecord) bool {
		return slices.ContainsFunc(request.Submissions, func(submission SubmissionRecord) bool {
			_, isInput := slices.BinarySearchFunc(contents.InputIDs, submission.ID, protocol.SubmissionID.Compare)
			return submission.ID.Label == round && submission.Outcome == OutcomeReceipt && !isInput
		})
	})
}

// recordContents does nothing for a round that no operator has served.
func (g *generator) recordContents(ctx context.Context, number uint64) error {
	if g.countPublications(number) == 0 {
		return context.Cause(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, g.Timeout)
	defer cancel()
	var ids []protocol.SubmissionID
	var outputs [][]byte
	reader := g.clients[0]
	err := reader.RetryDuringOutage(ctx, func() error {
		round, err := reader.GetRound(ctx, number)
		if err != nil {
			return err
		}
		if err := UpdateConfiguration(ctx, reader, round.Header); err != nil {
			return err
		}
		if ids, err = reader.GetInputIDs(ctx, round.Header); err != nil {
			return err
		}
		outputs, err = reader.GetOutputs(ctx, round.Header)
		return err
	})
	if err != nil {
		return fmt.Errorf("download round %d: %w", number, err)
	}
	if amendments := reader.Configuration().Amendments(number); len(amendments) > 0 {
		g.recordLine(line{Amendments: &amendments})
	}
	for offset := 0; offset == 0 || offset < len(ids); offset += rowsPerLine {
		end := min(offset+rowsPerLine, len(ids))
		part := ContentsRecord{Round: number, Offset: offset, InputIDs: ids[offset:end]}
		for _, output := range outputs[offset:end] {
			part.OutputHashes = append(part.OutputHashes, sha256.Sum256(output))
		}
		g.recordLine(line{Contents: &part})
	}
	g.printProgress("Round %d: downloaded %d outputs.", number, len(ids))
	return g.flush()
}

// UpdateConfiguration asks the operators until reader has the amendments that header covers.
func UpdateConfiguration(ctx context.Context, reader *client.Client, header protocol.Header) error {
	for reader.Configuration().Hash(header.Round) != header.Configuration {
		if err := reader.RefreshConfiguration(ctx); !sleepFor(ctx, pollInterval) {
			return fmt.Errorf("amendments of round %d: %w", header.Round, cmp.Or(err, ctx.Err()))
		}
	}
	return nil
}
