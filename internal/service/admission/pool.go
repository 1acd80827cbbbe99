package admission

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/platform/retry"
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
	if layout.IsSingleProcess() { // That worker is the batcher of this process.
		return
	}
	for _, worker := range layout.Workers {
		s.workers.Go(func() { s.sendWindows(ctx, worker) })
	}
	reportMethod.Handle(layout.Mux, func(_ context.Context, batches []storedBatch) (pool.Empty, error) {
		for _, stored := range batches {
			s.config.Bodies.AddHolders(layout, stored.Body.Holders, batchstore.NewKey(stored.Batch.Header))
			if s.index.hasBatch(roundrecord.NewTip(stored.Batch.Header)) {
				s.countDuplicate(stored.Batch.Header)
			}
		}
		s.reportBatches(batches)
		return pool.Empty{}, nil
	})
	accuseMethod.Handle(layout.Mux, func(_ context.Context, frame batchFrame) (pool.Empty, error) {
		s.ReceiveUnorderedFrame(frame.Batch.Header.Source, machine.Encode(frame))
		return pool.Empty{}, nil
	})
	screenMethod.Handle(layout.Mux, s.screenForWorker)
	appendMethod.Handle(layout.Mux, func(ctx context.Context, stored storedParcel) (appendResult, error) {
		s.config.Bodies.AddHolders(layout, stored.Body.Holders, stored.Key)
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
				windowMethod.Call(ctx, worker, windowUpdate{
					sent.Configuration.Amendments(protocol.MaxRound), sent.Configuration.Keys(), sent.ConfiguredLabel, sent.PublishedRound,
				})
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s *Service) screenForWorker(_ context.Context, request screenRequest) (screening, error) {
	if filter := s.config.GetFilter(); filter == nil || !filter.PassesAll() {
		return screening{IsFiltered: true}, nil
	}
	ids, err := roundrecord.DecodeIDs(request.IDs)
	return s.screenIDs(request.Labels, ids), err
}

// waitAndAppendParcel waits while earlier batches are in transit, because another screening would store the body again.
func (s *Service) waitAndAppendParcel(ctx context.Context, stored storedParcel) appendResult {
	ctx, cancel := context.WithTimeout(ctx, maxPacingDelay)
	defer cancel()
	for {
		batch, problem, canWait := s.appendParcel(stored)
		if problem == nil {
			return appendResult{Header: batch.header}
		} else if !canWait || ctx.Err() != nil {
			return appendResult{Problem: problem, IsPaced: problem == problemPaced}
		}
		time.Sleep(minBatchInterval)
	}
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
		return repeatProblem(problemRecovering, len(request.Submissions)), nil
	}
	ctx, cancel := context.WithTimeoutCause(context.WithValue(ctx, forwardingKey{}, request.Forwarding), request.Timeout, errReplyTimeout)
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
		isDone, err := s.config.Bodies.HandOver(ctx, worker, func(tip roundrecord.Tip, body []byte) {
			s.config.Deliver(intake.BodyRestored{Tip: tip, BodyRecord: machine.Encode(body)})
			s.limitUnsyncedSize(len(body))
		})
		if isDone || err != nil {
			return err
		}
		if err := retry.Sleep(ctx, bodyRequestInterval); err != nil {
			return err
		}
	}
}
