package protocol

import (
	"cmp"
	"encoding/hex"
	"strconv"
	"strings"

	"petrel.example/petrel/internal/platform/canonical"
)

// SubmissionIDSize is the size in bytes of an encoded SubmissionID.
const SubmissionIDSize = 8 + 32

// SubmissionID identifies a ciphertext under a label. Its text form is LABEL-HEX.
type SubmissionID struct {
	Label uint64
	Hash  Hash
}

// ParseSubmissionID parses the text form.
func ParseSubmissionID(text string) (SubmissionID, error) {
	labelText, hashText, hasSeparator := strings.Cut(strings.TrimSpace(text), "-")
	label, err := strconv.ParseUint(labelText, 10, 64)
	if !hasSeparator || err != nil || !IsValidRound(label) {
		return SubmissionID{}, canonical.NewMalformedError("submission ID %.90q: expected LABEL-HEX with a round number from 1 as LABEL", text)
	}
	id := SubmissionID{Label: label}
	if err := id.Hash.UnmarshalText([]byte(hashText)); err != nil {
		return SubmissionID{}, canonical.NewMalformedError("submission ID %.90q: %w", text, err)
	}
	return id, nil
}

// IsValidRound reports whether round can be a round number or a label.
func IsValidRound(round uint64) bool { return round >= 1 && round <= MaxRound }

// Compare orders IDs by label and then by hash, which is the bytewise order of their encodings.
func (id SubmissionID) Compare(other SubmissionID) int {
	if id.Label != other.Label {
		return cmp.Compare(id.Label, other.Label)
	}
	return id.Hash.Compare(other.Hash)
}

// String returns the text form.
func (id SubmissionID) String() string {
	return strconv.FormatUint(id.Label, 10) + "-" + hex.EncodeToString(id.Hash[:])
}

// MarshalText implements encoding.TextMarshaler.
func (id SubmissionID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *SubmissionID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseSubmissionID(string(text))
	return err
}

// AppendTo appends the SubmissionIDSize bytes of id, which are its Merkle leaf.
func (id SubmissionID) AppendTo(destination []byte) []byte {
	return canonical.Encoder(destination).AppendUint64(id.Label).Append32(id.Hash)
}
