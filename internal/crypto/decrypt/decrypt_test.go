package decrypt_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
)

// fixture is a list with a slice, which starts as all of it, and its plaintexts.
type fixture struct {
	*cryptotest.Keys
	slice    decrypt.Slice
	list     []byte
	payloads []elgamal.Payload
}

// newFixture repeats five rows: a random payload, identity points, arbitrary
// points, and the all-0x00 and all-0xff payloads.
func newFixture(operatorCount, rowCount int) *fixture {
	keys := cryptotest.DealKeys(operatorCount)
	rows := append(keys.EncryptList(cryptotest.DrawPayloads(1)), make([]byte, elgamal.RowSize)...)
	for column := range elgamal.ColumnCount {
		rows = append(rows, batch.HashToPoint(fmt.Sprint(column)).Bytes()...)
	}
	rows = append(rows, keys.EncryptList([]elgamal.Payload{{}, elgamal.Payload(bytes.Repeat([]byte{0xff}, elgamal.PayloadSize))})...)
	list := cryptotest.ConvertToColumns(bytes.Repeat(rows, rowCount/5+1)[:rowCount*elgamal.RowSize])
	return &fixture{
		Keys:     keys,
		slice:    decrypt.Slice{NetworkID: [32]byte{1}, Round: 2, InputRoot: [32]byte{3}, RowCount: rowCount, ListHash: contenthash.Sum(list), End: rowCount},
		list:     list,
		payloads: slices.Repeat(keys.DecryptList(rows), rowCount/5+1)[:rowCount],
	}
}

func (f *fixture) createShareData(operator int) []byte {
	return f.completeShare(operator, nil)
}

func (f *fixture) completeShare(operator int, prepared *decrypt.PreparedShare) []byte {
	var share bytes.Buffer
	err := f.Shares[operator-1].WriteShare(context.Background(), f.slice, cryptotest.OpenColumns(f.list), prepared, &share)
	return cryptotest.Must(share.Bytes(), err)
}

func (f *fixture) createShares(operators ...int) (shares []decrypt.Share) {
	for _, operator := range operators {
		shares = append(shares, decrypt.Share{Operator: operator, Data: bytes.NewReader(f.createShareData(operator))})
	}
	return shares
}

func (f *fixture) verifyShare(operator int, data []byte) error {
	return f.Committee.VerifySliceShare(context.Background(), f.slice, cryptotest.OpenColumns(f.list), decrypt.Share{Operator: operator, Data: bytes.NewReader(data)})
}

// combineShares also fails if the result is not the slice of f.payloads.
func (f *fixture) combineShares(ctx context.Context, shares []decrypt.Share) error {
	var plaintexts bytes.Buffer
	if err := f.Committee.CombineSlice(ctx, f.slice, cryptotest.OpenColumns(f.list), shares, &plaintexts); err != nil {
		return err
	}
	payloads := make([]elgamal.Payload, plaintexts.Len()/decrypt.PlaintextRowSize)
	err := decrypt.ExtractPayloads(ctx, bytes.NewReader(plaintexts.Bytes()), len(payloads), func(row int) *elgamal.Payload { return &payloads[row] })
	if err == nil && !slices.Equal(payloads, f.payloads[f.slice.Start:f.slice.End]) {
		return errors.New("the shares combine to other payloads")
	}
	return err
}

func checkMessage(t *testing.T, err error, expected string) {
	t.Helper()
	if fmt.Sprint(err) != expected {
		t.Errorf("got %v, expected %s", err, expected)
	}
}

func TestEveryQuorumDecrypts(t *testing.T) {
	f := newFixture(9, 5)
	shares := f.createShares(1, 2, 3, 4, 5, 6, 7, 8, 9)
	for mask := range uint(1 << 9) {
		if bits.OnesCount(mask) != 5 {
			continue
		}
		quorum := slices.DeleteFunc(slices.Clone(shares), func(share decrypt.Share) bool { return mask>>(share.Operator-1)&1 == 0 })
		if err := f.combineShares(t.Context(), quorum); err != nil {
			t.Errorf("operator mask %09b: %v", mask, err)
		}
	}
}

func TestOtherOperatorCountsDecrypt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, operatorCount := range []int{1, 2, 3, 4, 15, 25, 41} {
		f := newFixture(operatorCount, 2)
		var shares []decrypt.Share
		for _, index := range random.Perm(operatorCount)[:operatorCount/2+1] {
			shares = append(shares, f.createShares(index+1)...)
		}
		if err := f.combineShares(t.Context(), shares); err != nil {
			t.Errorf("%d operators: %v", operatorCount, err)
		}
	}
}

func TestSegmentRowCounts(t *testing.T) {
	for rowCount, expected := range map[int]int{1: 64, 512: 64, 513: 72, 6667: 840, 10240: 1280, 10241: 648, 222223: 1264} {
		if actual := decrypt.GetSegmentRowCount(rowCount); actual != expected {
			t.Errorf("%d rows: segments of %d rows, expected %d", rowCount, actual, expected)
		}
	}
}

