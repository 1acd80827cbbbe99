package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

var errInvalidReceipt = errors.New("invalid receipt")

// receiptReport is the verdict on a file of receipts.
type receiptReport struct {
	ValidCount int              `json:"valid_count"`
	Invalid    []invalidReceipt `json:"invalid"`
	validIDs   []protocol.SubmissionID
}

type invalidReceipt struct {
	Line         int                   `json:"line"`
	SubmissionID protocol.SubmissionID `json:"submission_id"`
	Error        string                `json:"error"`
}

func newReceiptVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [RECEIPTS]",
		Short: "Check receipts offline",
		Long:  "Checks JSON receipts against the network file. They may be one a line, indented,\nin an array, or in a response of the batch API, and wrapped or quoted by mail.",
		Args:  cobra.MaximumNArgs(1),
	}
	loadNetwork, isJSON := addNetworkFlag(command), addJSONFlag(command)
	amendmentsPath := command.Flags().String("amendments", "", "take roster changes from `FILE`, a saved /v1/amendments")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		network, err := loadNetwork()
		if err != nil {
			return err
		}
		source, err := adoptSavedAmendments(newOfflineClient(network), *amendmentsPath)
		if err != nil {
			return err
		}
		report, err := verifyReceipts(selectInput(command, arguments), source.Network())
		if err != nil {
			return err
		}
		if *isJSON {
			return errors.Join(printJSON(command, report), report.getError())
		}
		for _, invalid := range report.Invalid {
			fmt.Fprintf(command.OutOrStdout(), "line %d: %s: %s\n", invalid.Line, invalid.SubmissionID, invalid.Error)
		}
		fmt.Fprintf(command.OutOrStdout(), "Receipts: %d valid, %d invalid.\n", report.ValidCount, len(report.Invalid))
		return report.getError()
	}
	return command
}

// getError names the first invalid receipt, or returns nil.
func (r *receiptReport) getError() error {
	if len(r.Invalid) == 0 {
		return nil
	}
	return fmt.Errorf("line %d: %w: %s", r.Invalid[0].Line, errInvalidReceipt, r.Invalid[0].Error)
}

// receiptVerdict is the result of checking one receipt.
type receiptVerdict struct {
	id  protocol.SubmissionID
	err error
}

// verifyReceipts checks the receipts in input on all cores, one chunk while it reads the next.
func verifyReceipts(input inputFile, network *protocol.Network) (*receiptReport, error) {
	const maxObjectSize, maxChunkSize = 16 << 20, 16 << 20
	type object struct {
		lineNumber int
		text       []byte
		verdicts   []receiptVerdict
		parseErr   error
	}
	var chunk []object
	chunkSize, report, verifier := 0, &receiptReport{Invalid: []invalidReceipt{}}, protocol.NewCachingVerifier(network)
	verifyChunk := func(chunk []object) error {
		// Adjacent receipts share a batch, and so their signature checks.
		err := parallel.ForBlocks(input.command.Context(), len(chunk), len(chunk)/64+1, func(_, start, end int) error {
			for i := start; i < end; i++ {
				chunk[i].verdicts, chunk[i].parseErr = verifyReceiptText(chunk[i].text, chunk[i].lineNumber, verifier)
			}
			return nil
		})
		for _, object := range chunk {
			if object.parseErr != nil {
				return newUsageError("%s: %w", input, object.parseErr)
			}
			for _, verdict := range object.verdicts {
				if verdict.err == errNotAReceipt {
					return newUsageError("%s: line %d: %w", input, object.lineNumber, verdict.err)
				} else if verdict.err != nil {
					report.Invalid = append(report.Invalid, invalidReceipt{object.lineNumber, verdict.id, verdict.err.Error()})
				} else {
					report.validIDs = append(report.validIDs, verdict.id)
				}
			}
		}
		report.ValidCount = len(report.validIDs)
		return err
	}
	var verification errgroup.Group
	readErr := input.readItems(textfile.ReadJSONObjects, maxObjectSize, "receipts", func(lineNumber int, text []byte) error {
		chunk = append(chunk, object{lineNumber: lineNumber, text: bytes.Clone(text)})
		// Tiny objects count as 1 kB, because their decoded form is that large.
		if chunkSize += max(len(text), 1<<10); chunkSize >= maxChunkSize {
			if err := verification.Wait(); err != nil {
				return err
			}
			fullChunk := chunk
			verification.Go(func() error { return verifyChunk(fullChunk) })
			chunk, chunkSize = nil, 0
		}
		return nil
	})
	if err := verification.Wait(); err != nil {
		return nil, err
	} else if errors.Is(readErr, textfile.ErrNotAnObject) {
		return nil, fmt.Errorf("%w; remove any text around the receipts, such as a mail's greeting or signature, and check that each has its first {", readErr)
	} else if readErr != nil {
		return nil, readErr
	}
	return report, verifyChunk(chunk)
}

