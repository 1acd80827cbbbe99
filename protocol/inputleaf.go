package protocol

import (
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

// VerifyPath checks that l is a leaf of the tree with leafCount leaves and root.
func (l InputLeaf) VerifyPath(leafCount int, root Hash) error {
	const maxPathLength = 64
	if l.Index >= 0 && len(l.Path) <= maxPathLength {
		nodes := make([][]byte, len(l.Path))
		for i := range l.Path {
			nodes[i] = l.Path[i][:]
		}
		leafHash := rfc6962.DefaultHasher.HashLeaf(l.SubmissionID.AppendTo(nil))
		if proof.VerifyInclusion(rfc6962.DefaultHasher, uint64(l.Index), uint64(leafCount), leafHash, nodes, root[:]) == nil {
			return nil
		}
	}
	return fmt.Errorf("%w for leaf %d of %d", ErrInvalidPath, l.Index, leafCount)
}
