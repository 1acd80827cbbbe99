package token

import (
	"errors"
	"fmt"
	"slices"
)

// MaxTokenCount is the most tokens in one withdrawal.
const MaxTokenCount = 64

// ErrRepeatedRecipient refuses a withdrawal in which one recipient would receive several tokens. The round would show
// their sum, and the back end knows which accounts have withdrawn that amount.
var ErrRepeatedRecipient = errors.New(
	"each token needs a recipient of its own, or else their sum can identify the account",
)

// SplitAmount returns the denominations of the tokens that make up amount, the largest first.
func (k *PublicKeys) SplitAmount(amount uint64) (denominations []uint32, err error) {
	remainder := amount
	for _, denomination := range slices.Backward(k.denominations) {
		for ; remainder >= uint64(denomination) && len(denominations) < MaxTokenCount; remainder -= uint64(denomination) {
			denominations = append(denominations, denomination)
		}
	}
	if amount == 0 || remainder != 0 {
		return nil, fmt.Errorf("amount %d does not split into 1 to %d tokens of the denominations %v",
			amount, MaxTokenCount, k.denominations)
	}
	return denominations, nil
}

// planTokens returns the tokens of a withdrawal, without their authenticators.
func (d *Device) planTokens(name string, amount uint64, recipients []Recipient) (tokens []Token, err error) {
	denominations, err := d.Keys.SplitAmount(amount)
	if err != nil {
		return nil, err
	} else if name == "" || len(recipients) == 0 {
		return nil, errors.New("a withdrawal needs a name and a recipient")
	}
	useCounts := map[Recipient]int{}
	for index, denomination := range denominations {
		recipient := recipients[index%len(recipients)]
		if useCounts[recipient] > 0 && !d.AllowRepeatedRecipient {
			return nil, fmt.Errorf("%w: amount %d needs %d", ErrRepeatedRecipient, amount, len(denominations))
		}
		serial := d.Seed.deriveSerial(name, recipient, useCounts[recipient])
		tokens = append(tokens, Token{Recipient: recipient, Amount: denomination, Serial: serial})
		useCounts[recipient]++
	}
	return tokens, nil
}
