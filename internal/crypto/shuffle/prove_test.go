package shuffle_test

import (
	"bytes"
	"context"
	"errors"
	"math/big"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/crypto/shuffle"
)

func projectList(chain shuffle.Chain, list []byte) shuffle.Projection {
	return cryptotest.Must(shuffle.Project(context.Background(), chain, cryptotest.OpenColumns(list)))
}

// addKernelTag returns list with a change to row 0 that the weights of chain project to nothing.
func addKernelTag(chain shuffle.Chain, list []byte) []byte {
	weights, tagged := prooftest.DeriveProjectionWeights(chain), bytes.Clone(list)
	cryptotest.AddToPoint(prooftest.GetPoint(tagged, 0, 1), batch.MultiplyGenerator(weights[1]))
	cryptotest.AddToPoint(prooftest.GetPoint(tagged, 0, 2), batch.MultiplyGenerator(new(group.Scalar).Negate(weights[0])))
	return tagged
}

func TestTagForKnownWeightsFailsOnceTheChainBindsTheLastList(t *testing.T) {
	c := runCascade(t, drawList(5), 2)
	earlyChain, earlyStages := newChain(c.lists), c.proveStages()
	c.lists[2] = addKernelTag(earlyChain, c.lists[2])
	if slices.Equal(decryptSorted(c.lists[0]), decryptSorted(c.lists[2])) {
		t.Fatal("the tag did not change a payload")
	}
	unbound := newChainVerifier(earlyChain, cryptotest.OpenColumns(c.lists[0]), cryptotest.OpenColumns(c.lists[2]))
	if err := verifyStages(unbound, earlyStages); err != nil {
		t.Fatalf("the attack fails even with weights fixed before the last list: %v", err)
	}
	requireBlame(t, verifyStages(newVerifier(c.lists), c.proveStages()), 2, bayergroth.ErrOutputClaim)
}

func TestWeightsBindEveryFieldOfTheChain(t *testing.T) {
	for name, change := range chainChanges {
		chain := shuffle.Chain{RowCount: 1, Length: 1}
		changed := chain
		change(&changed)
		list := drawList(changed.RowCount)
		if projectList(changed, addKernelTag(changed, list)) != projectList(changed, list) {
			t.Fatal("the tag is not in the kernel of its own weights")
		}
		if projectList(changed, addKernelTag(chain, list)) == projectList(changed, list) {
			t.Errorf("a tag for a chain with another %s is invisible", name)
		}
	}
}

// TestPlainAndFastImplementationsAgree shows that production uses these same weights.
func TestEachHashedWeightHas128RandomBits(t *testing.T) {
	var changedBits [elgamal.KeyCount]big.Int
	toInteger := func(scalar *group.Scalar) *big.Int {
		encoding := scalar.Bytes()
		slices.Reverse(encoding)
		return new(big.Int).SetBytes(encoding)
	}
	reference := prooftest.DeriveProjectionWeights(shuffle.Chain{})
	for round := range uint64(40) {
		for j, weight := range prooftest.DeriveProjectionWeights(shuffle.Chain{Round: round}) {
			changedBits[j].Or(&changedBits[j], new(big.Int).Xor(toInteger(weight), toInteger(reference[j])))
		}
	}
	for j := 1; j < elgamal.KeyCount; j++ {
		if mask := changedBits[j].Text(16); mask != "1fffffffffffffffffffffffffffffffe" {
			t.Errorf("the variable bits of c_%d are %s", j+1, mask)
		}
	}
}

// A shuffler that computed its output projection from its input would publish one that
// differs from the projection of its output list in one row, and so reveal where that row went.
func TestOutputProjectionIsThatOfTheSentList(t *testing.T) {
	const rowCount = 9
	for name, disturb := range map[string]func(shuffler *shuffle.Shuffler, consumed []byte){
		"the predecessor sends one list and signs another": func(_ *shuffle.Shuffler, consumed []byte) {
			cryptotest.AddToPoint(prooftest.GetPoint(consumed, 3, 0), publicKey.GetBases()[0])
			cryptotest.AddToPoint(prooftest.GetPoint(consumed, 3, 4), publicKey.GetBases()[0])
		},
		"a pad is corrupted in memory": func(shuffler *shuffle.Shuffler, _ []byte) {
			*shuffler.GetPoint(3, 4) = *group.CompactIdentity
		},
	} {
		signed, shuffler := drawList(rowCount), newShuffler(t, newFullPool(t, rowCount), rowCount)
		// effective is the list of which the output is a correct shuffle: the output minus the true pads.
		var pads, effective group.Matrix
		getPoint := func(index int) *group.CompactPoint {
			return shuffler.GetPoint(index/elgamal.ColumnCount, index%elgamal.ColumnCount)
		}
		pads.LoadEach(rowCount, elgamal.ColumnCount, getPoint)
		pads.Double(&pads) // A shuffler stores half of each pad.
		consumed := bytes.Clone(signed)
		disturb(shuffler, consumed)
		sent := shuffleList(shuffler, consumed)
		effective.LoadEach(rowCount, elgamal.ColumnCount, getPoint)
		effective.Subtract(&effective, &pads)
		effectiveRows := make([]byte, len(signed))
		effective.Encode(effectiveRows)

		chain := newChain([][]byte{signed, signed, sent, sent})
		stage := proveStage(shuffler, sent, chain, 2)
		if stage.Output != projectList(chain, sent) {
			t.Errorf("%s: the output projection is not that of the sent list", name)
		}
		if stage.Input != projectList(chain, cryptotest.ConvertToColumns(effectiveRows)) || stage.Input == projectList(chain, signed) {
			t.Errorf("%s: the input projection was not computed backwards", name)
		}
	}
}

