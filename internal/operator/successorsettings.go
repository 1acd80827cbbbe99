package operator

import (
	"fmt"
	"slices"

	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/protocol"
)

// A successor's file fixes its settings at its ceremony, so it lacks this network's later amendments.

// checkSuccessorIssuers refuses a successor that lists a revoked issuer. successor may be nil.
func checkSuccessorIssuers(configuration *protocol.Configuration, successor *protocol.Network) error {
	for _, issuer := range configuration.ListRevokedIssuers() {
		if successor != nil && slices.Contains(successor.Issuers, issuer) {
			return fmt.Errorf("the successor lists issuer %s, which this network has revoked; propose another successor", issuer)
		}
	}
	return nil
}

// listHandoverWarnings describes the settings that the successor needs an amendment of its own
// for. successor is the network that amendment names, or nil.
func listHandoverWarnings(status replica.Status, amendment protocol.Amendment, successor *protocol.Network) (warnings []string) {
	settings := status.Configuration.LatestSettings()
	if successor != nil {
		for _, issuer := range settings.Issuers {
			if !successor.OpenAdmission && !slices.Contains(successor.Issuers, issuer) {
				warnings = append(warnings, fmt.Sprintf("the successor's file lacks the current issuer %s", issuer))
			}
		}
		if successor.MinRoundSize < settings.MinRoundSize {
			warnings = append(warnings, fmt.Sprintf("the successor's file has min_round_size %d, and this network %d", successor.MinRoundSize, settings.MinRoundSize))
		}
	}
	hasSuccessor := !settings.Successor.IsZero() ||
		slices.ContainsFunc(status.PendingAmendments, func(pending protocol.Amendment) bool { return !pending.Successor.IsZero() })
	if hasSuccessor && len(amendment.AddIssuers)+len(amendment.RevokeIssuers)+amendment.MinRoundSize+amendment.MaxRoundSize > 0 {
		warnings = append(warnings, "a successor is named, and inherits no later change of issuers or limits: amend it too; its operators refuse a revoked issuer meanwhile")
	}
	return warnings
}
