package roundrecord

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// SubtreeSize is the number of leaves in a unit of parallel hashing. As a power
// of two, it aligns each unit with a node of the RFC 6962 tree.
const SubtreeSize = 256

// EmptyRoot returns the root of the tree without leaves.
func EmptyRoot() protocol.Hash { return sha256.Sum256(nil) }

// hashLeaf returns SHA-256(0x00 || leaf).
func hashLeaf(leaf []byte) protocol.Hash {
	return sha256.Sum256(append(make([]byte, 1, 1+protocol.PayloadSize), leaf...))
}

// hashChildren returns SHA-256(0x01 || left || right).
func hashChildren(left, right protocol.Hash) protocol.Hash {
	return append(make(canonical.Encoder, 0, 65), 1).Append32(left).Append32(right).Sum()
}

// Tree is an RFC 6962 Merkle tree that holds all of its nodes in memory.
type Tree struct {
	levels [][]protocol.Hash // From the leaf hashes to the root.
}

// appendParents appends the level above level, and may overwrite it. The last node of
// a level of odd length moves up unchanged, which gives the same tree as the recursive definition.
func appendParents(parents, level []protocol.Hash) []protocol.Hash {
	for i := range len(level) / 2 {
		parents = append(parents, hashChildren(level[2*i], level[2*i+1]))
	}
	return append(parents, level[len(level)&^1:]...)
}

// newTree builds a tree bottom-up.
func newTree(level []protocol.Hash) *Tree {
	tree := &Tree{levels: [][]protocol.Hash{level}}
	for len(level) > 1 {
		level = appendParents(make([]protocol.Hash, 0, (len(level)+1)/2), level)
		tree.levels = append(tree.levels, level)
	}
	return tree
}

func newRecordTree(records []byte, recordSize int) *Tree {
	leafHashes := make([]protocol.Hash, 0, len(records)/recordSize)
	for record := range slices.Chunk(records, recordSize) {
		leafHashes = append(leafHashes, hashLeaf(record))
	}
	return newTree(leafHashes)
}

// NewIDTree returns the tree of a batch's IDs, from which receipts take their paths.
func NewIDTree(ids []protocol.SubmissionID) *Tree {
	return newRecordTree(EncodeIDs(ids), protocol.SubmissionIDSize)
}

// Root returns the root hash.
func (t *Tree) Root() protocol.Hash {
	if top := t.levels[len(t.levels)-1]; len(top) == 1 {
		return top[0]
	}
	return EmptyRoot()
}

// Path returns the audit path of the leaf at index, from the leaf upwards.
func (t *Tree) Path(index int) []protocol.Hash {
	path := make([]protocol.Hash, 0, len(t.levels))
	for _, level := range t.levels {
		if sibling := index ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		index /= 2
	}
	return path
}

// recordFile is a sequence of fixed-size records, each one leaf of a tree.
type recordFile struct {
	source      io.ReaderAt
	recordSize  int
	recordCount int
}

// readRecords returns up to count records from index start.
func (f recordFile) readRecords(start, count int) ([]byte, error) {
	records := make([]byte, min(count, f.recordCount-start)*f.recordSize)
	if size, err := f.source.ReadAt(records, int64(start)*int64(f.recordSize)); size < len(records) {
		return nil, fmt.Errorf("read records from index %d: %w", start, err)
	}
	return records, nil
}

func (f recordFile) buildSubtree(subtreeIndex int) (*Tree, error) {
	records, err := f.readRecords(subtreeIndex*SubtreeSize, SubtreeSize)
	if err != nil {
		return nil, err
	}
	return newRecordTree(records, f.recordSize), nil
}

// buildUpperTree hashes the subtrees on all cores, and returns the tree above their roots.
func (f recordFile) buildUpperTree() (*Tree, error) {
	roots := make([]protocol.Hash, parallel.CountBlocks(f.recordCount, SubtreeSize))
	err := parallel.For(context.Background(), len(roots), func(_, subtreeIndex int) error {
		subtree, err := f.buildSubtree(subtreeIndex)
		if err == nil {
			roots[subtreeIndex] = subtree.Root()
		}
		return err
	})
	return newTree(roots), err
}

// ReadRoot returns the Merkle root of the first recordCount records in source,
// with recordSize SubmissionIDSize for input IDs or PayloadSize for outputs. It
// uses all cores and little memory.
func ReadRoot(source io.ReaderAt, recordSize, recordCount int) (protocol.Hash, error) {
	tree, err := recordFile{source, recordSize, recordCount}.buildUpperTree()
	return tree.Root(), err
}

// hashSubtrees returns the concatenated roots of the subtrees over leafCount leaves. It uses all cores and keeps no subtree.
func hashSubtrees(leafCount int, getLeafHash func(index int) protocol.Hash) []byte {
	roots := make([]byte, parallel.CountBlocks(leafCount, SubtreeSize)*sha256.Size)
	// Neither the context nor the callback can fail.
	_ = parallel.ForBlocks(context.Background(), leafCount, SubtreeSize, func(_, start, end int) error {
		level := make([]protocol.Hash, 0, SubtreeSize)
		for index := start; index < end; index++ {
			level = append(level, getLeafHash(index))
		}
		for len(level) > 1 {
			level = appendParents(level[:0], level)
		}
		copy(roots[start/SubtreeSize*sha256.Size:], level[0][:])
		return nil
	})
	return roots
}

// HashSubtrees returns the concatenated subtree roots of recordCount records, of which the first starts a subtree.
func HashSubtrees(recordCount int, getRecord func(index int) []byte) []byte {
	return hashSubtrees(recordCount, func(index int) protocol.Hash { return hashLeaf(getRecord(index)) })
}

// CombineSubtrees returns the root of the tree whose subtrees have the concatenated roots.
func CombineSubtrees(roots []byte) protocol.Hash {
	level := make([]protocol.Hash, 0, len(roots)/sha256.Size)
	for root := range slices.Chunk(roots, sha256.Size) {
		level = append(level, protocol.Hash(root))
	}
	return newTree(level).Root()
}

// ComputeRoot is ReadRoot for records in memory.
func ComputeRoot(records []byte, recordSize int) protocol.Hash {
	return CombineSubtrees(HashSubtrees(len(records)/recordSize, func(index int) []byte { return records[index*recordSize:][:recordSize] }))
}

// ComputeIDRoot returns the Merkle root of ids: an input root or a batch's root.
func ComputeIDRoot(ids []protocol.SubmissionID) protocol.Hash {
	return CombineSubtrees(hashSubtrees(len(ids), func(index int) protocol.Hash {
		return hashLeaf(ids[index].AppendTo(make([]byte, 0, protocol.SubmissionIDSize)))
	}))
}
