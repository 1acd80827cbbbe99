package admission

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/internal/service/inputrows"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// openFilter is a Filter that refuses nothing.
type openFilter struct{ *Service }

func (openFilter) PassesAll() bool { return true }

// testPool is one layout of operator 1, in this process.
type testPool struct {
	coordinator *pool.Layout
	workers     []*Worker
	end         func()
}

func (c *cluster) openDisks(count int) (disks []*batchstore.Disk) {
	for range count {
		disk := cryptotest.Must(batchstore.OpenDisk(c.t.TempDir(), func(err error) { c.t.Error(err) }))
		c.t.Cleanup(func() { c.requireNoError(disk.Close()) })
		disks = append(disks, disk)
	}
	return disks
}

func (c *cluster) startPool(disks ...*batchstore.Disk) *testPool {
	ctx, cancel := context.WithCancel(c.t.Context())
	coordinator, layouts := pool.NewLocalLayouts(ctx, slices.Repeat([]pool.Endpoint{{Address: "worker:1", Weight: 1}}, len(disks))...)
	p := &testPool{coordinator: coordinator}
	var caches []*inputrows.Worker
	for index, layout := range layouts {
		caches = append(caches, inputrows.StartWorker(layout))
		p.workers = append(p.workers, StartWorker(layout, WorkerConfig{
			Network: c.network.Network, Disk: disks[index], Distributor: caches[index].Distributor, Logger: slog.Default(),
			GetClientKey: func(context.Context) string { return "" }, IsLinkCongested: func() bool { return false },
			SendReply: func(_ context.Context, peer int, frame []byte) {
				c.workerReplyCount.Add(1)
				c.getNode(peer).ReceiveUnorderedFrame(1, frame)
			},
			Broadcast: func(frame []byte) {
				for peer := 2; peer < len(c.nodes); peer++ {
					go c.getNode(peer).ReceiveUnorderedFrame(1, frame)
				}
			},
		}))
	}
	p.end = sync.OnceFunc(func() {
		cancel()
		coordinator.Mux.WaitForHandlers()
		for index := range p.workers {
			caches[index].Close()
			p.workers[index].Close()
		}
	})
	c.t.Cleanup(p.end)
	c.getNode(1).SetLayout(coordinator)
	for _, worker := range p.workers {
		<-worker.hasWindow.Done()
	}
	return p
}

// submitToWorker verifies every receipt, and returns the results by code and the receipts' batches.
func (c *cluster) submitToWorker(worker *Worker, submissions ...*protocol.Submission) (counts map[wire.Code]int, tips []roundrecord.Tip) {
	results := worker.Submit(c.t.Context(), encodeAll(submissions))
	for _, result := range results {
		if result.Receipt != nil {
			tips = append(tips, roundrecord.NewTip(result.Receipt.Batch))
		}
	}
	return c.countResults(submissions, results), slices.Compact(tips)
}

// storeOnWorker returns a batch of operator 2 that worker has verified, and its coordinator has stored.
func (c *cluster) storeOnWorker(worker *Worker) testnet.Batch {
	batch := c.network.NewBatch(2, c.network.GenerateSubmissions(1, 3))
	if c.getNode(3).ReceiveFrame(2, encodeFrame(batch)); !worker.ReceiveFrame(2, encodeFrame(batch)) {
		c.t.Fatal("the worker has not taken the batch")
	}
	c.waitUntil("the batch is stored", func() bool { return c.getNode(1).IsPending(batch.IDs[0]) })
	return batch
}

func (c *cluster) requireBody(batch testnet.Batch) {
	c.t.Helper()
	bodies := c.getNode(1).config.Bodies
	c.waitUntil("the operator has all bodies", bodies.HasAllBodies)
	body, err := bodies.ReadBody(c.t.Context(), roundrecord.NewTip(batch.Header))
	if err != nil || !slices.Equal(body, roundrecord.JoinSubmissions(batch.Submissions)) {
		c.t.Fatalf("the body is wrong: %v", err)
	}
}

