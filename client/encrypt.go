package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// ErrWrongLabel marks a submission whose label is not close to the expected round.
var ErrWrongLabel = errors.New("wrong label")

// SubmissionError is the failure of one submission among many.
type SubmissionError struct {
	Index int // The index in the argument, from 0.
	Err   error
}

// Error names the index.
func (e *SubmissionError) Error() string {
	return fmt.Sprintf("submission at index %d: %v", e.Index, e.Err)
}

// Unwrap returns the cause.
func (e *SubmissionError) Unwrap() error { return e.Err }

// Encrypt returns a submission for each payload, for the round label, which is
// normally GetOpenRound. With a nil issuerKey they are unsigned. It is offline
// and uses all cores. Every call makes new submissions, so save the result
// before sending it.
func (c *Client) Encrypt(label uint64, payloads []protocol.Payload, issuerKey ed25519.PrivateKey) ([]*protocol.Submission, error) {
	if label < 1 || label > protocol.MaxRound {
		return nil, fmt.Errorf("%w: %d, expected 1 to %d", ErrWrongLabel, label, uint64(protocol.MaxRound))
	}
	encryptor, err := c.getEncryptor()
	if err != nil {
		return nil, err
	}
	submissions := encryptor.Encrypt(label, payloads)
	if issuerKey != nil {
		if err := c.signSubmissions(submissions, issuerKey); err != nil {
			return nil, err
		}
	}
	return submissions, nil
}

// Authorize checks each submission's proof and label, and signs all of them in
// place. A label may differ by one from round, which is normally GetOpenRound;
// a wider range would let a user collect authorizations and fill one later round
// with them. If a check fails, nothing is signed and the error is a
// *SubmissionError. It is offline and uses all cores.
func (c *Client) Authorize(round uint64, submissions []*protocol.Submission, issuerKey ed25519.PrivateKey) error {
	for index, err := range protocol.VerifySubmissionProofs(c.network.ID, submissions) {
		if label := submissions[index].Label(); err == nil && max(label, round)-min(label, round) > 1 {
			err = fmt.Errorf("%w: %d, expected round %d or an adjacent one", ErrWrongLabel, label, round)
		}
		if err != nil {
			return &SubmissionError{index, err}
		}
	}
	return c.signSubmissions(submissions, issuerKey)
}

func (c *Client) signSubmissions(submissions []*protocol.Submission, issuerKey ed25519.PrivateKey) error {
	if len(issuerKey) != ed25519.PrivateKeySize {
		return fmt.Errorf("issuer key has %d bytes, expected %d", len(issuerKey), ed25519.PrivateKeySize)
	}
	return parallel.For(context.Background(), len(submissions), func(_, index int) error {
		submissions[index].Authorize(c.network.ID, issuerKey)
		return nil
	})
}

// VerifyReceipt checks offline that a quorum signed for receipt.SubmissionID.
// Receipts of one batch share their signature checks.
func (c *Client) VerifyReceipt(receipt *protocol.Receipt) error {
	// The receipts of a batch arrive together, and would all miss the signature cache.
	mutex := &c.batchMutexes[receipt.Batch.Root[0]]
	mutex.Lock()
	defer mutex.Unlock()
	return receipt.Verify(c.verifier)
}
