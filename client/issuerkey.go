package client

import (
	"crypto"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/internal/platform/secret"
	"petrel.example/petrel/protocol"
)

// minIssuerRefreshInterval bounds the rate of the requests for amendments while the issuer key is unknown.
const minIssuerRefreshInterval = time.Second

// LoadIssuerKey reads the file that "petrel issuer keygen" wrote to path.
func LoadIssuerKey(path string) (ed25519.PrivateKey, error) {
	key, err := keyfile.ReadSigningKey(path, keyfile.Issuer)
	return key, secret.RedactError(err, path)
}

// isKeyAbsent is true for nil, and for a nil ed25519.PrivateKey inside the interface.
func isKeyAbsent(issuerKey crypto.Signer) bool {
	key, isInMemory := issuerKey.(ed25519.PrivateKey)
	return issuerKey == nil || (isInMemory && key == nil)
}

func getIssuerPublicKey(issuerKey crypto.Signer) (protocol.PublicKey, error) {
	if isKeyAbsent(issuerKey) {
		return protocol.PublicKey{}, protocol.ErrUnsigned
	} else if key, isInMemory := issuerKey.(ed25519.PrivateKey); isInMemory && len(key) != ed25519.PrivateKeySize {
		return protocol.PublicKey{}, fmt.Errorf("the issuer key has %d bytes, expected %d", len(key),
			ed25519.PrivateKeySize)
	}
	publicKey, _ := issuerKey.Public().(ed25519.PublicKey)
	if len(publicKey) != ed25519.PublicKeySize {
		return protocol.PublicKey{}, fmt.Errorf("%w: its public key is a %T, expected Ed25519",
			protocol.ErrUnknownIssuer, issuerKey.Public())
	}
	return protocol.PublicKey(publicKey), nil
}

// checkIssuer returns an error if the operators would refuse what issuerKey signs
// for label. Before it refuses a key, it asks them for an amendment that adds it.
func (c *Client) checkIssuer(label uint64, issuerKey crypto.Signer) error {
	publicKey, err := getIssuerPublicKey(issuerKey)
	if err != nil {
		return err
	}
	var refreshErr error
	if !slices.Contains(c.Configuration().Settings(label).Issuers, publicKey) {
		refreshErr = c.tracker.RefreshIfOlder(minIssuerRefreshInterval)
	}
	switch configuration := c.Configuration(); {
	case configuration.LatestSettings().IsAfterFinalRound(label):
		return fmt.Errorf("%w: %d, but the network closes with round %d", ErrWrongLabel, label,
			configuration.LatestSettings().FinalRound)
	case slices.Contains(configuration.Settings(label).Issuers, publicKey):
		return nil
	case refreshErr != nil:
		return fmt.Errorf("%w: public key %s is not a known issuer at label %d, and no operator could be asked for amendments (%v)",
			protocol.ErrUnknownIssuer, publicKey, label, refreshErr)
	}
	return fmt.Errorf("%w: public key %s is not an issuer of network %s at label %d", protocol.ErrUnknownIssuer,
		publicKey, c.network.ID, label)
}
