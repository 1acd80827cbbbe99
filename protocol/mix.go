package protocol

import "fmt"

// Mix holds the records of a round's shuffles and decryption.
type Mix struct {
	Stages []SignedStage    `json:"stages,omitempty"` // In chain order.
	Proofs []ShuffleProof   `json:"proofs,omitempty"` // One for each stage.
	Slices []DecryptedSlice `json:"slices,omitempty"` // In row order.
}

// IsZero reports whether m has no records, as in an empty round.
func (m Mix) IsZero() bool { return len(m.Stages)+len(m.Proofs)+len(m.Slices) == 0 }

// ListStages returns the stages without their signatures.
func (m Mix) ListStages() []Stage {
	stages := make([]Stage, len(m.Stages))
	for i, signed := range m.Stages {
		stages[i] = signed.Stage
	}
	return stages
}

// ListFile holds the output list of a chain's last stage.
const ListFile = "list.bin"

// FormatProjectionFiles returns the names of the two columns of the output projection at position.
func FormatProjectionFiles(position int) (a, b string) {
	return fmt.Sprintf("projection-%d-a.bin", position), fmt.Sprintf("projection-%d-b.bin", position)
}

// FormatProofFile returns the name of the shuffle proof at position.
func FormatProofFile(position int) string { return fmt.Sprintf("proof-%d.bin", position) }

// FormatPlaintextsFile returns the name of the plaintexts of the slice with number, from 1.
func FormatPlaintextsFile(number int) string { return fmt.Sprintf("plaintexts-%d.bin", number) }
