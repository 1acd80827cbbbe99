//go:build prototype

package chainproof

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"math/big"
	"math/bits"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/msm"
	"petrel.example/petrel/internal/crypto/partition"
)

var (
	errMaskRowHash  = errors.New("maskRow and salt do not match maskRowHash")
	errWeightProof  = errors.New("a weight proof is invalid")
	errListEquation = errors.New("the list equation is false")
)

// list holds elgamal.ColumnCount decoded points for each row, in row-major order.
type list []group.CompactPoint

func (l list) countRows() int { return len(l) / elgamal.ColumnCount }

func (l list) loadRows(points *group.Matrix, _ *batch.Buffer, start, end int) error {
	points.Load(l[start*elgamal.ColumnCount:end*elgamal.ColumnCount], elgamal.ColumnCount)
	return nil
}

// computePublicSum returns Σ weights[i]*row i, for public weights below 2^weightBits.
func (l list) computePublicSum(weights []scalar, weightBits int) []*group.Point {
	return cryptotest.Must(
		msm.VarTimeSumRows(
			backgroundContext,
			l.loadRows,
			[]partition.Interval{{End: l.countRows()}},
			elgamal.ColumnCount,
			weightBits,
			func(target []scalar, start int) { copy(target, weights[start:]) },
		),
	)
}

// computeSecretSum returns Σ weights[i]*row i, for single-use secret weights.
// It sums each column separately, as a hop that sends column by column would.
func (l list) computeSecretSum(weights []scalar) []*group.Point {
	return slices.Concat(
		cryptotest.Must(
			msm.VarTimeAccumulate(
				backgroundContext,
				elgamal.ColumnCount,
				l.countRows(),
				[]msm.Shape{{ColumnCount: 1, ScalarBits: group.FullScalarBits}},
				func(space *batch.Workspace, accumulators []*group.Accumulator, column, start, end int) error {
					space.Points.LoadEach(
						end-start,
						1,
						func(index int) *group.CompactPoint { return &l[(start+index)*elgamal.ColumnCount+column] },
					)
					accumulators[0].VarTimeAdd(&space.Points, weights[start:end])
					return nil
				},
			),
		)...)
}

// stageProof is everything that one shuffler publishes.
type stageProof struct {
	// These fields precede the challenge vector.
	permutation, mask commitments
	maskRowHash       [32]byte

	inputWeights            commitments
	maskRow                 []*group.Point // T
	salt                    [32]byte
	randomizer, product     scalar // τ and the common value of both products.
	outputProof, inputProof *productProof
}

func (p *stageProof) countBytes() int {
	return len(
		p.permutation,
	) + len(
		p.mask,
	) + len(
		p.inputWeights,
	) + (len(p.maskRow)+4)*32 + p.outputProof.countBytes() + p.inputProof.countBytes()
}

func (p *stageProof) hashMaskRow() [32]byte {
	return sha256.Sum256(append(batch.EncodePoints(p.maskRow...), p.salt[:]...))
}

// prover holds the secrets of one stage. Output row i is input row sources[i] plus randomizers[i]*bases.
type prover struct {
	stageProof
	vectorCount                   int
	hasZeroMasks                  bool // A colluder's choice, which lets it predict its weights.
	bases                         []*group.Point
	sources                       []int
	randomizers, sourceScalars    []scalar
	masks                         []scalar
	permutationBlinds, maskBlinds []scalar
	maskRowBlind                  scalar
	outputValues, inputValues     []scalar
}

// commitToSecrets needs the row count, but no list.
func (p *prover) commitToSecrets() {
	rowCount := len(p.sources)
	p.sourceScalars, p.masks = make([]scalar, rowCount), batch.DrawScalars(rowCount)
	if p.hasZeroMasks {
		clear(p.masks)
	}
	for i, source := range p.sources {
		p.sourceScalars[i] = *batch.NewScalar(uint64(source))
	}
	p.permutationBlinds, p.maskBlinds, p.maskRowBlind = batch.DrawScalars(
		p.vectorCount,
	), batch.DrawScalars(
		p.vectorCount,
	), batch.DrawScalar()
	p.permutation = commitToVectors(
		splitVector(p.sourceScalars, p.vectorCount),
		p.permutationBlinds,
		bits.Len(uint(rowCount)),
	)
	p.mask = commitToVectors(splitVector(p.masks, p.vectorCount), p.maskBlinds, group.FullScalarBits)
}

