package bulk

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
)

const (
	listRowCount    = 4*partition.MinRangeRowCount + 13
	listColumnCount = 3
	listColumnSize  = listRowCount * 32
	listSize        = listColumnCount * listColumnSize
)

func locateList(announcement pool.Announcement) (ranges []extent.Set) {
	rows := announcement.GetWeights(testName.Round, listRowCount).GetPartition(listRowCount)
	for index := range rows.CountRanges() {
		ranges = append(ranges, rows.LocateColumns(index, listColumnCount, 32))
	}
	return ranges
}

// process is a coordinator or a worker with a real transport.
type process struct {
	*transport.Transport
	server *Server
	// onRequest, if set, runs before the server, and reports whether it has answered.
	onRequest atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
}

type testOperator struct {
	*testing.T
	config      transport.Config
	coordinator *process
	workers     []testWorker
	endLayout   context.CancelFunc
}

type testWorker struct {
	*process
	store      *Store
	downloader *Downloader
	list       *File
}

func listenProcess(t *testing.T, config transport.Config) *process {
	p := &process{Transport: cryptotest.Must(transport.Listen(config)), server: new(Server)}
	p.Handle(Pattern, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if onRequest := p.onRequest.Load(); onRequest == nil || !(*onRequest)(response, request) {
			p.server.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(p.Close)
	return p
}

func (p *process) interceptRequests(onRequest func(http.ResponseWriter, *http.Request) bool) {
	p.onRequest.Store(&onRequest)
}

// startOperators starts an operator for each list of weights. The one at offset i has roster index i+1.
func startOperators(t *testing.T, weightLists ...[]int) (operators []*testOperator) {
	roster := make([]transport.Peer, len(weightLists))
	for offset := range roster {
		publicKey, key, _ := ed25519.GenerateKey(nil)
		roster[offset].PublicKey = publicKey
		operators = append(operators, &testOperator{T: t, endLayout: func() {}, config: transport.Config{
			Self: offset + 1, PrivateKey: key, Roster: roster, ListenAddress: "127.0.0.1:0",
			Receive: func(int, transport.Stream, []byte) {},
		}})
	}
	for offset, o := range operators {
		o.coordinator = listenProcess(t, o.config)
		roster[offset].Address = o.coordinator.GetListenAddress()
	}
	for offset, o := range operators {
		for peer, member := range roster {
			o.coordinator.SetAddress(peer+1, member.Address)
		}
		o.coordinator.Start()
		o.formLayout(weightLists[offset]...)
	}
	return operators
}

// formLayout starts a new worker for each of weights, or uses the coordinator's process if there is none.
// The previous layout continues.
func (o *testOperator) formLayout(weights ...int) {
	processes, endpoints := []*process{o.coordinator}, []pool.Endpoint{{Weight: 1}}
	if len(weights) > 0 {
		processes, endpoints = nil, nil
	}
	for _, weight := range weights {
		publicKey, key, _ := ed25519.GenerateKey(nil)
		config := o.config
		certificate := cryptotest.Must(transport.IssueWorkerCertificate(config.PrivateKey, config.Scope, publicKey))
		config.PrivateKey, config.WorkerCertificate = key, certificate
		p := listenProcess(o.T, config)
		p.Start()
		processes = append(processes, p)
		endpoints = append(endpoints, pool.Endpoint{Address: p.GetListenAddress(), Weight: weight})
	}
	o.serveLayout(processes, endpoints)
}

func (o *testOperator) serveLayout(processes []*process, endpoints []pool.Endpoint) {
	ctx, cancel := context.WithCancel(o.Context())
	coordinator, layouts := pool.NewLocalLayouts(ctx, endpoints...)
	o.workers, o.endLayout = nil, cancel
	for index, p := range processes {
		w := testWorker{process: p, store: newStore(o.T), downloader: NewDownloader(p, layouts[index])}
		w.list = w.store.Open(testName, listSize, locateList(coordinator.Announcement)[index])
		p.server.ServeLayout(layouts[index], w.store)
		o.workers = append(o.workers, w)
	}
	o.coordinator.server.AnnounceLayout(coordinator)
}

// writeList stores the bytes of data from offset start up to end.
func (o *testOperator) writeList(data []byte, start, end int64) {
	for _, w := range o.workers {
		for _, e := range w.list.Extents.Intersect(extent.NewSet(start, end)) {
			cryptotest.Must(w.list.WriteAt(data[e.Start:e.End], e.Start))
		}
	}
}

// startDownloads makes every worker download its part of the list of peer, up to offset end.
func (o *testOperator) startDownloads(peer int, end int64) (downloads *errgroup.Group, receivedSize *atomic.Int64) {
	downloads, receivedSize = new(errgroup.Group), new(atomic.Int64)
	request := Request{Peer: peer, Name: testName, Connections: SingleSourceConnections, End: end, Locate: locateList}
	request.ReportProgress = func(size int64) { receivedSize.Add(size) }
	for _, w := range o.workers {
		downloads.Go(func() error { return w.downloader.Download(o.Context(), w.list, request) })
	}
	return downloads, receivedSize
}

func (o *testOperator) downloadList(peer int, end int64) error {
	downloads, _ := o.startDownloads(peer, end)
	return downloads.Wait()
}

func (o *testOperator) expectList(data []byte, err error) {
	if o.Helper(); err != nil {
		o.Fatal(err)
	}
	for _, w := range o.workers {
		expectExtents(o.T, w.list, data)
	}
}

func TestColumnsStreamThroughMixedLayouts(t *testing.T) {
	operators := startOperators(t, []int{1, 1, 1}, nil, []int{1, 1, 1, 1}, []int{255, 1}, []int{1}, []int{3, 1, 2, 9}, nil)
	data, last := drawBytes(listSize), operators[len(operators)-1]
	var waits []func() error
	for offset, o := range operators[1:] {
		downloads, _ := o.startDownloads(offset+1, 0)
		waits = append(waits, downloads.Wait)
	}
	for end := int64(listColumnSize); end <= listSize; end += listColumnSize {
		operators[0].writeList(data, end-listColumnSize, end)
		expectPrefix(t, last.workers[0].list, data[:end])
	}
	for offset, wait := range waits {
		operators[offset+1].expectList(data, wait())
	}
}

func TestDownloadResumesFromASourceWithAnotherLayout(t *testing.T) {
	const firstSize = listColumnSize + listColumnSize/3
	operators, data := startOperators(t, []int{1, 1, 1}, []int{1, 2, 1, 1}, []int{1, 1}), drawBytes(listSize)
	operators[0].writeList(data, 0, firstSize)
	operators[1].writeList(data, 0, listSize)
	if err := operators[2].downloadList(1, firstSize); err != nil {
		t.Fatal(err)
	}
	downloads, receivedSize := operators[2].startDownloads(2, 0)
	operators[2].expectList(data, downloads.Wait())
	if receivedSize.Load() != listSize-firstSize {
		t.Errorf("the second source gave %d new bytes, expected %d", receivedSize.Load(), listSize-firstSize)
	}
}

// The downloaders have the announcement from before the round, and one endpoint has already sent bytes.
func TestDownloadFollowsTheWeightsOfItsRound(t *testing.T) {
	operators, data := startOperators(t, []int{1, 1, 1}, []int{1, 1}), drawBytes(listSize)
	source, layout := operators[0], operators[0].coordinator.server.announced.Load()
	source.writeList(data, 0, listColumnSize)
	if err := operators[1].downloadList(1, listColumnSize); err != nil {
		t.Fatal(err)
	}
	layout.SetBalance(pool.Balance{Weights: pool.NewWeights([]int{255, 60, 200}), MaxRowCount: listRowCount})
	layout.FixWeights(testName.Round, listRowCount)
	layout.SetBalance(pool.Balance{})
	for index, extents := range locateList(layout.Announce()) {
		source.workers[index].store.Detach(testName)
		source.workers[index].list = source.workers[index].store.Open(testName, listSize, extents)
	}
	source.writeList(data, 0, listSize)
	operators[1].expectList(data, operators[1].downloadList(1, 0))
}

func TestAnnouncementNeedsAValidWeightForEachEndpoint(t *testing.T) {
	for _, weights := range []pool.Weights{"\x01", "\x01\x00", "\x01\u0100", "\x01\x01\x01"} {
		for _, announcement := range []pool.Announcement{{NextWeights: weights}, {RoundBalances: map[uint64]pool.Balance{7: {Weights: weights}}}} {
			announcement.Endpoints = []pool.Endpoint{{Address: "a:1", Weight: 1}, {Address: "b:1", Weight: 1}}
			_, err := decodeAnnouncement(bytes.NewReader(cryptotest.Must(cbor.Marshal(announcement))))
			if !strings.Contains(fmt.Sprint(err), "for each endpoint") {
				t.Errorf("%+v gave the error %v, expected a refusal of its weights", announcement, err)
			}
		}
	}
}

func TestOnlyAnUnknownPoolCostsAnAnnouncement(t *testing.T) {
	for _, test := range []struct {
		weights       []int
		isWarm        bool
		expectedCount int64
	}{{nil, false, 0}, {nil, true, 0}, {[]int{1, 1}, true, 0}, {[]int{1, 1}, false, 1}} {
		operators, data := startOperators(t, test.weights, nil), drawBytes(listSize)
		if test.isWarm {
			operators[1].workers[0].downloader.FetchAnnouncement(t.Context(), 1)
		}
		if test.weights == nil {
			operators[0].formLayout() // A restart changes the ID.
		}
		var count atomic.Int64
		operators[0].coordinator.interceptRequests(func(_ http.ResponseWriter, request *http.Request) bool {
			if parseName(request) == announcementName {
				count.Add(1)
			}
			return false
		})
		operators[0].writeList(data, 0, listSize)
		if operators[1].expectList(data, operators[1].downloadList(1, 0)); count.Load() != test.expectedCount {
			t.Errorf("%d announcements were fetched, expected %+v", count.Load(), test)
		}
	}
}

func TestWarmUpReachesOnlyTheEndpointsWithCommonRows(t *testing.T) {
	operators := startOperators(t, []int{1, 1, 1, 1}, []int{1, 1}, []int{1, 1})
	var requestCounts [6]atomic.Int64
	for index, w := range slices.Concat(operators[0].workers, operators[1].workers) {
		// It sends no padding, which a slow machine would not finish within the timeout.
		w.interceptRequests(func(http.ResponseWriter, *http.Request) bool { return requestCounts[index].Add(1) > 0 })
	}
	operators[2].workers[1].downloader.WarmUp(t.Context(), []int{1})
	listCount, otherCount := int64(SingleSourceConnections.Count), int64(MultiSourceConnections.Count)
	for index, expected := range []int64{0, 0, listCount + otherCount, listCount + otherCount, 0, otherCount} {
		if count := requestCounts[index].Load(); count != expected {
			t.Errorf("endpoint %d had %d requests, expected %d", index, count, expected)
		}
	}
}

func TestDownloadFollowsItsSourceToANewLayout(t *testing.T) {
	for name, replaceLayout := range map[string]func(*testOperator){
		"the former workers run on": func(o *testOperator) { o.formLayout(1, 1, 1) },
		"the former workers have exited": func(o *testOperator) {
			for _, w := range o.workers {
				w.Close()
			}
			o.formLayout()
		},
		"the former workers are frozen": func(o *testOperator) {
			for _, w := range o.workers {
				w.interceptRequests(func(_ http.ResponseWriter, request *http.Request) bool {
					<-request.Context().Done()
					return true
				})
			}
			o.formLayout(1)
		},
		"the workers have exchanged ranges": func(o *testOperator) {
			endpoints := slices.Clone(o.coordinator.server.announced.Load().Endpoints)
			slices.Reverse(endpoints)
			o.serveLayout([]*process{o.workers[1].process, o.workers[0].process}, endpoints)
		},
	} {
		t.Run(name, func(t *testing.T) {
			operators, data := startOperators(t, []int{1, 1}, []int{1, 1}), drawBytes(listSize)
			source := operators[0]
			for _, w := range operators[1].workers {
				cryptotest.Must(w.downloader.FetchAnnouncement(t.Context(), 1))
			}
			source.writeList(drawBytes(listSize), 0, listSize) // The stale bytes.
			source.endLayout()
			replaceLayout(source)
			source.writeList(data, 0, listSize)
			operators[1].expectList(data, operators[1].downloadList(1, 0))
		})
	}
}

// The new layout has computed the file again, so its bytes do not continue those of the former one.
func TestDownloadDoesNotJoinTheBytesOfTwoLayouts(t *testing.T) {
	operators, data := startOperators(t, []int{1, 1}, nil), drawBytes(listSize)
	source, worker := operators[0], operators[1].workers[0]
	source.writeList(drawBytes(listSize), 0, listColumnSize)
	downloads, _ := operators[1].startDownloads(1, 0)
	worker.list.WaitForSize(t.Context(), listColumnSize)
	endFormerLayout := source.endLayout
	source.formLayout(1, 1, 1)
	source.writeList(data, 0, listSize)
	endFormerLayout()
	if err := downloads.Wait(); !errors.Is(err, ErrSourceFailed) || worker.list.GetHeldSize() != listColumnSize {
		t.Errorf("error %v with %d bytes, expected ErrSourceFailed with one column", err, worker.list.GetHeldSize())
	}
	if count := len(worker.downloader.GetAnnouncement(1).Endpoints); count != 3 {
		t.Errorf("the next download would use %d endpoints, expected 3", count)
	}
}

func TestWaitingRequestsEndWithTheLayout(t *testing.T) {
	for _, weights := range [][]int{nil, {1, 1}} {
		for _, writtenSize := range []int64{0, listColumnSize} {
			operators, data := startOperators(t, weights, nil), drawBytes(listSize)
			source, hasRequest := operators[0], make(chan bool, 100)
			source.workers[0].interceptRequests(func(http.ResponseWriter, *http.Request) bool {
				hasRequest <- true
				return false
			})
			source.writeList(data, 0, writtenSize)
			downloads, _ := operators[1].startDownloads(1, 0)
			<-hasRequest
			operators[1].workers[0].list.WaitForSize(t.Context(), writtenSize)
			source.endLayout()
			if err := downloads.Wait(); !errors.Is(err, ErrSourceFailed) {
				t.Errorf("weights %v: error %v, expected ErrSourceFailed", weights, err)
			}
		}
	}
}

func TestLiarsAnnouncementOnlyFailsItsSource(t *testing.T) {
	operators := startOperators(t, []int{1, 1}, []int{1, 1}, []int{1})
	operators[1].writeList(drawBytes(listSize), 0, listSize)
	own, other := operators[0].coordinator.server.announced.Load(), operators[1].coordinator.server.announced.Load()
	announce := func(endpoints ...pool.Endpoint) func() any {
		return func() any { return pool.Announcement{ID: own.ID, Endpoints: endpoints} }
	}
	for expected, getAnnouncement := range map[string]func() any{
		"cannot unmarshal":        func() any { return "text" },
		"unexpected EOF":          announce(pool.Endpoint{Address: strings.Repeat("a", maxAnnouncementSize)}),
		"0 endpoints":             announce(),
		"65 endpoints":            announce(slices.Repeat(own.Endpoints[:1], pool.MaxWorkerCount+1)...),
		"weight 0":                announce(own.Endpoints[0], pool.Endpoint{}),
		"weight 256":              announce(pool.Endpoint{Weight: 256}),
		"expected HOST:PORT":      announce(pool.Endpoint{Address: "host", Weight: 1}),
		"refused with status 400": announce(own.Endpoints[1], own.Endpoints[0]),
		"operator 2 answers":      func() any { return other },
		"expected a worker":       announce(pool.Endpoint{Address: operators[0].config.Roster[0].Address, Weight: 1}),
		"another layout":          func() any { return pool.Announcement{ID: pool.NewLayoutID(), Endpoints: own.Endpoints} },
	} {
		var count atomic.Int64
		operators[0].coordinator.interceptRequests(func(response http.ResponseWriter, request *http.Request) bool {
			if parseName(request) != announcementName {
				return false
			}
			count.Add(1)
			return cbor.NewEncoder(response).Encode(getAnnouncement()) == nil
		})
		victim := operators[2].workers[0]
		victim.downloader.announcements.Clear()
		err := operators[2].downloadList(1, 0)
		if !errors.Is(err, ErrSourceFailed) || !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error %v, expected ErrSourceFailed with %q", err, expected)
		}
		if count.Load() > maxLayoutChanges || victim.list.GetHeldSize() > 0 {
			t.Errorf("%s: %d announcements were fetched, and %d bytes", expected, count.Load(), victim.list.GetHeldSize())
		}
	}
}

func FuzzDecodeAnnouncement(f *testing.F) {
	endpoints := []pool.Endpoint{{Address: "worker.example:1", Weight: 255}, {Weight: 1}}
	f.Add(cryptotest.Must(cbor.Marshal(pool.Announcement{Endpoints: endpoints})))
	downloader := NewDownloader(nil, &pool.Layout{Announcement: singleProcess})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		announcement, err := decodeAnnouncement(bytes.NewReader(encoded))
		if err == nil && len(downloader.listRowShares(announcement)) != len(announcement.Endpoints) {
			t.Errorf("an endpoint of %+v has no rows", announcement)
		}
	})
}
