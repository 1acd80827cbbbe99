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
	"petrel.example/petrel/client/wire"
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
	// Printing is the round after the checkpoint, if a run may have printed a part of it, or --after names one.
	Printing *protocol.SignedHeader `json:"printing,omitempty"`
}

// outputsPrinter is a payout.Store that prints the outputs and has no charges.
type outputsPrinter struct {
	command    *cobra.Command
	path       string
	state      outputsState
	isFirstRun bool
}

func hasOutputsState(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, outputsStateFile))
	return directory != "" && err == nil
}

// printOutputsAfterState runs "outputs --state". It starts after last, whose index can be -1, only if directory has no state yet.
func printOutputsAfterState(command *cobra.Command, source *client.Client, directory string, last client.Output, options payout.Options) error {
	if err := checkOutputIsOpen(command); err != nil {
		return err
	} else if err := durable.MakeDirectory(directory, 0o700); err != nil {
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
		createState := func() (err error) {
			printer.state, err = createOutputsState(command.Context(), source, last, !options.StopAtLatest)
			return err
		}
		if printer.isFirstRun = true; options.StopAtLatest {
			err = createState()
		} else {
			err = source.RetryDuringOutage(command.Context(), createState)
		}
		if err != nil {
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
	options.Client.TrustedIssuers = source.TrustedIssuers()
	options.AllowAnyIssuer, options.AllowUnchargedInputs = len(options.Client.TrustedIssuers) == 0, true
	return payout.Run(command.Context(), source.Network(), printer, options)
}

// createOutputsState returns the state of a run that has printed every output up to last.
func createOutputsState(ctx context.Context, source *client.Client, last client.Output, shouldWait bool) (outputsState, error) {
	state := outputsState{Start: last.Next(), Checkpoint: payout.Checkpoint{NetworkID: last.NetworkID, Closed: map[protocol.Hash]payout.Closure{}}}
	if _, err := source.FindNetwork(ctx, last.NetworkID); err != nil {
		return state, err
	}
	var settings protocol.Settings
	for {
		err := source.RefreshConfiguration(ctx)
		if err != nil {
			return state, err
		} else if settings = source.Configuration().LatestSettings(); source.Network().ID == last.NetworkID {
			break
		} else if settings.Successor.IsZero() {
			return state, fmt.Errorf("%w: no source proves a handover of network %s", client.ErrUnreachable, source.Network().ID)
		}
		state.Checkpoint.Closed[source.Network().ID] = payout.Closure{LastRound: settings.FinalRound + 1, Successor: settings.Successor}
		if source, err = source.FindNetwork(ctx, settings.Successor); err != nil {
			return state, err
		}
	}
	fetchHeader := func(number uint64) (*protocol.SignedHeader, error) {
		round, _, err := source.CompareRound(ctx, number)
		if shouldWait && client.GetProblemCode(err) == wire.CodeNotFound {
			round, err = source.WaitForRound(ctx, number)
		}
		if err != nil {
			return nil, err
		}
		return &round.SignedHeader, nil
	}
	previousRound := last.Round - 1
	var err error
	if settings.IsAfterFinalRound(previousRound) && last.Index >= 0 {
		return state, fmt.Errorf("%w: network %s ended before round %d", client.ErrUnknownOutput, last.NetworkID, last.Round)
	} else if settings.IsAfterFinalRound(previousRound) {
		previousRound = settings.FinalRound + 1
	} else if last.Index >= 0 {
		if state.Printing, err = fetchHeader(last.Round); err == nil {
			err = last.CheckHeader(*state.Printing)
		}
	}
	if err == nil && previousRound > 0 {
		state.Checkpoint.Header, err = fetchHeader(previousRound)
	}
	return state, err
}

func (p *outputsPrinter) LoadCheckpoint(context.Context) (payout.Checkpoint, error) {
	checkpoint := p.state.Checkpoint
	if checkpoint.Header != nil { // Without charges, no earlier round has inputs to record.
		checkpoint.Recorded = map[protocol.Hash]payout.RecordedRounds{checkpoint.NetworkID: {First: 1, Last: checkpoint.Header.Round}}
	}
	return checkpoint, nil
}

// Commit cannot print and save atomically. It saves the header first, so that a run
// after a crash repeats the same outputs with the same IDs, even if the network has forked.
func (p *outputsPrinter) Commit(_ context.Context, settle payout.SettleFunc) error {
	settlement, err := settle(p.state.Checkpoint, nil)
	if err != nil {
		return err
	} else if settlement.Header == nil { // It only closes a network.
		p.state.Checkpoint = settlement.Checkpoint
		return p.saveState()
	}
	if interrupted := p.state.Printing; interrupted != nil {
		if err := client.CheckHeadersEqual(*interrupted, *settlement.Header); err != nil {
			return err
		}
		if !p.isFirstRun {
			p.command.PrintErrf("The last run ended while it printed round %d. That round follows again, so skip the indexes that you have handled.\n", interrupted.Round)
		}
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
