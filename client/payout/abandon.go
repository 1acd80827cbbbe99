package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/protocol"
)

// ErrStillPublishing means that AbandonNetwork has changed nothing, because the network has neither stopped nor forked.
var ErrStillPublishing = errors.New("the network still publishes")

var errAlreadyAbandoned = errors.New("the network is already abandoned")

const (
	// publicationDeadline is the time after its cutoff within which a working network publishes a round.
	publicationDeadline = 180 * time.Second
	// livenessTimeout applies to each of the three steps of checkStopped.
	livenessTimeout = 15 * time.Second
	// inputListTimeout applies to the download of an unrecorded round's inputs.
	inputListTimeout = time.Minute
)

// AbandonOptions tunes AbandonNetwork.
type AbandonOptions struct {
	// Force turns off ErrStillPublishing, for a network that you no longer trust.
	Force bool
	// RefundImportedCharges turns off ErrEarlierInput. It confirms that the earlier program has paid no pending charge.
	RefundImportedCharges bool
}

// AbandonNetwork is Abandon for the network of source, but first asks its operators. It fails with ErrStillPublishing if
// they show no fork, and either serve a round that store has not consumed or have no overdue round. It needs no answer.
// It also accepts the successor of an abandoned network, whose devices would otherwise never hear of an expiry.
//
// If release 0.3.0 has consumed the last round, a pending charge can be a paid input of it. Such a charge
// becomes published instead of expired, provided that an operator or the mirror serves the round's inputs.
func AbandonNetwork(ctx context.Context, store Store, source *client.Client, options AbandonOptions) error {
	network := source.Network()
	checkpoint, err := store.LoadCheckpoint(ctx)
	if err != nil {
		return err
	}
	if !options.Force && !checkpoint.isClosed(network.ID) {
		if err := checkStopped(ctx, source, checkpoint); err != nil {
			return err
		}
	}
	inputsByRound := map[uint64][]protocol.SubmissionID{}
	for {
		err := commitAbandonment(ctx, store, network.ID, network, options, inputsByRound)
		missing, isMissing := errors.AsType[missingInputsError](err)
		if !isMissing {
			return err
		}
		downloadCtx, cancel := context.WithTimeout(ctx, inputListTimeout)
		inputIDs, err := source.GetInputIDsFromAnySource(downloadCtx, missing.header)
		if cancel(); ctx.Err() != nil {
			return ctx.Err()
		} else if client.IsLocalFailure(err) && !options.Force {
			return fmt.Errorf("%w: %w", missing, err)
		}
		inputsByRound[missing.header.Round] = inputIDs // Empty after an error, because an abandonment needs no operator.
	}
}

// missingInputsError aborts an abandonment that first needs the inputs of a round.
type missingInputsError struct{ header protocol.Header }

func (e missingInputsError) Error() string {
	return fmt.Sprintf("pending charges can be inputs of round %d, which an earlier release has paid", e.header.Round)
}

// excludeUnrecordedInputs moves the inputs of the last round of stored from s.Expired to s.OtherPublications, if that round is unrecorded.
func (s *Settlement) excludeUnrecordedInputs(stored Checkpoint, networkID protocol.Hash, inputsByRound map[uint64][]protocol.SubmissionID) error {
	round := stored.getLastRound(networkID)
	canBeInput := func(charge Charge) bool { return charge.NetworkID == networkID && charge.SubmissionID.Label <= round }
	if round == 0 || !stored.IsUnrecorded(networkID, round) || stored.Header.InputCount == 0 || !slices.ContainsFunc(s.Expired, canBeInput) {
		return nil
	}
	inputIDs, isRequested := inputsByRound[round]
	if !isRequested {
		return missingInputsError{stored.Header.Header}
	}
	isInput := make(map[protocol.SubmissionID]bool, len(inputIDs))
	for _, id := range inputIDs {
		isInput[id] = true
	}
	s.Expired = slices.DeleteFunc(s.Expired, func(charge Charge) bool {
		if isInput[charge.SubmissionID] {
			s.OtherPublications = append(s.OtherPublications, Publication{networkID, charge.SubmissionID, round})
		}
		return isInput[charge.SubmissionID]
	})
	return nil
}

