package admission

import (
	"context"
	"log/slog"
	"maps"
	"sync"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/internal/service/inputrows"
	"petrel.example/petrel/protocol"
)

// WorkerConfig connects a Worker to its process. Every field is required.
type WorkerConfig struct {
	Network *protocol.Network
	Disk    *batchstore.Disk
	// Distributor gets the rows of the batches that the worker stores.
	Distributor *inputrows.Distributor
	// Broadcast sends a frame to every peer, without blocking.
	Broadcast func(frame []byte)
	// SendReply returns once a frame that peer has asked for has arrived, or has failed to.
	SendReply func(ctx context.Context, peer int, frame []byte)
	// IsLinkCongested is Health.IsLinkCongested for the worker's own link.
	IsLinkCongested func() bool
	GetClientKey    func(ctx context.Context) string
	Logger          *slog.Logger
}

// Worker verifies and stores the batches and submissions that reach one worker process, in one layout.
type Worker struct {
	*verifier
	config WorkerConfig
	layout *pool.Layout
	holder *batchstore.Holder
	// hasWindow is done once the coordinator has sent a window.
	hasWindow    context.Context
	setHasWindow context.CancelFunc

	usageMutex sync.Mutex
	usage      map[labelSender]senderUsage
}

type labelSender struct {
	label  uint64
	sender int
}

type senderUsage struct{ submissionCount, batchCount int }

// StartWorker serves until layout ends.
func StartWorker(layout *pool.Layout, config WorkerConfig) *Worker {
	w := &Worker{config: config, layout: layout, usage: map[labelSender]senderUsage{}}
	w.verifier = newVerifier(layout.Context, config.Network, config.GetClientKey, w)
	w.passes.otherWorkerCount, w.maxStoringPassCount = len(layout.Workers)-1, maxWorkerStoringPassCount
	w.hasWindow, w.setHasWindow = context.WithCancel(w.ctx)
	w.holder = batchstore.StartHolder(layout, config.Disk, w.refillRows)
	replyMethod.Handle(layout.Mux, w.sendReply)
	windowMethod.Handle(layout.Mux, w.setWindow)
	w.workers.Go(w.runRequestPasses)
	w.workers.Go(func() { w.runLoadMonitor(func() {}) })
	w.workers.Go(w.runReceivePasses)
	return w
}

func (w *Worker) setWindow(_ context.Context, update windowUpdate) (pool.Empty, error) {
	configuration, err := protocol.RestoreConfiguration(w.network, update.Amendments)
	if err != nil {
		w.config.Logger.Error("cannot follow the coordinator's amendments", "error", err)
		return pool.Empty{}, err
	}
	configuration = configuration.WithKeys(update.Keys)
	window := &intake.Window{Configuration: configuration, ConfiguredLabel: update.ConfiguredLabel, PublishedRound: update.PublishedRound}
	w.window.Store(window)
	w.setHasWindow()
	w.usageMutex.Lock()
	maps.DeleteFunc(w.usage, func(key labelSender, _ senderUsage) bool { return key.label < window.GetFirstRetainedLabel() })
	w.usageMutex.Unlock()
	return pool.Empty{}, w.config.Disk.DeleteLabelsBelow(window.GetFirstRetainedLabel())
}

// ReceiveFrame takes a frame of package batchlink from the authenticated, untrusted peer sender. It blocks while too
// many of that peer's submissions await verification. A frame that it does not take may be sent to the coordinator.
func (w *Worker) ReceiveFrame(sender int, encoded []byte) (isTaken bool) {
	if len(encoded) == 0 {
		return w.ctx.Err() == nil
	}
	frame, isStorable := w.decodeFrame(encoded)
	if !isStorable {
		return false
	}
	received, isAuthentic := w.parseFrame(sender, frame)
	return isAuthentic && w.chargeQuota(sender, frame.Batch.Header) && w.queueBatch(received)
}

// chargeQuota reports whether header fits twice this worker's share of one source's quota, with the other
// batches of sender. An honest peer spreads them evenly. The machine applies the exact quotas after the body is stored.
func (w *Worker) chargeQuota(sender int, header protocol.BatchHeader) bool {
	window, key := w.window.Load(), labelSender{header.Label, sender}
	fitsShare := func(count, quota int) bool { return count*len(w.layout.Workers) < 2*quota && count < quota }
	w.usageMutex.Lock()
	defer w.usageMutex.Unlock()
	used := w.usage[key]
	if !fitsShare(used.submissionCount, window.Configuration.Settings(header.Label).MaxRoundSize) ||
		!fitsShare(used.batchCount, window.GetMaxBatchCount(header.Label)) {
		return false
	}
	w.usage[key] = senderUsage{used.submissionCount + header.Count, used.batchCount + 1}
	return true
}

func (w *Worker) syncBodies(bodies []batchstore.Body) (batchstore.Holders, error) {
	return w.holder.StoreBodies(w.ctx, bodies)
}

func (w *Worker) reportBatches(batches []storedBatch) {
	for _, stored := range batches {
		w.distributeRows(batchstore.Body{Key: batchstore.NewKey(stored.Batch.Header), Data: stored.Body.data}, stored.Body.IDs)
	}
	reportMethod.Call(w.ctx, w.layout.Coordinator, batches)
}

func (w *Worker) reportInvalidBatch(invalid receivedBatch) {
	accuseMethod.Call(w.ctx, w.layout.Coordinator, batchFrame{invalid.Batch, invalid.Body.data})
}

func (w *Worker) distributeRows(body batchstore.Body, encodedIDs []byte) {
	w.config.Distributor.AddBatch(inputrows.Batch{
		Label: body.Key.Label, BodyHash: body.Key.BodyHash, IDs: encodedIDs, Body: body.Data,
		MaxRoundSize: w.window.Load().Configuration.Settings(body.Key.Label).MaxRoundSize,
	})
}

// refillRows distributes bodies that this worker stored in an earlier layout.
func (w *Worker) refillRows(ctx context.Context, bodies []batchstore.Body) error {
	if <-w.hasWindow.Done(); w.ctx.Err() != nil {
		return w.ctx.Err()
	}
	for _, body := range bodies {
		submissions, err := roundrecord.SplitSubmissions(body.Data)
		if err != nil {
			return err
		}
		w.distributeRows(body, roundrecord.EncodeIDs(roundrecord.ComputeIDs(w.network.ID, submissions)))
	}
	w.config.Distributor.Flush(ctx)
	return nil
}
