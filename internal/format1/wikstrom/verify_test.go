package wikstrom_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/format1/wikstrom"
)

var (
	keys      = cryptotest.DealKeys(3)
	publicKey = keys.Committee.GetPublicKey()
	generator = ristretto255.NewGeneratorElement()
)

// newStatement returns a statement whose prover is 10 + position.
func newStatement(position int) wikstrom.Statement {
	return wikstrom.Statement{NetworkID: [32]byte{1}, Round: 2, InputRoot: [32]byte{3}, Position: position, Prover: 10 + position}
}

func newRandomList(rowCount int) []byte { return keys.EncryptList(cryptotest.DrawPayloads(rowCount)) }

func shuffleList(position int, input []byte) prooftest.ShuffleResult {
	return prooftest.ShuffleProver{Key: publicKey}.Shuffle(newStatement(position), input)
}

func openStage(result prooftest.ShuffleResult) wikstrom.Stage {
	return wikstrom.Stage{Statement: result.Statement, Output: cryptotest.OpenList(result.Output), Proof: bytes.NewReader(result.Proof)}
}

func verifyResult(input []byte, result prooftest.ShuffleResult) error {
	return wikstrom.Verify(context.Background(), publicKey, cryptotest.OpenList(input), openStage(result))
}

// checkBlame checks that err names the prover of statement, for cause.
func checkBlame(t *testing.T, err error, statement wikstrom.Statement, cause error) {
	t.Helper()
	if expected := (&wikstrom.InvalidStageError{Position: statement.Position, Prover: statement.Prover, Cause: cause}); !reflect.DeepEqual(err, expected) {
		t.Errorf("got %v, expected %v", err, expected)
	}
}

// checkCheatingProver checks that the prover breaks exactly cheat.Equations,
// and is named. It reports whether the plaintexts changed.
func checkCheatingProver(t *testing.T, cheat prooftest.ShuffleCheat) bool {
	t.Helper()
	input := newRandomList(5)
	result := cheat.Prover.Shuffle(newStatement(1), input)
	if failed := strings.Join(prooftest.ListFailedEquations(publicKey, input, result), " "); failed != cheat.Equations {
		t.Errorf("the prover breaks equations %q, expected %q", failed, cheat.Equations)
	}
	checkBlame(t, verifyResult(input, result), result.Statement, cheat.Cause)
	return !slices.Equal(cryptotest.SortPayloads(keys.DecryptList(input)), cryptotest.SortPayloads(keys.DecryptList(result.Output)))
}

func TestEachEquationCatchesItsCheatingProver(t *testing.T) {
	for name, test := range prooftest.ListShuffleCheats(publicKey, 5) {
		t.Run(name, func(t *testing.T) {
			if !checkCheatingProver(t, test) {
				t.Error("the prover did not change the plaintexts")
			}
		})
	}
}

func TestOppositeErrorsInEquationsDoNotCancel(t *testing.T) {
	alterNoncePoints := func(first, second int) prooftest.ShuffleProver {
		return prooftest.ShuffleProver{Key: publicKey, AlterPoints: func(_, points []byte) { cryptotest.AddOppositeErrors(points[32*first:], points[32*second:]) }}
	}
	alterChain := prooftest.ShuffleProver{Key: publicKey, AlterPoints: func(chain, _ []byte) { cryptotest.AddOppositeErrors(chain[32:], chain[96:]) }}
	for _, test := range []prooftest.ShuffleCheat{
		{Prover: alterNoncePoints(0, 2), Equations: "S1 S3", Cause: wikstrom.ErrCommitmentEquation},
		{Prover: alterNoncePoints(0, 1), Equations: "S1 S2", Cause: wikstrom.ErrProductEquation},
		{Prover: alterNoncePoints(2, 3), Equations: "S3 S4/0", Cause: wikstrom.ErrCommitmentEquation},
		{Prover: alterNoncePoints(4, 5), Equations: "S4/1 S4/2", Cause: wikstrom.ErrReencryptionEquation},
		{Prover: alterChain, Equations: "S5/0 S5/1", Cause: wikstrom.ErrChainEquation},
	} {
		checkCheatingProver(t, test)
	}
}

func TestChallengesBindEveryField(t *testing.T) {
	input := newRandomList(3)
	result := shuffleList(1, input)
	original := wikstrom.DeriveChallenges(publicKey, result.Statement, result.Proof)
	checkChanged := func(name string, challenges [2]string, isSeedChanged bool) {
		if (challenges[0] != original[0]) != isSeedChanged || challenges[1] == original[1] {
			t.Errorf("the challenges do not bind %s", name)
		}
	}
	for field := range reflect.TypeFor[wikstrom.Statement]().Fields() {
		statement := result.Statement
		switch value := reflect.ValueOf(&statement).Elem().FieldByIndex(field.Index); {
		case value.CanInt():
			value.SetInt(value.Int() - 1)
		default:
			value.SetZero()
		}
		checkChanged(field.Name, wikstrom.DeriveChallenges(publicKey, statement, result.Proof), true)
	}
	checkChanged("the key", wikstrom.DeriveChallenges(cryptotest.DealKeys(1).Committee.GetPublicKey(), result.Statement, result.Proof), true)
	for offset := range 96*3 + 416 {
		proof := bytes.Clone(result.Proof)
		proof[offset] ^= 1
		checkChanged(fmt.Sprint("proof byte ", offset), wikstrom.DeriveChallenges(publicKey, result.Statement, proof), offset < 32*3)
	}
}