func TestSlicesAroundSegmentBoundaries(t *testing.T) {
	f := newFixture(1, 520)
	for rowCount, segmentCount := range map[int]int{1: 1, 2: 1, 7: 1, 9: 1, 64: 1, 65: 2, 257: 5, 512: 8, 517: 8} {
		f.slice.Start, f.slice.End = 3, 3+rowCount
		data := f.createShareData(1)
		if expected := 288*rowCount + 96*segmentCount; len(data) != expected || decrypt.GetShareSize(rowCount) != int64(expected) {
			t.Errorf("%d rows: the share has %d bytes, expected %d", rowCount, len(data), expected)
		}
		trusted := []decrypt.Share{{Operator: 1, Data: bytes.NewReader(data), SkipsProofs: true}}
		if err := errors.Join(f.verifyShare(1, data), f.combineShares(t.Context(), trusted), f.checkPlaintexts(f.decryptSlice(1), 1)); err != nil {
			t.Errorf("%d rows: %v", rowCount, err)
		}
	}
}

func TestInvalidQuorumsAreRefused(t *testing.T) {
	f := newFixture(3, 1)
	for expected, operators := range map[string][]int{
		"decrypt: got 0 shares, expected 2":           {},
		"decrypt: got 1 shares, expected 2":           {1},
		"decrypt: got 3 shares, expected 2":           {1, 2, 3},
		"decrypt: operator 2 has more than one share": {2, 2},
		"decrypt: operator is 0, expected 1 to 3":     {1, 0},
		"decrypt: operator is 4, expected 1 to 3":     {4, 1},
	} {
		var shares []decrypt.Share
		for _, operator := range operators {
			shares = append(shares, decrypt.Share{Operator: operator})
		}
		checkMessage(t, f.combineShares(t.Context(), shares), expected)
	}
	checkMessage(t, f.verifyShare(0, nil), "decrypt: operator is 0, expected 1 to 3")
}

func TestSlicesOutsideTheListAreRefused(t *testing.T) {
	f := newFixture(1, 3)
	shares, list := f.createShares(1), cryptotest.OpenColumns(f.list)
	for _, f.slice = range []decrypt.Slice{
		{}, {RowCount: 2, End: 2}, {RowCount: 1 << 40, End: 1 << 40},
		{RowCount: 3, Start: -1, End: 2}, {RowCount: 3, Start: 2, End: 2}, {RowCount: 3, End: 1 << 40},
	} {
		_, checkShareErr := f.Shares[0].CreateCheckShare(t.Context(), f.slice, list, [32]byte{})
		_, checkRowErr := decrypt.ComputeCheckRow(t.Context(), f.slice, list, nil, [32]byte{})
		writeErr := f.Shares[0].WriteShare(t.Context(), f.slice, list, nil, io.Discard)
		for _, err := range []error{checkShareErr, checkRowErr, writeErr, f.verifyShare(1, nil), f.combineShares(t.Context(), shares)} {
			if message := fmt.Sprint(err); !strings.Contains(message, "list has 3 rows") && !strings.Contains(message, "range of 3 rows") {
				t.Errorf("%+v: got %v, expected a refusal of the range", f.slice, err)
			}
		}
	}
}

func TestInvalidKeyMaterialIsRefused(t *testing.T) {
	keys := cryptotest.DealKeys(3)
	_, err := decrypt.NewCommittee(3, [elgamal.KeyCount][]*group.Point{})
	checkMessage(t, err, "decrypt: threshold is 0, expected 1 to operatorCount 3")
	_, err = decrypt.NewCommittee(1, keys.Commitments)
	checkMessage(t, err, "decrypt: threshold is 2, expected 1 to operatorCount 1")
	keys.Commitments[8] = keys.Commitments[8][:1]
	_, err = decrypt.NewCommittee(3, keys.Commitments)
	checkMessage(t, err, "decrypt: key 9 has 1 commitments, expected 2")
	_, err = keys.Committee.NewKeyShare(0, keys.Values[0])
	checkMessage(t, err, "decrypt: operator is 0, expected 1 to 3")
	keys.Values[2][8] = keys.Values[1][8]
	_, err = keys.Committee.NewKeyShare(2, keys.Values[2])
	checkMessage(t, err, "decrypt: operator 2's share of key 9 does not match the commitments")
}

func TestFormattedKeyShareHoldsNoScalar(t *testing.T) {
	share := cryptotest.DealKeys(1).Shares[0]
	for _, format := range []string{"%v", "%#v", "%s", "%x"} {
		if text := fmt.Sprintf(format, share); text != "key share of operator 1" {
			t.Errorf("format %s gives %q", format, text)
		}
	}
}

func TestLocalErrorsBlameNobody(t *testing.T) {
	f := newFixture(3, 2)
	shares := f.createShares(1, 3)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if err := f.combineShares(cancelled, shares); err != context.Canceled {
		t.Errorf("got %v, expected context.Canceled", err)
	}
	for cause, reader := range map[error]io.ReaderAt{
		cryptotest.ErrRead: cryptotest.FailingReader{},
		io.EOF:             io.NewSectionReader(shares[1].Data, 0, decrypt.GetShareSize(2)-1),
	} {
		shares[1].Data = reader
		err := f.combineShares(t.Context(), shares)
		if failed, ok := err.(*decrypt.ShareReadError); !ok || failed.Operator != 3 || !errors.Is(err, cause) {
			t.Errorf("got %v, expected a ShareReadError of operator 3 for %v", err, cause)
		}
	}
	cryptotest.SetHighBit(f.list[elgamal.PointSize:])
	for _, err := range []error{f.combineShares(t.Context(), shares), f.verifyShare(1, nil)} {
		checkMessage(t, err, "list row 1 holds a point that is not canonically encoded")
	}
}
