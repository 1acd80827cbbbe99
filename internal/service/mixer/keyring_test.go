package mixer

import (
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// FixedKeyring is a Keyring with one key for all rounds, and the quorum system of that key.
type FixedKeyring struct {
	Keys     *cryptotest.Keys
	Operator int
}

func (k FixedKeyring) OperatorCount() int { return len(k.Keys.Shares) }

func (k FixedKeyring) Quorum() int { return len(k.Keys.Commitments[0]) }

func (k FixedKeyring) FindKey(uint64) (*roundrecord.Key, error) {
	commitments := make([][]protocol.Point, len(k.Keys.Commitments))
	for j, polynomial := range k.Keys.Commitments {
		for _, commitment := range polynomial {
			commitments[j] = append(commitments[j], protocol.Point(commitment.Bytes()))
		}
	}
	return &roundrecord.Key{Joint: protocol.JointKey{Commitments: commitments}, Committee: k.Keys.Committee}, nil
}

func (k FixedKeyring) EncodeShare(uint64) ([]byte, error) {
	return k.Keys.Shares[k.Operator-1].EncodeSecrets(), nil
}
