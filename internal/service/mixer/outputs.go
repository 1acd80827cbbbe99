package mixer

import (
	"context"
	"crypto/rand"
	"io"
	"sync"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/mixer/outputsort"
	"petrel.example/petrel/protocol"
)

// passRowCount is the number of rows that all ranges together route in one pass of the sort.
const passRowCount = 300_000

type sortRequest struct {
	Plaintexts []fileVersion
	Output     fileVersion
}

const (
	preallocateTask task[fileVersion, pool.Empty]    = "mixer.preallocate"
	sortTask        task[sortRequest, protocol.Hash] = "mixer.sort"
)

// prepareOutputsFile uses idle time, since the outputs are written at the very end of a round.
func (r *round) prepareOutputsFile(rowCount int) {
	if file := r.preparedOutputs; file != nil && file.Name.RowCount == rowCount && !file.isLost() {
		return
	}
	// No peer can guess the name, since the plaintexts may still fail their checks.
	name := job.File{Kind: outputsFile, RowCount: rowCount}
	rand.Read(name.Scope[:])
	r.preparedOutputs = r.newFile(name)
	preallocateTask.start(r, r.preparedOutputs.scope, 0, r.preparedOutputs.fileVersion)
}

func (r *round) sortOutputs(spec job.SortOutputs) work {
	plaintexts := r.openFiles(spec.Plaintexts)
	r.prepareOutputsFile(countListRows(spec.Plaintexts[0]))
	output := r.preparedOutputs
	r.preparedOutputs = nil
	return func(ctx context.Context) (job.Done, error) {
		// The checks read the same bytes, because a read of a file that has changed on disk fails.
		root, err := runAgreeing(ctx, sortTask, output.scope, r.newJobID(), sortRequest{listVersions(plaintexts), output.fileVersion})
		if err == nil {
			_, err = r.getHash(ctx, output)
		}
		if err != nil {
			// Each retry takes a new file, which would keep a full disk full.
			dropTask.run(r.ctx, output.scope, 0, dropRequest{File: output.fileVersion})
			return job.Done{}, err
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.outputs[root] = output
		return job.Done{OutputRoot: root}, nil
	}
}

// preallocation lets the writer of a file end its preallocation, or prevent a later one.
type preallocation struct {
	mutex   sync.Mutex
	isEnded bool
	stop    func()
}

func (p *preallocation) end() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isEnded = true; p.stop != nil {
		p.stop()
	}
}

func (t rangeTask) preallocateFile(_ context.Context, version fileVersion) (pool.Empty, error) {
	file := t.openFile(version)
	p := &file.preallocation
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isEnded {
		ctx, cancel := context.WithCancel(t.ctx)
		ended := make(chan struct{})
		p.stop = func() {
			cancel()
			<-ended
		}
		t.goroutines.Go(func() {
			defer close(ended)
			file.Preallocate(ctx)
		})
	}
	return pool.Empty{}, nil
}

// plaintextRows is consecutive rows of a plaintext file.
type plaintextRows struct {
	source   io.ReaderAt
	rowCount int
}

func (t rangeTask) sortOutputs(ctx context.Context, request sortRequest) (protocol.Hash, error) {
	// All slices arrive at once, so each pass takes the next share of this range's rows of each.
	passes, rowCount := make([][]plaintextRows, parallel.CountBlocks(t.part.RowCount, passRowCount)), 0
	for _, version := range request.Plaintexts {
		file := t.openFile(version)
		ownCount, reader := int(file.Extents.GetSize()/decrypt.PlaintextRowSize), file.NewReader(ctx)
		packing := extent.NewPacking(file.Extents)
		getOffset := func(pass int) int64 {
			if position := int64(ownCount*pass/len(passes)) * decrypt.PlaintextRowSize; position < packing.GetSize() {
				return packing.Locate(position).Start
			}
			return file.Size
		}
		for pass := range passes {
			for _, e := range file.Extents.Intersect(extent.NewSet(getOffset(pass), getOffset(pass+1))) {
				passes[pass] = append(passes[pass], plaintextRows{io.NewSectionReader(reader, e.Start, e.GetSize()), int(e.GetSize() / decrypt.PlaintextRowSize)})
			}
		}
		rowCount += ownCount
	}
	sorter := outputsort.New(t.part, rowCount)
	defer t.goroutines.Go(sorter.Discard)
	for _, pass := range passes {
		for _, rows := range pass {
			payloads := sorter.Extend(rows.rowCount)
			if err := decrypt.ExtractPayloads(ctx, rows.source, rows.rowCount, payloads); err != nil {
				return protocol.Hash{}, err
			}
		}
		if err := sorter.RoutePayloads(ctx); err != nil {
			return protocol.Hash{}, err
		}
	}
	output := t.openFile(request.Output)
	output.preallocation.end()
	return sorter.Finish(ctx, output.File)
}