// commitToMaskRow computes T = Σ masks[i]*output[i] + maskRowBlind*bases, and its salted hash.
func (p *prover) commitToMaskRow(output list) {
	p.maskRow = output.computeSecretSum(p.masks)
	for column, point := range p.maskRow {
		point.Add(point, batch.MultiplyPoint(&p.maskRowBlind, p.bases[column]))
	}
	rand.Read(p.salt[:])
	p.maskRowHash = p.hashMaskRow()
}

// permuteWeights maps the weights of the output rows to masked weights of the input rows.
// A second call with the same masks would reveal sources.
func (p *prover) permuteWeights(outputWeights []scalar) []scalar {
	p.outputValues, p.inputValues = make([]scalar, len(p.sources)), make([]scalar, len(p.sources))
	for i, source := range p.sources {
		p.inputValues[source] = *p.outputValues[i].Add(&outputWeights[i], &p.masks[i])
	}
	return p.inputValues
}

// commitToInputWeights computes τ and the unblinded commitments to the result of permuteWeights.
func (p *prover) commitToInputWeights() {
	p.randomizer.Add(computeInnerProduct(p.outputValues, p.randomizers), &p.maskRowBlind)
	p.inputWeights = commitToVectors(
		splitVector(p.inputValues, p.vectorCount),
		make([]scalar, p.vectorCount),
		group.FullScalarBits,
	)
}

func startStageHash(
	seed fiatshamir.Seed,
	position int,
	proof *stageProof,
	outputWeights commitments,
) (state *fiatshamir.State, y, w *scalar) {
	state = fiatshamir.New("probe/chain/stage")
	state.AppendUint64(uint64(position))
	state.AppendBytes(seed[:], outputWeights, proof.inputWeights, proof.randomizer.Bytes())
	return state, state.DeriveScalar("y"), state.DeriveScalar("w")
}

// proveWeights proves Π (y*sources[i] + outputWeight[i] + masks[i] - w) = Π (y*r + inputWeight[r] - w).
func (p *prover) proveWeights(seed fiatshamir.Seed, position int, outputWeights commitments) {
	state, y, w := startStageHash(seed, position, &p.stageProof, outputWeights)
	outputFactors, inputFactors, offset := p.outputValues, make([]scalar, len(p.sources)), negateScalar(w)
	addMultiples(outputFactors, y, p.sourceScalars)
	p.product = *one
	for r := range inputFactors {
		outputFactors[r].Subtract(&outputFactors[r], w)
		p.product.Multiply(&p.product, inputFactors[r].Add(&p.inputValues[r], offset))
		offset.Add(offset, y)
	}
	state.AppendBytes(p.product.Bytes())
	addMultiples(p.maskBlinds, y, p.permutationBlinds)
	p.outputProof = proveProduct(state, splitVector(outputFactors, p.vectorCount), p.maskBlinds)
	p.inputProof = proveProduct(state, splitVector(inputFactors, p.vectorCount), make([]scalar, p.vectorCount))
}

// deriveChainSeed binds both end lists, through listHash, and the first message of every stage.
func deriveChainSeed(listHash [32]byte, proofs []*stageProof) fiatshamir.Seed {
	state := fiatshamir.New("probe/chain/challenge")
	state.AppendBytes(listHash[:])
	for _, proof := range proofs {
		state.AppendBytes(proof.permutation, proof.mask, proof.maskRowHash[:])
	}
	return state.DeriveSeed("weights")
}

// transcript is the chained proof of all stages.
type transcript struct {
	stages       []*stageProof
	challenge    commitments // To the weights of the last list.
	firstWeights []scalar    // Of the first list.
}

