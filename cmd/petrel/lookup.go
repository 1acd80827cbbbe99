package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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
expired; otherwise it is pending. An ID names no network, so after a handover the
predecessors and successors are searched too, unless --single-network is set.
Refund or encrypt anew only when the payout loop reports the expiry:
after a fork, the operators can prove that a paid submission has expired.
Without arguments, reads one ID a line from standard input.`,
	}
	var options client.Options
	newClient, isJSON := bindClientFlags(command, &options), addJSONFlag(command)
	command.Flags().StringVar(&options.Mirror, "mirror", "", "read a network that has ended from the mirror at this `URL` or directory, if its operators are gone")
	isSingleNetwork := command.Flags().Bool("single-network", false, "the submissions were encrypted for the network of --network, so search no other")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		source, err := newClient()
		if err := cmp.Or(err, checkLocation(options.Mirror)); err != nil {
			return err
		}
		ids, err := readSubmissionIDs(command, arguments)
		if err != nil {
			return err
		}
		var lookups []client.LookupResult
		if *isSingleNetwork {
			lookups, err = source.LookupInNetwork(command.Context(), ids, false)
		} else if lookups, err = source.LookupAll(command.Context(), ids); errors.Is(err, client.ErrNetworkNotSearched) {
			err = fmt.Errorf("%w. Pass --mirror for a network that has ended, or --single-network if the submissions were encrypted for network %s", err, source.Network().ID)
		}
		if err != nil {
			return reportFork(command, err)
		}
		if slices.ContainsFunc(lookups, func(lookup client.LookupResult) bool {
			return lookup.Status == wire.StatusPending && lookup.NetworkID != source.Network().ID
		}) {
			command.PrintErrf("Only another network can still publish some of these IDs. If they were encrypted for network %s, pass --single-network.\n", source.Network().ID)
		}
		if *isJSON {
			return printJSONLines(command, lookups)
		}
		return printLines(command, lookups, func(text []byte, lookup client.LookupResult) ([]byte, error) {
			text = fmt.Appendf(text, "%s %s", lookup.SubmissionID, lookup.Status)
			if lookup.Status == wire.StatusPublished {
				text = fmt.Appendf(text, " in round %d", lookup.Round)
			}
			relation := "successor"
			if lookup.IsPredecessor {
				relation = "predecessor"
			}
			if isOther := lookup.NetworkID != source.Network().ID; isOther && lookup.Status == wire.StatusPublished {
				text = fmt.Appendf(text, " of %s network %s", relation, lookup.NetworkID)
			} else if isOther && lookup.Status == wire.StatusPending {
				text = fmt.Appendf(text, " in %s network %s", relation, lookup.NetworkID)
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
