package admission

import (
	"slices"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/protocol"
)

func TestBatchesDoNotQueueUpBehindASlowDisk(t *testing.T) {
	c := newCluster(t, 3)
	frame := encodeFrame(c.network.NewBatch(2, slices.Repeat(c.network.GenerateSubmissions(1, 1), protocol.MaxBatchSize)))
	var deliveredCount, unsyncedSize atomic.Int64
	config := c.getNode(1).config
	config.WaitForSync = func() { unsyncedSize.Store(0) }
	config.Deliver = func(machine.Result) {
		if size := unsyncedSize.Add(int64(len(frame))); size > maxUnsyncedSize+2*maxFrameSize {
			t.Errorf("%d bytes wait for the disk", size)
		}
		deliveredCount.Add(1)
	}
	service, err := New(config)
	c.requireNoError(err)
	defer service.Close()
	service.Start(intake.SetWindow{Window: *c.getNode(1).window.Load()})
	frameCount := 2 * maxUnsyncedSize / len(frame)
	for range frameCount {
		service.ReceiveFrame(2, frame)
	}
	c.waitUntil("all batches are delivered", func() bool { return deliveredCount.Load() == int64(frameCount) })
}

// A peer requests each missing tip separately, and repeats a dropped request only after seconds.
func TestBurstOfFetchRequestsIsAnswered(t *testing.T) {
	c := newCluster(t, 3)
	holder, isQueued := c.getNode(1), make(chan struct{})
	var sentCount atomic.Int64
	holder.config.SendFrame = func(int, []byte, bool) {
		<-isQueued
		sentCount.Add(1)
	}
	for range intake.MaxFetchesPerAccount {
		holder.Start(intake.SendBatches{Recipient: 2, Frame: []byte{1}})
	}
	close(isQueued)
	c.waitUntil("a reply to each request", func() bool { return sentCount.Load() == intake.MaxFetchesPerAccount })
}

func TestQueuedReplyIsNotReadAgain(t *testing.T) {
	c := newCluster(t, 3)
	holder, submissions := c.getNode(1), c.network.GenerateSubmissions(1, 2)
	job := intake.SendBatches{Recipient: 2, Label: 1}
	for index := range submissions {
		job.Hashes = append(job.Hashes, holder.Submit(t.Context(), encodeAll(submissions[index:][:1]))[0].Receipt.Batch.Hash())
	}
	var sent []protocol.Hash
	service := &Service{verifier: holder.verifier, config: holder.config}
	service.config.WouldDropReply = func(_ int, hash protocol.Hash) bool { return slices.Contains(sent, hash) }
	service.config.SendFrame = func(_ int, frame []byte, _ bool) { sent = append(sent, GetBatchHash(frame)) }
	for range 2 {
		c.requireNoError(service.sendBatches(job, nil))
	}
	if !slices.Equal(sent, job.Hashes) {
		t.Errorf("sent %v, expected each of %v once", sent, job.Hashes)
	}
}
