package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/protocol"
)

// inheritParameters gives each of parameters that has no flag its current value in predecessor.
// It never takes the issuers from the network file alone, which may list a revoked key.
func inheritParameters(
	command *cobra.Command, parameters *protocol.Parameters, predecessor *protocol.Network, operatorCount int, amendmentsPath string,
) error {
	source, err := newAmendedClient(predecessor, amendmentsPath)
	if err != nil {
		return err
	}
	defer source.Close()
	hasFlag := command.Flags().Changed
	hasAdmissionFlag := hasFlag("issuer") || hasFlag("open-admission")
	if !(hasAdmissionFlag && hasFlag("min-round-size") && hasFlag("max-round-size")) {
		if err := checkAmendmentsAreCurrent(command.Context(), source, amendmentsPath); err != nil && !hasAdmissionFlag {
			return fmt.Errorf("the predecessor's current issuers are unknown; pass --issuer, or --amendments with a recent copy of /v1/amendments: %w", err)
		} else if err != nil {
			command.PrintErrf("Warning: inherited size limits may be outdated: the predecessor may have changed them, and its amendments are unavailable: %v.\n", err)
		}
	}
	settings := source.Configuration().LatestSettings()
	if !hasAdmissionFlag {
		parameters.Issuers, parameters.OpenAdmission = settings.Issuers, settings.OpenAdmission
	}
	if !hasFlag("min-round-size") {
		parameters.MinRoundSize = settings.MinRoundSize
	}
	if !hasFlag("max-round-size") {
		parameters.MaxRoundSize = settings.MaxRoundSize
	}
	inheritDurations(command, parameters, predecessor)
	if !hasFlag("key-epoch-duration") {
		parameters.KeyEpochDuration = 0 // The predecessor's wallets may be unable to follow a rotation.
		if settings.HasKeyEpochs {
			parameters.KeyEpochDuration = cmp.Or(predecessor.KeyEpochDuration, protocol.DefaultKeyEpochDuration)
		}
	}
	if completeKeyEpochDuration(command, parameters); hasFlag("threshold") {
		return nil
	}
	return inheritThreshold(parameters, source.Network().ForRound(protocol.MaxRound), operatorCount)
}

// checkAmendmentsAreCurrent fails if source may lack an amendment that is in force. Without
// amendmentsPath, it first asks the operators.
func checkAmendmentsAreCurrent(ctx context.Context, source *client.Client, amendmentsPath string) error {
	if amendmentsPath == "" {
		latest, err := source.FetchLatestRound(ctx)
		return cmp.Or(err, latest.UnconfirmedErr)
	}
	document, err := readAmendments(amendmentsPath)
	if err != nil {
		return err
	}
	var round uint64
	if document.Header != nil {
		round = document.Header.Round
	}
	if openRound := source.GetOpenRound(); openRound > round+protocol.AmendmentDelay {
		return fmt.Errorf("%s covers the rounds up to %d, expected at least round %d", amendmentsPath, round, openRound-protocol.AmendmentDelay)
	}
	return nil
}

// inheritThreshold keeps a supermajority quorum, so that no successor falls back to a majority unnoticed.
func inheritThreshold(parameters *protocol.Parameters, predecessor *protocol.Network, operatorCount int) error {
	if protocol.IsSupermajority(predecessor) && operatorCount != predecessor.OperatorCount() {
		return fmt.Errorf("the predecessor's threshold is %d of %d; pass --threshold for these %d operators",
			predecessor.Quorum(), predecessor.OperatorCount(), operatorCount)
	}
	parameters.Threshold = predecessor.Threshold
	return nil
}

// inheritDurations takes the durations that have no flag from predecessor. If a new network
// may not have them all, it takes those that it can, and the others keep their defaults.
func inheritDurations(command *cobra.Command, parameters *protocol.Parameters, predecessor *protocol.Network) {
	durations := []struct {
		flag      string
		value     *time.Duration
		inherited time.Duration
	}{
		{"max-message-delay", &parameters.MaxMessageDelay, predecessor.MaxMessageDelay},
		{"release-delay", &parameters.ReleaseDelay, predecessor.ReleaseDelay},
		{"round-duration", &parameters.RoundDuration, predecessor.RoundDuration},
	}
	initial := *parameters
	for _, duration := range durations {
		if !command.Flags().Changed(duration.flag) {
			*duration.value = duration.inherited
		}
	}
	if ceremony.CheckTiming(*parameters) == nil {
		return
	}
	*parameters = initial
	for _, duration := range durations {
		if command.Flags().Changed(duration.flag) {
			continue
		}
		defaultValue := *duration.value
		*duration.value = duration.inherited
		if err := ceremony.CheckTiming(*parameters); err != nil && duration.inherited != defaultValue {
			*duration.value = defaultValue
			command.PrintErrf("Warning: --%s is %v, not the predecessor's %v: %v.\n", duration.flag, defaultValue, duration.inherited, err)
		}
	}
}
