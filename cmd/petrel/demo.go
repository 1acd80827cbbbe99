package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/tool/demo"
	"petrel.example/petrel/internal/tool/localcluster"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run and verify one round on local operator processes",
		Long: `Starts operator processes, runs key generation, submits over HTTP, shows the
round's stages, verifies it as an outsider and compares the outputs with the payloads.
The operators use free loopback ports, and a directory under $TMPDIR that is
deleted at the end.`,
		Args: cobra.NoArgs,
	}
	submissionCount := command.Flags().Int("submissions", 2000, "number of submissions")
	var roster localcluster.Options
	addRosterFlags(command, &roster)
	addThresholdFlag(command, &roster.Parameters.Threshold)
	isKept := command.Flags().Bool("keep", false, "keep the cluster running until interrupted, and print what to try next")
	isJSON := addJSONFlag(command)

	handleResult := func(report demo.Report, cluster *localcluster.Cluster) (err error) {
		command.PrintErrln()
		if *isJSON {
			err = printJSON(command, report)
		} else {
			_, err = fmt.Fprintf(command.OutOrStdout(), "%d submissions became %d outputs through %d shuffles: published %.1f s after cutoff, verified in %.1f s.\n",
				report.SubmissionCount, report.OutputCount, report.ShuffleCount, report.CutoffToPublishSeconds, report.VerifySeconds)
		}
		if err != nil || !*isKept {
			return err
		}
		return serveCluster(command, cluster)
	}
	command.RunE = func(*cobra.Command, []string) error {
		if *submissionCount < 1 || *submissionCount > demo.MaxSubmissionCount {
			return newUsageError("--submissions %d, expected 1 to %d", *submissionCount, demo.MaxSubmissionCount)
		}
		if err := roster.ValidateRoster(); err != nil {
			return markUsageError(err)
		}
		return demo.Run(command.Context(), demo.Options{
			SubmissionCount: *submissionCount, WorkerCounts: roster.WorkerCounts,
			OperatorCount: roster.OperatorCount, Threshold: roster.Parameters.Threshold,
			Progress: command.ErrOrStderr(), HandleResult: handleResult,
		})
	}
	return command
}
