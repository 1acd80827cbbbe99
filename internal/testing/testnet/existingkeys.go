package testnet

import (
	"crypto/ecdh"
	"crypto/ed25519"

	"petrel.example/petrel/protocol"
)

// NewWithKeys repeats the key generation of template, whose operators have the given keys. Unlike
// a real ceremony it accepts any parameters, such as a genesis time that is years ago.
func NewWithKeys(
	template protocol.Network, issuerKey ed25519.PrivateKey,
	identityKeys []ed25519.PrivateKey, shareKeys []*ecdh.PrivateKey,
) *Network {
	n := &Network{
		Network:   &protocol.Network{NetworkProposal: template.NetworkProposal, CeremonyID: template.CeremonyID},
		IssuerKey: issuerKey, IdentityKeys: identityKeys, ShareKeys: shareKeys,
	}
	n.generateJointKey()
	return n
}
