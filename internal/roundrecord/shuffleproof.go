package roundrecord

import (
	"errors"
	"io"

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/protocol"
)

// Errors of CheckProofLinks.
var (
	ErrWrongStage         = errors.New("the proof record is not for this stage of this chain")
	ErrProjectionMismatch = errors.New("the input projection is not the predecessor's output projection")
)

// Projection names the two columns of a projected list by content hash. It is
// zero for the projections of a chain's first and last lists, which are not files.
type Projection struct {
	A protocol.Hash `json:"a"`
	B protocol.Hash `json:"b"`
}

// ShuffleProof is the signed record of the proof for one stage of one chain.
type ShuffleProof struct {
	Round     uint64             `json:"round"`
	Chain     protocol.Hash      `json:"chain"` // The ID of the chain's last stage.
	Position  int                `json:"position"`
	Operator  int                `json:"operator"`
	Input     Projection         `json:"input"`
	Output    Projection         `json:"output"`
	Proof     protocol.Hash      `json:"proof"` // The content hash of the proof file.
	Signature protocol.Signature `json:"signature"`
}

// Statement returns what the operator signs.
func (p ShuffleProof) Statement() protocol.Statement {
	digest := canonical.NewEncoder("petrel/v2/shuffle-record").AppendUint64(p.Round).Append32(p.Chain).AppendInt(p.Position).AppendInt(p.Operator).
		Append32(p.Input.A).Append32(p.Input.B).Append32(p.Output.A).Append32(p.Output.B).Append32(p.Proof).Sum()
	return protocol.Statement{Type: protocol.TypeShuffleProof, Round: p.Round, Slot: uint64(p.Position), Digest: digest}
}

// Verify checks the record's fields and signature. It does not check the proof.
func (p ShuffleProof) Verify(verifier protocol.Verifier) error {
	if p.Position < 1 || p.Position > verifier.OperatorCount() {
		return canonical.NewMalformedError("proof record: position %d, expected 1 to %d", p.Position, verifier.OperatorCount())
	}
	return verifyAuthor(verifier, p.Operator, p.Statement(), p.Signature)
}

// IsForChain reports whether p names the chain stages and the operator at its
// position, and has a zero projection exactly where it touches an end of the chain.
func (p ShuffleProof) IsForChain(stages []Stage) bool {
	if p.Position < 1 || p.Position > len(stages) {
		return false
	}
	last := stages[len(stages)-1]
	return p.Round == last.Round && p.Chain == last.ID() && p.Operator == stages[p.Position-1].Operator &&
		(p.Position == 1) == (p.Input == Projection{}) && (p.Position == len(stages)) == (p.Output == Projection{})
}

// CheckProofLinks checks that proofs holds one record for each of stages, in
// order, and that each starts at the projection at which its predecessor ends.
// stages must have passed CheckChain. The caller checks each signature and proof.
func CheckProofLinks(stages []Stage, proofs []ShuffleProof) error {
	if len(proofs) != len(stages) {
		return canonical.NewMalformedError("chain: %d proof records for %d stages", len(proofs), len(stages))
	}
	for i, proof := range proofs {
		if proof.Position != i+1 || !proof.IsForChain(stages) {
			return &ChainError{i + 1, stages[i].Operator, ErrWrongStage}
		}
		if i > 0 && proof.Input != proofs[i-1].Output {
			return &ChainError{i + 1, stages[i].Operator, ErrProjectionMismatch}
		}
	}
	return nil
}

// NewStage joins p to its proof file and the columns of its output projection, which
// are not read at the last position.
func (p ShuffleProof) NewStage(proof io.ReaderAt, a, b *elgamal.Columns) shuffle.Stage {
	return shuffle.Stage{
		Position: p.Position, Operator: p.Operator, Proof: proof, A: a, B: b,
		Input:  shuffle.Projection{A: p.Input.A, B: p.Input.B},
		Output: shuffle.Projection{A: p.Output.A, B: p.Output.B},
	}
}
