package prooftest

import (
	"bytes"
	"fmt"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/format1/wikstrom"
)

// ShuffleCheat is a cheating prover and the verdicts on it.
type ShuffleCheat struct {
	Prover ShuffleProver
	// Equations is the result of ListFailedEquations, joined by spaces.
	Equations string
	// Cause is the expected cause of the wikstrom.InvalidStageError.
	Cause error
}

const allColumns = "S4/0 S4/1 S4/2 S4/3 S4/4 S4/5 S4/6 S4/7 S4/8 S4/9"

// ListShuffleCheats returns, by name, provers that change the plaintexts of a
// list of rowCount rows (at least 2). For each equation, and each column of S4,
// one of them breaks nothing else.
func ListShuffleCheats(key *elgamal.PublicKey, rowCount int) map[string]ShuffleCheat {
	one, two := batch.NewScalar(1), batch.NewScalar(2)
	scaling := &matrix{two, batch.NewScalar(0), new(group.Scalar).Invert(two)} // Keeps the product.
	mixing := &matrix{two, new(group.Scalar).Negate(one), one}                 // Keeps the row sums.
	newOutputCase := func(equations string, alter func(output []byte)) ShuffleCheat {
		return ShuffleCheat{ShuffleProver{Key: key, AlterOutput: alter}, equations, wikstrom.ErrReencryptionEquation}
	}
	cases := map[string]ShuffleCheat{
		"scales two rows":                 {ShuffleProver{Key: key, committed: scaling, applied: scaling}, "S1", wikstrom.ErrCommitmentEquation},
		"mixes two rows":                  {ShuffleProver{Key: key, committed: mixing, applied: mixing}, "S2", wikstrom.ErrProductEquation},
		"ignores its commitment":          {ShuffleProver{Key: key, applied: scaling}, "S3", wikstrom.ErrCommitmentEquation},
		"mixes rows and forges the chain": {ShuffleProver{Key: key, committed: mixing, applied: mixing, forgesChainEnd: true}, fmt.Sprint("S5/", rowCount-1), wikstrom.ErrChainEquation},

		"replaces a row": newOutputCase(allColumns, func(output []byte) { clear(GetRow(output, 1)) }),
		"repeats a row":  newOutputCase(allColumns, func(output []byte) { copy(GetRow(output, 1), GetRow(output, 0)) }),
		"permutes one column alone": newOutputCase("S4/9", func(output []byte) {
			first, second := GetRow(output, 0)[9*32:], GetRow(output, 1)[9*32:]
			saved := bytes.Clone(first)
			copy(first, second)
			copy(second, saved)
		}),
		"adds opposite errors to two rows": newOutputCase("S4/1", func(output []byte) {
			cryptotest.AddOppositeErrors(GetRow(output, 0)[32:], GetRow(output, rowCount-1)[32:])
		}),
		"adds opposite errors to two columns": newOutputCase("S4/1 S4/2", func(output []byte) {
			cryptotest.AddOppositeErrors(output[32:], output[64:])
		}),
	}
	for column, base := range key.GetBases() {
		cases[fmt.Sprint("uses another randomizer in column ", column)] = newOutputCase(fmt.Sprint("S4/", column), func(output []byte) {
			cryptotest.AddToPoint(GetRow(output, column%rowCount)[32*column:], base)
		})
	}
	return cases
}
