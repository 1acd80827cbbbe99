package intake

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func TestReceiptTakesThreeMessageDelaysAndNoFetch(t *testing.T) {
	c := newCluster(t)
	lane := NewLane(1, 3, 1)
	var tip roundrecord.Tip
	for range 100 {
		tip = c.submitBatch(lane, 10)
		c.runFor(4 * stepDuration) // The batch, its announcements, the acks, and the job.
		c.checkReceipt(3, tip, true)
	}
	c.checkTips(9, 1, tip)
	if c.fetchRequestCount != 0 || c.nodes[9].GetSubmissionCount(1) != 1000 {
		t.Errorf("%d fetch requests and %d submissions", c.fetchRequestCount, c.nodes[9].GetSubmissionCount(1))
	}
}

func TestReceiptNeedsQuorumOfValidAcks(t *testing.T) {
	c := newCluster(t)
	c.isolateNodes(5, 6, 7, 8, 9)
	tip := c.submitBatch(NewLane(1, 1, 1), 1)
	c.runFor(time.Second)
	c.nodes[1].HandleMessage(2, Ack{tip, c.network.GetKeys(2).Sign(tip.AckStatement()), firstNonce, AnyTarget})
	c.nodes[1].HandleMessage(5, Ack{tip, c.network.GetKeys(2).Sign(tip.AckStatement()), firstNonce, AnyTarget})
	c.nodes[1].HandleMessage(5, Ack{tip, c.network.GetKeys(5).Sign(roundrecord.Tip{Label: 2, Hash: tip.Hash}.AckStatement()), firstNonce, AnyTarget})
	c.runFor(time.Second)
	c.checkReceipt(1, tip, false)

	c.isolateNodes(6, 7, 8, 9)
	c.runFor(time.Second)
	c.checkReceipt(1, tip, true)
}

