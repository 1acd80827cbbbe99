package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"

	"petrel.example/petrel/protocol"
)

// unclaimedAccount receives the coins of malformed recipients. They cannot be
// refunded, because nobody knows who sent them.
const unclaimedAccount = "(unclaimed)"

var recipientPattern = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)

// instruction is the layout of a payload, which zeros fill up. A wallet without
// tokens uses only Recipient.
type instruction struct {
	Recipient [64]byte // Padded with zeros.
	Amount    uint32
	Serial    [32]byte
	Token     [64]byte
}

func newInstruction(recipient string) (p instruction, err error) {
	if !recipientPattern.MatchString(recipient) {
		return p, fmt.Errorf("the recipient does not match %s", recipientPattern)
	}
	copy(p.Recipient[:], recipient)
	return p, nil
}

// encodeTokenInput covers the recipient, so that a copied token cannot pay anybody else.
func (p instruction) encodeTokenInput() []byte { return slices.Concat(p.Serial[:], p.Recipient[:]) }

func (p instruction) encodePayload() (payload protocol.Payload) {
	binary.Encode(payload[:], binary.BigEndian, p) // An instruction is smaller than a payload.
	return payload
}

// decodePayload cannot fail: a user can encrypt any bytes, and must not be able
// to stop the payout worker with them.
func decodePayload(payload []byte) (p instruction) {
	binary.Decode(payload, binary.BigEndian, &p)
	return p
}

func (p instruction) getRecipient() string {
	if text := bytes.TrimRight(p.Recipient[:], "\x00"); recipientPattern.Match(text) {
		return string(text)
	}
	return unclaimedAccount
}
