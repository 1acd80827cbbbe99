package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// ErrUnchargedInput means that a round has an input for which the store holds no pending charge.
var ErrUnchargedInput = errors.New("uncharged input")

var (
	// errReloadCheckpoint ends one pass of Run: another process has committed, or the network has ended.
	errReloadCheckpoint = errors.New("the stored checkpoint has changed")
	errCaughtUp         = errors.New("the latest round is consumed")
	errOtherAmendments  = fmt.Errorf("fork: a quorum signed amendments that are not those of the consumed rounds: %w", protocol.ErrConfigurationMismatch)
)

// busyRetryDelay follows ErrStoreBusy, which can come without any wait.
const busyRetryDelay = 100 * time.Millisecond

// Options tunes Run. The zero value is the strictest.
type Options struct {
	// Client configures the requests. Its TrustedIssuers default to the issuers in the network file.
	// Its SignaturesOnly applies only with AllowAnyIssuer, because the issuers are proved by the transcript.
	Client client.Options
	// AllowAnyIssuer removes that default. Set it only if each payload proves its own value, as a token does.
	AllowAnyIssuer bool
	// AllowUnchargedInputs turns off ErrUnchargedInput. A stolen issuer key can then create
	// outputs, and a store that was emptied pays every round again.
	AllowUnchargedInputs bool
	// UsesTokens says that the wallet pays only its own tokens, through sqlstore.TokenStore. It implies the two options
	// above, so other wallets can share the network. The store gets no record of their inputs.
	UsesTokens bool
	// After is the last round that an earlier program has paid. A store without a
	// checkpoint starts after it, and by default at round 1.
	After *protocol.SignedHeader
	// AllowEarlierInputs turns off ErrEarlierInput. It confirms that the earlier program has paid
	// every round up to After, so those charges become published without a payment or a refund.
	AllowEarlierInputs bool
	// SkipRounds lists rounds of which nothing is paid, such as a trial. It applies only to a round
	// in which no input has a charge. This list and the next three hold round numbers of the network
	// that is passed to Run, and the store records each use.
	SkipRounds []uint64
	// PayUnchargedRounds lists rounds that are paid in full even if inputs have no charge.
	PayUnchargedRounds []uint64
	// PayPrunedRounds lists rounds that are paid without their proofs if their transcripts are
	// pruned. A quorum of stolen identity keys can then replace their outputs.
	PayPrunedRounds []uint64
	// SetAsideRounds lists rounds with a payload that the wallet's function refuses. A store of sqlstore.Open pays the other
	// outputs, and keeps each refused one in the table petrel_refused_outputs. No settlement ever pays or refunds it.
	// An outbox needs no such list.
	SetAsideRounds []uint64
	// StopAtLatest makes Run return once it has consumed the latest published round.
	// An outage at the start is then an error, and so is an answer of too few operators to rule out a later round.
	StopAtLatest bool
	// OnSettlement, if set, is called after each round that this worker has committed, once the round's payments,
	// refunds and outcomes are all stored. It misses the round if the worker ends before that. Its error ends Run.
	// sequence is that of the round's checkpoint.
	OnSettlement func(header protocol.Header, sequence uint64) error
	// Metrics, if set, receives the worker's progress.
	Metrics *Metrics
}

// Run commits a settlement to store for each round after its checkpoint. It verifies
// every proof, waits out operator failures, and continues on the successors of network.
// Several workers can run on one store, and only one of them commits each round.
//
// It returns nil after the last round of a network without a successor. These errors
// need a person: a *client.ForkError, protocol.ErrConfigurationMismatch,
// client.ErrUntrustedIssuer, ErrUnchargedInput, ErrEarlierInput, ErrAbandoned, ErrRolledBack and wire.CodePruned.
// Calling Run again is safe after any error, even if the store could not tell whether it has committed.
func Run(ctx context.Context, network *protocol.Network, store Store, options Options) error {
	options.AllowAnyIssuer = options.AllowAnyIssuer || options.UsesTokens
	if !options.AllowAnyIssuer && len(options.Client.TrustedIssuers) == 0 {
		if network.OpenAdmission {
			return fmt.Errorf("%w: network %s has open admission, which needs Options.AllowAnyIssuer", client.ErrUntrustedIssuer, network.ID)
		}
		options.Client.TrustedIssuers = network.Issuers
	}
	options.Client.AllowAnyIssuer = options.AllowAnyIssuer
	w := &worker{root: client.New(network, options.Client), store: GuardAgainstRollback(store, ""), options: options, earlierRounds: map[protocol.SubmissionID]uint64{}}
	w.stagingStore, _ = w.store.(StagingStore)
	defer w.root.Close()
	warnOfPortableKernel()
	for {
		if err := w.followNetwork(ctx); errors.Is(err, errCaughtUp) {
			return nil
		} else if !errors.Is(err, errReloadCheckpoint) {
			return err
		}
	}
}

// warnOfPortableKernel logs that this program lacks the vector kernels, on an architecture that has them.
var warnOfPortableKernel = sync.OnceFunc(func() {
	if runtime.GOARCH == "amd64" && verify.GetKernelName() == "portable" {
		slog.Warn("the payout worker verifies without the vector kernels, which takes about five times as long; " +
			"build it with GOEXPERIMENT=simd, and run it on a processor with AVX2 or AVX-512")
	}
})

