package protocol

import (
	"slices"
	"sort"

	"petrel.example/petrel/internal/platform/canonical"
)

// HeaderKeys is the part of a header that names the encryption keys and their rosters. It is zero unless the round's label has
// KeyEpochMarker. It replaces a list of key amendments, which would grow for ever.
type HeaderKeys struct {
	// KeyID is the key of the round's inputs, which applies from the label KeyFirstLabel.
	KeyID         Hash   `json:"key_id,omitzero"`
	KeyFirstLabel uint64 `json:"key_first_label,omitempty"`
	// NextKeyID is the key that this or an earlier round has adopted, and that is not in force yet.
	NextKeyID         Hash   `json:"next_key_id,omitzero"`
	NextKeyFirstLabel uint64 `json:"next_key_first_label,omitempty"`
	// IsKeyLost says that too few shares of KeyID are left. The round is then empty, whatever its decision.
	IsKeyLost bool `json:"key_lost,omitempty"`
	// RosterID is the roster of the round, or zero for that of the network file.
	RosterID Hash `json:"roster_id,omitzero"`
	// NextRosterID is the roster of NextKeyID, if that differs.
	NextRosterID Hash `json:"next_roster_id,omitzero"`
}

func (k HeaderKeys) appendTo(e canonical.Encoder) canonical.Encoder {
	if k == (HeaderKeys{}) {
		return e
	}
	e = e.Append32(k.KeyID).AppendUint64(k.KeyFirstLabel)
	e = e.Append32(k.NextKeyID).AppendUint64(k.NextKeyFirstLabel).AppendBool(k.IsKeyLost)
	if k.RosterID.IsZero() && k.NextRosterID.IsZero() {
		return e
	}
	return e.Append32(k.RosterID).Append32(k.NextRosterID)
}

func (k HeaderKeys) validate(round uint64) error {
	switch {
	case k == HeaderKeys{}:
		return nil
	case k.KeyID.IsZero() || k.KeyFirstLabel < 1 || k.KeyFirstLabel > round:
		return canonical.NewMalformedError("header: key_id %s from label %d in round %d", k.KeyID, k.KeyFirstLabel,
			round)
	case k.NextKeyID.IsZero() && k.NextKeyFirstLabel == 0 && k.NextRosterID.IsZero():
		return nil
	case k.NextKeyID.IsZero() || k.NextKeyFirstLabel <= round || k.NextKeyFirstLabel > MaxRound:
		return canonical.NewMalformedError("header: next_key_id %s from label %d in round %d",
			k.NextKeyID, k.NextKeyFirstLabel, round)
	}
	return nil
}

// FindKeyID returns the ID of the key of label, if h determines it.
func (h Header) FindKeyID(label uint64) (keyID Hash, isFound bool) {
	keyID = NewKeySchedule(h.NetworkID).FollowHeader(h).Find(label).ID
	return keyID, !keyID.IsZero() && label <= h.Round+KeyDelay
}

// KeyEpoch is one encryption key and the labels from which it applies.
type KeyEpoch struct {
	ID         Hash
	FirstLabel uint64
	// AdoptedRound is the first round that is known to have the key in its header.
	AdoptedRound uint64
	// LostRound is the first round that is known to have HeaderKeys.IsKeyLost for the key, or 0.
	LostRound uint64
}

// IsLost reports whether round has HeaderKeys.IsKeyLost, if it has this key.
func (e KeyEpoch) IsLost(round uint64) bool { return e.LostRound != 0 && e.LostRound <= round }

// KeySchedule is a non-empty run of a network's consecutive keys, which need not start with
// the first. It is never modified in place.
type KeySchedule []KeyEpoch

// NewKeySchedule returns the schedule of a network that has never rotated its key.
func NewKeySchedule(networkID Hash) KeySchedule { return KeySchedule{{ID: networkID, FirstLabel: 1}} }

// GetLatest returns the last key, which need not be in force yet.
func (s KeySchedule) GetLatest() KeyEpoch { return s[len(s)-1] }

func (s KeySchedule) findIndex(label uint64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].FirstLabel > max(label, 1) }) - 1
}

// Find returns the key of label, or zero if that precedes s. The result is final
// once s includes the decisions up to round label-KeyDelay.
func (s KeySchedule) Find(label uint64) KeyEpoch {
	if index := s.findIndex(label); index >= 0 {
		return s[index]
	}
	return KeyEpoch{}
}

// IsLastLabel reports whether the label after label has another key. Only its own round can publish it.
func (s KeySchedule) IsLastLabel(label uint64) bool {
	return label > 0 && s.Find(label+1).FirstLabel == label+1
}

// FollowHeader returns s with the keys of header, whose signatures the caller has verified. If
// keys may be missing between the two, the result starts with the key of header.
func (s KeySchedule) FollowHeader(header Header) KeySchedule {
	if header.KeyFirstLabel > s.GetLatest().FirstLabel {
		s = KeySchedule{{ID: header.KeyID, FirstLabel: header.KeyFirstLabel, AdoptedRound: header.Round}}
	}
	if header.NextKeyFirstLabel > s.GetLatest().FirstLabel {
		next := KeyEpoch{ID: header.NextKeyID, FirstLabel: header.NextKeyFirstLabel, AdoptedRound: header.Round}
		s = append(slices.Clip(s), next)
	}
	if header.IsKeyLost {
		return s.MarkLost(header.Round)
	}
	return s
}

// MarkLost returns s with the key of round as lost from that round on.
func (s KeySchedule) MarkLost(round uint64) KeySchedule {
	if index := s.findIndex(round); index >= 0 && !s[index].IsLost(round) {
		s = slices.Clone(s)
		s[index].LostRound = round
	}
	return s
}

// Keys returns the known keys. A result of NewConfiguration or RestoreConfiguration has only the first.
func (c *Configuration) Keys() KeySchedule { return c.keys }

// WithKeys returns c with the schedule keys.
func (c *Configuration) WithKeys(keys KeySchedule) *Configuration {
	if slices.Equal(keys, c.keys) {
		return c
	}
	changed := *c
	changed.keys = keys
	return &changed
}

// GetHeaderKeys returns the keys in the header of round, whose decision c must include.
func (c *Configuration) GetHeaderKeys(round uint64) HeaderKeys {
	index := c.keys.findIndex(round)
	if index < 0 || !c.Settings(round).HasKeyEpochs {
		return HeaderKeys{}
	}
	current := c.keys[index]
	keys := HeaderKeys{KeyID: current.ID, KeyFirstLabel: current.FirstLabel, IsKeyLost: current.IsLost(round)}
	if later := c.keys[index+1:]; len(later) > 0 && later[0].AdoptedRound <= round {
		keys.NextKeyID, keys.NextKeyFirstLabel = later[0].ID, later[0].FirstLabel
	}
	keys.RosterID, keys.NextRosterID = c.getHeaderRosters(round)
	return keys
}
