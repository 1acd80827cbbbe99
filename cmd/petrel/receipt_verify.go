package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// receiptLine is a receipt as submit prints it.
type receiptLine struct {
	*protocol.Receipt
	PublishedRound uint64 `json:"published_round,omitempty"`
}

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
		Long:  "Checks JSON Lines receipts, as submit prints them and the HTTP API returns them,\nagainst the network file.",
		Args:  cobra.MaximumNArgs(1),
	}
	loadNetwork, isJSON := addNetworkFlag(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		network, err := loadNetwork()
		if err != nil {
			return err
		}
		report, err := verifyReceipts(selectInput(command, arguments), network)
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
	return fmt.Errorf("line %d: invalid receipt: %s", r.Invalid[0].Line, r.Invalid[0].Error)
}

// verifyReceipts checks the receipts in input on all cores, and holds only one chunk of them.
func verifyReceipts(input inputFile, network *protocol.Network) (*receiptReport, error) {
	const chunkSize = 16384
	type entry struct {
		lineNumber int
		text       []byte
		id         protocol.SubmissionID
		verdict    error
	}
	var chunk []entry
	report, verifier := &receiptReport{Invalid: []invalidReceipt{}}, protocol.NewCachingVerifier(network)
	verifyChunk := func() error {
		// Adjacent receipts share a batch, and so their signature checks.
		err := parallel.ForBlocks(input.command.Context(), len(chunk), 256, func(_, start, end int) error {
			for i := start; i < end; i++ {
				receipt, err := parseReceipt(chunk[i].text)
				if err != nil {
					return newUsageError("%s: line %d: %w", input, chunk[i].lineNumber, err)
				}
				chunk[i].id, chunk[i].verdict = receipt.SubmissionID, receipt.Verify(verifier)
				if errors.Is(chunk[i].verdict, protocol.ErrInvalidSignature) {
					chunk[i].verdict = fmt.Errorf("%w: the receipt is altered, or it belongs to another network, such as a successor", chunk[i].verdict)
				}
			}
			return nil
		})
		for _, entry := range chunk {
			if entry.verdict != nil {
				report.Invalid = append(report.Invalid, invalidReceipt{entry.lineNumber, entry.id, entry.verdict.Error()})
			} else {
				report.validIDs = append(report.validIDs, entry.id)
			}
		}
		report.ValidCount, chunk = len(report.validIDs), chunk[:0]
		return err
	}
	var chunkErr error // It names its own line, which is not the one being read.
	readErr := input.readLines("receipts", func(lineNumber int, line []byte) error {
		if chunk = append(chunk, entry{lineNumber: lineNumber, text: bytes.Clone(line)}); len(chunk) == chunkSize {
			chunkErr = verifyChunk()
		}
		return chunkErr
	})
	if err := cmp.Or(chunkErr, readErr); err != nil {
		return nil, err
	}
	return report, verifyChunk()
}

// parseReceipt ignores unknown fields, such as published_round.
func parseReceipt(line []byte) (receipt protocol.Receipt, err error) {
	if err := json.Unmarshal(line, &receipt); err != nil {
		return receipt, fmt.Errorf("%w; expected one JSON receipt a line, as \"jq -c\" prints it", err)
	}
	if receipt.SubmissionID == (protocol.SubmissionID{}) || (receipt.Version == 0 && receipt.Signatures == nil) {
		return receipt, errors.New("not a receipt: expected the fields version, submission_id and signatures")
	}
	return receipt, nil
}
