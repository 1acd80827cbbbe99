package api_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// diskBackend has published rounds with the same made-up input IDs in a file.
type diskBackend struct {
	api.Backend
	cluster    *apitest.Cluster
	directory  string
	ids        []protocol.SubmissionID
	root       protocol.Hash
	roundCount uint64

	readSize, storeCount atomic.Int64 // readSize counts the bytes of input IDs.
	isDiskFull           atomic.Bool
	stored               chan struct{}
}

func newDiskBackend(t testing.TB, inputCount int) *diskBackend {
	cluster := apitest.Start(t, 9)
	b := &diskBackend{Backend: cluster.Servers[0].Config.Backend, cluster: cluster, directory: t.TempDir(),
		roundCount: 1, stored: make(chan struct{}, 1)}
	for index := range inputCount {
		b.ids = append(b.ids, protocol.SubmissionID{Label: 1, Hash: sha256.Sum256(fmt.Append(nil, index))})
	}
	slices.SortFunc(b.ids, protocol.SubmissionID.Compare)
	b.root = roundrecord.ComputeIDRoot(b.ids)
	b.writeFile(t, "ids", roundrecord.EncodeIDs(b.ids))
	return b
}

func (b *diskBackend) writeFile(t testing.TB, name string, content []byte) {
	if err := os.WriteFile(filepath.Join(b.directory, name), content, 0o600); err != nil {
		t.Fatal(err)
	}
}

func (b *diskBackend) newServer() *api.Server {
	return api.New(api.Config{Network: b.cluster.Network.Network, Backend: b})
}

func (b *diskBackend) GetLatestRound() uint64 { return b.roundCount }

