package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/tool/audit"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// verifyFlags says what the verify command checks.
type verifyFlags struct {
	round, first, last                     *uint64
	transcript, mirror, receipts, evidence string
	shouldFollow                           bool
	isJSON                                 *bool
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify (--round N | --from A | --follow | --transcript DIR | --evidence FILE)",
		Short: "Check every proof of published rounds",
		Long: `Checks every proof and every byte of a round's transcript, trusting only the
network file. A failure names the stage and the operator. Each transcript is
copied to $TMPDIR, and removed afterwards.`,
		Example: `  petrel verify --round 7
  petrel verify --transcript round-7
  petrel verify --mirror https://mirror.example --from 1
  petrel verify --from 7 --to 8 --receipts receipts.jsonl
  petrel verify --follow
  petrel verify --evidence https://operator.example/v1/evidence`,
		Args: cobra.NoArgs,
	}
	newClient := addClientFlags(command)
	newOptions, progress := addExportFlags(command)
	newPool := addPoolFlags(command)
	selection := verifyFlags{
		round:  addRoundFlag(command, "round", "verify round `N`"),
		first:  addRoundFlag(command, "from", "verify the rounds and their header chain from round `A`"),
		last:   addRoundFlag(command, "to", "stop after round `B` (default the latest)"),
		isJSON: addJSONFlag(command),
	}
	flags := command.Flags()
	flags.StringVar(&selection.transcript, "transcript", "", "verify the transcript in `DIR`, offline, or under a URL")
	flags.StringVar(&selection.mirror, "mirror", "", "read the rounds from the mirror at this `URL` or directory, not from the operators")
	flags.StringVar(&selection.receipts, "receipts", "", "also check that each receipt in `FILE` was honoured")
	flags.StringVar(&selection.evidence, "evidence", "", "check the fork report or the evidence of misbehaviour in `FILE`, or at the URL of an operator's /v1/evidence")
	flags.BoolVar(&selection.shouldFollow, "follow", false, "continue with each round as it is published, by default from the latest")
	command.MarkFlagsOneRequired("round", "transcript", "from", "follow", "evidence")
	for _, names := range [][]string{
		{"round", "from", "transcript", "evidence"},
		{"round", "to"},
		{"follow", "to", "transcript", "evidence"},
		{"follow", "mirror"},
		{"operator", "mirror", "transcript", "evidence"},
		{"receipts", "evidence"},
	} {
		command.MarkFlagsMutuallyExclusive(names...)
	}
	runChecks := func() error {
		source, err := newClient()
		if err := cmp.Or(err, checkLocation(cmp.Or(selection.transcript, selection.mirror)), checkRoundRange(*selection.first, *selection.last)); err != nil {
			return err
		}
		if selection.evidence != "" {
			return selection.verifyEvidence(command, source)
		}
		options, err := newOptions(source)
		if err != nil {
			return err
		}
		if options.Pool, err = newPool(); err != nil {
			return err
		}
		defer progress.clearLine()
		if selection.mirror != "" {
			// After any other error, verification names a wrong network.
			if selection.mirror, err = source.ResolveMirror(command.Context(), selection.mirror); errors.Is(err, client.ErrUnreachable) {
				return err
			}
		}
		return reportFork(command, selection.verifyRounds(command, &audit.Auditor{Client: source, Export: options, Mirror: selection.mirror}))
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		err := runChecks()
		if err != nil && *selection.isJSON {
			printJSON(command, describeFailure(command, err)) // executeGuarded notices a failed write.
		}
		return err
	}
	return command
}

// checkRoundRange accepts 0 for an open end.
func checkRoundRange(first, last uint64) error {
	if last != 0 && last < first {
		return newUsageError("--to %d is before --from %d", last, first)
	}
	return nil
}

