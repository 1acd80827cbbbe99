package worker

import (
	"log/slog"
	"math"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/pool/membership"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/protocol"
)

// Services holds what a worker's services share across layouts, in a worker process or in the coordinator's.
type Services struct {
	Network   *protocol.Network
	Committee *decrypt.Committee
	Logger    *slog.Logger
}

// Attach starts the services of one layout. It is a membership.Attach. keyShare is nil once the key is erased.
func (s *Services) Attach(layout *pool.Layout, keyShare *decrypt.KeyShare) (detach func(), err error) {
	return func() {}, nil
}

// GetCapacity returns that of this process.
func GetCapacity() membership.Capacity {
	return membership.Capacity{CoreCount: parallel.CountWorkers(math.MaxInt), MaxRowCount: mixer.GetMaxRowCount()}
}

// SetPeerAddresses makes the later connections of peers use addresses.
func SetPeerAddresses(peers *transport.Transport, addresses []membership.PeerAddress) {
	for _, peer := range addresses {
		peers.SetAddresses(peer.Operator, peer.Address, peer.FallbackAddress)
	}
}
