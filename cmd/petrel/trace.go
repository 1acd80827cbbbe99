package main

import (
	"context"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/tool/perfetto"
	"petrel.example/petrel/internal/tool/roundsummary"
)

func newTraceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trace",
		Short: "Show where the time of one round went, across all operators",
		Long: `Prints each operator's events, jobs, downloads, busy cores and link rates during
one round, as a JSON file that ui.perfetto.dev opens. Time 0 is the cutoff, by
each operator's own clock. An operator keeps the details of its last 32 rounds
until it restarts; older rounds show only their events.

With --summary, it prints tables instead: when the operators ended each phase,
how much of it their machines spent computing, transferring, on disk or waiting,
and why the round was late or an operator was left out.`,
		Example: "  petrel trace --summary\n  petrel trace --round 42 > round-42.json",
		Args:    cobra.NoArgs,
	}
	newClient := addClientFlags(command)
	number := addRoundFlag(command, "round", "show round `N` (default the latest)")
	shouldSummarize := command.Flags().Bool("summary", false, "print tables in place of the JSON file")
	command.RunE = func(command *cobra.Command, _ []string) error {
		source, err := newClient()
		if err != nil {
			return err
		}
		// Amendments can move operators. If none can be fetched, the warnings below show why.
		source.RefreshConfiguration(command.Context())
		getRound := source.GetLatestRound
		if *number != 0 {
			getRound = func(ctx context.Context) (*wire.Round, error) { return source.GetRound(ctx, *number) }
		}
		round, err := getRound(command.Context())
		if err != nil {
			return err
		}
		records := perfetto.FetchRecords(command.Context(), source, round.Round)
		for _, record := range records {
			if record.Err != nil {
				command.PrintErrf("No details from operator %d: %v\n", record.Operator.Index, record.Err)
			}
		}
		if *shouldSummarize {
			return roundsummary.Write(command.OutOrStdout(), source.Network().ForRound(round.Round), round.Header, records)
		}
		return perfetto.WriteTrace(command.OutOrStdout(), source.Network().Cutoff(round.Round), records)
	}
	return command
}
