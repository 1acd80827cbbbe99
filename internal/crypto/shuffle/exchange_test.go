package shuffle_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/crypto/shuffle"
)

// messageLog holds a copy of each message, by step, sender and receiver.
type messageLog struct {
	mutex    sync.Mutex
	messages map[string][]byte
}

func newMessageLog() *messageLog { return &messageLog{messages: map[string][]byte{}} }

func (l *messageLog) recordMessages(part partition.Part) partition.Part {
	return interceptMessages(part, func(step string, sent [][]byte) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for receiver, message := range sent {
			l.messages[fmt.Sprintf("%s from %d to %d", step, part.Index, receiver)] = bytes.Clone(message)
		}
	}, nil)
}

// shuffleAndProve runs the middle stage of a chain, and logs its messages.
func shuffleAndProve(t *testing.T, ranges partition.Partition, input []byte) (*pooledShuffle, *messageLog) {
	s, log := newPooledShuffle(t, ranges), newMessageLog()
	requireSuccess(t, runParts(t.Context(), ranges, func(ctx context.Context, part partition.Part) error {
		return s.shuffleRange(ctx, log.recordMessages(part), cryptotest.OpenColumns(input))
	}))
	proof := s.newProof(newChain([][]byte{input, input, s.output, s.output}), 2)
	requireSuccess(t, runParts(t.Context(), ranges, func(ctx context.Context, part partition.Part) error {
		return s.proveRange(ctx, log.recordMessages(part), proof)
	}))
	return s, log
}

// The output for a list of identities is the pads themselves, so any reuse shows.
func TestTwoJobsShareTheirMessageSizesAndNoSecret(t *testing.T) {
	const rowCount = 2000
	ranges, identities := splitRows(rowCount, 2, 3, 4), make([]byte, rowCount*elgamal.RowSize)
	first, firstLog := shuffleAndProve(t, ranges, identities)
	second, secondLog := shuffleAndProve(t, ranges, identities)
	if !maps.EqualFunc(firstLog.messages, secondLog.messages, func(a, b []byte) bool { return len(a) == len(b) }) {
		t.Error("the steps or sizes of the messages depend on the permutation")
	}
	// The mean is 147.
	if size := len(firstLog.messages["shuffle/column/9 from 0 to 1"]); size < (147+121+34)*elgamal.PointSize {
		t.Errorf("a message has %d bytes, expected padding", size)
	}
	if slices.Equal(first.shufflers[1].GetSources(), second.shufflers[1].GetSources()) {
		t.Error("the permutation was reused")
	}
	pads := slices.SortedFunc(slices.Chunk(slices.Concat(first.output, second.output), elgamal.PointSize), bytes.Compare)
	if total, distinct := len(pads), len(slices.CompactFunc(pads, bytes.Equal)); distinct != total {
		t.Errorf("%d of %d pads are distinct", distinct, total)
	}
}

func TestEveryProofOfSeveralRangesHasFreshRandomness(t *testing.T) {
	const rowCount = 100
	first := drawList(rowCount)
	s := runPooledShuffle(t, splitRows(rowCount, 1, 1, 1), first)
	lists := [][]byte{first, s.output}

	// A job that only range 1 starts consumes the randomness of that range alone.
	errAbandoned, abandoned := errors.New("the job is abandoned"), make(chan struct{})
	err := runParts(t.Context(), s.ranges, func(ctx context.Context, part partition.Part) error {
		if part.Index != 1 {
			<-abandoned
			return errors.Join(s.shufflers[part.Index].Precompute(t.Context()), errAbandoned)
		}
		return s.proveRange(ctx, interceptMessages(part, func(string, [][]byte) { close(abandoned) }, nil), s.newProof(newChain(lists), 1))
	})
	requireNoBlame(t, err, errAbandoned)

	var secrets [2][]byte
	for i := range secrets {
		proof, log := s.newProof(newChain(lists), 1), newMessageLog()
		requireSuccess(t, runParts(t.Context(), s.ranges, func(ctx context.Context, part partition.Part) error {
			return s.proveRange(ctx, log.recordMessages(part), proof)
		}))
		requireSuccess(t, verifyStages(newVerifier(lists), []shuffle.Stage{openStage(proof.ProvedStage)}))
		secrets[i] = proof.Proof
		for name, message := range log.messages {
			if !strings.HasPrefix(name, "proof/column") {
				secrets[i] = append(secrets[i], message...)
			}
		}
		// cZ_9, cM_8 and their terms are the identity.
		secrets[i] = slices.Concat(slices.DeleteFunc(slices.Collect(slices.Chunk(secrets[i], 32)), func(e []byte) bool { return slices.Max(e) == 0 })...)
	}
	if count := countSharedElements(secrets[0], secrets[1]); count != 0 {
		t.Errorf("two proofs and their messages share %d elements", count)
	}
}

