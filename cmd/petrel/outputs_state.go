package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

const (
	outputsStateFile    = "outputs.json"
	maxOutputsStateSize = 1 << 20
)

// outputsState is the content of outputsStateFile.
type outputsState struct {
	Start      client.OutputID   `json:"start"` // The first output of the first run.
	Checkpoint payout.Checkpoint `json:"checkpoint"`
	// Printing is the round after the checkpoint, if a run may have printed a part of it.
	Printing *protocol.SignedHeader `json:"printing,omitempty"`
}

// outputsPrinter is a payout.Store that prints the outputs and has no charges.
type outputsPrinter struct {
	command *cobra.Command
	path    string
	state   outputsState
}

func hasOutputsState(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, outputsStateFile))
	return directory != "" && err == nil
}

// printOutputsAfterState runs "outputs --state". start applies only if directory has no state yet.
func printOutputsAfterState(command *cobra.Command, source *client.Client, directory string, start client.OutputID, options payout.Options) error {
	if err := durable.MakeDirectory(directory, 0o700); err != nil {
		return markUsageError(err)
	}
	printer := &outputsPrinter{command: command, path: filepath.Join(directory, outputsStateFile)}
	lock := flock.New(printer.path + ".lock")
	defer lock.Close()
	if isLocked, err := lock.TryLock(); err != nil {
		return markUsageError(err)
	} else if !isLocked {
		return fmt.Errorf("--state %s is in use by another process", directory)
	}
	text, err := textfile.ReadFile(printer.path, maxOutputsStateSize)
	if errors.Is(err, fs.ErrNotExist) {
		if printer.state, err = createOutputsState(command.Context(), source, start); err != nil {
			return err
		} else if err := printer.saveState(); err != nil {
			return err
		}
	} else if err != nil {
		return markUsageError(err)
	} else if err := textfile.DecodeJSON(text, &printer.state); err != nil {
		return newUsageError("%s: %w", printer.path, err)
	} else if printer.state.Start.Round == 0 {
		return newUsageError(`%s: the member "start" is missing`, printer.path)
	}
	options.AllowAnyIssuer, options.AllowUnchargedInputs = true, true
	return payout.Run(command.Context(), source.Network(), printer, options)
}

// createOutputsState returns the state of a run that has consumed every round before that of start.
func createOutputsState(ctx context.Context, source *client.Client, start client.OutputID) (outputsState, error) {
	state := outputsState{Start: start, Checkpoint: payout.Checkpoint{NetworkID: start.NetworkID, Closed: map[protocol.Hash]payout.Closure{}}}
	_, err := source.FindNetwork(ctx, start.NetworkID) // It adopts the closing amendment of each predecessor.
	for err == nil && source.Network().ID != start.NetworkID {
		settings := source.Configuration().LatestSettings()
		state.Checkpoint.Closed[source.Network().ID] = payout.Closure{LastRound: settings.FinalRound + 1, Successor: settings.Successor}
		source, err = source.FindNetwork(ctx, settings.Successor)
	}
	if err != nil || start.Round == 1 {
		return state, err
	}
	previous, _, err := source.CompareRound(ctx, start.Round-1)
	if err == nil {
		state.Checkpoint.Header = &previous.SignedHeader
	}
	return state, err
}

func (p *outputsPrinter) LoadCheckpoint(context.Context) (payout.Checkpoint, error) {
	return p.state.Checkpoint, nil
}

// Commit cannot print and save atomically. It saves the header first, so that a run
// after a crash repeats the same outputs with the same IDs, even if the network has forked.
func (p *outputsPrinter) Commit(_ context.Context, settle payout.SettleFunc) error {
	settlement, err := settle(p.state.Checkpoint, nil)
	if err != nil {
		return err
	}
	if interrupted := p.state.Printing; interrupted != nil {
		if err := client.CheckHeadersEqual(*interrupted, *settlement.Header); err != nil {
			return err
		}
		p.command.PrintErrf("The last run ended while it printed round %d. That round follows again, so skip the indexes that you have handled.\n", interrupted.Round)
	}
	if start := p.state.Start; start.NetworkID == settlement.Header.NetworkID && start.Round == settlement.Header.Round {
		settlement.Outputs = slices.DeleteFunc(settlement.Outputs, func(output client.Output) bool { return output.Index < start.Index })
	}
	if len(settlement.Outputs) > 0 {
		p.state.Printing = settlement.Header
		if err := p.saveState(); err != nil {
			return err
		} else if err := printJSONLines(p.command, settlement.Outputs); err != nil {
			return err
		}
	}
	p.state.Checkpoint, p.state.Printing = settlement.Checkpoint, nil
	return p.saveState()
}

func (p *outputsPrinter) saveState() error {
	text, err := json.Marshal(p.state)
	if err != nil {
		return err
	}
	return durable.WriteFile(p.path, append(text, '\n'), 0o600)
}
