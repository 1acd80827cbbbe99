// Package sources is the state machine that chooses the peer from which each file of a round
// is downloaded. It judges a transfer by its rate while it runs. The time by which a peer
// falls behind adds up over the whole round, so no new file or attempt lets it stall again.
package sources

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

const (
	// retryDelay separates two requests for a file after an error.
	retryDelay = 100 * time.Millisecond
	// wrongContentDelay ranks a source of wrong bytes behind every slow one.
	wrongContentDelay = time.Minute
	// MinCostlyTransfer is the Timing.Transfer from which direct copies of a list cost more than waiting for relays.
	MinCostlyTransfer = time.Second
)

// State is all that the planner learns of a download.
type State uint8

// The states of a download.
const (
	Pending State = iota
	Held          // The file is complete, and has the signed hash.
	Overdue       // The file is behind its schedule, and its origin is a cause.
	Wrong         // The origin has served other bytes than it signed for.
)

// Request says where a file can be had.
type Request struct {
	// Hash comes from a signed record, and is zero until then.
	Hash protocol.Hash
	// Origin must serve the file. Relay, if not 0, is asked first, and may still be receiving it.
	Origin, Relay int
	Holders       []int // The peers that say they have the file, in order of preference.
	IsBroadcast   bool  // All operators fetch the file.
	IsList        bool
	// IsOptional is set if the round can finish without the file. Honest peers may then have deleted it.
	IsOptional bool
	// EarlierCopyCount, if not 0, is how many copies of a broadcast list its origin may send before this one.
	EarlierCopyCount int
}

// isDue reports whether the sources of the file are timed.
func (r Request) isDue() bool { return !r.Hash.IsZero() && !r.IsOptional }

type download struct {
	Request
	isRequested bool // Since the last Prune.
	isWrong     bool
	// hasOriginFailed is set once the origin has been replaced for its delay with this file, or has served any wrong file.
	hasOriginFailed bool
	stalledSources  machine.OperatorSet // Only for an optional file.
	avoidsRelay     bool                // A relay may have passed on wrong bytes of this file.
	due             start               // Of the schedule of the whole file.
	fraction        float64             // Of the file that is held.
	// flowsUntil is the time until which the latest bytes would have lasted at the rate of a broadcast.
	flowsUntil time.Duration

	source       int
	slack        time.Duration // What the source's schedule has been extended by.
	assigned     start         // Of the source's schedule.
	isFromHolder bool          // The source has said that it has the file. It cannot withdraw that.
	brokenSource int           // The one whose transfer broke, if no bytes have arrived since.
	retryAt      time.Duration
}

func (d *download) usesRelay() bool {
	return d.source != 0 && d.source == d.Relay && d.source != d.Origin
}

// isChargedToSource is false for a relay that lacks the file, since any operator before it can be the cause.
func (d *download) isChargedToSource() bool {
	return d.source == d.Origin || d.isFromHolder
}

func (d *download) assignSource(source int, now time.Duration) {
	d.source, d.assigned, d.isFromHolder = source, start{now, d.fraction}, slices.Contains(d.Holders, source)
	d.slack = 0
}

// Selector chooses the sources of one round's files.
type Selector[File comparable] struct {
	now         time.Duration
	timing      Timing
	unreachable machine.OperatorSet
	downloads   map[File]*download
	// listOrigins are sending this operator a list of their own that is due.
	listOrigins machine.OperatorSet

	delays []time.Duration // By roster index: the peer's total delay as an origin or holder.
	// relayDelay is the total delay of all relays. delayedRelay added to it last.
	relayDelay   time.Duration
	delayedRelay int
	// onceLost lets each operator explain the delay of other relays only once.
	onceLost machine.OperatorSet
	// usedSlack is the sum of all extensions by extendSchedule.
	usedSlack time.Duration
	// needsSignedInput is set once unverified bytes have spoiled this shuffler's input. The peers charge it the second
	// download, so malicious predecessors could spend its budget by repeating that in each attempt.
	needsSignedInput bool
}

// New returns a selector that has no downloads.
func New[File comparable](operatorCount int) *Selector[File] {
	return &Selector[File]{downloads: map[File]*download{}, delays: make([]time.Duration, operatorCount+1)}
}

