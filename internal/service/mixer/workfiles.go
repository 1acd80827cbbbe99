package mixer

import (
	"context"
	"crypto/rand"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// This file has a worker's view of a round's files.

// workFile is this range's bytes of a file, with what tasks have computed from them.
type workFile struct {
	*bulk.File
	fileVersion
	scope        scope
	rangeExtents []extent.Set     // The bytes of each range.
	writer       io.Writer        // It takes this range's bytes in order.
	columns      *elgamal.Columns // Of a list or a column; otherwise nil.
	// isDetached is set once the store has no name for the file, and so does not remove it.
	isDetached atomic.Bool
	removeOnce sync.Once
	// servedHashes has the chunk hashes of a complete file in range 0. Worker.mutex guards it.
	servedHashes *bulk.File

	preparedShares map[roundrecord.Slice]*preparedShare // Of the last list. Worker.mutex guards the map.
	inputSum       atomic.Pointer[shuffle.InputSum]     // Of the input list.
	preallocation  preallocation                        // Of the outputs.
	// routedRuns has the *outputsort.Run of a slice's plaintexts for each pool.JobID, since two sorts can overlap.
	routedRuns sync.Map
}

// openFile returns nil for the zero version. Tasks arrive in any order, so the file may have been dropped.
func (t rangeTask) openFile(version fileVersion) *workFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if version == (fileVersion{}) || t.files[version.Version] != nil {
		return t.files[version.Version]
	}
	name, kind := version.Name, fileKinds[version.Name.Kind]
	file := &workFile{
		fileVersion:    version,
		scope:          scope{t.layout, t.number, t.part.RowCount, t.weights},
		rangeExtents:   LocateFile(name, t.part.Partition),
		preparedShares: map[roundrecord.Slice]*preparedShare{},
	}
	// Peers get the highest version under the name.
	storedName := GetFileName(t.number, name)
	if served := t.servedFiles[name]; served != nil && served.Version > version.Version {
		storedName.Key += "-" + rand.Text()
		file.isDetached.Store(true)
		defer t.Files.Detach(storedName)
	} else {
		t.detachFile(served)
		t.servedFiles[name] = file
	}
	open := t.Files.Open
	if t.isKeptInMemory(name, t.part) {
		open = t.Files.OpenInMemory
	}
	file.File = open(storedName, getFileSize(name), file.rangeExtents[t.part.Index])
	if file.writer = file.File; t.WrapOutput != nil {
		file.writer = t.WrapOutput(name, file.File)
	}
	if kind.columnCount > 0 {
		file.columns = file.openColumns(t.ctx)
	}
	t.files[version.Version] = file
	return file
}

// detachFile stops serving file, unless it is nil. The caller holds Worker.mutex.
func (r *workerRound) detachFile(file *workFile) {
	if file == nil || file.isDetached.Swap(true) {
		return
	}
	name := GetFileName(r.number, file.Name)
	r.Files.Detach(name)
	if file.servedHashes != nil && r.Files.Detach(GetChunkHashesName(name)) {
		file.servedHashes.Remove() // That does no I/O.
	}
}

// removeFile deletes a detached file, and fails its readers.
func (r *workerRound) removeFile(file *workFile) {
	file.removeOnce.Do(func() {
		if err := file.Remove(); err != nil {
			r.Logger.Warn("cannot remove a work file", "round", r.number, "error", err)
		}
	})
}

func (r *workerRound) listFiles() []*workFile {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.files))
}

// openColumns returns a decoder of the list or column f, whose reads end with ctx.
func (f *workFile) openColumns(ctx context.Context) *elgamal.Columns {
	local := f.NewColumnReader(ctx, int64(f.Name.RowCount)*group.PointSize)
	return elgamal.NewColumns(f.joinRanges(ctx, local), f.Name.RowCount, fileKinds[f.Name.Kind].columnCount)
}

// openReader returns a reader of the bytes of all ranges. It blocks until they are held, or ctx is done.
func (f *workFile) openReader(ctx context.Context) io.ReaderAt {
	return f.joinRanges(ctx, f.NewReader(ctx))
}

func (f *workFile) releaseColumns() {
	if f.columns != nil {
		f.columns.Release()
	}
}

type dropRequest struct {
	File fileVersion
	// IsRetained keeps the bytes for the transcript, until the round is discarded.
	IsRetained bool
}

const dropTask task[dropRequest, pool.Empty] = "mixer.drop"

func (t rangeTask) dropFile(_ context.Context, request dropRequest) (pool.Empty, error) {
	file := t.openFile(request.File)
	t.mutex.Lock()
	t.detachFile(file)
	t.mutex.Unlock()
	if !request.IsRetained || t.ctx.Err() != nil {
		t.removeFile(file)
	}
	file.releaseColumns()
	file.routedRuns.Clear()
	t.discardPreparedShares(file)
	return pool.Empty{}, nil
}

const hashTask task[fileVersion, protocol.Hash] = "mixer.hash"

// hashFile returns the content hash of the whole file, once every range holds its bytes.
func (t rangeTask) hashFile(ctx context.Context, version fileVersion) (protocol.Hash, error) {
	file := t.openFile(version)
	if err := file.WaitForSize(ctx, file.Size); err != nil {
		return protocol.Hash{}, err
	}
	if fileKinds[file.Name.Kind].isPublished {
		t.goroutines.Go(func() { file.Sync() }) // That takes the sync off the path to publication, which reads its result.
	}
	content := partition.Content{Size: file.Size, Extents: file.rangeExtents, Reader: file.NewReader(ctx), HashChunk: file.HashChunk}
	chunkHashes, err := t.part.HashChunks(ctx, "hash", content)
	if err == nil {
		err = t.serveChunkHashes(file, chunkHashes)
	}
	return contenthash.CombineChunks(file.Size, chunkHashes), err
}

const syncTask task[fileVersion, pool.Empty] = "mixer.sync"

func (t rangeTask) syncFile(ctx context.Context, version fileVersion) (_ pool.Empty, err error) {
	file := t.openFile(version)
	if err = file.WaitForSize(ctx, file.Size); err == nil {
		err = file.Sync()
	}
	return pool.Empty{}, err
}
