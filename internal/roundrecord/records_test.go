package roundrecord_test

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// visitFieldChanges changes each scalar under value in turn, and calls check after
// each change. It extends every slice by one element, and skips signatures.
func visitFieldChanges(value reflect.Value, path string, check func(path string)) {
	switch value.Interface().(type) {
	case protocol.Signature, []protocol.Signature:
		return
	}
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		check(path + " presence")
		visitFieldChanges(value.Elem(), path, check)
		return
	case reflect.Struct:
		for i := range value.NumField() {
			visitFieldChanges(value.Field(i), path+"."+value.Type().Field(i).Name, check)
		}
		return
	case reflect.Slice:
		value.Set(reflect.Append(value, reflect.Zero(value.Type().Elem())))
		check(path + " length")
		fallthrough
	case reflect.Array:
		visitFieldChanges(value.Index(value.Len()-1), path, check)
		return
	case reflect.Bool:
		value.SetBool(true)
	case reflect.String:
		value.SetString("changed")
	case reflect.Int, reflect.Int64:
		value.SetInt(1 << 30)
	default:
		value.SetUint(value.Uint() + 1)
	}
	check(path)
}

func TestEveryFieldIsSignedAndSurvivesCBOR(t *testing.T) {
	type signedRecord interface{ Statement() protocol.Statement }
	for _, record := range []signedRecord{
		&protocol.BatchHeader{}, &roundrecord.Seal{}, &roundrecord.Decision{}, &protocol.Amendment{},
		&roundrecord.ShuffleV1{}, &roundrecord.ShareV1{}, &protocol.Header{},
		&roundrecord.Stage{}, &roundrecord.ShuffleProof{}, &roundrecord.Share{}, &roundrecord.CheckShare{},
	} {
		value, previous := reflect.ValueOf(record).Elem(), record.Statement()
		visitFieldChanges(value, value.Type().Name(), func(path string) {
			if record.Statement() == previous {
				t.Errorf("the statement does not depend on %s", path)
			}
			previous = record.Statement()
		})
		decoded := reflect.New(value.Type()).Interface()
		if err := machine.Decode(machine.Encode(record), decoded); err != nil || !reflect.DeepEqual(decoded, record) {
			t.Errorf("CBOR turned %+v into %+v (error %v)", record, decoded, err)
		}
	}
}

// forbiddenVerifier has three operators, and fails the test if it is asked to verify.
type forbiddenVerifier struct{ t *testing.T }

func (forbiddenVerifier) OperatorCount() int { return 3 }

func (forbiddenVerifier) Quorum() int { return 2 }

func (v forbiddenVerifier) Verify(statement protocol.Statement, _ protocol.Signature) error {
	v.t.Errorf("a signature of type %d was checked", statement.Type)
	return nil
}

func TestOversizedRecordsAreRefusedBeforeSignatureChecks(t *testing.T) {
	verifier := forbiddenVerifier{t}
	type verifiable interface{ Verify(protocol.Verifier) error }
	for name, record := range map[string]verifiable{
		"seal tips":        roundrecord.Seal{Round: 1, Tips: make([]roundrecord.Tip, roundrecord.MaxSealTips+1)},
		"seal amendments":  roundrecord.Seal{Round: 1, Amendments: make([]protocol.Amendment, roundrecord.MaxSealAmendments+1)},
		"stale tip":        roundrecord.Seal{Round: 3, Tips: []roundrecord.Tip{{Label: 1}}},
		"view":             roundrecord.Decision{Round: 1, View: protocol.MaxRound + 1},
		"shuffle rows":     roundrecord.ShuffleV1{Stage: roundrecord.StageV1{RowCount: protocol.MaxRowCount + 1, Position: 1, Operator: 1}},
		"shuffle position": roundrecord.ShuffleV1{Stage: roundrecord.StageV1{RowCount: 1, Position: 4, Operator: 1, Parent: protocol.Hash{1}}},
		"share rows":       roundrecord.ShareV1{RowCount: -1},
		"stage epoch":      roundrecord.SignedStage{Stage: roundrecord.Stage{RowCount: 1, Epoch: protocol.MaxRound + 1, Position: 1, Operator: 1}},
		"proof position":   roundrecord.ShuffleProof{Position: 4},
		"share slice":      roundrecord.Share{Slice: roundrecord.Slice{End: protocol.MaxRowCount + 1}},
		"check share data": roundrecord.CheckShare{Slice: roundrecord.Slice{End: 1}, Data: make([]byte, 1<<20)},
		"batch count":      roundrecord.SignedBatchHeader{Header: protocol.BatchHeader{Label: 1, Source: 1, Count: protocol.MaxBatchSize + 1}},
	} {
		if err := record.Verify(verifier); !errors.Is(err, protocol.ErrMalformed) {
			t.Errorf("%s: error %v, expected ErrMalformed", name, err)
		}
	}
}

