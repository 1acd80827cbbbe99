package operator

import (
	"cmp"
	"fmt"
	"math/rand/v2"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/peer/batchlink"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/pool/membership"
	"petrel.example/petrel/internal/service/admission"
)

func (o *Operator) listenForPeers(
	status *replica.Status, receiveFrame func(int, transport.Stream, []byte),
) (*transport.Transport, error) {
	peers, err := transport.Listen(transport.Config{
		Self:           o.keys.Operator(),
		PrivateKey:     o.options.Directory.IdentityKey,
		Roster:         transport.NewRoster(o.getSettings(status).Operators),
		Quorum:         o.network.Quorum(),
		Scope:          o.network.GetRosterID(),
		ListenAddress:  o.options.Directory.Config.PeerListen,
		Overrides:      o.options.PeerOverrides,
		EndpointRanges: operatordir.ListPrefixes(o.options.Directory.Config.EndpointRanges),
		Receive:        receiveFrame,
		Logger:         o.logger,
	})
	if err != nil {
		return nil, fmt.Errorf("peer_listen: %w", err)
	}
	return peers, nil
}

// listPeerAddresses returns the addresses of openRound. Those of the first unpublished round
// are the fallback: an administrator cannot see that an overdue round has adopted a move.
func listPeerAddresses(openRound uint64, status *replica.Status) (peers []membership.PeerAddress) {
	configuration := cmp.Or(status.HighestConfiguration, status.Configuration)
	fallbacks := getOwnSettings(configuration, min(status.PublishedRound+1, openRound)).Operators
	for offset, peer := range getOwnSettings(configuration, openRound).Operators {
		peers = append(peers, membership.PeerAddress{
			Operator: peer.Index, Address: peer.PeerAddress, FallbackAddress: fallbacks[offset].PeerAddress,
		})
	}
	return peers
}

// listPeers returns the peers that are heard, in random order with suspected ones last.
func listPeers(status *replica.Status) []int {
	var responsive, suspected []int
	peers := status.Peers
	for _, i := range rand.Perm(len(peers)) {
		if peer := peers[i]; peer.IsHeard && peer.IsSuspected {
			suspected = append(suspected, peer.Operator)
		} else if peer.IsHeard {
			responsive = append(responsive, peer.Operator)
		}
	}
	return append(responsive, suspected...)
}

// transportSender implements Sender.
type transportSender struct {
	transport *transport.Transport
	batchLink *batchlink.Sender
}

func (s transportSender) SendMessage(envelope machine.Envelope) {
	if frame := replica.EncodeMessage(envelope.Message); envelope.Recipient == machine.AllPeers {
		s.transport.Broadcast(transport.Control, frame)
	} else {
		s.transport.Send(envelope.Recipient, transport.Control, frame)
	}
}

func (s transportSender) SendFrame(recipient int, frame []byte, isReply bool) {
	if isReply {
		s.transport.SendReply(recipient, admission.GetBatchHash(frame), frame)
	} else {
		s.batchLink.Send(recipient, frame)
	}
}
