package decrypt_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/prooftest"
)

// decryptSlice returns the plaintext file of f.slice.
func (f *fixture) decryptSlice(operators ...int) []byte {
	var plaintexts bytes.Buffer
	err := f.Committee.CombineSlice(context.Background(), f.slice, cryptotest.OpenColumns(f.list), f.createShares(operators...), &plaintexts)
	return cryptotest.Must(plaintexts.Bytes(), err)
}

func (f *fixture) createCheckShares(plaintexts []byte, operators ...int) (shares []decrypt.CheckShare) {
	for _, operator := range operators {
		data, err := f.Shares[operator-1].CreateCheckShare(context.Background(), f.slice, cryptotest.OpenColumns(f.list), contenthash.Sum(plaintexts))
		shares = append(shares, decrypt.CheckShare{Operator: operator, Data: cryptotest.Must(data, err)})
	}
	return shares
}

func (f *fixture) verifyCheckRow(plaintexts []byte, shares []decrypt.CheckShare) error {
	row, err := decrypt.ComputeCheckRow(context.Background(), f.slice, cryptotest.OpenColumns(f.list), bytes.NewReader(plaintexts), contenthash.Sum(plaintexts))
	if err != nil {
		return err
	}
	return f.Committee.VerifyCheckRow(row, shares)
}

// checkPlaintexts has operators answer for plaintexts honestly, and returns the verdict.
func (f *fixture) checkPlaintexts(plaintexts []byte, operators ...int) error {
	return f.verifyCheckRow(plaintexts, f.createCheckShares(plaintexts, operators...))
}

// Every share here is valid, so only equation D3 can catch these combiners.
func TestCheckRowCatchesEachCheatingCombiner(t *testing.T) {
	const rowSize = decrypt.PlaintextRowSize
	f := newFixture(3, 300)
	f.slice.Start, f.slice.End = 10, 290
	honest := f.decryptSlice(1, 2)
	if err := f.checkPlaintexts(honest, 3, 1); err != nil {
		t.Fatalf("the honest plaintexts are rejected: %v", err)
	}
	checkRejected := func(name string, alter func(plaintexts []byte)) {
		plaintexts := slices.Clone(honest)
		alter(plaintexts)
		if err := f.checkPlaintexts(plaintexts, 3, 1); !errors.Is(err, decrypt.ErrWrongPlaintexts) {
			t.Errorf("%s: got %v, expected ErrWrongPlaintexts", name, err)
		}
	}
	for j := range elgamal.KeyCount {
		checkRejected("one altered point", func(m []byte) { cryptotest.AddToPoint(m[(279-j*34)*rowSize+32*j:], f.Commitments[0][0]) })
	}
	checkRejected("one row in place of another", func(m []byte) { copy(m[:rowSize], m[rowSize:]) })
	checkRejected("a non-canonical point", cryptotest.SetHighBit)
	// These cancel in an unweighted sum, or if the weights repeat from block to block.
	for _, distance := range []int{1, 256} {
		checkRejected("opposite errors in two rows", func(m []byte) { cryptotest.AddOppositeErrors(m, m[distance*rowSize:]) })
	}
	// These cancel if the columns are projected before the check.
	checkRejected("opposite errors in two columns", func(m []byte) { cryptotest.AddOppositeErrors(m, m[32:]) })
	// These cancel if the weights do not depend on the plaintexts.
	weights := prooftest.DeriveCheckWeights(f.slice, contenthash.Sum(honest))
	checkRejected("errors for predicted weights", func(m []byte) {
		cryptotest.AddCancellingErrors(m, &weights[0], m[rowSize:], &weights[1])
	})
}

func TestEachEquationCatchesItsCheatingCheckShare(t *testing.T) {
	f := newFixture(3, 5)
	f.slice.Start = 1
	plaintexts := f.decryptSlice(1, 2)
	hash, shares := contenthash.Sum(plaintexts), f.createCheckShares(plaintexts, 1, 2)
	verifyProver := func(prover prooftest.ShareProver) []error {
		prover.OperatorCount, prover.Operator, prover.Values = 3, 2, f.Values[2]
		shares[1].Data = prover.CreateCheckShare(f.slice, f.list, hash)
		return []error{f.verifyCheckRow(plaintexts, shares), f.Committee.VerifyCheckShare(t.Context(), f.slice, cryptotest.OpenColumns(f.list), hash, shares[1])}
	}
	if err := errors.Join(verifyProver(prooftest.ShareProver{})...); err != nil {
		t.Fatalf("the honest plain prover is rejected: %v", err)
	}
	for cause, prover := range map[error]prooftest.ShareProver{
		decrypt.ErrKeyEquation:     {SubstituteValues: [elgamal.KeyCount]*group.Scalar{8: f.Values[1][8]}},
		decrypt.ErrShareEquation:   {AlterElements: func(elements []byte) { cryptotest.AddOppositeErrors(elements, elements[32:]) }},
		decrypt.ErrInvalidEncoding: {AlterElements: cryptotest.SetHighBit},
	} {
		for _, err := range verifyProver(prover) {
			checkBlame(t, err, 2, 0, cause)
		}
	}
	shares = f.createCheckShares(plaintexts, 1, 2)
	shares[1].Data = append(shares[1].Data, 0)
	checkBlame(t, f.verifyCheckRow(plaintexts, shares), 2, 0, decrypt.ErrInvalidEncoding)
	checkMessage(t, f.verifyCheckRow(plaintexts, shares[:1]), "decrypt: got 1 shares, expected 2")
}

func TestCheckShareBindsEveryField(t *testing.T) {
	f := newFixture(1, 10)
	f.slice.End = 5
	data := f.createCheckShares(nil, 1)[0]
	for _, alter := range []func(slice *decrypt.Slice, plaintextHash *[32]byte){
		func(s *decrypt.Slice, _ *[32]byte) { s.NetworkID[31]++ },
		func(s *decrypt.Slice, _ *[32]byte) { s.Round++ },
		func(s *decrypt.Slice, _ *[32]byte) { s.InputRoot[31]++ },
		func(s *decrypt.Slice, _ *[32]byte) { s.ListHash[31]++ },
		func(s *decrypt.Slice, _ *[32]byte) { s.Start, s.End = 5, 10 }, // The same five rows again.
		func(_ *decrypt.Slice, plaintextHash *[32]byte) { plaintextHash[31]++ },
	} {
		slice, hash, list := f.slice, contenthash.Sum(nil), cryptotest.OpenColumns(f.list)
		alter(&slice, &hash)
		checkBlame(t, f.Committee.VerifyCheckShare(t.Context(), slice, list, hash, data), 1, 0, decrypt.ErrKeyEquation)
		if other := cryptotest.Must(f.Shares[0].CreateCheckShare(t.Context(), slice, list, hash)); bytes.Equal(other[:32], data.Data[:32]) {
			t.Errorf("%+v with plaintexts %x has the same check row", slice, hash)
		}
	}
}
