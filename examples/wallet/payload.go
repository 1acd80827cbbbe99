package main

import (
	"fmt"
	"regexp"

	"petrel.example/petrel/client/token"
	"petrel.example/petrel/protocol"
)

// unclaimedAccount receives the coins of malformed recipients. They cannot be
// refunded, because nobody knows who sent them.
const unclaimedAccount = "(unclaimed)"

var recipientPattern = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)

// instruction is the payload of a wallet without tokens, which zeros fill up.
type instruction struct {
	Recipient token.Recipient
}

func newInstruction(recipient string) (p instruction, err error) {
	if !recipientPattern.MatchString(recipient) {
		return p, fmt.Errorf("the recipient does not match %s", recipientPattern)
	}
	copy(p.Recipient[:], recipient)
	return p, nil
}

func (p instruction) encodePayload() (payload protocol.Payload) {
	copy(payload[:], p.Recipient[:])
	return payload
}

// formatRecipient cannot fail: a user can encrypt any bytes, and must not be able to stop the payout worker with them.
func formatRecipient(recipient token.Recipient) string {
	if text := recipient.TrimPadding(); recipientPattern.Match(text) {
		return string(text)
	}
	return unclaimedAccount
}
