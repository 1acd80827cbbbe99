package roundrecord

import (
	"fmt"
	"slices"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/protocol"
)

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

// GetChain returns what the shuffle proofs bind of the chain whose last stage is s.
func (s Stage) GetChain(networkID protocol.Hash) shuffle.Chain {
	return shuffle.Chain{NetworkID: networkID, Round: s.Round, InputRoot: s.InputRoot, RowCount: s.RowCount, Length: s.Position, ID: s.ID()}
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

// ListFiles returns the name, size and content hash of each file that the
// records name. The sizes are meaningful once the records have been checked.
func (m Mix) ListFiles() []protocol.ManifestEntry {
	if len(m.Stages) == 0 {
		return nil
	}
	last := m.Stages[len(m.Stages)-1].Stage
	columnSize := int64(last.RowCount) * elgamal.PointSize
	files := []protocol.ManifestEntry{{Name: ListFile, Size: elgamal.ColumnCount * columnSize, Hash: last.OutputList}}
	for i, proof := range m.Proofs {
		files = append(files, protocol.ManifestEntry{Name: FormatProofFile(i + 1), Size: shuffle.GetProofSize(last.RowCount), Hash: proof.Proof})
		if i+1 < len(m.Proofs) {
			a, b := FormatProjectionFiles(i + 1)
			files = append(files,
				protocol.ManifestEntry{Name: a, Size: columnSize, Hash: proof.Output.A},
				protocol.ManifestEntry{Name: b, Size: columnSize, Hash: proof.Output.B})
		}
	}
	for i, entry := range m.Slices {
		size := int64(entry.Slice.CountRows()) * decrypt.PlaintextRowSize
		files = append(files, protocol.ManifestEntry{Name: FormatPlaintextsFile(i + 1), Size: size, Hash: entry.Plaintexts})
	}
	return files
}

// ListShufflers returns the operators of the round's chain, in order.
func (r TranscriptRecords) ListShufflers() []int {
	operators := []int{}
	for _, record := range r.Shuffles {
		operators = append(operators, record.Stage.Operator)
	}
	for _, record := range r.Mix.Stages {
		operators = append(operators, record.Stage.Operator)
	}
	return operators
}

// ListDecrypters returns the operators that have a share in the records, in ascending order.
func (r TranscriptRecords) ListDecrypters() []int {
	operators := []int{}
	for _, share := range r.Shares {
		operators = append(operators, share.Operator)
	}
	for _, entry := range r.Mix.Slices {
		for _, share := range entry.Shares {
			operators = append(operators, share.Operator)
		}
	}
	slices.Sort(operators)
	return slices.Compact(operators)
}
