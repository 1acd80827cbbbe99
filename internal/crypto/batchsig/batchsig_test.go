package batchsig

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/field/fieldtest"
)

func signEntries(count int) (publicKey [32]byte, entries []Entry) {
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for i := range count {
		message := fmt.Append(nil, "message ", i)
		entries = append(entries, Entry{message, [64]byte(ed25519.Sign(privateKey, message))})
	}
	return [32]byte(privateKey.Public().(ed25519.PublicKey)), entries
}

func TestBatchNamesEachInvalidEntry(t *testing.T) {
	one := setReduced(new(edwards25519.Scalar), [64]byte{1})
	addToResponse := func(entry *Entry, offset *edwards25519.Scalar) {
		s := cryptotest.Must(new(edwards25519.Scalar).SetCanonicalBytes(entry.Signature[32:]))
		copy(entry.Signature[32:], s.Add(s, offset).Bytes())
	}
	for name, testCase := range map[string]struct {
		mutate   func(entries []Entry)
		expected []bool
	}{
		"valid":                   {func([]Entry) {}, []bool{true, true, true}},
		"another message":         {func(e []Entry) { e[2].Message = e[0].Message }, []bool{true, true, false}},
		"commitment off curve":    {func(e []Entry) { e[0].Signature = [64]byte{2} }, []bool{false, true, true}},
		"scalar plus group order": {func(e []Entry) { cryptotest.AddGroupOrder(e[1].Signature[32:]) }, []bool{true, false, true}},
		"opposite errors": {func(e []Entry) {
			addToResponse(&e[0], one)
			addToResponse(&e[1], new(edwards25519.Scalar).Negate(one))
		}, []bool{false, false, true}},
	} {
		publicKey, entries := signEntries(3)
		testCase.mutate(entries)
		if verdicts := VarTimeVerify(publicKey, entries); !slices.Equal(verdicts, testCase.expected) {
			t.Errorf("%s: verdicts %v, expected %v", name, verdicts, testCase.expected)
		}
		if varTimeCheckBatch(publicKey, entries) == slices.Contains(testCase.expected, false) {
			t.Errorf("%s: the batch equation disagrees with the single checks", name)
		}
	}
}

func TestBatchAndSingleVerdictsAgreeOnPublicVectors(t *testing.T) {
	directory := os.Getenv("PETREL_VECTORS_DIR")
	if directory == "" {
		t.Skip("PETREL_VECTORS_DIR is not set")
	}
	var vectors []struct {
		Key, Sig, Msg string
	}
	if err := json.Unmarshal(cryptotest.Must(os.ReadFile(filepath.Join(directory, "ed25519vectors.json"))), &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("%d vectors, error %v", len(vectors), err)
	}
	for i, vector := range vectors {
		publicKey := [32]byte(cryptotest.Must(hex.DecodeString(vector.Key)))
		entry := Entry{[]byte(vector.Msg), [64]byte(cryptotest.Must(hex.DecodeString(vector.Sig)))}
		expected := ed25519consensus.Verify(publicKey[:], entry.Message, entry.Signature[:])
		for _, count := range []int{2, minBulkPointCount} {
			if actual := varTimeCheckBatch(publicKey, slices.Repeat([]Entry{entry}, count)); actual != expected {
				t.Errorf("vector %d: verdict %v for a batch of %d, single verdict %v", i, actual, count, expected)
			}
		}
	}
}

func BenchmarkBatchSizes(b *testing.B) {
	publicKey, entries := signEntries(1000)
	for _, count := range []int{12, 32, 100, 256, 1000} {
		fieldtest.MeasureCPU(b, fmt.Sprint(count), count, func() { VarTimeVerify(publicKey, entries[:count]) })
	}
}

func BenchmarkVerify1000(b *testing.B) {
	publicKey, entries := signEntries(1000)
	b.Run("one key", func(b *testing.B) {
		for b.Loop() {
			VarTimeVerify(publicKey, entries)
		}
	})
	b.Run("library batch", func(b *testing.B) {
		for b.Loop() {
			verifier := ed25519consensus.NewBatchVerifier()
			for _, entry := range entries {
				verifier.Add(publicKey[:], entry.Message, entry.Signature[:])
			}
			verifier.Verify()
		}
	})
}

func TestBatchEquationWithBothSums(t *testing.T) {
	publicKey, entries := signEntries(1024)
	for _, count := range []int{minBulkPointCount - 1, minBulkPointCount, 127, 128, 256, 512, 1024} {
		batch := slices.Clone(entries[:count])
		if !varTimeCheckBatch(publicKey, batch) {
			t.Errorf("%d valid entries fail", count)
		}
		batch[count-1].Message = nil
		if varTimeCheckBatch(publicKey, batch) {
			t.Errorf("%d entries pass with an invalid last one", count)
		}
	}
}

// Operators form different batches, so a verdict that depended on the batch would split them.
func TestBatchAcceptsCommitmentsWithTorsion(t *testing.T) {
	secret := setReduced(new(edwards25519.Scalar), [64]byte{7})
	publicKey := [32]byte(new(edwards25519.Point).ScalarBaseMult(secret).Bytes())
	// The point with y = 3, times the group order, has order 8.
	point := cryptotest.Must(new(edwards25519.Point).SetBytes((&[32]byte{3})[:]))
	minusOne := new(edwards25519.Scalar).Negate(setReduced(new(edwards25519.Scalar), [64]byte{1}))
	generator, torsion := new(edwards25519.Point).ScalarMult(minusOne, point), edwards25519.NewIdentityPoint()
	generator.Add(generator, point)
	var entries []Entry
	for i := range 130 {
		if isIdentity := torsion.Equal(edwards25519.NewIdentityPoint()) == 1; isIdentity != (i%8 == 0) {
			t.Fatalf("multiple %d of the generator is the identity: %t", i, isIdentity)
		}
		nonce := setReduced(new(edwards25519.Scalar), [64]byte{byte(i / 16)})
		commitment := new(edwards25519.Point).Add(torsion, new(edwards25519.Point).ScalarBaseMult(nonce)).Bytes()
		challenge := setReduced(new(edwards25519.Scalar), sha512.Sum512(slices.Concat(commitment, publicKey[:])))
		entries = append(entries, Entry{Signature: [64]byte(slices.Concat(commitment, nonce.MultiplyAdd(challenge, secret, nonce).Bytes()))})
		if !ed25519consensus.Verify(publicKey[:], nil, entries[i].Signature[:]) || !varTimeCheckBatch(publicKey, entries) {
			t.Fatalf("entry %d fails alone, or in a batch with the earlier ones", i)
		}
		torsion.Add(torsion, generator)
	}
}
