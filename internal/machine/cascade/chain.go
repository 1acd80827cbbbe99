package cascade

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// stage is a signed shuffle.
type stage struct {
	roundrecord.Stage
	record  roundrecord.SignedStage
	id      protocol.Hash
	path    protocol.Hash
	lineage []*stage // From position 1 to this stage.
	chain   *chain   // The chain that ends here. Nil below a quorum.
	// columnA is the hash from the stage's first proof record. All chains through the stage share that file.
	columnA protocol.Hash
}

// findStage returns the stage of operator among s and its ancestors, or nil.
func (s *stage) findStage(operator int) *stage {
	for _, ancestor := range s.getLineage() {
		if ancestor.Operator == operator {
			return ancestor
		}
	}
	return nil
}

// getLineage also accepts nil, which stands for the input list.
func (s *stage) getLineage() []*stage {
	if s == nil {
		return nil
	}
	return s.lineage
}

func (s *stage) getFile(kind job.FileKind) job.File {
	return job.File{Kind: kind, RowCount: s.RowCount, Scope: s.path, Operator: s.Operator}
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

// chain is a sequence of at least a quorum of signed stages, with the records that refer to it. It embeds the last stage.
type chain struct {
	*stage
	order  []int
	proofs []*roundrecord.ShuffleProof // By position, from 0. Nil until announced.
	slices []*slice
}

func newChain(last *stage) *chain {
	c := &chain{stage: last, proofs: make([]*roundrecord.ShuffleProof, last.Position)}
	for _, s := range last.lineage {
		c.order = append(c.order, s.Operator)
	}
	for index, rows := range ListSlices(last.RowCount, last.Position) {
		c.slices = append(c.slices, &slice{Slice: rows, chain: c, index: index})
	}
	return c
}

func (c *chain) getChainFile(kind job.FileKind, operator int) job.File {
	return job.File{Kind: kind, RowCount: c.RowCount, Scope: c.id, Operator: operator}
}

func (c *chain) getHintFile() job.File { return c.getChainFile(job.HintFile, c.order[0]) }

func (c *chain) findSlice(rows roundrecord.Slice) *slice {
	if index := slices.IndexFunc(c.slices, func(s *slice) bool { return s.Slice == rows }); index >= 0 {
		return c.slices[index]
	}
	return nil
}

func (c *chain) listStages() (stages []roundrecord.Stage) {
	for _, s := range c.lineage {
		stages = append(stages, s.Stage)
	}
	return stages
}

func (c *chain) listSignedStages() (stages []roundrecord.SignedStage) {
	for _, s := range c.lineage {
		stages = append(stages, s.record)
	}
	return stages
}

// listProofs returns the proofs that have been announced.
func (c *chain) listProofs() (proofs []roundrecord.ShuffleProof) {
	for _, proof := range c.proofs {
		if proof != nil {
			proofs = append(proofs, *proof)
		}
	}
	return proofs
}

// listProofFiles returns the proof at index and, except at the last position, the
// columns B and A of its output projection.
func (c *chain) listProofFiles(index int) []download {
	s, proof := c.lineage[index], c.proofs[index]
	if proof == nil {
		proof = new(roundrecord.ShuffleProof)
	}
	files := []download{
		{file: c.getChainFile(job.ProofFile, s.Operator), hash: proof.Proof, origin: s.Operator},
		{file: c.getChainFile(job.ColumnBFile, s.Operator), hash: proof.Output.B, origin: s.Operator},
		{file: s.getFile(job.ColumnAFile), hash: proof.Output.A, origin: s.Operator},
	}
	if s == c.stage {
		return files[:1]
	}
	return files
}

// listProjectionFiles returns the columns A and B of the output projection at index, which is not the last.
func (c *chain) listProjectionFiles(index int) []job.File {
	return []job.File{c.lineage[index].getFile(job.ColumnAFile), c.getChainFile(job.ColumnBFile, c.order[index])}
}

// listVerifierInputs returns the input, the output and the proof of the stage at index. firstList is the input of c.
func (c *chain) listVerifierInputs(index int, firstList job.File) []job.File {
	input, output := []job.File{firstList}, []job.File{c.getFile(job.ListFile)}
	if index > 0 {
		input = c.listProjectionFiles(index - 1)
	}
	if index+1 < c.Position {
		output = c.listProjectionFiles(index)
	}
	return slices.Concat(input, output, []job.File{c.getChainFile(job.ProofFile, c.order[index])})
}

// listTranscriptFiles returns the files of c and then plaintexts, in the order of roundrecord.Mix.ListFiles.
func (c *chain) listTranscriptFiles(plaintexts []job.File) []job.File {
	files := []job.File{c.getFile(job.ListFile)}
	for index, operator := range c.order {
		if files = append(files, c.getChainFile(job.ProofFile, operator)); index+1 < c.Position {
			files = append(files, c.listProjectionFiles(index)...)
		}
	}
	return append(files, plaintexts...)
}

// isLinked reports whether the proof at index starts where its predecessor's ends.
func (c *chain) isLinked(index int) bool {
	return c.proofs[index] != nil && (index == 0 || c.proofs[index-1] != nil && c.proofs[index-1].Output == c.proofs[index].Input)
}

func (c *chain) isDisputed(index int) bool {
	return index > 0 && c.proofs[index] != nil && c.proofs[index-1] != nil && !c.isLinked(index)
}

// slice is a range of a chain's last list, with the records that refer to it.
type slice struct {
	roundrecord.Slice
	chain       *chain
	index       int
	shares      []roundrecord.Share
	checkShares []roundrecord.CheckShare
}

// ListSlices tiles rowCount rows with one non-empty slice for each shuffler, as far as the rows go.
func ListSlices(rowCount, shufflerCount int) []roundrecord.Slice {
	rows := make([]roundrecord.Slice, min(rowCount, shufflerCount))
	for i := range rows {
		rows[i] = roundrecord.Slice{Start: i * rowCount / len(rows), End: (i + 1) * rowCount / len(rows)}
	}
	return rows
}

func (s *slice) getCombiner() int { return s.chain.order[s.index] }

func (s *slice) getFile(kind job.FileKind, operator int) job.File {
	return s.chain.getChainFile(kind, operator).SelectSlice(s.index, s.Slice)
}
