package worker

import (
	"context"
	"sync/atomic"

	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/protocol"
)

// downloads implements api.WorkerDownloads with the reader of the latest layout. The calls of an ended layout fail.
type downloads struct{ reader atomic.Pointer[parts.Reader] }

func (d *downloads) WaitForRound(ctx context.Context, round uint64) error {
	if reader := d.reader.Load(); reader == nil || reader.WaitForRound(ctx, round) != nil {
		return api.ErrNotOnWorkers
	}
	return nil
}

func (d *downloads) OpenInputIDs(round uint64) (api.File, error) {
	return d.openFile(parts.FileKey{Round: round, Name: protocol.InputsFile, IsList: true})
}

func (d *downloads) OpenOutputs(round uint64) (api.File, error) {
	return d.openFile(parts.FileKey{Round: round, Name: protocol.OutputsFile, IsList: true})
}

func (d *downloads) OpenTranscriptFile(round uint64, name string) (api.File, error) {
	return d.openFile(parts.FileKey{Round: round, Name: name})
}

func (d *downloads) openFile(key parts.FileKey) (api.File, error) {
	reader := d.reader.Load()
	if reader == nil {
		return nil, api.ErrNotOnWorkers
	}
	file, err := reader.Open(key)
	if err != nil {
		return nil, api.ErrNotOnWorkers
	}
	return file, nil
}

func (d *downloads) IsMixing() bool {
	reader := d.reader.Load()
	return reader != nil && reader.IsMixing()
}
