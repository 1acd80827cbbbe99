package mixer

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/inputrows"
	"petrel.example/petrel/protocol"
)

const (
	calibrationPointCount  = 320
	calibrationSampleCount = 4
)

// listRequest has a range write its rows of an open input list to a file.
type listRequest struct {
	List   inputrows.ListID
	Output fileVersion
}

const (
	inputTask       task[listRequest, pool.Empty] = "mixer.input"
	submissionsTask task[listRequest, pool.Empty] = "mixer.submissions"
)

func (r *round) openInput(spec job.OpenInput) work {
	output := r.openFile(spec.Output)
	return func(ctx context.Context) (done job.Done, err error) {
		list, release, err := r.OpenInputList(ctx, r.number, spec.Output.Scope)
		if err != nil {
			return done, err
		}
		_, err = inputTask.run(ctx, output.scope, 0, listRequest{list, output.fileVersion})
		if release(); err != nil {
			return done, err
		}
		decodeTimes, err := calibrateTask.run(ctx, output.scope, 0, output.fileVersion)
		if err == nil {
			done.DecodeTime = slices.Max(decodeTimes)
			done.Hashes, err = r.hashFiles(ctx, output)
		}
		return done, err
	}
}

// writeInput yields to no other task, because no stage is signed before it ends.
func (t rangeTask) writeInput(ctx context.Context, request listRequest) (pool.Empty, error) {
	output := t.openFile(request.Output)
	list, err := t.FindInputList(request.List)
	if err == nil {
		err = list.WriteColumns(parallel.WithNiceness(ctx, 0), output.File)
	}
	if err != nil {
		return pool.Empty{}, err
	}
	// The sum is optional. Without it, the verifier reads all columns of the input list.
	t.goroutines.Go(func() {
		if sum, err := list.TakeSum(t.withLowPriority(t.ctx, backgroundNiceness)); err == nil {
			output.inputSum.Store(sum)
		}
	})
	return pool.Empty{}, nil
}

// ExportSubmissions adds the synced submissions file of an open list of rowCount rows to the transcript in directory.
func (m *Mixer) ExportSubmissions(ctx context.Context, list inputrows.ListID, rowCount int, directory string) (protocol.ManifestEntry, error) {
	m.mutex.Lock()
	r := m.openRound(list.Round)
	file := r.newFile(job.File{Kind: submissionsFile, RowCount: rowCount})
	m.mutex.Unlock()
	defer dropTask.run(ctx, file.scope, 0, dropRequest{File: file.fileVersion})
	done, err := writeFiles(ctx, r, submissionsTask, listRequest{list, file.fileVersion}, file)
	if err != nil {
		return protocol.ManifestEntry{}, err
	}
	entry := protocol.ManifestEntry{Name: protocol.SubmissionsFile, Size: getFileSize(file.Name), Hash: done.Hashes[0]}
	if err := os.RemoveAll(filepath.Join(directory, entry.Name)); err != nil { // An earlier attempt may have written it.
		return entry, err
	}
	return entry, file.archiveParts(ctx, directory, entry)
}

func (t rangeTask) writeSubmissions(ctx context.Context, request listRequest) (pool.Empty, error) {
	list, err := t.FindInputList(request.List)
	if err != nil {
		return pool.Empty{}, err
	}
	output := t.openFile(request.Output)
	output.EnableEviction(bulk.HashReader)
	return pool.Empty{}, list.WriteSubmissions(t.withLowPriority(ctx, backgroundNiceness), output.File)
}

// findHint returns nil unless this range of hint is complete, and the sum of the input list first is ready.
func (w *Worker) findHint(first, hint *workFile) *shuffle.Hint {
	sum, isComplete := first.inputSum.Load(), hint.GetHeldSize() == hint.Extents.GetSize()
	if w.wasHintMissing.Store(!isComplete); sum == nil || !isComplete {
		return nil
	}
	return &shuffle.Hint{Column: hint.columns, Sum: sum}
}

const calibrateTask task[fileVersion, time.Duration] = "mixer.calibrate"

// estimateListDecodeTime extrapolates the time to decode this range of the input list, so that the round's
// timeout fits this machine. It keeps the fastest sample, because the burst of submissions may still be loading it.
func (t rangeTask) estimateListDecodeTime(ctx context.Context, version fileVersion) (time.Duration, error) {
	list, rowCount := t.openFile(version), t.part.CountRows(t.part.Index)
	sampleCount := min(t.part.ListRows(t.part.Index)[0].GetLength(), calibrationPointCount)
	sample := make([]byte, sampleCount*group.PointSize)
	if _, err := list.NewReader(ctx).ReadAt(sample, list.Extents[0].Start); err != nil {
		return 0, err
	}
	var points group.Matrix
	var durations [calibrationSampleCount]time.Duration
	for i := range durations {
		startedAt := time.Now()
		points.Decode(sample, 1) // Intake has verified the encodings.
		durations[i] = time.Since(startedAt)
	}
	pointCount := time.Duration(rowCount * elgamal.ColumnCount)
	return slices.Min(durations[:]) * pointCount / time.Duration(sampleCount*parallel.CountWorkers(rowCount)), nil
}
