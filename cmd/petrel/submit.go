package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/tool/audit"
	"petrel.example/petrel/protocol"
)

func newSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit [PAYLOADS]",
		Short: "Encrypt and send payloads, and print verified receipts",
		Long: `Reads one payload of 256 bytes in hexadecimal a line, encrypts them, sends them
with failover, and prints the verified receipts as JSON Lines, in order.

The encrypted bytes are synced to a state file before they are sent, so running
the command again with the same payloads is always safe: an unfinished run
resumes, and a finished one prints its receipts again. Equal lines within one
input are separate submissions. An input that shares only some lines with an
earlier one is refused. A new --state FILE starts a new run, whatever its lines.`,
		Args: cobra.MaximumNArgs(1),
	}
	newClient, loadIssuerKey := addClientFlags(command), addIssuerKeyFlag(command)
	var job client.Job
	flags := command.Flags()
	flags.StringVar(&job.StatePath, "state", "", "state `FILE` (default one in $XDG_STATE_HOME/petrel, named by a hash of the input)")
	flags.BoolVar(&job.EncryptAgain, "again", false, "encrypt anew, although the payloads of an earlier run may be published too; a failed --again run is resumed")
	isEncrypted := flags.Bool("encrypted", false, "read signed base64 submissions instead of payloads")
	randomCount := flags.Int("random", 0, "send `N` random payloads")
	shouldWait := flags.Bool("wait", false, "wait for publication, and add published_round to each receipt")
	flags.Bool("json", false, "no effect: the output is always JSON Lines")
	command.MarkFlagsMutuallyExclusive("encrypted", "random")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		sender, err := newClient()
		if err != nil {
			return err
		}
		if !*isEncrypted {
			if job.IssuerKey, err = loadIssuerKey(!sender.Network().OpenAdmission); err != nil {
				return err
			}
		}
		if job.StatePath == "" {
			if job.StateDirectory, err = getStateDirectory(); err != nil {
				return err
			}
		}
		var lineNumbers []int
		switch input := selectInput(command, arguments); {
		case flags.Changed("random") && len(arguments) > 0:
			err = newUsageError("--random takes no input file")
		case flags.Changed("random"):
			job.Payloads, lineNumbers, err = generatePayloads(*randomCount)
			job.StatePath = cmp.Or(job.StatePath, filepath.Join(job.StateDirectory, rand.Text()+".state")) // They need no index.
		case *isEncrypted:
			job.Submissions, lineNumbers, err = input.readSubmissions()
		default:
			job.Payloads, lineNumbers, err = input.readPayloads()
		}
		if err != nil {
			return err
		}

		isUnsigned := func(submission *protocol.Submission) bool { return !submission.IsSigned() }
		if index := slices.IndexFunc(job.Submissions, isUnsigned); index >= 0 && !sender.Network().OpenAdmission {
			return fmt.Errorf("line %d: %w; sign it with \"petrel issuer authorize\". Nothing was sent", lineNumbers[index], protocol.ErrUnsigned)
		}

		progress := &progressLine{command: command, title: "Submitting"}
		job.OnProgress = func(count int) { progress.addProgress(int64(count), int64(len(lineNumbers))) }
		job.OnReport = func(report *client.Report) error {
			progress.clearLine()
			return printSubmitReport(command, report, lineNumbers, *shouldWait)
		}
		submittedJob := job
		job = client.Job{} // This reference would keep the input in memory while the receipts arrive.
		isRepeat := submittedJob.EncryptAgain
		report, err := sender.SubmitOnce(command.Context(), submittedJob)
		progress.clearLine()
		const condition = "payloads that you mean to pay again, that were never sent, or that your payout loop has reported as expired"
		if repeated, isRepeated := errors.AsType[*client.RepeatedPayloadsError](err); isRepeated {
			remedy := "Pass --again"
			if isRepeat {
				remedy = "That run is unfinished, so --again does not apply. Use a new --state FILE"
			}
			return newUsageError("%w: %s. Nothing was sent. Run that input unchanged to resume it, and submit new lines as an input of their own. %s only for %s",
				err, formatLineRanges(repeated.Indexes, lineNumbers), remedy, condition)
		} else if errors.Is(err, client.ErrInvalidState) {
			return newUsageError("%w. Nothing was sent. Submissions of an earlier run may still be published, so use a new --state FILE only for %s", err, condition)
		} else if report == nil && isRepeat {
			command.PrintErrln("This run saved and sent nothing. Keep --again when you retry it.")
		}
		return err
	}
	return command
}

