package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/time/rate"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
)

const (
	// indexCacheCapacity is in bytes. It holds the headers of 16,000 rounds, or
	// the nodes of a round of 6,000,000 inputs that a full disk has refused.
	indexCacheCapacity = 32 << 20
	// maxUnstoredInputCount is the largest round whose index, which takes under a millisecond to build, gets no file.
	maxUnstoredInputCount = 4096
	// indexedInputsPerSecond limits the hashing that lookups in rounds without an index cause.
	indexedInputsPerSecond = 1_000_000
)

// indexCache proves membership in published rounds, in parallel. It builds each large round's index
// once and has the backend store it. It builds one recent and one old index at a time, for which no lookup in another
// round waits. All locks serve clients in round-robin order.
type indexCache struct {
	backend Backend
	// oldLocks is for the rounds that may be in a bucket, which can be slow.
	recentLocks, oldLocks indexLocks
	buildLimiter          *rate.Limiter

	mutex    sync.RWMutex
	entries  map[uint64]*indexEntry
	freeSize int
}

type indexLocks struct{ proofs, build *fairLock }

func (c *indexCache) selectLocks(round uint64) indexLocks {
	if round+archive.LocalRoundCount <= c.backend.GetLatestRound() {
		return c.oldLocks
	}
	return c.recentLocks
}

// indexEntry is immutable, and holds no file descriptor.
type indexEntry struct {
	header  protocol.SignedHeader
	nodes   []byte // Nil if the backend has them, or they have not been built.
	isBuilt bool   // False if only the header has been read.
}

// estimateSize returns the bytes of the header and the nodes.
func (e *indexEntry) estimateSize() int { return 2048 + len(e.nodes) }

func newIndexCache(backend Backend, capacity int) *indexCache {
	return &indexCache{
		backend:      backend,
		recentLocks:  indexLocks{newComputeLocks(), newFairLock()},
		oldLocks:     indexLocks{newStorageLocks(), newFairLock()},
		buildLimiter: rate.NewLimiter(indexedInputsPerSecond, indexedInputsPerSecond),
		entries:      map[uint64]*indexEntry{},
		freeSize:     capacity,
	}
}

// membership says whether an ID is an input of a round.
type membership struct {
	proof      protocol.RoundProof
	isIncluded bool
}

// proveMembership proves that id is, or is not, an input of the published round.
func (c *indexCache) proveMembership(ctx context.Context, round uint64, id protocol.SubmissionID) (membership, error) {
	var entry *indexEntry
	locks := c.selectLocks(round).proofs
	result, err := runLocked(ctx, locks, func() (_ membership, err error) {
		if entry, err = c.loadEntry(round); err != nil {
			return membership{}, err
		}
		return c.readProof(entry, id)
	})
	if err == nil || entry == nil {
		return result, err
	}
	if errors.Is(err, archive.ErrUnreachable) {
		return membership{}, wire.NewProblem(wire.CodeRecovering, "round %d: %v", round, archive.ErrUnreachable)
	}
	// The index is missing or damaged, or the input IDs are.
	if entry, err = c.rebuildEntry(ctx, entry); err != nil {
		return membership{}, err
	}
	return runLocked(ctx, locks, func() (membership, error) { return c.readProof(entry, id) })
}

func (c *indexCache) readProof(entry *indexEntry, id protocol.SubmissionID) (membership, error) {
	index, err := c.openIndex(entry)
	if err != nil {
		return membership{}, err
	}
	defer index.close()
	return index.proveMembership(id)
}

// openIndex is an indexEntry with its open files.
type openIndex struct {
	roundrecord.InputIndex
	header protocol.SignedHeader
	files  []UncheckedFile
}

