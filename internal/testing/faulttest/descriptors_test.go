package faulttest

import (
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestSlowDownloadsDoNotExhaustDescriptors(t *testing.T) {
	c := newSmallCluster(t)
	unlimited := c.NewCommand(1)
	limited := exec.Command("sh", append([]string{"-c", `ulimit -n 1024 && exec "$0" "$@"`}, unlimited.Args...)...)
	limited.Env = unlimited.Env
	c.RequireSuccess(c.StartCommand(1, limited))
	c.StartOperators(2, 3)
	c.WaitForReadiness(1)

	// The files must exceed what a socket buffers.
	const minInputCount = 500
	var round uint64
	c.WaitUntil(func() error {
		round = c.Client.GetOpenRound() + 1
		submissions, err := c.Client.Encrypt(round, testnet.GeneratePayloads(2*minInputCount), c.IssuerKey)
		c.RequireSuccess(err)
		c.sleepUntilCutoff(round-1, 0)
		c.Client.SubmitAll(c.NewContext(), submissions)
		if count := c.WaitForRound(1, round).InputCount; count < minInputCount {
			return fmt.Errorf("round %d has %d inputs, expected at least %d", round, count, minInputCount)
		}
		return nil
	})
	c.VerifyTranscript(1, round)

	// Small segments keep the operator's send buffer small.
	dialer := net.Dialer{Timeout: time.Minute, Control: func(_, _ string, connection syscall.RawConn) error {
		return connection.Control(func(descriptor uintptr) {
			c.RequireSuccess(syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 536))
		})
	}}
	for i := range 1200 {
		connection, err := dialer.Dial("tcp", strings.TrimPrefix(c.FormatURL(1, ""), "http://"))
		c.RequireSuccess(err)
		defer connection.Close()
		path := []string{"outputs", "transcript/" + protocol.SubmissionsFile}[i%2]
		// The write fails if the operator has already evicted the connection.
		fmt.Fprintf(connection, "GET /v1/rounds/%d/%s HTTP/1.1\r\nHost: operator\r\nX-Forwarded-For: 2001:db8:%x::1\r\n\r\n", round, path, i)
	}

	c.obtainReceipt(1)
	c.VerifyTranscript(1, c.Client.GetOpenRound())
	c.VerifyTranscript(1, round)
	if line := regexp.MustCompile(`.*(too many open files|is damaged).*`).Find(c.ReadLog(1)); line != nil {
		t.Errorf("operator 1 has logged: %s", line)
	}
}
