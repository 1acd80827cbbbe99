package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
)

// ErrInvalidPath marks a Merkle path that does not lead to the expected root.
var ErrInvalidPath = errors.New("invalid Merkle path")

// InputLeaf is one input ID with its audit path in a round's input tree.
type InputLeaf struct {
	Index        int          `json:"index"`
	SubmissionID SubmissionID `json:"submission_id"`
	Path         []Hash       `json:"path"`
}

// nodeHasher is an RFC 6962 hasher with one allocation for each node instead of four.
type nodeHasher struct{ *rfc6962.Hasher }

var treeHasher = nodeHasher{rfc6962.DefaultHasher}

// HashChildren returns SHA-256(0x01 || left || right).
func (nodeHasher) HashChildren(left, right []byte) []byte {
	hash := sha256.Sum256(append(append(append(make([]byte, 0, 1+2*sha256.Size), rfc6962.RFC6962NodeHashPrefix), left...), right...))
	return hash[:]
}

// VerifyPath checks that l is a leaf of the tree with leafCount leaves and root.
func (l InputLeaf) VerifyPath(leafCount int, root Hash) error {
	const maxPathLength = 64
	if l.Index >= 0 && len(l.Path) <= maxPathLength {
		nodes := make([][]byte, len(l.Path))
		for i := range l.Path {
			nodes[i] = l.Path[i][:]
		}
		leafHash := treeHasher.HashLeaf(l.SubmissionID.AppendTo(make([]byte, 0, SubmissionIDSize)))
		if proof.VerifyInclusion(treeHasher, uint64(l.Index), uint64(leafCount), leafHash, nodes, root[:]) == nil {
			return nil
		}
	}
	return fmt.Errorf("%w for leaf %d of %d", ErrInvalidPath, l.Index, leafCount)
}
