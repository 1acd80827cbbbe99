package payout

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/protocol"
)

// RangeSize is the number of rows in each Range of a round but the last. It is part of
// the stored format, because the workers of both SDKs can stage one round at the same time.
const RangeSize = 1000

const (
	// maxConcurrentRanges applies to each list. A transaction mostly waits for round trips and its sync.
	maxConcurrentRanges = 8
	// maxExpiryCount is the number of charges that expire in one commit after a staged round.
	maxExpiryCount = 10_000
)

// ErrRangesLost is an error of StagingStore.CommitBounded: the database lacks
// ranges that it had stored, as after a failover. Run reports it, and stages the round again.
var ErrRangesLost = errors.New("the store has lost staged ranges")

// Range is a part of one or both of a round's lists, which match its header. Each list is sorted on its own.
type Range struct {
	Header protocol.Header
	// StagingID is random, and names one pass of one loop over the round's inputs.
	StagingID  string
	FirstIndex int
	InputIDs   []protocol.SubmissionID
	Payloads   []byte // protocol.PayloadSize bytes for each output.
}

// StagingStore is a Store with an outbox, such as sqlstore.Outbox. Run settles a round in it with transactions of
// bounded size: StageRange during the verification, CommitBounded, RecordInputs, and CommitBounded for the refunds.
//
// Each commit, also that of Store, must first do what RecordInputs has left, because no paid charge may expire.
type StagingStore interface {
	Store
	// StageRange stores a range, which has no effect until a Settlement of its header with IsStaged is committed.
	// It returns the inputs that have no pending charge. It is called concurrently, and can be repeated.
	// The commit must fail with ErrRangesLost if the database has lost any range, or a call with inputs and the
	// settlement's StagingID, even if a call with another StagingID has stored that range again.
	StageRange(ctx context.Context, staged Range) (unchargedIDs []protocol.SubmissionID, err error)
	// CommitBounded is Commit, but passes at most maxChargeCount pending charges: those that the stored checkpoint's
	// round has decided and, if there is room, one of another network. Its settlement closes no network.
	CommitBounded(ctx context.Context, maxChargeCount int, settle SettleFunc) error
	// RecordInputs marks the pending charges among the inputs of the committed ranges as published.
	RecordInputs(ctx context.Context) error
}

// canStage reports whether the round after the checkpoint may be paid before any charge is looked at for expiry.
// It may not if the last round has inputs that the store does not know, because those can stop the loop.
func (w *worker) canStage() bool {
	c := w.checkpoint
	round := c.getLastRound(c.NetworkID)
	return w.stagingStore != nil && !c.IsBeforeStart(c.NetworkID, round) && !c.IsUnrecorded(c.NetworkID, round)
}

// prepareRound verifies a round, and either stages it or returns its outputs.
func (w *worker) prepareRound(
	ctx context.Context,
	source *client.Client,
	header protocol.Header,
) (round preparedRound, err error) {
	if !w.canStage() {
		round.outputs, err = source.GetVerifiedOutputs(ctx, header)
		return round, err
	}
	// A failure of the store ends the verification, which would otherwise finish first and then repeat the scan.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stage := func(scanContext context.Context, stagingID string, lists transcript.Lists) ([]protocol.SubmissionID, error) {
		unchargedIDs, err := w.stageLists(scanContext, header, stagingID, lists)
		if err != nil && scanContext.Err() == nil {
			cancel(fmt.Errorf("cannot stage round %d: %w", header.Round, err))
		}
		return unchargedIDs, err
	}
	// Finding the charges is most of the database's work, and need not wait for the download of the outputs.
	err = source.ScanVerifiedRound(ctx, header,
		transcript.Scan{OmitsOutputs: true, Read: func(ctx context.Context, inputs transcript.Lists) (err error) {
			round.stagingID = rand.Text()
			round.unchargedIDs, err = stage(ctx, round.stagingID, inputs)
			return err
		}},
		transcript.Scan{OmitsInputs: true, Read: func(ctx context.Context, outputs transcript.Lists) error {
			_, err := stage(ctx, "", outputs)
			return err
		}})
	return round, cmp.Or(context.Cause(ctx), err)
}

func (w *worker) stageLists(
	ctx context.Context,
	header protocol.Header,
	stagingID string,
	lists transcript.Lists,
) ([]protocol.SubmissionID, error) {
	unchargedIDs := make([][]protocol.SubmissionID, (header.InputCount+RangeSize-1)/RangeSize)
	// With tokens no input has a charge, and only a skipped round needs them all.
	needsIDs := !w.options.UsesTokens || w.isListed(w.options.SkipRounds, protocol.SignedHeader{Header: header})
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRanges)
	for index := range unchargedIDs {
		group.Go(func() (err error) {
			if err := groupContext.Err(); err != nil {
				return err
			}
			staged := Range{Header: header, StagingID: stagingID, FirstIndex: index * RangeSize}
			staged.InputIDs, staged.Payloads, err = lists.ReadRange(
				staged.FirstIndex,
				min(RangeSize, header.InputCount-staged.FirstIndex),
			)
			if err != nil {
				return err
			}
			return w.retryWhileBusy(func() error {
				ids, err := w.stagingStore.StageRange(groupContext, staged)
				if needsIDs {
					unchargedIDs[index] = ids
				}
				return err
			})
		})
	}
	err := group.Wait()
	return slices.Concat(unchargedIDs...), err
}

// bindChargeLimit returns CommitBounded in the form of Commit.
func (w *worker) bindChargeLimit(maxChargeCount int) commitFunc {
	return func(ctx context.Context, settle SettleFunc) error {
		return w.stagingStore.CommitBounded(ctx, maxChargeCount, settle)
	}
}

// recordInputs needs no operator.
func (w *worker) recordInputs(ctx context.Context) error {
	if w.stagingStore == nil {
		return nil
	}
	return w.retryWhileBusy(func() error { return w.stagingStore.RecordInputs(ctx) })
}

// expireCharges refunds the charges that the stored checkpoint has decided. It must follow recordInputs.
func (w *worker) expireCharges(ctx context.Context, source *client.Client) error {
	for chargeCount := maxExpiryCount; w.stagingStore != nil && chargeCount == maxExpiryCount; {
		err := w.commitSettlement(ctx, source, w.bindChargeLimit(maxExpiryCount),
			func(stored Checkpoint, pending []Charge) (*Settlement, error) {
				chargeCount = len(pending)
				settlement := &Settlement{Checkpoint: stored}
				settlement.classifyCharges(pending, nil)
				return settlement, nil
			})
		if err != nil {
			return err
		}
	}
	return nil
}

// retryWhileBusy repeats call for as long as it fails with ErrStoreBusy.
func (w *worker) retryWhileBusy(call func() error) error {
	for {
		err := call()
		if !errors.Is(err, ErrStoreBusy) {
			return err
		}
		w.reportProblem(err)
		time.Sleep(busyRetryDelay)
	}
}
