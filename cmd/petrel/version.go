package main

import (
	"fmt"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/crypto/field"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/buildinfo"
	"petrel.example/petrel/protocol"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the version, format versions and arithmetic kernel",
		Args:  cobra.NoArgs,
	}
	isJSON := addJSONFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		report := struct {
			Version             string `json:"version"`
			Commit              string `json:"commit"`
			GoVersion           string `json:"go_version"`
			FormatVersion       int    `json:"format_version"`
			TranscriptVersion   int    `json:"transcript_version"`
			PeerProtocolVersion int    `json:"peer_protocol_version"`
			Kernel              string `json:"kernel"`
		}{
			buildinfo.GetVersion(), buildinfo.GetCommit(), runtime.Version(),
			protocol.FormatVersion, protocol.TranscriptVersion, transport.ProtocolVersion, field.GetKernelName(),
		}
		if *isJSON {
			return printJSON(command, report)
		}
		_, err := fmt.Fprintf(command.OutOrStdout(),
			"petrel %s\ncommit:         %s\ngo:             %s\nformat version: %d\ntranscript:     %d\npeer protocol:  %d\nkernel:         %s\n",
			report.Version, report.Commit, report.GoVersion, report.FormatVersion, report.TranscriptVersion, report.PeerProtocolVersion, report.Kernel)
		return err
	}
	return command
}

// reportMissingKernel warns at the start of a command whose speed depends on the
// kernel. An operator has the same warning in its log.
func reportMissingKernel(command *cobra.Command) {
	paths := []string{"petrel bench", "petrel cluster up", "petrel demo", "petrel mirror", "petrel outputs", "petrel verify", "petrel version"}
	if warning := field.GetKernelWarning(); warning != "" && slices.Contains(paths, command.CommandPath()) {
		command.PrintErrf("Warning: %s.\n", warning)
	}
}