// verifyWeights checks that every stage applied its committed permutation and mask.
func (t *transcript) verifyWeights(seed fiatshamir.Seed, challenge []scalar) error {
	vectorCount := len(t.challenge) / group.PointSize
	length := len(challenge) / vectorCount
	sum, isValid := &equationSum{values: make([]scalar, length)}, true
	addOpenings := func(points commitments, values []scalar) {
		for i, vector := range splitVector(values, vectorCount) {
			weight := batch.DrawScalar()
			sum.addPoint(&weight, points.getPoint(i))
			sum.subtractOpening(&weight, vector, new(scalar))
		}
	}
	addOpenings(t.challenge, challenge)
	addOpenings(t.stages[0].inputWeights, t.firstWeights)
	for position, proof := range t.stages {
		if proof.hashMaskRow() != proof.maskRowHash {
			return errMaskRowHash
		}
		outputWeights := t.challenge
		if position+1 < len(t.stages) {
			outputWeights = t.stages[position+1].inputWeights
		}
		state, y, w := startStageHash(seed, position, proof, outputWeights)
		state.AppendBytes(proof.product.Bytes())
		isValid = addProductEquations(sum, state, proof.outputProof, &proof.product, func(coefficient *scalar, i int) {
			sum.addPoint(multiplyScalars(coefficient, y), proof.permutation.getPoint(i))
			sum.addPoint(coefficient, proof.mask.getPoint(i))
			sum.addPoint(coefficient, outputWeights.getPoint(i))
			sum.onesWeight.Subtract(&sum.onesWeight, multiplyScalars(coefficient, w))
		}) && isValid
		isValid = addProductEquations(sum, state, proof.inputProof, &proof.product, func(coefficient *scalar, i int) {
			offset := multiplyScalars(y, batch.NewScalar(uint64(i*length)))
			sum.addPoint(coefficient, proof.inputWeights.getPoint(i))
			sum.onesWeight.Add(&sum.onesWeight, multiplyScalars(coefficient, offset.Subtract(offset, w)))
			sum.indexWeight.Add(&sum.indexWeight, multiplyScalars(coefficient, y))
		}) && isValid
	}
	if !isValid || !sum.isIdentity() {
		return errWeightProof
	}
	return nil
}

// computeFirstSum returns the claimed value of Σ firstWeights[i]*L_0[i].
func (t *transcript) computeFirstSum(last list, challenge []scalar, bases []*group.Point) []*group.Point {
	row := last.computePublicSum(challenge, group.ShortScalarBits)
	var randomizer scalar
	for _, proof := range t.stages {
		randomizer.Add(&randomizer, &proof.randomizer)
		for column, point := range row {
			point.Add(point, proof.maskRow[column])
		}
	}
	for column, point := range row {
		point.Subtract(point, batch.MultiplyPoint(&randomizer, bases[column]))
	}
	return row
}

// verifyFirstList is the public verifier's check of claimedSum.
func (t *transcript) verifyFirstList(first list, claimedSum []*group.Point) error {
	if !slices.EqualFunc(
		first.computePublicSum(t.firstWeights, group.FullScalarBits),
		claimedSum,
		func(a, b *group.Point) bool { return a.Equal(b) == 1 },
	) {
		return errListEquation
	}
	return nil
}

// privateProjection holds Σ weights[j]*row[j] for each row of the first list, under one operator's secret weights.
type privateProjection struct {
	weights []*scalar
	points  []group.CompactPoint
}

// newPrivateProjection runs at intake. It is variable-time here, and must be constant-time in production.
func newPrivateProjection(first list) *privateProjection {
	p, seed := &privateProjection{points: make([]group.CompactPoint, first.countRows())}, fiatshamir.NewRandomSeed()
	var coefficients []*big.Int
	for _, weight := range seed.DeriveWeights(elgamal.ColumnCount) {
		encoding := weight.Bytes()
		slices.Reverse(encoding)
		p.weights, coefficients = append(p.weights, &weight), append(coefficients, new(big.Int).SetBytes(encoding))
	}
	_ = batch.ForEachBlock(backgroundContext, len(p.points), func(space *batch.Workspace, start, end int) error {
		_ = first.loadRows(&space.Points, nil, start, end)
		columns := space.GetMatrices(elgamal.ColumnCount)
		for j, column := range columns {
			column.SetColumns(&space.Points, j, j+1)
		}
		space.Operand.VarTimeCombine(coefficients, columns)
		space.Operand.Store(p.points[start:end])
		return nil
	})
	return p
}

// verifyFirstList checks claimedSum with a sum over one column.
func (p *privateProjection) verifyFirstList(firstWeights []scalar, claimedSum []*group.Point) error {
	sum := cryptotest.Must(
		msm.VarTimeSumColumns(
			backgroundContext,
			[]msm.ColumnReader{msm.NewMemoryReader(p.points)},
			[]partition.Interval{{End: len(p.points)}},
			group.FullScalarBits,
			func(target []scalar, start int) { copy(target, firstWeights[start:]) },
		),
	)
	if sum[0].Equal(new(group.Point).MultiScalarMult(p.weights, claimedSum)) != 1 {
		return errListEquation
	}
	return nil
}