func TestWorkersGiveReceiptsAndAddNoCopy(t *testing.T) {
	c := newCluster(t, 3)
	p, submissions := c.startPool(c.openDisks(3)...), c.network.GenerateSubmissions(1, 20)
	corrupt := flipBit(submissions[0], signatureOffset)
	counts, tips := c.submitToWorker(p.workers[0], slices.Concat([]*protocol.Submission{corrupt}, submissions[:10], submissions[:2])...)
	if counts[codeReceipt] != 12 || counts[wire.CodeUnauthorized] != 1 {
		t.Errorf("results %v, expected 12 receipts and one refusal", counts)
	}
	if _, err := intake.ReadBody(c.getNode(1).Store, tips[0]); err == nil {
		t.Error("the coordinator has stored the body")
	}
	if counts, _ := c.submitToWorker(p.workers[1], append(submissions, corrupt)...); counts[codeReceipt] != 20 || counts[wire.CodeUnauthorized] != 1 {
		t.Errorf("results %v with copies, expected 20 receipts and one refusal", counts)
	}
	c.checkSubmit(1, codeReceipt, submissions...)
	c.checkSubmit(2, codeReceipt, submissions...)
	if count := c.countBatched(1, 1); count != len(submissions) {
		t.Errorf("%d submissions are batched, expected %d", count, len(submissions))
	}
	if counts, _ := c.submitToWorker(p.workers[2], c.network.GenerateSubmissions(5, 1)...); counts[wire.CodeTooEarly] != 1 {
		t.Errorf("results %v for a later label", counts)
	}
	p.end()
	if counts, _ := c.submitToWorker(p.workers[0], c.network.GenerateSubmissions(1, 1)...); counts[wire.CodeRecovering] != 1 {
		t.Errorf("results %v after the layout", counts)
	}
}

func TestOnlyTheWorkerVerifiesACopy(t *testing.T) {
	c := newCluster(t, 3)
	c.getNode(1).health.Store(&Health{HasQuorum: true, MaxRowCount: 10}) // A copy needs no capacity.
	p, submissions := c.startPool(c.openDisks(2)...), c.network.GenerateSubmissions(1, 10)
	c.submitToWorker(p.workers[0], submissions...)
	requests := make(chan forwardedRequest, 1)
	forwardMethod.Handle(p.coordinator.Mux, func(ctx context.Context, request forwardedRequest) ([]wire.SubmitResult, error) {
		requests <- request
		return c.getNode(1).submitForwarded(ctx, request)
	})
	corrupt := flipBit(submissions[0], signatureOffset)
	if counts, _ := c.submitToWorker(p.workers[1], append(submissions, corrupt)...); counts[codeReceipt] != 10 || counts[wire.CodeUnauthorized] != 1 {
		t.Errorf("results %v, expected 10 receipts and one refusal", counts)
	}
	request := <-requests
	if len(request.Submissions) != 10 || !request.Forwarding.IsVerified {
		t.Errorf("%d submissions are forwarded with %+v, expected the 10 valid ones as verified", len(request.Submissions), request.Forwarding)
	}
	// Only a coordinator that verifies can refuse the corrupt copy.
	for _, isVerified := range []bool{true, false} {
		request.Submissions, request.Forwarding.IsVerified = [][]byte{corrupt[:]}, isVerified
		if result := cryptotest.Must(c.getNode(1).submitForwarded(t.Context(), request))[0]; (result.Receipt != nil) != isVerified {
			t.Errorf("problem %v with IsVerified %t", result.Problem, isVerified)
		}
	}
}

// A lookup that took its failure for "new" would batch the copy again.
func TestFailedLookupBatchesNothing(t *testing.T) {
	c := newCluster(t, 3)
	p, submissions := c.startPool(c.openDisks(2)...), c.network.GenerateSubmissions(1, 2)
	c.submitToWorker(p.workers[0], submissions[0])
	screenMethod.Handle(p.coordinator.Mux, func(context.Context, screenRequest) (screening, error) {
		room := labelRoom{labelScreening: labelScreening{Capacity: 2}, Quota: 2, TransitCapacity: 2}
		return screening{Labels: map[uint64]labelRoom{1: room}}, context.DeadlineExceeded
	})
	counts, _ := c.submitToWorker(p.workers[1], submissions...)
	if ownCount, _ := c.getNode(1).index.countOwn(1); counts[wire.CodeRecovering] != 2 || ownCount != 1 {
		t.Errorf("results %v with %d batched submissions, expected two refusals and one", counts, ownCount)
	}
}

func TestConcurrentWorkersStayWithinTheCapacity(t *testing.T) {
	const capacity = 50
	c := newCluster(t, 3)
	c.getNode(1).health.Store(&Health{HasQuorum: true, MaxRowCount: capacity})
	p := c.startPool(c.openDisks(3)...)
	submissions := c.network.GenerateSubmissions(1, 120)
	counts := cryptotest.Must(pool.RunTasks(t.Context(), len(p.workers), func(_ context.Context, index int) (map[wire.Code]int, error) {
		counts, _ := c.submitToWorker(p.workers[index], submissions[40*index:][:40]...)
		return counts, nil
	}))
	if count := counts[0][codeReceipt] + counts[1][codeReceipt] + counts[2][codeReceipt]; count != capacity || c.countBatched(1, 1) != capacity {
		t.Errorf("results %v, expected %d receipts and no other submission in a batch", counts, capacity)
	}
}

