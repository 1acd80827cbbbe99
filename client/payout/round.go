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

// preparedRound is the result of a round's verification.
type preparedRound struct {
	outputs      []client.Output         // Of a round that is not staged.
	unchargedIDs []protocol.SubmissionID // Of a staged round: the inputs that had no pending charge, if they are needed.
	stagingID    string                  // Of the ranges in which unchargedIDs were found.
}

// roundSource verifies one round. Each call is a new attempt.
type roundSource = func() (preparedRound, error)

// roundContent is what a worker has downloaded of one round.
type roundContent struct {
	preparedRound
	header    protocol.SignedHeader
	isStaged  bool
	inputIDs  []protocol.SubmissionID // Of a round that is not staged.
	backfill  []Publication           // The result of backfillRounds.
	prunedErr error                   // If it is not nil, only the header's signatures vouch for outputs.
}

// isListed reports whether rounds, which is a list in Options, names the round of header.
func (w *worker) isListed(rounds []uint64, header protocol.SignedHeader) bool {
	return header.NetworkID == w.root.Network().ID && slices.Contains(rounds, header.Round)
}

// fetchRound stages no round that closes its network, because that settlement must see every pending charge.
func (w *worker) fetchRound(ctx context.Context, source *client.Client, header protocol.SignedHeader, closesNetwork bool,
	prepare roundSource) (round roundContent, err error) {
	round = roundContent{header: header, isStaged: w.canStage()}
	err = round.fetchLists(ctx, source, prepare)
	if err == nil && round.isStaged && closesNetwork {
		round.isStaged = false
		err = round.fetchLists(ctx, source, func() (prepared preparedRound, err error) {
			prepared.outputs, err = source.GetVerifiedOutputs(ctx, header.Header)
			return prepared, err
		})
	}
	if ctx.Err() != nil || client.GetProblemCode(err) != wire.CodePruned {
		return round, err
	}
	round.prunedErr = fmt.Errorf("%w; set a mirror, or list round %d in Options.PayPrunedRounds to pay it without its proofs", err, header.Round)
	if !w.isListed(w.options.PayPrunedRounds, header) && !w.isListed(w.options.SkipRounds, header) {
		return round, round.prunedErr
	} else if err := source.CheckTrustedIssuers(header.Round); err != nil {
		return round, err
	}
	round.isStaged = false
	err = round.fetchLists(ctx, source, func() (preparedRound, error) {
		payloads, err := source.GetOutputs(ctx, header.Header)
		return preparedRound{outputs: client.NewOutputs(header.Header, payloads)}, err
	})
	return round, err
}

func (r *roundContent) fetchLists(ctx context.Context, source *client.Client, prepare roundSource) error {
	return source.RetryDuringOutage(ctx, func() (err error) {
		var inputs errgroup.Group
		if !r.isStaged && r.header.InputCount > 0 {
			inputs.Go(func() (err error) {
				r.inputIDs, err = source.GetInputIDs(ctx, r.header.Header)
				return err
			})
		}
		r.preparedRound, err = prepare()
		return cmp.Or(err, inputs.Wait())
	})
}

// settleRound returns the settlement of round, or the reason why the options do not allow one.
func (w *worker) settleRound(round roundContent, next Checkpoint, pending []Charge) (*Settlement, error) {
	header := round.header
	settlement := &Settlement{Header: &header, Outputs: round.outputs, ClosesNetwork: next.isClosed(header.NetworkID), Checkpoint: next}
	settlement.OtherPublications = slices.Clone(round.backfill)
	unchargedIDs := round.unchargedIDs
	if round.isStaged {
		settlement.IsStaged, settlement.StagingID = true, round.stagingID
		settlement.Checkpoint.Version = stagedCheckpointVersion
	} else {
		unchargedIDs = settlement.classifyCharges(pending, round.inputIDs)
	}
	hasNoCharge := len(unchargedIDs) == header.InputCount
	if len(unchargedIDs) > 0 && hasNoCharge && w.isListed(w.options.SkipRounds, header) {
		settlement.IsStaged, settlement.Outputs, settlement.SkippedInputs = false, nil, unchargedIDs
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
	if w.options.UsesTokens {
		return settlement, nil
	} else if len(unchargedIDs) > 0 && !w.options.AllowUnchargedInputs {
		if !w.isListed(w.options.PayUnchargedRounds, header) {
			advice := "to pay the whole round anyway, list it in Options.PayUnchargedRounds"
			if hasNoCharge {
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
