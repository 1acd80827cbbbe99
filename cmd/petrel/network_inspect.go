package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/operator"
	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

func newNetworkInspectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect FILE",
		Short: "Show a proposal, network file or amendment, and the hash to compare out of band",
		Args:  cobra.ExactArgs(1),
	}
	isJSON := addJSONFlag(command)
	directoryPath := command.Flags().String("dir", "", "show a new roster as its differences from that of the operator in `DIR`")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		text, err := textfile.ReadFile(arguments[0], protocol.MaxNetworkFileSize)
		if err != nil {
			return markUsageError(err)
		}
		var members map[string]json.RawMessage
		if err := textfile.DecodeJSON(text, &members); err != nil {
			return newUsageError("%s: %w", arguments[0], err)
		} else if members["amendment"] != nil || members["expiry_round"] != nil {
			return inspectAmendment(command, arguments[0], text, *directoryPath, *isJSON)
		}
		proposal, network, err := parseProposalOrNetwork(arguments[0], text)
		if err != nil {
			return err
		}
		if network == nil {
			printWarnings(command, ceremony.ListProposalWarnings(proposal, time.Now()))
		}
		if !*isJSON {
			return printProposal(command.OutOrStdout(), proposal, network)
		}
		report := map[string]any{"kind": "proposal", "fingerprint": proposal.Fingerprint()}
		if network != nil {
			report["kind"], report["network_id"] = "network", network.ID
		}
		if err := json.Unmarshal(proposal.Encode(), &report); err != nil {
			return err
		}
		return printJSON(command, report)
	}
	return command
}

func inspectAmendment(command *cobra.Command, path string, text []byte, directoryPath string, isJSON bool) error {
	draft, err := ceremony.ParseDraft(text)
	if err != nil {
		return newUsageError("%s: %w", path, err)
	}
	if draft.NetworkID.IsZero() {
		printWarnings(command, []string{"no operator will approve this file: " + ceremony.ErrNoNetworkID.Error()})
	}
	if isJSON {
		return printJSON(command, map[string]any{"kind": "amendment", "digest": draft.Digest(), "network_id": draft.NetworkID, "amendment": draft.Amendment})
	}
	var rosters []protocol.RosterTerm
	if directoryPath != "" {
		directory, err := operatordir.OpenConfig(directoryPath)
		if err != nil {
			return markUsageError(err)
		}
		configuration, err := operator.LoadConfiguration(directory)
		if err != nil {
			return markUsageError(err)
		}
		rosters = configuration.LatestSettings().ListRosters()
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Digest:        %s\nKind:          amendment\nNetwork ID:    %s\nExpiry round:  %d\nChanges:\n%s",
		draft.Digest(), draft.NetworkID, draft.Amendment.ExpiryRound, describeChanges(draft.Amendment, rosters...))
	return err
}

// loadProposalOrNetwork reads either kind of file. For a proposal, the network is nil.
func loadProposalOrNetwork(path string) (*protocol.NetworkProposal, *protocol.Network, error) {
	text, err := textfile.ReadFile(path, protocol.MaxNetworkFileSize)
	if err != nil {
		return nil, nil, markUsageError(err)
	}
	return parseProposalOrNetwork(path, text)
}

func parseProposalOrNetwork(path string, text []byte) (*protocol.NetworkProposal, *protocol.Network, error) {
	network, err := protocol.ParseNetwork(text)
	if errors.Is(err, protocol.ErrFileIsProposal) {
		proposal, err := protocol.ParseNetworkProposal(text)
		return proposal, nil, markUsageError(err)
	} else if err != nil {
		return nil, nil, newUsageError("%s: %w", path, err)
	}
	return &network.NetworkProposal, network, nil
}

func printProposal(output io.Writer, proposal *protocol.NetworkProposal, network *protocol.Network) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printRow := func(name string, value any) { fmt.Fprintf(table, "%s:\t%v\n", name, value) }
	printRow("Fingerprint", proposal.Fingerprint())
	if network == nil {
		printRow("Kind", "proposal")
	} else {
		printRow("Kind", "network file, signed by all operators")
		printRow("Network ID", network.ID)
	}
	if !proposal.Predecessor.IsZero() {
		printRow("Predecessor", proposal.Predecessor)
	}
	printRow("Threshold", fmt.Sprintf("%d of %d", proposal.Quorum(), proposal.OperatorCount()))
	printRow("Genesis time", proposal.GenesisTime.Format(time.RFC3339Nano))
	printRow("Round duration", proposal.RoundDuration)
	printRow("Round size", fmt.Sprintf("%d to %d", proposal.MinRoundSize, proposal.MaxRoundSize))
	printRow("Max message delay", proposal.MaxMessageDelay)
	printRow("Release delay", proposal.ReleaseDelay)
	if proposal.KeyEpochDuration == 0 {
		printRow("Key epoch", "none, until an amendment turns rotation on")
	} else {
		printRow("Key epoch", proposal.KeyEpochDuration)
	}
	printRow("Open admission", proposal.OpenAdmission)
	for _, issuer := range proposal.Issuers {
		printRow("Issuer", issuer)
	}
	for _, operator := range proposal.Operators {
		fmt.Fprintf(table, "\nOperator %d: %s\n", operator.Index, operator.Name)
		printRow("  API URL", operator.APIURL)
		printRow("  Peer address", operator.PeerAddress)
		printRow("  Identity key", operator.IdentityKey)
		printRow("  Share key", operator.ShareKey)
	}
	return table.Flush()
}
