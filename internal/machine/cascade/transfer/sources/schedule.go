package sources

import (
	"time"

	"petrel.example/petrel/protocol"
)

// This file compares the progress of a download with its schedule.

// Timing holds the durations that make up the schedule of a download.
type Timing struct {
	// Transfer is the time for a whole file. Each fraction of it is due in proportion, and nothing in the first half.
	Transfer time.Duration
	// Queue precedes Transfer if the file goes to all operators at once.
	Queue time.Duration
	// ListCopy and ListBroadcast are the times in which an origin can send a list to one peer, and to every peer.
	ListCopy, ListBroadcast time.Duration
	// Stall is the total delay after which a source has failed.
	Stall time.Duration
	// MaxFaultCount is the number of sources that can be malicious.
	MaxFaultCount int
	// IsLate leaves no source a second turn with a file.
	IsLate bool
}

// start is the beginning of a schedule, which covers what was missing then.
type start struct {
	time     time.Duration
	fraction float64
}

// GetState returns the state of a file that is not held.
func (s *Selector[File]) GetState(file File, hash protocol.Hash, origin int) State {
	d := s.downloads[file]
	switch {
	case d == nil || !d.isDue() || d.Hash != hash || d.Origin != origin:
		return Pending
	case d.isWrong:
		return Wrong
	}
	scheduledSource := d.source
	if s.timing.IsLate { // Its malicious holders could otherwise win the origin more time.
		scheduledSource = origin
	}
	if d.source == origin && s.isSourceBehind(d) ||
		(d.hasOriginFailed || s.unreachable.Contains(origin)) && s.isBehind(d, d.due, d.IsBroadcast, scheduledSource) {
		return Overdue
	}
	return Pending
}

// IsStalled is true for the fraction of the time by which file arrives below the rate of a broadcast.
func (s *Selector[File]) IsStalled(file File) bool {
	d := s.downloads[file]
	return d != nil && s.now > d.flowsUntil
}

func (s *Selector[File]) isSourceBehind(d *download) bool {
	// A relay passes on the bytes as they arrive, so it has no queue before its first ones. Only an origin
	// that serves its copies in order can take over early: that of the last list is still sending its proof.
	isStalledRelay := d.usesRelay() && d.EarlierCopyCount > 0 && s.timing.Transfer >= MinCostlyTransfer &&
		s.now > max(d.assigned.time, d.flowsUntil)+s.timing.Transfer
	return d.source != 0 && d.isDue() &&
		(d.source == d.brokenSource || isStalledRelay || s.now > s.getSourceDeadline(d))
}

// getSourceDeadline returns the time at which the source of d is behind, unless it sends more.
func (s *Selector[File]) getSourceDeadline(d *download) time.Duration {
	isQueued := d.usesRelay() || d.IsBroadcast && d.source == d.Origin
	return s.getDeadline(d, d.assigned, isQueued, d.source) + d.slack
}

// isCostlyInput reports whether d is a shuffler's input in a large round. A shuffler has one at a time.
func (s *Selector[File]) isCostlyInput(d *download) bool {
	return !d.IsBroadcast && d.IsList && s.timing.Transfer >= MinCostlyTransfer
}

// extendSchedule keeps the source of a costly input on schedule while that sends steadily, at the rate of a broadcast
// or more. The receiver may itself be the slow end. Another source would then be no faster, and costs new connections.
// The slack is one Timing.Transfer for the whole round, because the peers charge it to this operator. With two, malicious
// sources could spend its budget.
func (s *Selector[File]) extendSchedule(d *download) {
	if !s.isCostlyInput(d) || !d.isDue() || d.source == 0 || s.now > d.flowsUntil+s.timing.Transfer/2 ||
		s.now > d.assigned.time+time.Duration((d.fraction-d.assigned.fraction)*float64(s.getBroadcastTime(d))) {
		return
	}
	if extension := min(s.now-s.getSourceDeadline(d), s.timing.Transfer-s.usedSlack); extension > 0 {
		d.slack, s.usedSlack = d.slack+extension, s.usedSlack+extension
	}
}

// getQueueTime returns the time for the earlier copies of d. The last copy is due after Timing.ListBroadcast.
func (s *Selector[File]) getQueueTime(d *download) time.Duration {
	return min(time.Duration(d.EarlierCopyCount)*s.timing.ListCopy, s.timing.ListBroadcast-s.timing.Transfer)
}

// getBroadcastTime returns the time in which one source can send the file of d to all operators.
func (s *Selector[File]) getBroadcastTime(d *download) time.Duration {
	if d.IsList {
		return max(s.timing.ListBroadcast, s.timing.Queue+s.timing.Transfer)
	}
	return s.timing.Queue + s.timing.Transfer
}

// isBehind compares the progress of d with the schedule of source that begins at from.
func (s *Selector[File]) isBehind(d *download, from start, isQueued bool, source int) bool {
	return s.now > s.getDeadline(d, from, isQueued, source)
}

// getDeadline returns the time until which the held bytes of d meet the schedule of source that begins at from.
func (s *Selector[File]) getDeadline(d *download, from start, isQueued bool, source int) time.Duration {
	missing := 1 - from.fraction
	allowed := max(d.fraction-from.fraction, missing/2) * float64(s.timing.Transfer)
	// Once as many sources have failed as can be malicious, a further delay is probably the receiver's own.
	// A turn that shrank with the missing part would then end before its connections are up to speed.
	if s.isCostlyInput(d) && (s.GetFailedPeers()&^s.unreachable).Len() >= s.timing.MaxFaultCount {
		allowed = max(allowed, float64(s.timing.Transfer)/2)
	}
	switch isListFromOrigin := d.IsList && source == d.Origin; {
	case !isQueued && d.IsBroadcast && source != d.Origin: // A holder may be the only one for all operators.
		allowed = max(allowed, (d.fraction-from.fraction)*float64(s.getBroadcastTime(d)))
	case !isQueued:
	case isListFromOrigin && d.EarlierCopyCount > 0:
		allowed += float64(s.getQueueTime(d))
	case isListFromOrigin:
		allowed = max(allowed+missing*float64(s.timing.Queue), (d.fraction-from.fraction)*float64(s.timing.ListBroadcast))
	default:
		allowed += missing * float64(s.timing.Queue)
	}
	return from.time + time.Duration(allowed)
}

// isOriginBusy reports whether a list arrives from its origin at half the rate of a broadcast or more.
// An honest origin can be that slow while it sends more urgent files too.
func (s *Selector[File]) isOriginBusy(d *download) bool {
	return d.source == d.Origin && d.IsList && d.IsBroadcast &&
		s.now < d.assigned.time+time.Duration((d.fraction-d.assigned.fraction)*2*float64(s.timing.ListBroadcast))
}
