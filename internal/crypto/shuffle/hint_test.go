package shuffle_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/crypto/shuffle"
)

func listTerms(list []byte, isSubtracted bool) (terms []shuffle.InputTerm) {
	for row := range slices.Chunk(cryptotest.ConvertToRows(list), elgamal.RowSize) {
		terms = append(terms, shuffle.InputTerm{Key: sha256.Sum256(row), Row: row, IsSubtracted: isSubtracted})
	}
	return terms
}

// listSums has the sum of a list for each range of each partition, by the number of ranges.
type listSums map[int][]*shuffle.InputSum

// sumList also adds and subtracts rows that are not in list. The first two ranges have a term of the sum each.
func sumList(t *testing.T, list []byte) listSums {
	seed, terms, excluded := fiatshamir.NewRandomSeed(), listTerms(list, false), drawList(3)
	sums := listSums{}
	for _, rangeCount := range []int{1, 3} {
		summers := []*shuffle.InputSummer{shuffle.NewInputSummerFromSeed(seed), shuffle.NewInputSummerFromSeed(seed)}
		for i, part := range [][]shuffle.InputTerm{listTerms(excluded, false), slices.Concat(terms[1:], listTerms(excluded, true), terms[:1]), nil} {
			if err := summers[i%min(2, rangeCount)].AddTerms(t.Context(), part); err != nil {
				t.Fatal(err)
			}
		}
		for _, data := range []shuffle.InputSumData{summers[0].Export(), summers[1].Export(), {Seed: seed}}[:rangeCount] {
			sums[rangeCount] = append(sums[rangeCount], cryptotest.Must(shuffle.NewInputSum(data, func(row int) [32]byte { return terms[row].Key })))
		}
	}
	return sums
}

// testHint is a Hint for all ranges.
type testHint struct {
	Column *elgamal.Columns
	Sum    listSums
}

// proveWithHint shuffles consumed, and proves that as the only stage of a chain that starts at first.
func proveWithHint(t *testing.T, first, consumed []byte) (lists [][]byte, stage shuffle.Stage, hint []byte) {
	c := runCascade(t, consumed, 1)
	lists = [][]byte{first, c.lists[1]}
	request := shuffle.ProofRequest{Chain: newChain(lists), Position: 1, Operator: getOperator(1), PublishHint: func(column []byte) error {
		hint = bytes.Clone(column)
		return nil
	}}
	proof := cryptotest.Must(proveWhole(t.Context(), c.shufflers[0], request))
	return lists, shuffle.Stage{Position: 1, Operator: request.Operator, Proof: bytes.NewReader(proof.Data)}, hint
}

// verifyWithHint lets hint arrive in the last range after missCount calls of GetHint, and in the others at once.
func verifyWithHint(v verifier, stage shuffle.Stage, hint *testHint, missCount int) error {
	v.prepare = func(verifier *shuffle.Verifier, part partition.Part) {
		callCount := 0
		verifier.GetHint = func() *shuffle.Hint {
			if callCount++; hint == nil || callCount <= missCount && part.Index == part.CountRanges()-1 {
				return nil
			}
			return &shuffle.Hint{Column: hint.Column, Sum: hint.Sum[part.CountRanges()][part.Index]}
		}
	}
	return verifyStages(v, []shuffle.Stage{stage})
}

func TestHintReplacesNineColumnsOnce(t *testing.T) {
	const rowCount = 300
	first := drawList(rowCount)
	lists, stage, column := proveWithHint(t, first, first)
	onlyColumnA := elgamal.NewColumns(bytes.NewReader(getColumn(first, 0)), rowCount, elgamal.ColumnCount)
	for missCount := range 2 {
		hint := &testHint{Column: openColumn(column), Sum: sumList(t, first)}
		for _, isFirstUse := range []bool{true, false} {
			verifier := newChainVerifier(newChain(lists), onlyColumnA, cryptotest.OpenColumns(lists[1]))
			if err := verifyWithHint(verifier, stage, hint, missCount); (err == nil) != isFirstUse {
				t.Errorf("missCount %d, isFirstUse %t: error %v", missCount, isFirstUse, err)
			}
		}
	}
}

func TestWrongOrMissingHintRejectsNoValidStage(t *testing.T) {
	first := drawList(9)
	lists, stage, column := proveWithHint(t, first, first)
	undecodable := bytes.Clone(column)
	cryptotest.SetHighBit(undecodable)
	for name, hint := range map[string]*testHint{
		"missing":     nil,
		"wrong":       {Column: openColumn(getColumn(first, 1)), Sum: sumList(t, first)},
		"undecodable": {Column: openColumn(undecodable), Sum: sumList(t, first)},
		"short":       {Column: openColumn(column[elgamal.PointSize:]), Sum: sumList(t, first)},
		"wrong sum":   {Column: openColumn(column), Sum: sumList(t, drawList(9))},
	} {
		if err := verifyWithHint(newVerifier(lists), stage, hint, 0); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The cheater shuffles a tagged list and sends its projection as the hint, so the proof holds for the hint.
// The two tags cancel in a sum with equal weights.
func TestHintHidesNoTag(t *testing.T) {
	first, tag := drawList(9), batch.HashToPoint("tag")
	for _, taggedColumn := range []int{0, 1, 9} {
		tagged := bytes.Clone(first)
		cryptotest.AddToPoint(prooftest.GetPoint(tagged, 2, taggedColumn), tag)
		cryptotest.AddToPoint(prooftest.GetPoint(tagged, 8, taggedColumn), new(group.Point).Negate(tag))
		lists, stage, column := proveWithHint(t, first, tagged)
		for missCount := range 3 {
			err := verifyWithHint(newVerifier(lists), stage, &testHint{Column: openColumn(column), Sum: sumList(t, first)}, missCount)
			requireBlame(t, err, 1, bayergroth.ErrInputClaim)
		}
	}
}

// The cheater has learned the weights of one sum, and chooses two tags that cancel under them.
func TestLeakedWeightsPassNoOtherCheck(t *testing.T) {
	first := drawList(9)
	verifyTags := func(leaked, checking listSums) error {
		tagged := bytes.Clone(first)
		cryptotest.AddCancellingErrors(prooftest.GetPoint(tagged, 2, 1), leaked[1][0].GetWeight(2), prooftest.GetPoint(tagged, 8, 1), leaked[1][0].GetWeight(8))
		lists, stage, column := proveWithHint(t, first, tagged)
		return verifyWithHint(newVerifier(lists), stage, &testHint{Column: openColumn(column), Sum: checking}, 0)
	}
	leaked := sumList(t, first)
	weight := leaked[1][0].GetWeight(2)
	requireBlame(t, verifyTags(leaked, sumList(t, first)), 1, bayergroth.ErrInputClaim)
	if err := verifyTags(leaked, leaked); err != nil {
		t.Fatalf("error %v, expected the tags to cancel under the leaked weights", err)
	}
	requireBlame(t, verifyTags(leaked, leaked), 1, bayergroth.ErrInputClaim)
	if weight.Equal(leaked[1][0].GetWeight(2)) == 1 {
		t.Error("the seed was not wiped after its check")
	}
}
