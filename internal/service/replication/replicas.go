package replication

import (
	"cmp"
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/service/archive"
)

// roundRange is the rounds from First to Last, both included.
type roundRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// compareRound orders r against round for a binary search. It returns 0 if r contains round.
func (r roundRange) compareRound(round uint64) int {
	return cmp.Compare(min(max(round, r.First), r.Last), round)
}

// inventory is one operator's report of the transcripts that it has.
type inventory struct {
	// FirstRetainedRound is the first round that the operator's retention covers.
	FirstRetainedRound uint64 `json:"first_retained_round"`
	// Held lists the rounds with a complete transcript, in ascending order.
	Held []roundRange `json:"held"`
	// UnscannedRound is the last round that the operator has not looked at since its start.
	UnscannedRound uint64 `json:"unscanned_round,omitempty"`
	// IsPermanent means that the operator has no retention.
	IsPermanent bool `json:"is_permanent,omitempty"`
	// Evidence is set only in the reports of peers.
	Evidence []archive.EvidenceKey `json:"evidence,omitempty"`
}

func (i inventory) hasRound(round uint64) bool {
	_, isFound := slices.BinarySearchFunc(i.Held, round, roundRange.compareRound)
	return isFound
}

// segment is a range of rounds about which every inventory says the same.
type segment struct {
	roundRange
	isHeld        bool                // This operator has the transcripts.
	holders       machine.OperatorSet // The peers that have them.
	retainerCount int                 // The operators whose retention covers them, this one included.
	scanningCount int                 // The peers that do not know yet whether they have them. They are not in retainerCount.
	absentCount   int                 // The peers that would be in retainerCount, but have stopped answering.
}

func (s segment) countCopies() int {
	if s.isHeld {
		return s.holders.Len() + 1
	}
	return s.holders.Len()
}

// survey holds the answers to one request for all peers' inventories.
type survey struct {
	inventories map[int]inventory // By roster index.
	// lastRound is the last round that peers had time to publish before they answered.
	lastRound uint64
	// absentFirstRounds estimates FirstRetainedRound for each peer that has stopped answering.
	absentFirstRounds []uint64
}

// replicaCounts says who has the transcript of each round that this operator retains. It is immutable.
type replicaCounts struct {
	own      inventory
	survey   survey
	segments []segment // Consecutive, in ascending order.
	status   wire.TranscriptStatus
}

// newReplicaCounts takes time in proportion to the number of ranges, not of rounds.
func newReplicaCounts(own inventory, latestRound uint64, peers survey, quorum int) *replicaCounts {
	starts := []uint64{own.FirstRetainedRound, peers.lastRound + 1, latestRound + 1}
	starts = append(starts, peers.absentFirstRounds...)
	addStarts := func(report inventory) {
		starts = append(starts, report.FirstRetainedRound, report.UnscannedRound+1)
		for _, held := range report.Held {
			starts = append(starts, held.First, held.Last+1)
		}
	}
	addStarts(own)
	for _, report := range peers.inventories {
		addStarts(report)
	}
	starts = slices.DeleteFunc(starts, func(round uint64) bool { return round < own.FirstRetainedRound || round > latestRound+1 })
	slices.Sort(starts)
	starts = slices.Compact(starts)

	c := &replicaCounts{own: own, survey: peers}
	for i, first := range starts[:len(starts)-1] {
		next := segment{roundRange: roundRange{first, starts[i+1] - 1}, isHeld: own.hasRound(first), retainerCount: 1}
		for peer, report := range peers.inventories {
			if report.hasRound(first) {
				next.holders.Add(peer)
			}
			if first <= report.UnscannedRound {
				next.scanningCount++
			} else if first >= report.FirstRetainedRound {
				next.retainerCount++
			}
		}
		for _, firstRetainedRound := range peers.absentFirstRounds {
			if first >= firstRetainedRound {
				next.absentCount++
			}
		}
		c.segments = append(c.segments, next)
	}
	c.status = c.summarizeSegments(quorum)
	return c
}

// findSegment returns the segment of round, which is zero if this operator does not retain round.
func (c *replicaCounts) findSegment(round uint64) segment {
	if index, isFound := slices.BinarySearchFunc(c.segments, round, segment.compareRound); isFound {
		return c.segments[index]
	}
	return segment{}
}

func (c *replicaCounts) summarizeSegments(quorum int) wire.TranscriptStatus {
	status := wire.TranscriptStatus{FirstRetainedRound: c.own.FirstRetainedRound}
	listed := []wire.RoundCopies{}
	for _, s := range c.segments {
		roundCount, copyCount, isSurveyed := s.Last-s.First+1, s.countCopies(), s.Last <= c.survey.lastRound
		if !s.isHeld {
			status.MissingCount += roundCount
			if copyCount > 0 || !isSurveyed {
				status.BackfillCount += roundCount
			}
		}
		// Without a quorum of answers nothing is surveyed, and nothing shows that another copy exists.
		if (isSurveyed || len(c.survey.inventories)+1 < quorum) && s.isHeld && copyCount == 1 {
			status.SoleCopyCount += roundCount
		}
		if !isSurveyed || copyCount >= min(quorum, s.retainerCount+s.absentCount) {
			continue
		}
		if copyCount > 0 {
			status.UnderReplicatedCount += roundCount
		}
		if copyCount >= s.retainerCount {
			status.AwaitingPeersCount += roundCount
		}
		if last := len(listed) - 1; last >= 0 && listed[last].LastRound+1 == s.First && listed[last].CopyCount == copyCount {
			listed[last].LastRound = s.Last
		} else {
			listed = append(listed, wire.RoundCopies{FirstRound: s.First, LastRound: s.Last, CopyCount: copyCount})
		}
	}
	slices.SortStableFunc(listed, func(a, b wire.RoundCopies) int { return cmp.Compare(a.CopyCount, b.CopyCount) })
	status.UnderReplicated = listed[:min(len(listed), wire.MaxUnderReplicatedRanges)]
	return status
}

// isUnobtainable reports whether no peer can be expected to supply the transcript of
// round. No peer that answered has it, and either all answered or some have pruned it.
func (c *replicaCounts) isUnobtainable(round uint64, operatorCount int) bool {
	s, answerCount := c.findSegment(round), len(c.survey.inventories)+1
	return round <= c.survey.lastRound && s.holders.Len() == 0 && s.scanningCount == 0 && (answerCount == operatorCount || s.retainerCount < answerCount)
}
