package workspace

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/protocol"
)

// FileState is what this operator has of a file.
type FileState struct {
	job.File
	nameID protocol.Hash
	Hash   protocol.Hash // Zero until the file is complete.
	Writer *Task         // The running job that produces or downloads it.
	// HasBytes is set once a download has made progress.
	HasBytes bool
	// UnverifiedSources were asked for the file without its hash.
	UnverifiedSources machine.OperatorSet
}

// getNameID returns the value that stands for f in a HeldFile.
func getNameID(f job.File) protocol.Hash {
	return sha256.Sum256(binary.BigEndian.AppendUint64(append(f.Scope[:], byte(f.Kind), byte(f.Operator), byte(f.Slice)),
		uint64(f.RowCount)))
}

// OpenFile returns the state of file, and creates it if there is none.
func (w *Workspace) OpenFile(file job.File) *FileState {
	state := w.fileByKey[file]
	if state == nil {
		state = &FileState{File: file, nameID: getNameID(file)}
		w.files, w.fileByKey[file] = append(w.files, state), state
	}
	return state
}

// FindFile returns the state of file, or nil.
func (w *Workspace) FindFile(file job.File) *FileState { return w.fileByKey[file] }

// ListFiles returns the states of all files.
func (w *Workspace) ListFiles() []*FileState { return w.files }

// GetHash returns the hash of a complete file, and otherwise zero.
func (w *Workspace) GetHash(file job.File) protocol.Hash {
	if state := w.fileByKey[file]; state != nil {
		return state.Hash
	}
	return protocol.Hash{}
}

// IsHeld reports whether file is complete.
func (w *Workspace) IsHeld(file job.File) bool { return !w.GetHash(file).IsZero() }

// HoldsFiles reports whether each of files is complete, and has the hash at its index in hashes.
func (w *Workspace) HoldsFiles(files []job.File, hashes []protocol.Hash) bool {
	return slices.EqualFunc(files, hashes, func(file job.File, hash protocol.Hash) bool {
		return !hash.IsZero() && w.GetHash(file) == hash
	})
}

// DropFile deletes the content of a file, and removes the tasks that read or write it.
func (w *Workspace) DropFile(file job.File) {
	state := w.fileByKey[file]
	if state == nil {
		return
	}
	state.Hash, state.HasBytes, state.UnverifiedSources = protocol.Hash{}, false, 0
	for _, t := range w.tasks {
		if slices.Contains(t.Inputs, file) || slices.Contains(t.Outputs, file) {
			w.RemoveTask(t)
		}
	}
	w.env.Start(job.DropFile{Round: w.round, File: file})
}

// DropFilesExcept forgets all files outside scopes, unless evidence is being checked against them.
func (w *Workspace) DropFilesExcept(scopes []protocol.Hash) {
	w.files = slices.DeleteFunc(w.files, func(state *FileState) bool {
		isEvidence := func(t *Task) bool {
			return t.Key.Kind == EvidenceTask && t.IsRunning() && slices.Contains(t.Inputs, state.File)
		}
		isUnused := !slices.Contains(scopes, state.Scope) && !slices.ContainsFunc(w.tasks, isEvidence)
		if isUnused {
			w.DropFile(state.File)
			delete(w.fileByKey, state.File)
		}
		return isUnused
	})
}

// OfferFile starts an Offer, unless the round has started the same one.
func (w *Workspace) OfferFile(file job.File, urgency job.Urgency, peers ...int) {
	offer := job.Offer{Round: w.round, File: file, Peers: machine.NewOperatorSet(peers...), Urgency: urgency}
	if !w.offers[offer] {
		w.offers[offer] = true
		w.env.Start(offer)
	}
}

// ListServedFiles returns the complete files that peers can request.
func (w *Workspace) ListServedFiles() (held []HeldFile) {
	for _, state := range w.files {
		if !state.Hash.IsZero() {
			held = append(held, HeldFile{NameID: state.nameID, Hash: state.Hash})
		}
	}
	return held
}

// PlanPreload decodes file in the background.
func (w *Workspace) PlanPreload(file job.File) {
	w.PlanTask(TaskKey{Kind: PreloadTask, File: file}, func(t *Task) job.Job {
		t.Inputs = []job.File{file}
		return job.Preload{Task: t.Task, File: file}
	})
}

// PlanFileCheck rehashes the files of a round that is late. A damaged copy would
// otherwise fail at every peer that fetches it, and never here.
func (w *Workspace) PlanFileCheck(now timing.ProgressTime, interval time.Duration) {
	if now.Since(w.filesCheckedAt) <= interval {
		return
	}
	t := w.PlanTask(TaskKey{Kind: FileCheckTask}, func(t *Task) job.Job { return job.CheckFiles{Task: t.Task} })
	if t.IsDone() {
		w.filesCheckedAt = now
		w.RemoveTask(t)
	}
}

// HeldFile announces a complete file. It has the name too, because a malicious operator can put one content under
// several names.
type HeldFile struct {
	NameID, Hash protocol.Hash
}

// NewHeldFile returns the announcement of file with the content hash.
func NewHeldFile(file job.File, hash protocol.Hash) HeldFile {
	return HeldFile{NameID: getNameID(file), Hash: hash}
}
