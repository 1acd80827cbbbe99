package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/protocol"
)

func newNetworkProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "propose --issuer PUBLIC_KEY OPERATOR_JSON...",
		Short: "Print the roster and parameters for key generation",
		Long: `Prints the roster and parameters for key generation. The operators get their
indexes in the order of the files.

With --predecessor and --final-round, the proposal is for a successor network
that opens at the predecessor's final cutoff. It inherits each parameter that has
no flag here. The predecessor's operators, or --amendments, supply its current
issuers and size limits.`,
		Example: "  petrel network propose --issuer \"$(petrel issuer keygen --out issuer.key)\" */operator.json > proposal.json",
		Args:    cobra.MinimumNArgs(1),
	}
	parameters := protocol.NewDefaultParameters()
	addParameterFlags(command, &parameters)
	predecessorPath := command.Flags().String("predecessor", "", "network `FILE` of the network that this one succeeds")
	finalRound := addRoundFlag(command, "final-round", "last `ROUND` of the predecessor")
	amendmentsPath := command.Flags().String("amendments", "", "take the predecessor's amendments from `FILE`, a saved /v1/amendments, instead of its operators")
	command.MarkFlagsRequiredTogether("predecessor", "final-round")
	command.MarkFlagsMutuallyExclusive("predecessor", "genesis-time")
	command.MarkFlagsOneRequired("issuer", "open-admission", "predecessor")

	command.RunE = func(_ *cobra.Command, paths []string) error {
		if parameters.GenesisTime.IsZero() {
			parameters.GenesisTime = time.Now().Truncate(time.Second)
		}
		proposal, err := buildProposal(command, &parameters, paths, *predecessorPath, *amendmentsPath, *finalRound)
		if err == nil {
			err = ceremony.CheckGenesisTime(proposal.Parameters, time.Now())
		}
		if err != nil {
			return markUsageError(err)
		}
		printWarnings(command, ceremony.ListProposalWarnings(proposal, time.Now()))
		if _, err := command.OutOrStdout().Write(proposal.Encode()); err != nil {
			return err
		}
		command.PrintErrf("Fingerprint: %s\nEach operator checks the proposal with \"petrel network inspect\", and confirms the fingerprint with the others out of band.\n", proposal.Fingerprint())
		return nil
	}
	return command
}

func buildProposal(command *cobra.Command, parameters *protocol.Parameters, operatorPaths []string, predecessorPath, amendmentsPath string, finalRound uint64) (*protocol.NetworkProposal, error) {
	var operators []protocol.Operator
	for _, path := range operatorPaths {
		operator, err := operatordir.ReadOperatorFile(path)
		if err != nil {
			return nil, err
		}
		operators = append(operators, operator)
	}
	if predecessorPath == "" && amendmentsPath != "" {
		return nil, errors.New("--amendments requires --predecessor")
	} else if predecessorPath == "" {
		completeKeyEpochDuration(command, parameters)
		return ceremony.NewProposal(*parameters, operators)
	}
	predecessor, err := protocol.LoadNetwork(predecessorPath)
	if err != nil {
		return nil, err
	}
	if err := inheritParameters(command, parameters, predecessor, len(operators), amendmentsPath); err != nil {
		return nil, err
	}
	return ceremony.NewSuccessorProposal(*parameters, operators, predecessor, finalRound, time.Now())
}
