package job

import (
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// FileKind determines the size of a file from its row count.
type FileKind uint8

// The kinds of files that operators exchange.
const (
	ListFile           FileKind = iota + 1 // Ten columns: L_k.
	ColumnAFile                            // The first column of L_k, and so of its projection.
	ColumnBFile                            // The second column of the projection of L_k.
	ProofFile                              // A proof of shuffle.
	ShareFile                              // A decryption share of one slice.
	PlaintextFile                          // The plaintext points of one slice.
	HintFile                               // The second column of the projection of L_0. It is optional and unsigned.
	EncryptedShareFile                     // A ShareFile under a decrypt.TransferKey. It is unsigned.
)

// File names a file before its content is known, so that a request for it can be
// waiting at its producer. Its hash is checked once a signed record gives it.
type File struct {
	Kind     FileKind
	RowCount int
	// Scope is the shufflers' path for a list or its column A, and otherwise the chain ID.
	Scope    protocol.Hash
	Operator int // The producer, or 0 for the input list.
	Slice    int // The index of the slice.
	// A file of a slice covers RowCount rows from FirstRow on, of a list of ListRowCount rows. Both are 0 for other files.
	FirstRow, ListRowCount int
}

// SelectSlice returns the name of the file for the slice with index and rows, given f for the whole list.
func (f File) SelectSlice(index int, rows roundrecord.Slice) File {
	f.Slice, f.FirstRow, f.RowCount, f.ListRowCount = index, rows.Start, rows.CountRows(), f.RowCount
	return f
}
