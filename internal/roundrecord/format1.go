package roundrecord

// The records in this file are those of transcript format 1, which is only verified.
// Package format1 checks them.

import (
	"fmt"

	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/protocol"
)

// StageV1 describes one shuffle in a chain of transcript format 1. Lists are named by content hash.
type StageV1 struct {
	Round      uint64        `json:"round"`
	InputRoot  protocol.Hash `json:"input_root"`
	RowCount   int           `json:"row_count"`
	Position   int           `json:"position"` // From 1.
	Operator   int           `json:"operator"`
	Parent     protocol.Hash `json:"parent"` // The ID of the previous stage; zero at position 1.
	InputList  protocol.Hash `json:"input_list"`
	OutputList protocol.Hash `json:"output_list"`
}

// ID returns the hash of the stage, which through Parent covers its whole chain.
func (s StageV1) ID() protocol.Hash {
	return canonical.NewEncoder("petrel/v1/stage").AppendUint64(s.Round).Append32(s.InputRoot).AppendInt(s.RowCount).
		AppendInt(s.Position).AppendInt(s.Operator).Append32(s.Parent).Append32(s.InputList).Append32(s.OutputList).Sum()
}

// Validate checks the ranges of the fields for a roster of operatorCount.
func (s StageV1) Validate(operatorCount int) error {
	return Stage{RowCount: s.RowCount, Position: s.Position, Operator: s.Operator, Parent: s.Parent}.Validate(operatorCount)
}

// NextStage returns the stage in which operator shuffles the output of s. The
// caller fills in OutputList.
func (s StageV1) NextStage(operator int) StageV1 {
	return StageV1{Round: s.Round, InputRoot: s.InputRoot, RowCount: s.RowCount,
		Position: s.Position + 1, Operator: operator, Parent: s.ID(), InputList: s.OutputList}
}

// IsChildOf reports whether s directly follows parent in one chain.
func (s StageV1) IsChildOf(parent StageV1) bool {
	s.OutputList = protocol.Hash{}
	return s == parent.NextStage(s.Operator)
}

// ShuffleV1 is a stage with the content hash of its proof, signed by its operator.
type ShuffleV1 struct {
	Stage     StageV1            `json:"stage"`
	Proof     protocol.Hash      `json:"proof"`
	Signature protocol.Signature `json:"signature"`
}

// Statement returns what the operator signs.
func (s ShuffleV1) Statement() protocol.Statement {
	digest := canonical.NewEncoder("petrel/v1/shuffle-record").Append32(s.Stage.ID()).Append32(s.Proof).Sum()
	return protocol.Statement{Type: protocol.TypeShuffle, Round: s.Stage.Round, Slot: uint64(s.Stage.Position), Digest: digest}
}

// Verify checks the record's fields and signature. It does not check the proof.
func (s ShuffleV1) Verify(verifier protocol.Verifier) error {
	if err := s.Stage.Validate(verifier.OperatorCount()); err != nil {
		return err
	}
	return verifyAuthor(verifier, s.Stage.Operator, s.Statement(), s.Signature)
}

// ShareV1 is the signed record of one operator's decryption share of a list.
type ShareV1 struct {
	Round     uint64             `json:"round"`
	InputRoot protocol.Hash      `json:"input_root"`
	RowCount  int                `json:"row_count"`
	Operator  int                `json:"operator"`
	Stage     protocol.Hash      `json:"stage"` // The ID of the chain's last stage.
	List      protocol.Hash      `json:"list"`  // That stage's output list.
	File      protocol.Hash      `json:"file"`  // The content hash of the share file.
	Signature protocol.Signature `json:"signature"`
}

// NewShareV1 returns the unsigned record of operator's share file for the output of stage.
func NewShareV1(stage StageV1, operator int, file protocol.Hash) ShareV1 {
	return ShareV1{Round: stage.Round, InputRoot: stage.InputRoot, RowCount: stage.RowCount,
		Operator: operator, Stage: stage.ID(), List: stage.OutputList, File: file}
}

// IsForStage reports whether s is a share of the output of stage.
func (s ShareV1) IsForStage(stage StageV1) bool {
	s.Signature = protocol.Signature{}
	return s == NewShareV1(stage, s.Operator, s.File)
}

// Statement returns what the operator signs.
func (s ShareV1) Statement() protocol.Statement {
	digest := canonical.NewEncoder("petrel/v1/share-record").AppendUint64(s.Round).Append32(s.InputRoot).AppendInt(s.RowCount).
		AppendInt(s.Operator).Append32(s.Stage).Append32(s.List).Append32(s.File).Sum()
	return protocol.Statement{Type: protocol.TypeShare, Round: s.Round, Digest: digest}
}

// Verify checks the record's fields and signature. It does not check the proofs.
func (s ShareV1) Verify(verifier protocol.Verifier) error {
	if s.RowCount < 1 || s.RowCount > protocol.MaxRowCount {
		return canonical.NewMalformedError("share: row count %d, expected 1 to %d", s.RowCount, protocol.MaxRowCount)
	}
	return verifyAuthor(verifier, s.Operator, s.Statement(), s.Signature)
}

// FirstStageV1 returns the stage in which operator shuffles the input set. The
// caller fills in OutputList.
func (c ChainInput) FirstStageV1(operator int) StageV1 {
	return StageV1{Round: c.Round, InputRoot: c.InputRoot, RowCount: c.RowCount,
		Position: 1, Operator: operator, InputList: c.List}
}

// CheckChainV1 is CheckChain for transcript format 1.
func CheckChainV1(input ChainInput, stages []StageV1, quorum int) error {
	return checkLinks(len(stages), quorum, func(index int) (operator int, isLinked bool) {
		stage := stages[index]
		if index > 0 {
			return stage.Operator, stage.IsChildOf(stages[index-1])
		}
		stage.OutputList = protocol.Hash{}
		return stage.Operator, stage == input.FirstStageV1(stage.Operator)
	})
}

// FormatListFileV1 returns the name of the output list of the shuffle at position.
func FormatListFileV1(position int) string { return fmt.Sprintf("shuffle-%d-list.bin", position) }

// FormatProofFileV1 returns the name of the proof of the shuffle at position.
func FormatProofFileV1(position int) string { return fmt.Sprintf("shuffle-%d-proof.bin", position) }

// FormatShareFileV1 returns the name of the decryption share of operator.
func FormatShareFileV1(operator int) string { return fmt.Sprintf("share-%d.bin", operator) }
