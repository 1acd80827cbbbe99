package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// fetchRetryDelay separates two downloads of a file after a source has failed.
const fetchRetryDelay = 100 * time.Millisecond

// fileState is what this operator has of a file.
type fileState struct {
	File
	hash   protocol.Hash // Zero until the file is complete.
	writer *task         // The running job that produces or downloads it.

	// expectedHash comes from a signed record. The file has been due since dueAt, on the progress clock.
	expectedHash protocol.Hash
	dueAt        time.Duration
	plannedPass  int

	source          int
	sourceStartedAt time.Duration // On the progress clock.
	triedSources    machine.OperatorSet
	hasFailed       bool // A source has failed, timed out or sent other bytes since the record was signed.
	// isSourceLiable is set if source supplies every byte, after the record was signed.
	isSourceLiable  bool
	hasOriginLied   bool // The origin was liable for other bytes than the signed ones.
	hasOriginFailed bool // The origin was abandoned since the file has been due.
	// wastedTimes holds, by source, how long it took to complete the file with other bytes without being liable.
	wastedTimes map[int]time.Duration
	retryAt     time.Duration
}

// download says where a file can be had.
type download struct {
	file File
	hash protocol.Hash // Zero until a signed record gives it.
	// origin is the operator that must serve the file. relay, if not 0, is asked
	// first, and may still be receiving the file itself.
	origin, relay int
}

func (r *round) openFile(file File) *fileState {
	state := r.fileByKey[file]
	if state == nil {
		state = &fileState{File: file, wastedTimes: map[int]time.Duration{}}
		r.files, r.fileByKey[file] = append(r.files, state), state
	}
	return state
}

// getHash returns the hash of a complete file, and otherwise zero.
func (r *round) getHash(file File) protocol.Hash {
	if state := r.fileByKey[file]; state != nil {
		return state.hash
	}
	return protocol.Hash{}
}

func (r *round) isHeld(file File) bool { return !r.getHash(file).IsZero() }

// findFiles returns a held file for each of hashes, or nil if one is missing.
func (r *round) findFiles(hashes []protocol.Hash) (files []File) {
	for _, hash := range hashes {
		index := slices.IndexFunc(r.files, func(state *fileState) bool { return state.hash == hash })
		if index < 0 || hash.IsZero() {
			return nil
		}
		files = append(files, r.files[index].File)
	}
	return files
}

// dropFile deletes the content of a file, and removes the tasks that read or write it.
func (r *round) dropFile(file File) {
	state := r.fileByKey[file]
	if state == nil {
		return
	}
	state.hash, state.source = protocol.Hash{}, 0
	for _, t := range r.tasks {
		if slices.Contains(t.inputs, file) || slices.Contains(t.outputs, file) {
			r.removeTask(t)
		}
	}
	r.env.Start(DropFile{r.number, file})
}

// dropFilesExcept forgets all files outside scopes, unless evidence is being checked against them.
func (r *round) dropFilesExcept(scopes []protocol.Hash) {
	r.files = slices.DeleteFunc(r.files, func(state *fileState) bool {
		isEvidence := func(t *task) bool {
			return t.key.kind == evidenceTask && t.state == taskRunning && slices.Contains(t.inputs, state.File)
		}
		isUnused := !slices.Contains(scopes, state.Scope) && !slices.ContainsFunc(r.tasks, isEvidence)
		if isUnused {
			r.dropFile(state.File)
			delete(r.fileByKey, state.File)
		}
		return isUnused
	})
}

// planFetch downloads a file unless it is held or being produced here. It reports
// whether the file is held with the signed hash.
func (r *round) planFetch(d download) bool {
	state := r.openFile(d.file)
	// If an operator has signed two contents for one name, the pass's first one counts.
	if !d.hash.IsZero() && state.plannedPass != r.passCount {
		// Time in which the file was not being fetched does not count against its origin.
		if state.expectedHash != d.hash || state.plannedPass != r.passCount-1 {
			state.expectedHash, state.dueAt, state.sourceStartedAt = d.hash, r.clock, r.clock
			state.hasOriginLied, state.hasOriginFailed = false, false
			state.triedSources.Remove(d.origin)
		}
		state.plannedPass = r.passCount
		if !state.hash.IsZero() && state.hash != d.hash {
			if state.isSourceLiable {
				state.hasOriginLied = state.hasOriginLied || state.source == d.origin
				r.abandonSource(state, d)
			} else {
				state.wastedTimes[state.source] = r.clock - state.sourceStartedAt
			}
			r.dropFile(d.file)
		} else if state.hash == d.hash {
			state.dueAt = r.clock // In case the local copy is damaged later.
			r.failedSources.Remove(state.source)
			state.source = 0
		}
	}
	if state.hash.IsZero() && (state.writer == nil || state.writer.key.kind == fetchTask) {
		r.continueDownload(state, d)
	}
	return !d.hash.IsZero() && state.hash == d.hash
}

