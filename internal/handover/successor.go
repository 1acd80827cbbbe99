package handover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
)

// Errors at the end of a network.
var (
	// ErrNoSuccessor means that no adopted amendment names a successor network.
	ErrNoSuccessor = errors.New("the network has no successor")
	// ErrSuccessorUnavailable means that the successor's network file is not in
	// Options.Successors or Options.Mirror, and that no quorum of the operators serves it.
	ErrSuccessorUnavailable = errors.New("the successor's network file is unavailable")
)

// FindOpenNetwork returns the tracker of the network that takes submissions now: c, or after its final cutoff a
// successor's.
func (t *Tracker) FindOpenNetwork(ctx context.Context) (*Tracker, error) {
	clockContext, cancelClock := context.WithCancel(ctx)
	defer cancelClock()
	hasHandedOver := func() bool { return t.View.HasEnded() && t.View.HasSuccessor() }
	urls := t.View.ListBaseURLs()
	var refresh errgroup.Group
	refresh.Go(func() error {
		err := t.RefreshConfiguration(ctx)
		if hasHandedOver() {
			cancelClock()
		}
		return err
	})
	openRound, clockErr := t.Clock.fetchAgreedRound(clockContext)
	refreshErr := refresh.Wait()
	if err := cmp.Or(t.View.Headers.GetRosterFork(), refreshErr); err != nil {
		return nil, err
	} else if clockErr != nil && !slices.Equal(urls, t.View.ListBaseURLs()) {
		openRound, clockErr = t.Clock.fetchAgreedRound(clockContext)
	}
	// Most operators of a closed network may be gone. Then a header shows that it has closed.
	if clockErr != nil || hasHandedOver() {
		openRound = t.View.Headers.GetLatestRound() + 1
	}
	settings := t.View.Configuration().LatestSettings()
	if !settings.IsAfterFinalRound(openRound) {
		if clockErr != nil {
			return nil, clockErr
		}
		return t, nil
	}
	successor, err := t.OpenSuccessor(ctx)
	if err != nil {
		return nil, fmt.Errorf("the network closed with round %d: %w", settings.FinalRound, err)
	}
	return successor.FindOpenNetwork(ctx)
}

// FindSubmissionNetwork returns the tracker of the network that submission is encrypted for, which only
// its proof shows. It returns c if the proof is valid in no network, so that the operators refuse it.
func (t *Tracker) FindSubmissionNetwork(ctx context.Context, submission *protocol.Submission) (*Tracker, error) {
	for candidate := t; ; {
		refreshErr := candidate.RefreshConfiguration(ctx) // It also finds operators that have moved.
		if candidate.VerifyProofs(ctx, []*protocol.Submission{submission})[0] == nil {
			return candidate, nil // Sending reports an outage.
		}
		successor, err := candidate.OpenSuccessor(ctx)
		if errors.Is(err, ErrNoSuccessor) {
			return t, refreshErr
		} else if err != nil {
			return nil, fmt.Errorf("the submissions are not for network %s, which has a successor: %w",
				candidate.network.ID, err)
		}
		candidate = successor
	}
}

