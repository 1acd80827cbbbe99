package admission

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/protocol"
)

// This file is the coordinator's side of the calls in poolmethods.go.

// bodyRequestInterval is the time between two requests to peers for bodies that the workers have lost.
const bodyRequestInterval = 500 * time.Millisecond

// Filter is what the operator's own API puts before Service.Submit.
type Filter interface {
	Submit(ctx context.Context, submissions [][]byte) []wire.SubmitResult
	// PassesAll reports whether Submit refuses nothing by itself now, so that a worker may bypass it.
	PassesAll() bool
}

// SetLayout serves the workers of layout, and finds the bodies on their disks.
func (s *Service) SetLayout(layout *pool.Layout) {
	s.config.Bodies.SetLayout(layout)
	ctx, cancel := context.WithCancel(layout.Context)
	stop := context.AfterFunc(s.ctx, cancel)
	context.AfterFunc(ctx, func() { stop() })
	s.workers.Go(func() {
		if err := s.config.Bodies.RepairLayout(ctx, layout); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot copy the batches of a lost worker", "error", err)
		}
	})
	if layout.IsSingleProcess() { // This service does the work of that worker, in the same sync as the headers.
		return
	}
	for _, worker := range layout.Workers {
		s.workers.Go(func() { s.sendWindows(ctx, worker) })
	}
	reportMethod.Handle(layout.Mux, func(_ context.Context, stored storedBatches) (pool.Empty, error) {
		s.deliverStoredBatches(layout, stored)
		return pool.Empty{}, nil
	})
	accuseMethod.Handle(layout.Mux, func(_ context.Context, frame batchFrame) (pool.Empty, error) {
		s.ReceiveUnorderedFrame(frame.Batch.Header.Source, machine.Encode(frame))
		return pool.Empty{}, nil
	})
	screenMethod.Handle(layout.Mux, s.screenIDs)
	appendMethod.Handle(layout.Mux, func(ctx context.Context, stored storedParcel) (appendResult, error) {
		s.config.Bodies.AddHolders(layout, stored.Holders, stored.Key)
		return s.waitAndAppendParcel(ctx, stored), nil
	})
	signatureMethod.Handle(layout.Mux, s.waitForSignature)
	acksMethod.Handle(layout.Mux, s.waitForParcelAcks)
	forwardMethod.Handle(layout.Mux, s.submitForwarded)
}

