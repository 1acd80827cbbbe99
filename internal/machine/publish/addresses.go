package publish

import (
	"slices"

	"petrel.example/petrel/protocol"
)

// Streams go one way. So an operator that has missed a move of its peers still
// hears them, but cannot ask them for the headers that prove the move.

// sendAddressesToSilentPeers sends the latest header with its amendments to each peer whose
// Status is overdue, if this operator's peer address has been amended.
func (p *Publisher) sendAddressesToSilentPeers() {
	hasMoved := slices.ContainsFunc(p.configuration.Amendments(protocol.MaxRound), func(adopted protocol.AdoptedAmendment) bool {
		return slices.ContainsFunc(adopted.Amendment.Addresses, func(change protocol.AddressChange) bool {
			return change.Operator == p.env.Self && change.PeerAddress != ""
		})
	})
	for peer := 1; hasMoved && peer <= p.env.OperatorCount(); peer++ {
		if peer != p.env.Self && p.env.Uptime-p.statusReceivedAt[peer] > 3*statusInterval {
			p.SendLatestHeader(peer)
		}
	}
}

// adoptHighestAmendments keeps the untrusted amendments if they are those of the highest header.
func (p *Publisher) adoptHighestAmendments(amendments []protocol.AdoptedAmendment) {
	if p.highest.Round <= p.GetCertifiedRound() || p.highestConfiguration.Hash(p.highest.Round) == p.highest.Configuration {
		return
	}
	if configuration, err := protocol.VerifyConfiguration(p.env.Network, amendments, p.highest.Header); err == nil {
		p.highestConfiguration = configuration
	}
}

// GetHighestConfiguration returns the configuration of a certified header that has
// more amendments than GetConfiguration, or nil.
func (p *Publisher) GetHighestConfiguration() *protocol.Configuration {
	if len(p.highestConfiguration.Amendments(protocol.MaxRound)) <= len(p.configuration.Amendments(protocol.MaxRound)) {
		return nil
	}
	return p.highestConfiguration
}