// Advance adds the time since its last call to the delay of each source that is behind.
func (s *Selector[File]) Advance(now time.Duration, timing Timing, unreachable, excluded machine.OperatorSet) {
	var lateSources machine.OperatorSet
	lateRelay := 0
	s.listOrigins = 0
	for _, d := range s.downloads {
		if d.IsList && d.isDue() && d.source == d.Origin && !d.hasOriginFailed {
			s.listOrigins.Add(d.Origin)
		}
		if !s.isSourceBehind(d) {
			continue
		}
		if d.usesRelay() {
			lateRelay = max(lateRelay, d.source)
		}
		if d.isChargedToSource() {
			lateSources.Add(d.source)
		}
	}
	for peer := range s.delays {
		if lateSources.Contains(peer) {
			s.delays[peer] += now - s.now
		}
	}
	if lateRelay != 0 {
		s.relayDelay, s.delayedRelay = s.relayDelay+now-s.now, lateRelay
	}
	// A lost operator stalls every relay after it. The cause is then known, and the ring closes around it.
	lost := unreachable
	if timing.Transfer >= MinCostlyTransfer {
		lost |= excluded
	}
	if unreachable.Contains(s.delayedRelay) || lost&^s.onceLost != 0 && s.relayDelay < wrongContentDelay {
		s.relayDelay, s.delayedRelay = 0, 0
	}
	s.onceLost |= lost
	s.now, s.timing, s.unreachable = now, timing, unreachable
	for _, d := range s.downloads {
		s.extendSchedule(d)
	}
}

// ChooseSource returns the peer from which the incomplete file should be downloading now, or 0 for none.
func (s *Selector[File]) ChooseSource(file File, request Request) int {
	d := s.updateDownload(file, request)
	if s.now < d.retryAt || s.needsSignedInput && !d.IsBroadcast && d.Hash.IsZero() {
		return 0
	}
	candidates := slices.Concat([]int{d.Relay, d.Origin}, s.listIdleHolders(d))
	if s.relayDelay >= s.timing.Stall || d.avoidsRelay {
		candidates = candidates[1:]
	}
	if s.isReservedForOrigin(d) {
		candidates = []int{d.Origin}
	} else if d.isFromHolder && d.isDue() { // Holders could otherwise take turns, and never fall behind.
		candidates = append(candidates, d.source)
	}
	if s.unreachable.Contains(d.source) && d.isDue() && (s.timing.IsLate || d.isFromHolder && d.source != d.Origin) {
		s.delays[d.source] = max(s.delays[d.source], s.timing.Stall) // They could also take turns at seeming unreachable.
	}
	candidates = slices.DeleteFunc(candidates, func(peer int) bool { return peer == 0 || s.unreachable.Contains(peer) })
	if len(candidates) == 0 {
		d.assignSource(0, s.now)
		return 0
	}
	if d.IsOptional && !d.Hash.IsZero() {
		candidates = s.skipStalledSources(d, candidates)
	}
	best := slices.MinFunc(candidates, func(a, b int) int { return cmp.Compare(s.getRank(a), s.getRank(b)) })
	// Other sources alone can make a file late, so its origin is blamed only after a turn of its own.
	isOriginsTurn := !d.hasOriginFailed && d.source != d.Origin && slices.Contains(candidates, d.Origin) && d.isDue() &&
		s.isBehind(d, d.due, d.IsBroadcast, d.source)
	if isOriginsTurn && d.IsBroadcast && (d.source == 0 || !d.usesRelay() && s.isSourceBehind(d)) {
		d.assignSource(d.Origin, s.now)
	}
	// A late round has no second turn for a failed source, even if that is on schedule.
	hasBetterSource := s.timing.IsLate && d.isDue() && s.getRank(d.source) > 0 && s.getRank(best) == 0
	// If all sources are slow, the factor 2 lengthens their turns until one suffices.
	if !slices.Contains(candidates, d.source) || hasBetterSource ||
		s.isSourceBehind(d) && s.delays[d.source] >= 2*s.getRank(best)+s.timing.Stall && !s.isOriginBusy(d) {
		d.hasOriginFailed = d.hasOriginFailed || d.source == d.Origin
		d.assignSource(best, s.now)
	}
	return d.source
}

// isReservedForOrigin reports whether the origin of a broadcast file has its turn before all other sources, even if
// it has failed with earlier files. A late round has no time to wait for the holders first, and then for the origin.
func (s *Selector[File]) isReservedForOrigin(d *download) bool {
	if !s.timing.IsLate || !d.IsBroadcast || !d.isDue() || d.hasOriginFailed || s.unreachable.Contains(d.Origin) {
		return false
	}
	return d.source != d.Origin || !s.isSourceBehind(d)
}

// listIdleHolders omits listOrigins for a broadcast file. It would share their rate with their
// own list, so malicious operators could make an honest origin late by giving only it their files.
func (s *Selector[File]) listIdleHolders(d *download) []int {
	if !d.IsBroadcast {
		return d.Holders
	}
	return slices.DeleteFunc(slices.Clone(d.Holders), s.listOrigins.Contains)
}

