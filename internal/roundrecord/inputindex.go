package roundrecord

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"sort"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

const (
	// indexFanout is the number of children of an index node. As a power of two, it aligns
	// each index node with a node of the RFC 6962 tree.
	indexFanout = 16
	// indexNodeSize covers a node's first ID and its Merkle hash.
	indexNodeSize = protocol.SubmissionIDSize + sha256.Size
)

// InputIndex answers proof requests from a round's sorted input IDs. Its nodes are a B-tree that has every
// fourth level of the Merkle tree, so a proof takes one small read and 15 hashes for each tier. It trusts
// neither reader, and is safe for concurrent use.
type InputIndex struct {
	// Nodes is the result of BuildIndexNodes for IDs.
	IDs, Nodes io.ReaderAt
	InputCount int
	Root       protocol.Hash
}

// NewInputIndex returns an index with its nodes in memory. source must stay readable while the index is in use.
func NewInputIndex(source io.ReaderAt, inputCount int) (InputIndex, error) {
	nodes, root, err := BuildIndexNodes(source, inputCount)
	return InputIndex{source, bytes.NewReader(nodes), inputCount, root}, err
}

// indexTier is the IDs, or the nodes of one height. It has count records from offset on.
type indexTier struct {
	source            io.ReaderAt
	offset            int64
	recordSize, count int
}

// listTiers returns the IDs, and then each tier of nodes up to the one that has only the root.
func (x InputIndex) listTiers() []indexTier {
	tiers := append(make([]indexTier, 0, 8), indexTier{x.IDs, 0, protocol.SubmissionIDSize, x.InputCount})
	for offset, count := int64(0), x.InputCount; count > 1 || len(tiers) == 1; offset += int64(count) * indexNodeSize {
		count = parallel.CountBlocks(count, indexFanout)
		tiers = append(tiers, indexTier{x.Nodes, offset, indexNodeSize, count})
	}
	return tiers
}

// readRecords reads the records from index start on into buffer, and returns the part that it has filled.
func (t indexTier) readRecords(buffer []byte, start, maxCount int) ([]byte, error) {
	records := buffer[:min(maxCount, t.count-start)*t.recordSize]
	if size, err := t.source.ReadAt(records, t.offset+int64(start)*int64(t.recordSize)); size < len(records) {
		return nil, fmt.Errorf("read the records of an input index from %d: %w", start, err)
	}
	return records, nil
}

// hashSiblings returns the hash of the parent of records, and appends the path of the record with index to path.
func (t indexTier) hashSiblings(records []byte, index int, path []protocol.Hash) (protocol.Hash, []protocol.Hash) {
	level := make([]protocol.Hash, 0, indexFanout)
	for ; len(records) > 0; records = records[t.recordSize:] {
		if t.recordSize == indexNodeSize {
			level = append(level, protocol.Hash(records[protocol.SubmissionIDSize:]))
		} else {
			level = append(level, hashLeaf(records[:t.recordSize]))
		}
	}
	for ; len(level) > 1; index /= 2 {
		if index^1 < len(level) {
			path = append(path, level[index^1])
		}
		level = appendParents(level[:0], level)
	}
	return level[0], path
}

