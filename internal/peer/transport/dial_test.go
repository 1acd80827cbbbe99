package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowNameResolutionDelaysOnlyTheFirstDial(t *testing.T) {
	t.Parallel()
	configs := newConfigs(2)
	dialler, recipient := listenNode(t, configs[0]), listenNode(t, configs[1])
	var areAllServersDead atomic.Bool
	dialler.dialer.lookupHost = func(ctx context.Context, _ string) ([]string, error) {
		if areAllServersDead.Load() {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		time.Sleep(dialTimeout + 100*time.Millisecond) // The first name server is dead.
		return []string{"127.0.0.1"}, ctx.Err()
	}
	_, port, _ := net.SplitHostPort(recipient.GetListenAddress())
	address := net.JoinHostPort("peer.example", port)
	dialler.SetAddress(2, address)
	recipient.start(dialler)
	dialler.start()
	expectDelivery(t, dialler, recipient, "vote")

	areAllServersDead.Store(true)
	dialler.dialer.mutex.Lock()
	dialler.dialer.answersByHost["peer.example"].refreshAt = time.Time{}
	dialler.dialer.mutex.Unlock()
	connection, err := dialler.dialer.dialAddress(t.Context(), address)
	if err != nil {
		t.Fatalf("dial without a name server: %v", err)
	}
	connection.Close()
}

func TestChangedDNSRecordIsFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer := newHostDialer()
		for _, expected := range []string{"192.0.2.1", "192.0.2.2"} {
			dialer.lookupHost = func(context.Context, string) ([]string, error) { return []string{expected}, nil }
			time.Sleep(2 * lookupInterval)
			dialer.resolveHost(t.Context(), "peer.example")
			synctest.Wait()
			if addresses, err := dialer.resolveHost(t.Context(), "peer.example"); err != nil || addresses[0] != expected {
				t.Errorf("addresses %v with error %v, expected %s", addresses, err, expected)
			}
		}
	})
}

func TestFailedBulkDialIsReportedWhileTheControlStreamIsOpen(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, newConfigs(2))
	nodes[0].waitForStatus(t, 2, func(status PeerStatus) bool { return status.IsConnected && !status.HasFailedDial })
	nodes[1].listener.Close()
	if _, err := nodes[0].Get(t.Context(), 2, 0, clockPath); err == nil {
		t.Fatal("a new connection succeeded without a listener")
	}
	nodes[0].waitForStatus(t, 2, func(status PeerStatus) bool { return status.IsConnected && status.HasFailedDial })
}
