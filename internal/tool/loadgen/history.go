package loadgen

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

const (
	historyVersion = 1
	maxLineSize    = 4 << 20
	// rowsPerLine splits a round's contents into lines below maxLineSize.
	rowsPerLine = 4096
	// maxRetainedRows bounds the memory of a long run.
	maxRetainedRows = 100_000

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
	Publication *PublicationRecord `json:"publication,omitempty"`
	Contents    *ContentsRecord    `json:"contents,omitempty"`
	// Amendments are all that the network has adopted, as checked against a header.
	Amendments *[]protocol.AdoptedAmendment `json:"amendments,omitempty"`
}

// History is what one or several generators sent to a network and got back.
// A run of more than maxRetainedRows inputs keeps the Requests and Contents of
// its last rounds only; its file has them all.
type History struct {
	Network       *protocol.Network
	Runs          []RunRecord
	Requests      []RequestRecord
	Publications  map[uint64][]PublicationRecord // By round.
	Contents      map[uint64]ContentsRecord      // By round, with Offset 0.
	Configuration *protocol.Configuration        // With the longest recorded list of amendments.

	compacted findings
}

// NewHistory returns an empty history of network.
func NewHistory(network *protocol.Network) *History {
	return &History{Network: network, Publications: map[uint64][]PublicationRecord{}, Contents: map[uint64]ContentsRecord{},
		Configuration: protocol.NewConfiguration(network), compacted: newFindings()}
}

// MergeFile adds the JSON Lines history in source, which may be several files concatenated.
func (h *History) MergeFile(source io.Reader) error {
	runCount := len(h.Runs)
	err := textfile.ReadLines(source, maxLineSize, func(_ int, text []byte) error {
		var parsed line
		if err := textfile.DecodeJSON(text, &parsed); err != nil {
			return err
		}
		if parsed.Run == nil && len(h.Runs) == runCount {
			return errors.New("the first record is not a run record")
		}
		if err := h.validateLine(parsed); err != nil {
			return err
		}
		return h.addLine(parsed)
	})
	if err == nil && len(h.Runs) == runCount {
		err = errors.New("the file is empty")
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidHistory, err)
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
	default:
		return validateRounds(run.FirstRound, run.RoundCount)
	}
}

func (h *History) addLine(added line) error {
	if added.Run != nil {
		h.Runs = append(h.Runs, *added.Run)
	}
	if added.Request != nil {
		h.Requests = append(h.Requests, *added.Request)
	}
	if added.Publication != nil {
		h.addPublication(*added.Publication)
	}
	// Every generator records the same contents, unless the headers differ, which is a fork.
	if part := added.Contents; part != nil && part.Offset == len(h.Contents[part.Round].InputIDs) {
		known := h.Contents[part.Round]
		h.Contents[part.Round] = ContentsRecord{part.Round, 0, append(known.InputIDs, part.InputIDs...), append(known.OutputHashes, part.OutputHashes...)}
	}
	if added.Amendments != nil && len(*added.Amendments) > len(h.Configuration.Amendments(protocol.MaxRound)) {
		configuration, err := protocol.RestoreConfiguration(h.Network, *added.Amendments)
		if err != nil {
			return err
		}
		h.Configuration = configuration
	}
	return nil
}

// addPublication keeps the first observation of a response that several generators recorded.
func (h *History) addPublication(added PublicationRecord) {
	records := h.Publications[added.Header.Round]
	index := slices.IndexFunc(records, func(known PublicationRecord) bool {
		return known.Operator == added.Operator && known.Header == added.Header &&
			known.PublishedAt.Equal(added.PublishedAt) && slices.Equal(known.Shufflers, added.Shufflers)
	})
	if index < 0 {
		h.Publications[added.Header.Round] = append(records, added)
	} else if added.ObservedAt.Before(records[index].ObservedAt) {
		records[index] = added
	}
}
