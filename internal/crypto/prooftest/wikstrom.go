// Package prooftest holds provers that follow the specification line by line, with
// library operations and no batching, and that can be told to cheat. Only tests
// may import it.
package prooftest

import (
	"encoding/binary"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/format1/wikstrom"
)

// ShuffleResult is a complete shuffle of format 1.
type ShuffleResult struct {
	Statement     wikstrom.Statement
	Output, Proof []byte
}

// GetRow returns the bytes of row index of list.
func GetRow(list []byte, index int) []byte { return list[index*elgamal.RowSize:][:elgamal.RowSize] }

func deriveShuffleChallenges(key *elgamal.PublicKey, statement wikstrom.Statement, proof []byte) (rowChallenges []group.Scalar, challenge *group.Scalar) {
	hashContent := func(data []byte) []byte { hash := contenthash.Sum(data); return hash[:] }
	encodeInteger := func(value int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)) }
	count, keyPoints := statement.RowCount, key.GetPoints()
	state := fiatshamir.New("petrel/v1/proof/shuffle")
	state.AppendBytes(statement.NetworkID[:], encodeInteger(int(statement.Round)), statement.InputRoot[:],
		encodeInteger(count), encodeInteger(statement.Position), encodeInteger(statement.Prover),
		batch.EncodePoints(keyPoints[:]...), statement.InputHash[:], statement.OutputHash[:], hashContent(proof[:32*count]))
	seed := state.DeriveSeed("rows")
	state.AppendBytes(hashContent(proof[32*count : 96*count+416]))
	return seed.DeriveWeights(count), state.DeriveScalar("challenge")
}

// matrix maps (u_0, u_1) to (first u_0 + mixed u_1, second u_1), and keeps all
// other challenges. Nil is the identity, which is a permutation.
type matrix struct{ first, mixed, second *group.Scalar }

func (m *matrix) getEntry(row, column int) *group.Scalar {
	if m != nil && row < 2 && column < 2 {
		return [2][2]*group.Scalar{{m.first, m.mixed}, {batch.NewScalar(0), m.second}}[row][column]
	}
	if row == column {
		return batch.NewScalar(1)
	}
	return batch.NewScalar(0)
}

// ShuffleProver is honest, with the identity permutation, if only Key is set.
type ShuffleProver struct {
	Key       *elgamal.PublicKey
	committed *matrix // In the permutation commitment.
	applied   *matrix // To the challenges, and inversely to the rows, so that S4 holds.
	// forgesChainEnd makes the last Ĉ commit to the product that S2 expects.
	forgesChainEnd bool
	// AlterOutput changes the output list before it is hashed.
	AlterOutput func(output []byte)
	// AlterEncoding changes only the copy of the output that is hashed and returned.
	AlterEncoding func(output []byte)
	// AlterPoints changes the proof before the final challenge is derived.
	AlterPoints func(chain, noncePoints []byte)
}

func (p ShuffleProver) buildOutput(input []byte, factors []group.Scalar) []byte {
	const width = elgamal.ColumnCount
	points := cryptotest.Must(batch.DecodePoints(input))
	for i := range points {
		points[i] = addMultiple(points[i], &factors[i/width], p.Key.GetBases()[i%width])
	}
	for column := 0; column < width && p.applied != nil; column++ {
		points[column] = batch.MultiplyPoint(new(group.Scalar).Invert(p.applied.first), points[column])
		remainder := batch.SubtractPoints(points[width+column], batch.MultiplyPoint(p.applied.mixed, points[column]))
		points[width+column] = batch.MultiplyPoint(new(group.Scalar).Invert(p.applied.second), remainder)
	}
	output := batch.EncodePoints(points...)
	if p.AlterOutput != nil {
		p.AlterOutput(output)
	}
	return output
}

