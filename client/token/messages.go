package token

import (
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// MaxRequestSize bounds the JSON text of a device's Request.
const MaxRequestSize = 64 << 10

// Operation is the kind of a Request.
type Operation string

// A device can repeat each operation after any error.
const (
	// OperationPurchase debits the account for those tokens that it has not bought before, all or none.
	OperationPurchase Operation = "purchase"
	// OperationAuthorize signs a submission for a purchase, unless another one is pending or published.
	OperationAuthorize Operation = "authorize"
	// OperationOutcome returns the state of a purchase's last submission.
	OperationOutcome Operation = "outcome"
	// OperationBackups lists the backups of the purchases without a published submission.
	OperationBackups Operation = "backups"
)

// Request is a message from a device to its back end. Both SDKs use the same JSON text.
type Request struct {
	Operation Operation `json:"operation"`
	// EpochID and Purchases belong to OperationPurchase.
	EpochID   protocol.Hash `json:"epoch_id,omitzero"`
	Purchases []Purchase    `json:"purchases,omitempty"`
	// Blinded names the purchase of OperationAuthorize and OperationOutcome.
	Blinded protocol.Hash `json:"blinded,omitzero"`
	// Attempt belongs to OperationAuthorize.
	Attempt Attempt `json:"attempt,omitzero"`
}

// Purchase is all that the back end learns of a token.
type Purchase struct {
	Amount  uint32            `json:"amount"`
	Blinded protocol.Hash     `json:"blinded"`
	Backup  protocol.HexBytes `json:"backup"`
}

// Attempt is one encryption of a token.
type Attempt struct {
	NetworkID  protocol.Hash     `json:"network_id"`
	Submission protocol.HexBytes `json:"submission"`
	// IsPublished is only for Storage. It says that the back end has once reported the token's publication.
	IsPublished bool `json:"is_published,omitempty"`
}

// Response answers a Request.
type Response struct {
	// Evaluations has one entry for each of the request's Purchases.
	Evaluations []Evaluation `json:"evaluations,omitempty"`
	// OperationAuthorize returns either the signed submission or the reason for its refusal.
	Submission protocol.HexBytes `json:"submission,omitempty"`
	Refusal    string            `json:"refusal,omitempty"`
	// Status is wire.StatusUnknown before the first submission. Round is 0 unless it is published, and once its charge is
	// purged.
	Status wire.SubmissionStatus `json:"status,omitempty"`
	Round  uint64                `json:"round,omitempty"`
	// Backups is the result of OperationBackups.
	Backups []protocol.HexBytes `json:"backups,omitempty"`
}

// Evaluation is a blinded token, with the backup of the request that was debited.
type Evaluation struct {
	Evaluated protocol.Hash     `json:"evaluated"`
	Proof     protocol.HexBytes `json:"proof"`
	Backup    protocol.HexBytes `json:"backup"`
}
