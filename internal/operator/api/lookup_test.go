package api_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
)

// damageableBackend counts the checked reads of input IDs, which only an index build makes.
type damageableBackend struct {
	api.Backend
	checkedReadCount atomic.Int64
	isDamaged        atomic.Bool
}

type damageableFile struct {
	api.File
	backend *damageableBackend
}

type zeroReader struct{}

func (zeroReader) ReadAt(buffer []byte, _ int64) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

func (b *damageableBackend) OpenInputIDs(round uint64) (api.File, error) {
	file, err := b.Backend.OpenInputIDs(round)
	return damageableFile{file, b}, err
}

func (f damageableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.backend.checkedReadCount.Add(1); f.backend.isDamaged.Load() {
		return 0, wire.NewProblem(wire.CodeRecovering, "the file is being repaired")
	}
	return f.File.ReadAt(buffer, offset)
}

func (f damageableFile) GetUncheckedReader() io.ReaderAt {
	if f.backend.isDamaged.Load() {
		return zeroReader{}
	}
	return f.File
}

func TestLookupIndexesEachRoundOnceAndDetectsDamage(t *testing.T) {
	const roundCount = 20
	cluster, _ := startOperator(t)
	backend := &damageableBackend{Backend: cluster.Servers[0].Config.Backend}
	server := httptest.NewServer(api.New(api.Config{Network: cluster.Network.Network, Backend: backend}))
	defer server.Close()
	var urls []string
	for label := range uint64(roundCount) {
		id := cluster.AddSubmissions(cluster.GenerateSubmissions(label+1, 1))[0].SubmissionID
		urls = append(urls, server.URL+"/v1/submissions/"+id.String())
		cluster.PublishRound()
	}
	expectPublished := func(index int) {
		t.Helper()
		if lookup := getDocument[wire.Lookup](t, urls[index]); lookup.Round != uint64(index+1) {
			t.Fatalf("%s in round %d, expected round %d", lookup.Status, lookup.Round, index+1)
		}
	}
	for index := range 2 * roundCount {
		expectPublished(index % roundCount)
	}
	if count := backend.checkedReadCount.Load(); count != roundCount {
		t.Errorf("%d index builds, expected %d", count, roundCount)
	}

	backend.isDamaged.Store(true)
	expectProblem(t, sendRequest(t, http.MethodGet, urls[0], nil), 500, wire.CodeInternal)
	expectProblem(t, sendRequest(t, http.MethodGet, urls[0], nil), 503, wire.CodeRecovering)
	backend.isDamaged.Store(false)
	expectPublished(0)
}
