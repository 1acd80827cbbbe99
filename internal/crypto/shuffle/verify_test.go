package shuffle_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/crypto/shuffle"
)

// Offsets in a proof, from docs/spec-shuffle.md.
const scalarsOffset, randomizerOffset = 96 * 32, 104 * 32

var honestProver = prooftest.StageProver{Key: publicKey}

// plainCascade is a chain of provers from package prooftest.
type plainCascade struct {
	lists  [][]byte
	proved []prooftest.ProvedStage
}

func runPlainCascade(rowCount int, provers ...prooftest.StageProver) plainCascade {
	c := plainCascade{lists: [][]byte{drawList(rowCount)}}
	var shuffled []*prooftest.ShuffledStage
	for k, prover := range provers {
		shuffled = append(shuffled, prover.Shuffle(c.lists[k]))
		c.lists = append(c.lists, shuffled[k].Output)
	}
	for k, stage := range shuffled {
		c.proved = append(c.proved, stage.Prove(newChain(c.lists), k+1, getOperator(k+1)))
	}
	return c
}

func openStage(s prooftest.ProvedStage) shuffle.Stage {
	return shuffle.Stage{Position: s.Position, Operator: s.Operator, Input: s.Input, Output: s.Output,
		A: openColumn(s.ColumnA), B: openColumn(s.ColumnB), Proof: bytes.NewReader(s.Proof)}
}

func (c plainCascade) openStages() (stages []shuffle.Stage) {
	for _, stage := range c.proved {
		stages = append(stages, openStage(stage))
	}
	return stages
}

func (c plainCascade) verifyChain() error { return verifyStages(newVerifier(c.lists), c.openStages()) }

func verifyAlone(v verifier, stages []shuffle.Stage, position int) error {
	var predecessor shuffle.Stage
	if position > 1 {
		predecessor = stages[position-2]
	}
	return v.runChecks(func(ctx context.Context, verifier *shuffle.Verifier, _ partition.Part) error {
		return verifier.VerifyStage(ctx, stages[position-1], predecessor.A, predecessor.B)
	})
}

// requireBlame checks that err names the stage at position and, unless cause is nil, that cause.
func requireBlame(t *testing.T, err error, position int, cause error) {
	t.Helper()
	invalid, ok := errors.AsType[*shuffle.InvalidStageError](err)
	if !ok || invalid.Position != position || invalid.Operator != getOperator(position) || (cause != nil && !errors.Is(err, cause)) {
		t.Errorf("error is %v, expected an invalid stage %d with cause %v", err, position, cause)
	}
}

// requireNoBlame checks that err is an error that names no stage and, unless cause is nil, wraps cause.
func requireNoBlame(t *testing.T, err, cause error) {
	t.Helper()
	if _, isBlame := errors.AsType[*shuffle.InvalidStageError](err); isBlame || err == nil || (cause != nil && !errors.Is(err, cause)) {
		t.Errorf("error is %v, expected one that blames nobody, with cause %v", err, cause)
	}
}

func addToScalar(data []byte, offset *group.Scalar) {
	scalar := cryptotest.Must(new(group.Scalar).SetCanonicalBytes(data[:group.ScalarSize]))
	copy(data, scalar.Add(scalar, offset).Bytes())
}

func readProof(stage shuffle.Stage, rowCount int) []byte {
	return cryptotest.Must(io.ReadAll(io.NewSectionReader(stage.Proof, 0, shuffle.GetProofSize(rowCount)+1)))
}

func TestEachEquationCatchesItsCheatingProver(t *testing.T) {
	const rowCount = 11
	for name, cheat := range prooftest.ListStageCheats(publicKey, rowCount) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for position := 1; position <= 3; position++ {
				c := runPlainCascade(rowCount, slices.Insert([]prooftest.StageProver{honestProver, honestProver}, position-1, cheat.Prover)...)
				input, output := c.lists[position-1], c.lists[position]
				if slices.Equal(decryptSorted(input), decryptSorted(output)) {
					t.Error("the prover did not change the payloads")
				}
				failed := prooftest.ListFailedStageEquations(publicKey, newChain(c.lists), input, output, c.proved[position-1])
				if strings.Join(failed, " ") != cheat.Equations {
					t.Errorf("failed equations are %v, expected %s", failed, cheat.Equations)
				}
				requireBlame(t, c.verifyChain(), position, cheat.Cause)
				for other := 1; other <= 3; other++ {
					if err := verifyAlone(newVerifier(c.lists), c.openStages(), other); other == position {
						requireBlame(t, err, position, cheat.Cause)
					} else if err != nil {
						t.Errorf("honest stage %d alone: %v", other, err)
					}
				}
			}
		})
	}
}

