package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/tool/monitor"
	"petrel.example/petrel/protocol"
)

func newMonitorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "monitor --state DIR",
		Short: "Verify every round, and report delays, amendments and forks",
		Long: `Follows the network and its successors until interrupted, and prints an event for
each finding: verified, overdue, amendment, invalid or fork. It saves every header
in DIR, so a rerun resumes, and notices a round that was rewritten in between.

--once catches up and exits: with 1 after an invalid transcript or a fork, with 3
if too few operators are reachable, with 4 if anything else left a round
unchecked, such as a full disk or rules that need a later release, and
otherwise with 5 if a round is overdue.`,
		Example: `  petrel monitor --state monitor --json --metrics-listen 127.0.0.1:17300
  petrel monitor --state monitor --once`,
		Args: cobra.NoArgs,
	}
	var options monitor.Options
	newClient, isJSON, serveMetrics := bindClientFlags(command, &options.Client), addJSONFlag(command), addMetricsFlag(command)
	directory := addRequiredFlag(command, "state", "keep the headers and the progress in `DIR`")
	first := addRoundFlag(command, "from", "verify no round before round `A`, and no earlier network")
	flags := command.Flags()
	flags.DurationVar(&options.OverdueAfter, "overdue-after", 180*time.Second, "report a round that is unpublished this long after its cutoff")
	flags.DurationVar(&options.PollInterval, "poll-interval", 2*time.Second, "the pause between two requests for each operator's latest header")
	flags.BoolVar(&options.StopAtLatest, "once", false, "catch up and exit")
	flags.StringVar(&options.Client.Mirror, "mirror", "", "take what the operators no longer serve from the mirror at this `URL` or directory")
	runMonitor := func() error {
		source, err := newClient()
		if err := cmp.Or(err, checkLocation(options.Client.Mirror),
			checkPositiveDuration("overdue-after", options.OverdueAfter), checkPositiveDuration("poll-interval", options.PollInterval)); err != nil {
			return err
		}
		options.StateDirectory, options.FirstRound, options.HandleRetry = *directory, *first, newMonitorRetryReporter(command)
		options.HandleEvent = func(event monitor.Event) error {
			if *isJSON {
				return printJSON(command, event)
			}
			_, err := fmt.Fprint(command.OutOrStdout(), describeEvent(event, source.Network()))
			return err
		}
		auditor, err := monitor.Open(source.Network(), options)
		if err != nil {
			return markUsageError(err)
		}
		defer auditor.Close()
		stopServer, err := serveMetrics(auditor)
		if err != nil {
			return err
		}
		defer stopServer()
		return auditor.Run(command.Context())
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		err := runMonitor()
		if err == nil || (!options.StopAtLatest && isInterrupt(command.Context(), err)) {
			return nil
		}
		return &exitError{explainMonitorError(err), getMonitorExitCode(err)}
	}
	return command
}

// exitOverdue is the exit code of a monitor whose only finding is an overdue round.
const exitOverdue = 5

// getMonitorExitCode reserves exitFailure for findings against the network.
func getMonitorExitCode(err error) int {
	if _, isFork := errors.AsType[*client.ForkError](err); isFork || errors.Is(err, monitor.ErrInvalidTranscript) {
		return exitFailure
	} else if errors.Is(err, monitor.ErrOverdue) {
		return exitOverdue
	} else if code := getExitCode(err); code != exitFailure && !errors.Is(err, monitor.ErrLocalFailure) {
		return code
	}
	return exitUnchecked
}

func explainMonitorError(err error) error {
	if client.GetProblemCode(err) == wire.CodePruned {
		return fmt.Errorf("%w; pass --mirror with a mirror that has the round, or --from to start later", err)
	}
	return err
}

// newMonitorRetryReporter prints an error once a minute. Local failures and unknown
// markers have their own limits, so that an outage cannot hide them.
func newMonitorRetryReporter(command *cobra.Command) func(error) {
	type errorKind struct{ isLocal, needsUpgrade bool }
	limits := map[errorKind]*rate.Sometimes{}
	return func(err error) {
		kind := errorKind{errors.Is(err, monitor.ErrLocalFailure), errors.Is(err, protocol.ErrUnknownMarker)}
		limits[kind] = cmp.Or(limits[kind], &rate.Sometimes{Interval: time.Minute})
		limits[kind].Do(func() { command.PrintErrln("Retrying:", explainMonitorError(err)) })
	}
}

// describeEvent returns the lines for event. network is the one that the user named.
func describeEvent(event monitor.Event, network *protocol.Network) string {
	subject := fmt.Sprint("Round ", event.Round)
	if event.NetworkID != network.ID {
		subject += " of network " + event.NetworkID.String()
	}
	switch event.Kind {
	case monitor.EventVerified:
		return fmt.Sprintf("%s verified in %.1f s: %s.\n", subject, event.VerifySeconds, describeTranscript(event.Report))
	case monitor.EventOverdue:
		return fmt.Sprintf("%s is overdue: %s.\n", subject, event.Message)
	case monitor.EventInvalid:
		return fmt.Sprintf("%s has an invalid transcript: %q\n", subject, event.Message)
	case monitor.EventFork:
		return fmt.Sprintf("%s: %s. Stop paying out. No further round is checked.\n%s%s", subject, event.Message, event.Headers[0].Encode(), event.Headers[1].Encode())
	}
	changes := describeChanges(*cmp.Or(event.Amendment, &protocol.Amendment{AddIssuers: event.AddedIssuers}))
	if event.OpensAdmission {
		changes += "  admit submissions without an issuer\n"
	}
	return fmt.Sprintf("%s: %s:\n%s", subject, event.Message, changes)
}
