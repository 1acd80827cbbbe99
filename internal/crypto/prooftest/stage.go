package prooftest

import (
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/shuffle"
)

// StageProver shuffles and proves one stage of a projected cascade. Its permutation
// rotates the list by one row. It is honest unless it comes from ListStageCheats, or
// one of its optional fields is set.
type StageProver struct {
	Key *elgamal.PublicKey
	// AlterOutput, if not nil, modifies the output list before anything is hashed.
	AlterOutput func(list []byte)
	// RandomizerError, if not nil, is added to τ_8.
	RandomizerError *group.Scalar

	// brokenEquation is the one equation that the prover gives up to satisfy all others.
	brokenEquation string
	// doubledRow, if not nil, is an output row whose plaintext points are doubled.
	doubledRow *int
	// swapsPadding exchanges output row 0 with the last padding row.
	swapsPadding bool
}

// ShuffledStage is the result of StageProver.Shuffle.
type ShuffledStage struct {
	// Input and Output are column-major lists.
	Input, Output []byte

	prover      StageProver
	sources     []int  // π, with padding.
	randomizers vector // By output row, with padding.
}

// ProvedStage is what a shuffler publishes for one chain.
type ProvedStage struct {
	Position, Operator int
	Input, Output      shuffle.Projection
	// ColumnA and ColumnB are the output projection. The last position does not publish them.
	ColumnA, ColumnB []byte
	Proof            []byte
}

// GetPoint returns the encoding of one point of a column-major list, in the list's memory.
func GetPoint(list []byte, row, column int) []byte {
	return list[column*(len(list)/elgamal.ColumnCount)+row*group.PointSize:][:group.PointSize]
}

func decodeColumns(list []byte) [][]*group.Point {
	return slices.Collect(slices.Chunk(cryptotest.Must(batch.DecodePoints(list)), len(list)/elgamal.RowSize))
}

// Shuffle shuffles the column-major list input.
func (p StageProver) Shuffle(input []byte) *ShuffledStage {
	rowCount := len(input) / elgamal.RowSize
	paddedCount := vectorCount * getVectorLength(rowCount)
	s := &ShuffledStage{Input: input, prover: p, sources: tabulate(paddedCount, func(row int) int { return row })}
	s.randomizers = append(drawVector(rowCount), slices.Repeat(vector{zero}, paddedCount-rowCount)...)
	for row := range rowCount {
		s.sources[row] = (row + 1) % rowCount
	}
	for j, column := range decodeColumns(input) {
		for row, source := range s.sources[:rowCount] {
			factor := one
			if p.doubledRow != nil && row == *p.doubledRow {
				factor = two
			} else if p.swapsPadding && row == 0 {
				factor = zero
			}
			s.Output = append(s.Output, combinePoints(vector{factor, s.randomizers[row]}, column[source], p.Key.GetBases()[j]).Bytes()...)
		}
	}
	if p.swapsPadding {
		s.sources[0], s.sources[paddedCount-1] = s.sources[paddedCount-1], s.sources[0]
	}
	if p.AlterOutput != nil {
		p.AlterOutput(s.Output)
	}
	return s
}

// Prove projects both lists forwards, so that the links to honest neighbours hold, and proves the stage.
func (s *ShuffledStage) Prove(chain shuffle.Chain, position, operator int) ProvedStage {
	statement := newStageStatement(s.prover.Key, chain, position, operator, s.Input, s.Output)
	stage := statement.stage
	stage.Proof = s.createProof(statement)
	return stage
}

func startChainHash(domain string, chain shuffle.Chain) *fiatshamir.State {
	state := fiatshamir.New(domain)
	state.AppendBytes(chain.NetworkID[:])
	state.AppendUint64(chain.Round)
	state.AppendBytes(chain.InputRoot[:])
	state.AppendUint64(uint64(chain.RowCount), uint64(chain.Length))
	state.AppendBytes(chain.ID[:])
	return state
}

// DeriveProjectionWeights returns c_1 to c_9.
func DeriveProjectionWeights(chain shuffle.Chain) []*group.Scalar {
	seed := startChainHash("petrel/v2/projection", chain).DeriveSeed("weights")
	weights := vector{two}
	for j := 2; j <= elgamal.KeyCount; j++ {
		weight := seed.DeriveWeight(j)
		weights = append(weights, multiplyScalars(two, &weight))
	}
	return weights
}

// stageStatement is the public input of a stage's proof.
type stageStatement struct {
	stage         ProvedStage // Without the proof.
	n             int
	bases         [2]*group.Point   // G and Y_c.
	input, output [2][]*group.Point // The columns of the projections, with padding.
	generators    []*group.Point    // H, H_0, ..., H_(n-1).
	transcript    *fiatshamir.State
}

func newStageStatement(key *elgamal.PublicKey, chain shuffle.Chain, position, operator int, input, output []byte) *stageStatement {
	weights := DeriveProjectionWeights(chain)
	s := &stageStatement{stage: ProvedStage{Position: position, Operator: operator}, n: getVectorLength(chain.RowCount)}
	s.bases = [2]*group.Point{key.GetBases()[0], combinePoints(weights, key.GetBases()[1:]...)}
	s.generators = append([]*group.Point{chainGenerator}, tabulate(s.n, deriveRowGenerator)...)

	padding := slices.Repeat([]*group.Point{batch.AddPoints()}, vectorCount*s.n-chain.RowCount)
	projectList := func(list []byte) (padded [2][]*group.Point, columnA, columnB []byte) {
		columns := decodeColumns(list)
		projected := tabulate(chain.RowCount, func(row int) *group.Point {
			return combinePoints(weights, tabulate(elgamal.KeyCount, func(j int) *group.Point { return columns[j+1][row] })...)
		})
		return [2][]*group.Point{slices.Concat(columns[0], padding), slices.Concat(projected, padding)},
			batch.EncodePoints(columns[0]...), batch.EncodePoints(projected...)
	}
	var inputA, inputB []byte
	s.input, inputA, inputB = projectList(input)
	s.output, s.stage.ColumnA, s.stage.ColumnB = projectList(output)
	if position > 1 {
		s.stage.Input = shuffle.Projection{A: contenthash.Sum(inputA), B: contenthash.Sum(inputB)}
	}
	if position < chain.Length {
		s.stage.Output = shuffle.Projection{A: contenthash.Sum(s.stage.ColumnA), B: contenthash.Sum(s.stage.ColumnB)}
	}

	s.transcript = startChainHash("petrel/v2/proof/shuffle", chain)
	s.transcript.AppendUint64(uint64(position), uint64(operator))
	s.transcript.AppendBytes(batch.EncodePoints(key.GetBases()[1:]...), s.stage.Input.A[:], s.stage.Input.B[:], s.stage.Output.A[:], s.stage.Output.B[:])
	s.transcript.AppendUint64(uint64(chain.RowCount))
	s.transcript.AppendBytes(s.bases[1].Bytes())
	return s
}
