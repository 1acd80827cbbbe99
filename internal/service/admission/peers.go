package admission

import (
	"errors"
	"math"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// maxUnverifiedPerPeer is the number of submissions after which ReceiveFrame blocks.
	maxUnverifiedPerPeer = 2 * protocol.MaxBatchSize
	maxFrameSize         = protocol.MaxBatchSize*protocol.SubmissionSize + 1024

	// maxUnsyncedSize keeps a link that is faster than the disk from filling the memory with batches.
	maxUnsyncedSize = 32 << 20

	maxQueuedBroadcasts = 4096
	maxQueuedReplies    = intake.MaxFetchesPerAccount
	duplicateReportSize = 1 << 20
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

// receivedBatch is a batch whose signature and content hash have been checked.
type receivedBatch struct {
	verified intake.BatchVerified
	body     []byte
	// candidates is empty if the body contradicts the header.
	candidates []*candidate
}

func (s *Service) runSender(queue <-chan intake.SendBatches) {
	for {
		select {
		case job := <-queue:
			if err := s.sendBatches(job); err != nil {
				// Usually the label was deleted after its publication.
				s.config.Logger.Debug("batches not sent", "recipient", job.Recipient, "error", err)
			}
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Service) sendBatches(job intake.SendBatches) error {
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
		header, headerErr := intake.ReadHeader(s.config.Store, tip)
		body, bodyErr := intake.ReadBody(s.config.Store, tip)
		if err := errors.Join(headerErr, bodyErr); err != nil {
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
	var frame batchFrame
	if len(encoded) > maxFrameSize || machine.Decode(encoded, &frame) != nil {
		return
	}
	header := frame.Batch.Header
	window := s.window.Load()
	if window == nil || !window.CanStore(header.Label) {
		return
	}
	if s.index.hasBatch(roundrecord.NewTip(header)) {
		if s.duplicateBytes.Add(int64(len(encoded))) >= duplicateReportSize {
			s.duplicateBytes.Store(0)
			s.config.Deliver(intake.DuplicatesReceived{})
		}
		return
	}
	if frame.Batch.Verify(s.config.Network) != nil {
		return
	}
	submissions, ids, err := roundrecord.ParseBatchBody(header, s.config.Network.ID, frame.Body)
	if errors.Is(err, roundrecord.ErrWrongBody) {
		return
	}
	received := receivedBatch{verified: intake.BatchVerified{Sender: sender, Batch: frame.Batch, IDs: roundrecord.EncodeIDs(ids), BodyRecord: machine.Encode(frame.Body)}, body: frame.Body}
	received.verified.Digests = make([]protocol.Hash, len(ids))
	for i, submission := range submissions {
		received.candidates = append(received.candidates, newCandidate(submission, ids[i]))
		received.verified.Digests[i] = received.candidates[i].digest
	}
	if s.receiveBudgets[sender].Acquire(s.ctx, int64(header.Count)) == nil {
		s.received.pushItem(sender, received, header.Count, math.MaxInt)
	}
}

// runReceiver verifies the batches of all peers together, which makes small
// batches almost as cheap as large ones.
func (s *Service) runReceiver() {
	lastAccusedLabels, unsyncedSize := map[int]uint64{}, 0
	for {
		batches := s.received.waitForItems(s.ctx, passSize)
		if batches == nil {
			return
		}
		nextPassTime := time.Now().Add(s.passes.getReceiveInterval())
		var candidates []*candidate
		for _, received := range batches {
			candidates = append(candidates, received.candidates...)
		}
		s.verifyCandidates(s.window.Load().Configuration, candidates)
		validCount, waitingPeerCount := 0, 0
		for _, received := range batches {
			verified := received.verified
			header := verified.Batch.Header
			if received.isValid() {
				s.config.Deliver(verified)
				unsyncedSize += len(received.body)
				validCount += header.Count
			} else if header.Label > lastAccusedLabels[header.Source] && roundrecord.IsBatchProvablyInvalid(header, s.config.Network, received.body) {
				lastAccusedLabels[header.Source] = header.Label
				s.config.ReportEvidence(roundrecord.NewInvalidBatchEvidence(verified.Batch), received.body)
			}
			s.receiveBudgets[verified.Sender].Release(int64(header.Count))
		}
		// Invalid batches do not count, so that a flood of them does not slow this operator's clients.
		if validCount >= passSize {
			waitingPeerCount = s.received.countKeys()
		}
		s.passes.endReceivePass(waitingPeerCount)
		if unsyncedSize >= maxUnsyncedSize {
			s.config.WaitForSync()
			unsyncedSize = 0
		}
		time.Sleep(time.Until(nextPassTime))
	}
}

func (r receivedBatch) isValid() bool {
	return len(r.candidates) > 0 && !slices.ContainsFunc(r.candidates, func(c *candidate) bool { return c.problem != nil })
}
