package admission

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// Offsets of bytes that the submission ID does not cover.
const (
	proofOffset     = 9 + protocol.CiphertextSize + 100
	signatureOffset = protocol.SubmissionSize - 10
)

func flipBit(submission *protocol.Submission, offset int) *protocol.Submission {
	corrupt := *submission
	corrupt[offset] ^= 1
	return &corrupt
}

func encodeFrame(batch testnet.Batch) []byte {
	return machine.Encode(batchFrame{batch.SignedBatchHeader, roundrecord.JoinSubmissions(batch.Submissions)})
}

func TestConcurrentCopiesAtAllEntries(t *testing.T) {
	c := newCluster(t, 9)
	submissions := c.network.GenerateSubmissions(1, 20)
	var clients sync.WaitGroup
	for index := range 4 * 9 {
		clients.Go(func() { c.checkSubmit(1+index%9, codeReceipt, slices.Repeat(submissions, 2)...) })
	}
	clients.Wait()
	for operator := 1; operator <= 9; operator++ {
		n := c.getNode(operator)
		if ownCount, _ := n.index.countOwn(1); n.CountSubmissions(1) != 20 || ownCount > 20 {
			t.Errorf("operator %d has %d IDs and batched %d", operator, n.CountSubmissions(1), ownCount)
		}
	}
}

func TestCopyAddsNothingAcrossRestartAndCutoff(t *testing.T) {
	c := newCluster(t, 3)
	submissions := c.network.GenerateSubmissions(1, 5)
	c.checkSubmit(1, codeReceipt, submissions...)
	c.waitUntil("operator 3 holds the batch", func() bool { return c.countBatched(3, 1) == 5 })
	for operator := 1; operator <= 3; operator++ {
		c.getNode(operator).stop()
		c.startNode(operator)
		c.getNode(operator).runStep(func(m *intake.Machine) { m.StopAcks(1) })
	}
	c.elapsed.Store(int64(c.network.RoundDuration + time.Second))
	c.checkSubmit(1, codeReceipt, submissions...)
	if count := c.countBatched(1, 1); count != 5 {
		t.Errorf("the entry has batched %d submissions, expected 5", count)
	}
	c.checkSubmit(3, codeReceipt, submissions[2:]...)
	if n := c.getNode(3); n.CountSubmissions(1) != 5 || !n.IsPending(submissions[0].ID(c.network.ID)) {
		t.Errorf("operator 3 has %d IDs, expected 5 pending ones", n.CountSubmissions(1))
	}

	c.elapsed.Store(int64(c.network.RoundDuration * 3 / 2))
	c.checkSubmit(1, wire.CodeExpired, submissions...)
	c.getNode(1).runStep(func(m *intake.Machine) { m.Forget(2) })
	if c.getNode(1).IsPending(submissions[0].ID(c.network.ID)) {
		t.Error("a submission of label 1 is pending after round 2")
	}
}

func TestCorruptCopyNeitherBlocksNorBorrowsReceipt(t *testing.T) {
	c := newCluster(t, 3)
	for offset, code := range map[int]wire.Code{proofOffset: wire.CodeInvalidSubmission, signatureOffset: wire.CodeUnauthorized} {
		originals := c.network.GenerateSubmissions(1, 2)
		c.checkSubmit(1, code, flipBit(originals[0], offset))
		c.checkSubmit(1, codeReceipt, originals[0])
		c.checkSubmit(1, code, flipBit(originals[0], offset), flipBit(originals[0], offset+1))

		counts := c.submitAll(t.Context(), 1, []*protocol.Submission{flipBit(originals[1], offset), originals[1]})
		if !maps.Equal(counts, map[wire.Code]int{code: 1, codeReceipt: 1}) {
			t.Errorf("a corrupt copy and its original in one request: %v", counts)
		}
	}
	otherNetwork := testnet.New(3).GenerateSubmissions(1, 1)[0]
	otherNetwork.Authorize(c.network.ID, c.network.IssuerKey)
	c.checkSubmit(1, wire.CodeInvalidSubmission, otherNetwork)
	if count := c.countBatched(1, 1); count != 4 {
		t.Errorf("%d submissions are batched, expected 4", count)
	}
}

