package loadgen

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

const (
	historyVersion = 1
	maxLineSize    = 4 << 20
	// rowsPerLine splits a round's contents into lines below maxLineSize.
	rowsPerLine = 4096
	// decodingBlockSize is the size in bytes of the lines that are decoded together, on all cores.
	decodingBlockSize = 4 << 20

	// OutcomeReceipt is the outcome of a submission with a verified receipt.
	OutcomeReceipt = "receipt"
	// OutcomeNoResponse is the outcome if no operator gave a receipt or a refusal.
	OutcomeNoResponse = "no_response"
)

// ErrInvalidHistory marks a history file that breaks the format.
var ErrInvalidHistory = errors.New("invalid history")

// RunRecord starts the history of one generator.
type RunRecord struct {
	Version    int           `json:"version"`
	NetworkID  protocol.Hash `json:"network_id"`
	FirstRound uint64        `json:"first_round"`
	RoundCount int           `json:"round_count"`
	// ID is random. The histories of release 0.4.0 have none.
	ID string `json:"id,omitempty"`
}

// RequestRecord is one request, from its scheduled send time to its last retry.
type RequestRecord struct {
	Entry       int                `json:"entry"` // The operator that was tried first.
	IsCopy      bool               `json:"is_copy,omitempty"`
	ScheduledAt time.Time          `json:"scheduled_at"`
	CompletedAt time.Time          `json:"completed_at"`
	Submissions []SubmissionRecord `json:"submissions"`
}

// SubmissionRecord is one submission of a request.
type SubmissionRecord struct {
	ID          protocol.SubmissionID `json:"id"`
	PayloadHash protocol.Hash         `json:"payload_hash"` // SHA-256.
	// Outcome is OutcomeReceipt, OutcomeNoResponse or the code of a refusal.
	Outcome string `json:"outcome"`
}

// PublicationRecord says that one operator served a round with a quorum-signed header.
type PublicationRecord struct {
	Operator    int             `json:"operator"`
	Header      protocol.Header `json:"header"`
	Shufflers   []int           `json:"shufflers"`
	PublishedAt time.Time       `json:"published_at"` // By the operator's clock.
	ObservedAt  time.Time       `json:"observed_at"`  // By the generator's clock.
}

// ContentsRecord holds a round's input IDs and output hashes from the index Offset
// on. Both lists were checked against the round's header.
type ContentsRecord struct {
	Round        uint64                  `json:"round"`
	Offset       int                     `json:"offset"`
	InputIDs     []protocol.SubmissionID `json:"input_ids"`
	OutputHashes []protocol.Hash         `json:"output_hashes"`
}

// line is one line of a history file. Exactly one field is set.
type line struct {
	Run         *RunRecord         `json:"run,omitempty"`
	Request     *RequestRecord     `json:"request,omitempty"`
	Lookup      *LookupRecord      `json:"lookup,omitempty"`
	Publication *PublicationRecord `json:"publication,omitempty"`
	Contents    *ContentsRecord    `json:"contents,omitempty"`
	// Amendments are all that the network has adopted, as checked against a header.
	Amendments *[]protocol.AdoptedAmendment `json:"amendments,omitempty"`
	// Findings replace the requests and contents in a summary. The findings of one history can have many lines.
	Findings *findings `json:"findings,omitempty"`
}

// undecodedLine is the text of a line, and then the result of decoding it.
type undecodedLine struct {
	number int
	text   []byte
	parsed line
	err    error
}

// MergeFile adds the JSON Lines history or summary in source, which may be several files concatenated.
func (h *History) MergeFile(source io.Reader) error {
	runCount := len(h.Runs)
	var block []undecodedLine
	var blockErr error
	blockSize := 0
	readErr := textfile.ReadLines(source, maxLineSize, func(number int, text []byte) error {
		block = append(block, undecodedLine{number: number, text: bytes.Clone(text)})
		if blockSize += len(text); blockSize >= decodingBlockSize {
			blockErr = h.mergeBlock(block, runCount)
			block, blockSize = block[:0], 0
		}
		return blockErr
	})
	err := cmp.Or(blockErr, h.mergeBlock(block, runCount), readErr)
	if err == nil && len(h.Runs) == runCount {
		err = errors.New("the file is empty")
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidHistory, err)
	}
	return nil
}

// mergeBlock adds lines of a file, before which the history had earlierRunCount runs.
func (h *History) mergeBlock(block []undecodedLine, earlierRunCount int) error {
	// Neither the context nor the callback can fail.
	_ = parallel.For(context.Background(), len(block), func(_, index int) error {
		block[index].err = textfile.DecodeJSON(block[index].text, &block[index].parsed)
		return nil
	})
	for _, decoded := range block {
		err := decoded.err
		if err == nil && decoded.parsed.Run == nil && len(h.Runs) == earlierRunCount {
			err = errors.New("the first record is not a run record")
		}
		if err = cmp.Or(err, h.validateLine(decoded.parsed)); err == nil {
			err = h.addLine(decoded.parsed)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", decoded.number, err)
		}
	}
	return nil
}

func (h *History) validateLine(parsed line) error {
	switch run := parsed.Run; {
	case parsed == line{}:
		return errors.New("the record is empty")
	case run == nil:
		return nil
	case run.Version != historyVersion:
		return fmt.Errorf("version %d, expected %d", run.Version, historyVersion)
	case run.NetworkID != h.Network.ID:
		return fmt.Errorf("network %s, expected %s", run.NetworkID, h.Network.ID)
	case run.ID != "" && slices.Contains(h.Runs, *run):
		return fmt.Errorf("run %q is already merged; pass each generator's history or summary once", run.ID)
	default:
		return validateRounds(run.FirstRound, run.RoundCount)
	}
}

// WriteSummary writes the history with its findings in place of its requests and contents. Summaries of
// histories that share no submission merge into the report that those histories give.
func (h *History) WriteSummary(ctx context.Context, destination io.Writer) error {
	found, err := h.computeFindings(ctx)
	if err != nil {
		return err
	}
	var lines []line
	for _, run := range h.Runs {
		lines = append(lines, line{Run: &run})
	}
	for _, round := range slices.Sorted(maps.Keys(h.Publications)) {
		for _, publication := range h.Publications[round] {
			lines = append(lines, line{Publication: &publication})
		}
	}
	// One line for each label keeps the lines of a long run below maxLineSize.
	for _, label := range slices.Sorted(maps.Keys(found.LatenciesByLabel)) {
		latencies := map[uint64]histogram{label: found.LatenciesByLabel[label]}
		lines = append(lines, line{Findings: &findings{LatenciesByLabel: latencies}})
	}
	found.LatenciesByLabel = nil
	output := bufio.NewWriter(destination)
	for _, written := range append(lines, line{Findings: &found}) {
		if err := json.NewEncoder(output).Encode(written); err != nil {
			return err
		}
	}
	return output.Flush()
}
