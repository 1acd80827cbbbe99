package inputrows

import (
	"maps"

	"petrel.example/petrel/internal/platform/memorylimit"
	"petrel.example/petrel/protocol"
)

const (
	// Labels after the next round's are cached only while the bodies of all pending labels would take at most
	// this fraction of the memory limit. All those rows together then fit the memory as one round.
	backlogCacheDivisor = 16
	// backlogRowSize is the memory for the indexes and the input set of a row that waits for an earlier round.
	backlogRowSize = 300
)

// cache holds a worker's chunks within its memory limit. It is not safe for concurrent use.
type cache struct {
	memoryLimit    int64
	chunks         map[protocol.Hash]chunk // By body hash.
	bodySize       int
	publishedRound uint64
	// pendingLabels has the labels after publishedRound.
	pendingLabels map[uint64]labelSize
	backlogSize   int64 // As reported to package memorylimit.
}

// labelSize counts the rows that were offered, and the bytes that are cached.
type labelSize struct{ rowCount, bodySize int }

func newCache(memoryLimit int64) *cache {
	return &cache{memoryLimit: memoryLimit, chunks: map[protocol.Hash]chunk{}, pendingLabels: map[uint64]labelSize{}}
}

// applyUpdate returns the new chunks that it has kept. It has none with a later label than lastLabel.
func (c *cache) applyUpdate(change update) (added []chunk, lastLabel uint64) {
	if change.PublishedRound > c.publishedRound {
		c.publishedRound = change.PublishedRound
		maps.DeleteFunc(c.pendingLabels, func(label uint64, _ labelSize) bool { return label <= c.publishedRound })
		c.evictLabels(func(label uint64) bool { return label < c.publishedRound })
	}
	for _, offered := range change.Chunks {
		c.addLabelSize(offered.Label, labelSize{rowCount: offered.Rows.countRows()})
	}
	lastLabel = c.limitBacklog()
	// That allows for a label of the largest size with its copies, within a quarter of the memory.
	maxBodySize := min(max(128<<20, change.MaxRoundSize*protocol.SubmissionSize*5/4), int(c.memoryLimit/4))
	for _, offered := range change.Chunks {
		size := len(offered.Rows.Body)
		_, isCached := c.chunks[offered.ID.BodyHash]
		if !isCached && c.publishedRound <= offered.Label && offered.Label <= lastLabel && c.bodySize+size <= maxBodySize {
			c.chunks[offered.ID.BodyHash], c.bodySize, added = offered, c.bodySize+size, append(added, offered)
			c.addLabelSize(offered.Label, labelSize{bodySize: size})
		}
	}
	for _, hash := range change.EvictedHashes {
		c.evictChunk(c.chunks[hash])
	}
	c.reportBacklog()
	return added, lastLabel
}

func (c *cache) addLabelSize(label uint64, added labelSize) {
	if size := c.pendingLabels[label]; label > c.publishedRound {
		c.pendingLabels[label] = labelSize{size.rowCount + added.rowCount, size.bodySize + added.bodySize}
	}
}

func (c *cache) evictChunk(evicted chunk) {
	c.bodySize -= len(evicted.Rows.Body)
	c.addLabelSize(evicted.Label, labelSize{bodySize: -len(evicted.Rows.Body)})
	delete(c.chunks, evicted.ID.BodyHash)
}

func (c *cache) evictLabels(isEvicted func(label uint64) bool) {
	for _, cached := range c.chunks {
		if isEvicted(cached.Label) {
			c.evictChunk(cached)
		}
	}
}

// measureWaitingLabels sums the labels after that of the next round.
func (c *cache) measureWaitingLabels() (total labelSize) {
	for label, size := range c.pendingLabels {
		if label > c.publishedRound+1 {
			total = labelSize{total.rowCount + size.rowCount, total.bodySize + size.bodySize}
		}
	}
	return total
}

// limitBacklog returns the last label that may be cached, and evicts later ones.
func (c *cache) limitBacklog() (lastLabel uint64) {
	waiting, nextRound := c.measureWaitingLabels(), c.publishedRound+1
	if int64(waiting.rowCount+c.pendingLabels[nextRound].rowCount)*protocol.SubmissionSize <= c.memoryLimit/backlogCacheDivisor {
		return protocol.MaxRound
	}
	if waiting.bodySize > 0 {
		c.evictLabels(func(label uint64) bool { return label > nextRound })
	}
	return nextRound
}

// reportBacklog takes the memory of the waiting rounds from the caches of the running one.
func (c *cache) reportBacklog() {
	waiting := c.measureWaitingLabels()
	backlogSize := int64(waiting.rowCount*backlogRowSize + waiting.bodySize)
	memorylimit.AddBacklogSize(backlogSize - c.backlogSize)
	c.backlogSize = backlogSize
}
