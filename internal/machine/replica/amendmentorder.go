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
	return settings
}
