package api

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"
)

// evictionSampleSize is the number of connections that one eviction compares.
const evictionSampleSize = 32

// capToDescriptorLimit keeps half of the process's file descriptors for the
// store, the archive and the peers.
func capToDescriptorLimit(connectionCount int) int {
	var limit syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(uint64(connectionCount), limit.Cur/2))
}

// connectionTable bounds the open connections. At the limit it evicts an old
// connection instead of refusing the new one, because otherwise one client
// could lock out all others by holding connections open.
type connectionTable struct {
	capacity int

	mutex        sync.Mutex
	entries      map[net.Conn]connectionEntry
	clientCounts map[string]int // Connections by client key.
}

type connectionEntry struct {
	clientKey string
	isIdle    bool
}

func newConnectionTable(capacity int) *connectionTable {
	return &connectionTable{capacity: capacity, entries: map[net.Conn]connectionEntry{}, clientCounts: map[string]int{}}
}

// updateState is the http.Server.ConnState hook.
func (t *connectionTable) updateState(connection net.Conn, state http.ConnState) {
	// Closing a tls.Conn writes an alert, which could block the accept loop.
	if encrypted, isEncrypted := connection.(*tls.Conn); isEncrypted {
		connection = encrypted.NetConn()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch entry, isOpen := t.entries[connection]; {
	case state == http.StateNew:
		if len(t.entries) == t.capacity {
			evicted := t.selectEviction()
			t.removeEntry(evicted)
			evicted.Close()
		}
		clientKey := formatClientKey(parseRemoteAddress(connection.RemoteAddr().String()))
		t.entries[connection] = connectionEntry{clientKey: clientKey}
		t.clientCounts[clientKey]++
	case !isOpen:
	case state == http.StateClosed:
		t.removeEntry(connection)
	default:
		t.entries[connection] = connectionEntry{entry.clientKey, state == http.StateIdle}
	}
}

// selectEviction returns, from a random sample, a connection of the client that
// has the most, and an idle one if possible.
func (t *connectionTable) selectEviction() (selected net.Conn) {
	highestScore, sampleCount := 0, 0
	for connection, entry := range t.entries {
		score := 2 * t.clientCounts[entry.clientKey]
		if entry.isIdle {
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

func (t *connectionTable) removeEntry(connection net.Conn) {
	subtractCount(t.clientCounts, t.entries[connection].clientKey, 1)
	delete(t.entries, connection)
}