// A predecessor withholds or corrupts one row, and watches which ranges send or serve their column.
func TestUnfinishedRangeSendsNothingAndNoRangeServes(t *testing.T) {
	const rowCount, column = 600, 3
	ranges, list := splitRows(rowCount, 1, 1, 1), make([]byte, rowCount*elgamal.RowSize)
	lastRow := slices.MaxFunc(ranges.ListRows(1), func(a, b partition.Interval) int { return a.End - b.End }).End - 1
	cryptotest.SetHighBit(prooftest.GetPoint(list, lastRow, column))
	offset := int64(column*rowCount+lastRow) * elgamal.PointSize
	synctest.Test(t, func(t *testing.T) {
		resume, result, log := make(chan struct{}), make(chan error), newMessageLog()
		source := readerFunc(func(data []byte, start int64) (int, error) {
			if start <= offset && offset < start+int64(len(data)) {
				<-resume
			}
			return copy(data, list[start:]), nil
		})
		s := newPooledShuffle(t, ranges)
		go func() {
			result <- runParts(t.Context(), ranges, func(ctx context.Context, part partition.Part) error {
				return s.shuffleRange(ctx, log.recordMessages(part), elgamal.NewColumns(source, rowCount, elgamal.ColumnCount))
			})
		}()
		checkProgress := func() {
			for index := range 3 {
				if _, isSent := log.messages[fmt.Sprintf("shuffle/column/%d from %d to 0", column, index)]; isSent != (index != 1) {
					t.Errorf("range %d: isSent is %t", index, isSent)
				}
			}
			if slices.Max(getColumn(s.output, column-1)) == 0 || slices.Max(s.output[column*rowCount*elgamal.PointSize:]) != 0 {
				t.Errorf("expected exactly the columns before %d in the output", column)
			}
		}
		synctest.Wait()
		checkProgress()
		close(resume)
		if invalid, ok := errors.AsType[*elgamal.InvalidRowError](<-result); !ok || invalid.Row != lastRow {
			t.Errorf("error is %v, expected the invalid row %d", invalid, lastRow)
		}
		checkProgress()
	})
}

// Its sender and its order show from which range each output row has come.
func TestReceivedColumnMessagesAreWiped(t *testing.T) {
	var received sync.Map
	s, input := newPooledShuffle(t, splitRows(600, 1, 1, 1)), drawList(600)
	requireSuccess(t, runParts(t.Context(), s.ranges, func(ctx context.Context, part partition.Part) error {
		// A message from another machine is a copy.
		return s.shuffleRange(ctx, interceptMessages(part, nil, func(step string, messages [][]byte) (copies [][]byte) {
			for _, message := range messages {
				copies = append(copies, bytes.Clone(message))
			}
			received.Store(fmt.Sprint(step, " in range ", part.Index), copies)
			return copies
		}), cryptotest.OpenColumns(input))
	}))
	for name, messages := range received.Range {
		data := slices.Concat(messages.([][]byte)...)
		if strings.HasPrefix(name.(string), "shuffle/column/") && len(data) > 0 && slices.Max(data) != 0 {
			t.Errorf("the messages of %s are not wiped", name)
		}
	}
}

// listSteps returns the steps of a successful job.
func listSteps(t *testing.T, ranges partition.Partition, run func(context.Context, partition.Part) error) []string {
	log := newMessageLog()
	requireSuccess(t, runParts(t.Context(), ranges, func(ctx context.Context, part partition.Part) error { return run(ctx, log.recordMessages(part)) }))
	var steps []string
	for name := range log.messages {
		if step, isFirst := strings.CutSuffix(name, " from 0 to 0"); isFirst {
			steps = append(steps, step)
		}
	}
	return steps
}

var errLostWorker = errors.New("injected loss of a worker")

// failingExchanger fails at one step, without sending its messages.
type failingExchanger struct {
	partition.Exchanger
	step string
}

func (f failingExchanger) Exchange(ctx context.Context, step string, messages [][]byte) ([][]byte, error) {
	if step == f.step {
		return nil, errLostWorker
	}
	return f.Exchanger.Exchange(ctx, step, messages)
}

