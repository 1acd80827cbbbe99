package prooftest

import (
	"bytes"
	"fmt"

	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
)

// StageCheat is a cheating prover and the verdicts on it.
type StageCheat struct {
	Prover StageProver
	// Equations is the result of ListFailedStageEquations, joined by spaces.
	Equations string
	// Cause is the expected cause of the shuffle.InvalidStageError.
	Cause error
}

// ListStageCheats returns, by name, provers that change the plaintexts of a list of
// rowCount rows (at least 4). For each equation, and each column of M2 and M5, the one
// named "breaks " and that equation breaks nothing else.
func ListStageCheats(key *elgamal.PublicKey, rowCount int) map[string]StageCheat {
	cheats := map[string]StageCheat{}
	addCheat := func(name, equations string, prover StageProver) {
		prover.Key = key
		cheats[name] = StageCheat{prover, equations, bayergroth.EquationError(equations[:len("M2")])}
	}
	// The doubled row is the first of vector 0, the second of vector 0, or the first of vector 1.
	n := getVectorLength(rowCount)
	for equation, row := range map[string]int{"H1": 0, "H2": 0, "Z1": n, "Z2": n, "Z3": n, "Z4": n, "V1": 0, "V2": 1, "V3": 0, "V4": 0, "M3": 0} {
		addCheat("breaks "+equation, equation, StageProver{brokenEquation: equation, doubledRow: &row})
	}
	for equation, column := range map[string]int{"M1": 1, "M2/A": 0, "M2/B": 1, "M4": 1, "M5/A": 0, "M5/B": 1} {
		addCheat("breaks "+equation, equation, StageProver{brokenEquation: equation[:len("M2")], AlterOutput: func(list []byte) {
			cryptotest.AddToPoint(GetPoint(list, 0, column), key.GetBases()[0])
		}})
	}

	for column := 1; column < elgamal.ColumnCount; column++ {
		addCheat(fmt.Sprint("uses another randomizer in column ", column), "M2/B", StageProver{AlterOutput: func(list []byte) {
			cryptotest.AddToPoint(GetPoint(list, rowCount-1, column), key.GetBases()[column])
		}})
	}
	addCheat("replaces a row", "M2/A M2/B", StageProver{AlterOutput: func(list []byte) {
		for column := range elgamal.ColumnCount {
			clear(GetPoint(list, 1, column))
		}
	}})
	addCheat("repeats a row", "M2/A M2/B", StageProver{AlterOutput: func(list []byte) {
		for column := range elgamal.ColumnCount {
			copy(GetPoint(list, 1, column), GetPoint(list, 0, column))
		}
	}})
	addCheat("permutes one column alone", "M2/B", StageProver{AlterOutput: func(list []byte) {
		first, second := GetPoint(list, 0, 9), GetPoint(list, 1, 9)
		saved := bytes.Clone(first)
		copy(first, second)
		copy(second, saved)
	}})
	addCheat("adds opposite errors to two rows", "M2/B", StageProver{AlterOutput: func(list []byte) {
		cryptotest.AddOppositeErrors(GetPoint(list, 0, 1), GetPoint(list, rowCount-1, 1))
	}})
	addCheat("adds opposite errors to two columns", "M2/B", StageProver{AlterOutput: func(list []byte) {
		cryptotest.AddOppositeErrors(GetPoint(list, 0, 2), GetPoint(list, 0, 3))
	}})
	addCheat("adds errors that cancel if column A is folded into the projection", "M2/A M2/B", StageProver{AlterOutput: func(list []byte) {
		cryptotest.AddOppositeErrors(GetPoint(list, 0, 0), GetPoint(list, 0, 1))
		cryptotest.AddToPoint(GetPoint(list, 0, 0), key.GetBases()[0]) // Column 1 has the weight 2.
	}})
	if rowCount < vectorCount*n {
		addCheat("moves a row into the padding", "M5/A M5/B", StageProver{swapsPadding: true})
	}
	return cheats
}
