package client

import (
	"crypto"
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/protocol"
)

// encryptionChunkSize bounds the encryptor's intermediate copy.
const encryptionChunkSize = 16384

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
// normally from FetchOpenRound. It uses all cores. Every call makes new
// submissions, so save the result before sending it.
//
// With a nil issuerKey they are unsigned. Any other key must be an issuer at label.
// Encrypt is offline, except that it asks for amendments before it refuses an issuer key, and in a
// network with key epochs if no header that it has verified determines the encryption key of label.
// Of key epochs that were turned on after genesis, it learns through FetchOpenRound or RefreshConfiguration.
func (c *Client) Encrypt(
	label uint64, payloads []protocol.Payload, issuerKey crypto.Signer,
) ([]*protocol.Submission, error) {
	if label < 1 || label > protocol.MaxRound {
		return nil, fmt.Errorf("%w: %d, expected 1 to %d", ErrWrongLabel, label, uint64(protocol.MaxRound))
	}
	if !isKeyAbsent(issuerKey) { // This comes first, because its request can also bring a new encryption key.
		if err := c.checkIssuer(label, issuerKey); err != nil {
			return nil, err
		}
	}
	encryptor, err := c.tracker.GetEncryptor(label)
	if err != nil {
		return nil, err
	}
	submissions := make([]*protocol.Submission, 0, len(payloads))
	for chunk := range slices.Chunk(payloads, encryptionChunkSize) {
		submissions = append(submissions, encryptor.Encrypt(label, chunk)...)
	}
	if !isKeyAbsent(issuerKey) {
		if err := protocol.AuthorizeSubmissions(c.network.ID, submissions, issuerKey); err != nil {
			return nil, err
		}
	}
	return submissions, nil
}

// IsKeyOverdue reports whether no verified header determines the encryption key of label, and the latest
// known key is scheduled to be replaced by then. It is offline: RefreshConfiguration or AdoptAmendments clears it.
func (c *Client) IsKeyOverdue(label uint64) bool {
	replacementLabel := c.Configuration().Keys().GetLatest().FirstLabel + c.network.GetEpochRoundCount()
	return label >= replacementLabel && !c.view.IsKeyDetermined(label)
}

// Authorize checks each submission's proof and label, and signs all of them in
// place. A label may differ by one from round, which is normally GetOpenRound;
// a wider range would let a user collect authorizations and fill one later round
// with them. After an error nothing is signed. The fault of one submission is a
// *SubmissionError. Concurrent calls check their proofs in shared batches.
//
// issuerKey is an ed25519.PrivateKey, or any Ed25519 signer that is safe for
// concurrent use, such as a key in an HSM or KMS. A key that is not an issuer at a
// submission's label is refused with protocol.ErrUnknownIssuer. To learn of issuers
// and encryption keys, Authorize asks for the amendments once a round. If no operator
// answers within three seconds, it goes by those that it knows.
func (c *Client) Authorize(round uint64, submissions []*protocol.Submission, issuerKey crypto.Signer) error {
	// An amendment applies protocol.AmendmentDelay rounds after its adoption, and a key later still.
	c.tracker.RefreshIfOlder(c.network.RoundDuration)
	var labels []uint64
	for index, err := range c.proofs.verifyProofs(c.view, submissions) {
		label := submissions[index].Label()
		if err == nil && max(label, round)-min(label, round) > 1 {
			err = fmt.Errorf("%w: %d, expected round %d or an adjacent one", ErrWrongLabel, label, round)
		}
		if err != nil {
			return &SubmissionError{index, err}
		} else if !slices.Contains(labels, label) {
			labels = append(labels, label)
		}
	}
	for _, label := range labels {
		if err := c.checkIssuer(label, issuerKey); err != nil {
			return err
		}
	}
	if len(submissions) == 0 {
		return nil
	}
	return protocol.AuthorizeSubmissions(c.network.ID, submissions, issuerKey)
}
