package decryption

import (
	"slices"

	"petrel.example/petrel/internal/machine"
)

// Some slice always has one of the slowest verifiers among its default sharers. So an operator
// whose gate is open makes extra shares, without a request, for the slices that still lack a quorum.

// MinExtraShareRowCount is the size from which the verifiers differ by more than a share takes.
const MinExtraShareRowCount = 8192

func (d *Decryption) hasExtraShares() bool {
	return d.chain.RowCount >= MinExtraShareRowCount
}

// isShareExpected reports whether operator may make a share of s without a request.
func (d *Decryption) isShareExpected(s *sliceRun, operator int) bool {
	return d.isDefaultSharer(s, operator) || d.hasExtraShares() && slices.Contains(d.chain.Order, operator)
}

// updateAnnouncers adds the operators that have released a share. No Status can remove one.
func (d *Decryption) updateAnnouncers() {
	for operator := 1; operator <= d.Env.OperatorCount(); operator++ {
		for _, key := range d.Statuses.GetStatus(operator).ShareKeys {
			if key.Chain == d.chain.StageID && key.Slice >= 0 && key.Slice < len(d.slices) {
				d.slices[key.Slice].announcers.Add(operator)
			}
		}
	}
	for _, s := range d.slices {
		s.announcers |= d.Env.SelectOperators(s.isShareAnnounced)
		d.gatedOperators |= s.announcers
	}
}

// listGatedSharers returns the operators whose share of s waits for no gate.
func (d *Decryption) listGatedSharers(s *sliceRun) machine.OperatorSet {
	return s.announcers | d.gatedOperators&listDefaultSharers(d.Env, d.chain.Order, s.Index)
}

// planExtraShare makes one extra share at a time, for the slice that has the fewest sharers at its start.
// Each operator breaks ties from another slice on.
func (d *Decryption) planExtraShare() {
	countMissing := func(s *sliceRun) int {
		if d.isDefaultSharer(s, d.Env.Self) || d.findEncryption(s).IsDone() {
			return 0
		}
		return d.Env.Quorum() - d.listGatedSharers(s).Len()
	}
	if d.extraSlice != nil && countMissing(d.extraSlice) <= 0 {
		d.extraSlice = nil
	}
	if d.extraSlice == nil && d.hasExtraShares() && slices.Contains(d.chain.Order, d.Env.Self) {
		maxMissingCount := 0
		for i := range d.slices {
			if s := d.slices[(i+d.Env.Self)%len(d.slices)]; countMissing(s) > maxMissingCount {
				d.extraSlice, maxMissingCount = s, countMissing(s)
			}
		}
	}
	if d.extraSlice != nil {
		d.planEncryption(d.extraSlice)
	}
}
