//go:build prototype

package chainproof

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/field/fieldtest"
	"petrel.example/petrel/internal/crypto/group"
)

var (
	keys                 = cryptotest.DealKeys(9)
	publicKey            = keys.Committee.GetPublicKey()
	benchmarkRowCount    = flag.Int("rows", 60000, "row count of BenchmarkChain, a multiple of -vectors")
	benchmarkVectorCount = flag.Int("vectors", 32, "vector count of BenchmarkChain")
)

func decodeList(encodings []byte) list {
	rows := make(list, len(encodings)/group.PointSize)
	_ = batch.ForEachBlock(backgroundContext, len(rows), func(space *batch.Workspace, start, end int) error {
		_ = space.Points.Decode(encodings[start*group.PointSize:end*group.PointSize], 1)
		space.Points.Store(rows[start:end])
		return nil
	})
	return rows
}

func encodeList(rows list) []byte {
	encodings := make([]byte, len(rows)*group.PointSize)
	_ = batch.ForEachBlock(backgroundContext, len(rows), func(space *batch.Workspace, start, end int) error {
		space.Points.Load(rows[start:end], 1)
		space.Points.Encode(encodings[start*group.PointSize : end*group.PointSize])
		return nil
	})
	return encodings
}

func shuffleList(input list, p *prover) list {
	output, table := make(list, len(input)), publicKey.GetBaseTable(input.countRows())
	_ = batch.ForEachBlock(backgroundContext, input.countRows(), func(space *batch.Workspace, start, end int) error {
		space.Points.LoadEach(end-start, elgamal.ColumnCount, func(index int) *group.CompactPoint {
			return &input[p.sources[start+index/elgamal.ColumnCount]*elgamal.ColumnCount+index%elgamal.ColumnCount]
		})
		space.Operand.VarTimeMultiplyBases(table, p.randomizers[start:end])
		space.Points.Add(&space.Points, &space.Operand)
		space.Points.Store(output[start*elgamal.ColumnCount : end*elgamal.ColumnCount])
		return nil
	})
	return output
}

// addTag adds factor*G to column 3 of one row.
func addTag(rows list, row int, factor *scalar) {
	target := rows[row*elgamal.ColumnCount+3:][:1]
	var point, tag group.Matrix
	point.Load(target, 1)
	tag.SetPoints([]*group.Point{batch.MultiplyGenerator(factor)}, 1)
	point.Add(&point, &tag)
	point.Store(target)
}

type cascade struct {
	lists   []list
	provers []*prover
}

// runCascade calls modifyOutput, if set, on each list before the next stage reads it.
func runCascade(rowCount, vectorCount, stageCount int, modifyOutput func(c *cascade, position int)) *cascade {
	c := &cascade{lists: []list{decodeList(keys.EncryptList(cryptotest.DrawPayloads(rowCount)))}}
	for position := range stageCount {
		p := &prover{
			vectorCount: vectorCount,
			bases:       publicKey.GetBases(),
			sources:     rand.Perm(rowCount),
			randomizers: batch.DrawScalars(rowCount),
		}
		c.provers, c.lists = append(c.provers, p), append(c.lists, shuffleList(c.lists[position], p))
		if modifyOutput != nil {
			modifyOutput(c, position)
		}
	}
	return c
}

type measureFunc func(step string, runStep func())

func runUnmeasured(_ string, runStep func()) { runStep() }

func (c *cascade) hashEndLists() [32]byte {
	return sha256.Sum256(slices.Concat(encodeList(c.lists[0]), encodeList(c.lists[len(c.lists)-1])))
}

// proveChain calls modifyWeights, if set, on the weights that each stage sends.
func (c *cascade) proveChain(
	measureStep measureFunc,
	modifyWeights func(position int, weights []scalar),
) (*transcript, fiatshamir.Seed) {
	t := new(transcript)
	for position, p := range c.provers {
		measureStep("1-commit", p.commitToSecrets)
		measureStep("2-mask-row", func() { p.commitToMaskRow(c.lists[position+1]) })
		t.stages = append(t.stages, &p.stageProof)
	}
	seed, vectorCount := deriveChainSeed(c.hashEndLists(), t.stages), c.provers[0].vectorCount
	weights := seed.DeriveWeights(c.lists[0].countRows())
	t.challenge = commitToVectors(splitVector(weights, vectorCount), make([]scalar, vectorCount), group.ShortScalarBits)
	outputWeights := t.challenge
	for position, p := range slices.Backward(c.provers) {
		measureStep("3-permute-weights", func() { weights = p.permuteWeights(weights) })
		if modifyWeights != nil {
			modifyWeights(position, weights)
		}
		measureStep(
			"4-prove-weights",
			func() { p.commitToInputWeights(); p.proveWeights(seed, position, outputWeights) },
		)
		outputWeights = p.inputWeights
	}
	t.firstWeights = weights
	return t, seed
}