func (s *Service) sendWindows(ctx context.Context, worker pool.Member) {
	var sent intake.Window
	for ctx.Err() == nil {
		changed := *s.windowChanged.Load()
		if window := s.window.Load(); window != nil {
			// The cover changes with every batch of a small label, and does not concern a worker.
			current := intake.Window{Configuration: window.Configuration, ConfiguredLabel: window.ConfiguredLabel, PublishedRound: window.PublishedRound}
			if current != sent {
				sent = current
				windowMethod.Call(ctx, worker, windowUpdate{sent.Configuration.Amendments(protocol.MaxRound), sent.ConfiguredLabel, sent.PublishedRound})
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s *Service) deliverStoredBatches(layout *pool.Layout, stored storedBatches) {
	for _, batch := range stored.Batches {
		s.config.Bodies.AddHolders(layout, stored.Holders, batchstore.NewKey(batch.Batch.Header))
		s.config.Deliver(intake.BatchVerified{
			Sender: batch.Batch.Header.Source, Batch: batch.Batch, IDs: batch.IDs, IsOnWorkers: true, IsUnordered: true,
		})
	}
}

func (s *Service) screenIDs(_ context.Context, encodedIDs []byte) (result screening, err error) {
	ids, err := roundrecord.DecodeIDs(encodedIDs)
	current, filter := s.getConditions(), s.config.GetFilter()
	isFiltered := filter == nil || !filter.PassesAll()
	result.Labels = map[uint64]labelScreening{}
	isOpen := map[uint64]bool{}
	for index, id := range ids {
		if _, isScreened := result.Labels[id.Label]; !isScreened {
			label := labelScreening{Problem: current.checkLabel(id.Label)}
			if isOpen[id.Label] = label.Problem == nil; isOpen[id.Label] {
				label = s.screenLabel(current, id.Label)
			}
			result.Labels[id.Label] = label
		}
		if isFiltered || isOpen[id.Label] && s.IsPending(id) {
			result.ForwardedIndexes = append(result.ForwardedIndexes, int32(index))
		}
	}
	return result, err
}

// waitAndAppendParcel waits while earlier batches are in transit.
func (s *Service) waitAndAppendParcel(ctx context.Context, stored storedParcel) appendResult {
	ctx, cancel := context.WithTimeout(ctx, maxPacingDelay)
	defer cancel()
	for {
		result := s.appendParcel(stored)
		if result.Problem != problemPaced {
			return result
		}
		select {
		case <-time.After(minBatchInterval):
		case <-ctx.Done():
			return result
		}
	}
}

// appendParcel signs the next batch of a label and hands it to the machine. The input set
// removes an ID that another worker has batched since this one's screening.
func (s *Service) appendParcel(stored storedParcel) appendResult {
	current, label, count := s.getConditions(), stored.Key.Label, len(stored.IDs)/protocol.SubmissionIDSize
	if problem := current.checkLabel(label); problem != nil {
		return appendResult{Problem: problem}
	}
	s.laneMutex.Lock()
	defer s.laneMutex.Unlock()
	s.deleteLanesBelow(current.window.ClosedRound)
	s.replaceExcessLane(label)
	if capacity, problem := s.getCapacity(current, label); capacity == 0 {
		return appendResult{Problem: problem}
	} else if capacity < count {
		return appendResult{IsForwarded: true}
	} else if s.getTransitCapacity(current, label) < count {
		return appendResult{Problem: problemPaced}
	}
	signed := s.openLane(label).Append(s.config.Signer, count, stored.IDRoot, stored.Key.BodyHash)
	batch := newIndexedBatch(signed.Header, stored.IDs, nil)
	batch.isSynced, batch.signature = make(chan struct{}), signed.Signature
	s.trackAcks(current, batch, nil)
	s.config.Deliver(intake.BatchVerified{Sender: s.config.Self, Batch: signed, IDs: stored.IDs, IsOnWorkers: true})
	return appendResult{Header: signed.Header}
}

// releaseWorkerBatch reports whether job is the first sending of a worker's batch, which that worker then does.
func (s *Service) releaseWorkerBatch(job intake.SendBatches) bool {
	if job.Recipient != machine.AllPeers || job.Frame != nil {
		return false
	}
	batch := s.index.findBatch(roundrecord.Tip{Label: job.Label, Hash: job.Hashes[0]})
	if batch == nil || batch.isSynced == nil {
		return false
	}
	close(batch.isSynced)
	return true
}

func (s *Service) findWorkerBatch(tip roundrecord.Tip) (*indexedBatch, error) {
	if batch := s.index.findBatch(tip); batch != nil && batch.isSynced != nil {
		return batch, nil
	}
	return nil, fmt.Errorf("label %d has no batch %s of a worker", tip.Label, tip.Hash)
}

// waitForSignature gives no worker a signed header before it is synced, since a restart could otherwise fork the lane.
func (s *Service) waitForSignature(ctx context.Context, tip roundrecord.Tip) (protocol.Signature, error) {
	batch, err := s.findWorkerBatch(tip)
	if err != nil {
		return protocol.Signature{}, err
	}
	select {
	case <-batch.isSynced:
		return batch.signature, nil
	case <-ctx.Done():
		return protocol.Signature{}, ctx.Err()
	}
}

// waitForParcelAcks waits for a whole batch as Submit does for one of its submissions.
func (s *Service) waitForParcelAcks(ctx context.Context, request acksRequest) (acksResult, error) {
	batch, err := s.findWorkerBatch(request.Tip)
	if err != nil {
		return acksResult{}, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, request.Timeout, errReplyTimeout)
	defer cancel()
	waiting := &candidate{id: protocol.SubmissionID{Label: request.Tip.Label}, entry: entry{batch: batch}}
	if s.waitForAcks(ctx, []*candidate{waiting}); waiting.problem != nil {
		return acksResult{Problem: waiting.problem}, nil
	}
	return acksResult{Acks: batch.acks}, nil
}

func (s *Service) submitForwarded(ctx context.Context, request forwardedRequest) ([]wire.SubmitResult, error) {
	filter := s.config.GetFilter()
	if filter == nil {
		return slices.Repeat([]wire.SubmitResult{{Problem: problemRecovering}}, len(request.Submissions)), nil
	}
	ctx, cancel := context.WithTimeoutCause(context.WithValue(ctx, forwardedClientKey{}, request.ClientKey), request.Timeout, errReplyTimeout)
	defer cancel()
	return filter.Submit(ctx, request.Submissions), nil
}

func (s *Service) requestMissingBodies() {
	warnings := rate.Sometimes{Interval: time.Minute}
	for ticks := time.Tick(bodyRequestInterval); ; {
		select {
		case <-ticks:
			if tips := s.config.Bodies.ListMissing(maxQueuedReplies); len(tips) > 0 && !s.config.GetHealth().IsRecovering {
				s.config.Deliver(intake.BodiesMissing{Tips: tips})
				warnings.Do(func() {
					s.config.Logger.Warn("the workers have lost batches; asking the peers for them", "label", tips[0].Label)
				})
			}
		case <-s.ctx.Done():
			return
		}
	}
}

// HandOver returns nil once the operator needs no body of a worker that has left the layout. The
// coordinator stores those that no other worker has. worker reaches the handlers of batchstore.Disk.ServeReads.
func (s *Service) HandOver(ctx context.Context, worker pool.Member) error {
	for {
		s.config.WaitForSync() // The locator then knows every batch of the worker's last layout.
		unsyncedSize := 0
		isDone, err := s.config.Bodies.HandOver(ctx, worker, func(tip roundrecord.Tip, body []byte) {
			s.config.Deliver(intake.BodyRestored{Tip: tip, BodyRecord: machine.Encode(body)})
			if unsyncedSize += len(body); unsyncedSize >= maxUnsyncedSize {
				s.config.WaitForSync()
				unsyncedSize = 0
			}
		})
		if isDone || err != nil {
			return err
		}
		select {
		case <-time.After(bodyRequestInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
