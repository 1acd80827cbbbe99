package inputrows

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"petrel.example/petrel/internal/platform/memorylimit"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

// readRowCount is the number of mispredicted rows that one call takes from their holder.
const readRowCount = 2048

// Worker holds one worker's submissions in one layout.
type Worker struct {
	// Distributor takes the batches that this worker has verified.
	Distributor *Distributor
	layout      *pool.Layout
	sums        *intakeSums
	goroutines  sync.WaitGroup

	mutex sync.Mutex
	cache *cache
	lists map[ListID]*openList
}

// openList is what a worker has of an input set. The coordinator's calls on it come
// one after another, except that stageRows fills different entries concurrently.
type openList struct {
	// chunkIDs and batches have the chunk of each batch. A staged or missing one has a zero ID.
	chunkIDs []chunkID
	batches  []rows
	ordered  *List // Worker.mutex guards it.
}

// StartWorker serves the coordinator's Distributor until layout ends.
func StartWorker(layout *pool.Layout) *Worker {
	w := &Worker{layout: layout, sums: newIntakeSums(), cache: newCache(memorylimit.GetLimit()), lists: map[ListID]*openList{}}
	w.Distributor = NewDistributor(layout)
	w.goroutines.Go(func() { w.Distributor.Run(layout.Context) })
	flushMethod.Handle(layout.Mux, func(ctx context.Context, _ pool.Empty) (pool.Empty, error) {
		w.Distributor.Flush(ctx)
		return pool.Empty{}, nil
	})
	updateMethod.Handle(layout.Mux, w.applyUpdate)
	pinMethod.Handle(layout.Mux, w.pinChunks)
	stageMethod.Handle(layout.Mux, w.stageRows)
	relayMethod.Handle(layout.Mux, w.relayBatches)
	orderMethod.Handle(layout.Mux, w.orderRows)
	readMethod.Handle(layout.Mux, w.readRows)
	closeMethod.Handle(layout.Mux, w.closeList)
	w.goroutines.Go(func() { w.sums.sumPending(layout.Context) })
	return w
}

// Close returns once the layout has ended, and the worker's memory is released.
func (w *Worker) Close() {
	w.layout.Mux.WaitForHandlers()
	w.goroutines.Wait()
	w.applyUpdate(w.layout.Context, update{PublishedRound: protocol.MaxRound})
}

func (w *Worker) applyUpdate(_ context.Context, change update) (pool.Empty, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	added, lastLabel := w.cache.applyUpdate(change)
	w.sums.takeSum(change.PublishedRound)
	w.sums.dropSumsAfter(lastLabel)
	w.sums.addChunks(added)
	// A cancelled call can open a list after the call that closes it.
	maps.DeleteFunc(w.lists, func(id ListID, _ *openList) bool { return id.Round < change.PublishedRound })
	return pool.Empty{}, nil
}

func (w *Worker) pinChunks(_ context.Context, request pinRequest) ([]pool.Weights, error) {
	count := len(request.BodyHashes)
	list, weights := &openList{chunkIDs: make([]chunkID, count), batches: make([]rows, count)}, make([]pool.Weights, count)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for batch, hash := range request.BodyHashes {
		cached := w.cache.chunks[hash]
		list.chunkIDs[batch], list.batches[batch], weights[batch] = cached.ID, cached.Rows, cached.ID.Weights
	}
	w.lists[request.List] = list
	return weights, nil
}

func (w *Worker) findOpenList(id ListID) (*openList, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if list := w.lists[id]; list != nil {
		return list, nil
	}
	return nil, fmt.Errorf("input list %d of round %d is not open", id.Number, id.Round)
}

func (w *Worker) stageRows(_ context.Context, request stageRequest) (pool.Empty, error) {
	list, err := w.findOpenList(request.List)
	if err != nil {
		return pool.Empty{}, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, batch := range request.Batches {
		list.chunkIDs[batch], list.batches[batch] = chunkID{}, request.Rows[index]
	}
	return pool.Empty{}, nil
}

func (w *Worker) readRows(_ context.Context, request readRequest) (rows, error) {
	list, err := w.findOpenList(request.List)
	if err != nil {
		return rows{}, err
	}
	count := len(request.Locations) / locationSize
	result := newRows(count)
	for position := range count {
		source := decodeLocation(request.Locations, position)
		result.appendRow(list.batches[source.batch], int(source.index))
	}
	return result, nil
}

// foreignRows is rows of this range that one other worker holds.
type foreignRows struct {
	holder    int
	locations []byte
}

// orderRows makes the list of this range. Each reply of another holder becomes one more of its chunks.
func (w *Worker) orderRows(ctx context.Context, request orderRequest) (pool.Empty, error) {
	opened, err := w.findOpenList(request.List)
	if err != nil {
		return pool.Empty{}, err
	}
	list := &List{
		round: request.List.Round, roundRowCount: request.RowCount, sums: w.sums, chunkIDs: opened.chunkIDs,
		numbering: request.Weights.GetPartition(request.RowCount).GetRows(w.layout.Index),
		positions: make([]rowPosition, len(request.Locations)/locationSize),
	}
	var reads []foreignRows
	lastReads := map[uint16]int{} // Indexes in reads, by holder.
	for position := range list.positions {
		source := decodeLocation(request.Locations, position)
		if int(source.holder) == w.layout.Index {
			list.positions[position] = rowPosition{int32(source.batch), int32(source.index)}
			continue
		}
		read, hasRead := lastReads[source.holder]
		if !hasRead || len(reads[read].locations) == readRowCount*locationSize {
			read, lastReads[source.holder], reads = len(reads), len(reads), append(reads, foreignRows{holder: int(source.holder)})
		}
		list.positions[position] = rowPosition{int32(len(opened.batches) + read), int32(len(reads[read].locations) / locationSize)}
		reads[read].locations = append(reads[read].locations, request.Locations[position*locationSize:][:locationSize]...)
	}
	list.chunks = append(make([]rows, 0, len(opened.batches)+len(reads)), opened.batches...)[:len(opened.batches)+len(reads)]
	err = parallel.For(ctx, len(reads), func(_, index int) (err error) {
		read := readRequest{request.List, reads[index].locations}
		list.chunks[len(opened.batches)+index], err = readMethod.Call(ctx, w.layout.Workers[reads[index].holder], read)
		return err
	})
	if err == nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		opened.ordered = list
	}
	return pool.Empty{}, err
}

func (w *Worker) closeList(_ context.Context, id ListID) (pool.Empty, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.lists, id)
	return pool.Empty{}, nil
}

// FindList returns this worker's range of a list that Distributor.OpenList has returned. It stays valid after CloseList.
func (w *Worker) FindList(id ListID) (*List, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if list := w.lists[id]; list != nil && list.ordered != nil {
		return list.ordered, nil
	}
	return nil, fmt.Errorf("this worker has no range of input list %d of round %d", id.Number, id.Round)
}
