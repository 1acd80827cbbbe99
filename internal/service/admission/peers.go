package admission

import (
	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// maxUnsyncedSize keeps a link that is faster than the disk from filling the memory with batches.
	maxUnsyncedSize = 32 << 20

	maxQueuedBroadcasts = 4096
	maxQueuedReplies    = intake.MaxFetchesPerAccount
	duplicateReportSize = 1 << 20
	// frameOverhead is about the size of a frame without its body.
	frameOverhead = 256
)

// batchFrame is the only message of the data stream.
type batchFrame struct {
	Batch roundrecord.SignedBatchHeader
	Body  []byte
}

// GetBatchHash returns the hash of the batch in a frame that was passed to Config.SendFrame.
func GetBatchHash(encoded []byte) protocol.Hash {
	var frame struct{ Batch roundrecord.SignedBatchHeader }
	machine.Decode(encoded, &frame) // This package encoded it.
	return frame.Batch.Header.Hash()
}

func (s *Service) runSender(queue <-chan intake.SendBatches) {
	replies := &workerReplies{budget: semaphore.NewWeighted(maxReplySize)}
	for {
		select {
		case job := <-queue:
			if err := s.sendBatches(job, replies); err != nil {
				// Usually the label was deleted after its publication.
				s.config.Logger.Debug("batches not sent", "recipient", job.Recipient, "error", err)
			}
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Service) sendBatches(job intake.SendBatches, replies *workerReplies) error {
	sendFrame := func(frame []byte) {
		for peer := 1; peer <= s.config.Network.OperatorCount(); peer++ {
			if peer == job.Recipient || job.Recipient == machine.AllPeers && peer != s.config.Self {
				s.config.SendFrame(peer, frame, peer == job.Recipient)
			}
		}
	}
	if job.Frame != nil {
		sendFrame(job.Frame)
		return nil
	}
	for _, hash := range job.Hashes {
		// A peer repeats its request while the reply is slow. Reading the range again would slow it further.
		if job.Recipient != machine.AllPeers && s.config.WouldDropReply(job.Recipient, hash) {
			continue
		}
		tip := roundrecord.Tip{Label: job.Label, Hash: hash}
		header, err := intake.ReadHeader(s.config.Store, tip)
		if err != nil {
			return err
		}
		if isStarted := s.startWorkerReply(replies, job, header); isStarted {
			continue
		}
		body, err := s.config.Bodies.ReadBody(s.ctx, tip)
		if err != nil {
			return err
		}
		sendFrame(machine.Encode(batchFrame{header, body}))
	}
	return nil
}

// ReceiveFrame processes a data stream frame from the authenticated, untrusted
// peer sender. It blocks while too many of that peer's submissions await
// verification. The frames of one sender reach the machine in call order.
func (s *Service) ReceiveFrame(sender int, encoded []byte) {
	s.receiveFrame(sender, encoded, false)
}

// ReceiveUnorderedFrame is ReceiveFrame for a frame of package batchlink.
func (s *Service) ReceiveUnorderedFrame(sender int, encoded []byte) (isTaken bool) {
	s.receiveFrame(sender, encoded, true)
	return true
}

func (s *Service) receiveFrame(sender int, encoded []byte, isUnordered bool) {
	frame, isStorable := s.decodeFrame(encoded)
	if !isStorable {
		return
	}
	switch tip := roundrecord.NewTip(frame.Batch.Header); {
	case !s.index.hasBatch(tip):
		if received, isAuthentic := s.parseFrame(sender, frame); isAuthentic {
			received.IsUnordered = isUnordered
			s.queueBatch(received)
		}
	case s.config.Bodies.IsMissing(tip):
		if contenthash.Sum(frame.Body) == frame.Batch.Header.Body {
			s.config.Deliver(intake.BodyRestored{Tip: tip, BodyRecord: machine.Encode(frame.Body)})
		}
	default:
		s.countDuplicate(frame.Batch.Header)
	}
}

// countDuplicate records the arrival of a batch that was stored already.
func (s *Service) countDuplicate(header protocol.BatchHeader) {
	if size := s.duplicateBytes.Add(int64(frameOverhead + header.Count*protocol.SubmissionSize)); size >= duplicateReportSize {
		s.duplicateBytes.Store(0)
		s.config.Deliver(intake.DuplicatesReceived{})
	}
}
