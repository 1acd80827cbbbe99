package protocol

import (
	"encoding/binary"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/platform/canonical"
)

func (n *Network) deriveCommittee() (*decrypt.Committee, error) {
	if err := n.validateDealings(); err != nil {
		return nil, err
	}
	committee, err := decrypt.DeriveCommittee(len(n.Dealings), n.Quorum(), func(index int) [][]Point { return n.Dealings[index].Commitments })
	if err != nil {
		return nil, canonical.NewMalformedError("dealings: %w", err)
	}
	return committee, nil
}

// Encryptor encrypts payloads for one network. It is safe for concurrent use.
type Encryptor struct {
	networkID Hash
	key       *elgamal.PublicKey
}

// NewEncryptor derives the joint public key of network.
func NewEncryptor(network *Network) (*Encryptor, error) {
	committee, err := network.deriveCommittee()
	if err != nil {
		return nil, err
	}
	return &Encryptor{network.ID, committee.GetPublicKey()}, nil
}

// Encrypt returns an unsigned submission for each payload. It uses all cores.
func (e *Encryptor) Encrypt(label uint64, payloads []Payload) []*Submission {
	submissions := make([]*Submission, len(payloads))
	for i, encryption := range e.key.Encrypt(e.networkID, label, payloads) {
		submission := &Submission{FormatVersion}
		binary.BigEndian.PutUint64(submission[labelOffset:], label)
		copy(submission[ciphertextOffset:], encryption.Ciphertext[:])
		copy(submission[proofOffset:], encryption.Proof[:])
		submissions[i] = submission
	}
	return submissions
}
