package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// lookupTimeout lets the resolver time out twice on each of three name servers.
	lookupTimeout = 30 * time.Second
	// lookupInterval is the age at which a dial has a host's addresses looked up again.
	lookupInterval = time.Second
	// maxDialAddresses bounds the addresses of one host that are dialled at once.
	maxDialAddresses = 8
)

// hostDialer opens TCP connections. Only the first dial of a host waits for name
// resolution. Later ones use the last answer while it is refreshed in the background,
// so slow or dead name servers delay no reconnection.
type hostDialer struct {
	lookupHost func(ctx context.Context, host string) ([]string, error)

	mutex         sync.Mutex
	answersByHost map[string]*hostAnswer
}

type hostAnswer struct {
	addresses []string
	refreshAt time.Time
}

func newHostDialer() *hostDialer {
	return &hostDialer{lookupHost: net.DefaultResolver.LookupHost, answersByHost: make(map[string]*hostAnswer)}
}

func (d *hostDialer) resolveHost(ctx context.Context, host string) ([]string, error) {
	d.mutex.Lock()
	answer := d.answersByHost[host]
	if answer == nil {
		d.mutex.Unlock()
		return d.refreshHost(ctx, host)
	}
	defer d.mutex.Unlock()
	if time.Now().After(answer.refreshAt) {
		answer.refreshAt = time.Now().Add(lookupTimeout)
		go d.refreshHost(ctx, host)
	}
	return answer.addresses, nil
}

// refreshHost looks host up. After a failure, the previous answer stays in use.
func (d *hostDialer) refreshHost(ctx context.Context, host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addresses, err := d.lookupHost(ctx, host)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err == nil {
		d.answersByHost[host] = &hostAnswer{addresses: addresses}
	}
	if answer := d.answersByHost[host]; answer != nil {
		answer.refreshAt = time.Now().Add(lookupInterval)
	}
	return addresses, err
}

// dialAddress returns the first connection that any IP address of HOST:PORT accepts.
func (d *hostDialer) dialAddress(ctx context.Context, address string) (first net.Conn, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ipAddresses, err := d.resolveHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	ipAddresses = ipAddresses[:min(len(ipAddresses), maxDialAddresses)]
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connections, failures := make([]net.Conn, len(ipAddresses)), make([]error, len(ipAddresses))
	var dials sync.WaitGroup
	for i, ipAddress := range ipAddresses {
		dials.Go(func() {
			if connections[i], failures[i] = new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(ipAddress, port)); failures[i] == nil {
				cancel()
			}
		})
	}
	dials.Wait()
	for _, connection := range connections {
		if first == nil {
			first = connection
		} else if connection != nil {
			connection.Close()
		}
	}
	if first == nil {
		return nil, errors.Join(failures...)
	}
	return first, nil
}
