package admission

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// maxQueuedCount is the number of unverified submissions that all clients share.
	maxQueuedCount = 1 << 15
	// maxQueueDelay is how long a request may wait while more than shortQueueSize submissions do.
	maxQueueDelay     = 500 * time.Millisecond
	shortQueueSize    = 256
	loadCheckInterval = 20 * time.Millisecond

	// maxUnverifiedPerPeer is the number of submissions after which queueBatch blocks.
	maxUnverifiedPerPeer = 2 * protocol.MaxBatchSize
	maxFrameSize         = protocol.MaxBatchSize*protocol.SubmissionSize + 1024
)

// verifier queues the requests and batches that reach one process, and shares its cores among
// them. The Service and each Worker have one.
type verifier struct {
	network      *protocol.Network
	getClientKey func(context.Context) string
	host         batchHost
	ctx          context.Context
	cancel       context.CancelFunc
	workers      sync.WaitGroup
	// stopSignals are all closed with ctx. Thousands of requests would contend for the lock of one channel.
	stopSignals [256]chan struct{}

	// window is nil until the machine has started.
	window   atomic.Pointer[intake.Window]
	refusals refusalCache
	passes   passSchedule
	stalls   stallMeter
	// maxStoringPassCount is the argument of newStoragePipeline.
	maxStoringPassCount int

	requests *fairQueue[requestClass, *request]
	received *fairQueue[int, receivedBatch]
	// receiveBudgets[peer] bounds the submissions from peer that await verification.
	receiveBudgets []*semaphore.Weighted
}

func newVerifier(
	ctx context.Context, network *protocol.Network, getClientKey func(context.Context) string, host batchHost,
) *verifier {
	v := &verifier{
		network: network, getClientKey: getClientKey, host: host,
		passes:   passSchedule{receivePassEnded: make(chan struct{}, 1)},
		requests: newFairQueue[requestClass, *request](),
		received: newFairQueue[int, receivedBatch](),
	}
	v.ctx, v.cancel = context.WithCancel(ctx)
	for i := range v.stopSignals {
		v.stopSignals[i] = make(chan struct{})
		context.AfterFunc(v.ctx, func() { close(v.stopSignals[i]) })
	}
	for range network.OperatorCount() + 1 {
		v.receiveBudgets = append(v.receiveBudgets, semaphore.NewWeighted(maxUnverifiedPerPeer))
	}
	return v
}

// Close stops all work. Running and later Submit calls return refusals.
func (v *verifier) Close() {
	v.cancel()
	v.workers.Wait()
}

func (v *verifier) getStopSignal() <-chan struct{} { return v.stopSignals[rand.N(len(v.stopSignals))] }

// runLoadMonitor watches the queues, also while no request arrives and while a pass takes long.
func (v *verifier) runLoadMonitor(checkMore func()) {
	for ticks := time.Tick(loadCheckInterval); v.ctx.Err() == nil; <-ticks {
		v.stalls.addTick(time.Now())
		v.passes.sampleRate(loadCheckInterval)
		v.refuseOverdueRequests()
		checkMore()
	}
}

// requestClass is the unit of fair queuing. Single submissions have their own
// class, so that batch requests through a shared proxy cannot delay them.
type requestClass struct {
	clientKey string
	isBatch   bool
}

// forwardingKey is the context key for the forwarding of a request that comes from a worker.
type forwardingKey struct{}

func isVerifiedByWorker(ctx context.Context) bool {
	forwarded, _ := ctx.Value(forwardingKey{}).(forwarding)
	return forwarded.IsVerified
}

func (v *verifier) identifyClient(ctx context.Context) string {
	if forwarded, isForwarded := ctx.Value(forwardingKey{}).(forwarding); isForwarded {
		return forwarded.ClientKey
	}
	return v.getClientKey(ctx)
}

// request is a Submit call's work for a pass, which gives each candidate a
// batch or a problem and then closes isDone.
type request struct {
	ctx        context.Context
	candidates []*candidate
	// startTime is when the candidates were first queued.
	startTime time.Time
	// isRebatch puts copies into this operator's lane unless they are there already.
	isRebatch bool
	// isVerified says that an earlier request has verified the candidates.
	isVerified bool
	isDone     chan struct{}
}

func (v *verifier) parseCandidate(encoded []byte) *candidate {
	submission, err := protocol.ParseSubmission(encoded)
	if err != nil {
		return &candidate{problem: wire.NewProblem(wire.CodeInvalidSubmission, "%v", err)}
	}
	return newCandidate(submission, submission.ID(v.network.ID))
}

// runRequest gives candidates to one pass, in queued.
func (v *verifier) runRequest(queued *request, candidates []*candidate) {
	// The pass works on copies, because it can outlive this call.
	for _, c := range candidates {
		queued.candidates = append(queued.candidates, &candidate{
			submission: new(*c.submission), id: c.id, digest: c.digest, isRebatch: queued.isRebatch, isVerified: queued.isVerified,
		})
	}
	queued.isDone = make(chan struct{})
	class := requestClass{v.identifyClient(queued.ctx), len(candidates) > 1}
	if !v.requests.pushItem(class, queued, len(candidates), maxQueuedCount) {
		refuseAll(candidates, problemQueueFull)
		return
	}
	select {
	case <-queued.isDone:
		for i, c := range queued.candidates {
			candidates[i].entry, candidates[i].parcel, candidates[i].problem = c.entry, c.parcel, c.problem
		}
	case <-queued.ctx.Done():
		refuseAll(candidates, problemTimeout)
	case <-v.getStopSignal():
		refuseAll(candidates, problemStopping)
	}
}