func TestWorkerReportsTheMinimumSize(t *testing.T) {
	c := newCluster(t, 3, func(proposal *protocol.NetworkProposal) { proposal.MinRoundSize = 5 })
	results := c.startPool(c.openDisks(2)...).workers[0].Submit(t.Context(), encodeAll(c.network.GenerateSubmissions(1, 2)))
	if problem := results[0].Problem; problem == nil || problem.Reason != wire.ReasonAwaitingSubmissions || problem.SubmissionCount != 2 {
		t.Errorf("the refusal is %+v, expected one that awaits submissions", problem)
	}
}

func TestWorkerStoresOnlyValidBatchesWithinTheQuota(t *testing.T) {
	const maxRoundSize = 20
	c := newCluster(t, 3, func(proposal *protocol.NetworkProposal) { proposal.MaxRoundSize = maxRoundSize })
	worker, submissions := c.startPool(c.openDisks(4)...).workers[0], c.network.GenerateSubmissions(1, 2)
	corrupt := flipBit(submissions[0], proofOffset)
	invalid := c.network.NewBatch(3, []*protocol.Submission{corrupt})
	worker.ReceiveFrame(3, encodeFrame(invalid))
	if <-c.getNode(1).evidence; c.getNode(1).IsPending(invalid.IDs[0]) {
		t.Error("the invalid batch is stored")
	}
	// Peer 3 relays batches of source 2, and cannot use up the quota of that source. Its invalid batch counts too.
	for _, test := range []struct{ sender, expectedCount int }{{3, maxRoundSize/2 - 1}, {2, maxRoundSize / 2}} {
		batch, takenCount := c.network.NewBatch(2, submissions[1:]), 0
		for ; worker.ReceiveFrame(test.sender, encodeFrame(batch)) && takenCount <= maxRoundSize; takenCount++ {
			batch = c.network.NewChildBatch(batch, submissions[1:])
		}
		if takenCount != test.expectedCount {
			t.Errorf("%+v: one of four workers has taken %d submissions", test, takenCount)
		}
	}
}

func TestHolderAnswersAFetchUnlessItNeedsTheOrder(t *testing.T) {
	for allowsAnyOrder, expectedCount := range map[bool]int64{true: 1, false: 0} {
		c := newCluster(t, 3)
		worker, batch := c.startPool(c.openDisks(2)...).workers[0], c.network.NewBatch(2, c.network.GenerateSubmissions(1, 3))
		c.getNode(2).stop()
		c.dropsMessages.Store(true)
		worker.ReceiveFrame(2, encodeFrame(batch))
		c.waitUntil("the batch is stored", func() bool { return c.getNode(1).IsPending(batch.IDs[0]) })
		request := intake.FetchRequest{Tip: roundrecord.NewTip(batch.Header), AllowsAnyOrder: allowsAnyOrder}
		c.getNode(1).runStep(func(m *intake.Machine) { m.HandleMessage(3, request) })
		c.waitUntil("the peer has the batch", func() bool { return c.getNode(3).IsPending(batch.IDs[0]) })
		if count := c.workerReplyCount.Load(); count != expectedCount {
			t.Errorf("allowsAnyOrder %t: workers sent %d replies, expected %d", allowsAnyOrder, count, expectedCount)
		}
	}
}

// Each layout gives the batch a second holder, so it outlives both of its first ones and a restart of the coordinator.
func TestBodySurvivesTheLossOfOneWorkerAtATime(t *testing.T) {
	c := newCluster(t, 3)
	disks := c.openDisks(4)
	p := c.startPool(disks...)
	batch := c.storeOnWorker(p.workers[0])
	c.getNode(2).stop()
	c.getNode(3).stop()
	for lostCount := 1; lostCount < len(disks); lostCount++ {
		if p.end(); c.getNode(1).config.Bodies.HasAllBodies() {
			t.Fatal("the operator has all bodies without a layout")
		}
		if lostCount == 2 {
			c.getNode(1).stop()
			if c.startNode(1); c.getNode(1).config.Bodies.HasAllBodies() {
				t.Fatal("the operator has all bodies before its workers have connected")
			}
		}
		p = c.startPool(disks[lostCount:]...)
		c.requireBody(batch)
		// RepairLayout returns once the copies exist.
		c.requireNoError(c.getNode(1).config.Bodies.RepairLayout(t.Context(), p.coordinator))
	}
}