// The copy is first found in a batch whose parent no operator has.
func TestCopyInUnackableBatchIsRebatched(t *testing.T) {
	c := newCluster(t, 3)
	c.getNode(3).stop()
	submissions := c.network.GenerateSubmissions(1, 2)
	c.getNode(1).ReceiveFrame(3, encodeFrame(c.network.NewChildBatch(c.network.NewBatch(3, submissions[:1]), submissions[1:])))
	c.waitUntil("the batch is indexed", func() bool { return c.getNode(1).CountSubmissions(1) == 1 })
	c.checkSubmit(1, codeReceipt, submissions[1])
}

func TestRefusalsStoreNothing(t *testing.T) {
	const maxRoundSize = 4
	setElapsed := func(elapsed time.Duration) func(*cluster, *node) {
		return func(c *cluster, _ *node) { c.elapsed.Store(int64(elapsed)) }
	}
	fillLabel := func(c *cluster, label uint64, count int) {
		c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(label, count)...)
	}
	for name, test := range map[string]struct {
		label    uint64
		prepare  func(*cluster, *node)
		expected *wire.Problem
	}{
		"too early":     {2, setElapsed(4 * time.Second), wire.NewProblem(wire.CodeTooEarly, "intake for label 2 has not opened").WithRetryAfter(21 * time.Second)},
		"past midpoint": {1, setElapsed(45 * time.Second), wire.NewProblem(wire.CodeExpired, "intake for label 1 has closed")},
		"sealed": {1, func(_ *cluster, n *node) { n.runStep(func(m *intake.Machine) { m.StopAcks(2) }) },
			wire.NewProblem(wire.CodeExpired, "intake for label 1 has closed")},
		"recovering": {1, func(_ *cluster, n *node) { n.health.Store(&Health{IsRecovering: true}) }, problemRecovering},
		"no quorum":  {1, func(_ *cluster, n *node) { n.health.Store(&Health{}) }, problemNoQuorum},
		"stopping":   {1, func(_ *cluster, n *node) { n.Service.Close() }, problemStopping},
		"abstaining": {1, func(_ *cluster, n *node) {
			n.health.Store(&Health{HasQuorum: true, UnreadyReason: wire.UnreadyAbstaining})
		},
			wire.NewProblem(wire.CodeRecovering, "the operator is not ready: abstaining")},
		"overdue round": {8, setElapsed(211 * time.Second), problemBehind},
		"backlog": {3, func(c *cluster, n *node) {
			for label := uint64(1); label <= maxBacklogLabels; label++ {
				fillLabel(c, label, maxRoundSize)
				c.elapsed.Add(int64(c.network.RoundDuration))
				n.runStep(func(m *intake.Machine) { m.StopAcks(label) })
			}
		}, problemBehind},
		"round full": {1, func(c *cluster, _ *node) {
			submissions := c.network.GenerateSubmissions(1, maxRoundSize+1)
			c.submitAll(t.Context(), 1, submissions)
			c.checkSubmit(1, codeReceipt, submissions[:maxRoundSize]...)
			c.checkSubmit(1, wire.CodeRoundFull, submissions[maxRoundSize])
		}, wire.NewProblem(wire.CodeRoundFull, "label 1 has reached max_round_size 4").WithRetryAfter(backlogRetryDelay)},
		"disk promised to earlier receipts": {1, func(c *cluster, n *node) {
			n.freeBytes.Store(uint64(reservedDiskBytes + 2*estimateDiskBytesPerRow(3)))
			fillLabel(c, 1, 2)
		}, problemDiskFull},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, func(proposal *protocol.NetworkProposal) { proposal.MaxRoundSize = maxRoundSize })
			n := c.getNode(1)
			test.prepare(c, n)
			submissions := c.network.GenerateSubmissions(test.label, 1)
			if problem := n.Submit(t.Context(), encodeAll(submissions))[0].Problem; problem == nil || *problem != *test.expected {
				t.Errorf("refusal %#v, expected %#v", problem, test.expected)
			}
			if n.IsPending(submissions[0].ID(c.network.ID)) {
				t.Error("the refused submission was stored")
			}
		})
	}
}

func TestSmallLabelIsRefusedUntilItReachesMinimum(t *testing.T) {
	c := newCluster(t, 3, func(proposal *protocol.NetworkProposal) { proposal.MinRoundSize = 3 })
	submissions := c.network.GenerateSubmissions(1, 3)
	for _, result := range c.getNode(1).Submit(t.Context(), encodeAll(slices.Repeat(submissions[:2], 2))) {
		if expected := wire.NewAwaitingSubmissionsProblem(1, 2, 3); result.Problem == nil || *result.Problem != *expected {
			t.Fatalf("refusal %#v, expected %#v", result.Problem, expected)
		}
	}
	c.checkSubmit(2, codeReceipt, submissions[2])
	c.checkSubmit(3, codeReceipt, submissions...)
}