// skipStalledSources removes the candidates that have fallen behind with the optional file of d,
// unless all have. That adds nothing to their delays.
func (s *Selector[File]) skipStalledSources(d *download, candidates []int) []int {
	if d.source != 0 && s.isBehind(d, start{d.assigned.time + s.timing.Stall, d.assigned.fraction}, d.IsBroadcast, d.source) {
		d.stalledSources.Add(d.source)
	}
	if remaining := slices.DeleteFunc(slices.Clone(candidates), d.stalledSources.Contains); len(remaining) > 0 {
		return remaining
	}
	d.stalledSources, d.assigned = 0, start{s.now, d.fraction}
	return candidates
}

// getRank is 0 for all peers that have not failed, and otherwise their delay.
func (s *Selector[File]) getRank(peer int) time.Duration {
	if s.delays[peer] < s.timing.Stall {
		return 0
	}
	return s.delays[peer]
}

func (s *Selector[File]) updateDownload(file File, request Request) *download {
	d := s.downloads[file]
	if d == nil {
		d = new(download)
		s.downloads[file] = d
	}
	if d.Hash != request.Hash || d.Origin != request.Origin {
		d.due, d.assigned, d.isWrong = start{time: s.now}, start{time: s.now}, false
		d.hasOriginFailed, d.isFromHolder, d.brokenSource, d.slack = false, false, 0, 0
	}
	d.Request, d.isRequested = request, true
	d.isFromHolder = d.isFromHolder || slices.Contains(d.Holders, d.source)
	d.hasOriginFailed = d.hasOriginFailed || s.delays[d.Origin] >= wrongContentDelay
	return d
}

// Prune forgets the downloads that no call has named since the last Prune. So a file is
// timed only while it is being fetched.
func (s *Selector[File]) Prune() {
	maps.DeleteFunc(s.downloads, func(_ File, d *download) bool { return !d.isRequested })
	for _, d := range s.downloads {
		d.isRequested = false
	}
}

// ObserveProgress records that fraction of file is held.
func (s *Selector[File]) ObserveProgress(file File, fraction float64) {
	if d := s.downloads[file]; d != nil {
		if duration := time.Duration((fraction - d.fraction) * float64(s.getBroadcastTime(d))); duration > 0 {
			d.flowsUntil = min(max(d.flowsUntil, s.now)+duration, s.now+s.timing.Stall)
		}
		d.fraction, d.brokenSource = fraction, 0
	}
}

// ObserveError records that the source of file has refused or broken the transfer. It is
// behind until more bytes arrive. The error itself is no fault: an honest peer deletes a file
// if its input changes, or if it learns of an exclusion a moment earlier.
func (s *Selector[File]) ObserveError(file File, request Request) {
	d := s.updateDownload(file, request)
	d.brokenSource, d.retryAt = d.source, s.now+retryDelay
}

// ObserveWrongChunk records that the source of file has sent a chunk that request.Hash does not have.
func (s *Selector[File]) ObserveWrongChunk(file File, request Request) {
	d := s.updateDownload(file, request)
	s.delays[d.source] += wrongContentDelay
	s.distrustRelays()
	d.isWrong, d.retryAt = d.isWrong || d.source == d.Origin, s.now+retryDelay
	d.assignSource(0, s.now)
}

// ObserveMismatch records that the complete file had another hash than request.Hash, and was deleted. That proves
// nothing against unverifiedSources: the origin may have shuffled again, and a relay passes on what it receives.
// They answer only for the time since the signature.
func (s *Selector[File]) ObserveMismatch(file File, request Request, unverifiedSources machine.OperatorSet) {
	d := s.updateDownload(file, request)
	switch delay := s.now - d.due.time; unverifiedSources {
	case 0: // The bytes were verified against another hash of the same origin.
		d.retryAt = s.now + retryDelay
	case machine.NewOperatorSet(d.Origin):
		s.delays[d.Origin] += delay
	default:
		s.relayDelay, d.avoidsRelay = s.relayDelay+delay, true
		s.distrustRelays()
	}
	s.needsSignedInput = s.needsSignedInput || !d.IsBroadcast && unverifiedSources != 0
	d.fraction = 0
	d.assignSource(0, s.now)
}

// distrustRelays ends the relaying of a round that has seen wrong bytes, unless direct copies are costly.
func (s *Selector[File]) distrustRelays() {
	if s.timing.Transfer < MinCostlyTransfer {
		s.relayDelay, s.delayedRelay = wrongContentDelay, 0
	}
}

// ObserveRestart records that the held part of file was deleted for its new source.
func (s *Selector[File]) ObserveRestart(file File) {
	d := s.downloads[file]
	d.fraction, d.assigned = 0, start{time: s.now}
}

// GetFailedPeers returns the peers that are unreachable, or whose delay has reached Timing.Stall.
func (s *Selector[File]) GetFailedPeers() machine.OperatorSet {
	failed := s.unreachable
	for peer := 1; peer < len(s.delays); peer++ {
		if s.getRank(peer) > 0 {
			failed.Add(peer)
		}
	}
	return failed
}
