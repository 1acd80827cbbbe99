package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/internal/platform/secret"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// VerifyLocation verifies the transcript at location. It expects source's round expectedRound, or any if that is 0.
func VerifyLocation(
	ctx context.Context, source *client.Client, location string, expectedRound uint64, options client.ExportOptions,
) (*transcript.Transcript, error) {
	verified, err := source.Transcripts().VerifyLocation(ctx, location, options)
	failure, isFailure := errors.AsType[*verify.Failure](err)
	switch {
	case expectedRound == 0:
	case err == nil && verified.Header.Round != expectedRound:
		verified.Close()
		return nil, newWrongRoundError(verified.Header.Round, expectedRound)
	case isFailure && failure.Class == verify.ClassUnknownMarker && failure.Round > expectedRound:
		// A later round's transcript does not show that expectedRound needs an upgrade.
		err = newWrongRoundError(failure.Round, expectedRound)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", secret.RedactURLs(location), err)
	}
	return verified, nil
}

func newWrongRoundError(round, expectedRound uint64) error {
	return fmt.Errorf("%w: the transcript is of round %d, expected round %d", ErrWrongRound, round, expectedRound)
}

// auditedRound is the state of one Job of an Auditor.
type auditedRound struct {
	*Auditor
	source *client.Client
	number uint64 // 0 accepts any round.
	// location is "" for a round of the operators.
	location string
	// retry repeats a request to the operators, or only calls it.
	retry func(context.Context, func() error) error

	options           client.ExportOptions
	comparedHeader    protocol.SignedHeader
	comparedOperators []int
	inputIDs          []protocol.SubmissionID // Only for Receipts.
}

func (a *Auditor) newRound(source *client.Client, number uint64, location string) *auditedRound {
	callOnce := func(_ context.Context, request func() error) error { return request() }
	return &auditedRound{Auditor: a, source: source, number: number, location: location, retry: callOnce,
		options: a.Export}
}

func (r *auditedRound) newJob() Job {
	return Job{FetchInputCount: r.fetchInputCount, Verify: r.verifyTranscript, HandleOutcome: r.handleOutcome}
}

func (r *auditedRound) fetchInputCount(ctx context.Context) (inputCount int, err error) {
	inputCount = exclusiveInputCount
	if r.location == "" {
		err = r.retry(ctx, func() error {
			round, operators, err := r.source.CompareRound(ctx, r.number)
			if err == nil {
				r.comparedHeader, r.comparedOperators, inputCount = round.SignedHeader, operators, round.InputCount
			}
			return err
		})
	} else if r.number != 0 {
		header, err := r.source.Transcripts().ReadHeader(ctx, wire.JoinLocation(r.location, protocol.HeaderFile))
		if err == nil { // Otherwise the verifier names the fault.
			inputCount = header.InputCount
		}
	}
	if inputCount < exclusiveInputCount {
		r.options.OnProgress = nil // The progress of concurrent downloads would be mixed.
	}
	return inputCount, err
}

func (r *auditedRound) verifyTranscript(ctx context.Context) (_ *verify.Report, err error) {
	var verified *transcript.Transcript
	if r.location != "" {
		verified, err = VerifyLocation(ctx, r.source, r.location, r.number, r.options)
	} else {
		err = r.retry(ctx, func() (err error) {
			verified, err = r.verifyAtOperators(ctx)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	defer verified.Close()
	if r.Receipts == nil || r.source != r.Client {
		return verified.Report, nil
	}
	encodedIDs, err := fs.ReadFile(verified, protocol.InputsFile)
	if err == nil {
		r.inputIDs, err = roundrecord.DecodeIDs(encodedIDs)
	}
	return verified.Report, err
}

// verifyAtOperators fails at the first invalid transcript, where a payout worker takes another.
func (r *auditedRound) verifyAtOperators(ctx context.Context) (*transcript.Transcript, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options := r.options
	options.OnRejection = cancel
	verified, err := r.source.Transcripts().VerifyRound(ctx, r.comparedHeader.Header, options)
	if r.source.IsPruned(err) {
		err = fmt.Errorf("round %d: %w: %w", r.number, ErrPruned, err)
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return verified, nil
}

func (r *auditedRound) handleOutcome(outcome Outcome) error {
	header := r.comparedHeader
	if outcome.Err == nil {
		header, r.lastReport = outcome.Report.Header, outcome.Report
	} else if header.Round == 0 {
		return outcome.Err
	}
	if err := cmp.Or(r.addHeader(header), outcome.Err); err != nil {
		return err
	}
	err := r.HandleRound(RoundResult{IsValid: true, Round: header.Round, InputCount: header.InputCount,
		Report: outcome.Report, ComparedOperators: r.comparedOperators, VerifySeconds: outcome.Duration.Seconds()})
	if err != nil || r.Receipts == nil || r.source != r.Client {
		return err
	}
	return r.Receipts.AddRound(header.Round, r.inputIDs)
}

// addHeader returns a *client.ForkError if header, which is verified, conflicts with the one before it.
func (a *Auditor) addHeader(header protocol.SignedHeader) error {
	previous := a.lastHeader
	a.lastHeader = header
	return netview.CheckHeaderPair(previous, header)
}
