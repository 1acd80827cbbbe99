package payout

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// outputSource returns the verified outputs of one round.
type outputSource = func() ([]client.Output, error)

// roundContent is what a worker has downloaded of one round.
type roundContent struct {
	header    protocol.SignedHeader
	inputIDs  []protocol.SubmissionID
	outputs   []client.Output
	backfill  []Publication // The result of backfillRounds.
	prunedErr error         // If it is not nil, only the header's signatures vouch for outputs.
}

// isListed reports whether rounds, which is a list in Options, names the round of header.
func (w *worker) isListed(rounds []uint64, header protocol.SignedHeader) bool {
	return header.NetworkID == w.root.Network().ID && slices.Contains(rounds, header.Round)
}

func (w *worker) fetchRound(ctx context.Context, source *client.Client, header protocol.SignedHeader, getOutputs outputSource) (roundContent, error) {
	round := roundContent{header: header}
	if header.InputCount == 0 {
		return round, nil
	}
	err := round.fetchLists(ctx, source, getOutputs)
	if ctx.Err() != nil || client.GetProblemCode(err) != wire.CodePruned {
		return round, err
	}
	round.prunedErr = fmt.Errorf("%w; set a mirror, or list round %d in Options.PayPrunedRounds to pay it without its proofs", err, header.Round)
	if !w.isListed(w.options.PayPrunedRounds, header) && !w.isListed(w.options.SkipRounds, header) {
		return round, round.prunedErr
	} else if err := source.CheckTrustedIssuers(header.Round); err != nil {
		return round, err
	}
	err = round.fetchLists(ctx, source, func() ([]client.Output, error) {
		payloads, err := source.GetOutputs(ctx, header.Header)
		return client.NewOutputs(header.Header, payloads), err
	})
	return round, err
}

func (r *roundContent) fetchLists(ctx context.Context, source *client.Client, getOutputs outputSource) error {
	return source.RetryDuringOutage(ctx, func() (err error) {
		var inputs errgroup.Group
		inputs.Go(func() (err error) {
			r.inputIDs, err = source.GetInputIDs(ctx, r.header.Header)
			return err
		})
		r.outputs, err = getOutputs()
		return cmp.Or(err, inputs.Wait())
	})
}

// settleRound returns the settlement of round, or the reason why the options do not allow one.
func (w *worker) settleRound(round roundContent, next Checkpoint, pending []Charge) (*Settlement, error) {
	header := round.header
	settlement := &Settlement{Header: &header, Outputs: round.outputs, ClosesNetwork: next.isClosed(header.NetworkID), Checkpoint: next}
	settlement.OtherPublications = slices.Clone(round.backfill)
	unchargedIDs := settlement.classifyCharges(pending, round.inputIDs)
	if len(unchargedIDs) > 0 && len(settlement.Published) == 0 && w.isListed(w.options.SkipRounds, header) {
		settlement.Outputs, settlement.SkippedInputs = nil, unchargedIDs
		settlement.Checkpoint.addException(header.Header, ExceptionSkipped)
		return settlement, nil
	}
	settlement.AllowsSetAside = w.isListed(w.options.SetAsideRounds, header)
	if round.prunedErr != nil {
		if !w.isListed(w.options.PayPrunedRounds, header) {
			return nil, round.prunedErr
		}
		settlement.Checkpoint.addException(header.Header, ExceptionPaidPruned)
	}
	if len(unchargedIDs) > 0 && !w.options.AllowUnchargedInputs {
		if !w.isListed(w.options.PayUnchargedRounds, header) {
			advice := "to pay the whole round anyway, list it in Options.PayUnchargedRounds"
			if len(settlement.Published) == 0 {
				advice = "to pay none of them, as for a trial, list the round in Options.SkipRounds; " + advice
			}
			return nil, fmt.Errorf("%w: %d of the %d inputs of round %d have no charge in this store; %s", ErrUnchargedInput, len(unchargedIDs), header.InputCount, header.Round, advice)
		}
		settlement.Checkpoint.addException(header.Header, ExceptionPaidUncharged)
	}
	for _, id := range unchargedIDs {
		settlement.OtherPublications = append(settlement.OtherPublications, Publication{header.NetworkID, id, header.Round})
	}
	return settlement, nil
}