// Column A of the input projection is the consumed one, so the error reaches the proof and not the projection.
func TestCorruptedPadOfColumnAInvalidatesItsStage(t *testing.T) {
	const rowCount = 9
	c := runCascade(t, drawList(rowCount), 1)
	for position := 2; position <= 3; position++ {
		shuffler := newShuffler(t, newFullPool(t, rowCount), rowCount)
		if position == 2 {
			*shuffler.GetPoint(3, 0) = *group.CompactIdentity
		}
		c.shufflers, c.lists = append(c.shufflers, shuffler), append(c.lists, shuffleList(shuffler, c.lists[position-1]))
	}
	stages := c.proveStages()
	if stages[1].Output != projectList(newChain(c.lists), c.lists[2]) {
		t.Error("the output projection is not that of the sent list")
	}
	requireBlame(t, verifyStages(newVerifier(c.lists), stages), 2, nil)
}

func TestEveryProofHasFreshRandomness(t *testing.T) {
	const rowCount = 30
	c := runCascade(t, drawList(rowCount), 2)
	chain := newChain(c.lists)
	first := readProof(c.proveStages()[0], rowCount)

	errPublish := errors.New("injected publication error")
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := proveWhole(ctx, c.shufflers[0], shuffle.ProofRequest{Chain: chain, Position: 1, PublishB: func([]byte) error { return errPublish }}); !errors.Is(err, errPublish) {
		t.Errorf("Prove returned %v, expected the error of publishB", err)
	}
	cancel()
	if _, err := proveWhole(ctx, c.shufflers[0], shuffle.ProofRequest{Chain: chain, Position: 1}); !errors.Is(err, context.Canceled) {
		t.Errorf("Prove returned %v, expected context.Canceled", err)
	}

	stages := c.proveStages()
	if err := verifyStages(newVerifier(c.lists), stages); err != nil {
		t.Error(err)
	}
	// Only cZ_9 and cM_8, which are the identity, may repeat.
	if count := countSharedElements(first, readProof(stages[0], rowCount)); count != 2 {
		t.Errorf("two proofs share %d elements, expected 2", count)
	}
}

func TestPrefixOfAChainProvesForAnotherSuffix(t *testing.T) {
	c := runCascade(t, drawList(30), 3)
	abandoned := c.proveStages()
	suffix := runCascade(t, c.lists[2], 2)
	retry := cascade{lists: slices.Concat(c.lists[:2], suffix.lists), shufflers: slices.Concat(c.shufflers[:2], suffix.shufflers)}
	stages := retry.proveStages()
	// The first chain's published columns must not have been overwritten.
	if err := errors.Join(verifyStages(newVerifier(retry.lists), stages), verifyStages(newVerifier(c.lists), abandoned)); err != nil {
		t.Error(err)
	}
	stages[0] = abandoned[0]
	requireBlame(t, verifyStages(newVerifier(retry.lists), stages), 1, nil)
}

func TestOwnProjectionsReplaceTheirColumns(t *testing.T) {
	c := runCascade(t, drawList(300), 3)
	stages := c.proveStages()
	stages[1] = proveOwnStage(c.shufflers[1], c.lists[2], newChain(c.lists), 2)
	stages[0].A, stages[0].B, stages[1].A, stages[1].B = nil, nil, nil, nil
	// The points outlive a proof for another chain, and the shuffler.
	proveStage(c.shufflers[1], c.lists[2], newChain(c.lists[:3]), 2)
	c.shufflers[1].Discard()
	if err := verifyStages(newVerifier(c.lists), stages); err != nil {
		t.Error(err)
	}
}
