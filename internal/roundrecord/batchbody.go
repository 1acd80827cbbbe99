package roundrecord

import (
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/protocol"
)

// Errors of ParseBatchBody.
var (
	// ErrWrongBody marks bytes that the header does not name. Whoever sent them is at fault.
	ErrWrongBody = errors.New("body does not match the batch header's content hash")
	// ErrInvalidBatch marks a body that contradicts its own header. The source is at fault.
	ErrInvalidBatch = errors.New("invalid batch")
)

// ComputeIDs returns the ID of each submission.
func ComputeIDs(networkID protocol.Hash, submissions []*protocol.Submission) []protocol.SubmissionID {
	ids := make([]protocol.SubmissionID, len(submissions))
	for i, submission := range submissions {
		ids[i] = submission.ID(networkID)
	}
	return ids
}

// ParseBatchBody checks body against the header's content hash, count, label and
// root. The caller then passes the submissions to Configuration.VerifySubmissions.
func ParseBatchBody(h protocol.BatchHeader, networkID protocol.Hash, body []byte) ([]*protocol.Submission, []protocol.SubmissionID, error) {
	if contenthash.Sum(body) != h.Body {
		return nil, nil, ErrWrongBody
	}
	submissions, err := SplitSubmissions(body)
	if err != nil || len(submissions) != h.Count {
		return nil, nil, fmt.Errorf("%w: %d bytes for %d submissions", ErrInvalidBatch, len(body), h.Count)
	}
	ids := ComputeIDs(networkID, submissions)
	if err := checkBatchIDs(h, ids); err != nil {
		return nil, nil, err
	}
	return submissions, ids, nil
}

// IsBatchProvablyInvalid reports whether the network file and keyID, the key of its label, show that no
// honest source signs h for body. No issuer signature does: an amendment may have added its issuer, even
// under the ID of a revoked one, because a 64-bit collision costs an issuer only 2^32 keys.
func IsBatchProvablyInvalid(h protocol.BatchHeader, network *protocol.Network, keyID protocol.Hash, body []byte) bool {
	submissions, _, err := ParseBatchBody(h, network.ID, body)
	if err != nil {
		return errors.Is(err, ErrInvalidBatch)
	}
	if keyID.IsZero() {
		return false
	}
	configuration := protocol.NewConfiguration(network).WithKeys(protocol.NewKeySchedule(keyID))
	return slices.ContainsFunc(configuration.VerifySubmissions(submissions), func(verdict error) bool {
		return errors.Is(verdict, protocol.ErrInvalidSubmission) || errors.Is(verdict, protocol.ErrUnsigned)
	})
}

// checkBatchIDs checks ids against the header's label and root.
func checkBatchIDs(h protocol.BatchHeader, ids []protocol.SubmissionID) error {
	for i, id := range ids {
		if id.Label != h.Label {
			return fmt.Errorf("%w: submission %d has label %d, expected %d", ErrInvalidBatch, i, id.Label, h.Label)
		}
	}
	if NewIDTree(ids).Root() != h.Root {
		return fmt.Errorf("%w: the submission IDs do not match the header's root", ErrInvalidBatch)
	}
	return nil
}

// SplitSubmissions splits concatenated submissions, such as a batch's body,
// without copying or checking them.
func SplitSubmissions(body []byte) ([]*protocol.Submission, error) {
	if len(body)%protocol.SubmissionSize != 0 {
		return nil, fmt.Errorf("%w: %d bytes, expected a multiple of %d", protocol.ErrInvalidSubmission, len(body), protocol.SubmissionSize)
	}
	submissions := make([]*protocol.Submission, 0, len(body)/protocol.SubmissionSize)
	for encoded := range slices.Chunk(body, protocol.SubmissionSize) {
		submissions = append(submissions, (*protocol.Submission)(encoded))
	}
	return submissions, nil
}

// JoinSubmissions is the inverse of SplitSubmissions.
func JoinSubmissions(submissions []*protocol.Submission) []byte {
	body := make([]byte, 0, len(submissions)*protocol.SubmissionSize)
	for _, submission := range submissions {
		body = append(body, submission[:]...)
	}
	return body
}
