package mixer

import "petrel.example/petrel/internal/machine/cascade/job"

// ComputeCheckRow is the first part of a CheckSlice of round 1.
func (m *Mixer) ComputeCheckRow(claimed job.Plaintexts) (isKept bool, err error) {
	m.mutex.Lock()
	r := m.openRound(1)
	list, plaintexts := r.openFile(claimed.List.GetFile()), r.openFile(claimed.File)
	m.mutex.Unlock()
	_, err = r.computeCheckRow(r.ctx, claimed, list, plaintexts)
	return plaintexts.checkRow.Load() != nil, err
}

// WaitForTasks returns once the started jobs have ended, including those without a result.
func (m *Mixer) WaitForTasks() { m.goroutines.Wait() }

// WatchPreparedShares returns a function that counts the prepared shares of round 1 that w holds.
func (w *Worker) WatchPreparedShares() (countShares func() int) {
	w.mutex.Lock()
	r := w.rounds[1]
	w.mutex.Unlock()
	return func() (count int) {
		for _, file := range r.listFiles() {
			for _, prepared := range file.preparedShares {
				if prepared.share != nil {
					count++
				}
			}
		}
		return count
	}
}
