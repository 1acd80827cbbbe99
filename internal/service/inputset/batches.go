package inputset

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/protocol"
)

// maxLookupCount is the number of uncached batches of a label above which a scan of the
// whole label replaces lookups.
const maxLookupCount = 256

// batchSource reads stored batches. It caches the IDs of those that arrived while this
// process ran, because a lookup in the store costs more than all other work on a small batch.
type batchSource struct {
	records intake.Records
	bodies  *batchstore.Locator

	mutex sync.RWMutex
	ids   map[roundrecord.Tip][]byte
}

func newBatchSource(records intake.Records, bodies *batchstore.Locator) *batchSource {
	return &batchSource{records: records, bodies: bodies, ids: map[roundrecord.Tip][]byte{}}
}

func (s *batchSource) addIDs(tip roundrecord.Tip, ids []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ids[tip] = ids
}

func (s *batchSource) evictLabelsBelow(firstLabel uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.ids, func(tip roundrecord.Tip, _ []byte) bool { return tip.Label < firstLabel })
}

// listCachedTips returns the batches from firstLabel on, with the earlier labels first.
func (s *batchSource) listCachedTips(firstLabel uint64) []roundrecord.Tip {
	s.mutex.RLock()
	tips := slices.Collect(maps.Keys(s.ids))
	s.mutex.RUnlock()
	slices.SortFunc(tips, roundrecord.Tip.Compare)
	return slices.DeleteFunc(tips, func(tip roundrecord.Tip) bool { return tip.Label < firstLabel })
}

func (s *batchSource) hasIDs(tip roundrecord.Tip) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ids[tip] != nil
}

// getIDs returns the encoded IDs of the batch tip, which the caller must not modify.
func (s *batchSource) getIDs(tip roundrecord.Tip) ([]byte, error) {
	s.mutex.RLock()
	ids := s.ids[tip]
	s.mutex.RUnlock()
	if ids != nil {
		return ids, nil
	}
	return intake.ReadIDs(s.records, tip)
}

// scanFunc is intake.ScanIDs or intake.ScanBodies.
type scanFunc func(records intake.Records, label uint64, shard int, visit func(roundrecord.Tip, []byte) error) error

// scanUncached scans each label of which isCached excludes more than maxLookupCount of tips, and calls
// visit concurrently with the index and the content of those. It returns the indexes of the other tips.
func (s *batchSource) scanUncached(ctx context.Context, tips []roundrecord.Tip, isCached func(roundrecord.Tip) bool, scan scanFunc, visit func(int, []byte) error) (remaining []int, err error) {
	uncachedByLabel := map[uint64][]int{}
	for index, tip := range tips {
		if isCached(tip) {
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

// visitBodies calls visit concurrently with the index and the body of each of tips. A body is valid only during the call.
func (s *batchSource) visitBodies(ctx context.Context, tips []roundrecord.Tip, visit func(index int, body []byte) error) error {
	remaining, err := s.scanUncached(ctx, tips, s.bodies.IsOnWorkers, intake.ScanBodies, visit)
	if err != nil {
		return err
	}
	return parallel.For(ctx, len(remaining), func(_, position int) error {
		body, err := s.bodies.ReadBody(ctx, tips[remaining[position]])
		if err != nil {
			return err
		}
		return visit(remaining[position], body)
	})
}
