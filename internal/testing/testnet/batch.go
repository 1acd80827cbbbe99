package testnet

import (
	"math/rand/v2"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// GeneratePayloads returns count random payloads.
func GeneratePayloads(count int) []protocol.Payload {
	return cryptotest.DrawPayloads(count)
}

// EncryptPayloads returns an authorized submission for each payload.
func (n *Network) EncryptPayloads(label uint64, payloads []protocol.Payload) []*protocol.Submission {
	submissions := n.Encryptor.Encrypt(label, payloads)
	for _, submission := range submissions {
		submission.Authorize(n.ID, n.IssuerKey)
	}
	return submissions
}

// GenerateSubmissions returns count authorized submissions of random payloads.
func (n *Network) GenerateSubmissions(label uint64, count int) []*protocol.Submission {
	return n.EncryptPayloads(label, GeneratePayloads(count))
}

// Batch is a signed batch header with its content.
type Batch struct {
	roundrecord.SignedBatchHeader
	Submissions []*protocol.Submission
	IDs         []protocol.SubmissionID
}

// NewBatch returns the first batch of a fresh lane of source.
func (n *Network) NewBatch(source int, submissions []*protocol.Submission) Batch {
	return n.CompleteBatch(protocol.BatchHeader{Label: submissions[0].Label(), Source: source, Lane: rand.Uint64()}, submissions)
}

// NewChildBatch returns the batch that follows parent in its lane.
func (n *Network) NewChildBatch(parent Batch, submissions []*protocol.Submission) Batch {
	header := parent.Header
	header.Sequence, header.Parent = header.Sequence+1, header.Hash()
	return n.CompleteBatch(header, submissions)
}

// CompleteBatch sets the count, root and body hash of header and signs it.
func (n *Network) CompleteBatch(header protocol.BatchHeader, submissions []*protocol.Submission) Batch {
	ids := roundrecord.ComputeIDs(n.ID, submissions)
	header.Count, header.Root = len(ids), roundrecord.ComputeIDRoot(ids)
	header.Body = contenthash.Sum(roundrecord.JoinSubmissions(submissions))
	return Batch{n.SignBatchHeader(header), submissions, ids}
}

// SignBatchHeader returns header signed by its source.
func (n *Network) SignBatchHeader(header protocol.BatchHeader) roundrecord.SignedBatchHeader {
	return roundrecord.SignedBatchHeader{Header: header, Signature: n.GetKeys(header.Source).Sign(header.Statement())}
}

// NewReceipts returns a receipt for each submission of batch.
func (n *Network) NewReceipts(batch Batch) []protocol.Receipt {
	tree, acks := roundrecord.NewIDTree(batch.IDs), n.SignQuorum(batch.Header.AckStatement())
	receipts := make([]protocol.Receipt, len(batch.IDs))
	for i, id := range batch.IDs {
		receipts[i] = roundrecord.NewReceipt(id, batch.Header, tree, i, acks)
	}
	return receipts
}