func TestNonCanonicalEncodingsAreRejected(t *testing.T) {
	input := newRandomList(3)
	result := shuffleList(1, input)
	for offset := 0; offset < len(result.Proof); offset += 32 {
		altered := prooftest.ShuffleResult{Statement: result.Statement, Output: result.Output, Proof: bytes.Clone(result.Proof)}
		if offset < 96*3+416 {
			cryptotest.SetHighBit(altered.Proof[offset:])
		} else {
			cryptotest.AddGroupOrder(altered.Proof[offset:])
		}
		checkBlame(t, verifyResult(input, altered), result.Statement, wikstrom.ErrInvalidEncoding)
	}
	cryptotest.SetHighBit(prooftest.GetRow(result.Output, 2))
	checkBlame(t, verifyResult(input, result), result.Statement, &elgamal.InvalidRowError{Row: 2})
}

func TestLocalErrorsBlameNobody(t *testing.T) {
	input := newRandomList(3)
	result := shuffleList(1, input)
	checkError := func(ctx context.Context, input, output, proof io.ReaderAt, expected error) {
		t.Helper()
		err := wikstrom.Verify(ctx, publicKey, elgamal.NewList(input, 3), wikstrom.Stage{Statement: result.Statement, Output: elgamal.NewList(output, 3), Proof: proof})
		if _, isBlamed := errors.AsType[*wikstrom.InvalidStageError](err); isBlamed || !errors.Is(err, expected) {
			t.Errorf("got %v, expected %v without blame", err, expected)
		}
	}
	inputReader, outputReader, proofReader := bytes.NewReader(input), bytes.NewReader(result.Output), bytes.NewReader(result.Proof)
	for offset := int64(0); offset < proofReader.Size(); offset += 32 {
		checkError(t.Context(), inputReader, outputReader, cryptotest.FailingReader{Source: proofReader, Offset: offset}, cryptotest.ErrRead)
		checkError(t.Context(), inputReader, outputReader, bytes.NewReader(result.Proof[:offset]), io.EOF)
	}
	checkError(t.Context(), cryptotest.FailingReader{}, outputReader, proofReader, cryptotest.ErrRead)
	checkError(t.Context(), inputReader, cryptotest.FailingReader{}, proofReader, cryptotest.ErrRead)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	checkError(cancelled, inputReader, outputReader, proofReader, context.Canceled)

	cryptotest.SetHighBit(input)
	if err, expected := verifyResult(input, result), "shuffle input: list row 0 holds a point that is not canonically encoded"; fmt.Sprint(err) != expected {
		t.Errorf("got %v, expected %s", err, expected)
	}
}

func TestWrongRowCountsAreRefused(t *testing.T) {
	input := newRandomList(3)
	result := shuffleList(1, input)
	for _, rowCount := range []int{-1, 0, 2, 4, 1 << 40} {
		result.Statement.RowCount = rowCount
		expected := fmt.Sprintf("shuffle: row count %d must be positive and equal the list's row count 3", rowCount)
		if err := verifyResult(input, result); fmt.Sprint(err) != expected {
			t.Errorf("got %v, expected %s", err, expected)
		}
	}
	result.Statement.RowCount, result.Output = 3, result.Output[:2*elgamal.RowSize]
	if err, expected := verifyResult(input, result), "shuffle: row count 3 must be positive and equal the list's row count 2"; fmt.Sprint(err) != expected {
		t.Errorf("with a dropped row: got %v, expected %s", err, expected)
	}
}

// FuzzVerify XORs a mask into a valid proof.
func FuzzVerify(f *testing.F) {
	input := newRandomList(2)
	result := shuffleList(1, input)
	f.Add(uint(0), []byte{})
	f.Add(uint(31), []byte{0x80})
	f.Add(uint(640), []byte{1})
	f.Fuzz(func(t *testing.T, offset uint, mask []byte) {
		altered := prooftest.ShuffleResult{Statement: result.Statement, Output: result.Output, Proof: cryptotest.ApplyMask(result.Proof, offset, mask)}
		err := verifyResult(input, altered)
		_, isBlamed := errors.AsType[*wikstrom.InvalidStageError](err)
		if isAltered := !bytes.Equal(altered.Proof, result.Proof); isBlamed != isAltered || (err != nil) != isAltered {
			t.Fatalf("got %v for a proof with isAltered = %t", err, isAltered)
		}
	})
}
