package elgamal_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/prooftest"
)

const testLabel = 7

var (
	keys           = cryptotest.DealKeys(3)
	publicKey      = keys.Committee.GetPublicKey()
	networkID      = [32]byte{1}
	plainEncryptor = prooftest.Encryptor{Key: publicKey, NetworkID: networkID, Label: testLabel}
)

func encryptRandomPayloads(count int) []elgamal.Encryption {
	return publicKey.Encrypt(networkID, testLabel, cryptotest.DrawPayloads(count))
}

// encryptWithError adds sign*G to the proof point at offset before the challenge is derived.
func encryptWithError(offset, sign int) elgamal.Encryption {
	point := ristretto255.NewGeneratorElement()
	if sign < 0 {
		point.Negate(point)
	}
	return plainEncryptor.Encrypt(&batch.DrawScalars(1)[0], func(e *elgamal.Encryption) { cryptotest.AddToPoint(e.Proof[offset:], point) })
}

// checkVerdict checks each of encryptions alone, and all of them among valid ones.
func checkVerdict(t *testing.T, expected error, encryptions ...elgamal.Encryption) {
	t.Helper()
	valid := encryptRandomPayloads(20)
	expectedVerdicts := make([]error, len(valid)+len(encryptions))
	for i := range encryptions {
		expectedVerdicts[9+i] = expected
		if verdict := elgamal.VerifyBatch(networkID, encryptions[i:i+1])[0]; verdict != expected {
			t.Errorf("encryption %d alone: got %v, expected %v", i, verdict, expected)
		}
	}
	if verdicts := elgamal.VerifyBatch(networkID, slices.Insert(valid, 9, encryptions...)); !slices.Equal(verdicts, expectedVerdicts) {
		t.Errorf("in a batch: got %v, expected %v", verdicts, expectedVerdicts)
	}
}

func TestProofGeneratorIsPinned(t *testing.T) {
	if encoding := hex.EncodeToString(prooftest.EncryptionGenerator.Bytes()); encoding != "60b33c05dba36f2feda46c51a49c88f57ff28d7ffe7d333c8807028c40d1ba74" {
		t.Fatalf("got generator %s", encoding)
	}
}

func TestEncryptionsVerifyAndDecrypt(t *testing.T) {
	edgePayloads := []elgamal.Payload{{}, elgamal.Payload(bytes.Repeat([]byte{0xff}, elgamal.PayloadSize))}
	for _, count := range []int{0, 1, 2, 15, 513} {
		payloads := append(edgePayloads, cryptotest.DrawPayloads(count)...)[:count]
		encryptions := publicKey.Encrypt(networkID, testLabel, payloads)
		if verdicts := elgamal.VerifyBatch(networkID, encryptions); !slices.Equal(verdicts, make([]error, count)) {
			t.Errorf("count %d: got verdicts %v", count, verdicts)
		}
		if !slices.Equal(keys.DecryptList(cryptotest.JoinCiphertexts(encryptions)), payloads) {
			t.Errorf("count %d: the ciphertexts decrypt to other payloads", count)
		}
	}
}

func TestEmbeddingRedrawsAllSpareBits(t *testing.T) {
	var union, intersection = [32]byte{}, [32]byte{0: 0xff, 30: 0xff, 31: 0xff}
	for _, encryption := range publicKey.Encrypt(networkID, testLabel, make([]elgamal.Payload, 64)) {
		row := cryptotest.Must(batch.DecodePoints(encryption.Ciphertext[:]))
		for i, value := range batch.SubtractPoints(row[9], batch.MultiplyPoint(keys.Values[0][8], row[0])).Bytes() {
			union[i] |= value
			intersection[i] &= value
		}
	}
	if union != [32]byte{0: 0xfe, 30: 0xff, 31: 0x7f} || intersection != [32]byte{} {
		t.Fatalf("the embeddings of a zero block have bit union %x and intersection %x", union, intersection)
	}
}

func TestPlainEncryptorAgrees(t *testing.T) {
	// A zero randomizer makes every ciphertext point the identity.
	for _, randomizer := range []*group.Scalar{&batch.DrawScalars(1)[0], batch.NewScalar(0)} {
		checkVerdict(t, nil, plainEncryptor.Encrypt(randomizer, func(*elgamal.Encryption) {}))
	}
}

