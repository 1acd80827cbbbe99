package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/tool/audit"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

func newMirrorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mirror --out DIR",
		Short: "Follow the network into a directory or a bucket that any web server can serve",
		Long: `Verifies each round as it is published and adds its transcript to DIR/rounds/N,
until interrupted. A rerun resumes, and fills gaps. Anyone can check a round with
"petrel verify --transcript URL/rounds/N" or "petrel verify --mirror URL".

An S3 bucket needs AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.`,
		Args: cobra.NoArgs,
	}
	var options client.Options
	newClient, isJSON, serveMetrics := bindClientFlags(command, &options), addJSONFlag(command), addMetricsFlag(command)
	directory := addRequiredFlag(command, "out", "the mirror's `DIR`, or s3://BUCKET/PREFIX")
	first := addRoundFlag(command, "from", "start at round `A` of --network, and check the hashes of mirrored rounds from there (default the latest mirrored round, or 1)")
	last := addRoundFlag(command, "to", "stop after round `B`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		source, err := newClient()
		if err := errors.Join(err, checkRoundRange(*first, *last)); err != nil {
			return err
		}
		metrics := new(audit.MirrorMetrics)
		stopServer, err := serveMetrics(metrics)
		if err != nil {
			return err
		}
		defer stopServer()
		err = audit.Mirror{
			Network: source.Network(), ClientOptions: options, Directory: *directory, FirstRound: *first, LastRound: *last, Metrics: metrics,
			Getenv:          os.Getenv,
			HandleRejection: func(err error) { command.PrintErrln("Rejected a transcript:", err) },
			HandleWarning:   func(err error) { command.PrintErrln("Warning:", err) },
			HandleRound: func(report *verify.Report) error {
				if *isJSON {
					return printJSON(command, report)
				}
				_, err := fmt.Fprintf(command.OutOrStdout(), "Mirrored round %d: %s.\n", report.Header.Round, describeTranscript(report))
				return err
			},
		}.CopyRounds(command.Context())
		if *last == 0 && isInterrupt(command.Context(), err) {
			return nil
		} else if errors.Is(err, protocol.ErrWrongNetwork) || errors.Is(err, audit.ErrMirrorLocked) ||
			errors.Is(err, audit.ErrMirrorLocation) {
			return markUsageError(err)
		}
		return reportFork(command, err)
	}
	return command
}
