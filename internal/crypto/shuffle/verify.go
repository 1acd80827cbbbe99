package shuffle

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
)

var (
	// ErrBrokenLink reports two neighbours that name different projections. It blames
	// neither: Project on the list between them shows which is wrong.
	ErrBrokenLink = errors.New("shuffle: a stage's input projection is not its predecessor's output projection")
	// ErrIncomplete reports a verdict requested before AddStage has succeeded for every position.
	ErrIncomplete = errors.New("shuffle: not every stage of the chain is verified")
	// ErrEndProjection is the Cause for a stage that names a projection of the first or last list.
	ErrEndProjection = errors.New("the projection hashes at an end of the chain are not zero")
)

// InvalidStageError reports a stage that its operator cannot have produced honestly.
type InvalidStageError struct {
	Position, Operator int
	// Cause is a bayergroth.EquationError, batch.ErrInvalidEncoding for the proof, an
	// *elgamal.InvalidRowError for a list or projection, or ErrEndProjection.
	Cause error
}

func (e *InvalidStageError) Error() string {
	return fmt.Sprintf("shuffle %d by operator %d is invalid: %v", e.Position, e.Operator, e.Cause)
}

func (e *InvalidStageError) Unwrap() error { return e.Cause }

// Stage is one shuffler's proof, with its output projection. The caller checks the
// sizes and content hashes of the files, and that Operator signed those hashes.
type Stage struct {
	Position, Operator int
	Input, Output      Projection
	// A and B are the columns of Output. They are unused at the last position.
	A, B  *elgamal.Columns
	Proof io.ReaderAt
	// IsTrusted skips the proof, but not the links. Set it only if this process made
	// the stage, for this chain. It is ignored unless all ranges set it.
	IsTrusted bool
	// InputPoints and OutputPoints, if set, are those of the Proof of a trusted stage.
	// They replace the columns with the same hashes, which saves decoding them.
	InputPoints, OutputPoints *DecodedProjection
}

func (s Stage) blame(cause error) error {
	return &InvalidStageError{Position: s.Position, Operator: s.Operator, Cause: cause}
}

// openedStage is a stage whose proof is valid if its two claims hold. They are nil if it is trusted.
type openedStage struct {
	Stage
	inputClaim, outputClaim *bayergroth.Claim
}

// Verifier verifies the stages of one chain. It is safe for concurrent use. An error
// that is not an *InvalidStageError blames nobody.
//
// Every range adds the same stages, and then calls Finish. A call waits for the other ranges' calls
// for that stage, so calls must be concurrent unless they have the same order in all ranges. A range that finds
// an invalid point returns alone, and the caller must then cancel all calls of all ranges.
type Verifier struct {
	// GetHint, if set before the first AddStage, returns the chain's Hint, or nil so far. It must not block.
	// If any range has none when the first stage is added, Finish asks again and checks the first list.
	GetHint func() *Hint

	chain       *projectedChain
	first, last *elgamal.Columns

	mutex  sync.Mutex
	stages map[int]*openedStage // By position.
	// checkedCount is the number of lists on which all claims hold, out of chain.Length+1.
	checkedCount int
	failure      error // The first error.
	// deferredLink is the link of the first list, while it waits for a hint.
	deferredLink *link
}

// NewVerifier returns a verifier for chain. first and last must be the lists whose
// content hashes chain.ID binds.
func NewVerifier(key *elgamal.PublicKey, chain Chain, part partition.Part, first, last *elgamal.Columns) *Verifier {
	return &Verifier{chain: newProjectedChain(key, chain, part), first: first, last: last,
		stages: map[int]*openedStage{}}
}

// AddStage verifies as much as stage makes possible. Calls may be concurrent and in
// any order. A projection is checked when the stages on both of its sides are present,
// so the error may name a neighbour, and success says nothing until Finish agrees.
// After any error, Finish fails.
func (v *Verifier) AddStage(ctx context.Context, stage Stage) error {
	return v.recordResult(v.checkStage(ctx, stage))
}

func (v *Verifier) recordResult(checkedCount int, err error) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err == nil {
		v.checkedCount += checkedCount
	} else if v.failure == nil {
		v.failure = err
	}
	return err
}

// checkStage returns the number of lists that it checked.
func (v *Verifier) checkStage(ctx context.Context, stage Stage) (int, error) {
	opened, err := v.openStage(ctx, fmt.Sprint("stage/", stage.Position), stage)
	if err != nil {
		return 0, err
	}
	links, err := v.registerStage(opened)
	if err != nil {
		return 0, err
	}
	if stage.Position == 1 {
		state, err := v.findHint(ctx, "hint/early", &links[0])
		if err != nil {
			return 0, err
		}
		if state == hintIsPending {
			v.mutex.Lock()
			v.deferredLink, links = &links[0], links[1:]
			v.mutex.Unlock()
		}
	}
	return len(links), v.chain.checkLinks(ctx, links)
}