func TestPlainAndFastImplementationsAgree(t *testing.T) {
	// 1,100 rows make the vectors longer than one range of the scalar arithmetic.
	for rowCount, length := range map[int]int{1: 3, 24: 3, 29: 3, 1100: 1} {
		t.Run(fmt.Sprint(rowCount), func(t *testing.T) {
			t.Parallel()
			if err := runPlainCascade(rowCount, slices.Repeat([]prooftest.StageProver{honestProver}, length)...).verifyChain(); err != nil {
				t.Errorf("plain prover: %v", err)
			}
			c := runCascade(t, drawList(rowCount), length)
			for k, stage := range c.proveStages() {
				proved := prooftest.ProvedStage{Position: stage.Position, Operator: stage.Operator, Proof: readProof(stage, rowCount)}
				if expected := 3360 + 160*max(3, (rowCount+7)/8); len(proved.Proof) != expected {
					t.Errorf("proof has %d bytes, expected %d", len(proved.Proof), expected)
				}
				if failed := prooftest.ListFailedStageEquations(publicKey, newChain(c.lists), c.lists[k], c.lists[k+1], proved); failed != nil {
					t.Errorf("fast prover at position %d fails %v", k+1, failed)
				}
			}
		})
	}
}

func TestStagesMayComeInAnyOrderWithAnyOneTrusted(t *testing.T) {
	c := runCascade(t, drawList(5), 3)
	proved := c.proveStages()
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for trusted := range 4 {
			verifier := newVerifier(c.lists).openWhole()
			for _, k := range order {
				requireNoBlame(t, verifier.Finish(t.Context()), shuffle.ErrIncomplete)
				stage := proved[k]
				if k == trusted {
					stage.IsTrusted, stage.Proof = true, nil
				}
				if err := verifier.AddStage(t.Context(), stage); err != nil {
					t.Fatal(err)
				}
			}
			if err := verifier.Finish(t.Context()); err != nil {
				t.Errorf("order %v with stage %d trusted: %v", order, trusted+1, err)
			}
		}
	}
}

func TestTrustedStageDoesNotCoverItsNeighbours(t *testing.T) {
	cheats := prooftest.ListStageCheats(publicKey, 5)
	for position, cheat := range map[int]prooftest.StageCheat{1: cheats["breaks M5/B"], 3: cheats["breaks M2/B"]} {
		c := runPlainCascade(5, slices.Insert([]prooftest.StageProver{honestProver, honestProver}, position-1, cheat.Prover)...)
		stages := c.openStages()
		stages[1].IsTrusted = true
		requireBlame(t, verifyStages(newVerifier(c.lists), stages), position, cheat.Cause)
	}
}

func TestRepeatedAndOutOfRangePositionsAreRefused(t *testing.T) {
	c := runCascade(t, drawList(2), 2)
	stages := c.proveStages()
	for _, position := range []int{-1, 0, 1, 3} {
		extra := stages[0]
		extra.Position = position
		requireNoBlame(t, verifyStages(newVerifier(c.lists), []shuffle.Stage{stages[0], extra}), nil)
	}
	for _, length := range []int{-1, 0} {
		requireNoBlame(t, shuffle.NewVerifier(publicKey, shuffle.Chain{Length: length}, partition.NewWhole(0), nil, nil).Finish(t.Context()), shuffle.ErrIncomplete)
	}
}

// Each stage is a valid shuffle for this chain, but one did not shuffle its predecessor's output.
func TestSplicedChainsAreRejected(t *testing.T) {
	for boundary := 1; boundary <= 2; boundary++ {
		c := plainCascade{lists: [][]byte{drawList(5)}}
		var shuffled []*prooftest.ShuffledStage
		for k := range 3 {
			input := c.lists[k]
			if k == boundary {
				input = drawList(5)
			}
			shuffled = append(shuffled, honestProver.Shuffle(input))
			c.lists = append(c.lists, shuffled[k].Output)
		}
		for k, stage := range shuffled {
			c.proved = append(c.proved, stage.Prove(newChain(c.lists), k+1, getOperator(k+1)))
		}
		for trusted := range 4 {
			stages := c.openStages()
			if trusted < len(stages) {
				stages[trusted].IsTrusted = true
			}
			requireNoBlame(t, verifyStages(newVerifier(c.lists), stages), shuffle.ErrBrokenLink)
		}
		projection := cryptotest.Must(shuffle.Project(t.Context(), newChain(c.lists), cryptotest.OpenColumns(c.lists[boundary])))
		if projection != c.proved[boundary-1].Output || projection == c.proved[boundary].Input {
			t.Errorf("Project of list %d does not single out position %d", boundary, boundary+1)
		}
	}
}

