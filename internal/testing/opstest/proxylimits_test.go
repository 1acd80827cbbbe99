package opstest

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"petrel.example/petrel/internal/operator/api/apitest"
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

func TestProxyCountsEverySpellingOfALongPoll(t *testing.T) {
	t.Parallel()
	sendText, waitForHeld := startHoldingProxy(t, "petrel_long_polls 12288", "petrel_long_polls 1")
	sendText("GET /v1/rounds/1?wait=50s HTTP/1.0\r\n\r\n")
	waitForHeld(1)
	for _, query := range []string{"%77ait=50s", "w%61%69%74=50s", "WAIT=&wait=50s", "wait=;&wait=50s", "a#&wait=50s", "wait=1s50s", "wait=50s&wait=1s", "wait=50s&?wait=1s"} {
		connection := sendText("GET /v1/rounds/1?" + query + " HTTP/1.0\r\n\r\n")
		if response, err := http.ReadResponse(bufio.NewReader(connection), nil); err != nil || response.StatusCode != http.StatusTooManyRequests {
			t.Fatalf("%s: response %v and error %v, expected status 429", query, response, err)
		}
	}
	sendText("GET /v1/rounds/1?await=50s&wait= HTTP/1.0\r\n\r\n")
	waitForHeld(2)
}

func TestTranscriptDownloadsPassTheLimitOfLongPolls(t *testing.T) {
	t.Parallel()
	sendText, waitForHeld := startHoldingProxy(t, "petrel_long_polls 12288", "petrel_long_polls 1")
	for index, path := range []string{"2?wait=50s", "1/transcript/manifest.json?wait=1s", "1/transcript/outputs.bin?wait=200ms"} {
		sendText("GET /v1/rounds/" + path + " HTTP/1.0\r\n\r\n")
		waitForHeld(index + 1)
	}
}

func TestLongPollsLeaveRoomWithDebiansDefaultConnections(t *testing.T) {
	t.Parallel()
	sendText, waitForHeld := startHoldingProxy(t)
	for index := range 800 {
		connection := sendText(fmt.Sprintf("GET /v1/rounds/1?wait=50s HTTP/1.0\r\nX-Real-IP: 2001:db8:1:%x::1\r\n\r\n", index))
		if index == 191 {
			waitForHeld(192)
		}
		if index < 192 {
			continue
		}
		if response, err := http.ReadResponse(bufio.NewReader(connection), nil); err != nil || response.StatusCode != http.StatusTooManyRequests {
			t.Fatalf("long poll %d: response %v and error %v, expected status 429", index, response, err)
		}
	}
	sendText("GET /healthz HTTP/1.0\r\n\r\n")
	waitForHeld(193)
}

// The test runs itself again in a network namespace, where it can load the rules and use any address.
func TestFirewallLimitsTheConnectionsOfEachClient(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nft", "ip")
	const namespaceVariable, limit = "PETREL_TEST_IN_NAMESPACE", 256
	if os.Getenv(namespaceVariable) == "" {
		if exec.Command("unshare", "--net", "nft", "add table inet probe; add chain inet probe input; add rule inet probe input ct count over 1").Run() != nil {
			t.Skip("needs the privilege to create a network namespace, and a kernel that counts connections")
		}
		script := `ip link set lo up; ip route add local 2001:db8::/32 dev lo; echo 1 >/proc/sys/net/ipv6/ip_nonlocal_bind
			nft -f ../../../deploy/nftables-api.conf; nft -f ../../../deploy/nftables-api.conf; exec "$@"`
		command := exec.Command("unshare", "--net", "sh", "-ec", script, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), namespaceVariable+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	listener, err := net.Listen("tcp", ":443")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, test := range []struct {
		server, otherClient string
		formatClient        func(index int) string
	}{
		{"127.0.0.1:443", "127.0.0.3", func(int) string { return "127.0.0.2" }},
		{"[::1]:443", "2001:db8:0:1::1", func(index int) string { return fmt.Sprintf("2001:db8::%x", index+1) }},
	} {
		connect := func(client string) error {
			connection, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(client)}, Timeout: time.Minute}).Dial("tcp", test.server)
			if err == nil {
				t.Cleanup(func() { connection.Close() })
			}
			return err
		}
		for index := range limit + 1 {
			if err := connect(test.formatClient(index)); index < limit && err != nil || index == limit && !errors.Is(err, syscall.ECONNREFUSED) {
				t.Fatalf("connection %d to %s: error %v, expected a refusal after %d", index, test.server, err, limit)
			}
		}
		if err := connect(test.otherClient); err != nil {
			t.Errorf("another client of %s: %v", test.server, err)
		}
	}
}
