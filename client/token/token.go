// Package token lets a wallet pay different amounts, and share a network with other wallets.
//
// A back end cannot read a payload, so the payload proves its own value with a token. The back end
// issues it blindly (RFC 9497), under the key of one denomination and epoch, and so cannot link it to the account.
//
// An app runs a [Device] with the [PublicKeys] that are built into it. The back end and the payout
// worker pass the [PrivateKeys] to sqlstore.OpenTokenStore. docs/tokens.md is the guide.
package token

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"petrel.example/petrel/protocol"
)

// Recipient is an address in a format of the wallet's choice, padded with zeros.
type Recipient [64]byte

// NewRecipient pads address.
func NewRecipient(address []byte) (recipient Recipient, err error) {
	if len(address) == 0 || len(address) > len(recipient) {
		return recipient, fmt.Errorf("the address has %d bytes, expected 1 to %d", len(address), len(recipient))
	}
	copy(recipient[:], address)
	return recipient, nil
}

// TrimPadding returns r without its trailing zeros. Slice r instead for a binary address, which can end with a zero.
func (r Recipient) TrimPadding() []byte { return bytes.TrimRight(r[:], "\x00") }

// Token is the start of a payload, which zeros fill up. It names neither its wallet nor its epoch,
// so that only the holder of the private keys can tell the wallets of a network apart.
type Token struct {
	Recipient Recipient
	Amount    uint32
	Serial    [32]byte
	// Authenticator is the pseudorandom function of Serial and Recipient, under the key of Amount.
	Authenticator [64]byte
}

// The offsets in a payload.
const (
	amountOffset        = len(Recipient{})
	serialOffset        = amountOffset + 4
	authenticatorOffset = serialOffset + 32
	tokenSize           = authenticatorOffset + 64
)

// EncodePayload is the inverse of DecodePayload.
func (t Token) EncodePayload() (payload protocol.Payload) {
	binary.Encode(payload[:], binary.BigEndian, t) // A token is smaller than a payload.
	return payload
}

// DecodePayload accepts any bytes, and verifies nothing.
func DecodePayload(payload protocol.Payload) Token {
	return Token{Recipient(payload[:]), binary.BigEndian.Uint32(payload[amountOffset:]),
		[32]byte(payload[serialOffset:]), [64]byte(payload[authenticatorOffset:])}
}

// encodeInput covers the recipient, so that a copied token cannot pay anybody else.
func (t *Token) encodeInput() []byte { return slices.Concat(t.Serial[:], t.Recipient[:]) }
