package sources

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
)

// This file keeps the bytes of different sources apart, so that wrong content names its source.

// MinCostlyTransfer is the Timing.Transfer below which repeating a download is better than risking mixed bytes.
const MinCostlyTransfer = time.Second

// minResumedFraction leaves a whole prioritized copy, since an offer covers a file and a quarter.
const minResumedFraction = 0.75

// isStrict reports whether no download uses a relay or mixes sources, and each broadcast file stays
// at its origin. Outside a late round, that starts once a source has provably served wrong content.
func (s *Selector[File]) isStrict() bool {
	return s.timing.IsLate || s.timing.Transfer < MinCostlyTransfer && s.hasSeenWrongContent
}

func (s *Selector[File]) usesParallelSources(request Request) bool {
	return s.isStrict() && request.IsBroadcast && request.isDue()
}

// ListParallelSources returns the holders from which the incomplete file should be downloading now, each
// into a copy of its own. There are none while the origin has not failed and has time left.
func (s *Selector[File]) ListParallelSources(file File, request Request) []int {
	d, allowance := s.updateDownload(file, request), s.timing.Queue+s.timing.Transfer
	if d.EarlierCopyCount > 0 {
		allowance = s.getQueueTime(d) + s.timing.Transfer
	} else if d.IsList {
		allowance = max(allowance, s.timing.ListBroadcast)
	}
	if s.usesParallelSources(request) && (s.GetFailedPeers().Contains(d.Origin) || s.now > d.due.time+allowance) {
		for _, holder := range s.listIdleHolders(d) {
			d.parallelSources.Add(holder)
		}
		d.hasOriginFailed = d.hasOriginFailed || s.now > d.due.time+allowance
		return slices.Collect(d.parallelSources.All())
	}
	return nil
}

// MayMixSources reports whether the download of file may keep the bytes of previousSources. If such a file is
// wrong, no source can be blamed, and a shuffler has used up its prioritized copy from the last one.
func (s *Selector[File]) MayMixSources(file File, request Request, previousSources machine.OperatorSet) bool {
	isNearlyComplete := s.updateDownload(file, request).fraction >= minResumedFraction
	shouldResume := !s.hasMixedWrongBytes && (isNearlyComplete || previousSources&^s.unreachable == 0 ||
		s.timing.Transfer >= MinCostlyTransfer)
	return !request.isDue() || !s.isStrict() && (request.IsBroadcast || shouldResume)
}

// ObserveRestart records that the held part of file was deleted for its new source.
func (s *Selector[File]) ObserveRestart(file File) {
	d := s.downloads[file]
	d.fraction, d.assigned = 0, start{time: s.now}
}
