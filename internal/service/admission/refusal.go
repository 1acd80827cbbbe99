package admission

import (
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/protocol"
)

const (
	// maxPublicationDelay is the promised time from cutoff to publication. While a
	// round is later than that, the operator makes no new promises.
	maxPublicationDelay = 180 * time.Second
	// maxBacklogLabels limits the sealed, unpublished submissions, in units of max_round_size.
	maxBacklogLabels = 2
	// reservedDiskBytes stay free for signing records and the database's own files.
	reservedDiskBytes = 128 << 20
	// backlogRetryDelay is the retry hint for conditions that outlast a burst.
	backlogRetryDelay = 5 * time.Second
	// maxPacingDelay is the longest wait for the batch quota that leaves time for acks within replyTimeout.
	maxPacingDelay = 1500 * time.Millisecond
)

var (
	problemRecovering = wire.NewProblem(wire.CodeRecovering, "the operator is catching up with its peers")
	problemStopping   = wire.NewProblem(wire.CodeRecovering, "the operator is shutting down")
	problemNoQuorum   = wire.NewProblem(wire.CodeNoQuorum, "the operator is not connected to a quorum")
	problemQueueFull  = wire.NewProblem(wire.CodeOverloaded, "the verification queue is full")
	problemBackedUp   = wire.NewProblem(wire.CodeOverloaded, "earlier batches of this operator wait too long for acks")
	problemPaced      = wire.NewProblem(wire.CodeOverloaded, "earlier batches of this operator are still in transit")
	problemTimeout    = wire.NewProblem(wire.CodeOverloaded, "the request timed out before a quorum acked the submission")
	problemCongested  = wire.NewProblem(wire.CodeOverloaded, "the operator's link is congested, and no quorum has acked the submission yet")
	problemBatchQuota = wire.NewProblem(wire.CodeOverloaded, "the operator has used its quota of batches for this part of the round")
	problemBehind     = newCapacityProblem(wire.ReasonLateRounds, "publication is behind")
	problemTooSlow    = newCapacityProblem(wire.ReasonMixingRate, "the operators cannot mix more submissions before the round's deadline")
	problemMemoryFull = newCapacityProblem(wire.ReasonMemory, "more pending submissions would exceed the operators' memory")
	problemDiskFull   = newCapacityProblem(wire.ReasonDisk, "the disk has no space for a larger transcript")
)

func newCapacityProblem(reason wire.Reason, detail string) *wire.Problem {
	problem := wire.NewProblem(wire.CodeOverloaded, "%s", detail).WithRetryAfter(backlogRetryDelay)
	problem.Reason = reason
	return problem
}

func newUnreadyProblem(reason wire.UnreadyReason) *wire.Problem {
	return wire.NewProblem(wire.CodeRecovering, "the operator is not ready: %s", reason)
}

// conditions is a snapshot of what decides whether a label is open at this entry.
type conditions struct {
	window *intake.Window
	health Health
	now    time.Time
}

func (s *Service) getConditions() conditions {
	return conditions{s.window.Load(), s.config.GetHealth(), s.config.GetTime()}
}

// checkLabel returns the refusal for every submission of label, copies included, or nil.
func (c conditions) checkLabel(label uint64) *wire.Problem {
	switch {
	case c.window == nil || c.health.IsRecovering:
		return problemRecovering
	case c.health.UnreadyReason == wire.UnreadyWrongClock: // The next two cases depend on the clock.
		return newUnreadyProblem(c.health.UnreadyReason)
	case c.window.IsExpired(label, c.now):
		return wire.NewProblem(wire.CodeExpired, "intake for label %d has closed", label)
	case c.now.Before(c.window.GetOpenTime(label)):
		return wire.NewProblem(wire.CodeTooEarly, "intake for label %d has not opened", label).
			WithRetryAfter(c.window.GetOpenTime(label).Sub(c.now))
	case label > c.window.Configuration.GetLastRosterLabel():
		return wire.NewProblem(wire.CodeRecovering, "label %d belongs to the next roster, which starts once round %d is published",
			label, c.window.Configuration.GetLastRosterLabel())
	case !c.health.HasQuorum:
		return problemNoQuorum
	case c.health.UnreadyReason != "":
		return newUnreadyProblem(c.health.UnreadyReason)
	case !c.window.CanStore(label):
		return problemBehind
	}
	return nil
}

