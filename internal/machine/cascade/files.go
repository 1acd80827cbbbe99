package cascade

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/protocol"
)

// fileState is what this operator has of a file.
type fileState struct {
	job.File
	nameID protocol.Hash
	hash   protocol.Hash // Zero until the file is complete.
	writer *task         // The running job that produces or downloads it.
	supply supply        // Of the bytes that have been downloaded.
	// retryAt is the Env.Uptime before which a private copy that had wrong content is not downloaded again.
	retryAt time.Duration
}

// getNameID returns the value that stands for f in Status.FileNames.
func getNameID(f job.File) protocol.Hash {
	return sha256.Sum256(binary.BigEndian.AppendUint64(append(f.Scope[:], byte(f.Kind), byte(f.Operator), byte(f.Slice)), uint64(f.RowCount)))
}

func (w *workspace) openFile(file job.File) *fileState {
	state := w.fileByKey[file]
	if state == nil {
		state = &fileState{File: file, nameID: getNameID(file)}
		w.files, w.fileByKey[file] = append(w.files, state), state
	}
	return state
}

// getHash returns the hash of a complete file, and otherwise zero.
func (w *workspace) getHash(file job.File) protocol.Hash {
	if state := w.fileByKey[file]; state != nil {
		return state.hash
	}
	return protocol.Hash{}
}

func (w *workspace) isHeld(file job.File) bool { return !w.getHash(file).IsZero() }

// holdsFiles reports whether each of files is complete, and has the hash at its index in hashes.
func (w *workspace) holdsFiles(files []job.File, hashes []protocol.Hash) bool {
	return slices.EqualFunc(files, hashes, func(file job.File, hash protocol.Hash) bool { return !hash.IsZero() && w.getHash(file) == hash })
}

// dropFile deletes the content of a file, and removes the tasks that read or write it.
func (w *workspace) dropFile(file job.File) {
	state := w.fileByKey[file]
	if state == nil {
		return
	}
	state.hash, state.supply = protocol.Hash{}, supply{}
	for _, t := range w.tasks {
		if slices.Contains(t.inputs, file) || slices.Contains(t.outputs, file) {
			w.removeTask(t)
		}
	}
	w.env.Start(job.DropFile{Round: w.round, File: file})
}

// dropFilesExcept forgets all files outside scopes, unless evidence is being checked against them.
func (w *workspace) dropFilesExcept(scopes []protocol.Hash) {
	w.files = slices.DeleteFunc(w.files, func(state *fileState) bool {
		isEvidence := func(t *task) bool {
			return t.key.kind == evidenceTask && t.state == taskRunning && slices.Contains(t.inputs, state.File)
		}
		isUnused := !slices.Contains(scopes, state.Scope) && !slices.ContainsFunc(w.tasks, isEvidence)
		if isUnused {
			w.dropFile(state.File)
			delete(w.fileByKey, state.File)
		}
		return isUnused
	})
}

// offerFile starts an Offer, unless the round has started the same one.
func (w *workspace) offerFile(file job.File, urgency job.Urgency, peers ...int) {
	if offer := (job.Offer{Round: w.round, File: file, Peers: newOperatorSet(peers...), Urgency: urgency}); !w.offers[offer] {
		w.offers[offer] = true
		w.env.Start(offer)
	}
}

// listServedFiles returns the name IDs and the hashes of the complete files that peers can request.
func (w *workspace) listServedFiles() (held []HeldFile) {
	for _, state := range w.files {
		if !state.hash.IsZero() && state.Holder == 0 {
			held = append(held, HeldFile{NameID: state.nameID, Hash: state.hash})
		}
	}
	return held
}

func (w *workspace) planPreload(file job.File) {
	w.planTask(taskKey{kind: preloadTask, file: file}, func(t *task) job.Job {
		t.inputs = []job.File{file}
		return job.Preload{Task: t.Task, File: file}
	})
}

// planFileCheck rehashes the files of a round that is late. A damaged copy would
// otherwise fail at every peer that fetches it, and never here.
func (w *workspace) planFileCheck(now progressTime, interval time.Duration) {
	if now.since(w.filesCheckedAt) <= interval {
		return
	}
	if t := w.planTask(taskKey{kind: fileCheckTask}, func(t *task) job.Job { return job.CheckFiles{Task: t.Task} }); t.isDone() {
		w.filesCheckedAt = now
		w.removeTask(t)
	}
}
