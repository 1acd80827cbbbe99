package membership

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/protocol"
)

const (
	tokenPrefix  = "petrel-token-v1:"
	checksumSize = 4
)

// TokenSecret admits one worker.
type TokenSecret [16]byte

// Target is the coordinator that a worker trusts.
type Target struct {
	_         struct{} `cbor:",toarray"`
	Address   string
	Key       protocol.PublicKey
	NetworkID protocol.Hash
}

// Token is what a worker needs to join a pool.
type Token struct {
	_      struct{} `cbor:",toarray"`
	Target Target
	Secret TokenSecret
}

// Encode returns the token as one word.
func (t Token) Encode() string {
	data, _ := cbor.Marshal(t)
	checksum := sha256.Sum256(data)
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(slices.Concat(checksum[:checksumSize], data))
}

// ParseToken reverses Encode, and ignores white space. Its errors do not quote text.
func ParseToken(text string) (token Token, err error) {
	encoded, hasPrefix := strings.CutPrefix(strings.Join(strings.Fields(text), ""), tokenPrefix)
	if !hasPrefix {
		return token, fmt.Errorf("expected a token from \"petrel operator add-worker\", which starts with %q", tokenPrefix)
	}
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	checksum := sha256.Sum256(data[min(len(data), checksumSize):])
	if err != nil || !bytes.HasPrefix(data, checksum[:checksumSize]) {
		return token, errors.New("the token is truncated or mistyped")
	}
	return token, cbor.Unmarshal(data[checksumSize:], &token)
}
