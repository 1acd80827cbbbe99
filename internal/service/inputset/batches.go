package inputset

import (
	"context"
	"maps"
	"sync"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
)

// maxCachedBodySize holds a label of the default max_round_size. The rest of a
// larger label is read from the store.
const maxCachedBodySize = 128 << 20

// maxLookupCount is the number of uncached batches of a label above which a scan of the
// whole label replaces lookups.
const maxLookupCount = 256

// batchSource reads stored batches. It caches the IDs of those that arrived while
// this process ran, and their bodies up to maxCachedBodySize, because a lookup in
// the store costs more than all other work on a small batch.
type batchSource struct {
	records intake.Records

	mutex       sync.RWMutex
	ids, bodies map[roundrecord.Tip][]byte
	bodySize    int
}

func newBatchSource(records intake.Records) *batchSource {
	return &batchSource{records: records, ids: map[roundrecord.Tip][]byte{}, bodies: map[roundrecord.Tip][]byte{}}
}

func (s *batchSource) addBatch(job intake.IndexBatch) {
	tip := roundrecord.NewTip(job.Header)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ids[tip] == nil && s.bodySize+len(job.Body) <= maxCachedBodySize {
		s.bodies[tip] = job.Body
		s.bodySize += len(job.Body)
	}
	s.ids[tip] = job.IDs
}

// evictBatches drops the labels below firstLabel, and the bodies of published.
func (s *batchSource) evictBatches(firstLabel uint64, published []roundrecord.Tip) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	evictBody := func(tip roundrecord.Tip) {
		s.bodySize -= len(s.bodies[tip])
		delete(s.bodies, tip)
	}
	for _, tip := range published {
		evictBody(tip)
	}
	maps.DeleteFunc(s.ids, func(tip roundrecord.Tip, _ []byte) bool {
		if tip.Label < firstLabel {
			evictBody(tip)
		}
		return tip.Label < firstLabel
	})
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

// visitBodies calls visit concurrently with the body of each of tips that is stored.
func (s *batchSource) visitBodies(ctx context.Context, tips []roundrecord.Tip, visit func(roundrecord.Tip, []byte) error) error {
	bodies, isUncached, uncachedCounts := make([][]byte, len(tips)), map[roundrecord.Tip]bool{}, map[uint64]int{}
	for index, tip := range tips {
		if _, bodies[index] = s.findCached(tip); bodies[index] == nil {
			isUncached[tip] = true
			uncachedCounts[tip.Label]++
		}
	}
	for label, count := range uncachedCounts {
		if count <= maxLookupCount {
			continue
		}
		err := parallel.For(ctx, intake.ShardCount, func(_, shard int) error {
			return intake.ScanBodies(s.records, label, shard, func(tip roundrecord.Tip, body []byte) error {
				if !isUncached[tip] {
					return nil
				}
				return visit(tip, body)
			})
		})
		if err != nil {
			return err
		}
	}
	return parallel.For(ctx, len(tips), func(_, index int) (err error) {
		tip, body := tips[index], bodies[index]
		if body == nil && uncachedCounts[tip.Label] <= maxLookupCount {
			body, err = intake.ReadBody(s.records, tip)
		}
		if body == nil {
			return err
		}
		return visit(tip, body)
	})
}
