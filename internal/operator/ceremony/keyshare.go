package ceremony

import (
	"crypto/ecdh"
	"fmt"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/dkg"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// RecoverKeyShare decrypts the shares for operator in a verified network file,
// and checks their sum against the operator's public key shares.
func RecoverKeyShare(network *protocol.Network, operator int, shareKey *ecdh.PrivateKey) (*decrypt.KeyShare, error) {
	if err := checkShareKey(network.Operators[operator-1], shareKey); err != nil {
		return nil, err
	}
	dealings := make([]dkg.Dealing, len(network.Dealings))
	for offset, dealing := range network.Dealings {
		for _, ciphertext := range dealing.EncryptedShares {
			dealings[offset].EncryptedShares = append(dealings[offset].EncryptedShares, ciphertext)
		}
	}
	share, err := newCeremony(&network.NetworkProposal, network.CeremonyID).RecoverShare(dealings, operator, shareKey)
	if err != nil {
		return nil, err
	}
	committee, err := roundrecord.DeriveCommittee(network)
	if err != nil {
		return nil, err
	}
	return committee.NewKeyShare(operator, share)
}

func checkShareKey(operator protocol.Operator, shareKey *ecdh.PrivateKey) error {
	if publicKey := protocol.PublicKey(shareKey.PublicKey().Bytes()); publicKey != operator.ShareKey {
		return fmt.Errorf("share.key has public key %s, but the roster lists %s for %s", publicKey, operator.ShareKey, describeOperator(operator))
	}
	return nil
}

func newCeremony(proposal *protocol.NetworkProposal, ceremonyID protocol.Hash) dkg.Ceremony {
	ceremony := dkg.Ceremony{ID: ceremonyID, Roster: proposal.RosterHash(), Threshold: proposal.Quorum()}
	for _, operator := range proposal.Operators {
		ceremony.ShareKeys = append(ceremony.ShareKeys, operator.ShareKey)
	}
	return ceremony
}

// assembleNetwork returns the network file of dealings, without signatures. It
// omits the proofs of possession, which each operator verifies before it signs.
func assembleNetwork(proposal *protocol.NetworkProposal, ceremonyID protocol.Hash, dealings []*dkg.Dealing) *protocol.Network {
	network := &protocol.Network{NetworkProposal: *proposal, CeremonyID: ceremonyID}
	for _, dealing := range dealings {
		network.Dealings = append(network.Dealings, roundrecord.NewDealing(dealing.Commitments, dealing.EncryptedShares))
	}
	network.ID = network.ComputeID()
	return network
}
