package decrypt

// Slice identifies the rows [Start, End) of a list to decrypt.
type Slice struct {
	NetworkID  [32]byte
	Round      uint64
	InputRoot  [32]byte
	RowCount   int      // Of the whole list.
	ListHash   [32]byte // Content hash of the list, checked by the caller.
	Start, End int
}

// Sizes in bytes.
const (
	// PlaintextRowSize is the size of M_1 to M_9 in a plaintext file.
	PlaintextRowSize = shareRowSize
	// CheckShareSize is the size of the share of a check row with its proof.
	CheckShareSize = shareRowSize + proofSize
)

// CheckShare is one operator's share of a check row.
type CheckShare struct {
	Operator int
	Data     []byte
}
