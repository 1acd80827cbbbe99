package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/protocol"
)

func formatRequest(path string, headerLines ...string) string {
	return strings.Join(append([]string{"GET " + path + " HTTP/1.1", "Host: test"}, headerLines...), "\r\n") + "\r\n\r\n"
}

// OpenUncheckedInputIDs takes as long as a proof, so that lookups queue in virtual time.
func (b idleBackend) OpenUncheckedInputIDs(round uint64) (api.UncheckedFile, error) {
	time.Sleep(lookupDuration)
	return b.Backend.OpenUncheckedInputIDs(round)
}

// GetRound is as slow, and serves one call at a time.
func (b idleBackend) GetRound(round uint64) (*wire.Round, error) {
	b.disk <- struct{}{}
	defer func() { <-b.disk }()
	time.Sleep(lookupDuration)
	return b.Backend.GetRound(round)
}

const lookupDuration = 10 * time.Millisecond

func TestRequestFloodDelaysAnotherClientByOneRequest(t *testing.T) {
	for _, path := range []string{"/v1/submissions/" + protocol.SubmissionID{Label: 1}.String(), "/v1/rounds/1", "/v1/amendments"} {
		runInVirtualTime(t, api.Config{}, false, func(t *testing.T, server *pipeServer) {
			server.startRequest(t, path, http.StatusOK)
			for range 900 {
				server.sendText(formatRequest(path))
			}
			synctest.Wait()
			server.clientHost++
			defer expectElapsed(t, time.Now(), lookupDuration, 2*lookupDuration)
			server.startRequest(t, path, http.StatusOK)
		})
	}
}

func TestManyDownloadsLeaveAnotherClientHalfOfTheRate(t *testing.T) {
	// The pool gets one file a second.
	runInVirtualTime(t, api.Config{DownloadBytesPerSecond: 2 * largeFileSize}, false, func(t *testing.T, server *pipeServer) {
		for range api.MaxDownloadsPerPool / 2 {
			go io.Copy(io.Discard, server.sendText(formatRequest(largeFilePath)))
		}
		synctest.Wait()
		server.clientHost++
		defer expectElapsed(t, time.Now(), 1900*time.Millisecond, 2100*time.Millisecond)
		io.Copy(io.Discard, server.startRequest(t, largeFilePath, http.StatusOK).Body)
	})
}

func TestAbandonedLongPollsAreEvictedBeforeRequestsInProgress(t *testing.T) {
	config := api.Config{MaxConnections: 8, TrustedProxies: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}
	runInVirtualTime(t, config, false, func(t *testing.T, server *pipeServer) {
		waiting := formatRequest("/v1/rounds/2?wait=3s", "X-Forwarded-For: 198.51.100.1")
		responses := []*bufio.Reader{server.sendText(waiting), server.sendText(waiting)}
		for host := range 100 {
			synctest.Wait()
			connection := server.openConnection()
			io.WriteString(connection, formatRequest("/v1/rounds/2?wait=50s", fmt.Sprint("X-Forwarded-For: 203.0.113.", host)))
			connection.Close()
		}
		for _, response := range responses {
			if _, err := http.ReadResponse(response, nil); err != nil {
				t.Errorf("a request in progress was evicted: %v", err)
			}
		}
	})
}

func TestConnectionFloodThroughAProxyEvictsOnlyItsOwn(t *testing.T) {
	config := api.Config{MaxConnections: 8, TrustedProxies: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}
	runInVirtualTime(t, config, false, func(t *testing.T, server *pipeServer) {
		ordinary := server.sendText(formatRequest("/v1/rounds/2?wait=3s", "X-Forwarded-For: 198.51.100.1"))
		for range 200 {
			synctest.Wait()
			server.sendText(formatRequest("/v1/rounds/2?wait=3s", "X-Forwarded-For: 198.51.100.2"))
		}
		if _, err := http.ReadResponse(ordinary, nil); err != nil {
			t.Errorf("the ordinary client's long poll was evicted: %v", err)
		}
	})
}
