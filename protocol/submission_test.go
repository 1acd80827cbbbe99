package protocol_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
)

// Offsets in a submission, as docs/spec.md gives them.
const (
	ciphertextOffset = 9
	proofOffset      = 329
	responseOffset   = 425
	issuerOffset     = 457
)

type submissionResult struct {
	SubmissionID protocol.SubmissionID `json:"submission_id,omitzero"`
	Code         string                `json:"code,omitempty"`
}

type submissionVectors = vectorfile.File[[]byte, submissionResult]

func TestSubmissionVectors(t *testing.T) {
	vectorfile.RunCases(t, "submissions.json", addSubmissionCases, func(file *submissionVectors, encoded []byte) (submissionResult, error) {
		return checkSubmission(file.Network, encoded)
	})
}

func checkSubmission(network *protocol.Network, encoded []byte) (submissionResult, error) {
	submission, err := protocol.ParseSubmission(encoded)
	if err == nil {
		err = protocol.NewConfiguration(network).VerifySubmissions([]*protocol.Submission{submission})[0]
	}
	switch {
	case err == nil:
		return submissionResult{SubmissionID: submission.ID(network.ID)}, nil
	case errors.Is(err, protocol.ErrInvalidSubmission):
		return submissionResult{Code: "invalid_submission"}, err
	case errors.Is(err, protocol.ErrUnauthorized):
		return submissionResult{Code: "unauthorized"}, err
	}
	return submissionResult{}, err
}

func addSubmissionCases(network *testnet.Network, file *submissionVectors) {
	original, other := network.GenerateSubmissions(7, 1)[0], network.GenerateSubmissions(7, 1)[0]
	invalid, unauthorized := submissionResult{Code: "invalid_submission"}, submissionResult{Code: "unauthorized"}
	file.AddCase("valid", original[:], submissionResult{SubmissionID: original.ID(network.ID)}, "")
	file.AddCase("empty", []byte{}, invalid, "0 bytes, expected 529")
	file.AddCase("one byte short", original[:protocol.SubmissionSize-1], invalid, "528 bytes, expected 529")
	file.AddCase("one byte long", slices.Concat(original[:], []byte{0}), invalid, "530 bytes, expected 529")

	addIssuerCase := func(name string, cause error, mutate func(*protocol.Submission)) {
		submission := *original
		mutate(&submission)
		file.AddCase(name, submission[:], unauthorized, cause.Error())
	}
	_, outsiderKey := testnet.GenerateSigningKey()
	addIssuerCase("unsigned", protocol.ErrUnsigned, func(s *protocol.Submission) { clear(s[issuerOffset:]) })
	addIssuerCase("unknown issuer", protocol.ErrUnknownIssuer, func(s *protocol.Submission) { s.Authorize(network.ID, outsiderKey) })
	addIssuerCase("signature of another submission", protocol.ErrInvalidIssuerSignature, func(s *protocol.Submission) { copy(s[issuerOffset:], other[issuerOffset:]) })
	addIssuerCase("signature for another network", protocol.ErrInvalidIssuerSignature, func(s *protocol.Submission) { s.Authorize(protocol.Hash{1}, network.IssuerKey) })
	addIssuerCase("signature scalar plus the group order", protocol.ErrInvalidIssuerSignature, func(s *protocol.Submission) { cryptotest.AddGroupOrder(s[len(s)-32:]) })

	// The issuer signs each of these copies, so that only the proof can refuse it.
	addCopyCase := func(name, message string, mutate func(*protocol.Submission)) {
		submission := *original
		mutate(&submission)
		submission.Authorize(network.ID, network.IssuerKey)
		file.AddCase(name, submission[:], invalid, message)
	}
	badProof, badEncoding := elgamal.ErrInvalidProof.Error(), elgamal.ErrInvalidEncoding.Error()
	addCopyCase("version 2", "unsupported format version 2", func(s *protocol.Submission) { s[0] = 2 })
	addCopyCase("label 0", "out of range", func(s *protocol.Submission) { *s = *network.GenerateSubmissions(0, 1)[0] })
	addCopyCase("label above the limit", "out of range", func(s *protocol.Submission) { *s = *network.GenerateSubmissions(protocol.MaxRound+1, 1)[0] })
	addCopyCase("relabelled", badProof, func(s *protocol.Submission) { s[ciphertextOffset-1]++ })
	addCopyCase("spliced", badProof, func(s *protocol.Submission) { copy(s.Ciphertext()[288:], other.Ciphertext()[288:]) })
	addCopyCase("columns reordered", badProof, func(s *protocol.Submission) {
		copy(s.Ciphertext()[32:], slices.Concat(s.Ciphertext()[64:96], s.Ciphertext()[32:64]))
	})
	addCopyCase("re-randomized by a shuffle", badProof, func(s *protocol.Submission) {
		copy(s.Ciphertext(), network.ShuffleList(s.Ciphertext()).List)
	})
	addCopyCase("response plus the group order", badEncoding, func(s *protocol.Submission) { cryptotest.AddGroupOrder(s[responseOffset:]) })

	addProverCase := func(name, message string, networkID protocol.Hash, alter func(*elgamal.Encryption)) {
		addCopyCase(name, message, func(s *protocol.Submission) {
			prover := prooftest.Encryptor{Key: network.Committee.GetPublicKey(), NetworkID: networkID, Label: s.Label()}
			encryption := prover.Encrypt(cryptotest.Must(ristretto255.NewScalar().SetUniformBytes(other[:64])), alter)
			copy(s[ciphertextOffset:], encryption.Ciphertext[:])
			copy(s[proofOffset:], encryption.Proof[:])
		})
	}
	generator := ristretto255.NewGeneratorElement()
	addProverCase("proof for another network", badProof, protocol.Hash{1}, func(*elgamal.Encryption) {})
	addProverCase("only E1 fails", badProof, network.ID, func(e *elgamal.Encryption) { cryptotest.AddToPoint(e.Proof[32:], generator) })
	addProverCase("only E2 fails", badProof, network.ID, func(e *elgamal.Encryption) { cryptotest.AddToPoint(e.Proof[:], generator) })
	addProverCase("opposite errors in E1 and E2", badProof, network.ID, func(e *elgamal.Encryption) { cryptotest.AddOppositeErrors(e.Proof[32:], e.Proof[64:]) })
	addProverCase("last column with its high bit set", badEncoding, network.ID, func(e *elgamal.Encryption) { cryptotest.SetHighBit(e.Ciphertext[288:]) })
}

