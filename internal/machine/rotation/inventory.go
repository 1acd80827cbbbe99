package rotation

import (
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// maxShortageKeyCount covers the keys of an operator that is up to date. One that is behind asks for the oldest.
const maxShortageKeyCount = 3

// lossClaimLifetime ends the claim of an operator that has found its share, or has restarted without consent.
const lossClaimLifetime = 5 * maxResendInterval

// lossClaim is an operator's last Shortage.LostShares.
type lossClaim struct {
	keyIDs    []protocol.Hash
	expiresAt time.Duration // A value of Env.Monotonic.
}

// inventory tracks the commitments and shares that this operator has, and the keys that are given up.
type inventory struct {
	env            *machine.Env
	isLossAccepted bool

	// reported is the last SetKeys. Its map is replaced, and never modified.
	reported SetKeys
	// shares is the last SharesHeld.Keys, and nil before the first.
	shares map[protocol.Hash]protocol.JointKey
	// fetched holds the commitments from peers. They are not stored, since peers serve them again.
	fetched    map[protocol.Hash]protocol.JointKey
	isChanged  bool
	lossClaims map[int]lossClaim // By roster index.
	lostKeys   map[protocol.Hash]bool
	answered   machine.OperatorSet // Since the last call of reportShortage.
}

func newInventory(env *machine.Env, isLossAccepted bool) inventory {
	return inventory{
		env:            env,
		isLossAccepted: isLossAccepted,
		fetched:        map[protocol.Hash]protocol.JointKey{},
		lossClaims:     map[int]lossClaim{},
		lostKeys:       map[protocol.Hash]bool{},
	}
}

// listKeysFrom returns the keys that round or a later one has.
func (v *inventory) listKeysFrom(round uint64) protocol.KeySchedule {
	keys := v.reported.Schedule
	for len(keys) > 1 && keys[1].FirstLabel <= round {
		keys = keys[1:]
	}
	return keys
}

// reportKeys starts SetKeys if anything in it has changed.
func (v *inventory) reportKeys(publishedRound uint64) {
	configuration := v.env.Configuration
	if !v.isChanged && publishedRound == v.reported.PublishedRound &&
		slices.Equal(configuration.Keys(), v.reported.Schedule) {
		return
	}
	known := maps.Clone(v.fetched)
	maps.Copy(known, v.reported.JointKeys)
	maps.Copy(known, v.shares)
	v.reported = SetKeys{
		Schedule:       configuration.Keys(),
		JointKeys:      map[protocol.Hash]protocol.JointKey{},
		PublishedRound: publishedRound,
		HasEnded:       configuration.LatestSettings().IsAfterFinalRound(publishedRound),
	}
	// Clients get the keys of the published header, which the archive can serve a round later than this.
	for _, epoch := range v.listKeysFrom(max(publishedRound, 1) - 1) {
		if key, isKnown := known[epoch.ID]; isKnown && epoch.ID != v.env.Network.ID {
			v.reported.JointKeys[epoch.ID] = key
		}
	}
	clear(v.fetched)
	v.isChanged = false
	v.env.Start(v.reported)
}

// GetJointKeys returns the known commitments of the keys in use, by key ID. The result must not be modified.
func (v *inventory) GetJointKeys() map[protocol.Hash]protocol.JointKey { return v.reported.JointKeys }

// HasCommitments reports whether the shell has been given the commitments of the key of round.
func (v *inventory) HasCommitments(round uint64) bool {
	return v.hasJointKey(v.env.Configuration.Keys().Find(round).ID)
}

func (v *inventory) hasJointKey(keyID protocol.Hash) bool {
	_, isKnown := v.reported.JointKeys[keyID]
	return isKnown || keyID == v.env.Network.ID
}

func (v *inventory) lacksShare(epoch protocol.KeyEpoch) bool {
	_, isHeld := v.shares[epoch.ID]
	return v.shares != nil && !isHeld && !v.reported.HasEnded && v.env.Configuration.IsRosterLabel(epoch.FirstLabel)
}

// LacksShare reports whether this operator has no share of a key that an unpublished round has.
func (v *inventory) LacksShare() bool {
	return slices.ContainsFunc(v.listKeysFrom(v.reported.PublishedRound+1), v.lacksShare)
}

// IsLost reports whether so many administrators have given up their share of keyID that no quorum has one.
func (v *inventory) IsLost(keyID protocol.Hash) bool { return v.lostKeys[keyID] }

func (v *inventory) handleSharesHeld(result SharesHeld) {
	v.shares, v.isChanged = result.Keys, true
}

func (v *inventory) reportShortage() {
	v.answered = 0
	var shortage Shortage
	keys := v.listKeysFrom(v.reported.PublishedRound)
	for _, epoch := range keys[:min(len(keys), maxShortageKeyCount)] {
		if v.shares != nil && !v.hasJointKey(epoch.ID) {
			shortage.Commitments = append(shortage.Commitments, epoch.ID)
		}
		if v.isLossAccepted && v.lacksShare(epoch) && v.reported.NeedsShare(epoch.ID, 0) {
			shortage.LostShares = append(shortage.LostShares, epoch.ID)
		}
	}
	if len(shortage.Commitments)+len(shortage.LostShares) > 0 {
		v.countLossClaims(v.env.Self, shortage.LostShares)
		v.env.Broadcast(shortage)
	}
}

func (v *inventory) handleShortage(sender int, shortage Shortage) {
	if max(len(shortage.Commitments), len(shortage.LostShares)) > maxShortageKeyCount {
		return
	}
	v.countLossClaims(sender, shortage.LostShares)
	if v.answered.Contains(sender) {
		return
	}
	v.answered.Add(sender)
	for _, keyID := range shortage.Commitments {
		if key, isKnown := v.reported.JointKeys[keyID]; isKnown {
			v.env.Send(sender, KeyReply{key})
		}
	}
}

// countLossClaims gives up a key once more operators claim its loss than a quorum can spare, and an honest
// administrator has accepted the loss. A supermajority can tolerate more malicious operators than it can spare.
// If all claimants can be malicious, only this operator's own consent counts.
func (v *inventory) countLossClaims(operator int, keyIDs []protocol.Hash) {
	v.lossClaims[operator] = lossClaim{keyIDs, v.env.Monotonic + lossClaimLifetime}
	for _, keyID := range keyIDs {
		claimants := v.env.SelectOperators(func(claimant int) bool {
			claim := v.lossClaims[claimant]
			return v.env.Monotonic < claim.expiresAt && slices.Contains(claim.keyIDs, keyID)
		})
		hasHonestClaimant := claimants.Len() >= 2*v.env.Quorum()-v.env.OperatorCount()
		if claimants.Len() > v.env.GetMaxFaultCount() && (hasHonestClaimant || v.isLossAccepted) {
			v.lostKeys[keyID] = true
		}
	}
}

func (v *inventory) handleKeyReply(reply KeyReply) {
	isMissing := func(epoch protocol.KeyEpoch) bool { return !v.hasJointKey(epoch.ID) }
	keys := v.listKeysFrom(v.reported.PublishedRound)
	if !slices.ContainsFunc(keys, isMissing) {
		return
	}
	keyID := reply.Key.ComputeID(v.env.Network.ID)
	if slices.ContainsFunc(keys, func(epoch protocol.KeyEpoch) bool { return epoch.ID == keyID && isMissing(epoch) }) {
		v.fetched[keyID], v.isChanged = reply.Key, true
	}
}