// commitFunc is Store.Commit or a variant of it.
type commitFunc func(context.Context, SettleFunc) error

// worker is one call of Run.
type worker struct {
	root         *client.Client
	store        Store
	stagingStore StagingStore // The same store, or nil.
	reportMutex  sync.Mutex   // Serializes the reports of concurrent ranges.
	options      Options
	checkpoint   Checkpoint // The last one that this worker loaded or committed.
	// earlierRounds holds the unread round that published a submission, or 0 if none did.
	earlierRounds map[protocol.SubmissionID]uint64
}

// followNetwork loads the checkpoint and consumes the later rounds of its network.
func (w *worker) followNetwork(ctx context.Context) error {
	stored, err := w.loadCheckpoint(ctx)
	if err != nil {
		return err
	}
	networkID, err := w.checkpoint.selectNetwork(w.root.Network().ID)
	if err != nil || networkID.IsZero() {
		return err
	} else if w.checkpoint.NetworkID.IsZero() {
		w.checkpoint.startNetwork(networkID, nil)
	}
	if err := w.recordStart(ctx, stored); err != nil {
		return err
	}
	if networkID == w.root.Network().ID {
		w.options.Metrics.setPosition(w.root.Network(), w.checkpoint.getLastRound(networkID))
	}
	if err := w.recordInputs(ctx); err != nil { // An earlier worker can have ended after the commit of a staged round.
		return err
	}
	var source *client.Client
	connect := func() (err error) {
		if source, err = w.root.FindNetwork(ctx, networkID); errors.Is(err, client.ErrNoSuccessor) {
			return fmt.Errorf("%w: no source proves the handover to %s that the checkpoint records", client.ErrSuccessorUnavailable, networkID)
		} else if err != nil {
			return err
		} else if stored.NetworkID.IsZero() && w.checkpoint.Header == nil {
			return checkNotBeforeStart(ctx, source, stored)
		}
		return w.compareCheckpoint(ctx, source)
	}
	firstRound, latest := w.checkpoint.getLastRound(networkID)+1, client.LatestRound{Number: protocol.MaxRound}
	if !w.options.StopAtLatest {
		err = w.root.RetryDuringOutage(ctx, connect)
	} else if err = connect(); err == nil {
		latest, err = source.FetchLatestRound(ctx)
	}
	if err == nil {
		w.options.Metrics.setPosition(source.Network(), firstRound-1)
		err = w.closeEndedNetwork(ctx, source)
	}
	if err == nil && stored.Header != nil {
		err = w.expireCharges(ctx, source)
	}
	if err != nil || firstRound > latest.Number {
		return cmp.Or(err, latest.UnconfirmedErr)
	}
	err = client.FollowPreparedRounds(ctx, source, firstRound, w.prepareRound, func(publisher *client.Client, round *wire.Round, prepare roundSource) error {
		if publisher != source {
			return errOtherAmendments
		} else if err := w.consumeRound(ctx, source, round.SignedHeader, prepare); err != nil || round.Round < latest.Number {
			return err
		}
		return cmp.Or(latest.UnconfirmedErr, errCaughtUp)
	})
	// Only a consumed header may end a network, but FollowRounds believes any signed one.
	return cmp.Or(err, errOtherAmendments)
}

// loadCheckpoint returns the stored checkpoint, and sets w.checkpoint to that with Options.After.
func (w *worker) loadCheckpoint(ctx context.Context) (stored Checkpoint, err error) {
	if stored, err = w.store.LoadCheckpoint(ctx); err != nil {
		return stored, err
	}
	w.checkpoint = stored
	if after := w.options.After; after != nil && w.checkpoint.NetworkID.IsZero() && !w.checkpoint.isClosed(after.NetworkID) {
		w.checkpoint.startNetwork(after.NetworkID, after)
	}
	return stored, stored.checkVersion()
}

// recordStart tells the back end of Options.After before the first round is consumed.
// It stores only StartedAfter, so that a restart can still correct the option.
func (w *worker) recordStart(ctx context.Context, stored Checkpoint) error {
	start := w.checkpoint
	if networkID, round := stored.getPendingStart(); round > 0 && start.Header == nil {
		return fmt.Errorf("%w: the store starts after round %d of network %s and has consumed no round yet, so set Options.After", ErrEarlierInput, round, networkID)
	} else if stored.StartedAfter[start.NetworkID] == start.StartedAfter[start.NetworkID] {
		return nil
	}
	stored.Version, stored.StartedAfter = max(stored.Version, firstCheckpointVersion), start.StartedAfter
	err := w.commitSettlement(ctx, nil, w.store.Commit, func(Checkpoint, []Charge) (*Settlement, error) {
		return &Settlement{Checkpoint: stored}, nil
	})
	w.checkpoint = start
	return err
}