// The states of a hint. That of the job is the least of its ranges'.
const (
	hintIsAbsent = iota
	hintIsPending
	hintIsHeld
)

// findHint returns the state of the hint, and sets first.hint if all ranges hold theirs.
func (v *Verifier) findHint(ctx context.Context, step string, first *link) (state byte, err error) {
	var hint *Hint
	if v.GetHint != nil {
		state, hint = hintIsPending, v.GetHint()
	}
	if hint != nil {
		state = hintIsHeld
	}
	if state, err = v.chain.part.GatherMinimum(ctx, step, state); state == hintIsHeld && err == nil {
		first.hint = hint
	}
	return state, err
}

// Finish returns nil if every stage of the chain was added and is valid.
func (v *Verifier) Finish(ctx context.Context) error {
	if first := v.takeDeferredLink(); first != nil {
		_, err := v.findHint(ctx, "hint/late", first)
		if err == nil {
			err = v.chain.checkLink(ctx, *first)
		}
		v.recordResult(1, err)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.failure == nil && (v.checkedCount == 0 || v.checkedCount != v.chain.Length+1) {
		return ErrIncomplete
	}
	return v.failure
}

func (v *Verifier) takeDeferredLink() (first *link) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.failure == nil {
		first, v.deferredLink = v.deferredLink, nil
	}
	return first
}

// VerifyStage verifies one stage alone, as evidence against its operator. It does not
// count toward Finish. inputA and inputB are the columns of stage.Input, and are unused
// at position 1. The verifier needs its first list only at that position, and its last
// list only at the last.
func (v *Verifier) VerifyStage(ctx context.Context, stage Stage, inputA, inputB *elgamal.Columns) error {
	step := fmt.Sprint("evidence/", stage.Position)
	opened, err := v.openStage(ctx, step, stage)
	if err != nil {
		return err
	}
	return v.chain.checkLinks(ctx, []link{
		{step: step + "/input", files: v.selectFiles(stage.Position-1, inputA, inputB), consumer: opened},
		{step: step + "/output", files: v.selectFiles(stage.Position, stage.A, stage.B), producer: opened},
	})
}

// openStage checks all of a stage that involves neither of its lists.
func (v *Verifier) openStage(ctx context.Context, step string, stage Stage) (*openedStage, error) {
	if err := v.chain.checkPosition(stage.Position); err != nil {
		return nil, err
	}
	if (stage.Position == 1 && stage.Input != Projection{}) || (stage.Position == v.chain.Length && stage.Output != Projection{}) {
		return nil, stage.blame(ErrEndProjection)
	}
	if part := v.chain.part; part.RowCount != v.chain.RowCount {
		return nil, fmt.Errorf("shuffle: part has %d rows, expected the chain's %d", part.RowCount, v.chain.RowCount)
	}
	isTrusted, err := v.chain.part.IsTrueInAll(ctx, step+"/trusted", stage.IsTrusted)
	if err != nil {
		return nil, err
	}
	if isTrusted {
		return &openedStage{Stage: stage}, nil
	}
	stage.IsTrusted, stage.InputPoints, stage.OutputPoints = false, nil, nil
	statement := v.chain.newStatement(step, stage.Position, stage.Operator, stage.Input, stage.Output)
	input, output, err := bayergroth.Verify(ctx, statement, stage.Proof)
	if _, isFalse := errors.AsType[bayergroth.EquationError](err); isFalse || errors.Is(err, batch.ErrInvalidEncoding) {
		return nil, stage.blame(err)
	}
	if err != nil {
		return nil, err
	}
	return &openedStage{Stage: stage, inputClaim: input, outputClaim: output}, nil
}

// registerStage records stage, and returns the links that it completes, in the order of their lists.
func (v *Verifier) registerStage(stage *openedStage) (links []link, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.stages[stage.Position] != nil {
		return nil, fmt.Errorf("shuffle: position %d was added twice", stage.Position)
	}
	v.stages[stage.Position] = stage
	for _, index := range []int{stage.Position - 1, stage.Position} {
		l := link{step: fmt.Sprint("list/", index), producer: v.stages[index], consumer: v.stages[index+1]}
		switch {
		case index == 0 || index == v.chain.Length:
			l.files = v.selectFiles(index, nil, nil)
		case l.producer == nil || l.consumer == nil:
			continue
		case l.producer.Output != l.consumer.Input:
			return nil, fmt.Errorf("%w: positions %d and %d", ErrBrokenLink, index, index+1)
		default:
			l.files = v.selectFiles(index, l.producer.A, l.producer.B)
		}
		links = append(links, l)
	}
	return links, nil
}

// selectFiles returns what a verifier holds of L_index: the list itself at either end
// of the chain, and otherwise the given columns of its projection.
func (v *Verifier) selectFiles(index int, columnA, columnB *elgamal.Columns) listFiles {
	switch index {
	case 0:
		return listFiles{v.first}
	case v.chain.Length:
		return listFiles{v.last}
	}
	return listFiles{columnA, columnB}
}
