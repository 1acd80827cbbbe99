package replica

import (
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/protocol"
)

// ErrAmendmentConflict is an error of ApproveAmendment that ends with the next decision.
var ErrAmendmentConflict = errors.New("another amendment has a quorum and changes the same setting; approve this one after a round has adopted that one")

// checkOrder refuses an amendment that an earlier one could undo. A round applies its
// amendments in the order of their digests, and not in that of their approvals.
func (p *amendmentPool) checkOrder(amendment protocol.Amendment) error {
	changedSettings := listChangedSettings(amendment)
	for _, other := range p.listApproved() {
		for _, setting := range listChangedSettings(other) {
			if slices.Contains(changedSettings, setting) && other.Digest() != amendment.Digest() {
				return fmt.Errorf("%s: %w", setting, ErrAmendmentConflict)
			}
		}
	}
	return nil
}

// revivalRoundCount is for how many rounds after the return of a revoked key its revocation is repeated.
// It exceeds the number of rounds in agreement, and spares keys that earlier releases have added again.
const revivalRoundCount = 2 * concurrentRoundCount

// repeatRevocations approves a new revocation of each key that a round has added after its revocation.
// checkOrder cannot prevent that: an addition can get its last approval together with the revocation,
// or later from a malicious operator, who then seals it. All operators derive the same amendment.
func (r *Replica) repeatRevocations() {
	for _, revival := range r.listRevivals() {
		r.approveOnce(protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: revival.round + revivalRoundCount, RevokeIssuers: []protocol.PublicKey{revival.issuer}})
	}
}

// revival is the first addition of issuer after its latest revocation.
type revival struct {
	issuer protocol.PublicKey
	round  uint64
}

func (r *Replica) listRevivals() (revivals []revival) {
	isRevoked := map[protocol.PublicKey]bool{}
	for _, adopted := range r.env.Configuration.Amendments(protocol.MaxRound) {
		for _, issuer := range adopted.Amendment.AddIssuers {
			if isRevoked[issuer] && adopted.Round+revivalRoundCount > r.decidedRound {
				revivals = append(revivals, revival{issuer, adopted.Round})
			}
			isRevoked[issuer] = false
		}
		for _, issuer := range adopted.Amendment.RevokeIssuers {
			isRevoked[issuer] = true
			revivals = slices.DeleteFunc(revivals, func(earlier revival) bool { return earlier.issuer == issuer })
		}
	}
	return revivals
}

func listChangedSettings(amendment protocol.Amendment) (settings []string) {
	addSetting := func(isChanged bool, name string) {
		if isChanged {
			settings = append(settings, name)
		}
	}
	for _, issuer := range slices.Concat(amendment.AddIssuers, amendment.RevokeIssuers) {
		addSetting(true, "issuer "+issuer.String())
	}
	for _, change := range amendment.Addresses {
		addSetting(change.APIURL != "", fmt.Sprint("api_url of operator ", change.Operator))
		addSetting(change.PeerAddress != "", fmt.Sprint("peer_address of operator ", change.Operator))
	}
	addSetting(amendment.MinRoundSize != 0, "min_round_size")
	addSetting(amendment.MaxRoundSize != 0, "max_round_size")
	addSetting(amendment.FinalRound != 0, "final_round")
	addSetting(amendment.Roster != nil, "roster")
	return settings
}
