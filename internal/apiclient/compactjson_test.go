package apiclient

import (
	"encoding/json"
	"reflect"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// listDocuments returns pointers to a receipt, a batch response, and lookups with and without the optional fields.
func listDocuments() []any {
	network := testnet.New(9)
	receipts := network.NewReceipts(network.NewBatch(1, network.GenerateSubmissions(1, 200)))
	single := network.NewReceipts(network.NewBatch(1, network.GenerateSubmissions(1, 1)))
	id, header := receipts[0].SubmissionID, protocol.Header{Version: 1, Round: 1, InputCount: 200}
	leaf := protocol.InputLeaf{SubmissionID: id, Path: receipts[0].Path}
	plain := protocol.RoundProof{Header: network.SignHeader(header), Leaves: []protocol.InputLeaf{leaf, leaf}}
	// Reflection fills the fields, so that a new one fails the test until the parser reads it.
	for field, value := range reflect.ValueOf(&header.HeaderKeys).Elem().Fields() {
		value.Set(reflect.ValueOf(map[reflect.Kind]any{reflect.Array: id.Hash, reflect.Uint64: uint64(7), reflect.Bool: true}[field.Type.Kind()]))
	}
	withKeys := protocol.RoundProof{Header: network.SignHeader(header)}
	return []any{
		&receipts[7],
		&wire.BatchResponse{Results: []wire.SubmitResult{{Receipt: &receipts[0]}, {Receipt: &single[0]}}},
		&wire.Lookup{SubmissionID: id, Status: wire.StatusPublished, Round: 1, Proof: &protocol.LookupProof{Rounds: []protocol.RoundProof{plain}}},
		&wire.Lookup{SubmissionID: id, Status: wire.StatusExpired, Proof: &protocol.LookupProof{Rounds: []protocol.RoundProof{plain, withKeys}}},
	}
}

func newLike(document any) any { return reflect.New(reflect.TypeOf(document).Elem()).Interface() }

// checkParsers fails if the compact parser accepts text with another result than package json.
func checkParsers(t *testing.T, text []byte, example any) (isAccepted bool) {
	actual, expected := newLike(example), newLike(example)
	if isAccepted = parseCompactJSON(text, actual); isAccepted {
		if err := json.Unmarshal(text, expected); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%s gives %+v, expected %+v (error %v)", text, actual, expected, err)
		}
	}
	return isAccepted
}

func TestCompactParserAgreesWithPackageJSON(t *testing.T) {
	for _, document := range listDocuments() {
		text, _ := json.Marshal(document)
		if !checkParsers(t, append(text, '\n'), document) {
			t.Errorf("%s is not accepted", text)
		}
		for index := range text {
			checkParsers(t, text[:index], document)
			for _, replacement := range []string{"", "0", "0" + string(text[index]), "-", ",", "]", `"`, "99999999999999999999"} {
				checkParsers(t, []byte(string(text[:index])+replacement+string(text[index+1:])), document)
			}
		}
	}
}

func FuzzCompactParser(f *testing.F) {
	documents := listDocuments()
	for _, document := range documents {
		text, _ := json.Marshal(document)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, document := range documents {
			checkParsers(t, text, document)
		}
	})
}

func BenchmarkParseReceipt(b *testing.B) {
	text, _ := json.Marshal(listDocuments()[0])
	b.Run("compact", func(b *testing.B) {
		for b.Loop() {
			parseCompactJSON(text, new(protocol.Receipt))
		}
	})
	b.Run("json", func(b *testing.B) {
		for b.Loop() {
			json.Unmarshal(text, new(protocol.Receipt))
		}
	})
}
