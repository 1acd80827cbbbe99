package published

import (
	"context"
	"fmt"

	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/handover"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// GetOutputs returns the sorted payloads of a round, checked against header, which must be verified, as the header of
// a round from this package is.
func (r *Reader) GetOutputs(ctx context.Context, header protocol.Header) ([][]byte, error) {
	size := int64(header.InputCount) * protocol.PayloadSize
	return askOperatorsOrMirror(ctx, r, size, func(ctx context.Context) ([][]byte, error) {
		return handover.DownloadFromHolders(ctx, r.tracker, header.Round, size,
			func(ctx context.Context, endpoint *apiclient.Endpoint) ([][]byte, error) {
				return endpoint.GetOutputs(ctx, header)
			})
	}, func(ctx context.Context) ([][]byte, error) {
		records, err := r.readMirroredRecords(ctx, header, protocol.OutputsFile, protocol.PayloadSize,
			header.OutputRoot)
		return apiclient.SplitPayloads(records), err
	})
}

// GetInputIDs is GetOutputs for the round's sorted input IDs.
func (r *Reader) GetInputIDs(ctx context.Context, header protocol.Header) ([]protocol.SubmissionID, error) {
	size, askOperators, readMirror := r.getInputSources(header)
	return askOperatorsOrMirror(ctx, r, size, askOperators, readMirror)
}

// GetInputIDsFromAnySource is GetInputIDs, but also falls back to Options.Mirror for a network that has not ended.
func (r *Reader) GetInputIDsFromAnySource(
	ctx context.Context, header protocol.Header,
) (inputIDs []protocol.SubmissionID, err error) {
	r.tracker.RefreshIfStale(ctx) // Operators may have moved.
	size, askOperators, readMirror := r.getInputSources(header)
	if r.mirror.Root == "" {
		inputIDs, err = askOperators(ctx)
	} else {
		var mirrorErr error
		inputIDs, err, mirrorErr = failover.FetchWithFallback(ctx,
			failover.FirstAnswerGracePeriod+r.rosters.PlanDownload(nil, size).HedgeDelay, askOperators, readMirror)
		err = CombineSourceErrors(err, mirrorErr)
	}
	if err != nil {
		r.rosters.ReportRetry(fmt.Errorf("no operator or mirror served the inputs of round %d: %w", header.Round, err))
	}
	return inputIDs, err
}

// getInputSources returns the size in bytes of the input list of header, and its two sources.
func (r *Reader) getInputSources(
	header protocol.Header,
) (size int64, askOperators, readMirror failover.FetchFunc[[]protocol.SubmissionID]) {
	size = int64(header.InputCount) * protocol.SubmissionIDSize
	askOperators = func(ctx context.Context) ([]protocol.SubmissionID, error) {
		return handover.DownloadFromHolders(ctx, r.tracker, header.Round, size,
			func(ctx context.Context, endpoint *apiclient.Endpoint) ([]protocol.SubmissionID, error) {
				return endpoint.GetInputIDs(ctx, header)
			})
	}
	readMirror = func(ctx context.Context) ([]protocol.SubmissionID, error) {
		records, err := r.readMirroredRecords(ctx, header, protocol.InputsFile, protocol.SubmissionIDSize,
			header.InputRoot)
		if err != nil {
			return nil, err
		}
		return roundrecord.DecodeInputIDs(records)
	}
	return size, askOperators, readMirror
}
