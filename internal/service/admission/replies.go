package admission

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/protocol"
)

// This file answers a peer's fetch from the worker that holds the body, so that it crosses neither coordinator's link.

const (
	// maxReplySize limits the replies that workers are sending to one peer. Each counts at least as minReplyWeight.
	maxReplySize   = 8 << 20
	minReplyWeight = 64 << 10
)

// replyMethod returns once the worker has sent the batch, or has failed to.
const replyMethod pool.Method[replyRequest, pool.Empty] = "admission.reply"

type replyRequest struct {
	Recipient int
	Batch     roundrecord.SignedBatchHeader
}

// workerReplies is the batches on their way from the workers to one peer.
type workerReplies struct {
	budget    *semaphore.Weighted
	isSending sync.Map // Its keys are the hashes of those batches.
}

// startWorkerReply reports whether a worker sends batch to the recipient of job. It blocks while replies is full.
func (s *Service) startWorkerReply(replies *workerReplies, job intake.SendBatches, batch roundrecord.SignedBatchHeader) bool {
	tip := roundrecord.NewTip(batch.Header)
	layout, holder := s.config.Bodies.FindHolder(tip)
	if !job.AllowsAnyOrder || layout == nil {
		return false
	}
	weight := int64(min(max(batch.Header.Count*protocol.SubmissionSize, minReplyWeight), maxReplySize))
	if _, isSending := replies.isSending.Load(tip.Hash); isSending {
		return true
	}
	if err := replies.budget.Acquire(s.ctx, weight); err != nil {
		return false
	}
	replies.isSending.Store(tip.Hash, true)
	s.workers.Go(func() {
		defer replies.budget.Release(weight)
		defer replies.isSending.Delete(tip.Hash)
		replyMethod.Call(s.ctx, layout.Workers[holder], replyRequest{job.Recipient, batch}) // The peer repeats its fetch.
	})
	return true
}

func (w *Worker) sendReply(ctx context.Context, request replyRequest) (pool.Empty, error) {
	body, err := batchstore.ReadBody(ctx, w.layout.Mux, batchstore.NewKey(request.Batch.Header))
	if err != nil {
		return pool.Empty{}, err
	}
	w.config.SendReply(ctx, request.Recipient, machine.Encode(batchFrame{request.Batch, body}))
	return pool.Empty{}, nil
}
