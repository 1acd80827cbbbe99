package client

import (
	"crypto/ed25519"

	"petrel.example/petrel/internal/platform/keyfile"
)

// LoadIssuerKey reads the file that "petrel issuer keygen" wrote to path.
func LoadIssuerKey(path string) (ed25519.PrivateKey, error) {
	return keyfile.ReadSigningKey(path, keyfile.Issuer)
}
