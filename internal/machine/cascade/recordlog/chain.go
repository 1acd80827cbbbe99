package recordlog

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// LinkedStage is a signed shuffle.
type LinkedStage struct {
	roundrecord.Stage
	Record  roundrecord.SignedStage
	StageID protocol.Hash
	Path    protocol.Hash
	Lineage []*LinkedStage // From position 1 to this stage.
	Chain   *Chain         // The chain that ends here. Nil below a quorum.
	// columnA is the hash from the stage's first proof record. All chains through the stage share that file.
	columnA protocol.Hash
}

// findStage returns the stage of operator among s and its ancestors, or nil.
func (s *LinkedStage) findStage(operator int) *LinkedStage {
	for _, ancestor := range s.GetLineage() {
		if ancestor.Operator == operator {
			return ancestor
		}
	}
	return nil
}

// GetLineage also accepts nil, which stands for the input list.
func (s *LinkedStage) GetLineage() []*LinkedStage {
	if s == nil {
		return nil
	}
	return s.Lineage
}

// GetFile names the output list of s, or its column A.
func (s *LinkedStage) GetFile(kind job.FileKind) job.File {
	return job.File{Kind: kind, RowCount: s.RowCount, Scope: s.Path, Operator: s.Operator}
}

// A path is a hash of an input root, an epoch and the shufflers so far. It names
// a list before any stage is signed. Attempts share the paths of their common prefix.
func startPath(root protocol.Hash, epoch uint64) protocol.Hash {
	return sha256.Sum256(binary.BigEndian.AppendUint64(root[:], epoch))
}

func extendPath(path protocol.Hash, operator int) protocol.Hash {
	return sha256.Sum256(append(path[:], byte(operator)))
}

// NameLists returns the input list, followed by the output list of each shuffler in order.
func NameLists(input job.File, epoch uint64, order []int) []job.File {
	lists, path := []job.File{input}, startPath(input.Scope, epoch)
	for _, operator := range order {
		path = extendPath(path, operator)
		lists = append(lists, job.File{Kind: job.ListFile, RowCount: input.RowCount, Scope: path, Operator: operator})
	}
	return lists
}

// Chain is a sequence of at least a quorum of signed stages, with the records that refer to it. It embeds the last
// stage.
type Chain struct {
	*LinkedStage
	Order  []int
	Proofs []*roundrecord.ShuffleProof // By position, from 0. Nil until announced.
	Slices []*ChainSlice
}

func newChain(last *LinkedStage) *Chain {
	c := &Chain{LinkedStage: last, Proofs: make([]*roundrecord.ShuffleProof, last.Position)}
	for _, s := range last.Lineage {
		c.Order = append(c.Order, s.Operator)
	}
	for index, rows := range ListSlices(last.RowCount, last.Position) {
		c.Slices = append(c.Slices, &ChainSlice{Slice: rows, Chain: c, Index: index})
	}
	return c
}

// GetChainFile names a file that operator makes for c.
func (c *Chain) GetChainFile(kind job.FileKind, operator int) job.File {
	return job.File{Kind: kind, RowCount: c.RowCount, Scope: c.StageID, Operator: operator}
}

// GetHintFile names the hint of c.
func (c *Chain) GetHintFile() job.File { return c.GetChainFile(job.HintFile, c.Order[0]) }

func (c *Chain) findSlice(rows roundrecord.Slice) *ChainSlice {
	if index := slices.IndexFunc(c.Slices, func(s *ChainSlice) bool { return s.Slice == rows }); index >= 0 {
		return c.Slices[index]
	}
	return nil
}

// ListStages returns the stages in chain order.
func (c *Chain) ListStages() (stages []roundrecord.Stage) {
	for _, s := range c.Lineage {
		stages = append(stages, s.Stage)
	}
	return stages
}

// ListSignedStages is ListStages with the signatures.
func (c *Chain) ListSignedStages() (stages []roundrecord.SignedStage) {
	for _, s := range c.Lineage {
		stages = append(stages, s.Record)
	}
	return stages
}

// ListProofs returns the proofs that have been announced.
func (c *Chain) ListProofs() (proofs []roundrecord.ShuffleProof) {
	for _, proof := range c.Proofs {
		if proof != nil {
			proofs = append(proofs, *proof)
		}
	}
	return proofs
}

// SignedFile is a file with its signed hash, which is zero until its record has arrived.
type SignedFile struct {
	File job.File
	Hash protocol.Hash
}

