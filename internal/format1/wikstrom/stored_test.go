package wikstrom_test

import (
	"bytes"
	"os"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/format1/wikstrom"
)

// The prover of Petrel 0.1.0 made the stored shuffle, which is one row longer than a chunk.
// The file holds the key, three rows that repeat to form the input (the first is the
// identity), the output, and the proof.
func TestStoredShuffleOfTwoChunks(t *testing.T) {
	const rowCount = 577
	file := bytes.NewBuffer(cryptotest.Must(os.ReadFile("testdata/shuffle-577.bin")))
	keyPoints := cryptotest.Must(batch.DecodePoints(file.Next(elgamal.KeyCount * group.PointSize)))
	key := cryptotest.Must(elgamal.NewPublicKey([elgamal.KeyCount]*group.Point(keyPoints)))
	input := bytes.Repeat(file.Next(3*elgamal.RowSize), rowCount)[:rowCount*elgamal.RowSize]
	output, proof := file.Next(len(input)), file.Bytes()

	statement := newStatement(1)
	statement.RowCount, statement.InputHash, statement.OutputHash = rowCount, contenthash.Sum(input), contenthash.Sum(output)
	stage := wikstrom.Stage{Statement: statement, Output: cryptotest.OpenList(output), Proof: bytes.NewReader(proof)}
	if err := wikstrom.Verify(t.Context(), key, cryptotest.OpenList(input), stage); err != nil || int64(len(proof)) != wikstrom.GetProofSize(rowCount) {
		t.Errorf("got %v for a proof of %d bytes", err, len(proof))
	}
	proof[len(proof)-2*group.ScalarSize] ^= 1
	checkBlame(t, wikstrom.Verify(t.Context(), key, cryptotest.OpenList(input), stage), statement, wikstrom.ErrChainEquation)
}
