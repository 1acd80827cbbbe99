package mixer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

var errDamagedFiles = errors.New("work files have changed on disk")

// workFile is a file of the round, with what jobs have computed from it.
type workFile struct {
	*bulk.File
	writer      io.Writer
	isPublished bool
	columns     *elgamal.Columns // Of a list or a column; otherwise nil.
	// hash is the content hash that was reported to the cascade.
	hash atomic.Pointer[protocol.Hash]

	preparedShares map[roundrecord.Slice]*preparedShare // Of the last list. Mixer.mutex guards the map.
	inputSum       atomic.Pointer[shuffle.InputSum]     // Of the input list.
	checkRow       atomic.Pointer[decrypt.CheckRow]     // Of a slice's plaintexts.
}

func getColumnsSize(columnCount int) func(int) int64 {
	return func(rowCount int) int64 { return int64(rowCount) * int64(columnCount) * group.PointSize }
}

var fileKinds = map[job.FileKind]struct {
	name        string
	getSize     func(rowCount int) int64
	columnCount int // Positive for the files that elgamal.Columns reads.
	// isPublished is set if files of this kind normally enter the transcript.
	isPublished bool
}{
	job.ListFile:      {"list", getColumnsSize(elgamal.ColumnCount), elgamal.ColumnCount, false},
	job.ColumnAFile:   {"column-a", getColumnsSize(1), 1, true},
	job.ColumnBFile:   {"column-b", getColumnsSize(1), 1, true},
	job.HintFile:      {"hint", getColumnsSize(1), 1, false},
	job.ProofFile:     {"proof", shuffle.GetProofSize, 0, true},
	job.ShareFile:     {"share", decrypt.GetShareSize, 0, false},
	job.PlaintextFile: {"plaintexts", getColumnsSize(elgamal.KeyCount), 0, true},

	job.EncryptedShareFile: {"encrypted-share", decrypt.GetShareSize, 0, false},
}

// GetFileName returns the name of a file of round in every operator's store.
func GetFileName(round uint64, file job.File) bulk.Name {
	key := fmt.Sprintf("%s-%d-%d-%s", fileKinds[file.Kind].name, file.Operator, file.Slice, file.Scope)
	if file.Holder != 0 {
		key += fmt.Sprintf("-from-%d", file.Holder)
	}
	return bulk.Name{Round: round, Key: key}
}

// openFile returns nil for the zero name. The caller holds Mixer.mutex.
func (r *round) openFile(name job.File) *workFile {
	if name == (job.File{}) || r.files[name] != nil {
		return r.files[name]
	}
	kind, open := fileKinds[name.Kind], r.Files.Open
	if r.isKeptInMemory(name) {
		open = r.Files.OpenInMemory
	}
	size := kind.getSize(name.RowCount)
	file := &workFile{File: open(GetFileName(r.number, name), size, extent.NewSet(0, size)), isPublished: kind.isPublished, preparedShares: map[roundrecord.Slice]*preparedShare{}}
	if file.writer = file.File; r.WrapOutput != nil {
		file.writer = r.WrapOutput(name, file.File)
	}
	if kind.columnCount > 0 {
		file.columns = file.openColumns(r.ctx, name)
	}
	r.files[name] = file
	return file
}

// openColumns returns a decoder of the list or column f, whose reads end with ctx.
func (f *workFile) openColumns(ctx context.Context, name job.File) *elgamal.Columns {
	return elgamal.NewColumns(f.NewColumnReader(ctx, getColumnsSize(1)(name.RowCount)), name.RowCount, fileKinds[name.Kind].columnCount)
}

func (r *round) openFiles(names []job.File) (files []*workFile) {
	for _, name := range names {
		files = append(files, r.openFile(name))
	}
	return files
}

func (r *round) dropFile(name job.File) {
	file := r.files[name]
	if file == nil {
		return
	}
	delete(r.files, name)
	r.Files.Detach(GetFileName(r.number, name))
	if r.transcript != nil && slices.Contains(r.transcript.files, file) {
		r.Files.Retain(r.number, file.File)
		r.workers.Go(file.releaseColumns)
		return
	}
	r.workers.Go(func() {
		if err := file.Remove(); err != nil {
			r.Logger.Warn("cannot remove a work file", "round", r.number, "error", err)
		}
		file.releaseColumns()
	})
}

func (r *round) copyFile(spec job.CopyFile) work {
	input, output := r.openFile(spec.Input), r.openFile(spec.Output)
	return func(ctx context.Context) (job.Done, error) {
		if _, err := io.Copy(output.File, io.NewSectionReader(input.NewReader(ctx), 0, input.Size)); err != nil {
			return job.Done{}, err
		}
		return r.finishFiles(ctx, output)
	}
}

func (f *workFile) releaseColumns() {
	if f.columns != nil {
		f.columns.Release()
	}
}

// getHash returns the content hash of f, once f is complete. It computes it once.
func (f *workFile) getHash(ctx context.Context) (protocol.Hash, error) {
	if hash := f.hash.Load(); hash != nil {
		return *hash, nil
	}
	sum, err := f.ComputeHash(ctx)
	hash := protocol.Hash(sum)
	if err == nil {
		f.hash.Store(&hash)
	}
	return hash, err
}

// finishFiles hashes a job's complete output files, skipping nil ones.
func (r *round) finishFiles(ctx context.Context, files ...*workFile) (done job.Done, err error) {
	for _, file := range files {
		if file == nil {
			continue
		}
		if file.isPublished {
			r.startSync(file)
		}
		hash, err := file.getHash(ctx)
		if err != nil {
			return done, err
		}
		done.Hashes = append(done.Hashes, hash)
	}
	return done, nil
}

// startSync takes the sync of a complete file off the path to publication, which reads its result.
func (r *round) startSync(file *workFile) { r.workers.Go(func() { file.Sync() }) }

func (r *round) listFiles() map[job.File]*workFile {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.files)
}

func (r *round) listDamagedFiles() (damaged []job.File) {
	files := r.listFiles()
	for name, file := range files {
		if !file.isIntact(r.ctx) {
			damaged = append(damaged, name)
		}
	}
	// The cascade has no name for the outputs or for a dropped file. It repeats SortOutputs and SetMix once plaintexts are dropped.
	namedFiles := slices.Collect(maps.Values(files))
	isUnnamedAndDamaged := func(file *workFile) bool { return !slices.Contains(namedFiles, file) && !file.isIntact(r.ctx) }
	if t := r.findTranscript(r.number); t != nil && slices.ContainsFunc(t.files, isUnnamedAndDamaged) {
		damaged = append(damaged, t.plaintexts)
	}
	return damaged
}

// isIntact reports whether f can be read and, if it is complete, still has its hash.
func (f *workFile) isIntact(ctx context.Context) bool {
	expected := f.hash.Load()
	if expected == nil {
		return f.IsReadable()
	}
	actual, err := contenthash.SumReader(f.NewReader(ctx), f.Size)
	return actual == *expected || errors.Is(err, bulk.ErrRemoved)
}

func (r *round) checkFiles(job.CheckFiles) work {
	return func(context.Context) (job.Done, error) {
		if len(r.listDamagedFiles()) > 0 {
			return job.Done{}, errDamagedFiles
		}
		return job.Done{}, nil
	}
}
