package published

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/platform/secret"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// CombineSourceErrors returns the error of a request that the operators and the mirror have both
// answered or failed. The operators' refusal or invalid transcript is not final during an outage of the mirror.
func CombineSourceErrors(operatorErr, mirrorErr error) error {
	_, isFileError := errors.AsType[*fs.PathError](mirrorErr)
	isOutage := errors.Is(mirrorErr, fetch.ErrUnreachable) || (isFileError && !errors.Is(mirrorErr, fs.ErrNotExist))
	if isOutage && (fetch.GetProblemCode(operatorErr) == wire.CodePruned || IsRejection(operatorErr)) {
		return fmt.Errorf("%v; the mirror is %w: %v", operatorErr, fetch.ErrUnreachable, mirrorErr)
	}
	return operatorErr
}

// canMirrorReplaceOperators reports whether Options.Mirror may answer in place of the
// operators. Before the network's end it may not, because only they can reveal a fork.
func (r *Reader) canMirrorReplaceOperators() bool { return r.mirror.Root != "" && r.view.HasEnded() }

// askOperatorsOrMirror returns the result of askOperators. For a network that has ended, it
// falls back to readMirror, which comes first once every operator has failed. size is that of the response in bytes.
func askOperatorsOrMirror[T any](
	ctx context.Context, r *Reader, size int64, askOperators, readMirror failover.FetchFunc[T],
) (value T, err error) {
	if !r.canMirrorReplaceOperators() {
		if value, err = askOperators(ctx); !r.ShouldAskMirror(ctx, err) {
			return value, err
		}
	}
	hedgeDelay := failover.FirstAnswerGracePeriod + r.rosters.PlanDownload(nil, size).HedgeDelay
	var mirrorErr error
	roster := r.rosters.GetActive()
	if err == nil && slices.ContainsFunc(roster.Endpoints, func(endpoint *apiclient.Endpoint) bool {
		return roster.GetHealth(endpoint).IsHealthy()
	}) {
		value, err, mirrorErr = failover.FetchWithFallback(ctx, hedgeDelay, askOperators, readMirror)
	} else {
		value, mirrorErr, err = failover.FetchWithFallback(ctx, hedgeDelay, readMirror, askOperators)
	}
	return value, CombineSourceErrors(err, mirrorErr)
}

// ShouldAskMirror reports whether Options.Mirror may answer a request that the operators
// failed with err. Unless a quorum has said that it lacks the data, it first checks whether the network has ended.
func (r *Reader) ShouldAskMirror(ctx context.Context, err error) bool {
	hasFailed := failover.IsRosterFailure(err)
	if hasFailed && r.mirror.Root != "" && !r.view.HasEnded() && !r.rosters.IsRefusedByQuorum(err, wire.CodeNotFound) {
		ctx, cancel := context.WithTimeout(ctx, fetch.StallTimeout)
		defer cancel()
		r.tracker.AdoptMirroredAmendments(ctx)
	}
	return hasFailed && r.canMirrorReplaceOperators()
}

// readHeader returns the round of the verified header at location. Its unsigned fields other than Cutoff are zero.
func (r *Reader) readHeader(ctx context.Context, location string) (*wire.Round, error) {
	text, err := fetch.ReadLocation(ctx, r.mirror.HTTPClient, location, protocol.MaxHeaderFileSize)
	var header protocol.SignedHeader
	if err == nil {
		header, err = protocol.ParseSignedHeader(text)
	}
	if err == nil {
		err = r.view.VerifyHeader(header)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", secret.RedactURLs(location), err)
	}
	return &wire.Round{SignedHeader: header, Cutoff: r.network.Cutoff(header.Round)}, nil
}

func (r *Reader) locateMirroredFile(ctx context.Context, round uint64, name string) string {
	return wire.JoinLocation(wire.FormatRoundLocation(r.mirror.Locate(ctx), round), name)
}

func (r *Reader) readMirroredRound(ctx context.Context, number uint64) (*wire.Round, error) {
	round, err := r.readHeader(ctx, r.locateMirroredFile(ctx, number, protocol.HeaderFile))
	if err == nil && round.Round != number {
		return nil, ErrOtherHeader
	}
	return round, err
}

// readMirroredRecords returns the mirror's file name of the round of header, if its records have expectedRoot.
func (r *Reader) readMirroredRecords(
	ctx context.Context, header protocol.Header, name string, recordSize int, expectedRoot protocol.Hash,
) ([]byte, error) {
	records, err := fetch.ReadLocation(ctx, r.mirror.HTTPClient, r.locateMirroredFile(ctx, header.Round, name),
		int64(recordSize)*int64(header.InputCount))
	if err != nil {
		return nil, err
	}
	return records, apiclient.CheckRecords(records, recordSize, header.InputCount, expectedRoot)
}

// IsRejection reports whether err is a verdict against one transcript. An unknown marker is
// in every transcript of its round, and means that this program needs an upgrade.
func IsRejection(err error) bool {
	failure, isFailure := errors.AsType[*verify.Failure](err)
	return isFailure && failure.Class != verify.ClassUnknownMarker
}
