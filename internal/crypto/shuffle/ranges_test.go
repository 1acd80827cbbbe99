package shuffle_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool/pooltest"
)

// runParts runs one job.
func runParts(ctx context.Context, ranges partition.Partition, run func(context.Context, partition.Part) error) error {
	_, err := pooltest.RunParts(ctx, ranges, func(ctx context.Context, part partition.Part) (struct{}, error) {
		return struct{}{}, run(ctx, part)
	})
	return err
}

// writeExtents copies one range's bytes of a file to their offsets.
func writeExtents(file []byte, extents extent.Set, data []byte) error {
	if int64(len(data)) != extents.GetSize() {
		return fmt.Errorf("got %d bytes for the extents %v", len(data), extents)
	}
	for _, e := range extents {
		data = data[copy(file[e.Start:e.End], data):]
	}
	return nil
}

func writeColumn(file []byte, part partition.Part, rows []byte) error {
	return writeExtents(file, part.LocateColumns(part.Index, 1, elgamal.PointSize), rows)
}

// openOwnRows returns list, of which only the rows of part can be read.
func openOwnRows(list []byte, part partition.Part) *elgamal.Columns {
	extents := part.LocateColumns(part.Index, elgamal.ColumnCount, elgamal.PointSize)
	return elgamal.NewColumns(readerFunc(func(data []byte, offset int64) (int, error) {
		if !extents.Contains(extent.Extent{Start: offset, End: offset + int64(len(data))}) {
			return 0, fmt.Errorf("offset %d is outside range %d", offset, part.Index)
		}
		return copy(data, list[offset:]), nil
	}), part.RowCount, elgamal.ColumnCount)
}

// pooledShuffle is a shuffle by one Shuffler for each range.
type pooledShuffle struct {
	ranges    partition.Partition
	shufflers []*shuffle.Shuffler
	output    []byte
}

func newPooledShuffle(t testing.TB, ranges partition.Partition) *pooledShuffle {
	s := &pooledShuffle{ranges: ranges, shufflers: make([]*shuffle.Shuffler, ranges.CountRanges())}
	s.output = make([]byte, ranges.RowCount*elgamal.RowSize)
	t.Cleanup(s.discardSecrets)
	return s
}

func (s *pooledShuffle) discardSecrets() {
	for _, shuffler := range s.shufflers {
		if shuffler != nil {
			shuffler.Discard()
		}
	}
}

func (s *pooledShuffle) shuffleRange(ctx context.Context, part partition.Part, input *elgamal.Columns) (err error) {
	if s.shufflers[part.Index], err = shuffle.NewPool(publicKey).NewShuffler(ctx, part); err != nil {
		return err
	}
	return s.writeOutput(ctx, part, input)
}

func (s *pooledShuffle) writeOutput(ctx context.Context, part partition.Part, input *elgamal.Columns) error {
	return s.shufflers[part.Index].ShuffleColumns(ctx, input, func(column int, rows []byte) error {
		return writeColumn(getColumn(s.output, column), part, rows)
	})
}

func runPooledShuffle(t testing.TB, ranges partition.Partition, input []byte) *pooledShuffle {
	s := newPooledShuffle(t, ranges)
	requireSuccess(t, runParts(t.Context(), ranges, func(ctx context.Context, part partition.Part) error {
		return s.shuffleRange(ctx, part, openOwnRows(input, part))
	}))
	return s
}

// pooledProof is the files of a proof, and the result of each range.
type pooledProof struct {
	prooftest.ProvedStage
	hint    []byte
	results []*shuffle.Proof
	chain   shuffle.Chain
}

func (s *pooledShuffle) newProof(chain shuffle.Chain, position int) *pooledProof {
	columnA := getColumn(s.output, 0)
	return &pooledProof{
		ProvedStage: prooftest.ProvedStage{
			Position: position, Operator: getOperator(position),
			ColumnA: columnA, ColumnB: make([]byte, len(columnA)), Proof: make([]byte, shuffle.GetProofSize(chain.RowCount)),
		},
		hint: make([]byte, len(columnA)), results: make([]*shuffle.Proof, len(s.shufflers)), chain: chain,
	}
}

