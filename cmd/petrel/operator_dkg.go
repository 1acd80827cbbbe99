package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/protocol"
)

func newOperatorDKGCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dkg --dir DIR --expect FINGERPRINT PROPOSAL",
		Short: "Run key generation with the other operators and write network.json",
		Long: `Runs key generation with the other operators, writes DIR/network.json and prints
the network ID. All operators must run this command at the same time. It can be
interrupted and rerun at any step. Meanwhile it listens on the API port, and checks
the api_url of every other operator.

If the others have finished without this operator, pass the network.json of one
of them as PROPOSAL.`,
		Args: cobra.ExactArgs(1),
	}
	path := addRequiredFlag(command, "dir", "operator directory `DIR`")
	fingerprint := addRequiredFlag(command, "expect", "`FINGERPRINT` of the proposal, as confirmed with the other operators")
	peerEntries := addPeerFlag(command)
	timeout := command.Flags().Duration("timeout", time.Hour, "how long to wait for the other operators")

	command.RunE = func(_ *cobra.Command, arguments []string) error {
		directory, err := operatordir.Open(*path)
		if err != nil {
			return markUsageError(err)
		}
		overrides, err := directory.GetPeerOverrides(*peerEntries)
		if err != nil {
			return markUsageError(err)
		}
		proposal, network, err := loadProposalOrNetwork(arguments[0])
		if err != nil {
			return err
		}
		if err := checkExpectedHash("proposal", "fingerprint", proposal.Fingerprint(), *fingerprint); err != nil {
			return err
		}
		printWarnings(command, directory.ListWarnings())
		if network != nil {
			err = ceremony.Complete(directory, network)
		} else if err = cmp.Or(ceremony.CheckTiming(proposal.Parameters), ceremony.CheckRoster(proposal.Operators),
			ceremony.CheckProposalAge(directory, proposal, time.Now())); err != nil {
			return markUsageError(err)
		} else {
			ctx, cancel := context.WithTimeoutCause(command.Context(), *timeout,
				&exitError{fmt.Errorf("timeout after %v", *timeout), exitUnreachable})
			defer cancel()
			network, err = ceremony.Run(ctx, ceremony.Config{Directory: directory, Proposal: proposal, Overrides: overrides, Progress: command.ErrOrStderr()})
		}
		if err != nil {
			return fmt.Errorf("key generation: %w", err)
		}
		command.PrintErrf("All %d operators signed %s. Back it up with the keys.\nStart this operator with: %s operator run --dir %s\nNetwork ID:\n",
			network.OperatorCount(), directory.GetPath(operatordir.NetworkName), getProgramName(), quoteArgument(*path))
		_, err = fmt.Fprintln(command.OutOrStdout(), network.ID)
		return err
	}
	return command
}

// checkExpectedHash compares the hash of a file with the value of --expect.
func checkExpectedHash(fileKind, hashName string, actual protocol.Hash, expectedText string) error {
	var expected protocol.Hash
	if err := expected.UnmarshalText([]byte(expectedText)); err != nil {
		return newUsageError("--expect is not a %s: %w", hashName, err)
	}
	if actual != expected {
		return fmt.Errorf("%s has %s %s, expected %s: this is not the %[1]s that the operators confirmed", fileKind, hashName, actual, expected)
	}
	return nil
}
