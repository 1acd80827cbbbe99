package mixer

import (
	"context"
	"slices"
	"sync/atomic"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

// This file has the coordinator's view of a round's files. Their bytes are on the workers.

// fileVersion names the content of a file from its opening until it is dropped. Each of its bytes is
// written once, so all tasks on it read what is hashed. The zero value names no file.
type fileVersion struct {
	Name    job.File
	Version uint64
}

// poolFile is a file whose bytes are divided among the ranges of scope.
type poolFile struct {
	fileVersion
	scope scope
	// hashTurn has room for the one job that computes hash.
	hashTurn chan struct{}
	// hash is the content hash that was reported to the cascade.
	hash     atomic.Pointer[protocol.Hash]
	checkRow atomic.Pointer[decrypt.CheckRow] // Of a slice's plaintexts.
	routing  routing                          // Of a slice's plaintexts. Mixer.mutex guards it.
}

func (f *poolFile) getVersion() fileVersion {
	if f == nil {
		return fileVersion{}
	}
	return f.fileVersion
}

func listVersions(files []*poolFile) (versions []fileVersion) {
	for _, file := range files {
		versions = append(versions, file.fileVersion)
	}
	return versions
}

// isLost reports whether the workers that held f are gone.
func (f *poolFile) isLost() bool { return f.scope.layout.Context.Err() != nil }

// newFile returns an empty file in the current layout. The caller holds Mixer.mutex.
func (r *round) newFile(name job.File) *poolFile {
	rowCount := countListRows(name)
	return &poolFile{
		fileVersion: fileVersion{name, r.lastID.Add(1)},
		scope:       scope{r.layout, r.number, rowCount, r.layout.FixWeights(r.number, rowCount)},
		hashTurn:    make(chan struct{}, 1),
	}
}

// openFile returns nil for the zero name. The caller holds Mixer.mutex.
func (r *round) openFile(name job.File) *poolFile {
	if name != (job.File{}) && r.files[name] == nil {
		r.files[name] = r.newFile(name)
	}
	return r.files[name]
}

func (r *round) openFiles(names []job.File) (files []*poolFile) {
	for _, name := range names {
		files = append(files, r.openFile(name))
	}
	return files
}

func (r *round) dropFile(name job.File) {
	if file := r.files[name]; file != nil {
		delete(r.files, name)
		isRetained := r.transcript != nil && slices.Contains(r.transcript.files, file)
		dropTask.start(r, file.scope, 0, dropRequest{file.fileVersion, isRetained})
	}
}

// getHash returns the content hash of file, once it is complete. It computes it once.
func (r *round) getHash(ctx context.Context, file *poolFile) (hash protocol.Hash, err error) {
	select {
	case file.hashTurn <- struct{}{}:
		defer func() { <-file.hashTurn }()
	case <-ctx.Done():
		return hash, ctx.Err()
	}
	if known := file.hash.Load(); known != nil {
		return *known, nil
	}
	if hash, err = runAgreeing(ctx, hashTask, file.scope, r.newJobID(), file.fileVersion); err != nil {
		return hash, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if file.isLost() { // checkLayout may have forgotten the file, and would then never report it as damaged.
		return hash, context.Cause(file.scope.layout.Context)
	}
	file.hash.Store(&hash)
	r.startRouting(file)
	return hash, nil
}

// hashFiles returns the content hashes of files, skipping nil ones.
func (r *round) hashFiles(ctx context.Context, files ...*poolFile) ([]protocol.Hash, error) {
	files = slices.DeleteFunc(slices.Clone(files), func(file *poolFile) bool { return file == nil })
	return pool.RunTasks(ctx, len(files), func(ctx context.Context, index int) (protocol.Hash, error) {
		return r.getHash(ctx, files[index])
	})
}

// writeFiles runs t, and returns the result of a job whose outputs are the files that t writes.
func writeFiles[Request any](ctx context.Context, r *round, t task[Request, pool.Empty], request Request, outputs ...*poolFile) (done job.Done, err error) {
	if _, err = t.run(ctx, outputs[0].scope, r.newJobID(), request); err == nil {
		done.Hashes, err = r.hashFiles(ctx, outputs...)
	}
	return done, err
}