func (b *diskBackend) WaitForRound(ctx context.Context, round uint64) error {
	if round > 1 {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (b *diskBackend) GetRound(round uint64) (*wire.Round, error) {
	header := protocol.Header{Version: protocol.FormatVersion, NetworkID: b.cluster.ID, Round: round,
		InputCount: len(b.ids), InputRoot: b.root}
	return &wire.Round{SignedHeader: b.cluster.SignHeader(header)}, nil
}

// OpenInputIDs is for damaged files only.
func (b *diskBackend) OpenInputIDs(uint64) (api.File, error) {
	return nil, wire.NewProblem(wire.CodeRecovering, "the file is being repaired")
}

type meteredFile struct {
	*os.File
	readSize *atomic.Int64
}

func (f meteredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.readSize.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

func (b *diskBackend) OpenUncheckedInputIDs(uint64) (api.UncheckedFile, error) {
	file, err := os.Open(filepath.Join(b.directory, "ids"))
	return meteredFile{file, &b.readSize}, err
}

func (b *diskBackend) OpenInputIndex(uint64) (api.UncheckedFile, error) {
	return os.Open(filepath.Join(b.directory, "index"))
}

func (b *diskBackend) StoreInputIndex(_ uint64, nodes []byte) error {
	if b.storeCount.Add(1) == 1 {
		defer close(b.stored)
	}
	if b.isDiskFull.Load() {
		return syscall.ENOSPC
	}
	path := filepath.Join(b.directory, "index")
	os.WriteFile(path+".new", nodes, 0o600)
	return os.Rename(path+".new", path)
}

func serveLookup(server http.Handler, id protocol.SubmissionID) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	server.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/v1/submissions/"+id.String(), nil))
	return recorder
}

// expectProofs sends 64 concurrent lookups, and expects them to read all input IDs buildCount times.
func (b *diskBackend) expectProofs(t *testing.T, server http.Handler, buildCount int64) {
	t.Helper()
	const lookupCount, maxReadSize = 64, 2 * 16 * protocol.SubmissionIDSize
	b.readSize.Store(0)
	var lookups sync.WaitGroup
	for index := range lookupCount {
		lookups.Go(func() {
			id := b.ids[index*(len(b.ids)-1)/(lookupCount-1)]
			var lookup wire.Lookup
			body := serveLookup(server, id).Body.Bytes()
			if json.Unmarshal(body, &lookup); lookup.Proof == nil {
				t.Errorf("response %s, expected a proof", body)
			} else if round, err := lookup.Proof.Verify(b.cluster.Network.Network, b.cluster, id); round != 1 {
				t.Errorf("round %d and error %v, expected round 1", round, err)
			}
		})
	}
	lookups.Wait()
	proofSize := b.readSize.Load() - buildCount*int64(len(b.ids))*protocol.SubmissionIDSize
	if proofSize <= 0 || proofSize > lookupCount*maxReadSize {
		t.Errorf("the lookups read %d bytes of IDs besides %d index builds", proofSize, buildCount)
	}
}

// countingBackend counts how often input IDs are opened. A proof opens them once, and a build once more.
type countingBackend struct {
	api.Backend
	openCount atomic.Int64
}

func (b *countingBackend) OpenUncheckedInputIDs(round uint64) (api.UncheckedFile, error) {
	b.openCount.Add(1)
	return b.Backend.OpenUncheckedInputIDs(round)
}

func TestLookupKeepsTheIndexesOfManyRounds(t *testing.T) {
	const roundCount, inputCount = 20, 17 // A smaller round needs no index.
	cluster, _ := startOperator(t)
	var ids []protocol.SubmissionID
	for label := range uint64(roundCount) {
		ids = append(ids, cluster.AddSubmissions(cluster.GenerateSubmissions(label+1, inputCount))[0].SubmissionID)
		cluster.PublishRound()
	}
	backend := &countingBackend{Backend: cluster.Servers[0].Config.Backend}
	server := api.New(api.Config{Network: cluster.Network.Network, Backend: backend})
	countOpens := func() int64 {
		for index, id := range ids {
			var lookup wire.Lookup
			if json.Unmarshal(serveLookup(server, id).Body.Bytes(), &lookup); lookup.Round != uint64(index+1) {
				t.Fatalf("%s in round %d, expected round %d", lookup.Status, lookup.Round, index+1)
			}
		}
		return backend.openCount.Swap(0)
	}
	if first, second := countOpens(), countOpens(); first <= roundCount || second != roundCount {
		t.Errorf("%d and then %d opens, expected builds and then only %d proofs", first, second, roundCount)
	}
}

func TestLookupIndexesARoundOnceAndDetectsDamage(t *testing.T) {
	for name, inputCount := range map[string]int{"in memory": 4000, "stored": 5000} {
		t.Run(name, func(t *testing.T) {
			b := newDiskBackend(t, inputCount)
			server := b.newServer()
			b.expectProofs(t, server, 1)
			b.expectProofs(t, server, 0)

			intact := roundrecord.EncodeIDs(b.ids)
			for _, damaged := range [][]byte{make([]byte, len(intact)), nil} {
				b.writeFile(t, "ids", damaged)
				if response := serveLookup(server, b.ids[0]); response.Code != http.StatusServiceUnavailable {
					t.Errorf("status %d and %s with damaged IDs, expected 503", response.Code, response.Body)
				}
			}
			b.writeFile(t, "ids", intact)
			b.expectProofs(t, server, 0)
		})
	}
}

func TestStoredIndexOutlastsARestartAndIsRebuiltAfterDamage(t *testing.T) {
	b := newDiskBackend(t, 20_000)
	b.expectProofs(t, b.newServer(), 1)
	server := b.newServer()
	b.expectProofs(t, server, 0)
	nodes := cryptotest.Must(os.ReadFile(filepath.Join(b.directory, "index")))
	for _, damaged := range [][]byte{make([]byte, len(nodes)), nodes[:len(nodes)/2], bytes.Repeat([]byte{255}, len(nodes))} {
		b.writeFile(t, "index", damaged)
		b.expectProofs(t, server, 1)
	}
	b.writeFile(t, "index", nil)
	b.isDiskFull.Store(true)
	b.expectProofs(t, server, 1)
	b.expectProofs(t, server, 0)
}

func TestPublishedRoundIsIndexedBeforeItsFirstLookup(t *testing.T) {
	b := newDiskBackend(t, 20_000)
	b.roundCount = 0
	ctx, stop := context.WithCancel(t.Context())
	var indexer sync.WaitGroup
	indexer.Go(func() { b.newServer().IndexRounds(ctx) })
	<-b.stored
	stop()
	indexer.Wait()
	b.roundCount = 1
	b.expectProofs(t, b.newServer(), 0)
}

// BenchmarkLookup times the handler without sockets, and reports the first lookup, which builds the index.
func BenchmarkLookup(b *testing.B) {
	for _, inputCount := range []int{60_000, 6_000_000} {
		b.Run(fmt.Sprint("inputs=", inputCount), func(b *testing.B) {
			backend := newDiskBackend(b, inputCount)
			server := backend.newServer()
			b.ResetTimer()
			serveLookup(server, backend.ids[0])
			firstDuration := b.Elapsed()
			for b.Loop() {
				if response := serveLookup(server, backend.ids[rand.N(inputCount)]); response.Code != http.StatusOK {
					b.Fatalf("status %d: %s", response.Code, cryptotest.Must(io.ReadAll(response.Body)))
				}
			}
			b.ReportMetric(firstDuration.Seconds(), "first-lookup-s")
		})
	}
}