// checkStopped returns ErrStillPublishing only if an operator reports its latest round, or serves the next one for the store.
// After such an answer, a failed request allows no abandonment.
func checkStopped(ctx context.Context, source *client.Client, checkpoint Checkpoint) error {
	runStep := func(request func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
		defer cancel()
		return request(ctx)
	}
	findFork := func(request func(context.Context) error) bool {
		_, isFork := errors.AsType[*client.ForkError](runStep(request))
		return isFork
	}
	var latest client.LatestRound
	consumedRound := checkpoint.getLastRound(source.Network().ID)
	fetchLatest := func(ctx context.Context) (err error) {
		latest, err = source.FetchLatestRound(ctx)
		if _, isFork := errors.AsType[*client.ForkError](err); err == nil || isFork {
			return err
		}
		// The latest header can have the format of a later release. The round at which the worker has stopped does not.
		if _, nextErr := source.GetRound(ctx, consumedRound+1); nextErr != nil {
			return err
		}
		latest.Number = consumedRound + 1
		return nil
	}
	compareConsumed := func(ctx context.Context) error { return compareHeader(ctx, source, *checkpoint.Header) }
	compareLatest := func(ctx context.Context) error {
		_, _, err := source.CompareRound(ctx, latest.Number)
		return err
	}
	if err := runStep(fetchLatest); client.IsLocalFailure(err) {
		return fmt.Errorf("cannot ask the operators whether the network still publishes: %w", err)
	} else if err != nil {
		return ctx.Err()
	}
	deadline := source.Network().Cutoff(latest.Number + 1).Add(publicationDeadline)
	var refusal error
	if latest.Number > consumedRound {
		refusal = fmt.Errorf("%w: it serves round %d, and the store has consumed only round %d, so run the worker first", ErrStillPublishing, latest.Number, consumedRound)
	} else if time.Now().Before(deadline) {
		refusal = fmt.Errorf("%w: round %d is not overdue before %s", ErrStillPublishing, latest.Number+1, deadline.UTC().Format(time.RFC3339))
	}
	if refusal == nil || (consumedRound > 0 && findFork(compareConsumed)) || (latest.Number > consumedRound && findFork(compareLatest)) {
		return ctx.Err()
	}
	return cmp.Or(ctx.Err(), refusal)
}

// Abandon gives up a network after the last round that store has consumed. In one
// transaction, all pending charges of that network expire. From then on no worker
// pays a round of it and the store refuses its charges, even if the network returns.
//
// Abandon contacts no operator, and cannot be undone, so prefer AbandonNetwork. Repeating it changes
// nothing. It refuses a network in which the store has no checkpoint, Options.After or pending charge.
// Before the store's first round, it fails with ErrEarlierInput if a round up to Options.After can have published a pending charge.
func Abandon(ctx context.Context, store Store, networkID protocol.Hash) error {
	return commitAbandonment(ctx, store, networkID, nil, AbandonOptions{}, nil)
}

// commitAbandonment returns a missingInputsError for a round that inputsByRound lacks, unless that map is nil. network may be nil too.
func commitAbandonment(ctx context.Context, store Store, networkID protocol.Hash, network *protocol.Network, options AbandonOptions, inputsByRound map[uint64][]protocol.SubmissionID) error {
	var predecessorID protocol.Hash
	var genesis time.Time
	if network != nil {
		predecessorID, genesis = network.Predecessor, network.Cutoff(0)
	}
	err := store.Commit(ctx, func(stored Checkpoint, pending []Charge) (*Settlement, error) {
		if stored.Closed[networkID].IsAbandoned {
			return nil, errAlreadyAbandoned
		}
		settlement := &Settlement{ClosesNetwork: true, Checkpoint: stored.createNext()}
		settlement.Checkpoint.closeNetwork(networkID, Closure{IsAbandoned: true})
		settlement.classifyCharges(pending, nil)
		hasCharge := slices.ContainsFunc(pending, func(charge Charge) bool { return charge.NetworkID == networkID })
		isStart := stored.StartedAfter[networkID] > 0 && !stored.isClosed(networkID)
		isUnusedSuccessor := stored.Closed[predecessorID].IsAbandoned && !stored.isClosed(networkID)
		if networkID.IsZero() || (networkID != stored.NetworkID && !isStart && !hasCharge && !isUnusedSuccessor) {
			return nil, fmt.Errorf("%w: network %s has no pending charge, and the checkpoint is in network %s", protocol.ErrWrongNetwork, networkID, stored.NetworkID)
		}
		mayBeEarlier := stored.mayPrecedeStart(networkID, predecessorID, genesis)
		if mayBeEarlier {
			settlement.Checkpoint.setStartedAfter(networkID, allRoundsUnread)
		}
		if stored.getLastConsumedRound(networkID) == 0 && !options.RefundImportedCharges { // The first round's settlement decides all such charges.
			for _, charge := range settlement.Expired {
				if charge.NetworkID == networkID && (mayBeEarlier || stored.IsBeforeStart(networkID, charge.SubmissionID.Label)) {
					return nil, fmt.Errorf("%w: the rounds up to Options.After can have published pending charges, such as %s; mark those that the earlier program has paid as published, "+
						"and call AbandonNetwork with AbandonOptions.RefundImportedCharges", ErrEarlierInput, charge.SubmissionID)
				}
			}
		}
		if inputsByRound != nil {
			if err := settlement.excludeUnrecordedInputs(stored, networkID, inputsByRound); err != nil {
				return nil, err
			}
		}
		return settlement, stored.checkVersion()
	})
	if errors.Is(err, errAlreadyAbandoned) {
		return nil
	}
	return err
}
