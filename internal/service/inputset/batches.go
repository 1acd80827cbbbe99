package inputset

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/platform/memorylimit"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// getMaxCachedBodySize allows for a label of maxRoundSize with its copies, within a quarter
// of the memory limit. The rest of a label is read from the store.
func getMaxCachedBodySize(maxRoundSize int) int {
	return min(max(128<<20, maxRoundSize*protocol.SubmissionSize*5/4), int(getMemoryLimit()/4))
}

// Labels after the next round's are cached only while the bodies of all pending labels would take at most
// this fraction of the memory limit. All those rows together then fit the memory as one round.
const backlogCacheDivisor = 16

// backlogRowSize is the memory for the indexes and the input set of a row that waits for an earlier round.
const backlogRowSize = 300

var getMemoryLimit = sync.OnceValue(memorylimit.GetLimit)

// maxLookupCount is the number of uncached batches of a label above which a scan of the
// whole label replaces lookups.
const maxLookupCount = 256

// batchSource reads stored batches. It caches the IDs of those that arrived while
// this process ran, and their bodies up to getMaxCachedBodySize, because a lookup in
// the store costs more than all other work on a small batch.
type batchSource struct {
	records intake.Records

	mutex       sync.RWMutex
	ids, bodies map[roundrecord.Tip][]byte
	bodySize    int
	// pendingLabels has the labels after publishedRound.
	pendingLabels  map[uint64]labelSize
	publishedRound uint64
	backlogSize    int64 // As reported to package memorylimit.
}

type labelSize struct{ rowCount, bodySize int }

func newBatchSource(records intake.Records) *batchSource {
	return &batchSource{records: records, ids: map[roundrecord.Tip][]byte{}, bodies: map[roundrecord.Tip][]byte{}, pendingLabels: map[uint64]labelSize{}}
}

// addBatch reports whether it has cached the body. A body of a later label than lastCachedLabel is not in the cache.
func (s *batchSource) addBatch(job intake.IndexBatch) (isCached bool, lastCachedLabel uint64) {
	tip := roundrecord.NewTip(job.Header)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.reportBacklog()
	s.addLabelSize(tip.Label, labelSize{rowCount: job.Header.Count})
	lastCachedLabel = s.limitBacklogCache()
	isCached = s.ids[tip] == nil && tip.Label <= lastCachedLabel && s.bodySize+len(job.Body) <= getMaxCachedBodySize(job.MaxRoundSize)
	if isCached {
		s.bodies[tip] = job.Body
		s.bodySize += len(job.Body)
		s.addLabelSize(tip.Label, labelSize{bodySize: len(job.Body)})
	}
	s.ids[tip] = job.IDs
	return isCached, lastCachedLabel
}

func (s *batchSource) addLabelSize(label uint64, added labelSize) {
	if size := s.pendingLabels[label]; label > s.publishedRound {
		s.pendingLabels[label] = labelSize{size.rowCount + added.rowCount, size.bodySize + added.bodySize}
	}
}

// limitBacklogCache returns the last label whose bodies may be cached, and evicts those of later ones.
func (s *batchSource) limitBacklogCache() (lastCachedLabel uint64) {
	rowCount, laterSize := 0, 0
	for label, size := range s.pendingLabels {
		if rowCount += size.rowCount; label > s.publishedRound+1 {
			laterSize += size.bodySize
		}
	}
	if int64(rowCount)*protocol.SubmissionSize <= getMemoryLimit()/backlogCacheDivisor {
		return protocol.MaxRound
	}
	if laterSize > 0 {
		for tip := range s.bodies {
			if tip.Label > s.publishedRound+1 {
				s.evictBody(tip)
			}
		}
	}
	return s.publishedRound + 1
}

// reportBacklog takes the memory of the waiting rounds from the caches of the running one.
func (s *batchSource) reportBacklog() {
	var backlogSize int64
	for label, size := range s.pendingLabels {
		if label > s.publishedRound+1 {
			backlogSize += int64(size.rowCount*backlogRowSize + size.bodySize)
		}
	}
	memorylimit.AddBacklogSize(backlogSize - s.backlogSize)
	s.backlogSize = backlogSize
}

