package mixer

import (
	"context"
	"errors"
	"os"

	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
)

// exportStepSize is the size of one read from a worker.
const exportStepSize = 2 << 20

type exportRequest struct {
	File fileVersion
	Path string
}

const exportTask task[exportRequest, pool.Empty] = "mixer.export"

func (t rangeTask) exportFile(_ context.Context, request exportRequest) (pool.Empty, error) {
	return pool.Empty{}, t.openFile(request.File).Export(request.Path)
}

// exportCopy puts a synced copy of the complete file f at path on the coordinator. The caller syncs the directory.
func (f *poolFile) exportCopy(ctx context.Context, path string) error {
	if endpoints := f.scope.layout.Endpoints; len(endpoints) == 1 && endpoints[0].Address == "" {
		_, err := exportTask.run(ctx, f.scope, 0, exportRequest{f.fileVersion, path}) // The worker shares this disk.
		return err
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
