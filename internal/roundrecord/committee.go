package roundrecord

import (
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/dkg"
	"petrel.example/petrel/protocol"
)

// NewDealing returns the dealing with the given encodings.
func NewDealing(commitments [][][32]byte, encryptedShares [][]byte) protocol.Dealing {
	dealing := protocol.Dealing{Commitments: make([][]protocol.Point, len(commitments))}
	for j, polynomial := range commitments {
		for _, commitment := range polynomial {
			dealing.Commitments[j] = append(dealing.Commitments[j], commitment)
		}
	}
	for _, share := range encryptedShares {
		dealing.EncryptedShares = append(dealing.EncryptedShares, share)
	}
	return dealing
}

// Key is one encryption key of a network, with every operator's public key shares.
type Key struct {
	ID        protocol.Hash
	Joint     protocol.JointKey
	Committee *decrypt.Committee
}

// DeriveKey returns the key keyID of network: the first one, or the element of the untrusted
// candidates that has this ID and belongs to the roster of network. It takes milliseconds, so keep the result.
func DeriveKey(network *protocol.Network, keyID protocol.Hash, candidates ...protocol.JointKey) (_ *Key, err error) {
	key := &Key{ID: keyID}
	if keyID == network.ID {
		network = network.GetFile()
		key.Joint, err = network.GetFirstKey()
	} else {
		key.Joint, err = protocol.FindJointKey(network.ID, keyID, candidates)
	}
	if err != nil {
		return nil, err
	}
	if key.Committee, err = decrypt.DecodeCommittee(network.OperatorCount(), network.Quorum(),
		key.Joint.Commitments); err != nil {
		return nil, err
	}
	return key, nil
}

// DeriveCommittee returns the committee of the first key of network.
func DeriveCommittee(network *protocol.Network) (*decrypt.Committee, error) {
	key, err := DeriveKey(network, network.ID)
	if err != nil {
		return nil, err
	}
	return key.Committee, nil
}

// SumDealings returns the key that the verified commitments of each dealer give.
func SumDealings(threshold int, dealings []dkg.Dealing) (protocol.JointKey, error) {
	commitments, err := decrypt.SumCommitments(len(dealings), threshold, func(index int) [][]protocol.Point {
		return NewDealing(dealings[index].Commitments, nil).Commitments
	})
	return protocol.JointKey{Commitments: commitments}, err
}