func (s *batchSource) evictBody(tip roundrecord.Tip) {
	s.bodySize -= len(s.bodies[tip])
	s.addLabelSize(tip.Label, labelSize{bodySize: -len(s.bodies[tip])})
	delete(s.bodies, tip)
}

// evictBatches drops the labels below publishedRound, and the bodies of published.
func (s *batchSource) evictBatches(publishedRound uint64, published []roundrecord.Tip) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.reportBacklog()
	for _, tip := range published {
		s.evictBody(tip)
	}
	maps.DeleteFunc(s.ids, func(tip roundrecord.Tip, _ []byte) bool {
		if tip.Label < publishedRound {
			s.evictBody(tip)
		}
		return tip.Label < publishedRound
	})
	s.publishedRound = max(s.publishedRound, publishedRound)
	maps.DeleteFunc(s.pendingLabels, func(label uint64, _ labelSize) bool { return label <= publishedRound })
}

func (s *batchSource) findCached(tip roundrecord.Tip) (ids, body []byte) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ids[tip], s.bodies[tip]
}

// getIDs returns the encoded IDs of the batch tip, which the caller must not modify.
func (s *batchSource) getIDs(tip roundrecord.Tip) ([]byte, error) {
	if ids, _ := s.findCached(tip); ids != nil {
		return ids, nil
	}
	return intake.ReadIDs(s.records, tip)
}

// scanFunc is intake.ScanIDs or intake.ScanBodies.
type scanFunc func(records intake.Records, label uint64, shard int, visit func(roundrecord.Tip, []byte) error) error

// scanUncached scans each label of which cache lacks more than maxLookupCount of tips, and calls
// visit concurrently with the index and the content of those. It returns the indexes of the other tips.
func (s *batchSource) scanUncached(ctx context.Context, tips []roundrecord.Tip, cache map[roundrecord.Tip][]byte, scan scanFunc, visit func(int, []byte) error) (remaining []int, err error) {
	uncachedByLabel := map[uint64][]int{}
	for index, tip := range tips {
		s.mutex.RLock()
		isCached := cache[tip] != nil
		s.mutex.RUnlock()
		if isCached {
			remaining = append(remaining, index)
		} else {
			uncachedByLabel[tip.Label] = append(uncachedByLabel[tip.Label], index)
		}
	}
	for label, indexes := range uncachedByLabel {
		if len(indexes) <= maxLookupCount {
			remaining = append(remaining, indexes...)
			continue
		}
		compareHash := func(index int, hash protocol.Hash) int { return tips[index].Hash.Compare(hash) }
		parallel.Sort(indexes, func(a, b int) int { return compareHash(a, tips[b].Hash) })
		var foundCount atomic.Int64
		err := parallel.For(ctx, intake.ShardCount, func(_, shard int) error {
			return scan(s.records, label, shard, func(tip roundrecord.Tip, content []byte) error {
				if position, isFound := slices.BinarySearchFunc(indexes, tip.Hash, compareHash); isFound {
					foundCount.Add(1)
					return visit(indexes[position], content)
				}
				return nil
			})
		})
		if err != nil {
			return nil, err
		} else if int(foundCount.Load()) != len(indexes) {
			return nil, fmt.Errorf("the store has %d of %d batches of label %d", foundCount.Load(), len(indexes), label)
		}
	}
	slices.Sort(remaining)
	return remaining, nil
}

// visitBodies calls visit concurrently with the index and the body of each of tips.
// A body that is not cached is valid only during the call.
func (s *batchSource) visitBodies(ctx context.Context, tips []roundrecord.Tip, visit func(index int, body []byte, isCached bool) error) error {
	remaining, err := s.scanUncached(ctx, tips, s.bodies, intake.ScanBodies, func(index int, body []byte) error { return visit(index, body, false) })
	if err != nil {
		return err
	}
	return parallel.For(ctx, len(remaining), func(_, position int) (err error) {
		tip := tips[remaining[position]]
		_, body := s.findCached(tip)
		isCached := body != nil
		if !isCached {
			if body, err = intake.ReadBody(s.records, tip); err != nil {
				return err
			}
		}
		return visit(remaining[position], body, isCached)
	})
}
