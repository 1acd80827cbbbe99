package monitor

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// updateAmendments fetches and reports the amendments that the last saved header commits to.
// An operator cannot hide one, because the list must have the header's configuration hash.
func (m *Monitor) updateAmendments(ctx context.Context, n *followedNetwork) error {
	round := n.getLastSavedRound()
	if round == 0 {
		return nil
	}
	header, err := m.directory.readHeader(n.client.Network(), round)
	if err != nil {
		return err
	}
	err = n.fetchAmendments(ctx, header)
	configuration := n.client.Configuration()
	if configuration.Hash(round) != header.Configuration {
		return fmt.Errorf("amendments of round %d: %w", round, cmp.Or(err, protocol.ErrConfigurationMismatch))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.recordAmendments(n, configuration, header)
}

// fetchAmendments asks for the amendments, unless the client has those that header commits to.
func (n *followedNetwork) fetchAmendments(ctx context.Context, header protocol.SignedHeader) error {
	if n.client.Configuration().Hash(header.Round) == header.Configuration {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return n.client.RefreshConfiguration(ctx)
}

// recordAmendments adopts configuration, which header commits to, and reports the new amendments. It requires m.mutex.
func (m *Monitor) recordAmendments(
	n *followedNetwork, configuration *protocol.Configuration, header protocol.SignedHeader,
) error {
	if n.Amendments.Header == nil || header.Round > n.Amendments.Header.Round {
		document := wire.Amendments{Amendments: configuration.Amendments(header.Round), Header: &header,
			Rosters: n.client.Network().ListRosterChanges()}
		if err := n.client.AdoptAmendments(&document); err != nil {
			return err
		}
		n.Amendments = document
	}
	for amendments := n.client.Configuration().Amendments(protocol.MaxRound); n.ReportedAmendmentCount < len(amendments); n.ReportedAmendmentCount++ {
		adopted := amendments[n.ReportedAmendmentCount]
		event := Event{Kind: EventAmendment, NetworkID: n.ID, Round: adopted.Round, Amendment: &adopted.Amendment,
			AddedIssuers: adopted.Amendment.AddIssuers,
			Message:      describeAdoption(adopted)}
		if err := m.reportEvent(event); err != nil {
			return err
		} else if err := m.reportRestoredIssuers(n, adopted.Amendment.RevokeIssuers); err != nil {
			return err
		}
	}
	return nil
}

func describeAdoption(adopted protocol.AdoptedAmendment) string {
	switch amendment := adopted.Amendment; {
	case amendment.IsRosterKey():
		return fmt.Sprintf("a new roster applies from round %d", amendment.ExpiryRound+protocol.KeyDelay)
	case amendment.IsRosterAmendment():
		return "a new roster is approved, and applies once its operators have generated a key"
	}
	return fmt.Sprintf("an amendment applies from round %d", adopted.Round+protocol.AmendmentDelay)
}

// reportRestoredIssuers reports those of revokedIssuers that the successor of n admits, if the monitor follows
// it already.
func (m *Monitor) reportRestoredIssuers(n *followedNetwork, revokedIssuers []protocol.PublicKey) error {
	index := slices.Index(m.state.Networks, n) + 1
	if index == len(m.state.Networks) {
		return nil
	}
	successor := m.state.Networks[index].client.Network()
	return m.reportSuccessorSenders(successor, slices.DeleteFunc(slices.Clone(revokedIssuers),
		func(issuer protocol.PublicKey) bool { return !slices.Contains(successor.Issuers, issuer) }), false)
}

func (m *Monitor) reportSuccessorSenders(
	successor *protocol.Network, addedIssuers []protocol.PublicKey, opensAdmission bool,
) error {
	if len(addedIssuers) == 0 && !opensAdmission {
		return nil
	}
	return m.reportEvent(Event{Kind: EventAmendment, NetworkID: successor.ID, Round: 1, AddedIssuers: addedIssuers,
		OpensAdmission: opensAdmission,
		Message:        "the successor network admits other senders than its predecessor"})
}

// followSuccessor adds the successor of n as soon as an amendment names one and its file is
// available, which is before its first round. It reports a successor that admits more senders.
func (m *Monitor) followSuccessor(ctx context.Context, n *followedNetwork) error {
	settings, start := n.getSettings(), time.Now()
	if settings.Successor.IsZero() {
		return nil
	}
	requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	successor, err := n.client.FindNetwork(requestContext, settings.Successor)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hasEnded := settings.IsAfterFinalRound(n.latestRound)
	if n.isSuccessorMissing = err != nil; hasEnded {
		m.checkDeadline(n, start, "the successor's network file is unavailable")
	}
	if err != nil && hasEnded {
		return err
	} else if err != nil {
		return nil // The operators need not serve the file yet.
	}
	network := successor.Network()
	if err := m.directory.writeNetwork(network); err != nil {
		return err
	}
	addedIssuers := slices.DeleteFunc(slices.Clone(network.Issuers), func(issuer protocol.PublicKey) bool {
		return slices.Contains(settings.Issuers, issuer)
	})
	if err := m.reportSuccessorSenders(network, addedIssuers, network.OpenAdmission &&
		!settings.OpenAdmission); err != nil {
		return err
	}
	if m.appendNetwork(network, 1); m.awaitedNetwork != nil && m.awaitedNetwork.ID == network.ID {
		m.awaitedNetwork = nil
	}
	return nil
}
