package api

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// ListOperations returns "METHOD path" for each route, for the external tests.
func ListOperations() (operations []string) {
	for _, route := range new(Server).listRoutes() {
		operations = append(operations, route.method+" "+route.path)
	}
	return operations
}

// MaxDownloadsPerPool is exported for the external tests.
const MaxDownloadsPerPool = maxDownloadsPerPool

func TestHexLineReaderServesEveryRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(0, 5).Draw(t, "row_count") * protocol.PayloadSize
		payloads := rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "payloads")
		var expected []byte
		for payload := range slices.Chunk(payloads, protocol.PayloadSize) {
			expected = append(expected, hex.EncodeToString(payload)+"\n"...)
		}
		reader := io.NewSectionReader(&hexLineReader{payloads: bytes.NewReader(payloads)}, 0, int64(len(expected)))
		if err := iotest.TestReader(struct{ io.ReadSeeker }{reader}, expected); err != nil {
			t.Fatal(err)
		}
	})
}

func TestUploadBudgetChargesOnlyReceivedBytes(t *testing.T) {
	budget := newFairBudget(100)
	upload := func(size int) (*budgetReader, error) {
		request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat("A", size)))
		request.ContentLength = wire.MaxBatchBodySize
		source := &budgetReader{source: request.Body, budget: budget}
		_, err := readBody(request, source, wire.MaxBatchBodySize)
		return source, err
	}
	first, err := upload(60)
	if err != nil {
		t.Fatal(err)
	}
	second, err := upload(60)
	if problem, _ := errors.AsType[*wire.Problem](err); problem == nil || problem.Code != wire.CodeOverloaded {
		t.Fatalf("error %v, expected overloaded", err)
	}
	first.releaseBudget()
	second.releaseBudget()
	if _, err := upload(100); err != nil {
		t.Fatalf("the budget was not released: %v", err)
	}
}

func TestIdentifyClientTrustsOnlyLoopbackAndListedProxies(t *testing.T) {
	for _, test := range []struct{ remoteAddress, forwardedFor, expected string }{
		{"192.0.2.1:1000", "", "192.0.2.1"},
		{"[::ffff:192.0.2.1]:2000", "", "192.0.2.1"},
		{"[2001:db8:0:1:2:3:4:5]:443", "", "2001:db8:0:1::/64"},
		{"192.0.2.1:1000", "192.0.2.2", "192.0.2.1"},
		{"127.0.0.1:1000", "192.0.2.2, 192.0.2.3", "192.0.2.3"},
		{"[::1]:1000", "2001:db8::7", "2001:db8::/64"},
		{"10.0.0.1:1000", "192.0.2.2, 192.0.2.3", "192.0.2.3"},
		{"127.0.0.1:1000", "192.0.2.2, 192.0.2.3, 10.0.0.2", "192.0.2.3"},
		{"127.0.0.1:1000", "invalid", "127.0.0.1"},
	} {
		request := &http.Request{RemoteAddr: test.remoteAddress, Header: http.Header{"X-Forwarded-For": {test.forwardedFor}}}
		if key := identifyClient(request, []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}); key != test.expected {
			t.Errorf("%+v: key %s", test, key)
		}
	}
}

type fakeConnection struct {
	net.Conn
	host     byte
	isClosed bool
}

func (c *fakeConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }
func (c *fakeConnection) Close() error         { c.isClosed = true; return nil }

func TestConnectionFloodEvictsOnlyItsOwnConnections(t *testing.T) {
	const capacity = 100
	table := newConnectionTable(capacity)
	connections := []*fakeConnection{{host: 1}, {host: 1}, {host: 2}}
	for range 10 * capacity {
		connections = append(connections, &fakeConnection{host: 3})
	}
	for _, connection := range connections {
		table.updateState(connection, http.StateNew)
		if connection.host != 3 {
			table.updateState(connection, http.StateIdle)
		}
	}
	table.closes.Wait()
	var openCounts [4]int
	for _, connection := range connections {
		if !connection.isClosed {
			openCounts[connection.host]++
		}
		table.updateState(connection, http.StateClosed)
	}
	if openCounts != [4]int{0, 2, 1, capacity - 3} || len(table.entries)+len(table.clientCounts) != 0 {
		t.Errorf("open connections by host %v; %d entries and %d clients remain", openCounts, len(table.entries), len(table.clientCounts))
	}
}

func TestIndexCacheStaysWithinCapacity(t *testing.T) {
	cache := newIndexCache(nil, 3*new(indexEntry).estimateSize())
	for round := range uint64(10) {
		entry := new(indexEntry)
		entry.header.Round = round
		if cache.addEntry(entry); cache.findEntry(round) != entry || len(cache.entries) != min(int(round)+1, 3) {
			t.Fatalf("entries after round %d: %v", round, cache.entries)
		}
	}
}

func FuzzParseBatch(f *testing.F) {
	for _, seed := range []string{"", "AAAA\r\n\nAQID\n", "\xef\xbb\xbfAAAA", "!", strings.Repeat("AAAA\n", wire.MaxBatchCount+1)} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		submissions, err := parseBatch(body)
		if _, isProblem := errors.AsType[*wire.Problem](err); err != nil && !isProblem {
			t.Fatalf("error %v is not a problem", err)
		} else if err == nil && (len(submissions) == 0 || len(submissions) > wire.MaxBatchCount) {
			t.Fatalf("accepted %d submissions", len(submissions))
		}
	})
}

func TestNULByteSpoilsOnlyItsLine(t *testing.T) {
	// Each text has lines of 3 bytes, or spoilt ones of 0. UTF-16 without a byte order mark is refused.
	for text, expected := range map[string]string{
		"AAAA\nAB\x00C\nAQID\n\x00\x00\x00":      "3030",
		"\x00\x00\x00\x00\x00\x00\x00\x00\nAAAA": "03",
		"\xff\xfeA\x00A\x00A\x00A\x00":           "3",
		"\xfe\xff\x00A\x00A\x00A\x00A\x00\n":     "3",
		"\xff\xfe\x03\x20A\x00A\x00A\x00A\x00":   "3",
		"A\x00A\x00A\x00A\x00":                   "",
	} {
		submissions, err := parseBatch([]byte(text))
		sizes := ""
		for _, submission := range submissions {
			sizes += strconv.Itoa(len(submission))
		}
		if sizes != expected || (err != nil) != (expected == "") {
			t.Errorf("%q: sizes %q and error %v, expected %q", text, sizes, err, expected)
		}
	}
}
