package prooftest

import (
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/shuffle"
)

// ListFailedStageEquations checks each equation of docs/spec-shuffle.md by itself, for the
// stage between the column-major lists input and output. It returns the names of those
// that fail, with "/A" or "/B" for a column. It panics if anything does not decode.
func ListFailedStageEquations(key *elgamal.PublicKey, chain shuffle.Chain, input, output []byte, stage ProvedStage) (failed []string) {
	s := newStageStatement(key, chain, stage.Position, stage.Operator, input, output)
	n, unread := s.n, stage.Proof
	readMessage := func(pointCount int) []*group.Point {
		message := unread[:pointCount*group.PointSize]
		unread = unread[len(message):]
		s.transcript.AppendBytes(message)
		return cryptotest.Must(batch.DecodePoints(message))
	}
	readScalars := func(count int) vector {
		return tabulate(count, func(int) *group.Scalar {
			scalar := cryptotest.Must(new(group.Scalar).SetCanonicalBytes(unread[:group.ScalarSize]))
			unread = unread[group.ScalarSize:]
			return scalar
		})
	}
	derive := s.transcript.DeriveScalar
	cA, x := readMessage(8), derive("x")
	cB, y, z := readMessage(8), derive("y"), derive("z")
	third, xH, yH := readMessage(9), derive("xH"), derive("yH")
	fourth, xZ, xV, xE := readMessage(71), derive("xZ"), derive("xV"), derive("xE")
	cP, cH := third[0], third[1:]
	cL, cR, cZ, cd, cδ, cΔ, cN, cM, diagonals := fourth[0], fourth[1], fourth[2:19], fourth[19], fourth[20], fourth[21], fourth[22], fourth[23:39], fourth[39:]
	scalars := readScalars(9)
	rL, rR, rZ, rF, rQ, rE, β, rM, τ := scalars[0], scalars[1], scalars[2], scalars[3], scalars[4], scalars[5], scalars[6], scalars[7], scalars[8]
	vL, vR, vF, vQ, vE := readScalars(n), readScalars(n), readScalars(n), readScalars(n), readScalars(n)

	record := func(name string, isEqual int) {
		if isEqual != 1 {
			failed = append(failed, name)
		}
	}
	checkOpening := func(name string, commitment *group.Point, values vector, blind *group.Scalar) {
		record(name, commitment.Equal(s.computeCommitment(append(vector{blind}, values...))))
	}
	evaluate := func(x *group.Scalar, coefficients ...[]*group.Point) *group.Point {
		points := slices.Concat(coefficients...)
		return combinePoints(listPowers(x, len(points)), points...)
	}
	identity, minusU := batch.AddPoints(), batch.MultiplyPoint(minusOne, batch.AddPoints(s.generators[1:]...))
	cF := tabulate(8, func(i int) *group.Point { return combinePoints(vector{y, one, z}, cA[i], cB[i], minusU) })

	record("H1", cH[0].Equal(cF[0]))
	record("H2", cH[7].Equal(cP))

	record("Z1", cZ[9].Equal(identity))
	checkOpening("Z2", evaluate(xZ, []*group.Point{cL}, cF[1:], []*group.Point{minusU}), vL, rL)
	right, powersH, powersZ := cR, listPowers(xH, 8), listPowers(xZ, 9)
	for i := 1; i <= 7; i++ {
		right = addMultiple(right, powersH[i], combinePoints(vector{xZ, powersZ[9-i]}, cH[i], cH[i-1]))
	}
	checkOpening("Z3", right, vR, rR)
	checkOpening("Z4", evaluate(xZ, cZ), vector{computeStarProduct(vL, vR, yH)}, rZ)

	checkOpening("V1", addMultiple(cd, xV, cP), vF, rF)
	checkOpening("V2", addMultiple(cδ, xV, cΔ), combineVectors(vector{xV, minusOne}, vQ[1:], multiplyEntries(vF[1:], vQ)), rQ)
	record("V3", vQ[0].Equal(vF[0]))
	powers, product := listPowers(x, 8*n), xV
	for row, power := range powers {
		product = multiplyScalars(product, computeInnerProduct(vector{y, one, minusOne}, vector{batch.NewScalar(uint64(row)), power, z}))
	}
	record("V4", vQ[n-1].Equal(product))

	record("M1", cM[8].Equal(identity))
	for column, name := range []string{"M2/A", "M2/B"} {
		record(name, diagonals[2*8+column].Equal(combinePoints(powers, s.input[column]...)))
	}
	checkOpening("M3", evaluate(xE, []*group.Point{cN}, cB), vE, rE)
	checkOpening("M4", evaluate(xE, cM), vector{β}, rM)
	for column, name := range []string{"M5/A", "M5/B"} {
		rows := evaluate(xE, tabulate(8, func(degree int) *group.Point { return combinePoints(vE, s.output[column][(7-degree)*n:][:n]...) }))
		expected := combinePoints(vector{one, τ, vector{zero, β}[column]}, rows, s.bases[column], s.bases[0])
		record(name, expected.Equal(evaluate(xE, tabulate(16, func(k int) *group.Point { return diagonals[2*k+column] }))))
	}
	return failed
}
