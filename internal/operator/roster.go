package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/operator/rosterchange"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/protocol"
)

// This file binds a process to one roster, and ends it once the next one starts.

// maxRosterEndDelay is how long an operator goes on with its roster's last round after others have certified it.
const maxRosterEndDelay = 30 * time.Second

var errRosterChanged = fmt.Errorf("%w, because the roster has changed", ErrNeedsRestart)

func loadHistory(directory *operatordir.Directory) (rosterchange.History, error) {
	network, err := directory.LoadNetwork()
	if err != nil {
		return rosterchange.History{}, err
	}
	return rosterchange.LoadHistory(directory.GetPath(operatordir.RostersName), network)
}

// LoadConfiguration returns the configuration with which the latest roster that directory knows has started.
// Its Network has that roster. It needs no private key.
func LoadConfiguration(directory *operatordir.Directory) (*protocol.Configuration, error) {
	history, err := loadHistory(directory)
	if err != nil {
		return nil, err
	}
	network, firstLabel := history.Configuration.Network(), uint64(1)
	if changes := history.ListFinalChanges(); len(changes) > 0 {
		firstLabel = changes[len(changes)-1].GetFirstLabel()
	}
	return history.Configuration.WithNetwork(network.ForRound(firstLabel)), nil
}

// translateOverrides turns the permanent indexes of overrides into those of the roster of network. So an override
// follows its operator, and lapses when that leaves.
func translateOverrides(overrides map[int]string, network *protocol.Network) (map[int]string, error) {
	translated := map[int]string{}
	for permanentIndex, address := range overrides {
		operator, isKnown := rosterchange.FindOperator(network, permanentIndex)
		if !isKnown {
			return nil, fmt.Errorf("peer override for operator %d, expected an index from 1 to %d, or 100 more for each roster change",
				permanentIndex, network.GetFile().OperatorCount())
		} else if index, isMember := network.FindOperator(operator.IdentityKey); isMember {
			translated[index] = address
		}
	}
	return translated, nil
}

// checkNewcomer tells a newcomer from a member that has been given a wrong identity key.
func checkNewcomer(directory *operatordir.Directory) error {
	path := directory.GetPath(operatordir.OperatorName)
	if listed, err := operatordir.ReadOperatorFile(path); err == nil && listed.IdentityKey != directory.GetPublicKey() {
		return fmt.Errorf("%w: identity key %s, and %s has another", protocol.ErrUnknownOperator, directory.GetPublicKey(), path)
	}
	return nil
}

// listRosterStartWrites is replica.ListRosterStartWrites for records.
func (o *Operator) listRosterStartWrites(records *store.Store) ([]machine.Write, error) {
	var readErr error
	writes, err := replica.ListRosterStartWrites(o.membership.Header, o.membership.Configuration, func(key string) []byte {
		value, err := records.Get(key)
		if !errors.Is(err, store.ErrNotFound) {
			readErr = errors.Join(readErr, err)
		}
		return value
	})
	return writes, errors.Join(err, readErr)
}

// findEarlierSigner is archive.Config.FindEarlierSigner.
func (o *Operator) findEarlierSigner(round uint64) roundrecord.Signer {
	if keys, err := roundrecord.NewKeys(o.network.ForRound(round), o.options.Directory.IdentityKey); err == nil {
		return keys
	}
	return nil
}

// listFormerOperators returns the operators that have left and can have round in their archives, the latest first.
func (o *Operator) listFormerOperators(round uint64) (former []protocol.Operator) {
	firstLabel, seen := o.network.GetFirstLabel(), protocol.Roster{Operators: slices.Clone(o.network.Operators)}
	for _, roster := range slices.Backward(o.membership.Configuration.LatestSettings().ListRosters()) {
		for _, operator := range roster.Operators {
			if _, isSeen := seen.FindOperator(operator.IdentityKey); !isSeen && round < firstLabel {
				former, seen.Operators = append(former, operator), append(seen.Operators, operator)
			}
		}
		if roster.FirstLabel <= round {
			break
		}
	}
	return former
}

// getOwnSettings returns the settings at label, with the operators of the roster of configuration.Network.
func getOwnSettings(configuration *protocol.Configuration, label uint64) protocol.Settings {
	firstLabel := configuration.Network().GetFirstLabel()
	return configuration.Settings(max(label, firstLabel)).WithRosterOf(firstLabel)
}

// rosterBackend implements api.RosterBackend.
type rosterBackend struct {
	tracker  *rosterchange.Tracker
	exchange *rosterchange.Exchange
}

func (b rosterBackend) GetRosterHistory() wire.Amendments { return b.tracker.GetHistory().Encode() }

func (b rosterBackend) ReceiveRosterMessage(ctx context.Context, message wire.RosterMessage) error {
	return b.exchange.ReceiveMessage(ctx, message)
}

