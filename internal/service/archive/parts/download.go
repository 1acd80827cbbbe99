package parts

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
)

// This file lets a worker read a published file from the workers that hold its parts.
// The coordinator decides whether the file may be served, and supplies its location and hashes.

const (
	// mixingInterval is the time between two calls of mixingMethod while a worker serves downloads.
	mixingInterval = 250 * time.Millisecond
	// locationLifetime is how long a worker reuses a location. Clients request a file in many ranges.
	locationLifetime = time.Second
)

// FileKey names a file of a published round.
type FileKey struct {
	Round uint64
	Name  string
	// IsList selects Archive.OpenList, which ignores the retention, over Archive.OpenTranscriptFile.
	IsList bool
}

// location is a file whose parts are all on the workers of one layout, or an ID file, which has none.
type location struct {
	Entry              protocol.ManifestEntry
	Parts              []part
	WorkerIndexes      []int // Parallel to Parts.
	IsIDFile, IsMixing bool
}

const (
	waitMethod        pool.Method[uint64, pool.Empty] = "parts.wait"
	locateMethod      pool.Method[FileKey, location]  = "parts.locate"
	chunkHashesMethod pool.Method[FileKey, []byte]    = "parts.chunkHashes"
	damageMethod      pool.Method[uint64, pool.Empty] = "parts.damage"
	mixingMethod      pool.Method[pool.Empty, bool]   = "parts.mixing"
)

var errNotOnWorkers = errors.New("the file is not wholly on the workers of this layout")

// Catalog answers the calls of the workers' Readers on the coordinator.
type Catalog struct {
	Archive *archive.Archive
	// GetTranscriptArchive returns the archive that decides which transcripts are pruned.
	GetTranscriptArchive func() *archive.Archive
	// IsMixing reports whether a round is between its cutoff and its publication.
	IsMixing func() bool
}

// Register adds the handlers of c to the coordinator's layout.
func (c Catalog) Register(layout *pool.Layout) {
	waitMethod.Handle(layout.Mux, func(ctx context.Context, round uint64) (pool.Empty, error) {
		return pool.Empty{}, c.Archive.WaitForRound(ctx, round)
	})
	locateMethod.Handle(layout.Mux, func(ctx context.Context, key FileKey) (location, error) {
		return c.locateFile(ctx, key, layout.Workers)
	})
	chunkHashesMethod.Handle(layout.Mux, func(ctx context.Context, key FileKey) ([]byte, error) {
		source, err := c.findSource(ctx, key)
		return source.ChunkHashes, err
	})
	storedChunkMethod.Handle(layout.Mux, c.readChunk)
	damageMethod.Handle(layout.Mux, func(_ context.Context, round uint64) (pool.Empty, error) {
		c.Archive.ReportDamage(round)
		return pool.Empty{}, nil
	})
	mixingMethod.Handle(layout.Mux, func(context.Context, pool.Empty) (bool, error) { return c.IsMixing(), nil })
}

func (c Catalog) openFile(key FileKey) (*archive.File, error) {
	if key.IsList {
		return c.Archive.OpenList(key.Round, key.Name)
	}
	return c.GetTranscriptArchive().OpenTranscriptFile(key.Round, key.Name)
}

// findSource returns as soon as ctx is done. An opening can queue behind the hashing
// of other files, and the next layout waits for every handler of this one.
func (c Catalog) findSource(ctx context.Context, key FileKey) (archive.Source, error) {
	var source archive.Source
	done := make(chan error, 1)
	go func() {
		file, err := c.openFile(key)
		if err == nil {
			source, err = file.Source, file.Close()
		}
		done <- err
	}()
	select {
	case err := <-done:
		return source, err
	case <-ctx.Done():
		return archive.Source{}, ctx.Err()
	}
}