// formatLineRanges names the lines of the items at the sorted indexes, such as "lines 1-99, 101".
func formatLineRanges(indexes, lineNumbers []int) string {
	if len(indexes) == 1 {
		return fmt.Sprint("line ", lineNumbers[indexes[0]])
	}
	const maxRangeCount = 50
	var ranges []string
	for len(indexes) > 0 && len(ranges) < maxRangeCount {
		count := 1
		for count < len(indexes) && indexes[count] == indexes[0]+count {
			count++
		}
		text := fmt.Sprint(lineNumbers[indexes[0]])
		if count > 1 {
			text += fmt.Sprint("-", lineNumbers[indexes[count-1]])
		}
		ranges, indexes = append(ranges, text), indexes[count:]
	}
	if len(indexes) > 0 {
		ranges = append(ranges, fmt.Sprintf("and %d more", len(indexes)))
	}
	return "lines " + strings.Join(ranges, ", ")
}

// getStateDirectory follows the XDG Base Directory Specification.
func getStateDirectory() (string, error) {
	if base := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(base) {
		return filepath.Join(base, "petrel"), nil
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return "", newUsageError("no state directory: %w; pass --state FILE", err)
	}
	return filepath.Join(home, ".local", "state", "petrel"), nil
}

// generatePayloads returns count random payloads, numbered like the lines of a file.
func generatePayloads(count int) (payloads []protocol.Payload, lineNumbers []int, err error) {
	if count < 1 || count > protocol.MaxRoundSizeLimit {
		return nil, nil, newUsageError("--random %d: expected 1 to %d", count, protocol.MaxRoundSizeLimit)
	}
	payloads, lineNumbers = make([]protocol.Payload, count), make([]int, count)
	for i := range payloads {
		rand.Read(payloads[i][:])
		lineNumbers[i] = i + 1
	}
	return payloads, lineNumbers, nil
}

// submitLine is the output for one submission. It has no receipt if the submission was published without one.
type submitLine struct {
	receiptLine
	id protocol.SubmissionID
}

func appendSubmitLine(text []byte, line submitLine) ([]byte, error) {
	if line.Receipt == nil {
		return fmt.Appendf(text, `{"submission_id":"%s","published_round":%d}`, line.id, line.PublishedRound), nil
	}
	return appendReceiptLine(text, line.receiptLine)
}

