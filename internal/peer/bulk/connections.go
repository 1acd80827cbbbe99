package bulk

import "petrel.example/petrel/internal/peer/transport"

// ConnectionRange is Count connections to a peer, from index First on.
type ConnectionRange struct{ First, Count int }

// The connections for one file from one peer. With Linux's 4 MiB send buffer, each carries about
// 250 Mbit/s over an 80 ms round trip. Each use has its own, because BBR paces a connection at its
// share of the last transfer that it took part in. See journal/bulk-transfer.md.
var (
	// SingleSourceConnections are for a file that should fill the link from one peer.
	SingleSourceConnections = ConnectionRange{0, 6}
	// MultiSourceConnections are for files that come from several peers at once.
	MultiSourceConnections = ConnectionRange{6, 3}
	// CatchUpConnections are for the files of published rounds, within a link.Window.
	CatchUpConnections = ConnectionRange{transport.FirstPacedConnection, 4}
)
