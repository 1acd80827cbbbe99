package transport

import (
	"context"
	"net"
	"slices"
	"sync"

	"petrel.example/petrel/internal/platform/fairness"
)

// handshakeTable bounds the incoming connections that are not authenticated yet. At the limit it evicts
// one instead of refusing the new one, because otherwise idle connections could lock out every peer.
type handshakeTable struct {
	capacity int

	mutex      sync.Mutex
	handshakes []*pendingHandshake // Oldest first.
	sources    map[string]*handshakeSource
}

type handshakeSource struct {
	key            string
	handshakeCount int
}

type pendingHandshake struct {
	connection net.Conn
	source     *handshakeSource
	ctx        context.Context
	cancel     context.CancelFunc
}

func newHandshakeTable(capacity int) *handshakeTable {
	return &handshakeTable{capacity: capacity, sources: map[string]*handshakeSource{}}
}

// addHandshake adds connection. If the table is full, it also removes the oldest
// handshake of the source that has the most, which the caller must cancel and close.
func (t *handshakeTable) addHandshake(ctx context.Context, connection net.Conn) (added, evicted *pendingHandshake) {
	key := fairness.IdentifyConnection(connection)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sources[key] == nil {
		t.sources[key] = &handshakeSource{key: key}
	}
	added = &pendingHandshake{connection: connection, source: t.sources[key]}
	added.ctx, added.cancel = context.WithCancel(ctx)
	added.source.handshakeCount++
	if t.handshakes = append(t.handshakes, added); len(t.handshakes) > t.capacity {
		evicted = slices.MaxFunc(t.handshakes, func(a, b *pendingHandshake) int { return a.source.handshakeCount - b.source.handshakeCount })
		t.removeLocked(evicted)
	}
	return added, evicted
}

// removeHandshake is called when handshake has ended, also if it was evicted.
func (t *handshakeTable) removeHandshake(handshake *pendingHandshake) {
	handshake.cancel()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(handshake)
}

func (t *handshakeTable) removeLocked(handshake *pendingHandshake) {
	if index := slices.Index(t.handshakes, handshake); index >= 0 {
		t.handshakes = slices.Delete(t.handshakes, index, index+1)
		if handshake.source.handshakeCount--; handshake.source.handshakeCount == 0 {
			delete(t.sources, handshake.source.key)
		}
	}
}
