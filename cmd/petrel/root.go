package main

import (
	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/platform/buildinfo"
)

// newRootCommand returns the whole command tree.
func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "petrel",
		Short: "A verifiable mixnet",
		Long: `Petrel turns encrypted submissions into a plaintext list that nobody can link
to the senders and anybody can verify. Start with "petrel demo".

Exit codes: 0 success, 1 a check failed or a request was refused,
2 bad usage or bad input file, 3 network unreachable or timeout.`,
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addHelpSection(root, "On one machine:",
		newDemoCommand(),
		newGroupCommand("cluster", "Run a whole network on this machine", newClusterInitCommand(), newClusterUpCommand()),
		newLoadgenCommand(),
		newBenchCommand(),
	)
	addHelpSection(root, "For wallets:",
		newEncryptCommand(),
		newGroupCommand("issuer", "Authorize submissions as a wallet back end", newIssuerKeygenCommand(), newIssuerAuthorizeCommand()),
		newSubmitCommand(),
		newGroupCommand("receipt", "Check receipts", newReceiptVerifyCommand()),
		newLookupCommand(),
		newOutputsCommand(),
	)
	addHelpSection(root, "For auditors:",
		newVerifyCommand(), newVerifyWorkerCommand(), newMonitorCommand(), newExportCommand(), newMirrorCommand())
	addHelpSection(root, "For operators:",
		newGroupCommand("operator", "Set up and run one operator",
			newOperatorInitCommand(), newOperatorDKGCommand(), newOperatorRunCommand(), newOperatorApproveCommand(),
			newOperatorAddWorkerCommand(), newOperatorRemoveWorkerCommand(), newOperatorMoveArchiveCommand()),
		newGroupCommand("worker", "Set up and run one machine of an operator's pool", newWorkerJoinCommand(), newWorkerRunCommand()),
		newGroupCommand("network", "Propose, inspect and amend a network",
			newNetworkProposeCommand(), newNetworkInspectCommand(), newNetworkAmendCommand()),
		newKeyCommand(),
		newStatusCommand(),
		newTraceCommand(),
	)
	root.AddCommand(newVersionCommand(), newStreamRoundCommand(), newStreamSignaturesCommand(), newStreamTokensCommand())
	return root
}

// addHelpSection adds commands to root, whose help lists them under title.
func addHelpSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// newGroupCommand returns a command that only holds subcommands.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: summary,
		// Without Args and RunE, cobra answers an unknown subcommand with exit code 0.
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}
