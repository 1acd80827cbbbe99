package mixer

import (
	"context"
	"errors"
	"os"

	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/protocol"
)

// exportStepSize is the size of one read from a worker.
const exportStepSize = 2 << 20

type exportRequest struct {
	File   fileVersion
	Target parts.Target
}

const exportTask task[exportRequest, pool.Empty] = "mixer.export"

func (t rangeTask) exportFile(_ context.Context, request exportRequest) (pool.Empty, error) {
	return pool.Empty{}, t.Parts.Export(request.Target, t.openFile(request.File).File)
}

func (f *poolFile) exportRange(ctx context.Context, index int, target parts.Target) error {
	_, err := exportTask.runOne(ctx, f.scope, index, 0, exportRequest{f.fileVersion, target})
	return err
}

// archiveParts adds the complete file f to the transcript in directory, as entry. The caller syncs directory.
func (f *poolFile) archiveParts(ctx context.Context, directory string, entry protocol.ManifestEntry) error {
	ranges := LocateFile(f.Name, f.scope.getPartition())
	return parts.Collect(ctx, f.scope.layout, f.scope.round, directory, entry, ranges, f.exportRange)
}

// exportCopy puts a synced copy of the complete file f at path on the coordinator. The caller syncs the directory.
func (f *poolFile) exportCopy(ctx context.Context, path string) error {
	if f.scope.layout.IsSingleProcess() {
		return f.exportRange(ctx, 0, parts.Target{Path: path})
	}
	target, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	rangeExtents := LocateFile(f.Name, f.scope.getPartition())
	_, err = pool.RunTasks(ctx, len(rangeExtents), func(ctx context.Context, index int) (pool.Empty, error) {
		for _, e := range rangeExtents[index] {
			for start := e.Start; start < e.End; start += exportStepSize {
				step := extent.Extent{Start: start, End: min(start+exportStepSize, e.End)}
				data, err := readTask.runOne(ctx, f.scope, index, 0, readRequest{f.fileVersion, step})
				if err == nil {
					_, err = target.WriteAt(data, start)
				}
				if err != nil {
					return pool.Empty{}, err
				}
			}
		}
		return pool.Empty{}, nil
	})
	return errors.Join(err, target.Sync(), target.Close())
}