// verifyReceiptText returns the verdicts on one JSON object, which starts at lineNumber.
func verifyReceiptText(text []byte, lineNumber int, verifier protocol.Verifier) ([]receiptVerdict, error) {
	var document receiptDocument
	if receipt := parseReceiptLine(text); receipt != nil {
		return (&receiptDocument{Receipt: *receipt}).verifyReceipts(verifier), nil
	}
	if json.Unmarshal(text, &document) != nil {
		text = textfile.UnwrapMailedJSON(text)
		if err := textfile.UnmarshalJSON(text, lineNumber, &document); err != nil {
			return nil, err
		}
	}
	if err := textfile.CheckDistinctNames(text); err != nil {
		return []receiptVerdict{{document.SubmissionID, err}}, nil
	}
	return document.verifyReceipts(verifier), nil
}

// receiptDocument is a receipt, a wire.BatchResponse or one of its results. Unknown fields are ignored.
type receiptDocument struct {
	protocol.Receipt
	PublishedRound json.RawMessage   `json:"published_round"` // Unsigned.
	Results        []receiptDocument `json:"results"`
	ResultReceipt  *receiptDocument  `json:"receipt"`
	ResultProblem  *wire.Problem     `json:"problem"`
}

var errNotAReceipt = errors.New("not a receipt: expected the fields version, submission_id and signatures")

// verifyReceipts returns a verdict for each receipt and each refusal in d.
func (d *receiptDocument) verifyReceipts(verifier protocol.Verifier) (verdicts []receiptVerdict) {
	if d.SubmissionID != (protocol.SubmissionID{}) && (d.Version != 0 || d.Signatures != nil) {
		err := d.Verify(verifier)
		if errors.Is(err, protocol.ErrInvalidSignature) {
			err = fmt.Errorf("%w: the receipt is altered, or it belongs to another network, such as a successor", err)
		}
		if err != nil && d.Round > protocol.KeyDelay {
			err = fmt.Errorf("%w; if the roster has changed, pass a saved /v1/amendments as --amendments", err)
		}
		verdicts = append(verdicts, receiptVerdict{d.SubmissionID, err})
	}
	for _, result := range d.Results {
		verdicts = append(verdicts, result.verifyReceipts(verifier)...)
	}
	if d.ResultReceipt != nil {
		verdicts = append(verdicts, d.ResultReceipt.verifyReceipts(verifier)...)
	}
	if problem := d.ResultProblem; problem != nil && problem.IsValid() {
		id, _ := protocol.ParseSubmissionID(problem.SubmissionID) // Bytes that do not parse have no ID.
		verdicts = append(verdicts, receiptVerdict{id, fmt.Errorf("a refusal instead of a receipt: %w", problem)})
	}
	if len(verdicts) == 0 && d.PublishedRound != nil {
		return []receiptVerdict{{d.SubmissionID, errors.New(`a publication without a receipt; check it with "petrel lookup"`)}}
	} else if len(verdicts) == 0 {
		return []receiptVerdict{{err: errNotAReceipt}}
	}
	for i, verdict := range verdicts {
		if verdict.err == nil && d.SubmissionID != (protocol.SubmissionID{}) && verdict.id != d.SubmissionID {
			verdicts[i] = receiptVerdict{d.SubmissionID, fmt.Errorf("the receipt inside is for submission %s", verdict.id)}
		}
	}
	return verdicts
}
