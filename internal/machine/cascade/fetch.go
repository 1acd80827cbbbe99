package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine"
)

// minRelayedRowCount is the round size from which lists and proofs travel around
// the ring. Below it, eight direct copies take less time than eight relays.
const minRelayedRowCount = 8192

func (r *round) isHeld(file File) bool { return slices.Contains(r.heldFiles, file) }

func (r *round) addHeldFile(file File) {
	if !r.isHeld(file) {
		r.heldFiles = append(r.heldFiles, file)
	}
}

// isObtainable reports whether file is held, or an unsuspected peer holds or produces it.
func (r *round) isObtainable(file File, producer int) bool {
	if producer != r.env.Self && !r.isSuspected(producer) || r.isHeld(file) {
		return true
	}
	for peer, files := range r.peerFiles {
		if slices.Contains(files, file) && !r.isSuspected(peer) {
			return true
		}
	}
	return false
}

// listSources returns the peers to ask for file. A relayed file comes from the
// nearest responsive predecessor, so that each link carries it once. The producer
// is next, so that slow relays cannot get it skipped, and then the other holders.
func (r *round) listSources(file File, producer int) []int {
	var preferred, holders []int
	isRelayed := file.Kind != ShareFile && file.RowCount >= minRelayedRowCount
	for _, peer := range r.listPredecessors() {
		switch {
		case r.isResponsive(peer) && (isRelayed || peer == producer):
			preferred = append(preferred, peer)
		case !r.isSuspected(peer) && (peer == producer || slices.Contains(r.peerFiles[peer], file)):
			holders = append(holders, peer)
		}
		isRelayed = isRelayed && peer != producer && len(preferred) == 0
	}
	return append(preferred, holders...)
}

func (r *round) planFetches(last *stage) {
	if last == nil {
		return
	}
	for _, s := range last.chain {
		r.planFetch(s.getListFile(), s.Operator)
		if s.shuffle != nil {
			r.planFetch(s.getProofFile(), s.Operator)
		}
	}
}

func (r *round) planFetch(file File, producer int) {
	if r.isHeld(file) {
		return
	}
	sources, key := r.listSources(file, producer), taskKey{kind: fetchTask, file: file}
	newJob := func(t Task) machine.Job { return Fetch{t, file, sources} }
	if t := r.findTask(key); t != nil && !slices.Equal(t.sources, sources) {
		r.env.Start(newJob(t.Task))
	}
	if t := r.planTask(key, newJob); t != nil {
		t.sources, t.producer = sources, producer
	}
}