// BuildIndexNodes hashes the inputCount sorted IDs in source on all cores. The nodes take 4.8 bytes for each input.
func BuildIndexNodes(source io.ReaderAt, inputCount int) (nodes []byte, root protocol.Hash, err error) {
	const parentsPerTask = 256
	if inputCount == 0 {
		return nil, EmptyRoot(), nil
	}
	tiers := InputIndex{IDs: source, InputCount: inputCount}.listTiers()
	nodes = make([]byte, tiers[len(tiers)-1].offset+indexNodeSize)
	buffers := make([][]byte, parallel.CountWorkers(parallel.CountBlocks(tiers[1].count, parentsPerTask)))
	for worker := range buffers {
		buffers[worker] = make([]byte, min(parentsPerTask*indexFanout, inputCount)*indexNodeSize)
	}
	for height := 1; height < len(tiers) && err == nil; height++ {
		children, parents := tiers[height-1], nodes[tiers[height].offset:]
		tiers[height].source = bytes.NewReader(nodes)
		err = parallel.ForBlocks(context.Background(), tiers[height].count, parentsPerTask, func(worker, start, end int) error {
			records, err := children.readRecords(buffers[worker], start*indexFanout, (end-start)*indexFanout)
			for parent := start; len(records) > 0; parent++ {
				siblings := records[:min(len(records), indexFanout*children.recordSize)]
				hash, _ := children.hashSiblings(siblings, 0, make([]protocol.Hash, 0, indexFanout))
				copy(parents[parent*indexNodeSize:], siblings[:protocol.SubmissionIDSize])
				copy(parents[parent*indexNodeSize+protocol.SubmissionIDSize:], hash[:])
				records = records[len(siblings):]
			}
			return err
		})
	}
	return nodes, protocol.Hash(nodes[len(nodes)-sha256.Size:]), err
}

// FindLeaves returns the leaves of a RoundProof for id: its own leaf if it is an input, and otherwise its
// neighbours, of which there are up to two. Damage to either reader gives an error, and no false proof.
func (x InputIndex) FindLeaves(id protocol.SubmissionID) (leaves []protocol.InputLeaf, isIncluded bool, err error) {
	if x.InputCount == 0 {
		return nil, false, nil
	}
	// This is the last leaf that is not above id, or else the first.
	leaf, err := x.readLeaf(func(tier indexTier, _, _ int, records []byte) int {
		return sort.Search(len(records)/tier.recordSize-1, func(child int) bool {
			return DecodeID(records[(child+1)*tier.recordSize:]).Compare(id) > 0
		})
	})
	leaves, order := []protocol.InputLeaf{leaf}, leaf.SubmissionID.Compare(id)
	isAdjacent := order <= 0 || leaf.Index == 0
	if nextIndex := leaf.Index + 1; err == nil && order < 0 && nextIndex < x.InputCount {
		leaf, err = x.readLeaf(func(_ indexTier, start, leavesPerRecord int, _ []byte) int {
			return nextIndex/leavesPerRecord - start
		})
		leaves, isAdjacent = append(leaves, leaf), leaf.SubmissionID.Compare(id) > 0
	}
	if err != nil {
		return nil, false, err
	} else if !isAdjacent {
		return nil, false, fmt.Errorf("%w: the input index leads to leaves that are not adjacent", protocol.ErrInvalidLookup)
	}
	return leaves, order == 0, nil
}

// readLeaf descends from the root, and checks the children of each node against its hash. selectChild
// returns an index into records, of which the first has the index start in tier.
func (x InputIndex) readLeaf(
	selectChild func(tier indexTier, start, leavesPerRecord int, records []byte) int,
) (leaf protocol.InputLeaf, err error) {
	const levelsPerTier = 4 // The binary logarithm of indexFanout.
	tiers, buffer, expectedHash := x.listTiers(), make([]byte, indexFanout*indexNodeSize), x.Root
	path := make([]protocol.Hash, levelsPerTier*(len(tiers)-1))
	pathStart := len(path)
	for height := len(tiers) - 2; height >= 0; height-- {
		tier, start := tiers[height], leaf.Index*indexFanout
		records, err := tier.readRecords(buffer, start, indexFanout)
		if err != nil {
			return leaf, err
		}
		child := selectChild(tier, start, 1<<(levelsPerTier*height), records)
		hash, tierPath := tier.hashSiblings(records, child, make([]protocol.Hash, 0, levelsPerTier))
		if hash != expectedHash {
			return leaf, fmt.Errorf("%w in tier %d of an input index, at %d", protocol.ErrInvalidPath, height, start)
		}
		pathStart -= len(tierPath)
		copy(path[pathStart:], tierPath)
		record := records[child*tier.recordSize:][:tier.recordSize]
		copy(expectedHash[:], record[protocol.SubmissionIDSize:])
		leaf = protocol.InputLeaf{Index: start + child, SubmissionID: DecodeID(record), Path: path[pathStart:]}
	}
	return leaf, nil
}
