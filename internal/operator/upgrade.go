package operator

import "petrel.example/petrel/protocol"

// onTimeProtocolVersion is the first peer protocol version that implements protocol.OnTimeMarker.
const onTimeProtocolVersion = 3

// refuseOutdatedPeers disconnects the peers whose release ignores a marker that configuration
// has adopted. They would compute other input sets, and build receipts from unsuitable acks.
func (n *node) refuseOutdatedPeers(configuration *protocol.Configuration) {
	if configuration.LatestSettings().IsOnTimeEnforced {
		n.transport.RequireVersion(onTimeProtocolVersion)
	}
}
