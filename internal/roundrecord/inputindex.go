package roundrecord

import (
	"cmp"
	"io"
	"sort"

	"petrel.example/petrel/protocol"
)

// InputIndex answers proof requests from a round's input ID file. It keeps a
// quarter of a byte for each input in memory, and is safe for concurrent use.
type InputIndex struct {
	file  recordFile
	upper *Tree
}

// NewInputIndex hashes the inputCount sorted IDs in source, which must stay
// readable while the index is in use.
func NewInputIndex(source io.ReaderAt, inputCount int) (*InputIndex, error) {
	file := recordFile{source, protocol.SubmissionIDSize, inputCount}
	upper, err := file.buildUpperTree()
	if err != nil {
		return nil, err
	}
	return &InputIndex{file, upper}, nil
}

// Root returns the input root.
func (x *InputIndex) Root() protocol.Hash { return x.upper.Root() }

// FindLeaves returns the leaves of a RoundProof for id: its own leaf if it is
// an input, and otherwise its neighbours, of which there are up to two.
func (x *InputIndex) FindLeaves(id protocol.SubmissionID) (leaves []protocol.InputLeaf, isIncluded bool, err error) {
	successor := sort.Search(x.file.recordCount, func(index int) bool {
		candidate, readErr := x.readID(index)
		err = cmp.Or(err, readErr)
		isIncluded = isIncluded || candidate == id
		return candidate.Compare(id) >= 0
	})
	if err != nil {
		return nil, false, err
	}
	first := max(successor-1, 0)
	if isIncluded {
		first = successor
	}
	for index := first; index <= successor && index < x.file.recordCount; index++ {
		leaf, err := x.readLeaf(index)
		if err != nil {
			return nil, false, err
		}
		leaves = append(leaves, leaf)
	}
	return leaves, isIncluded, nil
}

func (x *InputIndex) readID(index int) (protocol.SubmissionID, error) {
	record, err := x.file.readRecords(index, 1)
	if err != nil {
		return protocol.SubmissionID{}, err
	}
	return decodeID(record), nil
}

// readLeaf checks the leaf before it returns it, so that a file that was damaged
// after NewInputIndex yields an error and no false proof.
func (x *InputIndex) readLeaf(index int) (protocol.InputLeaf, error) {
	id, err := x.readID(index)
	if err != nil {
		return protocol.InputLeaf{}, err
	}
	subtree, err := x.file.buildSubtree(index / SubtreeSize)
	if err != nil {
		return protocol.InputLeaf{}, err
	}
	path := append(subtree.Path(index%SubtreeSize), x.upper.Path(index/SubtreeSize)...)
	leaf := protocol.InputLeaf{Index: index, SubmissionID: id, Path: path}
	return leaf, leaf.VerifyPath(x.file.recordCount, x.Root())
}