func TestEachEquationIsChecked(t *testing.T) {
	for name, encryptions := range map[string][]elgamal.Encryption{
		"E1":                           {encryptWithError(32, 1)},
		"E2":                           {encryptWithError(64, 1)},
		"E2 with unequal logarithms":   {encryptWithError(0, 1)},
		"opposite errors in E1 of two": {encryptWithError(32, 1), encryptWithError(32, -1)},
		"opposite errors in E2 of two": {encryptWithError(64, 1), encryptWithError(64, -1)},
		"opposite errors in E1 and E2": {plainEncryptor.Encrypt(batch.NewScalar(5), func(e *elgamal.Encryption) {
			cryptotest.AddOppositeErrors(e.Proof[32:], e.Proof[64:])
		})},
	} {
		t.Run(name, func(t *testing.T) { checkVerdict(t, elgamal.ErrInvalidProof, encryptions...) })
	}
}

func TestRelatedCopiesAreRejected(t *testing.T) {
	originals := encryptRandomPayloads(2)
	doublePoints := func(data []byte) {
		for i, point := range cryptotest.Must(batch.DecodePoints(data)) {
			cryptotest.AddToPoint(data[32*i:], point)
		}
	}
	for name, alter := range map[string]func(e *elgamal.Encryption){
		"relabelled": func(e *elgamal.Encryption) { e.Label++ },
		"re-randomized": func(e *elgamal.Encryption) {
			for column, base := range publicKey.GetBases() {
				cryptotest.AddToPoint(e.Ciphertext[32*column:], base)
			}
			cryptotest.AddToPoint(e.Proof[:], prooftest.EncryptionGenerator)
		},
		"scaled": func(e *elgamal.Encryption) {
			doublePoints(e.Ciphertext[:])
			doublePoints(e.Proof[:96])
			response := cryptotest.Must(new(group.Scalar).SetCanonicalBytes(e.Proof[96:]))
			copy(e.Proof[96:], response.Add(response, response).Bytes())
		},
		"another proof": func(e *elgamal.Encryption) { e.Proof = originals[1].Proof },
		"columns reordered": func(e *elgamal.Encryption) {
			copy(e.Ciphertext[32:], slices.Concat(e.Ciphertext[64:96], e.Ciphertext[32:64]))
		},
		"lifted from a shuffle": func(e *elgamal.Encryption) {
			copy(e.Ciphertext[:], prooftest.StageProver{Key: publicKey}.Shuffle(e.Ciphertext[:]).Output)
		},
	} {
		t.Run(name, func(t *testing.T) {
			related := originals[0]
			alter(&related)
			checkVerdict(t, elgamal.ErrInvalidProof, related)
		})
	}
	t.Run("spliced", func(t *testing.T) {
		spliced := slices.Repeat(originals[:1], elgamal.ColumnCount)
		for column := range spliced {
			copy(spliced[column].Ciphertext[32*column:][:32], originals[1].Ciphertext[32*column:])
		}
		checkVerdict(t, elgamal.ErrInvalidProof, spliced...)
	})
	if verdict := elgamal.VerifyBatch([32]byte{2}, originals)[0]; verdict != elgamal.ErrInvalidProof {
		t.Errorf("on another network: got %v, expected ErrInvalidProof", verdict)
	}
}

func TestNonCanonicalEncodingsAreRejected(t *testing.T) {
	encryptions := encryptRandomPayloads(1)
	cryptotest.AddGroupOrder(encryptions[0].Proof[96:])
	for index := range elgamal.ColumnCount + 3 {
		encryptions = append(encryptions, plainEncryptor.Encrypt(batch.NewScalar(3), func(e *elgamal.Encryption) {
			if index < elgamal.ColumnCount {
				cryptotest.SetHighBit(e.Ciphertext[32*index:])
			} else {
				cryptotest.SetHighBit(e.Proof[32*(index-elgamal.ColumnCount):])
			}
		}))
	}
	checkVerdict(t, elgamal.ErrInvalidEncoding, encryptions...)
}

func TestVerdictsAcrossBlocks(t *testing.T) {
	encryptions := encryptRandomPayloads(2100)
	expected := make([]error, len(encryptions))
	for _, index := range []int{0, 63, 64, 511, 512, 599, 2047, 2048, 2099} {
		encryptions[index].Label++
		expected[index] = elgamal.ErrInvalidProof
	}
	for _, index := range []int{65, 127, 128, 1100} {
		cryptotest.SetHighBit(encryptions[index].Ciphertext[:])
		expected[index] = elgamal.ErrInvalidEncoding
	}
	if verdicts := elgamal.VerifyBatch(networkID, encryptions); !slices.Equal(verdicts, expected) {
		t.Fatalf("got %v, expected %v", verdicts, expected)
	}
}

