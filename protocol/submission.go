package protocol

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/crypto/batchsig"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/internal/platform/parallel"
)

// The verdicts on a submission. Every verdict wraps one of them.
var (
	// ErrInvalidSubmission marks a wrong size, version, label, encoding or proof.
	ErrInvalidSubmission = errors.New("invalid submission")
	// ErrUnauthorized marks a missing or invalid issuer signature.
	ErrUnauthorized = errors.New("unauthorized submission")
)

// The causes of ErrUnauthorized.
var (
	ErrUnsigned               = fmt.Errorf("%w: no issuer signature", ErrUnauthorized)
	ErrUnknownIssuer          = fmt.Errorf("%w: the issuer is unknown or revoked", ErrUnauthorized)
	ErrInvalidIssuerSignature = fmt.Errorf("%w: invalid issuer signature", ErrUnauthorized)
)

// The layout of a submission, after its version byte.
const (
	labelOffset           = 1
	ciphertextOffset      = labelOffset + 8
	proofOffset           = ciphertextOffset + CiphertextSize
	issuerOffset          = proofOffset + elgamal.ProofSize
	issuerSignatureOffset = issuerOffset + issuerIDSize
	issuerIDSize          = 8

	// SubmissionSize is the size in bytes of a submission, signed or not.
	SubmissionSize = issuerSignatureOffset + ed25519.SignatureSize
)

// Payload is a plaintext.
type Payload = [PayloadSize]byte

// Submission is the wire form of an encrypted payload: version, label,
// ciphertext, proof, issuer key ID and issuer signature. In an unsigned
// submission the last two are zero.
type Submission [SubmissionSize]byte

// ParseSubmission checks the size, version and label of encoded. The result
// shares the memory of encoded.
func ParseSubmission(encoded []byte) (*Submission, error) {
	if len(encoded) != SubmissionSize {
		return nil, fmt.Errorf("%w: %d bytes, expected %d", ErrInvalidSubmission, len(encoded), SubmissionSize)
	}
	submission := (*Submission)(encoded)
	if err := submission.checkFormat(); err != nil {
		return nil, err
	}
	return submission, nil
}

func (s *Submission) checkFormat() error {
	if err := checkVersion(int(s[0])); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSubmission, err)
	}
	if !IsValidRound(s.Label()) {
		return fmt.Errorf("%w: label %d is out of range", ErrInvalidSubmission, s.Label())
	}
	return nil
}

// Label returns the round that the submission was encrypted for.
func (s *Submission) Label() uint64 { return binary.BigEndian.Uint64(s[labelOffset:]) }

// Ciphertext returns the submission's list row, which shares its memory.
func (s *Submission) Ciphertext() []byte { return s[ciphertextOffset:proofOffset:proofOffset] }

// ID returns the submission's ID in the network networkID. It checks nothing.
func (s *Submission) ID(networkID Hash) SubmissionID {
	e := make(canonical.Encoder, 0, 2*CiphertextSize).AppendString("petrel/v1/submission-id").Append32(networkID)
	return SubmissionID{s.Label(), append(e, s[labelOffset:proofOffset]...).Sum()}
}

// IsSigned reports whether the issuer fields are filled in.
func (s *Submission) IsSigned() bool {
	type issuerFields = [SubmissionSize - issuerOffset]byte
	return issuerFields(s[issuerOffset:]) != issuerFields{}
}

// GetIssuerID returns the issuer key ID. It verifies no signature.
func (s *Submission) GetIssuerID() [issuerIDSize]byte { return [issuerIDSize]byte(s[issuerOffset:]) }

// NamesIssuer reports whether the issuer key ID is that of issuer. It verifies no signature.
func (s *Submission) NamesIssuer(issuer PublicKey) bool {
	return s.GetIssuerID() == computeIssuerID(issuer)
}

// Authorize signs the submission in place. The issuer checks the label and calls
// Configuration.VerifySubmissionProofs first.
func (s *Submission) Authorize(networkID Hash, issuerKey ed25519.PrivateKey) {
	issuerID := computeIssuerID(PublicKey(issuerKey.Public().(ed25519.PublicKey)))
	copy(s[issuerOffset:], issuerID[:])
	copy(s[issuerSignatureOffset:], ed25519.Sign(issuerKey, s.encodeAuthorization(networkID)))
}

// encodeAuthorization returns the message that the issuer signs.
func (s *Submission) encodeAuthorization(networkID Hash) []byte {
	return s.ID(networkID).AppendTo(canonical.NewEncoder("petrel/v1/authorization").Append32(networkID))
}

func computeIssuerID(issuer PublicKey) [issuerIDSize]byte {
	hash := canonical.NewEncoder("petrel/v1/issuer-id").Append32(issuer).Sum()
	return [issuerIDSize]byte(hash[:])
}

// VerifySubmissionProofs checks the format and proof of each submission, but
// not its issuer, on all cores. A nil verdict means valid. keyID is the network ID
// until the network rotates its key: Configuration.VerifySubmissionProofs follows rotations.
func VerifySubmissionProofs(keyID Hash, submissions []*Submission) []error {
	return verifyInBlocks(submissions, func(block []*Submission, verdicts []error) {
		verifyProofs(keyID, block, verdicts)
	})
}

