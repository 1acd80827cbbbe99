package api

import (
	"context"
	"fmt"
	"io"
	"sync"

	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// indexCacheCapacity holds about 1,900 rounds of 60,000 inputs, in bytes.
	indexCacheCapacity = 32 << 20
	// indexedInputsPerSecond limits the hashing that lookups in uncached rounds cause.
	indexedInputsPerSecond = 1_000_000
)

// indexCache holds the input indexes of published rounds. Only the first lookup
// in a round hashes its input IDs. One index and one proof are built at a time,
// which bounds the CPU time that lookups take from a round, and a lookup in a
// cached round never waits for an index. Both locks serve clients in round-robin order.
type indexCache struct {
	backend      Backend
	proofLock    *fairLock
	buildLock    *fairLock
	buildLimiter *rate.Limiter

	mutex    sync.Mutex
	entries  map[uint64]*indexEntry
	freeSize int
}

type indexEntry struct {
	header protocol.SignedHeader
	index  *roundrecord.InputIndex
	// source is what index reads. It is set only during a build or a proof, so
	// that a cached round holds no file descriptor.
	source struct{ io.ReaderAt }
}

// estimateSize returns the bytes of the header and the index.
func (e *indexEntry) estimateSize() int { return 2048 + e.header.InputCount/4 }

func newIndexCache(backend Backend, capacity int) *indexCache {
	return &indexCache{
		backend:      backend,
		proofLock:    newFairLock(),
		buildLock:    newFairLock(),
		buildLimiter: rate.NewLimiter(indexedInputsPerSecond, indexedInputsPerSecond),
		entries:      map[uint64]*indexEntry{},
		freeSize:     capacity,
	}
}

// proveMembership proves that id is, or is not, an input of the published round.
func (c *indexCache) proveMembership(ctx context.Context, round uint64, id protocol.SubmissionID) (proof protocol.RoundProof, isIncluded bool, err error) {
	entry, err := c.loadEntry(ctx, round)
	if err != nil {
		return proof, false, err
	}
	release, err := c.proofLock.acquire(ctx)
	if err != nil {
		return proof, false, err
	}
	defer release()
	file, err := c.backend.OpenInputIDs(round)
	if err != nil {
		return proof, false, err
	}
	defer file.Close()
	// FindLeaves checks each leaf against the input root.
	entry.source.ReaderAt = file.GetUncheckedReader()
	leaves, isIncluded, err := entry.index.FindLeaves(id)
	entry.source.ReaderAt = nil
	if err != nil {
		// The next lookup reads the file with its check, which starts a repair.
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeEntry(round)
		return proof, false, err
	}
	return protocol.RoundProof{Header: entry.header, Leaves: leaves}, isIncluded, nil
}

func (c *indexCache) loadEntry(ctx context.Context, round uint64) (*indexEntry, error) {
	if entry := c.findEntry(round); entry != nil {
		return entry, nil
	}
	release, err := c.buildLock.acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	if entry := c.findEntry(round); entry != nil {
		return entry, nil
	}
	entry, err := c.buildEntry(ctx, round)
	if err == nil {
		c.addEntry(entry)
	}
	return entry, err
}

func (c *indexCache) buildEntry(ctx context.Context, round uint64) (*indexEntry, error) {
	published, err := c.backend.GetRound(round)
	if err != nil {
		return nil, err
	}
	if c.buildLimiter.WaitN(ctx, min(published.InputCount, c.buildLimiter.Burst())) != nil {
		return nil, context.DeadlineExceeded
	}
	file, err := c.backend.OpenInputIDs(round)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	entry := &indexEntry{header: published.SignedHeader}
	entry.source.ReaderAt = file
	entry.index, err = roundrecord.NewInputIndex(&entry.source, published.InputCount)
	entry.source.ReaderAt = nil
	if err == nil && entry.index.Root() != published.InputRoot {
		err = fmt.Errorf("the input IDs of round %d do not match its input root", round)
	}
	return entry, err
}

func (c *indexCache) findEntry(round uint64) *indexEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[round]
}

// addEntry evicts random rounds, so that no order of lookups misses every time.
func (c *indexCache) addEntry(entry *indexEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.freeSize -= entry.estimateSize()
	for round := range c.entries {
		if c.freeSize >= 0 {
			break
		}
		c.removeEntry(round)
	}
	c.entries[entry.header.Round] = entry
}

// removeEntry requires c.mutex.
func (c *indexCache) removeEntry(round uint64) {
	if entry := c.entries[round]; entry != nil {
		c.freeSize += entry.estimateSize()
		delete(c.entries, round)
	}
}