func (f verifyFlags) verifyRounds(command *cobra.Command, auditor *audit.Auditor) error {
	auditor.HandleRound = func(result audit.RoundResult) error {
		networkName := ""
		if id := result.Header.NetworkID; id != auditor.Client.Network().ID {
			networkName = " of successor network " + id.String()
		}
		return f.printResult(command, result, "Round %d%s verified in %.1f s: %s.", result.Round, networkName, result.VerifySeconds, describeTranscript(result.Report))
	}
	if f.receipts == "" {
		return f.runAuditor(command.Context(), auditor)
	}
	f.findRosters(command.Context(), auditor.Client)
	report, err := verifyReceipts(inputFile{command, f.receipts}, auditor.Client.Network())
	if err != nil {
		return err
	} else if err := report.getError(); err != nil {
		return fmt.Errorf("%s: %w", f.receipts, err)
	}
	auditor.Receipts = audit.NewReceiptSet(report.validIDs)
	if err := f.runAuditor(command.Context(), auditor); err != nil {
		return err
	}
	if f.transcript == "" && f.mirror == "" {
		err = auditor.VerifyReceiptRounds(command.Context())
	}
	if err := cmp.Or(err, auditor.Receipts.CheckRemainder()); err != nil {
		return err
	}
	return f.printResult(command, map[string]int{"honoured_receipt_count": report.ValidCount}, "Receipts honoured: %[1]d of %[1]d.", report.ValidCount)
}

// findRosters takes the roster changes from the source of the rounds. After a failure, the audit names the cause.
func (f verifyFlags) findRosters(ctx context.Context, source *client.Client) {
	if f.transcript != "" {
		source.Transcripts().ReadRosters(ctx, wire.JoinLocation(transcript.TrimURL(f.transcript), protocol.ManifestFile))
	} else if f.mirror != "" {
		source.Transcripts().ReadRosters(ctx, wire.JoinLocation(f.mirror, wire.MirrorAmendmentsFile))
	} else {
		source.RefreshConfiguration(ctx)
	}
}

func (f verifyFlags) runAuditor(ctx context.Context, auditor *audit.Auditor) error {
	if f.transcript != "" {
		return auditor.VerifyTranscript(ctx, f.transcript)
	}
	first, last := cmp.Or(*f.round, *f.first), cmp.Or(*f.round, *f.last)
	if last == 0 && f.mirror != "" {
		return auditor.VerifyMirror(ctx, first)
	} else if f.shouldFollow {
		err := auditor.FollowRounds(ctx, first)
		if f.receipts == "" && isInterrupt(ctx, err) {
			return nil
		}
		return err
	} else if last == 0 {
		return auditor.VerifyToLatest(ctx, first)
	}
	return auditor.VerifyRange(ctx, first, last)
}

func (f verifyFlags) verifyEvidence(command *cobra.Command, source *client.Client) error {
	itemCount := 0
	err := audit.VerifyEvidence(command.Context(), source, f.evidence, func(evidence protocol.Evidence) error {
		itemCount++
		accusation := ""
		if evidence.Operator != 0 {
			accusation = fmt.Sprintf(" by operator %d", evidence.Operator)
		}
		document := map[string]any{"kind": evidence.Kind, "round": evidence.Round, "operator": evidence.Operator}
		return f.printResult(command, document, "Valid evidence: %s%s in round %d.", evidence.Kind, accusation, evidence.Round)
	})
	if errors.Is(err, audit.ErrEvidenceFile) {
		return markUsageError(err)
	} else if _, isRefuted := errors.AsType[*verify.Failure](err); !isRefuted && errors.Is(err, protocol.ErrUnknownKey) {
		return fmt.Errorf("%w: %w; pass a saved /v1/amendments or a mirror's amendments.json as --amendments",
			client.ErrUnreachable, err)
	} else if err == nil && itemCount == 0 {
		command.PrintErrln("The list holds no evidence.")
	}
	return err
}

// printResult prints document with --json, and otherwise a formatted line.
func (f verifyFlags) printResult(command *cobra.Command, document any, format string, arguments ...any) error {
	if *f.isJSON {
		return printJSON(command, document)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), format+"\n", arguments...)
	return err
}

func describeTranscript(report *verify.Report) string {
	if report.Header.InputCount == 0 {
		return "no inputs"
	}
	return fmt.Sprintf("%d inputs, %d shuffles by operators %v, %.1f MB", report.Header.InputCount, len(report.Shufflers), report.Shufflers, float64(report.ByteCount)/1e6)
}