// Shuffle is like wikstrom.Pool.Shuffle. Its time is quadratic in the row count.
func (p ShuffleProver) Shuffle(statement wikstrom.Statement, input []byte) ShuffleResult {
	count := len(input) / elgamal.RowSize
	factors, blinds, chainBlinds := batch.DrawScalars(count), batch.DrawScalars(count), batch.DrawScalars(count)
	nonces, chainNonces, rowNonces := batch.DrawScalars(4), batch.DrawScalars(count), batch.DrawScalars(count)
	output := p.buildOutput(input, factors)
	published := slices.Clone(output)
	if p.AlterEncoding != nil {
		p.AlterEncoding(published)
	}
	statement.RowCount, statement.InputHash, statement.OutputHash = count, contenthash.Sum(input), contenthash.Sum(published)
	proof := make([]byte, 96*count+416)

	for j := range count {
		commitment := batch.MultiplyGenerator(&blinds[j])
		for i := range count {
			commitment = addMultiple(commitment, p.committed.getEntry(i, j), deriveRowGenerator(i))
		}
		copy(proof[32*j:], commitment.Bytes())
	}
	challenges, _ := deriveShuffleChallenges(p.Key, statement, proof)
	permuted, totals, product := make([]group.Scalar, count), make([]group.Scalar, 4), batch.NewScalar(1)
	for j := range count {
		for i := range count {
			addProduct(&permuted[i], p.applied.getEntry(i, j), &challenges[j])
		}
		product.Multiply(product, &challenges[j])
		totals[0].Add(&totals[0], &blinds[j])
		addProduct(&totals[2], &challenges[j], &blinds[j])
		addProduct(&totals[3], &challenges[j], &factors[j])
	}

	noncePoints := []*group.Point{batch.MultiplyGenerator(&nonces[0]), batch.MultiplyGenerator(&nonces[1]), batch.MultiplyGenerator(&nonces[2])}
	for _, base := range p.Key.GetBases() {
		noncePoints = append(noncePoints, batch.MultiplyPoint(new(group.Scalar).Negate(&nonces[3]), base))
	}
	previous := chainGenerator
	for i := range count {
		totals[1].Add(multiplyScalars(&totals[1], &permuted[i]), &chainBlinds[i])
		current := addMultiple(batch.MultiplyGenerator(&chainBlinds[i]), &permuted[i], previous)
		if p.forgesChainEnd && i == count-1 {
			current = addMultiple(batch.MultiplyGenerator(&totals[1]), product, chainGenerator)
		}
		copy(proof[32*count+64*i:], batch.EncodePoints(current, addMultiple(batch.MultiplyGenerator(&chainNonces[i]), &rowNonces[i], previous)))
		previous = current
		row := cryptotest.Must(batch.DecodePoints(GetRow(output, i)))
		for k, point := range slices.Insert(row, 0, deriveRowGenerator(i)) {
			noncePoints[2+k] = addMultiple(noncePoints[2+k], &rowNonces[i], point)
		}
	}
	copy(proof[96*count:], batch.EncodePoints(noncePoints...))
	if p.AlterPoints != nil {
		p.AlterPoints(proof[32*count:], proof[96*count:])
	}

	_, challenge := deriveShuffleChallenges(p.Key, statement, proof)
	appendResponse := func(nonce, secret *group.Scalar) {
		proof = append(proof, new(group.Scalar).Add(nonce, multiplyScalars(challenge, secret)).Bytes()...)
	}
	for k := range nonces {
		appendResponse(&nonces[k], &totals[k])
	}
	for i := range count {
		appendResponse(&chainNonces[i], &chainBlinds[i])
		appendResponse(&rowNonces[i], &permuted[i])
	}
	return ShuffleResult{Statement: statement, Output: published, Proof: proof}
}

// ListFailedEquations returns the name of each equation that does not hold.
func ListFailedEquations(key *elgamal.PublicKey, input []byte, result ShuffleResult) (failed []string) {
	count := result.Statement.RowCount
	points := cryptotest.Must(batch.DecodePoints(result.Proof[:96*count+416]))
	commitments, chain, noncePoints := points[:count], points[count:3*count], points[3*count:]
	responses := make([]group.Scalar, 4+2*count)
	if err := batch.DecodeScalars(responses, result.Proof[96*count+416:]); err != nil {
		return []string{err.Error()}
	}
	challenges, challenge := deriveShuffleChallenges(key, result.Statement, result.Proof)
	checkEquation := func(name string, left, noncePoint, right *group.Point) {
		if left.Equal(addMultiple(noncePoint, challenge, right)) != 1 {
			failed = append(failed, name)
		}
	}
	// checkSums checks first + Σ s'_i left[i*stride] = noncePoint + c Σ u_i right[i*stride].
	checkSums := func(name string, first, noncePoint *group.Point, left, right []*group.Point, stride int) {
		rightSum := batch.AddPoints()
		for i := range count {
			first = addMultiple(first, &responses[5+2*i], left[i*stride])
			rightSum = addMultiple(rightSum, &challenges[i], right[i*stride])
		}
		checkEquation(name, first, noncePoint, rightSum)
	}

	var generators []*group.Point
	productPoint, previous := chainGenerator, chainGenerator
	for i := range count {
		generators = append(generators, deriveRowGenerator(i))
		productPoint = batch.MultiplyPoint(&challenges[i], productPoint)
		checkEquation(fmt.Sprint("S5/", i), addMultiple(batch.MultiplyGenerator(&responses[4+2*i]), &responses[5+2*i], previous), chain[2*i+1], chain[2*i])
		previous = chain[2*i]
	}
	checkEquation("S1", batch.MultiplyGenerator(&responses[0]), noncePoints[0], batch.SubtractPoints(batch.AddPoints(commitments...), batch.AddPoints(generators...)))
	checkEquation("S2", batch.MultiplyGenerator(&responses[1]), noncePoints[1], batch.SubtractPoints(previous, productPoint))
	checkSums("S3", batch.MultiplyGenerator(&responses[2]), noncePoints[2], generators, commitments, 1)
	inputs, outputs := cryptotest.Must(batch.DecodePoints(input)), cryptotest.Must(batch.DecodePoints(result.Output))
	for column, base := range key.GetBases() {
		first := batch.MultiplyPoint(new(group.Scalar).Negate(&responses[3]), base)
		checkSums(fmt.Sprint("S4/", column), first, noncePoints[3+column], outputs[column:], inputs[column:], elgamal.ColumnCount)
	}
	return failed
}