// runRequestPasses batches the requests that have arrived since the last pass.
func (v *verifier) runRequestPasses() {
	storage := newStoragePipeline(v.maxStoringPassCount)
	defer storage.passes.Wait()
	for {
		requests := v.requests.waitForItems(v.ctx, v.passes.waitForBatcherShare(v.ctx))
		if requests == nil {
			return
		}
		startTime, submissionCount := time.Now(), 0
		for _, queued := range requests {
			submissionCount += len(queued.candidates)
		}
		store := v.verifyRequests(requests)
		storage.startPass(func() {
			store()
			for _, processed := range requests {
				close(processed.isDone)
			}
		})
		interval := v.passes.getBatchInterval(submissionCount / len(requests))
		if submissionCount < maxBatchSize { // A full batch has negligible fixed costs.
			interval = max(interval, v.passes.getDelayedInterval())
		}
		time.Sleep(interval - time.Since(startTime))
	}
}

// refuseOverdueRequests ends the requests that have waited for maxQueueDelay. It leaves a short
// queue, because a refusal there would hardly speed up another request.
func (v *verifier) refuseOverdueRequests() {
	oldestStartTime := time.Now().Add(-maxQueueDelay)
	for _, overdue := range v.requests.removeExcess(shortQueueSize, func(r *request) bool { return r.startTime.Before(oldestStartTime) }) {
		refuseAll(overdue.candidates, problemQueueFull)
		close(overdue.isDone)
	}
}

// receivedBatch is a batch whose signature and content hash have been checked.
type receivedBatch struct {
	storedBatch
	// candidates is empty if the body contradicts the header.
	candidates  []*candidate
	arrivalTime time.Time
}

func compareArrivalTimes(a, b receivedBatch) int { return a.arrivalTime.Compare(b.arrivalTime) }

func (r receivedBatch) isValid() bool {
	return len(r.candidates) > 0 && !slices.ContainsFunc(r.candidates, func(c *candidate) bool { return c.problem != nil })
}

// decodeFrame reports whether encoded is a batch with a label that is stored now.
func (v *verifier) decodeFrame(encoded []byte) (frame batchFrame, isStorable bool) {
	if len(encoded) > maxFrameSize || machine.Decode(encoded, &frame) != nil {
		return frame, false
	}
	window := v.window.Load()
	return frame, window != nil && window.CanStore(frame.Batch.Header.Label)
}

// parseFrame reports whether the source has signed the header and the body of frame.
func (v *verifier) parseFrame(sender int, frame batchFrame) (received receivedBatch, isAuthentic bool) {
	if frame.Batch.Verify(v.network) != nil {
		return received, false
	}
	received.arrivalTime = time.Now()
	submissions, ids, err := roundrecord.ParseBatchBody(frame.Batch.Header, v.network.ID, frame.Body)
	for i, submission := range submissions {
		received.candidates = append(received.candidates, newCandidate(submission, ids[i]))
	}
	v.numberIssuers(received.candidates)
	body := newStoredBody(frame.Body, roundrecord.EncodeIDs(ids), received.candidates)
	received.storedBatch = storedBatch{Sender: sender, IsUnordered: true, Batch: frame.Batch, Body: body}
	return received, !errors.Is(err, roundrecord.ErrWrongBody)
}

// queueBatch blocks while too many submissions of the same sender await verification.
func (v *verifier) queueBatch(received receivedBatch) (isQueued bool) {
	sender, count := received.Sender, received.Batch.Header.Count
	return v.receiveBudgets[sender].Acquire(v.ctx, int64(count)) == nil && v.received.pushItem(sender, received, count, math.MaxInt)
}

// runReceivePasses verifies the batches of all peers together, which makes small batches almost as cheap as large
// ones. It stores the valid ones, and reports at most one invalid batch for each source and label.
func (v *verifier) runReceivePasses() {
	lastAccusedLabels, storage := map[int]uint64{}, newStoragePipeline(v.maxStoringPassCount)
	defer storage.passes.Wait()
	for {
		batches := v.received.waitForItems(v.ctx, passSize)
		if batches == nil {
			return
		}
		startTime := peerQueueStep.recordDuration(slices.MinFunc(batches, compareArrivalTimes).arrivalTime)
		nextPassTime := startTime.Add(v.passes.getReceiveInterval())
		var candidates []*candidate
		for _, received := range batches {
			candidates = append(candidates, received.candidates...)
		}
		configuration := v.window.Load().Configuration
		v.verifyCandidates(configuration, candidates)
		var valid []receivedBatch
		validCount, waitingPeerCount := 0, 0
		for _, received := range batches {
			header := received.Batch.Header
			keyID := configuration.Keys().Find(header.Label).ID
			if received.isValid() {
				valid, validCount = append(valid, received), validCount+header.Count
			} else if header.Label > lastAccusedLabels[header.Source] &&
				roundrecord.IsBatchProvablyInvalid(header, v.network, keyID, received.Body.data) {
				lastAccusedLabels[header.Source] = header.Label
				v.host.reportInvalidBatch(received)
			}
			v.receiveBudgets[received.Sender].Release(int64(header.Count))
		}
		// Invalid batches do not count, so that a flood of them does not slow this operator's clients.
		if validCount >= passSize {
			waitingPeerCount = v.received.countKeys()
		}
		v.passes.endReceivePass(waitingPeerCount)
		verifiedTime := peerVerifyStep.recordDuration(startTime)
		if len(valid) > 0 {
			storage.startPass(func() { v.storeBatches(valid, verifiedTime) })
		}
		time.Sleep(time.Until(nextPassTime))
	}
}
