package main

import (
	"io"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/operator"
	"petrel.example/petrel/internal/operator/operatordir"
)

func newOperatorRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run --dir DIR",
		Short: "Run one operator until it is interrupted",
		Long: `Runs one operator until it is interrupted.

On every start the operator catches up with its peers before it signs anything.
If data/ is missing, damaged or a copy, it recovers from them by itself.`,
		Args: cobra.NoArgs,
	}
	var options operator.Options
	path := addRequiredFlag(command, "dir", "the operator's `DIR`")
	peers := addPeerFlag(command)
	command.Flags().BoolVar(&options.Store.IsTrusted, "trust-data", false, "data/ was moved here after the operator stopped, and is current")
	command.Flags().BoolVar(&options.Store.IsRestored, "restored", false, "data/ was rolled back to a snapshot, so recover as if it were lost")
	command.Flags().BoolVar(&options.IsLossAccepted, "accept-data-loss", false, "a quorum has lost its data or key shares for good: resume with what is left, which can lose receipts or fork a round")
	command.MarkFlagsMutuallyExclusive("trust-data", "restored")
	command.RunE = func(*cobra.Command, []string) (err error) {
		if options.RestartKeys, err = operator.ReadRestartKeys(); err != nil {
			return err
		}
		if options.Directory, err = operatordir.OpenWithKey(*path, options.RestartKeys.IdentityKey); err != nil {
			return markUsageError(err)
		}
		if options.PeerOverrides, err = options.Directory.GetPeerOverrides(*peers); err != nil {
			return markUsageError(err)
		}
		options.Logger = configureServer(command, options.Directory.Config.NewLogger)
		process, err := operator.New(options)
		if err != nil {
			return markUsageError(err)
		}
		return process.RunProcess(command.Context())
	}
	return command
}

// configureServer sets up the log, signals and runtime of an operator's or worker's process.
func configureServer(command *cobra.Command, newLogger func(io.Writer) *slog.Logger) *slog.Logger {
	signal.Ignore(syscall.SIGHUP) // A server outlives its terminal.
	command.Root().SetErr(operator.NewLogWriter(command.ErrOrStderr(), func(lineCount int64) {
		slog.Warn("dropped log lines, because standard error was not read", "line_count", lineCount)
	}))
	slog.SetDefault(newLogger(command.ErrOrStderr()))
	tuneRuntime(command.Context())
	return slog.Default()
}