func (c Catalog) locateFile(ctx context.Context, key FileKey, workers []pool.Member) (location, error) {
	source, err := c.findSource(ctx, key)
	if err != nil {
		return location{}, err
	}
	joined, isJoined := source.Stored.(joinedFile)
	found := location{Entry: source.Entry, IsMixing: c.IsMixing(), IsIDFile: slices.Contains(idFileNames, key.Name)}
	if !isJoined && !found.IsIDFile {
		return location{}, errNotOnWorkers
	}
	for _, p := range joined.parts {
		index := slices.Index(workers, p.holder)
		if index < 0 {
			return location{}, errNotOnWorkers
		}
		found.Parts, found.WorkerIndexes = append(found.Parts, p.part), append(found.WorkerIndexes, index)
	}
	return found, nil
}

// Reader opens published files on a worker, for the time of one layout. It is safe for concurrent use.
type Reader struct {
	layout        *pool.Layout
	checker       archive.Checker
	locations     sync.Map // From a FileKey to its location.
	isMixing      atomic.Bool
	mixingUpdates rate.Sometimes
}

// NewReader returns the reader of the worker that has the view layout.
func NewReader(layout *pool.Layout) *Reader {
	cache := &chunkCache{layout: layout, chunks: map[chunkID]*cachedChunk{}}
	cachedChunkMethod.Handle(layout.Mux, cache.getChunk)
	return &Reader{layout: layout, mixingUpdates: rate.Sometimes{Interval: mixingInterval}}
}

// WaitForRound returns nil once round is published.
func (r *Reader) WaitForRound(ctx context.Context, round uint64) error {
	_, err := waitMethod.Call(ctx, r.layout.Coordinator, round)
	return err
}

// IsMixing returns the latest result of Catalog.IsMixing without blocking, and keeps that current while it is called.
func (r *Reader) IsMixing() bool {
	r.mixingUpdates.Do(func() {
		go func() {
			if isMixing, err := callMember(r.layout.Context, mixingMethod, r.layout.Coordinator, pool.Empty{}); err == nil {
				r.isMixing.Store(isMixing)
			}
		}()
	})
	return r.isMixing.Load()
}

// Open fails unless the coordinator would serve the file, and the workers have or can cache all of it.
// The error does not tell those cases apart.
func (r *Reader) Open(key FileKey) (*archive.File, error) {
	found, err := r.findLocation(key)
	if err != nil {
		return nil, err
	}
	joined := joinedFile{size: found.Entry.Size}
	for index, p := range found.Parts {
		joined.parts = append(joined.parts, locatePart(key.Round, p, r.layout.Workers[found.WorkerIndexes[index]]))
	}
	file := catalogedFile{joined, r.layout, key, found.Entry.Size}
	if found.IsIDFile {
		file.ReaderAt = cachedFile{r.layout, key, found.Entry.Hash}
	}
	return r.checker.Open(file, found.Entry, func() {
		r.locations.Delete(key)
		// If the report fails, the next reader or the scrub finds the damage again.
		callMember(r.layout.Context, damageMethod, r.layout.Coordinator, key.Round)
	})
}

func (r *Reader) findLocation(key FileKey) (location, error) {
	if cached, isCached := r.locations.Load(key); isCached {
		return cached.(location), nil
	}
	found, err := callMember(r.layout.Context, locateMethod, r.layout.Coordinator, key)
	if err == nil {
		r.isMixing.Store(found.IsMixing)
		r.locations.Store(key, found)
		time.AfterFunc(locationLifetime, func() { r.locations.Delete(key) })
	}
	return found, err
}

// catalogedFile gets its chunk hashes from the coordinator's cache, so that a pool hashes a file only once.
type catalogedFile struct {
	io.ReaderAt
	layout *pool.Layout
	key    FileKey
	size   int64
}

func (catalogedFile) Close() error { return nil }

// HashChunks implements archive.StoredFile.
func (f catalogedFile) HashChunks() (size int64, hashes []byte, err error) {
	hashes, err = callMember(f.layout.Context, chunkHashesMethod, f.layout.Coordinator, f.key)
	return f.size, hashes, err
}
