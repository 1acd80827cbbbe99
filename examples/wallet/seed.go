package main

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"petrel.example/petrel/protocol"
)

// seed is the secret that a user backs up. Each secret of a token follows from it, so
// that another device can obtain the same token without a second charge.
type seed [32]byte

// loadSeed reads the file of the flag -seed.
func loadSeed() (seed, error) {
	text, err := os.ReadFile(*seedPath)
	if err != nil {
		return seed{}, fmt.Errorf("-seed, which -token-keys requires: %w", errors.Unwrap(err)) // The path could be the seed itself.
	}
	var value protocol.Hash
	if text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text); err != nil || value.UnmarshalText(text) != nil {
		return seed{}, errors.New("-seed: expected a file with 64 hexadecimal digits")
	}
	return seed(value), nil
}

func (s seed) deriveSecret(purpose string) []byte {
	secret, _ := hkdf.Key(sha256.New, s[:], nil, "wallet/v1/"+purpose, 32) // Only the length could be refused.
	return secret
}

// deriveSerial returns the serial number of the token of one withdrawal.
func (s seed) deriveSerial(name, recipient string) [32]byte {
	return [32]byte(s.deriveSecret("serial/" + recipient + "/" + name))
}

// deriveBlind depends on the amount too, so that no two requests share a blind.
func (s seed) deriveBlind(payment instruction) []byte {
	secret := s.deriveSecret(fmt.Sprintf("blind/%x/%d", payment.Serial, payment.Amount))
	return encodeBinary(tokenSuite.Group().HashToScalar(secret, []byte("wallet/v1/blind")))
}

func (s seed) newBackupCipher() cipher.AEAD {
	block, _ := aes.NewCipher(s.deriveSecret("backup")) // Neither call fails for a key of 32 bytes.
	backupCipher, _ := cipher.NewGCMWithRandomNonce(block)
	return backupCipher
}

// encryptBackup returns what the back end keeps for the user. A token covers its
// recipient, which the seed alone cannot restore. All backups have one size.
func (s seed) encryptBackup(payment instruction) []byte {
	payload := payment.encodePayload()
	return s.newBackupCipher().Seal(nil, nil, payload[:], nil)
}

func (s seed) decryptBackup(backup []byte) (instruction, error) {
	payload, err := s.newBackupCipher().Open(nil, nil, backup, nil)
	if err != nil {
		return instruction{}, errors.New("a withdrawal of this account was made with another -seed")
	}
	return decodePayload(payload), nil
}