// VerifySubmissionProofs is the function of that name, with the key of each submission's label.
func (c *Configuration) VerifySubmissionProofs(submissions []*Submission) []error {
	return verifyInBlocks(submissions, c.verifyProofs)
}

func (c *Configuration) verifyProofs(submissions []*Submission, verdicts []error) {
	indexesByKey := map[Hash][]int{}
	for i, s := range submissions {
		keyID := c.keys.Find(s.Label()).ID
		indexesByKey[keyID] = append(indexesByKey[keyID], i)
	}
	for keyID, indexes := range indexesByKey {
		selected, results := make([]*Submission, len(indexes)), make([]error, len(indexes))
		for j, i := range indexes {
			selected[j] = submissions[i]
		}
		verifyProofs(keyID, selected, results)
		for j, i := range indexes {
			switch verdicts[i] = results[j]; {
			case keyID.IsZero():
				verdicts[i] = fmt.Errorf("%w: label %d: %w", ErrInvalidSubmission, selected[j].Label(), ErrUnknownKey)
			case keyID != c.network.ID && errors.Is(results[j], elgamal.ErrInvalidProof):
				verdicts[i] = fmt.Errorf("%w, or it is not for key %s of label %d: refresh the configuration, or upgrade a wallet of 0.4.0 or earlier",
					results[j], keyID, selected[j].Label())
			}
		}
	}
}

// VerifySubmissions checks the format, proof and issuer signature of each
// submission on all cores, with the key and issuers in force at its label. A nil verdict
// means valid.
func (c *Configuration) VerifySubmissions(submissions []*Submission) []error {
	return verifyInBlocks(submissions, func(block []*Submission, verdicts []error) {
		c.verifyProofs(block, verdicts)
		c.verifyIssuers(block, verdicts)
	})
}

func verifyInBlocks(submissions []*Submission, verifyBlock func(block []*Submission, verdicts []error)) []error {
	// Smaller blocks lose the gain of batching; larger ones only cost memory.
	const minBlockSize, maxBlockSize = 128, 2048
	workerCount := parallel.CountWorkers(len(submissions))
	blockSize := min(max(parallel.CountBlocks(len(submissions), workerCount), minBlockSize), maxBlockSize)
	verdicts := make([]error, len(submissions))
	// Neither the context nor the callback can fail.
	_ = parallel.ForBlocks(context.Background(), len(submissions), blockSize, func(_, start, end int) error {
		verifyBlock(submissions[start:end], verdicts[start:end])
		return nil
	})
	return verdicts
}

func verifyProofs(keyID Hash, submissions []*Submission, verdicts []error) {
	encryptions := make([]elgamal.Encryption, len(submissions))
	for i, s := range submissions {
		verdicts[i] = s.checkFormat()
		encryptions[i] = elgamal.Encryption{
			Label:      s.Label(),
			Ciphertext: elgamal.Ciphertext(s.Ciphertext()),
			Proof:      elgamal.Proof(s[proofOffset:]),
		}
	}
	for i, err := range elgamal.VerifyBatch(keyID, encryptions) {
		if err != nil && verdicts[i] == nil {
			verdicts[i] = fmt.Errorf("%w: %w", ErrInvalidSubmission, err)
		}
	}
}

// verifyIssuers checks the issuer fields of the submissions whose verdict is still nil.
func (c *Configuration) verifyIssuers(submissions []*Submission, verdicts []error) {
	indexesByIssuer, issuerIDs := map[PublicKey][]int{}, map[PublicKey][issuerIDSize]byte{}
	for i, s := range submissions {
		if verdicts[i] != nil {
			continue
		}
		settings := c.Settings(s.Label())
		if !s.IsSigned() {
			if !settings.OpenAdmission {
				verdicts[i] = ErrUnsigned
			}
			continue
		}
		issuerID := s.GetIssuerID()
		issuerIndex := slices.IndexFunc(settings.Issuers, func(key PublicKey) bool {
			if _, isCached := issuerIDs[key]; !isCached {
				issuerIDs[key] = computeIssuerID(key)
			}
			return issuerIDs[key] == issuerID
		})
		if issuerIndex < 0 {
			verdicts[i] = ErrUnknownIssuer
			continue
		}
		issuer := settings.Issuers[issuerIndex]
		indexesByIssuer[issuer] = append(indexesByIssuer[issuer], i)
	}
	for issuer, indexes := range indexesByIssuer {
		entries := make([]batchsig.Entry, len(indexes))
		for j, i := range indexes {
			s := submissions[i]
			entries[j] = batchsig.Entry{Message: s.encodeAuthorization(c.network.ID), Signature: SignatureBytes(s[issuerSignatureOffset:])}
		}
		for j, isValid := range batchsig.VarTimeVerify(issuer, entries) {
			if !isValid {
				verdicts[indexes[j]] = ErrInvalidIssuerSignature
			}
		}
	}
}
