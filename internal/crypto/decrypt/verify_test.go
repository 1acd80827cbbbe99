package decrypt_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/prooftest"
)

func checkBlame(t *testing.T, err error, operator, segment int, cause error) {
	t.Helper()
	if expected := (&decrypt.InvalidShareError{Operator: operator, Segment: segment, Cause: cause}); !reflect.DeepEqual(err, expected) {
		t.Errorf("got %v, expected %v", err, expected)
	}
}

func TestEachEquationCatchesItsCheatingProver(t *testing.T) {
	f := newFixture(5, 4)
	shares := f.createShares(5, 2, 3)
	prover := prooftest.ShareProver{OperatorCount: 5, Operator: 2, Values: f.Values[2]}
	honest, rowWeights, columnWeights := prover.CreateSliceShare(f.slice, f.list)
	shares[1].Data = bytes.NewReader(honest)
	if err := f.combineShares(t.Context(), shares); err != nil {
		t.Fatalf("the honest plain prover is rejected: %v", err)
	}
	checkRejected := func(name string, values [elgamal.KeyCount]*group.Scalar, cause error, alter func(elements []byte)) {
		t.Run(name, func(t *testing.T) {
			prover.SubstituteValues, prover.AlterElements = values, alter
			data, _, _ := prover.CreateSliceShare(f.slice, f.list)
			shares[1].Data = bytes.NewReader(data)
			checkBlame(t, f.verifyShare(2, data), 2, 0, cause)
			checkBlame(t, f.combineShares(t.Context(), shares), 2, 0, cause)
		})
	}
	for j := range elgamal.KeyCount {
		values := f.Values[2]
		values[j] = f.Values[1][j]
		checkRejected("another key", values, decrypt.ErrKeyEquation, nil)
		checkRejected("one altered element", f.Values[2], decrypt.ErrShareEquation, func(elements []byte) {
			cryptotest.AddToPoint(elements[288*(j%4)+32*j:], f.Commitments[0][0])
		})
	}
	for name, offset := range map[string]int{"rows": 288, "columns": 32} {
		checkRejected("opposite errors in two "+name, f.Values[2], decrypt.ErrShareEquation, func(elements []byte) {
			cryptotest.AddOppositeErrors(elements, elements[offset:])
		})
	}
	// These cancel under the weight e_i + f_j.
	checkRejected("opposite errors in a rectangle", f.Values[2], decrypt.ErrShareEquation, func(elements []byte) {
		cryptotest.AddOppositeErrors(elements, elements[32:])
		cryptotest.AddOppositeErrors(elements[288+32:], elements[288:])
	})
	// These cancel if the weights do not depend on the elements.
	for offset, weights := range map[int][]group.Scalar{288: rowWeights, 32: columnWeights} {
		checkRejected("errors for predicted weights", f.Values[2], decrypt.ErrShareEquation, func(elements []byte) {
			cryptotest.AddToPoint(elements, batch.MultiplyGenerator(&weights[1]))
			cryptotest.AddToPoint(elements[offset:], batch.MultiplyGenerator(new(group.Scalar).Negate(&weights[0])))
		})
	}
}

func TestProofBindsEveryField(t *testing.T) {
	f := newFixture(3, 2)
	data := f.createShareData(1)
	checkBlame(t, f.verifyShare(2, data), 2, 0, decrypt.ErrKeyEquation)
	for _, alter := range []func(*decrypt.Slice){
		func(s *decrypt.Slice) { s.NetworkID[31]++ },
		func(s *decrypt.Slice) { s.Round++ },
		func(s *decrypt.Slice) { s.InputRoot[31]++ },
		func(s *decrypt.Slice) { s.ListHash[31]++ },
	} {
		altered := *f
		alter(&altered.slice)
		checkBlame(t, altered.verifyShare(1, data), 1, 0, decrypt.ErrKeyEquation)
	}
}

func TestSegmentIsBoundToItsRange(t *testing.T) {
	// Segments 0 and 5 of this list hold the same rows.
	f := newFixture(1, 6*64)
	data := f.createShareData(1)
	copy(data[len(data)/6*5:], data)
	checkBlame(t, f.verifyShare(1, data), 1, 5, decrypt.ErrKeyEquation)
}

func TestNoPlaintextIsWrittenFromAnInvalidSegmentOn(t *testing.T) {
	f := newFixture(1, 8*64)
	data := f.createShareData(1)
	cryptotest.AddToPoint(data[len(data)/8*3:], f.Commitments[0][0])
	var plaintexts bytes.Buffer
	shares := []decrypt.Share{{Operator: 1, Data: bytes.NewReader(data)}}
	checkBlame(t, f.Committee.CombineSlice(t.Context(), f.slice, cryptotest.OpenColumns(f.list), shares, &plaintexts), 1, 3, decrypt.ErrKeyEquation)
	if !bytes.Equal(plaintexts.Bytes(), f.decryptSlice(1)[:3*64*decrypt.PlaintextRowSize]) {
		t.Errorf("%d bytes were written, expected the first three segments", plaintexts.Len())
	}
}

// A cheater alters its last segment and withholds the last byte, so that no later verification can name it.
func TestUnverifiedShareCompletesNoPlaintextsWithoutItsProofs(t *testing.T) {
	f := newFixture(1, 8*64)
	data := f.createShareData(1)
	cryptotest.AddToPoint(data[len(data)/8*7:], f.Commitments[0][0])
	var plaintexts bytes.Buffer
	shares := []decrypt.Share{{Operator: 1, Data: bytes.NewReader(data[:len(data)-1]), SkipsProofs: true}}
	err := f.Committee.CombineSlice(t.Context(), f.slice, cryptotest.OpenColumns(f.list), shares, &plaintexts)
	if !errors.As(err, new(*decrypt.ShareReadError)) || plaintexts.Len() != 7*64*decrypt.PlaintextRowSize {
		t.Errorf("error %v after %d bytes, expected a ShareReadError after seven segments", err, plaintexts.Len())
	}
}

func TestNonCanonicalEncodingsAreRejected(t *testing.T) {
	f := newFixture(1, 2)
	original := f.createShareData(1)
	for offset := 0; offset < len(original); offset += 32 {
		data := cryptotest.ApplyMask(original, uint(offset+31), []byte{0x80})
		checkBlame(t, f.verifyShare(1, data), 1, 0, decrypt.ErrInvalidEncoding)
	}
	cryptotest.AddGroupOrder(original[len(original)-32:])
	checkBlame(t, f.verifyShare(1, original), 1, 0, decrypt.ErrInvalidEncoding)
}

// FuzzVerifyShare XORs a mask into a valid share.
func FuzzVerifyShare(f *testing.F) {
	fixture := newFixture(1, 2)
	original := fixture.createShareData(1)
	f.Add(uint(0), []byte{})
	f.Add(uint(640), []byte{1})
	f.Fuzz(func(t *testing.T, offset uint, mask []byte) {
		data := cryptotest.ApplyMask(original, offset, mask)
		err := fixture.verifyShare(1, data)
		_, isBlamed := errors.AsType[*decrypt.InvalidShareError](err)
		if isAltered := !bytes.Equal(data, original); isBlamed != isAltered || (err != nil) != isAltered {
			t.Fatalf("got %v for a share with isAltered = %t", err, isAltered)
		}
	})
}
