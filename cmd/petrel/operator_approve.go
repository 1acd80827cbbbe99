package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/operator"
	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

const approvalTimeout = 30 * time.Second

func newOperatorApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve --dir DIR AMENDMENT",
		Short: "Approve an amendment as the operator that runs in DIR",
		Long: `Approves an amendment that "petrel network amend" drafted.

The operator must be running. An approval cannot be withdrawn, and lapses after
the amendment's expiry round. Once a quorum has approved, the next round adopts
the amendment. Repeat the command to see how far it has come.

To read a draft without approving it, run "petrel network inspect AMENDMENT".`,
		Args: cobra.ExactArgs(1),
	}
	path := addRequiredFlag(command, "dir", "the operator's `DIR`")
	expectedDigest := command.Flags().String("expect", "", "approve only if the draft has this `DIGEST`, which covers the network ID and the amendment")
	successorPath := command.Flags().String("successor", "", "network `FILE` of the successor that the amendment names, to serve to clients")
	isJSON := addJSONFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		directory, err := operatordir.Open(*path)
		if err != nil {
			return markUsageError(err)
		}
		printWarnings(command, directory.ListWarnings())
		configuration, err := operator.LoadConfiguration(directory)
		if err != nil {
			return markUsageError(err)
		}
		network := configuration.Network()
		text, err := textfile.ReadFile(arguments[0], operator.MaxAmendmentFileSize)
		if err != nil {
			return markUsageError(err)
		}
		draft, err := ceremony.ParseDraft(text)
		if err == nil {
			err = draft.CheckNetwork(network)
		}
		if err != nil {
			return newUsageError("amendment %s: %w", arguments[0], err)
		}
		if command.Flags().Changed("expect") {
			if err := checkExpectedHash("amendment", "digest", draft.Digest(), *expectedDigest); err != nil {
				return err
			}
		}
		successor, err := loadSuccessor(*successorPath, network, draft.Amendment)
		if err != nil {
			return markUsageError(err)
		}
		if successor != nil {
			if err := directory.SaveApprovedSuccessor(successor); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(command.Context(), approvalTimeout)
		defer cancel()
		approval, err := operator.Approve(ctx, directory, network, draft)
		if err == nil && successor != nil && approval.AdoptedRound != 0 {
			err = directory.SaveSuccessor(successor)
		}
		printWarnings(command, approval.Warnings)
		switch {
		case errors.Is(err, operator.ErrNotRunning):
			return &exitError{err, exitUnreachable}
		case err != nil:
			return err
		case *isJSON:
			return printJSON(command, approval)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "amendment %s\n%sapproved by operators %v\n%s\n",
			approval.Digest, describeChanges(draft.Amendment, configuration.LatestSettings().ListRosters()...),
			approval.Approvers, describeAdoption(network, draft.Amendment, approval))
		return err
	}
	return command
}

// loadSuccessor returns the network in path if amendment hands over to it, and nil
// if amendment names no successor.
func loadSuccessor(path string, network *protocol.Network, amendment protocol.Amendment) (*protocol.Network, error) {
	switch {
	case path == "" && amendment.Successor.IsZero():
		return nil, nil
	case path == "":
		return nil, fmt.Errorf("the amendment names the successor %s: pass its network file with --successor FILE", amendment.Successor)
	case amendment.Successor.IsZero():
		return nil, errors.New("--successor is set, but the amendment names no successor")
	}
	successor, err := protocol.LoadNetwork(path)
	if err != nil {
		return nil, err
	}
	return successor, ceremony.CheckSuccessor(network, amendment, successor)
}

func describeAdoption(network *protocol.Network, amendment protocol.Amendment, approval operator.Approval) string {
	switch missingCount := approval.Quorum - len(approval.Approvers); {
	case approval.AdoptedRound != 0:
		return describeAdoptedRound(network, protocol.AdoptedAmendment{Round: approval.AdoptedRound, Amendment: amendment})
	case missingCount > 0:
		return fmt.Sprintf("approvals still needed: %d", missingCount)
	}
	return "waiting for the next round to adopt it"
}