// newTestJobs returns a shuffle, a proof, and a verification with a hint, each of which can run repeatedly.
func newTestJobs(t *testing.T, ranges partition.Partition) map[string]func(context.Context, partition.Part) error {
	first := drawList(ranges.RowCount)
	shuffles := []*pooledShuffle{runPooledShuffle(t, ranges, first)}
	shuffles = append(shuffles, runPooledShuffle(t, ranges, shuffles[0].output))
	lists := [][]byte{first, shuffles[0].output, shuffles[1].output}
	chain := newChain(lists)
	proofs := []*pooledProof{shuffles[0].createProof(t, chain, 1), shuffles[1].createProof(t, chain, 2)}
	summer, terms := shuffle.NewInputSummer(), listTerms(first, false)
	requireSuccess(t, summer.AddTerms(t.Context(), terms))
	sum := summer.Export()
	return map[string]func(context.Context, partition.Part) error{
		"shuffle": func(ctx context.Context, part partition.Part) error {
			s := newPooledShuffle(t, ranges)
			defer s.discardSecrets()
			return s.shuffleRange(ctx, part, cryptotest.OpenColumns(first))
		},
		"prove": func(ctx context.Context, part partition.Part) error {
			return shuffles[1].proveRange(ctx, part, shuffles[1].newProof(newChain(append(lists[:3:3], first)), 2))
		},
		"verify": func(ctx context.Context, part partition.Part) error {
			data := shuffle.InputSumData{Seed: sum.Seed}
			if part.Index == 0 {
				data = sum
			}
			hint := &shuffle.Hint{Column: openColumn(proofs[0].hint), Sum: cryptotest.Must(shuffle.NewInputSum(data, func(row int) [32]byte { return terms[row].Key }))}
			verifier := shuffle.NewVerifier(publicKey, chain, part, cryptotest.OpenColumns(first), cryptotest.OpenColumns(lists[2]))
			verifier.GetHint = func() *shuffle.Hint { return hint }
			for _, proof := range proofs {
				if err := verifier.AddStage(ctx, openStage(proof.ProvedStage)); err != nil {
					return err
				}
			}
			return verifier.Finish(ctx)
		},
	}
}

func TestLostRangeFailsEveryStepWithoutBlame(t *testing.T) {
	ranges := splitRows(40, 1, 1, 1)
	for name, run := range newTestJobs(t, ranges) {
		for _, step := range listSteps(t, ranges, run) {
			var successCount atomic.Int32
			err := runParts(t.Context(), ranges, func(ctx context.Context, part partition.Part) error {
				if part.Index == 1 {
					part.Exchanger = failingExchanger{part.Exchanger, step}
				}
				err := run(ctx, part)
				if err == nil {
					successCount.Add(1)
				}
				return err
			})
			if requireNoBlame(t, err, errLostWorker); successCount.Load() != 0 {
				t.Errorf("%s: %d ranges succeeded without step %s of range 1", name, successCount.Load(), step)
			}
		}
	}
}

func TestMissingOrRepeatedPartialResultFailsWithoutBlame(t *testing.T) {
	ranges := splitRows(40, 1, 1, 1)
	changes := map[string]func([][]byte) [][]byte{
		"empty":    func(m [][]byte) [][]byte { return [][]byte{m[0], m[1], nil} },
		"missing":  func(m [][]byte) [][]byte { return m[:2] },
		"repeated": func(m [][]byte) [][]byte { return append(m[:3:3], m[2]) },
	}
	for name, run := range newTestJobs(t, ranges) {
		for _, step := range listSteps(t, ranges, run) {
			if strings.Contains(step, "hash") || strings.HasSuffix(step, "unpacked") || strings.HasSuffix(step, "seed") || strings.Contains(step, "weight") {
				continue // These combine no partial sum.
			}
			for changeName, change := range changes {
				t.Run(name+" "+step+" "+changeName, func(t *testing.T) {
					requireNoBlame(t, runParts(t.Context(), ranges, func(ctx context.Context, part partition.Part) error {
						return run(ctx, interceptMessages(part, nil, func(current string, received [][]byte) [][]byte {
							if current == step {
								return change(received)
							}
							return received
						}))
					}), nil)
				})
			}
		}
	}
}

func TestBatchingWeightsAreFreshAndDrawnAfterTheProofIsRead(t *testing.T) {
	ranges, seeds := splitRows(40, 1, 1, 1), map[string]bool{}
	run := newTestJobs(t, ranges)["verify"]
	var seedsMutex sync.Mutex
	for range 2 {
		requireSuccess(t, runParts(t.Context(), ranges, func(ctx context.Context, part partition.Part) error {
			var hasTotals sync.Map
			return run(ctx, interceptMessages(part, nil, func(step string, received [][]byte) [][]byte {
				// Each range has read all of its bytes of the proof when it sends its totals.
				if stage, isTotals := strings.CutSuffix(step, "/totals"); isTotals {
					hasTotals.Store(stage+"/weights", true)
				}
				if _, isRead := hasTotals.Load(step); strings.HasSuffix(step, "/weights") && !isRead {
					t.Errorf("step %s precedes the proof", step)
				}
				if strings.Contains(step, "/weight") && part.Index == 0 {
					seedsMutex.Lock()
					defer seedsMutex.Unlock()
					seeds[string(received[0])] = true
				}
				return received
			}))
		}))
	}
	if len(seeds) != 6 {
		t.Errorf("two verifications of two proofs and one projection had %d distinct seeds, expected 6", len(seeds))
	}
}