func TestSimultaneousEntriesStayWithinTwiceMaxRoundSize(t *testing.T) {
	const maxRoundSize = 200
	for _, minRoundSize := range []int{1, 100} {
		c := newCluster(t, 9, func(proposal *protocol.NetworkProposal) {
			proposal.MinRoundSize, proposal.MaxRoundSize = minRoundSize, maxRoundSize
		})
		submissions := c.network.GenerateSubmissions(1, 9*maxRoundSize)
		var clients sync.WaitGroup
		var receiptCount atomic.Int64
		for index := range 9 {
			clients.Go(func() {
				receiptCount.Add(int64(c.submitAll(t.Context(), 1+index, submissions[index*maxRoundSize:][:maxRoundSize])[codeReceipt]))
			})
		}
		clients.Wait()
		t.Logf("min_round_size %d: %d receipts", minRoundSize, receiptCount.Load())
		if count := receiptCount.Load(); count < maxRoundSize || count > 2*maxRoundSize {
			t.Errorf("%d receipts, expected %d to %d", count, maxRoundSize, 2*maxRoundSize)
		}
	}
}

func TestDiskReservationCoversTheMeasuredPeak(t *testing.T) {
	const peakBytesPerRow = 4230 // Nine operators and 5,000,000 rows, in journal/large-rounds.md.
	if reserved := protocol.SubmissionSize + estimateDiskBytesPerRow(9); reserved < peakBytesPerRow {
		t.Errorf("a stored submission and its reservation take %d bytes, expected at least %d", reserved, peakBytesPerRow)
	}
}

func TestDiskReservationCountsEachRowOnce(t *testing.T) {
	c := newCluster(t, 3)
	n, rowSize := c.getNode(1), uint64(estimateDiskBytesPerRow(3))
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(1, 10)...)
	c.elapsed.Store(int64(c.network.RoundDuration))
	n.runStep(func(m *intake.Machine) { m.StopAcks(1) })
	n.writtenBytes.Store(20 * rowSize)
	n.freeBytes.Store(reservedDiskBytes + 2*rowSize)
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(2, 2)...)
	c.checkSubmit(1, wire.CodeOverloaded, c.network.GenerateSubmissions(2, 1)...)

	// A late submission keeps its reservation when round 1 is published without it.
	n.freeBytes.Add(2 * rowSize)
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(1, 1)...)
	n.writtenBytes.Store(0)
	n.runStep(func(m *intake.Machine) { m.Forget(1) })
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(2, 1)...)
	c.checkSubmit(1, wire.CodeOverloaded, c.network.GenerateSubmissions(2, 1)...)
}

func TestEntryWaitsForItsBatchBudget(t *testing.T) {
	c := newCluster(t, 3)
	n := c.getNode(1)
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(1, 1)...)
	n.index.mutex.Lock()
	n.index.labels[1].ownBatchCount = n.window.Load().GetPacedBatchCount(1, c.getTime())
	n.index.mutex.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), 20*minBatchInterval)
	defer cancel()
	submissions := c.network.GenerateSubmissions(1, 1)
	if counts := c.submitAll(ctx, 1, submissions); counts[wire.CodeOverloaded] != 1 || n.CountSubmissions(1) != 1 {
		t.Errorf("beyond the budget: results %v and %d IDs", counts, n.CountSubmissions(1))
	}
	c.elapsed.Add(int64(time.Second))
	c.checkSubmit(1, codeReceipt, submissions...)
}

func TestWaitingRequestEndsWithQuorumLoss(t *testing.T) {
	c := newCluster(t, 3)
	c.getNode(2).stop()
	c.getNode(3).stop()
	submissions := c.network.GenerateSubmissions(1, 1)
	var client sync.WaitGroup
	client.Go(func() { c.checkSubmit(1, wire.CodeNoQuorum, submissions...) })
	c.waitUntil("the submission is batched", func() bool { return c.countBatched(1, 1) == 1 })
	c.getNode(1).health.Store(&Health{})
	client.Wait()

	c.startNode(2)
	c.getNode(1).health.Store(&Health{HasQuorum: true})
	c.checkSubmit(1, codeReceipt, submissions...)
	if count := c.countBatched(2, 1); count != 1 {
		t.Errorf("operator 2 holds %d submissions, expected 1", count)
	}
}

