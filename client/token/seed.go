package token

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/crypto/voprf"
	"petrel.example/petrel/protocol"
)

// BackupSize is the size of every backup: a nonce, a payload and a tag of AES-GCM.
const BackupSize = 12 + protocol.PayloadSize + 16

// ErrOtherSeed means that the device's seed does not decrypt a backup of the account.
var ErrOtherSeed = errors.New("a withdrawal of this account was made with another seed")

// Seed is a random secret that the user backs up. Each secret of a token follows from it, so another
// device obtains the same token without a second debit. Whoever learns it can link the user's withdrawals.
type Seed [32]byte

func (s *Seed) deriveSecret(purpose string) []byte {
	secret, _ := hkdf.Key(sha256.New, s[:], nil, "wallet/v1/"+purpose, 32) // Only the length could be refused.
	return secret
}

// deriveSerial takes the number of earlier tokens that recipient has in the withdrawal.
func (s *Seed) deriveSerial(name string, recipient Recipient, useCount int) [32]byte {
	purpose := "serial"
	if useCount > 0 {
		purpose = fmt.Sprint("serial-", useCount)
	}
	return [32]byte(s.deriveSecret(fmt.Sprintf("%s/%s/%s", purpose, recipient.TrimPadding(), name)))
}

// blindToken gives each amount a blind of its own. The result is the same in every epoch.
func (s *Seed) blindToken(t Token) (voprf.Request, error) {
	secret := s.deriveSecret(fmt.Sprintf("blind/%x/%d", t.Serial, t.Amount))
	return voprf.BlindInput(t.encodeInput(), voprf.DeriveBlind(secret, "wallet/v1/blind"))
}

func (s *Seed) newBackupCipher() cipher.AEAD {
	block, _ := aes.NewCipher(s.deriveSecret("backup")) // Neither call fails for a key of 32 bytes.
	backupCipher, _ := cipher.NewGCMWithRandomNonce(block)
	return backupCipher
}

// encryptBackup returns what the back end keeps for the user: the recipient, which the seed
// cannot restore, and the epoch that the device has chosen, which the back end then cannot replace.
func (s *Seed) encryptBackup(t Token, epochNumber uint32) []byte {
	payload := t.EncodePayload()
	binary.BigEndian.PutUint32(payload[tokenSize:], epochNumber)
	return s.newBackupCipher().Seal(nil, nil, payload[:], nil)
}

func (s *Seed) decryptBackup(backup []byte) (t Token, epochNumber uint32, err error) {
	payload, err := s.newBackupCipher().Open(nil, nil, backup, nil)
	if err != nil || len(payload) != protocol.PayloadSize {
		return Token{}, 0, ErrOtherSeed
	}
	return DecodePayload(protocol.Payload(payload)), binary.BigEndian.Uint32(payload[tokenSize:]), nil
}
