package protocol

import (
	"encoding/binary"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/platform/canonical"
)

// GetFirstKey returns the key of the network file, whose ID is the network ID.
func (n *Network) GetFirstKey() (JointKey, error) {
	n = n.GetFile()
	if err := n.validateDealings(); err != nil {
		return JointKey{}, err
	}
	getCommitments := func(index int) [][]Point { return n.Dealings[index].Commitments }
	commitments, err := decrypt.SumCommitments(len(n.Dealings), n.Quorum(), getCommitments)
	if err != nil {
		return JointKey{}, canonical.NewMalformedError("dealings: %w", err)
	}
	return JointKey{commitments}, nil
}

func (n *Network) deriveCommittee() (*decrypt.Committee, error) {
	key, err := n.GetFirstKey()
	if err != nil {
		return nil, err
	}
	return key.deriveCommittee(n.GetFile())
}

// Encryptor encrypts payloads under one key of one network. It is safe for concurrent use.
type Encryptor struct {
	keyID Hash
	key   *elgamal.PublicKey
}

// NewEncryptor returns the encryptor of the first key of network.
func NewEncryptor(network *Network) (*Encryptor, error) {
	committee, err := network.deriveCommittee()
	if err != nil {
		return nil, err
	}
	return &Encryptor{network.ID, committee.GetPublicKey()}, nil
}

// NewEpochEncryptor returns the encryptor of a later key of network, which must have the key's roster: see
// Network.ForRound. The caller has found the key's ID in a verified header.
func NewEpochEncryptor(network *Network, key JointKey) (*Encryptor, error) {
	committee, err := key.deriveCommittee(network)
	if err != nil {
		return nil, err
	}
	return &Encryptor{key.ComputeID(network.ID), committee.GetPublicKey()}, nil
}

// Encrypt returns an unsigned submission for each payload. It uses all cores.
func (e *Encryptor) Encrypt(label uint64, payloads []Payload) []*Submission {
	submissions := make([]*Submission, len(payloads))
	for i, encryption := range e.key.Encrypt(e.keyID, label, payloads) {
		submission := &Submission{FormatVersion}
		binary.BigEndian.PutUint64(submission[labelOffset:], label)
		copy(submission[ciphertextOffset:], encryption.Ciphertext[:])
		copy(submission[proofOffset:], encryption.Proof[:])
		submissions[i] = submission
	}
	return submissions
}
