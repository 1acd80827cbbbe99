// Package fairness divides shared resources among anonymous clients.
package fairness

import (
	"context"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/sync/semaphore"
)

// translatedPrefix holds the IPv4 clients of a NAT64 gateway, each in the last four bytes (RFC 6052).
var translatedPrefix = netip.MustParsePrefix("64:ff9b::/96")

// FormatClientKey returns an IPv4 address, or the /64 prefix of an IPv6 address,
// because one host controls a whole prefix.
func FormatClientKey(address netip.Addr) string {
	if translatedPrefix.Contains(address) {
		address = netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	if address = address.Unmap(); address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().String()
	}
	return address.String()
}

// IdentifyConnection returns the client key of the remote end. All connections other than TCP share one key.
func IdentifyConnection(connection net.Conn) string {
	addressPort, _ := netip.ParseAddrPort(connection.RemoteAddr().String())
	return FormatClientKey(addressPort.Addr())
}

// Semaphore has a capacity for each client in front of a shared one. A client takes only that many
// positions in the shared FIFO queue, so clients are served in round-robin order however many
// requests each has.
type Semaphore struct {
	clientCapacity int64
	shared         *semaphore.Weighted

	mutex   sync.Mutex
	clients map[string]*clientSemaphore // By client key. Only those that are in use.
}

type clientSemaphore struct {
	*semaphore.Weighted
	userCount int // The holders and the waiters.
}

// NewSemaphore returns a semaphore with at most clientCapacity holders of one client, and totalCapacity in all.
func NewSemaphore(clientCapacity, totalCapacity int64) *Semaphore {
	return &Semaphore{clientCapacity: clientCapacity, shared: semaphore.NewWeighted(totalCapacity), clients: map[string]*clientSemaphore{}}
}

// Acquire takes one unit for clientKey. The caller must call release unless err is set.
func (s *Semaphore) Acquire(ctx context.Context, clientKey string) (release func(), err error) {
	client := s.addUsers(clientKey, 1)
	if err := client.Acquire(ctx, 1); err != nil {
		s.addUsers(clientKey, -1)
		return nil, err
	}
	releaseClient := func() {
		client.Release(1)
		s.addUsers(clientKey, -1)
	}
	if err := s.shared.Acquire(ctx, 1); err != nil {
		releaseClient()
		return nil, err
	}
	return func() {
		s.shared.Release(1)
		releaseClient()
	}, nil
}

func (s *Semaphore) addUsers(clientKey string, count int) *clientSemaphore {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.clients[clientKey] == nil {
		s.clients[clientKey] = &clientSemaphore{Weighted: semaphore.NewWeighted(s.clientCapacity)}
	}
	client := s.clients[clientKey]
	if client.userCount += count; client.userCount == 0 {
		delete(s.clients, clientKey)
	}
	return client
}