func TestInvalidPeerBatchIsNotStored(t *testing.T) {
	c := newCluster(t, 3)
	n := c.getNode(1)
	valid := c.network.GenerateSubmissions(1, 2)

	// A relay can produce these two, so they are no evidence against operator 2.
	otherBody, otherSigner := c.network.NewBatch(2, valid[:1]), c.network.NewBatch(2, valid)
	otherBody.Submissions = valid[1:]
	otherSigner.Signature = c.network.GetKeys(3).Sign(otherSigner.Header.Statement())
	n.ReceiveFrame(3, encodeFrame(otherBody))
	n.ReceiveFrame(3, encodeFrame(otherSigner))

	for _, batch := range []testnet.Batch{
		c.network.NewBatch(3, []*protocol.Submission{valid[0], flipBit(valid[1], proofOffset)}),
		c.network.CompleteBatch(protocol.BatchHeader{Label: 2, Source: 3}, valid),
	} {
		n.ReceiveFrame(3, encodeFrame(batch))
		if evidence := <-n.evidence; evidence.Batches[0] != batch.SignedBatchHeader || evidence.VerifyRecords(c.network) != nil {
			t.Errorf("evidence %+v", evidence)
		}
	}
	if count := c.countBatched(1, 1) + c.countBatched(1, 2); count != 0 {
		t.Errorf("%d submissions were stored", count)
	}
}

func TestFloodDoesNotStarveValidSubmissions(t *testing.T) {
	c := newCluster(t, 3)
	accepted := c.network.GenerateSubmissions(1, 32)
	c.checkSubmit(1, codeReceipt, accepted...)
	ctx, cancel := context.WithCancel(t.Context())
	var flooders sync.WaitGroup
	for flooder := range 4 {
		flooders.Go(func() {
			for attempt := 1; ctx.Err() == nil; attempt++ {
				flood := encodeAll(accepted)
				for _, encoded := range flood {
					encoded[proofOffset+flooder] ^= byte(flooder * attempt) // Flooder 0 sends exact copies.
				}
				c.getNode(1).Submit(ctx, flood)
			}
		})
	}
	for _, submission := range c.network.GenerateSubmissions(1, 5) {
		c.checkSubmit(1, codeReceipt, submission)
	}
	cancel()
	flooders.Wait()
	if count := c.countBatched(1, 1); count != 37 {
		t.Errorf("%d submissions are batched, expected 37", count)
	}
}

func TestFairQueueBoundsAndBypassesFlooder(t *testing.T) {
	const sharedLimit, floodWeight = 8192, 1024
	queue := newFairQueue[string, int]()
	floodCount := 0
	for queue.pushItem("flooder", floodCount, floodWeight, sharedLimit) {
		floodCount++
	}
	if floodCount != sharedLimit/floodWeight {
		t.Fatalf("the flooder queued %d items", floodCount)
	}
	for pass := range floodCount {
		if !queue.pushItem("wallet", -1, 1, sharedLimit) || !queue.pushItem("wallet", -2, 1, sharedLimit) {
			t.Fatal("the flooder's backlog caused a refusal of another key")
		}
		if items := queue.waitForItems(t.Context(), floodWeight); !slices.Equal(items, []int{-1, -2, pass}) {
			t.Fatalf("pass %d returned %v", pass, items)
		}
	}
	if len(queue.queues) != 0 {
		t.Errorf("%d empty queues remain", len(queue.queues))
	}
}

func FuzzUntrustedBytes(f *testing.F) {
	c := newCluster(f, 3)
	corrupt := flipBit(c.network.GenerateSubmissions(1, 1)[0], signatureOffset)
	clear(corrupt[protocol.SubmissionSize-64:])
	f.Add([]byte{})
	f.Add(corrupt[:])
	f.Add(encodeFrame(c.network.NewBatch(2, []*protocol.Submission{corrupt})))
	n := c.getNode(1)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		n.ReceiveFrame(2, encoded)
		if result := n.Submit(t.Context(), [][]byte{encoded})[0]; result.Problem == nil || n.CountSubmissions(1) != 0 {
			t.Error("bytes without an issuer signature were accepted")
		}
	})
}
