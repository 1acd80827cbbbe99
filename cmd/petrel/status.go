package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// networkStatus is the result of the status command.
type networkStatus struct {
	NetworkID  protocol.Hash `json:"network_id"`
	OpenRound  uint64        `json:"open_round"`
	NextCutoff time.Time     `json:"next_cutoff"`
	FinalRound uint64        `json:"final_round,omitempty"`
	Successor  protocol.Hash `json:"successor,omitzero"`
	Quorum     int           `json:"quorum"`
	ReadyCount int           `json:"ready_count"`
	// FailureMargin is how many more operators may fail. It is negative without a quorum.
	FailureMargin int `json:"failure_margin"`
	// SlowOperators are ready and connected, but do not count toward FailureMargin.
	SlowOperators   []int                       `json:"slow_operators,omitempty"`
	DiskReplacement diskReplacement             `json:"disk_replacement"`
	Operators       []operatorStatus            `json:"operators"`
	Amendments      []protocol.AdoptedAmendment `json:"amendments,omitempty"`
	Key             *keyStatus                  `json:"key,omitempty"`
	connectedCount  int
	rosters         []protocol.RosterTerm
}

type operatorStatus struct {
	Index              int          `json:"index"`
	Name               string       `json:"name"`
	APIURL             string       `json:"api_url"`
	State              wire.State   `json:"state"`
	Error              string       `json:"error,omitempty"`
	ClockOffsetSeconds float64      `json:"clock_offset_seconds"`
	Status             *wire.Status `json:"status,omitempty"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each operator's state, and how many more may fail",
		Long: `Shows what each operator reports about itself, how many more may fail, and
whether the next disk may be replaced. The exit code is 1 if fewer than a quorum
are ready and connected, and 3 if none answers.`,
		Args: cobra.NoArgs,
	}
	loadNetwork, isJSON := addNetworkFlag(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		network, err := loadNetwork()
		if err != nil {
			return err
		}
		source := client.New(network, newClientOptions())
		// Amendments can move operators. If none can be fetched, the table shows why.
		refreshContext, cancel := context.WithTimeout(command.Context(), 2*time.Second)
		defer cancel()
		source.RefreshConfiguration(refreshContext)
		status, healthErr := summarizeStatus(source, source.GetStatus(command.Context()))
		if *isJSON {
			return errors.Join(printJSON(command, status), healthErr)
		}
		return errors.Join(status.printTable(command.OutOrStdout(), network), healthErr)
	}
	return command
}

// summarizeStatus also returns an error if the network has no quorum.
func summarizeStatus(source *client.Client, answers []client.OperatorStatus) (networkStatus, error) {
	network, settings, openRound := source.GetRoster(), source.Configuration().LatestSettings(), source.GetOpenRound()
	status := networkStatus{NetworkID: network.ID, OpenRound: openRound, NextCutoff: network.Cutoff(openRound),
		FinalRound: settings.FinalRound, Successor: settings.Successor, Quorum: network.Quorum(),
		Amendments: source.Configuration().Amendments(protocol.MaxRound), rosters: settings.ListRosters()}
	answerCount := 0
	for _, answer := range answers {
		operator := operatorStatus{Index: answer.Operator.Index, Name: answer.Operator.Name, APIURL: answer.Operator.APIURL,
			State: "unreachable", ClockOffsetSeconds: answer.ClockOffset.Seconds(), Status: answer.Status}
		if answer.Err != nil {
			operator.Error = answer.Err.Error()
		} else {
			operator.State = answer.Status.State
			answerCount++
		}
		if operator.State == wire.StateReady {
			status.ReadyCount++
		}
		status.Operators = append(status.Operators, operator)
	}
	status.Key = summarizeKey(source.Configuration(), openRound, status.Operators)
	connected := findConnected(status.Operators)
	connectedCount := connected.Len()
	if status.ReadyCount == 0 {
		connectedCount = min(connectedCount, status.Quorum-1)
	}
	status.connectedCount, status.SlowOperators = connectedCount, listSlow(status.Operators, connected)
	status.FailureMargin = machine.GetFailureMargin(connectedCount, len(status.SlowOperators), status.Quorum)
	status.DiskReplacement = assessDiskReplacement(status.Operators, status.FailureMargin, status.Quorum)
	if answerCount == 0 {
		return status, fmt.Errorf("all operators are %w", client.ErrUnreachable)
	} else if status.FailureMargin < 0 {
		return status, fmt.Errorf("no quorum: %d operators are usable and connected, expected at least %d", connectedCount, status.Quorum)
	}
	return status, nil
}

func (s networkStatus) printTable(output io.Writer, network *protocol.Network) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "OPERATOR\tNAME\tSTATE\tVERSION\tCLOCK OFFSET\tLATEST ROUND\tOPEN ROUND SIZE\tNOTES")
	for _, operator := range s.Operators {
		fmt.Fprintf(table, "%d\t%s\t%s\t", operator.Index, escapeText(operator.Name), escapeText(string(operator.State)))
		if status := operator.Status; status == nil {
			fmt.Fprintf(table, "-\t-\t-\t-\t%s\n", escapeText(operator.Error))
		} else {
			fmt.Fprintf(table, "%s\t%+.3f s\t%d\t%d\t%s\n", escapeText(status.Version), operator.ClockOffsetSeconds,
				status.LatestRound, status.OpenRoundSize, formatNotes(status))
		}
	}
	printWorkers(table, s.Operators)
	margin := fmt.Sprintf("%d more may fail", s.FailureMargin)
	if s.FailureMargin < 0 {
		margin = fmt.Sprintf("%d more must be ready", -s.FailureMargin)
	}
	fmt.Fprintf(table, "\n%d of %d operators are ready, and a quorum is %d: %s.\n", s.ReadyCount, len(s.Operators), s.Quorum, margin)
	if s.connectedCount < s.ReadyCount {
		fmt.Fprintf(table, "The margin counts only %d of them, because some suspect each other.\n", s.connectedCount)
	}
	if len(s.SlowOperators) > 0 {
		fmt.Fprintf(table, "The margin omits operators %v, whose machines or links are slow.\n", s.SlowOperators)
		if s.connectedCount-len(s.SlowOperators) < s.Quorum {
			fmt.Fprintln(table, "The others are no quorum, so rounds may be late.")
		}
	}
	s.DiskReplacement.printAdvice(table)
	if s.FinalRound == 0 || s.OpenRound <= s.FinalRound {
		fmt.Fprintf(table, "Round %d closes at %s.\n", s.OpenRound, formatClockTime(s.NextCutoff))
	}
	s.Key.printSummary(table, network)
	for _, adopted := range s.Amendments {
		fmt.Fprintf(table, "Amendment %s:\n%s", describeAdoptedRound(network, adopted),
			describeChanges(adopted.Amendment, s.rosters...))
	}
	if !s.Successor.IsZero() {
		fmt.Fprintf(table, "The successor is network %s. Its file is at /v1/successor.\n", s.Successor)
	}
	return table.Flush()
}

func formatNotes(status *wire.Status) string {
	var notes []string
	if status.Reason != "" {
		notes = append(notes, fmt.Sprintf("%s: %s", status.Reason, status.Detail))
	}
	if status.Transcripts != nil && status.Transcripts.BackfillCount > 0 {
		notes = append(notes, fmt.Sprintf("fetching %d transcripts", status.Transcripts.BackfillCount))
	}
	if status.Transcripts != nil && status.Transcripts.MissingCount > status.Transcripts.BackfillCount {
		unheldCount := status.Transcripts.MissingCount - status.Transcripts.BackfillCount
		notes = append(notes, fmt.Sprintf("lacks %d transcripts that no peer has", unheldCount))
	}
	if status.Key != nil && status.Key.Failure != nil {
		notes = append(notes, "rotation failed: "+status.Key.Failure.Reason)
	}
	if status.EvidenceCount > 0 {
		notes = append(notes, fmt.Sprintf("%d items of evidence", status.EvidenceCount))
	}
	if suspected := listSuspected(status); len(suspected) > 0 {
		notes = append(notes, fmt.Sprintf("suspects %v", suspected))
	}
	if len(status.ObservedSlow) > 0 {
		notes = append(notes, fmt.Sprintf("finds %v slow", status.ObservedSlow))
	}
	if len(status.Rounds) > 0 {
		notes = append(notes, fmt.Sprintf("round %d %s", status.Rounds[0].Round, status.Rounds[0].Phase))
	}
	if status.DiskDaysLeft != nil {
		notes = append(notes, fmt.Sprintf("%.1f days of disk left", *status.DiskDaysLeft))
	}
	for i, note := range notes {
		notes[i] = escapeText(note)
	}
	return strings.Join(notes, ", ")
}

// escapeText shortens text from an operator and escapes its control characters.
func escapeText(text string) string {
	quoted := strconv.Quote(fmt.Sprintf("%.160s", text))
	return quoted[1 : len(quoted)-1]
}

func formatClockTime(instant time.Time) string { return instant.Local().Format(time.RFC3339) }