// printSubmitReport prints the receipts, and fails unless every submission has
// a receipt or is already published.
func printSubmitReport(command *cobra.Command, report *client.Report, lineNumbers []int, shouldWait bool) error {
	if report.SavedReceiptCount == len(report.Results) {
		command.PrintErrf("This input was already submitted; these are the receipts saved in %s. With --again, every payload would be published a second time.\n", report.StatePath)
	} else if report.IsResumed {
		command.PrintErrf("Resumed the unfinished run in %s, with the same encrypted bytes.\n", report.StatePath)
	}
	lookups, lookupErr := lookUpResults(command, report, shouldWait)

	const maxFailureLineCount = 5
	receipts, isUndecided := make([]submitLine, 0, len(report.Results)), false
	var failures, brokenReceipts []error
	countsByRound := map[uint64]int{}
	for i, result := range report.Results {
		lookup := lookups[result.ID]
		if lookup.Status == wire.StatusPublished {
			countsByRound[lookup.Round]++
		}
		switch {
		case result.Receipt != nil:
			receipts = append(receipts, submitLine{receiptLine{result.Receipt, lookup.Round}, result.ID})
			if lookup.Status == wire.StatusExpired {
				brokenReceipts = append(brokenReceipts, fmt.Errorf("line %d: %w", lineNumbers[i], audit.ErrReceiptBroken))
			}
		case lookup.Status == wire.StatusExpired:
			failures = append(failures, result.Err)
			command.PrintErrf("line %d: %s has a verified expiry proof\n", lineNumbers[i], result.ID)
		case lookup.Status == wire.StatusPublished:
			receipts = append(receipts, submitLine{receiptLine{nil, lookup.Round}, result.ID})
		default:
			isUndecided = true
			if failures = append(failures, result.Err); len(failures) <= maxFailureLineCount && len(report.Results) > 1 {
				subject := fmt.Sprintf("line %d: %s", lineNumbers[i], result.ID)
				if client.GetProblemCode(result.Err) == wire.CodeInvalidSubmission { // Another network would give it another ID.
					subject = fmt.Sprint("line ", lineNumbers[i])
				}
				command.PrintErrf("%s: %v\n", subject, result.Err)
			}
		}
	}
	for _, round := range slices.Sorted(maps.Keys(countsByRound)) {
		command.PrintErrf("%d of %d submissions published in round %d.\n", countsByRound[round], len(report.Results), round)
	}
	var sendErr error
	if len(failures) > 0 {
		printFailureAdvice(command, report, isUndecided, failures)
		sendErr = fmt.Errorf("%d of %d submissions have no receipt: %w", len(failures), len(report.Results), failures[0])
	}
	return cmp.Or(printLines(command, receipts, appendSubmitLine), errors.Join(brokenReceipts...), sendErr, lookupErr)
}

// printFailureAdvice says what to do next. isUndecided means that a failed submission has no verified outcome.
func printFailureAdvice(command *cobra.Command, report *client.Report, isUndecided bool, failures []error) {
	if settings := report.Client.Configuration().LatestSettings(); settings.IsAfterFinalRound(report.Results[0].ID.Label) && !settings.Successor.IsZero() {
		command.PrintErrf("These submissions are for a network that has handed over after round %d. Encrypt with the file of its successor, network %s.\n", settings.FinalRound, settings.Successor)
	}
	switch {
	case !isUndecided:
		command.PrintErrln("Submit a line again only after your payout loop has reported it as expired: after a fork, operators can prove the expiry of a payload that was paid. " +
			"Then put only such lines in the input, and pass --again.")
	case report.IsFinished: // Only the second lookup failed.
		command.PrintErrln("To see the outcome of each line, run the command without --again.")
	default:
		if slices.ContainsFunc(failures, func(err error) bool { return client.GetAwaitingProblem(err) != nil }) {
			command.PrintErrln("A smaller round would not hide its senders, so the operators keep the submissions and wait for more. Pass --wait for the outcome.")
		}
		command.PrintErrln("Running the same command again is safe. A submission without an expiry proof can still be published.")
	}
}

// lookUpResults finds the state of the submissions whose intake has closed, which
// an earlier run may have delivered. With shouldWait it waits for those and for
// the ones that the operators hold.
func lookUpResults(command *cobra.Command, report *client.Report, shouldWait bool) (map[protocol.SubmissionID]wire.Lookup, error) {
	var ids []protocol.SubmissionID
	for _, result := range report.Results {
		if client.GetProblemCode(result.Err) == wire.CodeExpired || (shouldWait && (result.Receipt != nil || client.GetAwaitingProblem(result.Err) != nil)) {
			ids = append(ids, result.ID)
		}
	}
	if shouldWait && len(ids) > 0 {
		command.PrintErrf("Waiting for round %d, whose cutoff is %s.\n", ids[0].Label, formatClockTime(report.Client.Network().Cutoff(ids[0].Label)))
	}
	lookups, err := report.Client.LookupInNetwork(command.Context(), ids, shouldWait)
	lookupsByID := make(map[protocol.SubmissionID]wire.Lookup, len(lookups))
	for _, lookup := range lookups {
		lookupsByID[lookup.SubmissionID] = lookup.Lookup
	}
	return lookupsByID, err
}
