package elgamal

import (
	"context"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// blockSize is the number of encryptions that one worker creates or checks together.
const blockSize = 512

// proofGenerator is G'. Nobody knows its logarithm.
var proofGenerator = batch.HashToPoint("petrel/v1/generator/encryption")

// Proof is (rG', wG, wG', s = w + cr), where r is the randomizer of a
// ciphertext, w a nonce and c the challenge.
type Proof = [ProofSize]byte

// Encryption is a ciphertext with the proof that binds it to a round label.
type Encryption struct {
	Label      uint64
	Ciphertext Ciphertext
	Proof      Proof
}

func (e *Encryption) deriveChallenge(networkID *[32]byte) *group.Scalar {
	state := fiatshamir.New("petrel/v1/proof/encryption")
	state.AppendBytes(networkID[:])
	state.AppendUint64(e.Label)
	state.AppendBytes(e.Ciphertext[:], e.Proof[:proofPointsSize])
	return state.DeriveScalar("challenge")
}

// Encrypt encrypts each payload with fresh randomness, on all cores. The
// randomizers index tables in memory, but select no branch.
func (k *PublicKey) Encrypt(networkID [32]byte, label uint64, payloads []Payload) []Encryption {
	encryptions := make([]Encryption, len(payloads))
	table := k.selectTable(len(payloads))
	// The callback returns no error.
	_ = parallel.ForBlocks(context.Background(), len(payloads), blockSize, func(_, start, end int) error {
		encryptBlock(encryptions[start:end], table, &networkID, label, payloads[start:end])
		return nil
	})
	return encryptions
}

func encryptBlock(encryptions []Encryption, table *group.BaseTable, networkID *[32]byte, label uint64, payloads []Payload) {
	count := len(payloads)
	randomizers, nonces := batch.DrawScalars(count), batch.DrawScalars(count)
	defer clear(randomizers)
	defer clear(nonces)

	// (rG', rG, M_1 + rY_1, ...) = r(G', G, Y_1, ...) + (0, 0, M_1, ...)
	var plaintexts, padded, points group.Matrix
	embedPayloads(&plaintexts, payloads)
	points.Reset(count, 2)
	padded.JoinColumns(&points, &plaintexts)
	points.VarTimeMultiplyBases(table, randomizers)
	points.Add(&points, &padded)
	rows := make([]byte, count*(PointSize+RowSize))
	points.Encode(rows)

	// (wG', wG)
	points.VarTimeMultiplyBases(table.Slice(0, 2), nonces)
	commitments := make([]byte, count*2*PointSize)
	points.Encode(commitments)

	for i := range encryptions {
		encryption := &encryptions[i]
		row, commitment := rows[i*(PointSize+RowSize):], commitments[i*2*PointSize:]
		encryption.Label = label
		copy(encryption.Ciphertext[:], row[PointSize:])
		copy(encryption.Proof[:], row[:PointSize])
		copy(encryption.Proof[PointSize:], commitment[PointSize:2*PointSize])
		copy(encryption.Proof[2*PointSize:], commitment[:PointSize])
		// s = w + cr
		response := encryption.deriveChallenge(networkID)
		response.Multiply(response, &randomizers[i]).Add(response, &nonces[i])
		copy(encryption.Proof[proofPointsSize:], response.Bytes())
	}
}