func TestManifestFailsOnAnyChangedByte(t *testing.T) {
	network := testnet.New(3)
	text := network.NewTranscript(testnet.RoundPlan{}).Publish()[protocol.ManifestFile].Data
	if _, err := protocol.ParseManifest(network.Network, text); err != nil {
		t.Fatal(err)
	}
	for offset := range text {
		// Bit 5 is the letter case, which lenient JSON and hex parsers ignore.
		for _, mask := range []byte{0x01, 0x20} {
			text[offset] ^= mask
			if _, err := protocol.ParseManifest(network.Network, text); err == nil {
				t.Errorf("mask %#x at offset %d was accepted", mask, offset)
			}
			text[offset] ^= mask
		}
	}
}

func TestListOfEmptyRecordsIsRefusedBeforeDecoding(t *testing.T) {
	_, err := roundrecord.ParseTranscriptRecords([]byte(`{"version":1,"shuffles":[` + strings.Repeat("{},", 100_000) + `{}]}`))
	if expected := "malformed records.json: too many JSON values for 300029 bytes"; err == nil || err.Error() != expected {
		t.Errorf("error %v, expected %s", err, expected)
	}
}

// FuzzTranscriptFile checks that each parser accepts only what its encoder writes.
func FuzzTranscriptFile(f *testing.F) {
	network := testnet.New(3)
	directory := network.NewTranscript(testnet.RoundPlan{
		Batches:    []testnet.Batch{network.NewBatch(1, network.GenerateSubmissions(1, 2))},
		Amendments: []protocol.Amendment{network.ApproveAmendment(protocol.Amendment{MinRoundSize: 2})},
	}).Publish()
	for _, name := range []string{protocol.ManifestFile, protocol.HeaderFile, protocol.RecordsFile, protocol.BatchesFile, protocol.InputsFile} {
		f.Add(directory[name].Data)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if manifest, err := protocol.ParseManifest(network.Network, content); err == nil && !bytes.Equal(manifest.Encode(), content) {
			t.Error("a second encoding of a manifest was accepted")
		}
		if header, err := protocol.ParseSignedHeader(content); err == nil && !bytes.Equal(header.Encode(), content) {
			t.Error("a second encoding of a header was accepted")
		}
		if records, err := roundrecord.ParseTranscriptRecords(content); err == nil && !bytes.Equal(records.Encode(), content) {
			t.Error("a second encoding of records was accepted")
		}
		if ids, err := roundrecord.DecodeIDs(content); err == nil && !bytes.Equal(roundrecord.EncodeIDs(ids), content) {
			t.Error("a second encoding of IDs was accepted")
		}
		if header, ids, err := roundrecord.ReadBatchRecord(bytes.NewReader(content), 3); err == nil && !bytes.HasPrefix(content, roundrecord.AppendBatchRecord(nil, header, ids)) {
			t.Error("a second encoding of a batch record was accepted")
		}
	})
}