// ListProofFiles returns the proof at index and, except at the last position, the
// columns B and A of its output projection.
func (c *Chain) ListProofFiles(index int) []SignedFile {
	s, proof := c.Lineage[index], c.Proofs[index]
	if proof == nil {
		proof = new(roundrecord.ShuffleProof)
	}
	files := []SignedFile{
		{File: c.GetChainFile(job.ProofFile, s.Operator), Hash: proof.Proof},
		{File: c.GetChainFile(job.ColumnBFile, s.Operator), Hash: proof.Output.B},
		{File: s.GetFile(job.ColumnAFile), Hash: proof.Output.A},
	}
	if s == c.LinkedStage {
		return files[:1]
	}
	return files
}

// SelectProvers returns the shufflers whose proof is signed, and all of whose files satisfy isPresent.
// The last list is a file of the last shuffler.
func (c *Chain) SelectProvers(isPresent func(SignedFile) bool) (provers machine.OperatorSet) {
	isMissing := func(file SignedFile) bool { return file.Hash.IsZero() || !isPresent(file) }
	for index, s := range c.Lineage {
		if !slices.ContainsFunc(c.ListProofFiles(index), isMissing) &&
			(s != c.LinkedStage || isPresent(SignedFile{c.GetFile(job.ListFile), c.OutputList})) {
			provers.Add(s.Operator)
		}
	}
	return provers
}

// listProjectionFiles returns the columns A and B of the output projection at index, which is not the last.
func (c *Chain) listProjectionFiles(index int) []job.File {
	return []job.File{c.Lineage[index].GetFile(job.ColumnAFile), c.GetChainFile(job.ColumnBFile, c.Order[index])}
}

// ListVerifierInputs returns the input, the output and the proof of the stage at index. firstList is the input of c.
func (c *Chain) ListVerifierInputs(index int, firstList job.File) []job.File {
	input, output := []job.File{firstList}, []job.File{c.GetFile(job.ListFile)}
	if index > 0 {
		input = c.listProjectionFiles(index - 1)
	}
	if index+1 < c.Position {
		output = c.listProjectionFiles(index)
	}
	return slices.Concat(input, output, []job.File{c.GetChainFile(job.ProofFile, c.Order[index])})
}

// ListTranscriptFiles returns the files of c and then plaintexts, in the order of roundrecord.Mix.ListFiles.
func (c *Chain) ListTranscriptFiles(plaintexts []job.File) []job.File {
	files := []job.File{c.GetFile(job.ListFile)}
	for index, operator := range c.Order {
		if files = append(files, c.GetChainFile(job.ProofFile, operator)); index+1 < c.Position {
			files = append(files, c.listProjectionFiles(index)...)
		}
	}
	return append(files, plaintexts...)
}

// IsLinked reports whether the proof at index starts where its predecessor's ends.
func (c *Chain) IsLinked(index int) bool {
	return c.Proofs[index] != nil && (index == 0 ||
		c.Proofs[index-1] != nil && c.Proofs[index-1].Output == c.Proofs[index].Input)
}

// IsDisputed reports whether the proofs at index and before it give different projections of one list.
func (c *Chain) IsDisputed(index int) bool {
	return index > 0 && c.Proofs[index] != nil && c.Proofs[index-1] != nil && !c.IsLinked(index)
}

// ChainSlice is a range of a chain's last list, with the records that refer to it.
type ChainSlice struct {
	roundrecord.Slice
	Chain       *Chain
	Index       int
	Shares      []roundrecord.Share
	CheckShares []roundrecord.CheckShare
}

// ListSlices tiles rowCount rows with one non-empty slice for each shuffler, as far as the rows go.
func ListSlices(rowCount, shufflerCount int) []roundrecord.Slice {
	rows := make([]roundrecord.Slice, min(rowCount, shufflerCount))
	for i := range rows {
		rows[i] = roundrecord.Slice{Start: i * rowCount / len(rows), End: (i + 1) * rowCount / len(rows)}
	}
	return rows
}

// GetCombiner returns the shuffler that computes the plaintexts of s for everybody.
func (s *ChainSlice) GetCombiner() int { return s.Chain.Order[s.Index] }

// GetFile names the shares or the plaintexts of s that operator makes.
func (s *ChainSlice) GetFile(kind job.FileKind, operator int) job.File {
	return s.Chain.GetChainFile(kind, operator).SelectSlice(s.Index, s.Slice)
}
