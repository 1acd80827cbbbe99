// Package protocol defines Petrel's public formats: the network file,
// submissions, receipts, round headers, amendments, manifests and evidence,
// with the hashes and signature checks of each. docs/spec.md specifies the same
// bytes for other implementations.
//
// Wallets normally use package client, and auditors package verify.
package protocol

import "petrel.example/petrel/internal/crypto/elgamal"

// FormatVersion is the version of every format in this package but the transcript's.
const FormatVersion = 1

// TranscriptVersion is the version of the manifest and records of new transcripts.
// Transcripts of every earlier version can be parsed and verified.
const TranscriptVersion = 2

// Sizes of a payload and of its encryption.
const (
	// PayloadSize is the size of a plaintext in bytes.
	PayloadSize = elgamal.PayloadSize
	// KeyCount is the number of points in a plaintext and in the joint public key.
	KeyCount = elgamal.KeyCount
	// CiphertextSize is the size in bytes of a ciphertext, which is one row of a list.
	CiphertextSize = elgamal.RowSize
)

// Limits that hold in every network.
const (
	// MaxRound is the highest round or label. Every JSON parser represents it exactly.
	MaxRound = 1<<53 - 2
	// MinOperatorCount is the size of the smallest roster that tolerates a fault.
	MinOperatorCount = 3
	// MaxOperatorCount is the size of the largest roster.
	MaxOperatorCount = 63
	// MaxRoundSizeLimit is the highest value of max_round_size.
	MaxRoundSizeLimit = 1 << 24
	// MaxRowCount is the highest number of inputs in a round.
	MaxRowCount = 1 << 28
	// MaxBatchSize is the highest number of submissions in a batch.
	MaxBatchSize = 4096
	// MaxIssuerCount is the highest number of issuers at any label.
	MaxIssuerCount = 256
)
