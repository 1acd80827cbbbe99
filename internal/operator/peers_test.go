package operator

import (
	"crypto/ed25519"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/worker"
	"petrel.example/petrel/protocol"
)

// startTransports returns count transports that know no address of each other.
func startTransports(t *testing.T, count int) (transports []*transport.Transport) {
	roster, keys := make([]transport.Peer, count), make([]ed25519.PrivateKey, count)
	for offset := range roster {
		roster[offset].PublicKey, keys[offset], _ = ed25519.GenerateKey(nil)
	}
	for offset, key := range keys {
		started := cryptotest.Must(transport.Listen(transport.Config{
			Self: offset + 1, PrivateKey: key, Roster: roster, ListenAddress: "127.0.0.1:0", Receive: func(int, transport.Stream, []byte) {},
		}))
		started.Start()
		t.Cleanup(started.Close)
		transports = append(transports, started)
	}
	return transports
}

func TestOldPeerAddressIsDialledWhileItsRoundsAreUnpublished(t *testing.T) {
	network := testnet.New(3)
	for publishedRound, isReachable := range map[uint64]bool{0: true, protocol.AmendmentDelay - 1: true, protocol.AmendmentDelay: false} {
		transports := startTransports(t, 2)
		network.Operators[1].PeerAddress = transports[1].GetListenAddress()
		// Operator 2 does not listen at its new address.
		move := network.ApproveAmendment(protocol.Amendment{Addresses: []protocol.AddressChange{{Operator: 2, PeerAddress: transports[0].GetListenAddress()}}})
		worker.SetPeerAddresses(transports[0], listPeerAddresses(11, &replica.Status{
			Configuration:  protocol.NewConfiguration(network.Network).AdoptAmendments(1, []protocol.Amendment{move}),
			PublishedRound: publishedRound,
		}))
		response, err := transports[0].Get(t.Context(), 2, 1, "/")
		if err == nil {
			response.Body.Close()
		}
		if (err == nil) != isReachable {
			t.Errorf("published round %d: error %v, expected isReachable %t", publishedRound, err, isReachable)
		}
	}
}
