package main

import (
	"io"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/verify"
)

func newVerifyWorkerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify-worker --listen HOST:PORT --worker-secret FILE",
		Short: "Check parts of rounds for your own verifier or payout worker",
		Long: `Downloads and checks a part of each round for every caller that has the secret,
until it is interrupted. It needs no network file, and keeps its part of a
transcript in $TMPDIR only during the check.`,
		Example: `  openssl rand -hex 32 > workers.secret
  petrel verify-worker --listen 10.0.0.2:7400 --worker-secret workers.secret
  petrel verify --follow --workers 10.0.0.2:7400,10.0.0.3:7400 --worker-secret workers.secret`,
		Args: cobra.NoArgs,
	}
	address := addRequiredFlag(command, "listen", "`HOST:PORT` to bind")
	secretPath := addRequiredFlag(command, "worker-secret", workerSecretUsage)
	command.RunE = func(*cobra.Command, []string) error {
		pool, err := transcript.NewPool(*secretPath)
		if err != nil {
			return markUsageError(err)
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return newUsageError("--listen: %w", err)
		}
		logger := configureServer(command, func(output io.Writer) *slog.Logger {
			return slog.New(slog.NewTextHandler(output, nil))
		})
		logger.Info("listening", "address", listener.Addr().String(), "kernel", verify.GetKernelName())
		pool.ServeWorker(command.Context(), listener, logger)
		return nil
	}
	return command
}

const workerSecretUsage = "`FILE` with the 64 hexadecimal digits that the workers and their callers share"

// addPoolFlags returns a function that makes the pool of --workers, which is nil without that flag.
func addPoolFlags(command *cobra.Command) (newPool func() (*transcript.Pool, error)) {
	addresses := command.Flags().StringSlice("workers", nil,
		"divide each round among the \"petrel verify-worker\" processes at these `ADDRESSES`, each HOST:PORT")
	secretPath := command.Flags().String("worker-secret", "", workerSecretUsage)
	command.MarkFlagsRequiredTogether("workers", "worker-secret")
	return func() (*transcript.Pool, error) { return openPool(*secretPath, *addresses) }
}

func openPool(secretPath string, addresses []string) (*transcript.Pool, error) {
	if len(addresses) == 0 {
		return nil, nil
	}
	pool, err := transcript.NewPool(secretPath, addresses...)
	return pool, markUsageError(err)
}