func TestProofBindsEveryField(t *testing.T) {
	c := runCascade(t, drawList(5), 3)
	proved := c.proveStages()
	changes := map[string]func(*shuffle.Chain, *shuffle.Stage){
		"operator": func(_ *shuffle.Chain, s *shuffle.Stage) { s.Operator++ },
		"input A":  func(_ *shuffle.Chain, s *shuffle.Stage) { s.Input.A[0]++ },
		"input B":  func(_ *shuffle.Chain, s *shuffle.Stage) { s.Input.B[0]++ },
		"output A": func(_ *shuffle.Chain, s *shuffle.Stage) { s.Output.A[0]++ },
		"output B": func(_ *shuffle.Chain, s *shuffle.Stage) { s.Output.B[0]++ },
	}
	for name, change := range chainChanges {
		changes[name] = func(chain *shuffle.Chain, _ *shuffle.Stage) { change(chain) }
	}
	// Without its neighbours, a middle stage is checked against no list, so only the hash can reject it.
	requireRejection := func(name string, key *elgamal.PublicKey, chain shuffle.Chain, stage shuffle.Stage) {
		err := shuffle.NewVerifier(key, chain, partition.NewWhole(chain.RowCount), nil, nil).AddStage(t.Context(), stage)
		if _, ok := errors.AsType[bayergroth.EquationError](err); !ok {
			t.Errorf("with another %s, the error is %v, expected a failed equation", name, err)
		}
	}
	for name, change := range changes {
		chain, stage := newChain(c.lists), proved[1]
		change(&chain, &stage)
		requireRejection(name, publicKey, chain, stage)
	}
	requireRejection("key", cryptotest.DealKeys(3).Committee.GetPublicKey(), newChain(c.lists), proved[1])

	longer := newChain(c.lists)
	longer.Length = 4
	moved := proveStage(c.shufflers[1], c.lists[2], longer, 2)
	moved.Position = 3
	requireRejection("position", publicKey, longer, moved)
}

func TestEndProjectionsMustBeZero(t *testing.T) {
	c := runCascade(t, drawList(2), 2)
	first, last := c.proveStages(), c.proveStages()
	first[0].Input.B[0], last[1].Output.A[0] = 1, 1
	requireBlame(t, verifyStages(newVerifier(c.lists), first), 1, shuffle.ErrEndProjection)
	requireBlame(t, verifyStages(newVerifier(c.lists), last), 2, shuffle.ErrEndProjection)
}

func TestOppositeErrorsInTwoEquationsDoNotCancel(t *testing.T) {
	c := runPlainCascade(5, honestProver)
	valid, one := c.proved[0].Proof, batch.NewScalar(1)
	blinds := []int{0, 1, 2, 3, 4, 5, 7} // Each adds a multiple of H to one equation.
	for i, first := range blinds {
		for _, second := range blinds[:i] {
			c.proved[0].Proof = bytes.Clone(valid)
			addToScalar(c.proved[0].Proof[scalarsOffset+32*first:], one)
			addToScalar(c.proved[0].Proof[scalarsOffset+32*second:], new(group.Scalar).Negate(one))
			requireBlame(t, c.verifyChain(), 1, nil)
		}
	}
}

// The two claims on one projection are wrong by -(G, Y_c) and +(G, Y_c).
func TestOppositeErrorsInTwoStagesDoNotCancel(t *testing.T) {
	c := runPlainCascade(5, honestProver, prooftest.StageProver{Key: publicKey, RandomizerError: batch.NewScalar(1)})
	requireBlame(t, c.verifyChain(), 2, bayergroth.ErrInputClaim)
	addToScalar(c.proved[0].Proof[randomizerOffset:], batch.NewScalar(1))
	requireBlame(t, c.verifyChain(), 1, bayergroth.ErrOutputClaim)
}

func TestEveryElementOfAProofIsCheckedAndCanonical(t *testing.T) {
	c := runPlainCascade(24, honestProver)
	valid := c.proved[0].Proof
	for offset := 0; offset < len(valid); offset += 32 {
		changed, recoded := bytes.Clone(valid), bytes.Clone(valid)
		if offset < scalarsOffset {
			cryptotest.AddToPoint(changed[offset:], publicKey.GetBases()[0])
			cryptotest.SetHighBit(recoded[offset:])
		} else {
			addToScalar(changed[offset:], batch.NewScalar(1))
			cryptotest.AddGroupOrder(recoded[offset:])
		}
		c.proved[0].Proof = changed
		requireBlame(t, c.verifyChain(), 1, nil)
		c.proved[0].Proof = recoded
		requireBlame(t, c.verifyChain(), 1, batch.ErrInvalidEncoding)
	}
}