// verifyChain requires that the public check and the operator's check agree.
func (c *cascade) verifyChain(tb testing.TB, measureStep measureFunc, t *transcript) error {
	seed := deriveChainSeed(c.hashEndLists(), t.stages)
	var weightError, publicError, operatorError error
	var challenge []scalar
	var claimedSum []*group.Point
	var projection *privateProjection
	measureStep("0-intake-projection", func() { projection = newPrivateProjection(c.lists[0]) })
	measureStep("5-verify-weights", func() {
		challenge = seed.DeriveWeights(c.lists[0].countRows())
		weightError = t.verifyWeights(seed, challenge)
	})
	measureStep(
		"6-sum-last-list",
		func() { claimedSum = t.computeFirstSum(c.lists[len(c.lists)-1], challenge, publicKey.GetBases()) },
	)
	measureStep(
		"7-first-list-operator",
		func() { operatorError = projection.verifyFirstList(t.firstWeights, claimedSum) },
	)
	measureStep("8-first-list-public", func() { publicError = t.verifyFirstList(c.lists[0], claimedSum) })
	if publicError != operatorError {
		tb.Fatalf("publicError is %v, but operatorError is %v", publicError, operatorError)
	}
	return cmp.Or(weightError, publicError)
}

func TestChainVerdicts(t *testing.T) {
	const rowCount, vectorCount, stageCount, taggedRow = 64, 4, 5, 7
	addAndRemoveTag := func(c *cascade, position int) {
		if position == 0 {
			addTag(c.lists[1], taggedRow, one)
		} else if position == 2 {
			addTag(c.lists[3], slices.Index(c.provers[2].sources, slices.Index(c.provers[1].sources, taggedRow)), minusOne)
		}
	}
	for _, test := range []struct {
		name             string
		modifyOutput     func(c *cascade, position int)
		modifyWeights    func(position int, weights []scalar)
		modifyTranscript func(c *cascade, t *transcript, seed fiatshamir.Seed)
		expected         error
	}{
		{name: "honest chain"},
		{name: "tagged row", expected: errListEquation, modifyOutput: func(c *cascade, position int) {
			if position == 0 {
				addTag(c.lists[1], taggedRow, one)
			}
		}},
		{name: "tag removed from the correct row after an honest stage", expected: errListEquation, modifyOutput: func(c *cascade, position int) {
			c.provers[position].hasZeroMasks = position != 1
			addAndRemoveTag(c, position)
		}},
		{name: "control: the same tag passes if no stage has a secret mask", modifyOutput: func(c *cascade, position int) {
			c.provers[position].hasZeroMasks = true
			addAndRemoveTag(c, position)
		}},
		{name: "duplicated row", expected: errWeightProof, modifyOutput: func(c *cascade, position int) {
			if p := c.provers[position]; position == 2 {
				p.sources[0] = p.sources[1]
				c.lists[3] = shuffleList(c.lists[2], p)
			}
		}},
		{name: "swapped weights", expected: errWeightProof, modifyWeights: func(position int, weights []scalar) {
			if position == 2 {
				weights[0], weights[1] = weights[1], weights[0]
			}
		}},
		{name: "changed first weight", expected: errWeightProof, modifyTranscript: func(_ *cascade, t *transcript, _ fiatshamir.Seed) {
			t.firstWeights[5].Add(&t.firstWeights[5], one)
		}},
		{name: "mask row changed after the challenge", expected: errMaskRowHash, modifyTranscript: func(_ *cascade, t *transcript, _ fiatshamir.Seed) {
			t.stages[0].maskRow[3].Add(t.stages[0].maskRow[3], batch.MultiplyGenerator(one))
		}},
	} {
		c := runCascade(rowCount, vectorCount, stageCount, test.modifyOutput)
		proof, seed := c.proveChain(runUnmeasured, test.modifyWeights)
		if test.modifyTranscript != nil {
			test.modifyTranscript(c, proof, seed)
		}
		if err := c.verifyChain(t, runUnmeasured, proof); !errors.Is(err, test.expected) {
			t.Errorf("%s: got %v, expected %v", test.name, err, test.expected)
		}
	}
}

func TestMaskReuseRevealsPermutation(t *testing.T) {
	const rowCount = 64
	p := runCascade(rowCount, 4, 1, nil).provers[0]
	p.commitToSecrets()
	indices := make([]scalar, rowCount)
	for i := range indices {
		indices[i] = *batch.NewScalar(uint64(i))
	}
	first, second := p.permuteWeights(make([]scalar, rowCount)), p.permuteWeights(indices)
	for i, source := range p.sources {
		if new(scalar).Subtract(&second[source], &first[source]).Equal(&indices[i]) != 1 {
			t.Fatalf("the difference at input row %d is not output index %d", source, i)
		}
	}
}

// BenchmarkChain reports CPU time for one operator of nine: the mean of the provers' steps, and one verification.
func BenchmarkChain(b *testing.B) {
	const stageCount = 9
	rowCount := *benchmarkRowCount
	c := runCascade(rowCount, *benchmarkVectorCount, stageCount, nil)
	totals, counts := map[string]float64{}, map[string]float64{}
	measureStep := func(step string, runStep func()) {
		start := fieldtest.GetCPUNanoseconds(b)
		runStep()
		totals[step] += float64(fieldtest.GetCPUNanoseconds(b)-start) / 1e3 / float64(rowCount)
		counts[step]++
	}
	for b.Loop() {
		proof, _ := c.proveChain(measureStep, nil)
		for range 3 {
			if err := c.verifyChain(b, measureStep, proof); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(proof.stages[0].countBytes())/float64(rowCount), "proof-B/row")
	}
	for step, total := range totals {
		b.ReportMetric(total/counts[step], step+"-µs/row")
	}
}
