package transport

import (
	"net"
	"testing"
)

type hostConnection struct {
	net.Conn
	host byte
}

func (c hostConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }

func TestIdleConnectionsEvictOnlyTheirOwnHandshakes(t *testing.T) {
	const capacity = 8
	table := newHandshakeTable(capacity)
	peer, _ := table.addHandshake(t.Context(), hostConnection{host: 1})
	var idle []*pendingHandshake
	for index := range 100 {
		added, evicted := table.addHandshake(t.Context(), hostConnection{host: 2})
		var expected *pendingHandshake
		if idle = append(idle, added); len(idle) >= capacity {
			expected = idle[len(idle)-capacity]
		}
		if evicted != expected {
			t.Fatalf("connection %d evicted %v, expected %v", index, evicted, expected)
		}
	}
	for _, handshake := range append(idle, peer) {
		table.removeHandshake(handshake)
	}
	if len(table.handshakes)+len(table.sources) != 0 {
		t.Errorf("%d handshakes and %d sources remain", len(table.handshakes), len(table.sources))
	}
}
