package membership

import (
	"net/netip"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/buildinfo"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/pool/lan"
	"petrel.example/petrel/protocol"
)

// layoutConnectionCount is the number of connections between two members of a layout.
const layoutConnectionCount = 2

// GetRelease identifies this build. All members need the same one, because they must derive one permutation.
func GetRelease() string { return buildinfo.GetVersion() + " (commit " + buildinfo.GetCommit() + ")" }

// greeting starts every connection. Its encoding must stay readable by other releases, so that they can be refused.
type greeting struct {
	Release   string
	NetworkID protocol.Hash
	// Token is set to join the pool.
	Token *TokenSecret
	// LayoutID is set for a connection of that layout. With neither, the connection is a session.
	LayoutID        *pool.LayoutID
	ConnectionIndex int
}

// Setup is what a worker learns of its operator at the start of a session. It has no secret.
type Setup struct {
	Network []byte // The network file.
	// Rosters lead to the operator's roster.
	Rosters  []protocol.RosterChange
	Operator int // The roster index.
	// Certificate lets the worker's key act as an endpoint of the operator.
	Certificate    []byte
	PeerOverrides  map[int]string
	EndpointRanges []netip.Prefix
	// LANTraffic does not travel: the worker sets it to its own counters.
	LANTraffic *lan.Traffic `cbor:"-"`
}

// PeerAddress is where another operator is dialled.
type PeerAddress struct {
	Operator                 int
	Address, FallbackAddress string
}

// Report describes a worker's process. The coordinator asks for one at least every second.
type Report struct {
	_ struct{} `cbor:",toarray"` // A round has 20 reports a second.
	// EndpointAddress is the HOST:PORT at which other operators reach the worker.
	EndpointAddress string
	Capacity
	MemoryLimitBytes               uint64
	FreeDiskBytes                  uint64
	Usage                          wire.Usage // Since the start of the process; bytes since that of the session.
	LANBytesSent, LANBytesReceived uint64
}

// contact is a worker as the others dial it.
type contact struct {
	Key     protocol.PublicKey
	Address string
}

// plan describes a layout to one of its workers.
type plan struct {
	pool.Announcement
	Contacts []contact
	Index    int
}

// The coordinator calls these on a session.
const (
	// setUpMethod returns the worker's LAN address.
	setUpMethod pool.Method[Setup, string] = "membership.setUp"
	// reportMethod takes the addresses of the peers, or none if they are unchanged.
	reportMethod pool.Method[[]PeerAddress, Report] = "membership.report"
	// probeMethod returns, for each contact, why the worker cannot reach it, or "".
	probeMethod pool.Method[[]contact, []string] = "membership.probe"
	// prepareMethod replaces the worker's layout by one whose handlers are registered, and which has no connection.
	prepareMethod pool.Method[plan, pool.Empty] = "membership.prepare"
	// connectMethod dials the coordinator and the earlier workers, once every member is prepared.
	connectMethod pool.Method[pool.LayoutID, pool.Empty] = "membership.connect"
	// endMethod ends a layout, which may have no connection whose closure could tell the worker.
	endMethod pool.Method[pool.LayoutID, pool.Empty] = "membership.end"
)
