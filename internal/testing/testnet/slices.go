package testnet

import (
	"bytes"
	"context"
	"slices"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// DecryptChain has operators decrypt the last list, in one slice for each shuffler
// if it has enough rows, and signs the header.
func (t *Transcript) DecryptChain(operators []int) {
	last, _ := t.GetLastStage()
	decrypted := make([]roundrecord.DecryptedSlice, min(len(t.Shuffles), last.RowCount))
	for i := range decrypted {
		slice := roundrecord.Slice{Start: i * last.RowCount / len(decrypted), End: (i + 1) * last.RowCount / len(decrypted)}
		decrypted[i] = t.CheckPlaintexts(slice, t.DecryptSlice(slice), operators)
	}
	t.SetSlices(decrypted)
}

// CreateShare returns operator's share file for slice of the last list.
func (t *Transcript) CreateShare(operator int, slice roundrecord.Slice) []byte {
	last, list := t.GetLastStage()
	var share bytes.Buffer
	err := t.Network.KeyShares[operator-1].WriteShare(context.Background(), last.GetSlice(t.Network.ID, slice), cryptotest.OpenColumns(list), nil, &share)
	return cryptotest.Must(share.Bytes(), err)
}

// SignShare stores file, and returns operator's record of it as a share of slice.
func (t *Transcript) SignShare(operator int, slice roundrecord.Slice, file []byte) roundrecord.Share {
	last, _ := t.GetLastStage()
	record := roundrecord.Share{Round: last.Round, Chain: last.ID(), Slice: slice, Operator: operator, File: t.StoreFile(file)}
	record.Signature = t.Network.GetKeys(operator).Sign(record.Statement())
	return record
}

// DecryptSlice returns the plaintext file of slice of the last list.
func (t *Transcript) DecryptSlice(slice roundrecord.Slice) []byte {
	var shares []decrypt.Share
	for _, operator := range ListOperators(t.Network.Quorum()) {
		shares = append(shares, decrypt.Share{Operator: operator, Data: bytes.NewReader(t.CreateShare(operator, slice)), SkipsProofs: true})
	}
	last, list := t.GetLastStage()
	var plaintexts bytes.Buffer
	err := t.Network.Committee.CombineSlice(context.Background(), last.GetSlice(t.Network.ID, slice), cryptotest.OpenColumns(list), shares, &plaintexts)
	return cryptotest.Must(plaintexts.Bytes(), err)
}

// CheckPlaintexts stores plaintexts, which may be wrong, and returns them with the
// honest check shares of operators.
func (t *Transcript) CheckPlaintexts(slice roundrecord.Slice, plaintexts []byte, operators []int) roundrecord.DecryptedSlice {
	last, list := t.GetLastStage()
	entry := roundrecord.DecryptedSlice{Slice: slice, Plaintexts: t.StoreFile(plaintexts)}
	for _, operator := range operators {
		data, err := t.Network.KeyShares[operator-1].CreateCheckShare(context.Background(), last.GetSlice(t.Network.ID, slice), cryptotest.OpenColumns(list), entry.Plaintexts)
		share := roundrecord.CheckShare{Round: last.Round, Chain: last.ID(), Slice: slice, Plaintexts: entry.Plaintexts, Operator: operator, Data: cryptotest.Must(data, err)}
		share.Signature = t.Network.GetKeys(operator).Sign(share.Statement())
		entry.Shares = append(entry.Shares, share)
	}
	return entry
}

// SetSlices replaces the slices, derives the outputs from their plaintexts, and signs the header.
func (t *Transcript) SetSlices(decrypted []roundrecord.DecryptedSlice) {
	t.Records.Mix.Slices = decrypted
	t.SetMix(t.Records.Mix)
	var payloads []protocol.Payload
	for _, entry := range decrypted {
		for row := range slices.Chunk(t.GetFile(entry.Plaintexts), decrypt.PlaintextRowSize) {
			payloads = append(payloads, elgamal.ExtractPayload(row))
		}
	}
	outputs, _ := SortOutputs(payloads)
	t.SetOutputs(outputs)
}

// SortOutputs returns the outputs file of payloads, and its Merkle root.
func SortOutputs(payloads []protocol.Payload) (outputs []byte, root protocol.Hash) {
	for _, payload := range cryptotest.SortPayloads(slices.Clone(payloads)) {
		outputs = append(outputs, payload[:]...)
	}
	return outputs, roundrecord.ComputeRoot(outputs, protocol.PayloadSize)
}
