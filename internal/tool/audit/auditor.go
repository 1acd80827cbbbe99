// Package audit joins the client to the verifier: it fetches transcripts and
// evidence from operators, mirrors or directories, verifies them, checks that
// receipts were honoured, and keeps mirrors.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/internal/roundrecord"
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
	return a.verifyLocation(ctx, a.Client, location, 0)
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
func (a *Auditor) VerifyRange(ctx context.Context, first, last uint64) (err error) {
	if a.Mirror == "" {
		err = a.Client.RefreshConfiguration(ctx) // Operators that have moved are compared too.
	}
	for number := first; number <= last && err == nil; number++ {
		if a.Mirror != "" {
			err = a.verifyLocation(ctx, a.Client, wire.FormatRoundLocation(a.Mirror, number), number)
		} else {
			err = a.verifyPublishedRound(ctx, a.Client, number)
		}
	}
	return err
}

// VerifyMirror verifies the mirror's rounds from first on, and then those of each successor
// network. It fails with ErrStaleMirror if the mirror ends too early.
func (a *Auditor) VerifyMirror(ctx context.Context, first uint64) error {
	readTime := time.Now()
	latest, err := fetchLatestHeader(ctx, a.Client.Network(), a.Mirror)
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
	next := Auditor{Export: a.Export, Mirror: strings.TrimRight(a.Mirror, "/") + "/" + wire.MirrorSuccessorDirectory, HandleRound: a.HandleRound}
	network, err := client.FetchNetwork(ctx, next.Mirror+"/"+wire.MirrorNetworkFile, settings.Successor)
	if errors.Is(err, client.ErrUnreachable) {
		return fmt.Errorf("%s: %w", next.Mirror, err)
	} else if err != nil {
		return fmt.Errorf("%w: it lacks the successor network %s: %w", ErrStaleMirror, settings.Successor, err)
	}
	next.Client = client.New(network, client.Options{})
	defer next.Client.Close()
	if _, err := fetchLatestHeader(ctx, network, next.Mirror); errors.Is(err, fs.ErrNotExist) {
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
	return a.Client.FollowRounds(ctx, first, func(source *client.Client, round *wire.Round) error {
		return source.RetryDuringOutage(ctx, func() error { return a.verifyPublishedRound(ctx, source, round.Round) })
	})
}

func (a *Auditor) verifyPublishedRound(ctx context.Context, source *client.Client, number uint64) error {
	round, operators, err := source.CompareRound(ctx, number)
	if err != nil {
		return err
	}
	if err := a.addHeader(round.SignedHeader); err != nil {
		return err
	}
	// An auditor reports the first invalid transcript, where a payout worker takes another.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options, start := a.Export, time.Now()
	options.OnRejection = cancel
	transcript, err := source.Transcripts().VerifyRound(ctx, round.Header, options)
	if source.IsPruned(err) {
		err = fmt.Errorf("round %d: %w: %w", number, ErrPruned, err)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer transcript.Close()
	return a.reportRound(source, transcript, start, RoundResult{Round: number, Report: transcript.Report, ComparedOperators: operators})
}

// verifyLocation expects source's transcript of round number, or of any round if that is 0.
func (a *Auditor) verifyLocation(ctx context.Context, source *client.Client, location string, number uint64) error {
	start := time.Now()
	transcript, err := source.Transcripts().VerifyLocation(ctx, location, a.Export)
	if err != nil {
		return fmt.Errorf("%s: %w", location, checkMarkerRound(err, number))
	}
	defer transcript.Close()
	return a.reportRound(source, transcript, start, RoundResult{Round: number, Report: transcript.Report})
}

// checkMarkerRound returns err, unless that is an unknown marker in a transcript of a later
// round than expectedRound. Such a transcript does not show that expectedRound needs an upgrade.
func checkMarkerRound(err error, expectedRound uint64) error {
	if failure, isFailure := errors.AsType[*verify.Failure](err); isFailure && failure.Class == verify.ClassUnknownMarker && expectedRound != 0 && failure.Round > expectedRound {
		return newWrongRoundError(failure.Round, expectedRound)
	}
	return err
}

func newWrongRoundError(round, expectedRound uint64) error {
	return fmt.Errorf("%w: the transcript is of round %d, expected round %d", ErrWrongRound, round, expectedRound)
}

// reportRound completes result, whose Round is the expected round or 0, and reports it.
// files holds the transcript, whose download or verification began at start.
func (a *Auditor) reportRound(source *client.Client, files fs.FS, start time.Time, result RoundResult) error {
	header := result.Header
	a.lastReport = result.Report
	if result.Round != 0 && result.Round != header.Round {
		return newWrongRoundError(header.Round, result.Round)
	}
	if err := a.addHeader(header); err != nil {
		return err
	}
	result.IsValid = true
	result.Round, result.InputCount, result.VerifySeconds = header.Round, header.InputCount, time.Since(start).Seconds()
	if err := a.HandleRound(result); err != nil || a.Receipts == nil || source != a.Client {
		return err
	}
	encodedIDs, err := fs.ReadFile(files, protocol.InputsFile)
	if err != nil {
		return err
	}
	inputIDs, err := roundrecord.DecodeIDs(encodedIDs)
	if err != nil {
		return err
	}
	return a.Receipts.AddRound(header.Round, inputIDs)
}

// addHeader returns a *client.ForkError if header, which is verified, conflicts with the one before it.
func (a *Auditor) addHeader(header protocol.SignedHeader) error {
	previous := a.lastHeader
	a.lastHeader = header
	return netview.CheckHeaderPair(previous, header)
}
