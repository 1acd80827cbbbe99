package protocol

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"petrel.example/petrel/internal/platform/canonical"
)

// Errors of amendment adoption.
var (
	ErrAmendmentExpired      = errors.New("amendment has expired")
	ErrAmendmentAdopted      = errors.New("amendment is already adopted")
	ErrAmendmentInapplicable = errors.New("amendment is not applicable")
	ErrConfigurationMismatch = errors.New("amendments do not match the header's configuration hash")
)

// AdoptedAmendment is an amendment and the round whose decision adopted it.
type AdoptedAmendment struct {
	Round     uint64    `json:"round"`
	Amendment Amendment `json:"amendment"`
}

// Configuration is a network file and the amendments and keys adopted so far. It is
// immutable and safe for concurrent use.
type Configuration struct {
	network    *Network
	amendments []AdoptedAmendment
	digests    []Hash     // digests[i] is the digest of amendments[i].
	settings   []Settings // settings[i] results from the first i amendments.
	keys       KeySchedule
}

// NewConfiguration returns the configuration of network at genesis.
func NewConfiguration(network *Network) *Configuration {
	file := network.GetFile()
	genesis := Settings{
		Operators:     file.Operators,
		Issuers:       network.Issuers,
		OpenAdmission: network.OpenAdmission,
		MinRoundSize:  network.MinRoundSize,
		MaxRoundSize:  network.MaxRoundSize,
		rosters:       []RosterTerm{{Roster{Threshold: file.Quorum(), Operators: file.Operators}, file.ID, 1}},
	}
	for marker := MinSizeMarker; marker <= network.getGenesisMarker(); marker++ {
		genesis = genesis.applyMarker(marker)
	}
	return &Configuration{network: network, settings: []Settings{genesis}, keys: NewKeySchedule(network.ID)}
}

// RestoreConfiguration replays amendments, a result of Amendments. It checks
// their form and order but not their approvals: use VerifyConfiguration for a
// list from an untrusted source. The result knows only the first key: see WithKeys.
func RestoreConfiguration(network *Network, amendments []AdoptedAmendment) (*Configuration, error) {
	c := NewConfiguration(network)
	for i, adopted := range amendments {
		if adopted.Round == 0 || (i > 0 && adopted.Round < amendments[i-1].Round) {
			return nil, canonical.NewMalformedError("amendment list: round %d at index %d is out of order", adopted.Round, i)
		}
		if adopted.Amendment.IsKeyAmendment() && !adopted.Amendment.IsRosterKey() {
			return nil, canonical.NewMalformedError("amendment list: key amendment at index %d", i)
		}
		if err := c.checkWithoutKeys(adopted.Round, adopted.Amendment); err != nil {
			return nil, fmt.Errorf("amendment at index %d: %w", i, err)
		}
		c.appendAmendment(adopted)
	}
	return c, nil
}

// VerifyConfiguration returns the configuration as of header, whose signatures
// the caller has verified. It ignores the amendments of later rounds and checks
// the others against the header's configuration hash, so an omission is detected.
// The result has the keys that header names.
func VerifyConfiguration(network *Network, amendments []AdoptedAmendment, header Header) (*Configuration, error) {
	if end := slices.IndexFunc(amendments, func(a AdoptedAmendment) bool { return a.Round > header.Round }); end >= 0 {
		amendments = amendments[:end]
	}
	if hashConfiguration(network.ID, amendments) != header.Configuration {
		return nil, fmt.Errorf("%w in round %d", ErrConfigurationMismatch, header.Round)
	}
	c, err := RestoreConfiguration(network, amendments)
	if err != nil {
		return nil, err
	}
	return c.WithKeys(c.keys.FollowHeader(header)), nil
}

// VerifyApprovals checks the approvals of every amendment. The configuration hash does
// not cover them, so call it before passing on a result of VerifyConfiguration to others.
// verifier must know the roster of each adopting round.
func (c *Configuration) VerifyApprovals(verifier Verifier) error {
	for i, adopted := range c.amendments {
		if err := adopted.Amendment.Verify(SelectVerifier(verifier, adopted.Round)); err != nil {
			return fmt.Errorf("amendment at index %d: %w", i, err)
		}
	}
	return nil
}

func hashConfiguration(networkID Hash, amendments []AdoptedAmendment) Hash {
	e := canonical.NewEncoder("petrel/v1/configuration").Append32(networkID).AppendInt(len(amendments))
	for _, adopted := range amendments {
		e = e.AppendUint64(adopted.Round).Append32(adopted.Amendment.Digest())
	}
	return e.Sum()
}

// Network returns the network with which c was created.
func (c *Configuration) Network() *Network { return c.network }

// WithNetwork returns c with network, which is a result of ExtendRosters or ForRound on c.Network.
func (c *Configuration) WithNetwork(network *Network) *Configuration {
	changed := *c
	changed.network = network
	return &changed
}

// Amendments returns the amendments that rounds up to and including round
// adopted, in order. Pass MaxRound for all. The result must not be modified.
func (c *Configuration) Amendments(round uint64) []AdoptedAmendment {
	count := sort.Search(len(c.amendments), func(i int) bool { return c.amendments[i].Round > round })
	return c.amendments[:count:count]
}

