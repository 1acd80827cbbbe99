// Package shuffle implements the projected cascade: a chain of operators that each
// re-encrypt and permute a list of ElGamal rows, and then prove it all at once.
//
// A row is (A, B_1, ..., B_9), and K is (G, Y_1, ..., Y_9). The shuffler at position
// k turns list L_(k-1) into L_k one column at a time, by adding the pad s_i·K to
// input row i and permuting the rows. Once the last list is fixed, the chain is
// hashed to weights c_j. They project each list onto two columns,
//
//	P_k = (A, Σ c_j·B_j),  a list of plain ElGamal ciphertexts under Y_c = Σ c_j·Y_j,
//
// and each shuffler proves with package bayergroth that P_k is a shuffle of P_(k-1).
// A verifier needs the first and last list and the projections between them.
//
// Shuffling, proving and verifying run on the ranges of package partition: every range makes the same calls
// with its own Part. Readers take offsets in whole files, and results have only the caller's bytes, in file order.
//
// docs/spec-shuffle.md defines the hashes and argues integrity and privacy.
package shuffle

import (
	"fmt"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/extent"
)

// Chain identifies a complete chain of shuffles.
type Chain struct {
	NetworkID [32]byte
	Round     uint64
	InputRoot [32]byte
	RowCount  int // At least 1.
	Length    int // The number of stages, at least 1.
	// ID must bind the content hashes of all lists, above all the first and the last.
	// The caller derives it from the linked, signed stages.
	ID [32]byte
}

// Projection holds the content hashes of the two columns of a projected list. It
// is zero for the first and the last list of a chain, which Chain.ID binds.
type Projection struct{ A, B [32]byte }

// GetProofSize returns the exact size of a proof. Callers refuse a file of any other size.
func GetProofSize(rowCount int) int64 { return bayergroth.GetProofSize(rowCount) }

// LocateProof returns the bytes of a proof that belong to the range at index.
func LocateProof(ranges partition.Partition, index int) extent.Set {
	return bayergroth.LocateProof(ranges, index)
}

// checkPosition returns an error unless c has rows and a stage at position.
func (c Chain) checkPosition(position int) error {
	if c.RowCount < 1 || position < 1 || position > c.Length {
		return fmt.Errorf("shuffle: position %d is outside a chain of %d stages and %d rows", position, c.Length, c.RowCount)
	}
	return nil
}

// startHash returns a hash state that binds all of c.
func (c Chain) startHash(domain string) *fiatshamir.State {
	state := fiatshamir.New(domain)
	state.AppendBytes(c.NetworkID[:])
	state.AppendUint64(c.Round)
	state.AppendBytes(c.InputRoot[:])
	state.AppendUint64(uint64(c.RowCount), uint64(c.Length))
	state.AppendBytes(c.ID[:])
	return state
}

// projectedChain is a chain with the values that all of its proofs share.
type projectedChain struct {
	Chain
	part         partition.Part
	key          *elgamal.PublicKey
	weights      *weights
	projectedKey *group.Point // Y_c
}

func newProjectedChain(key *elgamal.PublicKey, chain Chain, part partition.Part) *projectedChain {
	weights := deriveWeights(chain)
	projectedKey := weights.projectRow(key.GetBases())[1]
	return &projectedChain{Chain: chain, part: part, key: key, weights: weights, projectedKey: projectedKey}
}

// newStatement returns the statement of the proof at position.
func (c *projectedChain) newStatement(
	step string, position, operator int, input, output Projection,
) bayergroth.Statement {
	state := c.startHash("petrel/v2/proof/shuffle")
	state.AppendUint64(uint64(position), uint64(operator))
	state.AppendBytes(batch.EncodePoints(c.key.GetBases()[1:]...), input.A[:], input.B[:], output.A[:], output.B[:])
	return bayergroth.Statement{Transcript: state, Key: c.projectedKey, Part: c.part, Step: step}
}