// FindNetwork returns the tracker of the network with the ID networkID, which is the network of c or one in its chain
// of successors.
func (t *Tracker) FindNetwork(ctx context.Context, networkID protocol.Hash) (*Tracker, error) {
	for t.network.ID != networkID {
		if network := t.findListedSuccessor(networkID); network != nil &&
			t.View.Configuration().LatestSettings().FinalRound == 0 {
			t = t.getSuccessor(network)
			continue
		}
		answers, err := t.fetchConfigurations(ctx, t.View.HasSuccessor)
		quorum := t.Rosters.GetOpen().Quorum
		if err == nil && t.View.Configuration().LatestSettings().FinalRound == 0 && len(answers) < quorum {
			err = fmt.Errorf("%w: %d operators answered and named no successor, expected %d", fetch.ErrUnreachable,
				len(answers), quorum)
		} else if err == nil {
			t, err = t.OpenSuccessor(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("find network %s: %w", networkID, err)
		}
	}
	return t, nil
}

// findListedSuccessor returns the first network of a chain in Options.Successors that
// leads from the network of c to networkID, or nil.
func (t *Tracker) findListedSuccessor(networkID protocol.Hash) *protocol.Network {
	index := slices.IndexFunc(t.options.Successors, func(network *protocol.Network) bool {
		return network.ID == networkID
	})
	if index < 0 {
		return nil
	} else if network := t.options.Successors[index]; network.Predecessor != t.network.ID {
		return t.findListedSuccessor(network.Predecessor)
	}
	return t.options.Successors[index]
}

// FindActiveSuccessor returns the tracker of a successor that may have taken
// submissions, allowing one round of clock error. It returns ErrNoSuccessor only if
// a closing amendment that is hidden, or not adopted yet, cannot be the cause.
func (t *Tracker) FindActiveSuccessor(ctx context.Context) (*Tracker, error) {
	if err := t.RefreshConfiguration(ctx); err != nil {
		return nil, err
	}
	if settings := t.View.Configuration().LatestSettings(); settings.FinalRound != 0 {
		if t.View.HasEnded() || settings.IsAfterFinalRound(t.Clock.EstimateHighestOpenRound(ctx)+1) {
			return t.OpenSuccessor(ctx)
		}
		return nil, ErrNoSuccessor
	}
	// An amendment that is later than a recent header cannot have closed the network yet.
	openRound, latestRound := t.Clock.estimateOpenRound(ctx), t.View.Headers.GetLatestRound()
	for _, listed := range t.options.Successors {
		if listed.Predecessor == t.network.ID && time.Now().Add(t.View.GetClockOffset()).After(listed.GenesisTime) {
			return t.getSuccessor(listed), nil
		}
	}
	if latestRound+protocol.AmendmentDelay < openRound {
		return nil, fmt.Errorf("%w: round %d is open, but the latest header that an operator serves is of round %d",
			fetch.ErrUnreachable, openRound, latestRound)
	}
	return nil, ErrNoSuccessor
}

// OpenSuccessor returns the tracker of the network that the closing amendment names.
func (t *Tracker) OpenSuccessor(ctx context.Context) (*Tracker, error) {
	successorID := t.View.Configuration().LatestSettings().Successor
	if successorID.IsZero() {
		return nil, ErrNoSuccessor
	} else if successor := t.GetOpenedSuccessor(); successor != nil {
		return successor, nil
	}
	return t.fetchSuccessor(ctx, successorID)
}

// GetOpenedSuccessor returns the tracker of the named successor, or nil if there is none yet.
func (t *Tracker) GetOpenedSuccessor() *Tracker {
	stored, _ := t.successors.Load(t.View.Configuration().LatestSettings().Successor)
	successor, _ := stored.(*Tracker)
	return successor
}

// getSuccessor returns the same tracker for each call with one network.
func (t *Tracker) getSuccessor(network *protocol.Network) *Tracker {
	successor, _ := t.successors.LoadOrStore(network.ID, New(network, t.options))
	return successor.(*Tracker)
}

// fetchSuccessor prefers the sources whose addresses are more trustworthy:
// Options.Successors, then a quorum of the operators, then Options.Mirror.
func (t *Tracker) fetchSuccessor(ctx context.Context, successorID protocol.Hash) (*Tracker, error) {
	for _, network := range t.options.Successors {
		if network.ID == successorID {
			return t.getSuccessor(network), nil
		}
	}
	askOperators := func(ctx context.Context) (*protocol.Network, error) {
		return t.fetchAgreedSuccessor(ctx, successorID)
	}
	var network, mirrored *protocol.Network
	var err error
	if t.options.Mirror == "" {
		network, err = askOperators(ctx)
	} else {
		network, err, _ = failover.FetchWithFallback(ctx, failover.FirstAnswerGracePeriod, askOperators, func(ctx context.Context) (_ *protocol.Network, err error) {
			file := wire.JoinLocation(t.Mirror.Locate(ctx), wire.MirrorSuccessorDirectory, wire.MirrorNetworkFile)
			mirrored, err = apiclient.FetchNetwork(ctx, t.Mirror.HTTPClient, file, successorID)
			return mirrored, err
		})
	}
	if err != nil {
		return nil, err
	}
	successor := t.getSuccessor(network)
	if network == mirrored {
		successor.confirmingTracker.Store(t)
	}
	return successor, nil
}

func (t *Tracker) fetchAgreedSuccessor(ctx context.Context, successorID protocol.Hash) (*protocol.Network, error) {
	network, err := t.fetchAgreedNetwork(ctx, func(ctx context.Context, endpoint *apiclient.Endpoint) (*protocol.Network, error) {
		network, err := apiclient.FetchNetwork(ctx, t.HTTPClient, endpoint.FormatURL("/v1/successor"), successorID)
		// An operator of the successor, or of a later network, may have taken over the URL.
		if err != nil && !errors.Is(err, fetch.ErrUnreachable) {
			if network, err := apiclient.FetchNetwork(ctx, t.HTTPClient, endpoint.FormatURL("/v1/network"), successorID); err == nil {
				return network, nil
			} else if network, err := endpoint.FetchPredecessor(ctx, successorID); err == nil {
				return network, nil
			}
		}
		return network, err
	})
	if network == nil && err == nil {
		err = fmt.Errorf("%w: fewer than %d operators serve the same file for network %s", ErrSuccessorUnavailable,
			t.Rosters.GetActive().Quorum, successorID)
	}
	return network, err
}

// fetchAgreedNetwork returns the network file that a quorum of the operators serves, or else nil and
// the error of ctx. The ID does not cover addresses, so they must agree on the fingerprint, which does.
func (t *Tracker) fetchAgreedNetwork(
	ctx context.Context, fetchFile failover.AttemptFunc[*protocol.Network],
) (*protocol.Network, error) {
	requestContext, cancel := context.WithTimeout(ctx, fetch.StallTimeout)
	defer cancel()
	var last *protocol.Network
	roster, countsByFingerprint := t.Rosters.GetActive(), map[protocol.Hash]int{}
	err := failover.AskUntil(requestContext, roster, fetchFile, func(network *protocol.Network) bool {
		last = network
		countsByFingerprint[network.Fingerprint()]++
		return countsByFingerprint[network.Fingerprint()] == roster.Quorum
	})
	if err != nil {
		return nil, ctx.Err()
	}
	return last, nil
}
