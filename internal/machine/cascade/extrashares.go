package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine"
)

// Some slice always has one of the slowest verifiers among its default sharers. So an operator
// whose gate is open makes extra shares, without a request, for the slices that still lack a quorum.

func (d *decryption) hasExtraShares() bool {
	return d.chain.RowCount >= minProbedRowCount
}

// isShareExpected reports whether operator may make a share of s without a request.
func (d *decryption) isShareExpected(s *sliceRun, operator int) bool {
	return d.isDefaultSharer(s, operator) || d.hasExtraShares() && slices.Contains(d.chain.order, operator)
}

// updateAnnouncers adds the operators that have released a share. No Status can remove one.
func (d *decryption) updateAnnouncers() {
	for operator := range d.statuses.byPeer {
		for _, key := range d.statuses.byPeer[operator].ShareKeys {
			if key.Chain == d.chain.id && key.Slice >= 0 && key.Slice < len(d.slices) {
				d.slices[key.Slice].announcers.Add(operator)
			}
		}
	}
	for _, s := range d.slices {
		s.announcers |= selectOperators(d.env, s.isShareAnnounced)
		d.gatedOperators |= s.announcers
	}
}

// listGatedSharers returns the operators whose share of s waits for no gate.
func (d *decryption) listGatedSharers(s *sliceRun) machine.OperatorSet {
	return s.announcers | d.gatedOperators&d.defaultSharers.listSharers(d.chain.order, s.index)
}

// planExtraShare makes one extra share at a time, for the slice that has the fewest sharers at its start.
// Each operator breaks ties from another slice on.
func (d *decryption) planExtraShare() {
	countMissing := func(s *sliceRun) int {
		if d.isDefaultSharer(s, d.env.Self) || d.findEncryption(s).isDone() {
			return 0
		}
		return d.env.Quorum() - d.listGatedSharers(s).Len()
	}
	if d.extraSlice != nil && countMissing(d.extraSlice) <= 0 {
		d.extraSlice = nil
	}
	if d.extraSlice == nil && d.hasExtraShares() && slices.Contains(d.chain.order, d.env.Self) {
		maxMissingCount := 0
		for i := range d.slices {
			if s := d.slices[(i+d.env.Self)%len(d.slices)]; countMissing(s) > maxMissingCount {
				d.extraSlice, maxMissingCount = s, countMissing(s)
			}
		}
	}
	if d.extraSlice != nil {
		d.planEncryption(d.extraSlice)
	}
}
