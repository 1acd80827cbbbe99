package roundrecord

import (
	"cmp"
	"errors"
	"fmt"

	"petrel.example/petrel/protocol"
)

// ErrWrongSigner marks a record that is signed by an operator other than its author.
var ErrWrongSigner = errors.New("wrong signer")

// SignedBatchHeader is a batch header with its source's signature.
type SignedBatchHeader struct {
	Header    protocol.BatchHeader `json:"header"`
	Signature protocol.Signature   `json:"signature"`
}

// Verify checks the header's fields and the source's signature.
func (s SignedBatchHeader) Verify(verifier protocol.Verifier) error {
	if err := s.Header.Validate(verifier.OperatorCount()); err != nil {
		return err
	}
	return verifyAuthor(verifier, s.Header.Source, s.Header.Statement(), s.Signature)
}

// verifyAuthor checks that signature is by author and valid for statement.
func verifyAuthor(verifier protocol.Verifier, author int, statement protocol.Statement, signature protocol.Signature) error {
	if signature.Operator != author {
		return fmt.Errorf("%w: operator %d, expected %d", ErrWrongSigner, signature.Operator, author)
	}
	return verifier.Verify(statement, signature)
}

// Tip refers to a batch and, through it, to all of its ancestors.
type Tip struct {
	Label uint64        `json:"label"`
	Hash  protocol.Hash `json:"hash"`
}

// NewTip returns the reference to the batch of h that a seal would list.
func NewTip(h protocol.BatchHeader) Tip { return Tip{h.Label, h.Hash()} }

// Compare orders tips by label and then by hash.
func (t Tip) Compare(other Tip) int {
	return cmp.Or(cmp.Compare(t.Label, other.Label), t.Hash.Compare(other.Hash))
}

// AckStatement returns what an operator signs once it holds the batch.
func (t Tip) AckStatement() protocol.Statement {
	return protocol.Statement{Type: protocol.TypeAck, Round: t.Label, Digest: t.Hash}
}

// NewReceipt returns the receipt of id, which is leaf index of tree, the tree of
// batch. The receipt shares the slice acks.
func NewReceipt(id protocol.SubmissionID, batch protocol.BatchHeader, tree *Tree, index int, acks []protocol.Signature) protocol.Receipt {
	return protocol.Receipt{Version: protocol.FormatVersion, SubmissionID: id, Round: id.Label, Batch: batch, Index: index, Path: tree.Path(index), Signatures: acks}
}