func TestUndecodablePointIsItsProducersFault(t *testing.T) {
	c := runPlainCascade(5, honestProver, honestProver)
	// The files of each case, and the position that produced them.
	for _, test := range []struct {
		data     []byte
		position int
	}{{c.lists[0], 0}, {c.proved[0].ColumnA, 1}, {c.proved[0].ColumnB, 1}, {c.lists[2], 2}} {
		verifier, stages, point := newVerifier(c.lists), c.openStages(), test.data[len(test.data)-32:]
		saved := bytes.Clone(point)
		cryptotest.SetHighBit(point)
		err := verifyStages(verifier, stages)
		if invalid, ok := errors.AsType[*elgamal.InvalidRowError](err); !ok || invalid.Row != 4 {
			t.Errorf("error is %v, expected an invalid row 4", err)
		}
		if test.position == 0 {
			requireNoBlame(t, err, nil)
		} else {
			requireBlame(t, err, test.position, nil)
			requireBlame(t, verifyAlone(verifier, stages, 2), 2, nil) // Stage 2 signed the hash too.
		}
		copy(point, saved)
	}
}

func TestLocalErrorsBlameNobody(t *testing.T) {
	const rowCount = 5
	c := runPlainCascade(rowCount, honestProver, honestProver)
	failAtEnd := func(data []byte) io.ReaderAt {
		return cryptotest.FailingReader{Source: bytes.NewReader(data), Offset: int64(len(data) - 1)}
	}
	for name, test := range map[string]struct {
		change func(*shuffle.Stage)
		cause  error
	}{
		"unreadable proof":      {func(s *shuffle.Stage) { s.Proof = failAtEnd(c.proved[0].Proof) }, cryptotest.ErrRead},
		"empty proof":           {func(s *shuffle.Stage) { s.Proof = bytes.NewReader(nil) }, io.EOF},
		"short proof":           {func(s *shuffle.Stage) { s.Proof = io.NewSectionReader(s.Proof, 0, shuffle.GetProofSize(rowCount)-1) }, io.EOF},
		"unreadable projection": {func(s *shuffle.Stage) { s.B = elgamal.NewColumns(failAtEnd(c.proved[0].ColumnB), rowCount, 1) }, cryptotest.ErrRead},
		"missing projection":    {func(s *shuffle.Stage) { s.A = nil }, nil},
		"short projection":      {func(s *shuffle.Stage) { s.B = openColumn(c.proved[0].ColumnB[32:]) }, nil},
		"long projection":       {func(s *shuffle.Stage) { s.B = openColumn(slices.Concat(c.proved[0].ColumnB, make([]byte, 32))) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			stages := c.openStages()
			test.change(&stages[0])
			requireNoBlame(t, verifyStages(newVerifier(c.lists), stages), test.cause)
		})
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	verifier := newVerifier(c.lists).openWhole()
	requireNoBlame(t, verifier.AddStage(ctx, c.openStages()[0]), context.Canceled)
	for _, stage := range c.openStages() {
		if err := verifier.AddStage(t.Context(), stage); err != nil {
			t.Error(err)
		}
	}
	requireNoBlame(t, verifier.Finish(t.Context()), context.Canceled)
}

// countingReader adds the length of each read to a total.
type countingReader struct {
	io.ReaderAt
	total *atomic.Int64
}

func (r countingReader) ReadAt(data []byte, offset int64) (int, error) {
	r.total.Add(int64(len(data)))
	return r.ReaderAt.ReadAt(data, offset)
}

func TestVerifierReadsAProjectionOnce(t *testing.T) {
	const rowCount = 100
	c := runPlainCascade(rowCount, honestProver, honestProver)
	var total atomic.Int64
	stages := c.openStages()
	stages[0].B = elgamal.NewColumns(countingReader{bytes.NewReader(c.proved[0].ColumnB), &total}, rowCount, 1)
	verifier := newVerifier(c.lists)
	for _, ranges := range verifier.partitions {
		total.Store(0)
		verifier.partitions = []partition.Partition{ranges}
		if err := verifyStages(verifier, stages); err != nil || total.Load()/(32*rowCount) != 1 {
			t.Errorf("verification returned %v after reading %d bytes of a column of %d", err, total.Load(), 32*rowCount)
		}
	}
}

func FuzzVerify(f *testing.F) {
	c := runPlainCascade(3, honestProver)
	valid := c.proved[0].Proof
	f.Add(uint(0), []byte{})
	f.Add(uint(scalarsOffset-1), []byte{1, 2})
	f.Fuzz(func(t *testing.T, offset uint, mask []byte) {
		c.proved[0].Proof = cryptotest.ApplyMask(valid, offset, mask)
		if err := c.verifyChain(); !bytes.Equal(c.proved[0].Proof, valid) {
			requireBlame(t, err, 1, nil)
		} else if err != nil {
			t.Error(err)
		}
	})
}