// Operators 2 to 5 ack and lose their disks. Their acks must not complete a receipt
// once they could have sealed without the batch.
func TestForgottenAcksCannotCompleteReceipt(t *testing.T) {
	for name, waitForTimeout := range map[string]func(*cluster, roundrecord.Tip){
		"paused entry": func(c *cluster, _ roundrecord.Tip) { c.nodes[1].env.Monotonic += AckTimeout },
		"retrying client": func(c *cluster, tip roundrecord.Tip) {
			for attempt := range uint64(AckTimeout/time.Second + 1) {
				c.nodes[1].HandleResult(ReceiptRequested{tip, 1 + attempt})
				c.runFor(time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.isolateNodes(5, 6, 7, 8, 9)
			tip := c.submitBatch(NewLane(1, 1, 1), 1)
			c.runFor(3 * stepDuration)
			c.isolateNodes(1)
			waitForTimeout(c, tip)
			for operator := 2; operator <= 5; operator++ {
				c.nodes[1].HandleMessage(operator, Ack{tip, c.network.GetKeys(operator).Sign(tip.AckStatement()), firstNonce, AnyTarget})
			}
			c.runFor(stepDuration)
			c.checkReceipt(1, tip, false)

			c.healNetwork()
			c.nodes[1].HandleResult(ReceiptRequested{tip, 100})
			c.runFor(2 * time.Second)
			c.checkReceipt(1, tip, true)
		})
	}
}

func TestAckWindow(t *testing.T) {
	for elapsed, isOpen := range map[time.Duration]bool{
		24 * time.Second: false, 25 * time.Second: true, 74 * time.Second: true, 75 * time.Second: false,
	} {
		c := newCluster(t)
		c.setClock(elapsed)
		tip := c.submitBatch(NewLane(2, 1, 1), 1)
		c.runFor(500 * time.Millisecond)
		c.checkReceipt(1, tip, isOpen)
	}
}

func TestNoAckAfterSeal(t *testing.T) {
	c := newCluster(t)
	lane := NewLane(1, 1, 1)
	for round, isAcked := range []bool{true, true, false} {
		for operator := 5; operator <= testOperatorCount; operator++ {
			c.nodes[operator].StopAcks(uint64(round))
			c.runFor(stepDuration)
			c.restartNode(operator)
		}
		tip := c.submitBatch(lane, 1)
		c.runFor(time.Second)
		c.checkReceipt(1, tip, isAcked)
	}
}

func TestFinalRoundEndsAcks(t *testing.T) {
	const finalRound = 5
	c := newCluster(t)
	decision := c.network.NewDecision(1, nil, c.network.ApproveAmendment(protocol.Amendment{FinalRound: finalRound}))
	for _, n := range c.nodes[1:] {
		n.env.Configuration = roundrecord.AdoptDecision(n.env.Configuration, decision)
	}
	c.setClock(finalRound * testRoundDuration)
	lane := NewLane(finalRound, 1, 1)
	beforeSeal, afterFinal := c.submitBatch(lane, 1), c.submitBatch(NewLane(finalRound+1, 1, 1), 1)
	c.runFor(time.Second)
	for _, n := range c.nodes[5:] {
		n.StopAcks(finalRound)
	}
	afterSeal := c.submitBatch(lane, 1)
	c.runFor(time.Second)
	c.checkReceipt(1, beforeSeal, true)
	c.checkReceipt(1, afterFinal, false)
	c.checkReceipt(1, afterSeal, false)
}

func TestAnyHolderIssuesReceiptAfterRestart(t *testing.T) {
	c := newCluster(t)
	lane := NewLane(1, 1, 1)
	first := c.submitBatch(lane, 1)
	second := c.submitBatch(lane, 1)
	c.runFor(time.Second)
	for operator := 1; operator <= testOperatorCount; operator++ {
		c.restartNode(operator)
		c.checkTips(operator, 1, second)
	}
	c.isolateNodes(1, 2, 3, 4)
	c.nodes[7].HandleResult(ReceiptRequested{Tip: first})
	c.runFor(3 * stepDuration)
	c.checkReceipt(7, first, true)
}

func TestLostBatchIsFetchedWithoutGossip(t *testing.T) {
	c := newCluster(t)
	lane := NewLane(1, 1, 1)
	c.isolateNodes(1)
	c.submitBatch(lane, 1)
	c.runFor(stepDuration)
	c.healNetwork()
	tip := c.submitBatch(lane, 1)
	c.runFor(6 * stepDuration)
	c.checkReceipt(1, tip, true)
}

func TestLongLaneIsFetchedInRanges(t *testing.T) {
	const batchCount, batchSize = 300, 100
	c := newCluster(t)
	lane := NewLane(1, 1, 1)
	var tip roundrecord.Tip
	for range batchCount {
		tip = c.pushBatch(c.signBatch(lane, batchSize), 2, 3, 4)
	}
	c.isolateNodes(1, 5, 6, 7, 8)
	c.runFor(300 * time.Millisecond)
	c.checkTips(9, 1, tip)
	if expected := batchCount*(batchSize+batchWeight)/rangeWeight + 1; c.fetchRequestCount != expected {
		t.Errorf("%d fetch requests, expected %d", c.fetchRequestCount, expected)
	}
}

func TestWithholdingPeersDoNotPreventFetch(t *testing.T) {
	for _, isCertified := range []bool{false, true} {
		c := newCluster(t)
		tips := []roundrecord.Tip{c.pushBatch(c.signBatch(NewLane(1, 2, 1), 1), 6)}
		c.isDropped = func(_, _ int, content any) bool {
			_, isGossip := content.(TipGossip)
			return isGossip
		}
		for holder := 2; holder <= 5; holder++ {
			c.nodes[1].Fetch(holder, tips)
		}
		if isCertified {
			c.nodes[1].FetchCertified(tips)
		} else {
			c.nodes[1].Fetch(6, tips)
		}
		c.runFor(5 * fetchTimeout)
		if !c.nodes[1].AreHeld(tips) || len(c.nodes[1].labels[1].fetches) != 0 {
			t.Errorf("certified %t: the fetch has not finished", isCertified)
		}
	}
}

func TestMislinkedBatchIsNeverHeld(t *testing.T) {
	c := newCluster(t)
	lane := NewLane(1, 1, 1)
	parent := c.pushBatch(c.signBatch(lane, 1), 3)
	otherSource, skippedSequence := *lane, *lane
	otherSource.next.Source = 2
	skippedSequence.next.Sequence++
	for _, mislinked := range []*Lane{&otherSource, &skippedSequence} {
		tip := c.pushBatch(c.signBatch(mislinked, 1), 3)
		c.runFor(time.Second)
		if c.nodes[3].findHeld(roundrecord.Tip{Label: 1, Hash: tip.Hash}) != nil {
			t.Error("a mislinked batch is held")
		}
	}
	c.checkTips(3, 1, parent)
}

// The source fills the quota of each operator with another branch. Every branch
// that one operator acks must still reach every seal.
func TestForkedLaneReachesEverySeal(t *testing.T) {
	c := newCluster(t)
	c.isolateNodes(1)
	var tips []roundrecord.Tip
	for operator := 2; operator <= testOperatorCount; operator++ {
		branch := NewLane(1, 1, 1)
		var tip roundrecord.Tip
		for range 10 {
			tip = c.pushBatch(c.signBatch(branch, testMaxRoundSize/10), operator)
		}
		tips = append(tips, tip)
	}
	c.runFor(2 * time.Second)
	for operator := 2; operator <= testOperatorCount; operator++ {
		evidence := c.nodes[operator].evidence
		if len(evidence) != 1 || evidence[0].Operator != 1 || evidence[0].VerifyRecords(c.network) != nil {
			t.Fatalf("operator %d has evidence %+v", operator, evidence)
		}
		c.restartNode(operator)
		c.checkTips(operator, 1, tips...)
	}
}

func TestFloodingSourceIsRefusedAlone(t *testing.T) {
	for name, test := range map[string]struct{ batchSize, expectedCount int }{
		"submissions": {testMaxRoundSize / 10, testMaxRoundSize},
		"tips":        {1, maxTipsPerSource},
	} {
		c := newCluster(t)
		var flood roundrecord.Tip
		for laneID := range uint64(2 * maxTipsPerSource) {
			flood = c.pushBatch(c.signBatch(NewLane(1, 1, laneID), test.batchSize), 2, 3, 4, 5, 6, 7, 8, 9)
		}
		c.nodes[2].HandleResult(ReceiptRequested{Tip: flood})
		honest := c.submitBatch(NewLane(1, 2, 1), 1)
		c.runFor(2 * time.Second)
		c.checkReceipt(2, flood, false)
		c.checkReceipt(2, honest, true)
		if count := c.nodes[5].GetSubmissionCount(1); count != test.expectedCount+1 {
			t.Errorf("%s: %d submissions in the seal, expected %d", name, count, test.expectedCount+1)
		}
	}
}

func TestQuotaNeverBlocksCertifiedValue(t *testing.T) {
	const batchCount = 10*(5+2) + 1 // One more than the source's two accounts and one peer's hold.
	c := newCluster(t)
	lane := NewLane(1, 1, 1)
	var batches []roundrecord.SignedBatchHeader
	for range batchCount {
		batches = append(batches, c.signBatch(lane, testMaxRoundSize/10))
	}
	tips := []roundrecord.Tip{roundrecord.NewTip(batches[batchCount-1].Header), roundrecord.NewTip(batches[3].Header)}
	pushAll := func() {
		for _, signed := range slices.Backward(batches) {
			c.pushBatch(signed, 2)
		}
	}
	c.nodes[2].startAgreement(1)
	c.nodes[2].Fetch(3, tips)
	pushAll()
	if c.nodes[2].AreHeld(tips) {
		t.Fatal("one peer exceeded its storage quota")
	}
	c.nodes[2].FetchCertified(tips)
	pushAll()
	if job := c.nodes[2].NewBuildInputSet(1, protocol.Hash{}, protocol.Hash{}, tips); len(job.Batches) != batchCount {
		t.Errorf("%d batches, expected %d", len(job.Batches), batchCount)
	}
}

func TestAuditListsPromisesFromBeforeRestart(t *testing.T) {
	c := newCluster(t)
	acked := c.submitBatch(NewLane(1, 1, 1), 1)
	c.runFor(time.Second)
	c.setClock(2 * testRoundDuration)
	c.submitBatch(NewLane(1, 1, 2), 1) // Too late for an ack.
	c.runFor(time.Second)
	c.restartAll()
	for operator, expectedAckCount := range map[int]int{1: c.network.Quorum(), 2: 0} {
		n := c.nodes[operator]
		for round := range uint64(4) {
			n.Forget(round)
		}
		jobs := n.env.TakeEffects().Jobs
		audit := jobs[0].(AuditLabel)
		if acks, isListed := audit.Acks[acked.Hash]; len(jobs) != 1 || len(audit.Acks) != 1 || !isListed || len(acks) != expectedAckCount {
			t.Errorf("operator %d started the jobs %+v", operator, jobs)
		}
	}
}

func TestForgetDeletesOldLabels(t *testing.T) {
	c := newCluster(t)
	old := c.signBatch(NewLane(1, 2, 1), 1)
	c.pushBatch(old, 1)
	retained := c.pushBatch(c.signBatch(NewLane(2, 2, 1), 1), 1)
	c.nodes[1].Forget(3)
	c.runFor(stepDuration)
	c.restartNode(1)
	c.pushBatch(old, 1)
	c.pushBatch(c.signBatch(NewLane(11, 2, 1), 1), 1) // Beyond ConfiguredLabel.
	c.runFor(stepDuration)
	c.checkTips(1, 2, retained)
	if len(c.nodes[1].disk) != 4 || len(c.nodes[1].labels) != 1 {
		t.Errorf("%d records and %d labels remain, expected 4 and 1", len(c.nodes[1].disk), len(c.nodes[1].labels))
	}
}

// With loss, restarts and seals at random times, fewer than a quorum of the seals
// of round 2 omit any batch of label 1 that has a receipt.
func TestEveryQuorumOfSealsCoversEveryReceipt(t *testing.T) {
	receiptCount := 0
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t)
		c.isDropped = func(int, int, any) bool { return random.IntN(4) == 0 }
		lanes := map[int]*Lane{}
		hasSealed := map[int]bool{}
		sealCounts := map[roundrecord.Tip]int{}
		hasReceipt := map[roundrecord.Tip]bool{}
		for step := 0; len(hasSealed) < testOperatorCount; step++ {
			operator := 1 + random.IntN(testOperatorCount)
			n := c.nodes[operator]
			switch action := random.IntN(40); {
			case action == 0:
				c.restartNode(operator)
				delete(lanes, operator)
			case action < 3 && !hasSealed[operator]:
				hasSealed[operator] = true
				for _, header := range n.NewBuildInputSet(2, protocol.Hash{}, protocol.Hash{}, n.SealClosingTips(2, n.Close(2), true)).Batches {
					sealCounts[roundrecord.NewTip(header)]++
				}
			case action < 12:
				if lanes[operator] == nil {
					lanes[operator] = NewLane(1, operator, uint64(step))
				}
				c.submitBatch(lanes[operator], 1)
			}
			c.runFor(stepDuration)
			for _, n := range c.nodes[1:] {
				for tip := range n.receipts {
					hasReceipt[tip] = true
				}
			}
		}
		for tip := range hasReceipt {
			if testOperatorCount-sealCounts[tip] >= c.network.Quorum() {
				t.Fatalf("seed %d: a batch with a receipt is in only %d seals", seed, sealCounts[tip])
			}
		}
		receiptCount += len(hasReceipt)
	}
	if receiptCount < 100 {
		t.Errorf("only %d receipts were checked", receiptCount)
	}
}