// Weights that repeated from one decoding block or part to the next would let these errors cancel.
func TestOppositeErrorsInDifferentBlocksAreRejected(t *testing.T) {
	valid := encryptRandomPayloads(2048)
	for _, distance := range []int{32, 128, 512, 1024} {
		encryptions, expected := slices.Clone(valid), make([]error, len(valid))
		for index, sign := range map[int]int{len(valid) - 1: 1, len(valid) - 1 - distance: -1} {
			encryptions[index], expected[index] = encryptWithError(32, sign), elgamal.ErrInvalidProof
		}
		if !slices.Equal(elgamal.VerifyBatch(networkID, encryptions), expected) {
			t.Errorf("distance %d: expected exactly the two invalid proofs to be rejected", distance)
		}
	}
}

func TestDegeneratePublicKeysAreRejected(t *testing.T) {
	for expected, point := range map[string]*group.Point{
		"elgamal: public key point 9 is the identity":  ristretto255.NewIdentityElement(),
		"elgamal: public key points 2 and 9 are equal": publicKey.GetPoints()[1],
	} {
		points := publicKey.GetPoints()
		points[8] = point
		if _, err := elgamal.NewPublicKey(points); fmt.Sprint(err) != expected {
			t.Errorf("got %v, expected %s", err, expected)
		}
	}
}

func TestListCacheAndErrors(t *testing.T) {
	data := keys.EncryptList(cryptotest.DrawPayloads(520))
	expected := bytes.Clone(data[510*elgamal.RowSize:])
	list := cryptotest.OpenList(data)
	if err := list.Preload(t.Context()); err != nil {
		t.Fatal(err)
	}
	cryptotest.SetHighBit(data[515*elgamal.RowSize+64:])
	var rows group.Matrix
	if err := list.ReadRows(&rows, new(batch.Buffer), 510, 520); err != nil {
		t.Fatalf("a preloaded list read its source: %v", err)
	}
	encoded := make([]byte, len(expected))
	if rows.Encode(encoded); !bytes.Equal(encoded, expected) {
		t.Error("cached rows encode differently")
	}
	list.Release()
	if invalid, ok := errors.AsType[*elgamal.InvalidRowError](list.Preload(t.Context())); !ok || invalid.Row != 515 {
		t.Errorf("got %v, expected an InvalidRowError for row 515", invalid)
	}
}

// Two lists exchange recycled blocks while each is read across a block boundary.
func TestReadsDuringBlockRecycling(t *testing.T) {
	const start, end = elgamal.BlockRowCount - 3, elgamal.BlockRowCount + 4
	var tasks sync.WaitGroup
	for range 2 {
		data := bytes.Repeat(keys.EncryptList(cryptotest.DrawPayloads(10)), end/10)
		list := cryptotest.OpenList(data)
		ctx, stopReading := context.WithCancel(t.Context())
		tasks.Go(func() {
			defer stopReading()
			for range 4 {
				list.Release()
				if err := list.Preload(ctx); err != nil {
					t.Error(err)
				}
			}
		})
		tasks.Go(func() {
			rows, encoded := new(group.Matrix), make([]byte, (end-start)*elgamal.RowSize)
			for isLastRead := false; !isLastRead && !t.Failed(); {
				isLastRead = ctx.Err() != nil
				if err := list.ReadRows(rows, new(batch.Buffer), start, end); err != nil {
					t.Error(err)
				} else if rows.Encode(encoded); !bytes.Equal(encoded, data[start*elgamal.RowSize:]) {
					t.Error("ReadRows returned rows that differ from the list's bytes")
				}
			}
		})
	}
	tasks.Wait()
}

func FuzzVerifyBatch(f *testing.F) {
	valid := encryptRandomPayloads(2)
	f.Add(slices.Concat(valid[0].Ciphertext[:], valid[0].Proof[:]))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		encryption := elgamal.Encryption{Label: testLabel}
		copy(encryption.Proof[:], data[copy(encryption.Ciphertext[:], data):])
		single := elgamal.VerifyBatch(networkID, []elgamal.Encryption{encryption})[0]
		if verdicts := elgamal.VerifyBatch(networkID, []elgamal.Encryption{valid[1], encryption}); !slices.Equal(verdicts, []error{nil, single}) {
			t.Fatalf("got batch verdicts %v, expected nil and %v", verdicts, single)
		}
	})
}

func BenchmarkEncryptAndVerify(b *testing.B) {
	for _, count := range []int{1, 15, 512} {
		payloads := cryptotest.DrawPayloads(count)
		encryptions := publicKey.Encrypt(networkID, testLabel, payloads)
		for name, run := range map[string]func(){
			"encrypt":        func() { publicKey.Encrypt(networkID, testLabel, payloads) },
			"verify":         func() { elgamal.VerifyBatch(networkID, encryptions) },
			"verify_invalid": func() { elgamal.VerifyBatch([32]byte{2}, encryptions) },
		} {
			b.Run(fmt.Sprint(name, "/", count), func(b *testing.B) {
				for b.Loop() {
					run()
				}
			})
		}
	}
}