// hintFixture is a valid stage whose first list has only column A, so that only the hint can verify it.
type hintFixture struct {
	verifier
	stage         shuffle.Stage
	first, column []byte
}

func newHintFixture(t *testing.T) hintFixture {
	const rowCount = 100
	first := drawList(rowCount)
	lists, stage, column := proveWithHint(t, first, first)
	onlyColumnA := elgamal.NewColumns(bytes.NewReader(getColumn(first, 0)), rowCount, elgamal.ColumnCount)
	v := newChainVerifier(newChain(lists), onlyColumnA, cryptotest.OpenColumns(lists[1]))
	v.partitions = v.partitions[1:]
	return hintFixture{v, stage, first, column}
}

func TestNoRangeReadsAHintThatAnotherLacksOrHasChecked(t *testing.T) {
	f := newHintFixture(t)
	usedSums := sumList(t, f.first)
	requireSuccess(t, verifyWithHint(f.verifier, f.stage, &testHint{openColumn(f.column), usedSums}, 0))
	for name, change := range map[string]func(*shuffle.Verifier){
		"absent":  func(v *shuffle.Verifier) { v.GetHint = nil },
		"pending": func(v *shuffle.Verifier) { v.GetHint = func() *shuffle.Hint { return nil } },
		"checked": func(v *shuffle.Verifier) {
			v.GetHint = func() *shuffle.Hint { return &shuffle.Hint{Column: openColumn(f.column), Sum: usedSums[3][1]} }
		},
	} {
		var readSize atomic.Int64
		column := elgamal.NewColumns(countingReader{bytes.NewReader(f.column), &readSize}, f.chain.RowCount, 1)
		sums := sumList(t, f.first)
		f.prepare = func(v *shuffle.Verifier, part partition.Part) {
			v.GetHint = func() *shuffle.Hint { return &shuffle.Hint{Column: column, Sum: sums[3][part.Index]} }
			if part.Index == 1 {
				change(v)
			}
		}
		// The check of ten columns reads past column A.
		if requireNoBlame(t, verifyStages(f.verifier, []shuffle.Stage{f.stage}), io.EOF); readSize.Load() != 0 {
			t.Errorf("%s in range 1: the others read %d bytes of the hint", name, readSize.Load())
		}
	}
}

func TestHintThatOneRangeCannotDecodeSelectsTenColumnsInAll(t *testing.T) {
	first := drawList(100)
	tagged := bytes.Clone(first)
	cryptotest.AddToPoint(prooftest.GetPoint(tagged, 0, 1), publicKey.GetBases()[0])
	for _, consumed := range [][]byte{first, tagged} {
		lists, stage, column := proveWithHint(t, first, consumed)
		for _, row := range []int{0, 5, 12} { // One in each range.
			undecodable := bytes.Clone(column)
			cryptotest.SetHighBit(undecodable[row*elgamal.PointSize:])
			err := verifyWithHint(newVerifier(lists), stage, &testHint{openColumn(undecodable), sumList(t, first)}, 0)
			if bytes.Equal(consumed, first) {
				requireSuccess(t, err)
			} else {
				requireBlame(t, err, 1, bayergroth.ErrInputClaim)
			}
		}
	}
}

// Both checks of the stage wait for the range in which they have failed.
func TestInvalidPointsInTwoRangesAndListsEndTheJob(t *testing.T) {
	c := runPlainCascade(24, honestProver)
	verifier := newVerifier(c.lists)
	verifier.partitions = verifier.partitions[1:]
	cryptotest.SetHighBit(prooftest.GetPoint(c.lists[0], 0, 0))
	cryptotest.SetHighBit(prooftest.GetPoint(c.lists[1], 2, 0))
	if invalid, ok := errors.AsType[*elgamal.InvalidRowError](verifyStages(verifier, c.openStages())); !ok || invalid.Row != 0 {
		t.Errorf("error is %v, expected the invalid row 0 of the first list", invalid)
	}
}

func TestMalformedInputSumIsRefused(t *testing.T) {
	for _, sums := range [][]byte{make([]byte, 31), make([]byte, 288), make([]byte, 352), bytes.Repeat([]byte{0xff}, 320)} {
		if _, err := shuffle.NewInputSum(shuffle.InputSumData{Sums: sums}, nil); err == nil {
			t.Errorf("NewInputSum accepted %x", sums)
		}
	}
}
