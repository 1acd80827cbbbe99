package mixer

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/blockpool"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// outputsFile is a file for a round's outputs that is being preallocated.
type outputsFile struct {
	name     bulk.Name
	rowCount int
	// take ends the preallocation and returns the file.
	take func() *workFile
}

// prepareOutputsFile uses idle time, since the outputs are written at the very end of a round.
func (r *round) prepareOutputsFile(rowCount int) {
	if r.outputsFile.rowCount == rowCount {
		return
	}
	// No peer can guess the name, since the plaintexts may still fail their checks.
	name := bulk.Name{Round: r.number, Key: "outputs-" + rand.Text()}
	size := int64(rowCount) * protocol.PayloadSize
	file := &workFile{File: r.Files.Open(name, size, extent.NewSet(0, size)), isPublished: true}
	ctx, cancel := context.WithCancel(r.ctx)
	var preallocation sync.WaitGroup
	preallocation.Go(func() { file.Preallocate(ctx) })
	r.outputsFile = outputsFile{name, rowCount, func() *workFile {
		cancel()
		preallocation.Wait()
		return file
	}}
}

func (r *round) takeOutputsFile(rowCount int) outputsFile {
	r.prepareOutputsFile(rowCount)
	taken := r.outputsFile
	r.outputsFile = outputsFile{}
	return taken
}

func (r *round) sortOutputs(spec job.SortOutputs) work {
	files, rowCount := r.openFiles(spec.Plaintexts), 0
	for _, name := range spec.Plaintexts {
		rowCount += name.RowCount
	}
	prepared := r.takeOutputsFile(rowCount)
	return func(ctx context.Context) (_ job.Done, err error) {
		defer func() { // Each retry takes a new file, which would keep a full disk full.
			if err != nil && r.Files.Detach(prepared.name) {
				err = errors.Join(err, prepared.take().Remove())
			}
		}()
		payloads, firstRow := blockpool.NewArray[elgamal.Payload](rowCount), 0
		defer r.workers.Go(payloads.Discard)
		// The checks read the same bytes, because a read of a file that has changed on disk fails.
		for i, name := range spec.Plaintexts {
			getTarget := func(row int) *elgamal.Payload { return payloads.At(firstRow + row) }
			if err := decrypt.ExtractPayloads(ctx, files[i].NewReader(ctx), name.RowCount, getTarget); err != nil {
				return job.Done{}, err
			}
			firstRow += name.RowCount
		}
		output := prepared.take()
		root, err := roundrecord.WriteOutputs(output, rowCount, payloads.At)
		if err == nil {
			_, err = r.finishFiles(ctx, output)
		}
		if err != nil {
			return job.Done{}, err
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.outputs[root] = output
		return job.Done{OutputRoot: root}, nil
	}
}