func (s *pooledShuffle) proveRange(ctx context.Context, part partition.Part, p *pooledProof) error {
	result, err := s.shufflers[part.Index].Prove(ctx, part, shuffle.ProofRequest{
		Chain: p.chain, Position: p.Position, Operator: p.Operator,
		PublishB:    func(rows []byte) error { return writeColumn(p.ColumnB, part, rows) },
		PublishHint: func(rows []byte) error { return writeColumn(p.hint, part, rows) },
	})
	if err != nil {
		return err
	}
	if p.results[part.Index] = result; part.Index == 0 {
		p.Input, p.Output = result.Input, result.Output
	}
	return writeExtents(p.Proof, shuffle.LocateProof(s.ranges, part.Index), result.Data)
}

func (s *pooledShuffle) createProof(t testing.TB, chain shuffle.Chain, position int) *pooledProof {
	p := s.newProof(chain, position)
	requireSuccess(t, runParts(t.Context(), s.ranges, func(ctx context.Context, part partition.Part) error { return s.proveRange(ctx, part, p) }))
	for index, result := range p.results {
		if result.Input != p.Input || result.Output != p.Output {
			t.Errorf("range %d names other projections than range 0", index)
		}
	}
	return p
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var testWeights = [][]int{{1, 1}, {1}, {1, 1, 1}, {1, 1, 1, 1}, {1, 9, 2, 1, 5}}

// Lists of one or two rows leave ranges without rows. With 12,001 rows, a column has three chunks of its content hash.
func TestProofsOfAnyPartitionVerifyWithAnyOther(t *testing.T) {
	for _, rowCount := range []int{1, 2, 25, 150, 12001} {
		t.Run(fmt.Sprint(rowCount), func(t *testing.T) {
			t.Parallel()
			payloads := cryptotest.DrawPayloads(rowCount)
			lists := [][]byte{encryptList(payloads)}
			var shuffles []*pooledShuffle
			var partitions []partition.Partition
			for k, weights := range testWeights {
				partitions = append(partitions, splitRows(rowCount, weights...))
				shuffles = append(shuffles, runPooledShuffle(t, partitions[k], lists[k]))
				lists = append(lists, shuffles[k].output)
			}
			chain, stages := newChain(lists), []shuffle.Stage{}
			for k, s := range shuffles {
				proof := s.createProof(t, chain, k+1)
				stages = append(stages, openStage(proof.ProvedStage))
				if k > 0 && proof.Input != projectList(chain, lists[k]) {
					t.Errorf("position %d names another projection than that of its input", k+1)
				}
				if rowCount > 25 {
					continue // The plain verifier is slow.
				}
				if failed := prooftest.ListFailedStageEquations(publicKey, chain, lists[k], lists[k+1], proof.ProvedStage); failed != nil {
					t.Errorf("position %d fails %v", k+1, failed)
				}
			}
			verifier := newVerifier(lists)
			verifier.partitions = partitions
			requireSuccess(t, verifyStages(verifier, stages))
			if rowCount <= 150 && !slices.Equal(decryptSorted(lists[len(shuffles)]), cryptotest.SortPayloads(payloads)) {
				t.Error("the last list decrypts to other payloads")
			}
		})
	}
}

func TestHintOfSeveralRangesReplacesNineColumns(t *testing.T) {
	const rowCount = 300
	first := drawList(rowCount)
	s := runPooledShuffle(t, splitRows(rowCount, 1, 3), first)
	chain := newChain([][]byte{first, s.output})
	proof := s.createProof(t, chain, 1)
	onlyColumnA := elgamal.NewColumns(bytes.NewReader(getColumn(first, 0)), rowCount, elgamal.ColumnCount)
	verifier := newChainVerifier(chain, onlyColumnA, cryptotest.OpenColumns(s.output))
	requireSuccess(t, verifyWithHint(verifier, openStage(proof.ProvedStage), &testHint{openColumn(proof.hint), sumList(t, first)}, 0))
}

func TestOwnProofIsSkippedOnlyIfAllRangesTrustIt(t *testing.T) {
	const rowCount = 300
	ranges, lists := splitRows(rowCount, 2, 1, 2), [][]byte{drawList(rowCount)}
	var shuffles []*pooledShuffle
	for k := range 3 {
		shuffles = append(shuffles, runPooledShuffle(t, ranges, lists[k]))
		lists = append(lists, shuffles[k].output)
	}
	var proofs []*pooledProof
	for k, s := range shuffles {
		proofs = append(proofs, s.createProof(t, newChain(lists), k+1))
	}
	clear(proofs[1].Proof)
	verifier := newVerifier(lists)
	verifier.partitions = []partition.Partition{ranges}
	verifyChain := func(distrustingIndex int) error {
		return verifier.runChecks(func(ctx context.Context, verifier *shuffle.Verifier, part partition.Part) error {
			for k, proof := range proofs {
				stage := openStage(proof.ProvedStage)
				stage.A, stage.B = nil, nil // The points of the own proof replace both projections.
				if own := proof.results[part.Index]; k == 1 && part.Index != distrustingIndex {
					stage.IsTrusted, stage.InputPoints, stage.OutputPoints = true, own.InputPoints, own.OutputPoints
				}
				if err := verifier.AddStage(ctx, stage); err != nil {
					return err
				}
			}
			return verifier.Finish(ctx)
		})
	}
	requireSuccess(t, verifyChain(-1))
	for index := range 3 {
		requireBlame(t, verifyChain(index), 2, nil)
	}
}

// Range 0 starts the second job only after range 1 has sent a message of the first, and the reverse.
func TestProofsMayStartInAnotherOrderInEachRange(t *testing.T) {
	const rowCount = 40
	first := drawList(rowCount)
	s := runPooledShuffle(t, splitRows(rowCount, 1, 1), first)
	lists := [][]byte{first, s.output}
	started, results := []chan struct{}{make(chan struct{}), make(chan struct{})}, make(chan error)
	for job := range 2 {
		go func() {
			proof := s.newProof(newChain(lists), 1)
			err := runParts(t.Context(), s.ranges, func(ctx context.Context, part partition.Part) error {
				if part.Index != job {
					<-started[0]
					<-started[1]
				} else {
					part = interceptMessages(part, func(step string, _ [][]byte) {
						if step == "proof/column" {
							close(started[job])
						}
					}, nil)
				}
				return s.proveRange(ctx, part, proof)
			})
			results <- errors.Join(err, verifyStages(newVerifier(lists), []shuffle.Stage{openStage(proof.ProvedStage)}))
		}()
	}
	requireSuccess(t, errors.Join(<-results, <-results))
}

func TestProofNeedsTheRangeOfTheShuffle(t *testing.T) {
	first := drawList(40)
	s := runPooledShuffle(t, splitRows(40, 1, 1), first)
	request := shuffle.ProofRequest{Chain: newChain([][]byte{first, s.output}), Position: 1}
	for _, part := range []partition.Part{partition.NewWhole(40), {Partition: s.ranges, Index: 1}, {Partition: splitRows(40, 4, 1)}} {
		if _, err := s.shufflers[0].Prove(t.Context(), part, request); err == nil {
			t.Errorf("range 0 of %v proved for %v", s.ranges, part)
		}
	}
}

// interceptor observes the messages that a range sends, and changes those that it receives. Either function may be nil.
type interceptor struct {
	partition.Exchanger
	observe func(step string, sent [][]byte)
	change  func(step string, received [][]byte) [][]byte
}

func interceptMessages(part partition.Part, observe func(string, [][]byte), change func(string, [][]byte) [][]byte) partition.Part {
	part.Exchanger = interceptor{part.Exchanger, observe, change}
	return part
}

func (i interceptor) Exchange(ctx context.Context, step string, messages [][]byte) ([][]byte, error) {
	if i.observe != nil {
		i.observe(step, messages)
	}
	messages, err := i.Exchanger.Exchange(ctx, step, messages)
	if err == nil && i.change != nil {
		messages = i.change(step, messages)
	}
	return messages, err
}
