package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"petrel.example/petrel/protocol"
)

// addParameterFlags adds a flag for each network parameter, with its value in
// parameters as the default.
func addParameterFlags(command *cobra.Command, parameters *protocol.Parameters) {
	addThresholdFlag(command, &parameters.Threshold)
	flags := command.Flags()
	flags.TimeVar(&parameters.GenesisTime, "genesis-time", time.Time{}, []string{time.RFC3339, "2006-01-02 15:04:05Z07:00", "2006-01-02T15:04:05Z0700"}, "RFC 3339 time at which round 1 opens (default now)")
	flags.DurationVar(&parameters.RoundDuration, "round-duration", parameters.RoundDuration, "time between cutoffs")
	flags.IntVar(&parameters.MinRoundSize, "min-round-size", parameters.MinRoundSize, "fewest inputs that a round decrypts; receipts wait until a round has that many")
	flags.IntVar(&parameters.MaxRoundSize, "max-round-size", parameters.MaxRoundSize, "number of submissions with one label after which more are refused")
	flags.DurationVar(&parameters.MaxMessageDelay, "max-message-delay", parameters.MaxMessageDelay, "assumed bound on the delay of a control message between honest operators")
	flags.DurationVar(&parameters.ReleaseDelay, "release-delay", parameters.ReleaseDelay, "half the wait before decrypting a round that too few operators have confirmed (under seven of nine)")
	flags.DurationVar(&parameters.KeyEpochDuration, "key-epoch-duration", protocol.DefaultKeyEpochDuration,
		"time after which the operators replace the encryption key, at least 20 rounds; 0 is never, which wallets of 0.4.0 need")
	flags.BoolVar(&parameters.OpenAdmission, "open-admission", false, "admit submissions without an issuer signature, which lets anyone flood a round")
	flags.Var((*publicKeyList)(&parameters.Issuers), "issuer", "public key of an issuer (repeatable)")
}

// completeKeyEpochDuration raises the default of --key-epoch-duration to the least that the round duration allows.
func completeKeyEpochDuration(command *cobra.Command, parameters *protocol.Parameters) {
	if parameters.KeyEpochDuration != 0 && !command.Flags().Changed("key-epoch-duration") {
		parameters.KeyEpochDuration = max(parameters.KeyEpochDuration, protocol.MinEpochRoundCount*parameters.RoundDuration)
	}
}

func addThresholdFlag(command *cobra.Command, threshold *int) {
	command.Flags().IntVar(threshold, "threshold", 0, "`Q` operators form a quorum; more than two thirds, "+
		"such as 9 of 13, are safe at any timing (default a majority)")
}

// publicKeyList is the value of a repeatable flag that takes an Ed25519 public key.
type publicKeyList []protocol.PublicKey

func (l *publicKeyList) Type() string { return "PUBLIC_KEY" }

func (l *publicKeyList) String() string {
	var keys []string
	for _, key := range *l {
		keys = append(keys, key.String())
	}
	return strings.Join(keys, ",")
}

func (l *publicKeyList) Set(text string) error {
	var key protocol.PublicKey
	if err := key.UnmarshalText([]byte(text)); err != nil {
		return err
	}
	*l = append(*l, key)
	return protocol.ValidateSigningKey(key)
}

// printWarnings writes one line for each warning to standard error.
func printWarnings(command *cobra.Command, warnings []string) {
	for _, warning := range warnings {
		command.PrintErrf("Warning: %s.\n", warning)
	}
}