func (c *indexCache) openIndex(entry *indexEntry) (*openIndex, error) {
	header := entry.header
	ids, err := c.backend.OpenUncheckedInputIDs(header.Round)
	if err != nil {
		return nil, err
	}
	index := &openIndex{header: header, files: []UncheckedFile{ids}, InputIndex: roundrecord.InputIndex{
		IDs: ids, Nodes: bytes.NewReader(entry.nodes), InputCount: header.InputCount, Root: header.InputRoot,
	}}
	if entry.nodes == nil && header.InputCount > maxUnstoredInputCount {
		nodes, err := c.backend.OpenInputIndex(header.Round)
		if err != nil {
			index.close()
			return nil, err
		}
		index.Nodes, index.files = nodes, append(index.files, nodes)
	}
	return index, nil
}

func (x *openIndex) proveMembership(id protocol.SubmissionID) (membership, error) {
	leaves, isIncluded, err := x.FindLeaves(id)
	return membership{protocol.RoundProof{Header: x.header, Leaves: leaves}, isIncluded}, err
}

func (x *openIndex) close() {
	for _, file := range x.files {
		file.Close()
	}
}

func (c *indexCache) loadEntry(round uint64) (*indexEntry, error) {
	if entry := c.findEntry(round); entry != nil {
		return entry, nil
	}
	published, err := c.backend.GetRound(round)
	if err != nil {
		return nil, err
	}
	return c.addEntry(&indexEntry{header: published.SignedHeader}), nil
}

// rebuildEntry returns the successor of failed. All lookups that fail with one entry share one build.
func (c *indexCache) rebuildEntry(ctx context.Context, failed *indexEntry) (*indexEntry, error) {
	return runLocked(ctx, c.selectLocks(failed.header.Round).build, func() (*indexEntry, error) {
		header := failed.header
		if current := c.findEntry(header.Round); current != nil && current != failed && current.isBuilt {
			return current, nil
		}
		if c.buildLimiter.WaitN(ctx, min(header.InputCount, c.buildLimiter.Burst())) != nil {
			return nil, context.DeadlineExceeded
		}
		nodes, err := c.buildNodes(header.Header)
		if err != nil {
			return nil, cmp.Or(c.checkInputIDs(header.Round), fmt.Errorf("build an input index: %v", err))
		}
		if header.InputCount > maxUnstoredInputCount {
			// After a failure, as on a full disk, the cache holds the nodes.
			if err := c.backend.StoreInputIndex(header.Round, nodes); err == nil {
				nodes = nil
			}
		}
		return c.addEntry(&indexEntry{header, nodes, true}), nil
	})
}

func (c *indexCache) buildNodes(header protocol.Header) ([]byte, error) {
	ids, err := c.backend.OpenUncheckedInputIDs(header.Round)
	if err != nil {
		return nil, err
	}
	defer ids.Close()
	nodes, root, err := roundrecord.BuildIndexNodes(ids, header.InputCount)
	if err == nil && root != header.InputRoot {
		err = fmt.Errorf("the input IDs of round %d do not match its input root", header.Round)
	}
	return nodes, err
}

// checkInputIDs reads the file with the backend's check, which starts a repair if it fails.
func (c *indexCache) checkInputIDs(round uint64) error {
	file, err := c.backend.OpenInputIDs(round)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, file.Size()))
	return err
}

func (c *indexCache) findEntry(round uint64) *indexEntry {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.entries[round]
}

// addEntry returns the entry that is then cached, since only a built one replaces another.
// It evicts random rounds, so that no order of lookups misses every time.
func (c *indexCache) addEntry(entry *indexEntry) *indexEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current := c.entries[entry.header.Round]; current != nil && !entry.isBuilt {
		return current
	}
	c.removeEntry(entry.header.Round)
	c.freeSize -= entry.estimateSize()
	for round := range c.entries {
		if c.freeSize >= 0 {
			break
		}
		c.removeEntry(round)
	}
	c.entries[entry.header.Round] = entry
	return entry
}

// removeEntry requires c.mutex.
func (c *indexCache) removeEntry(round uint64) {
	if entry := c.entries[round]; entry != nil {
		c.freeSize += entry.estimateSize()
		delete(c.entries, round)
	}
}