func (r *round) continueDownload(state *fileState, d download) {
	key := taskKey{kind: fetchTask, file: d.file}
	if t := r.taskByKey[key]; t != nil {
		if !t.isRejected() && !r.isSourceLate(state, d) && !r.peers.IsSuspected(state.source) {
			t.isPlanned = true
			return
		}
		r.abandonSource(state, d)
		r.removeTask(t)
	}
	if r.env.Uptime < state.retryAt {
		return
	}
	if source := r.chooseSource(state, d); source != 0 {
		r.planTask(key, func(t *task) Job {
			t.outputs = []File{d.file}
			state.isSourceLiable = state.source == 0 && !state.expectedHash.IsZero()
			state.source, state.sourceStartedAt = source, r.clock
			// Peers allow one timeout for each faulty source. After that, a slow honest one gets its full time.
			if !r.hasWaited(state.dueAt, recordTimeoutCount+r.getMaxFaultCount()) {
				state.sourceStartedAt -= state.wastedTimes[source]
			}
			return Fetch{t.Task, d.file, source}
		})
	}
}

func (r *round) abandonSource(state *fileState, d download) {
	state.hasOriginFailed = state.hasOriginFailed || state.source == d.origin
	if state.triedSources.Contains(state.source) {
		state.triedSources = 0 // The cycle has started again.
	}
	state.triedSources.Add(state.source)
	if !state.expectedHash.IsZero() && slices.Contains(r.peerStatuses[state.source].Files, state.expectedHash) {
		r.failedSources.Add(state.source) // A relay that lacks the file is not at fault.
	}
	state.hasFailed, state.retryAt = !state.expectedHash.IsZero(), r.env.Uptime+fetchRetryDelay
}

// chooseSource cycles through the relay, the origin and the peers that say they hold
// the file, with failed sources last. It returns 0 if all of them are suspected.
func (r *round) chooseSource(state *fileState, d download) int {
	sources := []int{d.relay, d.origin}
	if !state.expectedHash.IsZero() {
		for _, peer := range r.listPredecessors(r.ring) {
			if slices.Contains(r.peerStatuses[peer].Files, state.expectedHash) {
				sources = append(sources, peer)
			}
		}
		// The origin of an overdue file can be accused only once it has been asked.
		if state.hasOriginFailed || !r.hasWaited(state.dueAt, fileTimeoutCount) {
			sources = append(slices.DeleteFunc(slices.Clone(sources), r.failedSources.Contains), sources...)
		}
	}
	sources = slices.DeleteFunc(sources, func(peer int) bool { return peer == 0 || peer == r.env.Self || r.peers.IsSuspected(peer) })
	if len(sources) == 0 {
		return 0
	}
	return sources[max(0, slices.IndexFunc(sources, func(peer int) bool { return !state.triedSources.Contains(peer) }))]
}

// isSourceLate reports whether a download has taken one timeout. One from a source
// that has failed before gets a quarter, if there is a better source to try.
func (r *round) isSourceLate(state *fileState, d download) bool {
	if state.expectedHash.IsZero() || r.clock-state.sourceStartedAt <= r.getTimeout()/4 {
		return false
	} else if r.hasWaited(state.sourceStartedAt, 1) {
		return true
	}
	next := r.chooseSource(state, d)
	return r.failedSources.Contains(state.source) && !(r.failedSources | state.triedSources).Contains(next)
}

// MinRelayedRowCount is the size from which lists travel around the ring. Below it,
// direct copies arrive sooner. Tests lower it.
var MinRelayedRowCount = 4096

// findRelay returns the nearest usable predecessor on the ring other than avoided.
// A list that every operator takes from its relay crosses each link once.
func (r *round) findRelay(origin, avoided int) int {
	if r.input.RowCount < MinRelayedRowCount {
		return 0
	}
	for _, peer := range r.listPredecessors(r.ring) {
		if !r.peers.IsSuspected(peer) && (peer == origin || peer != avoided && !r.excluded.Contains(peer)) {
			return peer
		}
	}
	return 0
}

func (r *round) planPreload(file File) {
	r.planTask(taskKey{kind: preloadTask, file: file}, func(t *task) Job {
		t.inputs = []File{file}
		return Preload{t.Task, file}
	})
}

// planFileCheck rehashes the files of a round that is late. A damaged copy would
// otherwise fail at every peer that fetches it, and never here.
func (r *round) planFileCheck() {
	if !r.hasWaited(r.filesCheckedAt, fileTimeoutCount) {
		return
	}
	if t := r.planTask(taskKey{kind: fileCheckTask}, func(t *task) Job { return CheckFiles{t.Task} }); t.isDone() {
		r.filesCheckedAt = r.clock
		r.removeTask(t)
	}
}
