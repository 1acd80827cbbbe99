package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/internal/tool/loadgen"
	"petrel.example/petrel/protocol"
)

const (
	maxEntriesSize = 1 << 20
	// loadgenGCPercent is high because each collection scans the stacks of thousands of requests.
	loadgenGCPercent = 400
)

func newLoadgenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "loadgen",
		Short: "Send load to a network and check its promises",
		Long: `Sends open-loop load for some rounds: a base rate, then a burst before each
cutoff, mostly at a few entries. Reports the time to a receipt and to publication,
and checks the history against six promises: a receipt gives exactly one output
(P1), the outputs match the inputs (P2), all operators publish the same rounds (P3)
within 180 s (P4), a quorum shuffles each round (P5), and a receipt before the
cutoff is in that round, in a list of at least min_round_size (P6). The payloads are
random and are published like any others, so use a test network.

To send from several machines, give each the same --first-round, a part of the
rates and a --summary file. Then pass all the files to "petrel loadgen check".`,
		Example: `  petrel loadgen --rounds 3 --base-rate 50 --burst-rate 3000 --burst-duration 20s
  petrel loadgen --burst-rate 30000 --batch-size 100 --history history.jsonl --json`,
		Args: cobra.NoArgs,
	}
	command.AddCommand(newLoadgenCheckCommand())
	loadNetwork, loadIssuerKey, checkHistory := addNetworkFlag(command), addIssuerKeyFlag(command), addHistoryCheckFlags(command)
	config := loadgen.Config{Workload: loadgen.NewDefaultWorkload()}
	flags, workload := command.Flags(), &config.Workload
	flags.IntVar(&config.RoundCount, "rounds", 1, "number of rounds to load")
	flags.Uint64Var(&config.FirstRound, "first-round", 0, "first round to load (default: the first that leaves time to encrypt)")
	flags.Float64Var(&workload.BaseRate, "base-rate", workload.BaseRate, "submissions a second before the burst")
	flags.Float64Var(&workload.BurstRate, "burst-rate", workload.BurstRate, "submissions a second during the burst")
	flags.DurationVar(&workload.BurstDuration, "burst-duration", workload.BurstDuration, "length of the burst")
	flags.DurationVar(&workload.CutoffMargin, "cutoff-margin", workload.CutoffMargin, "time from the end of the burst to the cutoff")
	flags.IntVar(&workload.BatchSize, "batch-size", workload.BatchSize, fmt.Sprint("submissions in a request, up to ", loadgen.MaxBatchSize))
	flags.IntSliceVar(&workload.BusyEntries, "busy-entries", workload.BusyEntries, "operators that get most requests")
	flags.Float64Var(&workload.BusyShare, "busy-share", workload.BusyShare, "fraction of the requests for the busy entries; the rest go to any operator")
	flags.Float64Var(&workload.CopyShare, "copy-share", workload.CopyShare, "fraction of the requests that are also sent to a second entry")
	flags.BoolVar(&workload.IsSingleAttempt, "single-attempt", false, "send each request to its entry once, without failover or retries")
	flags.Float64Var(&workload.LookupRate, "lookup-rate", 0, "lookups a second beside the submissions, with their proofs checked")
	flags.IntVar(&workload.WarmConnectionCount, "warm-connections", 0, "connections to open in the 5 s before each burst, as a load balancer has them")
	flags.Uint64Var(&config.Seed, "seed", 0, "seed of the send times and entries (default: random)")
	flags.DurationVar(&config.Timeout, "timeout", 5*time.Minute, "how long after the last cutoff to wait for publication, and for a download to make progress")
	entriesPath := flags.String("entries", "", "send submissions to the workers in `FILE`, such as the entries.json of cluster init")
	historyPath := flags.String("history", "", "write the history to `FILE` as JSON Lines")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.Network, err = loadNetwork(); err != nil {
			return err
		}
		config.Network = fetchPresentRoster(command.Context(), config.Network)
		if config.IssuerKey, err = loadIssuerKey(!config.Network.OpenAdmission); err != nil {
			return err
		}
		if err := config.Validate(); err != nil {
			return markUsageError(err)
		}
		if *entriesPath != "" {
			text, err := textfile.ReadFile(*entriesPath, maxEntriesSize)
			if err == nil {
				config.Entries, err = loadgen.ParseEntries(text, config.Network)
			}
			if err != nil {
				return newUsageError("--entries: %w", err)
			}
		}
		if !flags.Changed("seed") {
			config.Seed = rand.Uint64()
		}
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(loadgenGCPercent)
		}
		config.Progress = command.ErrOrStderr()
		if *historyPath != "" {
			file, createErr := os.Create(*historyPath)
			if createErr != nil {
				return markUsageError(createErr)
			}
			defer func() { err = errors.Join(err, file.Close()) }()
			config.History = file
		}
		history, err := loadgen.Run(command.Context(), config)
		if err != nil {
			return err
		}
		defer history.Close()
		if len(history.Publications) == 0 {
			return &exitError{fmt.Errorf("no operator served a round within %v of the last cutoff", config.Timeout), exitUnreachable}
		}
		return checkHistory(history)
	}
	return command
}

func newLoadgenCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Merge the histories or summaries of load generators and check them offline",
		Args:  cobra.MinimumNArgs(1),
	}
	loadNetwork, checkHistory := addNetworkFlag(command), addHistoryCheckFlags(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		network, err := loadNetwork()
		if err != nil {
			return err
		}
		history := loadgen.NewHistory(newOfflineClient(network).GetRoster())
		defer history.Close()
		for _, path := range paths {
			file, err := os.Open(path)
			if err != nil {
				return markUsageError(err)
			}
			if err := errors.Join(history.MergeFile(file), file.Close()); err != nil {
				return newUsageError("%s: %w", path, err)
			}
		}
		return checkHistory(history)
	}
	return command
}

// addHistoryCheckFlags adds --deadline, --summary and --json, and returns a function that
// prints the report on a history and fails if it has violations.
func addHistoryCheckFlags(command *cobra.Command) (checkHistory func(*loadgen.History) error) {
	isJSON := addJSONFlag(command)
	deadline := command.Flags().Duration("deadline", loadgen.PublicationDeadline, "time from cutoff within which a quorum must serve each round; 0 for no limit")
	summaryPath := command.Flags().String("summary", "", "write a small `FILE` that \"loadgen check\" merges like a history")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *summaryPath == "" {
			return nil
		}
		return markUsageError(checkWritable(*summaryPath)) // A wrong path must not cost a whole run.
	}
	return func(history *loadgen.History) error {
		report, err := history.Check(command.Context(), *deadline)
		if err != nil {
			return err
		}
		if *isJSON {
			err = printJSON(command, report)
		} else {
			err = printLoadReport(command, report)
		}
		if err == nil && *summaryPath != "" {
			err = writeLoadSummary(command.Context(), history, *summaryPath)
		}
		if err == nil && report.ViolationCount > 0 {
			err = fmt.Errorf("the history has %d violations", report.ViolationCount)
		}
		return err
	}
}

// checkWritable leaves path as it was.
func checkWritable(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err == nil {
		defer os.Remove(path)
	} else if errors.Is(err, os.ErrExist) {
		file, err = os.OpenFile(path, os.O_WRONLY, 0)
	}
	if err != nil {
		return err
	}
	return file.Close()
}

func writeLoadSummary(ctx context.Context, history *loadgen.History, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(history.WriteSummary(ctx, file), file.Close())
}

func printLoadReport(command *cobra.Command, report loadgen.Report) error {
	output := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(output, "ROUND\tINPUTS\tSHUFFLES\tSERVED BY\tCUTOFF TO PUBLICATION\tRECEIPT P99")
	for _, round := range report.Rounds {
		delay := "no quorum"
		if round.CutoffToPublishSeconds != nil {
			delay = fmt.Sprintf("%.2f s", *round.CutoffToPublishSeconds)
		}
		fmt.Fprintf(output, "%d\t%d\t%d\t%d\t%s\t%.0f ms\n", round.Round, round.InputCount, round.ShuffleCount, round.OperatorCount, delay, 1000*round.ReceiptLatency.P99Seconds)
	}
	fmt.Fprintf(output, "\nSubmissions: %d%s\n", report.SubmissionCount, formatOutcomes(report.Outcomes))
	fmt.Fprintln(output, "Time to a receipt:", formatLatency(report.ReceiptLatency))
	if report.FailureLatency.Count > 0 {
		fmt.Fprintln(output, "Time to a refusal or error:", formatLatency(report.FailureLatency))
	}
	if lookups := report.Lookups; lookups != nil {
		fmt.Fprintf(output, "Lookups: %d%s\n", lookups.ProofLatency.Count+lookups.OtherLatency.Count, formatOutcomes(lookups.Outcomes))
		fmt.Fprintln(output, "Time to a proof:", formatLatency(lookups.ProofLatency))
		if during := lookups.RoundProofLatency; during.Count > 0 {
			fmt.Fprintf(output, "Time to the %d proofs during a round: %s\n", during.Count, formatLatency(during))
		}
		if lookups.OtherLatency.Count > 0 {
			fmt.Fprintln(output, "Time to any other outcome of a lookup:", formatLatency(lookups.OtherLatency))
		}
	}
	fmt.Fprintf(output, "Violations of P1 to P6: %d\n", report.ViolationCount)
	for _, violation := range report.Violations {
		fmt.Fprintf(output, "  %s: %s\n", violation.Promise, violation.Detail)
	}
	return output.Flush()
}

func formatOutcomes(counts map[string]int) (text string) {
	for _, outcome := range slices.Sorted(maps.Keys(counts)) {
		text += fmt.Sprintf(", %q %d", outcome, counts[outcome])
	}
	return text
}

func formatLatency(latency loadgen.Latency) string {
	return fmt.Sprintf("p50 %.0f ms, p90 %.0f ms, p99 %.0f ms, p99.9 %.0f ms, max %.0f ms",
		1000*latency.P50Seconds, 1000*latency.P90Seconds, 1000*latency.P99Seconds, 1000*latency.P999Seconds, 1000*latency.MaxSeconds)
}

// fetchPresentRoster returns network with the roster of the next round, as far as the operators prove it.
func fetchPresentRoster(ctx context.Context, network *protocol.Network) *protocol.Network {
	source := client.New(network, newClientOptions())
	defer source.Close()
	if source.GetOpenRound() > protocol.KeyDelay {
		source.RefreshConfiguration(ctx) // The run reports an outage.
	}
	return source.GetRoster()
}
