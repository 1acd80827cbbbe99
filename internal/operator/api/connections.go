package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/platform/descriptors"
	"petrel.example/petrel/internal/platform/fairness"
)

// evictionSampleSize is the number of connections that one eviction compares.
const evictionSampleSize = 32

// capToDescriptorLimit keeps descriptors for the files that connections read: one each, but at most
// one for every download slot and as many again for stored documents.
func capToDescriptorLimit(connectionCount int) int {
	share := descriptors.GetShares().PublicAPI
	return min(connectionCount, share-min(share/2, 4*maxDownloadsPerPool))
}

// connectionTable bounds the open connections. At the limit it evicts an old
// connection instead of refusing the new one, because otherwise one client
// could lock out all others by holding connections open.
type connectionTable struct {
	capacity int
	// closes runs each Close, which waits until the connection's goroutine has been scheduled.
	closes errgroup.Group

	// entriesByConnection has the same content as entries. A request reads it without the mutex, for
	// which thousands of them would queue ahead of the accept loop.
	entriesByConnection sync.Map

	mutex        sync.Mutex
	entries      map[net.Conn]*connectionEntry
	clientCounts map[string]int // Connections by client key.
}

type connectionEntry struct {
	clientKey atomic.Pointer[string] // Changed only under the mutex.
	isIdle    atomic.Bool
	// isAbandoned says that the client's input has ended during a long poll.
	isAbandoned atomic.Bool
	// ctx is done once the server has closed or evicted the connection.
	ctx    context.Context
	cancel context.CancelFunc
}

func newConnectionTable(capacity int) *connectionTable {
	t := &connectionTable{capacity: capacity, entries: map[net.Conn]*connectionEntry{}, clientCounts: map[string]int{}}
	t.closes.SetLimit(1 + capacity/32)
	return t
}

// getRawConnection removes TLS. Closing a tls.Conn writes an alert, which could block the accept loop.
func getRawConnection(connection net.Conn) net.Conn {
	if encrypted, isEncrypted := connection.(*tls.Conn); isEncrypted {
		return encrypted.NetConn()
	}
	return connection
}

type connectionContextKey struct{}

// withConnection is the http.Server.ConnContext hook.
func withConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionContextKey{}, getRawConnection(connection))
}

// assignClient counts the connection of ctx for the client of ctx. Behind a
// reverse proxy, that is not the TCP peer.
func (t *connectionTable) assignClient(ctx context.Context) {
	connection, _ := ctx.Value(connectionContextKey{}).(net.Conn)
	clientKey := GetClientKey(ctx)
	if entry := t.findEntry(connection); entry == nil || *entry.clientKey.Load() == clientKey {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.entries[connection]; entry != nil {
		subtractCount(t.clientCounts, *entry.clientKey.Swap(&clientKey), 1)
		t.clientCounts[clientKey]++
	}
}

// detachContext returns a context for request that outlasts the end of the client's input.
// net/http cancels its own then, although a client that has closed only its sending side still reads.
// Such a connection counts as idle, since its client may as well be gone. The caller must call stop.
func (t *connectionTable) detachContext(request *http.Request) (detached context.Context, stop func() bool) {
	ctx := request.Context()
	connection, _ := ctx.Value(connectionContextKey{}).(net.Conn)
	entry := t.findEntry(connection)
	if entry == nil {
		return ctx, func() bool { return false }
	}
	return entry.ctx, context.AfterFunc(ctx, func() {
		entry.isIdle.Store(true)
		entry.isAbandoned.Store(request.URL.Query().Has("wait"))
	})
}

// cancelRequests cancels every context that detachContext has returned.
func (t *connectionTable) cancelRequests() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range t.entries {
		entry.cancel()
	}
}

// findEntry returns nil for a connection that is closed or evicted.
func (t *connectionTable) findEntry(connection net.Conn) *connectionEntry {
	stored, _ := t.entriesByConnection.Load(connection)
	entry, _ := stored.(*connectionEntry)
	return entry
}

// updateState is the http.Server.ConnState hook.
func (t *connectionTable) updateState(connection net.Conn, state http.ConnState) {
	connection = getRawConnection(connection)
	if state != http.StateNew && state != http.StateClosed {
		if entry := t.findEntry(connection); entry != nil {
			entry.isIdle.Store(state == http.StateIdle)
		}
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state == http.StateClosed {
		t.removeEntry(connection)
		return
	}
	if len(t.entries) == t.capacity {
		evicted := t.selectEviction()
		t.removeEntry(evicted)
		t.closes.Go(evicted.Close)
	}
	t.addEntry(connection, fairness.IdentifyConnection(connection))
}

// selectEviction returns, from a random sample, an abandoned long poll. Otherwise it returns
// a connection of the client that has the most, and an idle one if possible.
func (t *connectionTable) selectEviction() (selected net.Conn) {
	highestScore, sampleCount := 0, 0
	for connection, entry := range t.entries {
		if entry.isAbandoned.Load() {
			return connection
		}
		score := 2 * t.clientCounts[*entry.clientKey.Load()]
		if entry.isIdle.Load() {
			score++
		}
		if score > highestScore {
			selected, highestScore = connection, score
		}
		if sampleCount++; sampleCount == evictionSampleSize {
			break
		}
	}
	return selected
}

func (t *connectionTable) addEntry(connection net.Conn, clientKey string) {
	entry := new(connectionEntry)
	entry.ctx, entry.cancel = context.WithCancel(withConnection(context.Background(), connection))
	entry.clientKey.Store(&clientKey)
	t.entries[connection] = entry
	t.entriesByConnection.Store(connection, entry)
	t.clientCounts[clientKey]++
}

func (t *connectionTable) removeEntry(connection net.Conn) {
	if entry := t.entries[connection]; entry != nil {
		entry.cancel()
		subtractCount(t.clientCounts, *entry.clientKey.Load(), 1)
		delete(t.entries, connection)
		t.entriesByConnection.Delete(connection)
	}
}
