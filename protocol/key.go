package protocol

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/platform/canonical"
)

const (
	// KeyDelay is the number of labels from a key amendment's expiry_round to the first label of its key.
	// So the header of round r determines the key of each label up to r+KeyDelay.
	KeyDelay = 16
	// MinEpochRoundCount is the least number of rounds in a key_epoch_duration.
	MinEpochRoundCount = 20
	// DefaultKeyEpochDuration applies to a network that has KeyEpochMarker and no key_epoch_duration.
	DefaultKeyEpochDuration = 7 * 24 * time.Hour
)

// ErrUnknownKey marks a label whose key, or a key whose commitments, the caller has not obtained.
var ErrUnknownKey = errors.New("the encryption key is unknown")

// JointKey is the public result of one key generation.
type JointKey struct {
	// Commitments[j][k] is the sum of all dealers' commitments to coefficient k of the polynomial of key j.
	Commitments [][]Point `json:"commitments"`
}

// ComputeID returns the ID of k in the network networkID. The ID of the first key is the network ID instead.
func (k JointKey) ComputeID(networkID Hash) Hash {
	e := canonical.NewEncoder("petrel/v1/key").Append32(networkID).AppendInt(len(k.Commitments))
	for _, polynomial := range k.Commitments {
		e = e.AppendInt(len(polynomial))
		for _, commitment := range polynomial {
			e = e.Append32(commitment)
		}
	}
	return e.Sum()
}

func (k JointKey) deriveCommittee(network *Network) (*decrypt.Committee, error) {
	committee, err := decrypt.DecodeCommittee(network.OperatorCount(), network.Quorum(), k.Commitments)
	if err != nil {
		return nil, canonical.NewMalformedError("key: %w", err)
	}
	return committee, nil
}

// FindJointKey returns the element of the untrusted candidates that has the ID keyID.
func FindJointKey(networkID, keyID Hash, candidates []JointKey) (JointKey, error) {
	index := slices.IndexFunc(candidates, func(key JointKey) bool { return key.ComputeID(networkID) == keyID })
	if index < 0 {
		return JointKey{}, fmt.Errorf("%w: no commitments have the key ID %s", ErrUnknownKey, keyID)
	}
	return candidates[index], nil
}

// KeyChange is the content of a key amendment. The operators create it by themselves.
type KeyChange struct {
	ID     Hash `json:"id"`
	Parent Hash `json:"parent"` // The ID of the key that it replaces.
	Roster Hash `json:"roster"` // The ID of the roster that holds its shares.
}

// GetEpochRoundCount returns the number of labels for which a key is used before its scheduled rotation.
func (p *Parameters) GetEpochRoundCount() uint64 {
	duration := p.KeyEpochDuration
	if duration == 0 {
		duration = DefaultKeyEpochDuration
	}
	return max(uint64(duration/p.RoundDuration), MinEpochRoundCount)
}

func (p *Parameters) validateKeyEpochDuration() error {
	duration, minimum := p.KeyEpochDuration, MinEpochRoundCount*p.RoundDuration
	if duration != 0 && (duration < minimum || duration > maxKeyEpochDuration || duration%time.Millisecond != 0) {
		return canonical.NewMalformedError(
			"parameters: key_epoch_duration %v, expected 0, or whole milliseconds from %v (%d rounds) to %v",
			duration, minimum, MinEpochRoundCount, maxKeyEpochDuration)
	}
	return nil
}

func (a Amendment) validateKeyChange() error {
	switch {
	case a.Key == KeyChange{}:
		return nil
	case a.Key.ID.IsZero() || a.Key.Parent.IsZero() || a.Key.Roster.IsZero():
		return canonical.NewMalformedError("amendment: key requires id, parent and roster")
	case a.ExpiryRound > MaxRound-KeyDelay:
		return canonical.NewMalformedError("amendment: expiry_round %d of a key is out of range", a.ExpiryRound)
	case a.Digest() != (Amendment{Version: a.Version, ExpiryRound: a.ExpiryRound, Key: a.Key, Roster: a.Roster}).Digest():
		return canonical.NewMalformedError("amendment: a key amendment changes another setting")
	}
	return nil
}

// IsKeyAmendment reports whether a replaces the encryption key.
func (a Amendment) IsKeyAmendment() bool { return a.Key != KeyChange{} }

// CountRequiredApprovals returns the number of approvals with which a is approved. A key needs those of
// all operators, because a quorum may include only one honest shareholder.
func (a Amendment) CountRequiredApprovals(system QuorumSystem) int {
	if a.IsRosterKey() {
		return a.Roster.OperatorCount()
	} else if a.IsKeyAmendment() {
		return system.OperatorCount()
	}
	return system.Quorum()
}

// checkKeyChange returns nil if the keys let round adopt the unexpired key amendment.
func (c *Configuration) checkKeyChange(round uint64, amendment Amendment) error {
	change, rosterID := amendment.Key, c.LatestSettings().FindRoster(round).ID
	switch latest := c.keys.GetLatest(); {
	case !c.Settings(round).HasKeyEpochs:
		return fmt.Errorf("%w: label %d lacks marker %d", ErrAmendmentInapplicable, round, KeyEpochMarker)
	case change.Roster != rosterID && !amendment.IsRosterKey():
		return fmt.Errorf("%w: roster %s, expected %s", ErrAmendmentInapplicable, change.Roster, rosterID)
	case change.ID == latest.ID:
		return ErrAmendmentAdopted
	case change.Parent != latest.ID:
		return fmt.Errorf("%w: parent %s, expected the latest key %s", ErrAmendmentInapplicable, change.Parent,
			latest.ID)
	case latest.FirstLabel > round:
		return fmt.Errorf("%w: the parent applies only from label %d", ErrAmendmentInapplicable, latest.FirstLabel)
	}
	return nil
}
