package main

import (
	"cmp"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

func newLookupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lookup [SUBMISSION_ID...]",
		Short: "Prove that submissions were published or have expired",
		Long: `Says for each ID, with a verified proof, that it was published in a round or has
expired; otherwise it is pending. After a handover, the successor networks are
searched too. Refund or encrypt anew only when the payout loop reports the expiry:
after a fork, the operators can prove that a paid submission has expired.
Without arguments, reads one ID a line from standard input.`,
	}
	var options client.Options
	newClient, isJSON := bindClientFlags(command, &options), addJSONFlag(command)
	command.Flags().StringVar(&options.Mirror, "mirror", "", "read a network that has ended from the mirror at this `URL` or directory, if its operators are gone")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		source, err := newClient()
		if err := cmp.Or(err, checkLocation(options.Mirror)); err != nil {
			return err
		}
		ids, err := readSubmissionIDs(command, arguments)
		if err != nil {
			return err
		}
		lookups, err := source.LookupAll(command.Context(), ids)
		if err != nil {
			return reportFork(command, err)
		}
		if *isJSON {
			return printJSONLines(command, lookups)
		}
		return printLines(command, lookups, func(text []byte, lookup client.LookupResult) ([]byte, error) {
			text = fmt.Appendf(text, "%s %s", lookup.SubmissionID, lookup.Status)
			if lookup.Status == wire.StatusPublished {
				if text = fmt.Appendf(text, " in round %d", lookup.Round); lookup.NetworkID != source.Network().ID {
					text = fmt.Appendf(text, " of successor network %s", lookup.NetworkID)
				}
			}
			return text, nil
		})
	}
	return command
}

func readSubmissionIDs(command *cobra.Command, arguments []string) (ids []protocol.SubmissionID, err error) {
	// The error does not quote text, which can be a key or a payload.
	appendID := func(_ int, text []byte) error {
		id, err := protocol.ParseSubmissionID(strings.Trim(string(text), `"`)) // jq quotes a string.
		if err != nil {
			return fmt.Errorf("not a submission ID: %d characters, expected a round number, \"-\" and 64 hex digits", utf8.RuneCount(text))
		}
		ids = append(ids, id)
		return nil
	}
	for index, argument := range arguments {
		if err := appendID(0, []byte(argument)); err != nil {
			return nil, newUsageError("argument %d: %w", index+1, err)
		}
	}
	if len(arguments) == 0 {
		err = selectInput(command, nil).readLines("submission IDs", appendID)
	}
	return ids, err
}