func FuzzHandleMessage(f *testing.F) {
	signed := newCluster(f).signBatch(NewLane(1, 2, 1), 1)
	tips := []roundrecord.Tip{roundrecord.NewTip(signed.Header), {}, {Label: 2}, {Label: 1<<64 - 1}}
	f.Add(machine.Encode(TipGossip{Tips: tips}))
	f.Add(machine.Encode(AckRequest{[]CollectionID{{tips[0], 1}}}))
	f.Add(machine.Encode(Ack{tips[0], protocol.Signature{Operator: 3}, 1, 1}))
	f.Add(machine.Encode(FetchRequest{Tip: tips[0], Stored: []protocol.Hash{{1}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		c := newCluster(t)
		c.isolateNodes(1)
		c.nodes[1].HandleResult(ReceiptRequested{Tip: c.pushBatch(signed, 1)})
		handleEncoded[Ack](c.nodes[1], encoded)
		handleEncoded[AckRequest](c.nodes[1], encoded)
		handleEncoded[TipGossip](c.nodes[1], encoded)
		handleEncoded[HeldTips](c.nodes[1], encoded)
		handleEncoded[FetchRequest](c.nodes[1], encoded)
		c.runFor(2 * fetchDelay)
		c.checkTips(1, 1, tips[0])
		c.checkReceipt(1, tips[0], false)
	})
}

func handleEncoded[Message machine.Message](n *node, encoded []byte) {
	var message Message
	if machine.Decode(encoded, &message) == nil {
		for sender := 2; sender <= testOperatorCount; sender++ {
			n.HandleMessage(sender, message)
		}
	}
}