// Settings returns the settings in force at label. The result is final once c
// includes the decisions up to round label-AmendmentDelay.
func (c *Configuration) Settings(label uint64) Settings {
	return c.settings[len(c.Amendments(label-min(label, AmendmentDelay)))].WithRosterOf(label)
}

// MinInputCount returns M(round), the greater min_round_size of the two labels that round
// can publish. Once Settings.IsOnTimeEnforced holds for both, no smaller list is decrypted.
func (c *Configuration) MinInputCount(round uint64) int {
	return max(c.Settings(max(round, 1)-1).MinRoundSize, c.Settings(round).MinRoundSize)
}

// LatestSettings returns the settings after every adopted amendment, also those
// that are not in force yet. They have the Operators of the latest roster.
func (c *Configuration) LatestSettings() Settings {
	return c.settings[len(c.amendments)].WithRosterOf(MaxRound)
}

// Hash returns the configuration hash in the header of round.
func (c *Configuration) Hash(round uint64) Hash {
	return hashConfiguration(c.network.ID, c.Amendments(round))
}

// CheckAmendment returns nil if round can adopt amendment, given enough approvals.
func (c *Configuration) CheckAmendment(round uint64, amendment Amendment) error {
	if err := c.checkWithoutKeys(round, amendment); err != nil || !amendment.IsKeyAmendment() {
		return err
	}
	return c.checkKeyChange(round, amendment)
}

// checkWithoutKeys is the part of CheckAmendment that follows from the list of amendments.
func (c *Configuration) checkWithoutKeys(round uint64, amendment Amendment) error {
	current := c.LatestSettings().WithRosterOf(round)
	if err := amendment.Validate(len(current.Operators)); err != nil {
		return err
	}
	lastRosterLabel := current.FindRoster(MaxRound).FirstLabel
	next := current.applyAmendment(amendment)
	switch {
	case slices.Contains(c.digests, amendment.Digest()):
		return ErrAmendmentAdopted
	case round > amendment.ExpiryRound:
		return fmt.Errorf("%w: round %d is after expiry_round %d", ErrAmendmentExpired, round, amendment.ExpiryRound)
	case amendment.Roster != nil:
		return c.checkRoster(round, amendment)
	case amendment.IsKeyAmendment():
		return nil
	case amendment.FinalRound != 0 && current.FinalRound != 0:
		return fmt.Errorf("%w: final_round is already %d", ErrAmendmentInapplicable, current.FinalRound)
	case amendment.FinalRound != 0 && amendment.FinalRound < max(round+AmendmentDelay, lastRosterLabel):
		return fmt.Errorf("%w: final_round %d, expected at least %d", ErrAmendmentInapplicable, amendment.FinalRound,
			max(round+AmendmentDelay, lastRosterLabel))
	case next.MinRoundSize > next.MaxRoundSize:
		return fmt.Errorf("%w: min_round_size %d exceeds max_round_size %d", ErrAmendmentInapplicable, next.MinRoundSize, next.MaxRoundSize)
	case len(next.Issuers) > MaxIssuerCount:
		return fmt.Errorf("%w: %d issuers, expected at most %d", ErrAmendmentInapplicable, len(next.Issuers), MaxIssuerCount)
	case c.Settings(round).IsMinSizeEnforced: // Earlier rounds, of release 0.1.0, adopted without this check.
		return current.checkIssuerChanges(amendment)
	}
	return nil
}

// AdoptAmendments returns the configuration after round, whose decision offers the
// approved candidates. c must include exactly the amendments of all earlier rounds.
// The candidates are tried in digest order, and those that CheckAmendment refuses
// are skipped. If none is adopted, the result is c itself.
func (c *Configuration) AdoptAmendments(round uint64, candidates []Amendment) *Configuration {
	candidates = slices.SortedStableFunc(slices.Values(candidates), func(a, b Amendment) int { return a.Digest().Compare(b.Digest()) })
	for _, amendment := range candidates {
		if c.CheckAmendment(round, amendment) == nil {
			c = &Configuration{c.network, slices.Clip(c.amendments), slices.Clip(c.digests), slices.Clip(c.settings), c.keys}
			if amendment.IsKeyAmendment() {
				epoch := KeyEpoch{ID: amendment.Key.ID, FirstLabel: amendment.ExpiryRound + KeyDelay, AdoptedRound: round}
				c.keys = append(slices.Clip(c.keys), epoch)
			}
			if !amendment.IsKeyAmendment() || amendment.IsRosterKey() {
				c.appendAmendment(AdoptedAmendment{round, amendment})
			}
		}
	}
	return c
}

func (c *Configuration) appendAmendment(adopted AdoptedAmendment) {
	current := c.LatestSettings().WithRosterOf(adopted.Round)
	c.settings = append(c.settings, current.applyAmendment(adopted.Amendment).applyRoster(adopted))
	c.digests = append(c.digests, adopted.Amendment.Digest())
	c.amendments = append(c.amendments, adopted)
}