// getCapacity returns how many new submissions of label this entry can promise
// to publish, and the refusal for those beyond that. reservedCount of them may exceed max_round_size.
func (s *Service) getCapacity(c conditions, label uint64, reservedCount int) (capacity int, problem *wire.Problem) {
	maxRoundSize := c.window.Configuration.Settings(label).MaxRoundSize
	// Peers ack at most max_round_size submissions of one source, rebatched copies included.
	ownCount, batchCount := s.index.countOwn(label)
	capacity = min(max(maxRoundSize-s.CountSubmissions(label), reservedCount), maxRoundSize-ownCount)
	problem = wire.NewProblem(wire.CodeRoundFull, "label %d has reached max_round_size %d", label, maxRoundSize).
		WithRetryAfter(backlogRetryDelay)
	applyLimit := func(limit int, refusal *wire.Problem) {
		if max(limit, 0) < capacity {
			capacity, problem = limit, refusal
		}
	}

	firstUnpublished := c.window.PublishedRound + 1
	sealedCount := s.index.countIDs(firstUnpublished, c.window.ClosedRound)
	if c.now.Sub(s.config.Network.Cutoff(firstUnpublished)) > maxPublicationDelay || sealedCount >= maxBacklogLabels*maxRoundSize {
		applyLimit(0, problemBehind)
	}
	rowSize, lateCount := estimateDiskBytesPerRow(s.config.Network.OperatorCount()), s.index.countLateIDs(c.window.PublishedRound)
	freeBytes, err := s.config.Store.GetFreeBytes(uint64(int64(sealedCount+lateCount) * rowSize))
	if err != nil {
		freeBytes = 0
	}
	diskRowCount := int((int64(freeBytes) - reservedDiskBytes) / rowSize)
	applyLimit(diskRowCount-lateCount-s.index.countIDs(firstUnpublished, protocol.MaxRound), problemDiskFull)
	applyLimit(s.getMixingCapacity(c, label))
	if s.hasBacklog(c, label) {
		applyLimit(0, problemBackedUp)
	}
	if delay := c.window.GetPacingDelay(label, batchCount, c.now); delay > maxPacingDelay {
		applyLimit(0, problemBatchQuota.WithRetryAfter(delay))
	}
	return max(capacity, 0), problem
}

// screenLabel is getCapacity for submissions that have arrived, and so warns of a limit that an administrator can raise.
func (s *Service) screenLabel(c conditions, label uint64, reservedCount int) (screened labelScreening) {
	screened.Capacity, screened.Problem = s.getCapacity(c, label, reservedCount)
	if screened.Capacity == 0 && screened.Problem.Reason != "" {
		s.capacityWarnings.Do(func() {
			s.config.Logger.Warn("refusing new submissions", "label", label, "limit", screened.Problem.Reason,
				"submission_count", s.CountSubmissions(label))
		})
	}
	return screened
}

// GetOpenCapacity returns how many new submissions the open round can take, and the refusal for those beyond that.
func (s *Service) GetOpenCapacity() (capacity int, problem *wire.Problem) {
	current := s.getConditions()
	label := s.config.Network.OpenRound(current.now)
	if problem := current.checkLabel(label); problem != nil {
		return 0, problem
	}
	return s.getCapacity(current, label, 0)
}

// estimateDiskBytesPerRow returns the disk space that one stored submission needs until
// its round is published.
func estimateDiskBytesPerRow(operatorCount int) int64 {
	const (
		// The transcript holds the submission, its ID in three files, the last list, its decryption and the output.
		transcriptBytes = protocol.SubmissionSize + 3*protocol.SubmissionIDSize + 2*protocol.CiphertextSize - 32 + protocol.PayloadSize
		// Each shuffler adds a projection of two points, and its proof.
		shufflerBytes = 2*32 + 20
		listBytes     = 3 * protocol.CiphertextSize
		// The operator may make a share of every slice, and receive every operator's share of its own.
		shareBytes = 2 * (protocol.CiphertextSize - 32)
	)
	return transcriptBytes + int64(operatorCount)*shufflerBytes + listBytes + shareBytes
}