// compareCheckpoint finds a fork during the worker's downtime without waiting for another round.
func (w *worker) compareCheckpoint(ctx context.Context, source *client.Client) error {
	if w.checkpoint.Header == nil {
		return nil
	} else if err := source.RefreshConfiguration(ctx); err != nil { // Operators may have moved.
		return err
	}
	return compareHeader(ctx, source, *w.checkpoint.Header)
}

// compareHeader returns a *client.ForkError if an operator serves another header than that of a checkpoint.
func compareHeader(ctx context.Context, source *client.Client, header protocol.SignedHeader) error {
	served, _, err := source.CompareRound(ctx, header.Round)
	if err != nil {
		return fmt.Errorf("compare round %d with the checkpoint: %w", header.Round, err)
	}
	return client.CheckHeadersEqual(header, served.SignedHeader)
}

// closeEndedNetwork commits the end of the network if Options.After is its last round.
func (w *worker) closeEndedNetwork(ctx context.Context, source *client.Client) error {
	header := w.checkpoint.Header
	if header == nil || !source.Configuration().LatestSettings().IsAfterFinalRound(header.Round) {
		return nil
	}
	next, err := w.checkpoint.advanceTo(*header, source.Configuration())
	if err != nil || !next.isClosed(header.NetworkID) {
		return err
	}
	err = w.commitSettlement(ctx, source, w.store.Commit, func(_ Checkpoint, pending []Charge) (*Settlement, error) {
		settlement := &Settlement{ClosesNetwork: true, Checkpoint: next}
		settlement.classifyCharges(pending, nil)
		return settlement, nil
	})
	return cmp.Or(err, errReloadCheckpoint)
}

// consumeRound verifies and commits the round after the checkpoint.
func (w *worker) consumeRound(ctx context.Context, source *client.Client, header protocol.SignedHeader, prepare roundSource) error {
	next, err := w.checkpoint.appendRound(header, source.Configuration())
	if err != nil {
		return err
	}
	round, err := w.fetchRound(ctx, source, header, next.isClosed(header.NetworkID), prepare)
	if err != nil {
		return err
	}
	round.backfill = w.backfillRounds(ctx, source, &next)
	settle := func(_ Checkpoint, pending []Charge) (*Settlement, error) { return w.settleRound(round, next, pending) }
	commit := w.store.Commit
	if round.isStaged {
		commit = w.bindChargeLimit(0)
	}
	if err := w.commitSettlement(ctx, source, commit, settle); err != nil {
		return err
	}
	w.options.Metrics.recordSettlement(source.Network(), header.Round)
	if round.isStaged {
		if err := w.recordInputs(ctx); err != nil {
			return err
		} else if err := w.expireCharges(ctx, source); err != nil {
			return err
		}
	}
	if w.options.OnSettlement != nil {
		err = w.options.OnSettlement(header.Header, next.Sequence)
	}
	if err == nil && next.isClosed(header.NetworkID) {
		return errReloadCheckpoint
	}
	return err
}

// commitSettlement commits the result of settle, unless another process has committed since w.checkpoint.
func (w *worker) commitSettlement(ctx context.Context, source *client.Client, commit commitFunc, settle SettleFunc) error {
	var settlement *Settlement
	var charges []Charge
	settleIfCurrent := func(stored Checkpoint, pending []Charge) (_ *Settlement, err error) {
		// recordStart keeps the sequence. It passes no source, and may correct the start.
		startID, recordedStart := stored.getPendingStart()
		if charges = pending; !w.checkpoint.isCurrent(stored) {
			return nil, errReloadCheckpoint
		} else if source != nil && recordedStart != 0 && recordedStart != w.checkpoint.StartedAfter[startID] {
			return nil, fmt.Errorf("%w: another worker has since recorded round %d as Options.After", ErrEarlierInput, recordedStart)
		} else if settlement, err = settle(stored, pending); err != nil {
			return nil, err
		}
		err = w.excludeEarlierInputs(settlement)
		return settlement.Clone(), err // The wallet may change it, and a retry needs the same outputs.
	}
	for {
		err := w.retryWhileBusy(func() error { return commit(ctx, settleIfCurrent) })
		switch unchecked, isUnchecked := errors.AsType[uncheckedChargesError](err); {
		case isUnchecked:
			if err := w.searchUnreadRounds(ctx, source, unchecked); err != nil {
				return err
			}
		case errors.Is(err, ErrRangesLost):
			w.reportProblem(err)
			return errReloadCheckpoint
		case err != nil:
			return err
		default:
			w.checkpoint = settlement.Checkpoint
			w.reportUnreachableCharge(charges)
			return nil
		}
	}
}

// reportUnreachableCharge reports a charge that the store accepted while the worker was behind.
func (w *worker) reportUnreachableCharge(pending []Charge) {
	now := time.Now()
	for _, charge := range pending {
		if err := w.checkpoint.CheckReachable(charge.NetworkID, now); err != nil {
			w.reportProblem(fmt.Errorf("the charge of %s stays pending until its network is abandoned: %w", charge.SubmissionID, err))
			return
		}
	}
}

func (w *worker) reportProblem(err error) {
	if w.options.Client.OnRetry != nil {
		w.reportMutex.Lock()
		defer w.reportMutex.Unlock()
		w.options.Client.OnRetry(err)
	}
}
