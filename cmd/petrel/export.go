package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export --round N --out DIR",
		Short: "Download a round's transcript",
		Long: `Downloads a transcript in parallel from the operators, and checks each file
against the signed manifest. An interrupted export resumes. To check the proofs,
run "petrel verify --transcript DIR".`,
		Args: cobra.NoArgs,
	}
	newClient, isJSON := addClientFlags(command), addJSONFlag(command)
	newOptions, progress := addExportFlags(command)
	round := addRoundFlag(command, "round", "download round `N` (required)")
	command.MarkFlagRequired("round")
	directory := addRequiredFlag(command, "out", "output `DIR`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		source, err := newClient()
		if err != nil {
			return err
		}
		options, err := newOptions(source)
		if err != nil {
			return err
		}
		defer progress.clearLine()
		manifest, err := source.Export(command.Context(), *round, *directory, options)
		if errors.Is(err, fs.ErrExist) {
			return markUsageError(err)
		} else if err != nil {
			return reportFork(command, err)
		}
		size, publisher := manifest.SumFileSizes(), manifest.Signature.Operator
		if *isJSON {
			return printJSON(command, map[string]any{"round": *round, "directory": *directory, "publisher": publisher, "byte_count": size})
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Saved operator %d's transcript of round %d (%.1f MB) in %s.\n", publisher, *round, float64(size)/1e6, *directory)
		return err
	}
	return command
}
