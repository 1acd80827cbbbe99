package roundrecord

import (
	"petrel.example/petrel/internal/crypto/decrypt"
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

// DeriveCommittee recomputes the joint public key and every operator's public
// key shares from the dealings. It takes milliseconds, so keep the result.
func DeriveCommittee(network *protocol.Network) (*decrypt.Committee, error) {
	return decrypt.DeriveCommittee(len(network.Dealings), network.Quorum(), func(index int) [][]protocol.Point { return network.Dealings[index].Commitments })
}