func TestLostBodyIsFetchedFromAPeer(t *testing.T) {
	c := newCluster(t, 3)
	p := c.startPool(c.openDisks(2)...)
	batch, bodies := c.storeOnWorker(p.workers[0]), c.getNode(1).config.Bodies
	tip := roundrecord.NewTip(batch.Header)
	c.waitUntil("a peer has the batch", func() bool { return c.getNode(3).IsPending(batch.IDs[0]) })
	c.getNode(2).stop()
	c.getNode(3).stop()
	p.end()
	c.startPool(c.openDisks(2)...)
	c.waitUntil("the body is known to be missing", func() bool { return bodies.IsMissing(tip) })

	wrong := batch
	wrong.Submissions = c.network.GenerateSubmissions(1, len(batch.Submissions))
	c.getNode(1).ReceiveFrame(2, encodeFrame(wrong))
	if c.getNode(1).config.WaitForSync(); bodies.HasAllBodies() {
		t.Fatal("the operator has all bodies, although both holders are empty")
	}
	c.startNode(3)
	c.requireBody(batch)
	c.getNode(1).stop()
	c.startNode(1)
	c.requireBody(batch)
}

func TestLostBodyStopsCountingWithItsLabel(t *testing.T) {
	c := newCluster(t, 3)
	p := c.startPool(c.openDisks(1)...)
	c.storeOnWorker(p.workers[0])
	p.end()
	// Round 2 can take the late submissions of label 1.
	for round, hasAllBodies := range []bool{false, false, true} {
		if c.getNode(1).runStep(func(m *intake.Machine) { m.Forget(uint64(round)) }); c.getNode(1).config.Bodies.HasAllBodies() != hasAllBodies {
			t.Errorf("HasAllBodies is %t after round %d", !hasAllBodies, round)
		}
	}
}

func TestLastWorkerHandsOverItsBodies(t *testing.T) {
	c := newCluster(t, 3)
	disk := c.openDisks(1)[0]
	p := c.startPool(disk)
	batch := c.storeOnWorker(p.workers[0])
	c.getNode(2).stop()
	c.getNode(3).stop()
	p.end()
	singleProcess, _ := pool.NewLocalLayouts(t.Context(), pool.Endpoint{Weight: 1})
	c.getNode(1).SetLayout(singleProcess)
	session := pool.NewMux(t.Context())
	disk.ServeReads(session)
	c.requireNoError(c.getNode(1).HandOver(t.Context(), session))
	if _, err := intake.ReadBody(c.getNode(1).Store, roundrecord.NewTip(batch.Header)); err != nil {
		t.Errorf("the handover has ended before the coordinator stored the body: %v", err)
	}
	c.requireBody(batch)
}

// A malicious source gives equal bodies to both workers, in batches whose counts add up to the minimum.
func TestCopiesOnSeveralWorkersAreNoCoverAndShareTheirBody(t *testing.T) {
	c := newCluster(t, 3, func(proposal *protocol.NetworkProposal) { proposal.MinRoundSize = 5 })
	disks, submissions := c.openDisks(2), c.network.GenerateSubmissions(1, 3)
	p, batches := c.startPool(disks...), []testnet.Batch{c.network.NewBatch(2, submissions[:2])}
	for range 2 {
		batches = append(batches, c.network.NewChildBatch(batches[len(batches)-1], submissions[:2]))
	}
	for index, batch := range batches {
		if !p.workers[index%2].ReceiveFrame(2, encodeFrame(batch)) {
			t.Fatalf("batch %d was not taken", index)
		}
		tip := roundrecord.NewTip(batch.Header)
		c.waitUntil("a stored batch", func() bool { return c.getNode(1).config.Bodies.IsOnWorkers(tip) })
	}
	p.workers[1].ReceiveFrame(2, encodeFrame(batches[0])) // The machine discards it.
	problem := p.workers[0].Submit(t.Context(), encodeAll(submissions[2:]))[0].Problem
	if problem == nil || problem.Reason != wire.ReasonAwaitingSubmissions || problem.SubmissionCount != 3 {
		t.Errorf("the refusal is %+v, expected one that counts 3 submissions", problem)
	}
	c.getNode(2).stop()
	c.getNode(3).stop()
	p.end()
	c.startPool(disks[1])
	for _, batch := range batches {
		c.requireBody(batch)
	}
}

// A call within a pool returns only with its handler, also after its context has ended.
func TestWorkerAnswersACopyWhileItsCoordinatorHangs(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	p, submissions := c.startPool(c.openDisks(1)...), c.network.GenerateSubmissions(1, 1)
	c.submitToWorker(p.workers[0], submissions...)
	hang, endHang := context.WithTimeout(t.Context(), time.Minute)
	defer endHang()
	forwardMethod.Handle(p.coordinator.Mux, func(context.Context, forwardedRequest) ([]wire.SubmitResult, error) {
		<-hang.Done()
		return nil, hang.Err()
	})
	if counts, _ := c.submitToWorker(p.workers[0], submissions...); counts[wire.CodeOverloaded] != 1 || hang.Err() != nil {
		t.Errorf("results %v, expected a refusal for the timeout while the handler hangs", counts)
	}
}