func TestBatchAndSingleVerdictsAgree(t *testing.T) {
	network, file := testnet.New(3), &submissionVectors{}
	addSubmissionCases(network, file)
	submissions := network.GenerateSubmissions(7, 300)
	expected := make([]error, len(submissions))
	for i, testCase := range file.Cases {
		if len(testCase.Input) == protocol.SubmissionSize {
			submissions[11*i] = (*protocol.Submission)(testCase.Input)
			_, expected[11*i] = checkSubmission(network.Network, testCase.Input)
		}
	}
	for i, verdict := range protocol.NewConfiguration(network.Network).VerifySubmissions(submissions) {
		if fmt.Sprint(verdict) != fmt.Sprint(expected[i]) {
			t.Errorf("submission %d: verdict %v, expected %v", i, verdict, expected[i])
		}
	}
}

func TestOpenAdmissionRefusesOnlyInvalidSignatures(t *testing.T) {
	network := testnet.New(3, func(p *protocol.NetworkProposal) { p.OpenAdmission = true })
	submissions := network.GenerateSubmissions(1, 3)
	clear(submissions[1][issuerOffset:])
	submissions[2][issuerOffset+8] ^= 1
	verdicts := protocol.NewConfiguration(network.Network).VerifySubmissions(submissions)
	if expected := []error{nil, nil, protocol.ErrInvalidIssuerSignature}; !slices.Equal(verdicts, expected) {
		t.Errorf("verdicts %v, expected %v", verdicts, expected)
	}
	if err := errors.Join(protocol.VerifySubmissionProofs(network.ID, submissions)...); err != nil {
		t.Errorf("VerifySubmissionProofs must ignore the issuer fields: %v", err)
	}
}

func TestParseBodyDistinguishesSenderAndSourceFaults(t *testing.T) {
	network := testnet.New(3)
	batch := network.NewBatch(1, network.GenerateSubmissions(1, 3))
	for name, testCase := range map[string]struct {
		mutate   func(*protocol.BatchHeader)
		expected error
	}{
		"valid":       {func(*protocol.BatchHeader) {}, nil},
		"other body":  {func(h *protocol.BatchHeader) { h.Body[0]++ }, roundrecord.ErrWrongBody},
		"other count": {func(h *protocol.BatchHeader) { h.Count++ }, roundrecord.ErrInvalidBatch},
		"other label": {func(h *protocol.BatchHeader) { h.Label++ }, roundrecord.ErrInvalidBatch},
		"other root":  {func(h *protocol.BatchHeader) { h.Root[0]++ }, roundrecord.ErrInvalidBatch},
	} {
		header := batch.Header
		testCase.mutate(&header)
		if _, _, err := roundrecord.ParseBatchBody(header, network.ID, roundrecord.JoinSubmissions(batch.Submissions)); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, testCase.expected)
		}
	}
}

func FuzzSubmission(f *testing.F) {
	network, file := testnet.New(3), &submissionVectors{}
	addSubmissionCases(network, file)
	for _, testCase := range file.Cases {
		f.Add(testCase.Input)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		result, err := checkSubmission(network.Network, encoded)
		if isOriginal := bytes.Equal(encoded, file.GetInput("valid")); isOriginal != (result.Code == "") {
			t.Errorf("original: %v, code %q, error %v", isOriginal, result.Code, err)
		}
	})
}

func FuzzParseSubmissionID(f *testing.F) {
	for _, seed := range []string{newID(7, 1).String(), " 7-0X" + protocol.Hash{0xab}.String(), newID(0, 1).String(), "7-", "-"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		id, err := protocol.ParseSubmissionID(text)
		if err != nil {
			if !errors.Is(err, protocol.ErrMalformed) {
				t.Errorf("error %v, expected ErrMalformed", err)
			}
		} else if reparsed, err := protocol.ParseSubmissionID(id.String()); err != nil || reparsed != id || id.Label == 0 {
			t.Errorf("%s was parsed again as %s (error %v)", id, reparsed, err)
		}
	})
}
