package parts_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/protocol"
)

const workerCount = 3

// testPool is a coordinator's storage with its workers' stores, on real disks.
type testPool struct {
	*testing.T
	storage   *parts.Storage
	stores    []parts.Store // Of all workers, in the layout or not.
	layout    *pool.Layout
	indexes   []int // In stores, of the layout's workers.
	endLayout func()
	members   atomic.Pointer[[]pool.WorkerID]
}

func newTestPool(t *testing.T, dataPath string) *testPool {
	p := &testPool{T: t, endLayout: func() {}}
	p.storage = parts.NewStorage(dataPath, func() ([]pool.WorkerID, error) { return *p.members.Load(), nil })
	for range workerCount {
		p.stores = append(p.stores, parts.Store{DataPath: t.TempDir()})
	}
	p.setMembers(0, 1, 2)
	p.startLayout(0, 1, 2)
	return p
}

func listWorkerIDs(indexes []int) (ids []pool.WorkerID) {
	for _, index := range indexes {
		ids = append(ids, pool.WorkerID{byte(index + 1)})
	}
	return ids
}

func (p *testPool) setMembers(indexes ...int) { p.members.Store(new(listWorkerIDs(indexes))) }

// startLayout uses the coordinator's own process if there are no indexes.
func (p *testPool) startLayout(indexes ...int) {
	p.endLayout()
	endpoints := []pool.Endpoint{{Weight: 1}}
	for position, index := range indexes {
		endpoints = append(endpoints[:position], pool.Endpoint{Address: fmt.Sprint("worker.test:", index), Weight: 1 + index})
	}
	ctx, cancel := context.WithCancel(p.Context())
	layout, views := pool.NewLocalLayouts(ctx, endpoints...)
	for position, index := range indexes {
		p.stores[index].RegisterWorker(views[position])
	}
	layout.WorkerIDs = listWorkerIDs(indexes)
	p.layout, p.indexes, p.endLayout = layout, indexes, cancel
	p.storage.SetLayout(layout)
}

// collectFile archives content from workers that hold its stripes of stripeSize bytes in turn.
func (p *testPool) collectFile(
	round uint64, directory string, entry protocol.ManifestEntry, content []byte, stripeSize int64,
) error {
	ranges := make([]extent.Set, len(p.indexes))
	for start := int64(0); start < entry.Size; start += stripeSize {
		index := start / stripeSize % int64(len(ranges))
		ranges[index] = ranges[index].Add(extent.Extent{Start: start, End: min(start+stripeSize, entry.Size)})
	}
	export := func(_ context.Context, index int, target parts.Target) error {
		store := p.stores[p.indexes[index]]
		files := cryptotest.Must(bulk.NewStore(filepath.Join(store.DataPath, "work")))
		defer files.Close()
		file := files.Open(bulk.Name{Round: round, Key: entry.Name}, entry.Size, ranges[index])
		for _, e := range file.Extents {
			cryptotest.Must(file.WriteAt(content[e.Start:e.End], e.Start))
		}
		return store.Export(target, file)
	}
	return parts.Collect(p.Context(), p.layout, round, directory, entry, ranges, export)
}

// listPartPaths returns the parts that the worker at index has of the files of round that match pattern.
func (p *testPool) listPartPaths(index int, round uint64, pattern string) []string {
	directory := filepath.Join(p.stores[index].DataPath, parts.DirectoryName, fmt.Sprint(round))
	return cryptotest.Must(filepath.Glob(filepath.Join(directory, pattern+".*")))
}

// pooledArchive has published all rounds with the cascade's files on its workers.
type pooledArchive struct {
	*archivetest.Fixture
	pool *testPool
	// downloadCount counts the requests for files that its only peer has received.
	downloadCount atomic.Int64
}

func newPooledArchive(t *testing.T) *pooledArchive {
	a, peer := new(pooledArchive), archivetest.NewCompleteFixture(t)
	a.Fixture = archivetest.NewFixture(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery != "" {
			a.downloadCount.Add(1)
		}
		peer.ServeHTTP(response, request)
	}))
	a.pool = newTestPool(t, a.Config.Directory)
	a.ReopenArchive(func(config *archivetest.Config) {
		writeFiles := config.LinkCascadeFiles
		config.Storage = a.pool.storage
		config.LinkCascadeFiles = func(round uint64, directory string) (archive.CascadeFiles, error) {
			source := t.TempDir()
			mixed := cryptotest.Must(writeFiles(round, source))
			for _, entry := range mixed.Files {
				content := cryptotest.Must(os.ReadFile(filepath.Join(source, entry.Name)))
				if err := a.pool.collectFile(round, directory, entry, content, entry.Size/7+1); err != nil {
					return mixed, err
				}
			}
			return mixed, nil
		}
	})
	return a
}

func (a *pooledArchive) publishRounds() *pooledArchive {
	for _, round := range archivetest.GetRounds() {
		a.RequireError(a.RunWriteJob(round), nil)
		a.RequireError(a.RunPublishJob(round), nil)
	}
	synctest.Wait()
	return a
}
