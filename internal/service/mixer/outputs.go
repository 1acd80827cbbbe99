package mixer

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/mixer/outputsort"
	"petrel.example/petrel/protocol"
)

type sortRequest struct {
	Plaintexts []fileVersion
	RouteJobs  []pool.JobID // Parallel to Plaintexts.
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
		var root protocol.Hash
		routeJobs, err := r.finishRouting(ctx, plaintexts)
		if err == nil {
			request := sortRequest{listVersions(plaintexts), routeJobs, output.fileVersion}
			root, err = runAgreeing(ctx, sortTask, output.scope, r.newJobID(), request)
		}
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

func (t rangeTask) sortOutputs(ctx context.Context, request sortRequest) (protocol.Hash, error) {
	var runs []*outputsort.Run
	for i, version := range request.Plaintexts {
		routed, isRouted := t.openFile(version).routedRuns.LoadAndDelete(request.RouteJobs[i])
		if !isRouted {
			return protocol.Hash{}, fmt.Errorf("the payloads of %s are not routed", DescribeFile(version.Name))
		}
		runs = append(runs, routed.(*outputsort.Run))
		defer t.goroutines.Go(runs[i].Discard)
	}
	output := t.openFile(request.Output)
	output.preallocation.end()
	return outputsort.Write(ctx, t.part, runs, output.File)
}
