package token

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/voprf"
	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/protocol"
)

// maxClockSkew is how long before its start, and after the next one's, a back end sells the tokens of an epoch.
const maxClockSkew = 10 * time.Minute

// Epoch has one key for each denomination. Devices buy its tokens from Start until the next epoch's.
// They stay valid until the wallet retires the epoch.
type Epoch struct {
	Number uint32
	Start  time.Time
	// ID is a hash of the public keys.
	ID          protocol.Hash
	publicKeys  map[uint32]protocol.Hash
	privateKeys map[uint32]*voprf.PrivateKey // Nil in PublicKeys.
}

// PublicKeys are the epochs of a wallet. An app has them built in. If it took them from the back end,
// that could give each user different keys, and recognize the user's outputs by them.
type PublicKeys struct {
	epochs        []Epoch // In ascending order.
	denominations []uint32
}

// PrivateKeys can create and verify tokens. The zero value has no epoch.
type PrivateKeys struct {
	PublicKeys
}

// ListEpochs returns the epochs in ascending order.
func (k *PublicKeys) ListEpochs() []Epoch { return slices.Clone(k.epochs) }

// ListDenominations returns the amounts of the tokens in ascending order. All epochs have the same.
func (k *PublicKeys) ListDenominations() []uint32 { return slices.Clone(k.denominations) }

// FindEpoch returns the epoch with the given number.
func (k *PublicKeys) FindEpoch(number uint32) (epoch Epoch, isFound bool) {
	if index := slices.IndexFunc(k.epochs, func(epoch Epoch) bool { return epoch.Number == number }); index >= 0 {
		return k.epochs[index], true
	}
	return Epoch{}, false
}

// GetCurrentEpoch returns the last epoch that has started at the time now, or else the first.
func (k *PublicKeys) GetCurrentEpoch(now time.Time) Epoch {
	index := len(k.epochs) - 1
	for index > 0 && k.epochs[index].Start.After(now) {
		index--
	}
	return k.epochs[index]
}

// FindEpochOnSale returns the epoch with the given ID, if a device with a nearly right clock can choose it.
func (k *PublicKeys) FindEpochOnSale(id protocol.Hash, now time.Time) (Epoch, error) {
	index := slices.IndexFunc(k.epochs, func(epoch Epoch) bool { return epoch.ID == id })
	if index < 0 {
		return Epoch{}, fmt.Errorf("%w: the back end and the device have different keys", ErrEpochNotOnSale)
	} else if number := k.epochs[index].Number; number < k.GetCurrentEpoch(now.Add(-maxClockSkew)).Number ||
		number > k.GetCurrentEpoch(now.Add(maxClockSkew)).Number {
		return Epoch{}, fmt.Errorf("%w: the device uses epoch %d, expected %d; update the app, or correct its clock",
			ErrEpochNotOnSale, number, k.GetCurrentEpoch(now).Number)
	}
	return k.epochs[index], nil
}

// ErrEpochNotOnSale is the refusal of a purchase under other keys than the current ones.
var ErrEpochNotOnSale = errors.New("the token keys are not on sale, so nothing was debited")

// AddEpoch generates the keys of an epoch that follows the others, with the same denominations.
// It must not run concurrently with any other use of k.
func (k *PrivateKeys) AddEpoch(start time.Time, denominations []uint32) error {
	entry := epochEntry{Start: start.UTC().Truncate(time.Second), Private: map[uint32]protocol.Hash{}}
	if len(k.epochs) > 0 {
		entry.Number = k.epochs[len(k.epochs)-1].Number + 1
	}
	for _, denomination := range denominations {
		entry.Private[denomination] = voprf.GenerateKey()
	}
	return k.appendEpoch(entry)
}

// appendEpoch checks entry against the earlier epochs.
func (k *PublicKeys) appendEpoch(entry epochEntry) error {
	epoch := Epoch{Number: entry.Number, Start: entry.Start, publicKeys: entry.Public}
	if entry.Private != nil {
		epoch.publicKeys, epoch.privateKeys = map[uint32]protocol.Hash{}, map[uint32]*voprf.PrivateKey{}
	}
	for denomination, encoded := range entry.Private {
		key, err := voprf.ParsePrivateKey(encoded)
		if err != nil {
			return fmt.Errorf("denomination %d: %w", denomination, err)
		}
		epoch.publicKeys[denomination], epoch.privateKeys[denomination] = key.PublicKey, key
	}
	denominations := slices.Sorted(maps.Keys(epoch.publicKeys))
	if len(denominations) == 0 || denominations[0] == 0 {
		return fmt.Errorf("the denominations are %v, expected one or more positive ones", denominations)
	} else if len(k.epochs) > 0 {
		if last := k.epochs[len(k.epochs)-1]; epoch.Number <= last.Number || !epoch.Start.After(last.Start) {
			return fmt.Errorf("its number and start must be greater than those of epoch %d", last.Number)
		} else if !slices.Equal(denominations, k.denominations) { // A resumed withdrawal would be split into new tokens.
			return fmt.Errorf(
				"the denominations are %v, expected %v as in epoch %d",
				denominations,
				k.denominations,
				last.Number,
			)
		}
	}
	// Only its key tells the amount and the epoch of a token.
	isUsed := map[protocol.Hash]bool{}
	for _, earlier := range k.epochs {
		for _, key := range earlier.publicKeys {
			isUsed[key] = true
		}
	}
	encoder := canonical.NewEncoder("petrel/v1/token-epoch")
	for _, denomination := range denominations {
		key := epoch.publicKeys[denomination]
		if err := voprf.CheckElement(key); err != nil {
			return fmt.Errorf("denomination %d: %w", denomination, err)
		} else if isUsed[key] {
			return fmt.Errorf("denomination %d has the key of another denomination or epoch", denomination)
		}
		isUsed[key], encoder = true, encoder.AppendUint64(uint64(denomination)).Append32(key)
	}
	epoch.ID = encoder.Sum()
	k.epochs, k.denominations = append(k.epochs, epoch), denominations
	return nil
}
