package mixer

import "petrel.example/petrel/internal/machine/cascade/job"

// ComputeCheckRow is the first part of a CheckSlice of round 1. Only package cascade can name the file of a GatedList.
func (m *Mixer) ComputeCheckRow(claimed job.Plaintexts, list job.File) (isKept bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	r := m.openRound(1)
	_, err = r.computeCheckRow(r.ctx, claimed, r.openFile(list), r.openFile(claimed.File))
	return r.openFile(claimed.File).checkRow.Load() != nil, err
}
