// Package wikstrom verifies the shuffles of format 1 transcripts, which have the
// Terelius-Wikström proof in the form given by Haenni, Locher, Koenig and Dubuis.
//
// Input row j becomes output row π(j): E'_π(j) = E_j + ρ_j K, where K is
// (G, Y_1, ..., Y_9). With per-row challenges u_j, final challenge c and
// Ĉ_-1 = H, the verifier checks
//
//	(S1) s_1 G                 = T_1 + c (Σ C_j - Σ H_i)
//	(S2) s_2 G                 = T_2 + c (Ĉ_N-1 - (Π u_j) H)
//	(S3) s_3 G + Σ s'_i H_i    = T_3 + c Σ u_j C_j
//	(S4) Σ s'_i E'_i - s_4 K   = T_4 + c Σ u_j E_j    in each of the ten columns
//	(S5) ŝ_i G + s'_i Ĉ_i-1    = T̂_i + c Ĉ_i          for each row i
//
// docs/spec-format-1.md defines the proof and argues its soundness.
package wikstrom

import (
	"io"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
)

// ChunkRowCount is the number of rows that the verifier processes together: one
// chunk of the content hash.
const ChunkRowCount = elgamal.BlockRowCount

// Statement is what a proof binds, besides the public key.
type Statement struct {
	NetworkID  [32]byte
	Round      uint64
	InputRoot  [32]byte
	RowCount   int      // At least 1.
	Position   int      // In the cascade, from 1.
	Prover     int      // Roster index, from 1.
	InputHash  [32]byte // Content hash of the input list, checked by the caller.
	OutputHash [32]byte // Content hash of the output list, checked by the caller.
}

// Sizes in bytes of the parts of a proof, in their order.
const (
	commitmentSize     = group.PointSize                             // C_j, for each row.
	chainEntrySize     = 2 * group.PointSize                         // Ĉ_i and T̂_i, for each row.
	noncePointsSize    = (3 + elgamal.ColumnCount) * group.PointSize // T_1, T_2, T_3 and the columns of T_4.
	finalResponsesSize = finalResponseCount * group.ScalarSize       // s_1 to s_4.
	rowResponsesSize   = 2 * group.ScalarSize                        // ŝ_i and s'_i, for each row.

	finalResponseCount = 4
)

// layout holds the offsets of a proof's parts. The permutation commitment is at 0.
type layout struct {
	chain, noncePoints, finalResponses, rowResponses, size int64
}

func newLayout(rowCount int) (offsets layout) {
	offsets.chain = int64(rowCount) * commitmentSize
	offsets.noncePoints = offsets.chain + int64(rowCount)*chainEntrySize
	offsets.finalResponses = offsets.noncePoints + noncePointsSize
	offsets.rowResponses = offsets.finalResponses + finalResponsesSize
	offsets.size = offsets.rowResponses + int64(rowCount)*rowResponsesSize
	return offsets
}

// GetProofSize returns the exact size of a proof. Callers refuse a file of any other size.
func GetProofSize(rowCount int) int64 { return newLayout(rowCount).size }

// challenger derives the two challenges of a proof, each from the statement
// and all proof bytes that precede it.
type challenger struct {
	state  *fiatshamir.State
	proof  io.ReaderAt
	layout layout
}

func newChallenger(key *elgamal.PublicKey, statement Statement, proof io.ReaderAt) *challenger {
	state := fiatshamir.New("petrel/v1/proof/shuffle")
	state.AppendBytes(statement.NetworkID[:])
	state.AppendUint64(statement.Round)
	state.AppendBytes(statement.InputRoot[:])
	state.AppendUint64(uint64(statement.RowCount), uint64(statement.Position), uint64(statement.Prover))
	state.AppendBytes(batch.EncodePoints(key.GetBases()[1:]...), statement.InputHash[:], statement.OutputHash[:])
	return &challenger{state: state, proof: proof, layout: newLayout(statement.RowCount)}
}

func (c *challenger) appendProofRange(start, end int64) error {
	hash, err := contenthash.SumReader(io.NewSectionReader(c.proof, start, end-start), end-start)
	c.state.AppendBytes(hash[:])
	return err
}

// deriveRowSeed returns the seed of the u_j. It reads the permutation commitment.
func (c *challenger) deriveRowSeed() (fiatshamir.Seed, error) {
	err := c.appendProofRange(0, c.layout.chain)
	return c.state.DeriveSeed("rows"), err
}

// deriveChallenge returns c. It follows deriveRowSeed and reads all other points.
func (c *challenger) deriveChallenge() (*group.Scalar, error) {
	err := c.appendProofRange(c.layout.chain, c.layout.finalResponses)
	return c.state.DeriveScalar("challenge"), err
}