func (n *node) startExchange() error {
	o := n.operator
	n.exchange = rosterchange.NewExchange(rosterchange.ExchangeConfig{
		Tracker: o.rosters, IdentityKey: o.options.Directory.IdentityKey, Store: n.store, Keyring: n.keyring,
		GetTime: o.options.GetTime, ConfirmStore: func() error { return nil }, // The event loop does that.
		OfferKey: func(key protocol.Amendment) {
			_ = n.loop.CallAndSync(func(r *replica.Replica) { r.OfferRosterKey(key) }) // The offer is repeated.
		},
	})
	return nil
}

// getRosters returns the network with every roster change that round or an earlier one has adopted.
// After an error, it lacks one that is not in force yet.
func (n *node) getRosters(round uint64) (*protocol.Network, error) {
	network := n.operator.network
	if round < network.GetFirstLabel() {
		return network, nil
	}
	published, err := n.archive.GetRound(round)
	if err != nil {
		return network, err
	}
	return rosterchange.AddNextRoster(network, n.loop.GetStatus().Configuration.Amendments(round), published.SignedHeader)
}

// adoptOwnRound gives the tracker the latest published round, if that can matter to a roster change.
func (n *node) adoptOwnRound() error {
	history, configuration := n.operator.rosters.GetHistory(), n.loop.GetStatus().Configuration
	round := n.archive.GetLatestRound()
	isChanging := history.GetProposal().Roster != nil || configuration.GetLastRosterLabel() != protocol.MaxRound ||
		configuration.LatestSettings().GetProposedRoster(round+1).Roster != nil
	if round <= history.Header.Round || !isChanging {
		return nil
	}
	published, err := n.archive.GetRound(round)
	if err != nil {
		return err
	}
	return n.operator.rosters.Adopt(wire.Amendments{Amendments: configuration.Amendments(round), Header: &published.SignedHeader})
}

// followRoster returns errRosterChanged once the next roster has started, and the operator's directory says so.
func (n *node) followRoster(ctx context.Context) error {
	o := n.operator
	interval, changeCount := rosterchange.GetPollInterval(o.network), len(o.network.ListRosterChanges())
	var nextPollTime, endTime, doneTime time.Time
	for ticks := time.Tick(interval / 4); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticks:
		}
		if err := n.adoptOwnRound(); err != nil {
			o.logger.Debug("cannot read the latest round for a roster change", "error", err)
		}
		status, history := n.loop.GetStatus(), o.rosters.GetHistory()
		lastRound := status.Configuration.GetLastRosterLabel()
		if len(history.ListFinalChanges()) == changeCount {
			// Peers that have moved on accept no connection. A change takes KeyDelay rounds from its adoption.
			mayHaveEnded := o.getOpenRound() > min(lastRound, status.CertifiedRound+protocol.KeyDelay) && !hasNetworkEnded(status)
			if mayHaveEnded && time.Now().After(nextPollTime) {
				o.rosters.Poll(ctx)
				nextPollTime = time.Now().Add(interval)
			}
			continue
		}
		if endTime.IsZero() {
			n.adoptLastHeader()
			if err := o.saveHistory(history); err != nil {
				continue
			}
			endTime = time.Now()
		}
		if doneTime.IsZero() && (status.PublishedRound >= lastRound || !status.HasQuorum) {
			doneTime = time.Now()
		}
		// For one more interval, slower peers get the round's files from here.
		if !doneTime.IsZero() && time.Since(doneTime) >= interval || time.Since(endTime) > maxRosterEndDelay {
			return errRosterChanged
		}
	}
}

// adoptLastHeader gives the replica the last header of its ended roster. A replica that is behind could otherwise
// decide and decrypt a round again, with the malicious operators that stay in that roster. A retired one may have
// signed that header without receiving the certificate, and hold the only honest copy of the outputs.
func (n *node) adoptLastHeader() {
	network, history := n.operator.network, n.operator.rosters.GetHistory()
	header := history.ListFinalChanges()[len(network.ListRosterChangesUpTo(network.GetFirstLabel()))].Header
	// After an error the node stops, and the next process repeats the call.
	_ = n.loop.CallAndSync(func(r *replica.Replica) { r.AdoptLastHeader(header, history.Configuration.Amendments(header.Round)) })
}

// saveHistory stores the roster with which the next process starts, and logs the result.
func (o *Operator) saveHistory(history rosterchange.History) error {
	changes := history.ListFinalChanges()
	latest := changes[len(changes)-1]
	_, isMember := latest.Roster.FindOperator(o.options.Directory.GetPublicKey())
	err := history.Save(o.options.Directory.GetPath(operatordir.RostersName))
	if err != nil {
		o.rosterWarnings.Do(func() { o.logger.Error("cannot store the roster change", "error", err) })
	} else {
		o.logger.Info("the roster has changed", "roster_id", latest.Header.NextRosterID,
			"first_label", latest.GetFirstLabel(), "is_member", isMember)
	}
	return err
}
