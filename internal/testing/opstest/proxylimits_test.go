package opstest

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/knownbug"
)

// startHoldingProxy runs the shipped proxy, with replacements, in front of an operator that answers
// no request. sendText opens a connection to it, and returns nil if the proxy refuses that.
func startHoldingProxy(t *testing.T, oldAndNewTexts ...string) (sendText func(string) net.Conn, waitForHeld func(int)) {
	requirePrograms(t, "nginx")
	n, cluster := newNetwork(t), apitest.Start(t, 3)
	var heldCount atomic.Int32
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		heldCount.Add(1)
		apitest.HoldRequest(writer, request, honest)
	}})
	n.writeCertificate()
	n.startAPIProxy(n.getAddress(spareOffset), strings.TrimPrefix(cluster.Servers[0].URL, "http://"), "set_real_ip_from 127.0.0.1;", oldAndNewTexts...)
	sendText = func(text string) net.Conn {
		connection, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Minute}, "tcp", n.getAddress(spareOffset), &tls.Config{InsecureSkipVerify: true})
		if err != nil {
			return nil
		}
		t.Cleanup(func() { connection.Close() })
		connection.SetDeadline(time.Now().Add(time.Minute))
		fmt.Fprint(connection, text)
		return connection
	}
	return sendText, func(count int) {
		n.waitForText(fmt.Sprint(count), func() string { return fmt.Sprint(heldCount.Load()) })
	}
}

func TestProxyLimitsAnIPv6PrefixAndAllLongPolls(t *testing.T) {
	t.Parallel()
	sendText, waitForHeld := startHoldingProxy(t, "petrel_long_polls 12288", "petrel_long_polls 128")
	for step, format := range []string{"GET /healthz HTTP/1.0\r\nX-Real-IP: 2001:db8::%x\r\n\r\n", "GET /v1/rounds/1?wait=50s HTTP/1.0\r\nX-Real-IP: 2001:db8:1:%x::1\r\n\r\n"} {
		for index := range 128 {
			sendText(fmt.Sprintf(format, index))
		}
		waitForHeld(128 * (step + 1))
		if response, err := http.ReadResponse(bufio.NewReader(sendText(fmt.Sprintf(format, 128))), nil); err != nil || response.StatusCode != http.StatusTooManyRequests {
			t.Fatalf("%q: response %v and error %v, expected status 429", format, response, err)
		}
	}
	sendText("GET /healthz HTTP/1.0\r\n\r\n")
	waitForHeld(257)
}

// The longer timeout stands in for a client that replaces each connection after 5 s.
func TestUnfinishedHeadersLeaveTheProxyConnections(t *testing.T) {
	t.Parallel()
	sendText, _ := startHoldingProxy(t, "client_header_timeout 5s", "client_header_timeout 10m")
	var violation error
	for count := 0; count < 2000 && violation == nil; count++ {
		if sendText("GET /healthz HTTP/1.1\r\n") == nil {
			if violation = fmt.Errorf("the proxy accepts no connection after %d unfinished requests", count); count < 700 {
				t.Fatal(violation)
			}
		}
	}
	knownbug.ExpectFailure(t, "nginx-connection-gaps", violation)
}
