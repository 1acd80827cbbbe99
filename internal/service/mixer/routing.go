package mixer

import (
	"context"
	"io"
	"slices"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/mixer/outputsort"
	"petrel.example/petrel/protocol"
)

// This file sends each slice's payloads to the ranges that sort them, while other slices are still awaited.
// The first slice that passes its check supplies the sample, since a combiner chooses unchecked plaintexts.

type sampleRequest struct {
	Plaintexts fileVersion
	Count      int
}

type routeRequest struct {
	Plaintexts fileVersion
	Splitters  []outputsort.Splitter
}

const (
	sampleTask task[sampleRequest, []protocol.Payload] = "mixer.sample"
	routeTask  task[routeRequest, pool.Empty]          = "mixer.route"
)

// routing is the coordinator's record of the early routing of a file.
type routing struct {
	isStarted bool
	// result receives the job's ID, or 0 after an error. It is nil once a sort has taken it.
	result chan pool.JobID
}

// getSplitters returns the splitters for the scope of files. The first call samples files, and routes all complete plaintexts.
func (r *round) getSplitters(ctx context.Context, files []*poolFile) ([]outputsort.Splitter, error) {
	scope := files[0].scope
	r.mutex.Lock()
	splitters, isChosen := r.splitters[scope]
	r.mutex.Unlock()
	if isChosen {
		return splitters, nil
	}
	countPerFile := parallel.CountBlocks(outputsort.CountSamples(scope.getPartition()), len(files))
	samples, err := pool.RunTasks(ctx, len(files), func(ctx context.Context, i int) ([]protocol.Payload, error) {
		samples, err := sampleTask.run(ctx, scope, 0, sampleRequest{files[i].fileVersion, countPerFile})
		return slices.Concat(samples...), err
	})
	if err != nil {
		return nil, err
	}
	splitters = outputsort.ChooseSplitters(scope.getPartition(), slices.Concat(samples...))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isChosen := r.splitters[scope]; !isChosen {
		r.splitters[scope] = splitters
		for _, file := range r.files {
			r.startRouting(file)
		}
	}
	return r.splitters[scope], nil
}

// startRouting routes file once, if it is complete plaintexts and the splitters are chosen. The caller holds Mixer.mutex.
func (r *round) startRouting(file *poolFile) {
	splitters, isChosen := r.splitters[file.scope]
	if file.Name.Kind != job.PlaintextFile || !isChosen || file.hash.Load() == nil || file.routing.isStarted {
		return
	}
	result := make(chan pool.JobID, 1)
	file.routing = routing{true, result}
	r.goroutines.Go(func() {
		id, _ := r.routeFile(r.ctx, file, splitters) // SortOutputs repeats a failed call.
		result <- id
	})
}

func (r *round) routeFile(ctx context.Context, file *poolFile, splitters []outputsort.Splitter) (pool.JobID, error) {
	id := r.newJobID()
	if _, err := routeTask.run(ctx, file.scope, id, routeRequest{file.fileVersion, splitters}); err != nil {
		return 0, err
	}
	return id, nil
}

// finishRouting returns the job that has routed each of files. Its result serves one sort.
func (r *round) finishRouting(ctx context.Context, files []*poolFile) ([]pool.JobID, error) {
	splitters, err := r.getSplitters(ctx, files)
	if err != nil {
		return nil, err
	}
	return pool.RunTasks(ctx, len(files), func(ctx context.Context, i int) (pool.JobID, error) {
		r.mutex.Lock()
		result := files[i].routing.result
		files[i].routing = routing{isStarted: true}
		r.mutex.Unlock()
		if result != nil {
			if id := <-result; id != 0 {
				return id, nil
			}
		}
		return r.routeFile(ctx, files[i], splitters)
	})
}

// extractPayloads sets the first count payloads of this range of the plaintexts f.
func (f *workFile) extractPayloads(ctx context.Context, count int, getTarget func(index int) *protocol.Payload) error {
	start := 0
	for _, e := range f.Extents {
		rowCount := min(int(e.GetSize()/decrypt.PlaintextRowSize), count-start)
		rows := io.NewSectionReader(f.NewReader(ctx), e.Start, e.GetSize())
		err := decrypt.ExtractPayloads(ctx, rows, rowCount, func(row int) *protocol.Payload { return getTarget(start + row) })
		if err != nil {
			return err
		}
		start += rowCount
	}
	return nil
}

func (f *workFile) countPlaintextRows() int {
	return int(f.Extents.GetSize() / decrypt.PlaintextRowSize)
}

// samplePayloads returns the first payloads, since the list is in random order.
func (t rangeTask) samplePayloads(ctx context.Context, request sampleRequest) ([]protocol.Payload, error) {
	file := t.openFile(request.Plaintexts)
	sample := make([]protocol.Payload, min(request.Count, file.countPlaintextRows()))
	return sample, file.extractPayloads(ctx, len(sample), func(index int) *protocol.Payload { return &sample[index] })
}

func (t rangeTask) routePayloads(ctx context.Context, request routeRequest) (pool.Empty, error) {
	ctx = t.withLowPriority(ctx, verifierNiceness)
	file := t.openFile(request.Plaintexts)
	run := outputsort.NewRun(file.countPlaintextRows())
	err := file.extractPayloads(ctx, file.countPlaintextRows(), run.GetTarget)
	if err == nil {
		err = run.Route(ctx, t.part, request.Splitters)
	}
	if err != nil {
		run.Discard()
		return pool.Empty{}, err
	}
	file.routedRuns.Store(t.job, run)
	return pool.Empty{}, nil
}
