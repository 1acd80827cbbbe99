package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

// addClientFlags adds the flags of a command that talks to the operators, and
// returns a function that makes the client.
func addClientFlags(command *cobra.Command) (newClient func() (*client.Client, error)) {
	return bindClientFlags(command, &client.Options{})
}

// bindClientFlags is addClientFlags for a command that has more flags for options.
func bindClientFlags(command *cobra.Command, options *client.Options) (newClient func() (*client.Client, error)) {
	loadNetwork := addNetworkFlag(command)
	amendmentsPath := command.Flags().String("amendments", "",
		"start from the rosters, addresses and keys in `FILE`, a saved /v1/amendments")
	command.Flags().IntSliceVar(&options.PreferredEntries, "prefer", nil, "try the operators with these `INDEXES` first, such as 3,7")
	command.Flags().DurationVar(&options.RetryTimeout, "timeout", client.DefaultRetryTimeout, "how long to retry a request that operators refuse with a retry hint")
	successorPaths := command.Flags().StringArray("successor", nil, "network `FILE` of a successor network, if the operators do not serve it (repeatable)")
	options.OnRetry, options.RosterDirectory = newRetryReporter(command), getRosterDirectory()
	return func() (*client.Client, error) {
		network, err := loadNetwork()
		if err != nil {
			return nil, err
		}
		if err := checkPositiveDuration("timeout", options.RetryTimeout); err != nil {
			return nil, err
		}
		for _, path := range *successorPaths {
			successor, err := protocol.LoadNetwork(path)
			if err != nil {
				return nil, markUsageError(err)
			}
			options.Successors = append(options.Successors, successor)
		}
		source, err := adoptSavedAmendments(client.New(network, *options), *amendmentsPath)
		for i := 0; i < len(options.PreferredEntries) && err == nil; i++ {
			err = checkOperatorIndex(command.Context(), source, "prefer", options.PreferredEntries[i])
		}
		return source, err
	}
}

// getRosterDirectory returns where all commands keep the roster changes, or "" without a state directory.
func getRosterDirectory() string {
	directory, err := getStateDirectory()
	if err != nil {
		return ""
	}
	return filepath.Join(directory, "rosters")
}

func newClientOptions() client.Options { return client.Options{RosterDirectory: getRosterDirectory()} }

// addIssuerClientFlags adds the flags of a command that can sign without a connection,
// and returns a function that makes the client.
func addIssuerClientFlags(command *cobra.Command) (newClient func() (*client.Client, error)) {
	loadNetwork := addNetworkFlag(command)
	path := command.Flags().String("amendments", "", "take issuers and encryption keys from `FILE`, a saved /v1/amendments, instead of the operators")
	return func() (*client.Client, error) {
		network, err := loadNetwork()
		if err != nil {
			return nil, err
		}
		return newAmendedClient(network, *path)
	}
}

// newAmendedClient returns a client of network. If amendmentsPath is not empty, the client
// has the verified amendments of that saved /v1/amendments, and sends no request.
func newAmendedClient(network *protocol.Network, amendmentsPath string) (*client.Client, error) {
	if amendmentsPath == "" {
		return client.New(network, newClientOptions()), nil
	}
	return adoptSavedAmendments(newOfflineClient(network), amendmentsPath)
}

// adoptSavedAmendments returns source with the verified amendments of the saved /v1/amendments at path, if any.
func adoptSavedAmendments(source *client.Client, path string) (*client.Client, error) {
	if path == "" {
		return source, nil
	}
	document, err := readAmendments(path)
	if err != nil {
		return nil, err
	}
	if err := source.AdoptAmendments(&document); err != nil && err == source.GetFork() {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if err != nil {
		return nil, newUsageError("%s: %w", path, err)
	}
	return source, nil
}

// readAmendments parses a saved copy of /v1/amendments, without verifying it.
func readAmendments(path string) (document wire.Amendments, err error) {
	text, err := textfile.ReadFile(path, protocol.MaxNetworkFileSize)
	if err != nil {
		return document, markUsageError(err)
	}
	if err := textfile.DecodeJSON(text, &document); err != nil {
		return document, newUsageError("%s: %w", path, err)
	}
	if document.Header == nil && len(document.Amendments) > 0 {
		return document, newUsageError("%s: it lists amendments without the header that proves them", path)
	}
	return document, nil
}

func newOfflineClient(network *protocol.Network) *client.Client {
	return client.New(network, client.Options{Transport: offlineTransport{}, RosterDirectory: getRosterDirectory()})
}

// offlineTransport sends nothing.
type offlineTransport struct{}

func (offlineTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("the command is offline")
}

// checkLocation accepts the empty string, a URL or a directory.
func checkLocation(location string) error {
	if err := wire.CheckLocation(location); err != nil || location == "" || wire.IsURL(location) {
		return markUsageError(err)
	}
	info, err := os.Stat(location)
	if err == nil && !info.IsDir() {
		return newUsageError("%s is not a directory", location)
	}
	return markUsageError(err)
}

func checkPositiveDuration(flagName string, duration time.Duration) error {
	if duration <= 0 {
		return newUsageError("--%s %v: expected a positive duration", flagName, duration)
	}
	return nil
}

// checkOperatorIndex accepts an index of any roster. Before it refuses a high one, it asks for roster changes.
func checkOperatorIndex(ctx context.Context, source *client.Client, flagName string, index int) error {
	countOperators := func() int {
		count := source.Network().OperatorCount()
		for _, change := range source.Network().ListRosterChanges() {
			count = max(count, change.Roster.OperatorCount())
		}
		return count
	}
	if index > countOperators() && index <= protocol.MaxOperatorCount && source.GetOpenRound() > protocol.KeyDelay {
		source.RefreshConfiguration(ctx) // After a failure, the known rosters decide.
	}
	if index < 1 || index > countOperators() {
		return newUsageError("--%s %d: expected an operator index from 1 to %d", flagName, index, countOperators())
	}
	return nil
}

// addExportFlags adds --operator and returns a function that makes the options
// of a transcript download, which reports to progress.
func addExportFlags(command *cobra.Command) (newOptions func(*client.Client) (client.ExportOptions, error), progress *progressLine) {
	operator := command.Flags().Int("operator", 0, "take the transcript of the operator with this `INDEX` in the round's roster (default any)")
	progress = &progressLine{command: command, title: "Downloading"}
	return func(source *client.Client) (options client.ExportOptions, err error) {
		if command.Flags().Changed("operator") {
			err = checkOperatorIndex(command.Context(), source, "operator", *operator)
		}
		return client.ExportOptions{Operator: *operator, OnProgress: progress.addProgress}, err
	}, progress
}

// addRoundFlag adds a flag for a round number, which is 0 if the flag is absent.
func addRoundFlag(command *cobra.Command, name, usage string) *uint64 {
	round := new(uint64)
	command.Flags().Func(name, usage, func(text string) (err error) {
		*round, err = parseRound(text)
		return err
	})
	return round
}

// parseRound is decimal only, so that a leading zero does not select octal.
func parseRound(text string) (uint64, error) {
	round, err := strconv.ParseUint(text, 10, 64)
	if err != nil || round < 1 || round > protocol.MaxRound {
		return 0, fmt.Errorf("expected a round number from 1 to %d", uint64(protocol.MaxRound))
	}
	return round, nil
}
