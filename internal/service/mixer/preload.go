package mixer

import (
	"context"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/pool"
)

const preloadTask task[fileVersion, pool.Empty] = "mixer.preload"

// preloadFile reports no decoding error: the job that uses the file finds it again, and names its author.
func (r *round) preloadFile(spec job.Preload) work {
	file := r.openFile(spec.File)
	return func(ctx context.Context) (job.Done, error) {
		_, err := preloadTask.run(ctx, file.scope, r.newJobID(), file.fileVersion)
		return job.Done{}, err
	}
}

func (t rangeTask) preloadFile(ctx context.Context, version fileVersion) (_ pool.Empty, err error) {
	file, rowCount := t.openFile(version), t.part.CountRows(t.part.Index)
	isList := file.Name.Kind == job.ListFile
	isLastList := isList && file.Name.Operator != 0
	if isLastList {
		file.DisableEviction()
	}
	isCached, rows := t.hasFullCache(rowCount), t.part.ListRows(t.part.Index)
	if isLastList && hasLastListCache(rowCount) && file.columns.EnableLargeCache(rows) {
		isCached = true
		context.AfterFunc(t.ctx, file.releaseColumns) // The round may have released its files already.
	}
	preload := func(ctx context.Context) {
		if isCached && !t.isSkippedByVerifier(file.Name) {
			file.columns.Preload(ctx, rows)
		}
	}
	if !isList {
		return pool.Empty{}, t.runInBackground(ctx, file, file.Size, preload)
	}
	// A list is decoded while it arrives.
	if err = file.WaitForSize(ctx, file.Extents[0].Start+1); err == nil {
		preload(t.withSpareCores(ctx))
	}
	return pool.Empty{}, err
}

// isSkippedByVerifier reports whether the verifier will probably not read a file, because a
// hint replaces it, or it holds the input or the output of this operator's own shuffle.
func (r *workerRound) isSkippedByVerifier(file job.File) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if file.Kind == job.ListFile {
		return file.Operator == 0 && (file == r.shuffledFile || !r.wasHintMissing.Load())
	}
	return file.Operator == r.Operator || file.Operator == r.shuffledFile.Operator
}

// releaseVerifiedColumns recycles the decoded points that only a chain's verifier reads.
func (r *workerRound) releaseVerifiedColumns() {
	for _, file := range r.listFiles() {
		if file.Name.Kind != job.ListFile || file.Name.Operator == 0 {
			file.releaseColumns()
		}
	}
}
