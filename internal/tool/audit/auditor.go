// Package audit joins the client to the verifier: it fetches transcripts and
// evidence from operators, mirrors or directories, verifies them, checks that
// receipts were honoured, and keeps mirrors.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// ErrWrongRound marks a valid transcript that is not the one that was asked for.
var ErrWrongRound = errors.New("wrong round")

// ErrStaleMirror marks a mirror that lacks rounds which should be published by now.
var ErrStaleMirror = errors.New("the mirror is stale")

// ErrPruned marks a transcript that a quorum of the operators has pruned.
var ErrPruned = errors.New("the operators have pruned the transcript, so read it from a mirror")

// maxMirrorDelay allows for publishing a round after its cutoff, and for verifying and copying it.
const maxMirrorDelay = 5 * time.Minute

// RoundResult describes one verified round.
type RoundResult struct {
	IsValid    bool   `json:"valid"` // Always true. A failure is an error.
	Round      uint64 `json:"round"`
	InputCount int    `json:"input_count"`
	*verify.Report
	// ComparedOperators served the same header. It is empty if no operator was asked.
	ComparedOperators []int   `json:"compared_operators,omitempty"`
	VerifySeconds     float64 `json:"verify_seconds"`
}

// Auditor verifies rounds in ascending order. Client and HandleRound are required.
type Auditor struct {
	Client *client.Client
	Export client.ExportOptions
	// Mirror is the directory or URL of a mirror to read instead of the operators.
	Mirror string
	// Receipts, if set, is held against the inputs of each verified round.
	Receipts    *ReceiptSet
	HandleRound func(RoundResult) error

	lastHeader protocol.SignedHeader
	lastReport *verify.Report
}

// VerifyTranscript verifies the transcript in a directory or under a URL, without any operator.
func (a *Auditor) VerifyTranscript(ctx context.Context, location string) error {
	return RunPipeline(ctx, func(_ context.Context, pipeline *Pipeline) error {
		return pipeline.AddJob(a.newRound(a.Client, 0, location).newJob())
	})
}

// VerifyToLatest verifies the operators' rounds from first on. It then fails if too few
// operators answer to rule out a later round.
func (a *Auditor) VerifyToLatest(ctx context.Context, first uint64) error {
	latest, err := a.Client.FetchLatestRound(ctx)
	if err != nil {
		return err
	} else if first > latest.Number && latest.UnconfirmedErr != nil {
		return latest.UnconfirmedErr
	}
	return cmp.Or(a.VerifyRange(ctx, first, max(first, latest.Number)), latest.UnconfirmedErr)
}

// VerifyRange verifies the rounds first to last and their header chain.
func (a *Auditor) VerifyRange(ctx context.Context, first, last uint64) error {
	if a.Mirror == "" { // Operators that have moved are compared too.
		if err := a.Client.RefreshConfiguration(ctx); err != nil {
			return err
		}
	}
	return RunPipeline(ctx, func(_ context.Context, pipeline *Pipeline) (err error) {
		for number := first; number <= last && err == nil; number++ {
			location := ""
			if a.Mirror != "" {
				location = wire.FormatRoundLocation(a.Mirror, number)
			}
			err = pipeline.AddJob(a.newRound(a.Client, number, location).newJob())
		}
		return err
	})
}

// VerifyMirror verifies the mirror's rounds from first on, and then those of each successor
// network. It fails with ErrStaleMirror if the mirror ends too early.
func (a *Auditor) VerifyMirror(ctx context.Context, first uint64) error {
	readTime := time.Now()
	latest, err := a.Client.Transcripts().ReadHeader(ctx, wire.JoinLocation(a.Mirror, wire.MirrorLatestHeaderFile))
	last := latest.Round
	if err != nil {
		return err
	} else if first > last {
		return fmt.Errorf("%w: it ends at round %d, before --from %d", ErrStaleMirror, last, first)
	} else if err := a.VerifyRange(ctx, first, last); err != nil {
		return err
	} else if err := a.addHeader(latest); err != nil {
		return err
	}
	settings := a.lastReport.Configuration.LatestSettings()
	if !settings.IsAfterFinalRound(last) {
		return checkFreshness(a.Client.Network(), last, readTime)
	} else if settings.Successor.IsZero() {
		return nil
	}
	next := Auditor{Export: a.Export, HandleRound: a.HandleRound,
		Mirror: wire.JoinLocation(a.Mirror, wire.MirrorSuccessorDirectory)}
	networkFile := wire.JoinLocation(next.Mirror, wire.MirrorNetworkFile)
	network, err := a.Client.Transcripts().ReadNetwork(ctx, networkFile, settings.Successor)
	if errors.Is(err, client.ErrUnreachable) {
		return fmt.Errorf("%s: %w", next.Mirror, err)
	} else if err != nil {
		return fmt.Errorf("%w: it lacks the successor network %s: %w", ErrStaleMirror, settings.Successor, err)
	}
	next.Client = client.New(network, client.Options{})
	defer next.Client.Close()
	_, err = next.Client.Transcripts().ReadHeader(ctx, wire.JoinLocation(next.Mirror, wire.MirrorLatestHeaderFile))
	if fetch.IsMissingFile(err) {
		return checkFreshness(network, 0, time.Now())
	}
	return next.VerifyMirror(ctx, 1)
}

// checkFreshness returns ErrStaleMirror if, at the time now, a mirror should hold a round after latest.
func checkFreshness(network *protocol.Network, latest uint64, now time.Time) error {
	lag := now.Sub(network.Cutoff(latest + 1))
	// A network with short rounds cannot keep taking minutes for each.
	if lag <= network.RoundDuration+min(maxMirrorDelay, 5*network.RoundDuration+2*network.ReleaseDelay) {
		return nil
	}
	return fmt.Errorf("%w: it ends at round %d of %d closed rounds, and round %d closed %v ago; the mirror or the network has stopped, or the local clock is wrong",
		ErrStaleMirror, latest, network.OpenRound(now)-1, latest+1, lag.Round(time.Second))
}

// FollowRounds verifies each round from first on as the operators publish it,
// until a check fails, ctx is done or the last network ends. If first is 0, it starts at the latest round.
func (a *Auditor) FollowRounds(ctx context.Context, first uint64) error {
	if first == 0 {
		err := a.Client.RetryDuringOutage(ctx, func() error {
			latest, err := a.Client.FetchLatestRound(ctx)
			first = latest.Number
			return err
		})
		if err != nil {
			return err
		}
	}
	return RunPipeline(ctx, func(ctx context.Context, pipeline *Pipeline) error {
		return a.Client.FollowRounds(ctx, first, func(source *client.Client, published *wire.Round) error {
			round := a.newRound(source, published.Round, "")
			round.retry = source.RetryDuringOutage
			return pipeline.AddJob(round.newJob())
		})
	})
}
