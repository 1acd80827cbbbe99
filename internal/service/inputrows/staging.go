package inputrows

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/protocol"
)

// This file sends the rows that no cache has to their owners, from the process whose disk has their batch.

// stageSize is the size of the stored submissions that one call gives to a worker.
const stageSize = 1 << 20

// stager collects the rows of each range until they fill a call. It is safe for concurrent use.
type stager struct {
	layout *pool.Layout
	list   ListID
	queues []stageQueue
}

type stageQueue struct {
	mutex   sync.Mutex
	request stageRequest
	size    int
}

func newStager(layout *pool.Layout, list ListID) *stager {
	return &stager{layout, list, make([]stageQueue, len(layout.Workers))}
}

// addRows returns the request to send now, which may be empty.
func (q *stageQueue) addRows(batch int, added rows) (due stageRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.request.Batches, q.request.Rows = append(q.request.Batches, int32(batch)), append(q.request.Rows, added)
	if q.size += len(added.Body); q.size >= stageSize {
		due, q.request, q.size = q.request, stageRequest{}, 0
	}
	return due
}

func (s *stager) sendRequest(ctx context.Context, owner int, request stageRequest) (err error) {
	if request.List = s.list; len(request.Batches) > 0 {
		_, err = stageMethod.Call(ctx, s.layout.Workers[owner], request)
	}
	return err
}

// addBatch takes the owner of each submission of whole.
func (s *stager) addBatch(ctx context.Context, batch int, whole rows, owners []byte) error {
	if len(whole.Body) != len(owners)*protocol.SubmissionSize {
		return fmt.Errorf("batch %d of round %d has %d bytes for %d IDs", batch, s.list.Round, len(whole.Body), len(owners))
	}
	for owner, part := range splitRows(whole, owners, len(s.queues)) {
		if part.countRows() == 0 {
			continue
		}
		if err := s.sendRequest(ctx, owner, s.queues[owner].addRows(batch, part)); err != nil {
			return err
		}
	}
	return nil
}

// flushQueues follows the last addBatch.
func (s *stager) flushQueues(ctx context.Context) (err error) {
	for owner := 0; err == nil && owner < len(s.queues); owner++ {
		err = s.sendRequest(ctx, owner, s.queues[owner].request)
	}
	return err
}

// stageBatches has each of batches read from a disk, and its rows sent to their owners.
func (o *opening) stageBatches(ctx context.Context, batches []int) error {
	relayed := make([][]relayedBatch, len(o.layout.Workers))
	batches = slices.DeleteFunc(batches, func(batch int) bool {
		layout, holder := o.FindHolder(batch)
		if layout != o.layout || o.IsFiltered {
			return false
		}
		key := batchstore.NewKey(o.Batches[batch])
		relayed[holder] = append(relayed[holder], relayedBatch{Batch: batch, Key: key, Owners: o.locateAtOwners(batch)})
		return true
	})
	_, err := pool.RunTasks(ctx, len(relayed)+1, func(ctx context.Context, index int) (pool.Empty, error) {
		if index == len(relayed) {
			return pool.Empty{}, o.stageOwnBatches(ctx, batches)
		}
		return relayMethod.Call(ctx, o.layout.Workers[index], relayRequest{o.id, o.NetworkID, relayed[index]})
	})
	return err
}

func (o *opening) stageOwnBatches(ctx context.Context, batches []int) error {
	staged := newStager(o.layout, o.id)
	err := o.ReadBodies(ctx, batches, func(batch int, body []byte) error {
		return staged.addBatch(ctx, batch, rows{IDs: o.IDs[batch], Body: body}, o.locateAtOwners(batch))
	})
	if err != nil {
		return err
	}
	return staged.flushQueues(ctx)
}

// locateAtOwners records that the owner of each row of batch will hold it. It returns the
// owner of each submission, or noHolder for one without a row.
func (o *opening) locateAtOwners(batch int) []byte {
	owners := bytes.Repeat([]byte{noHolder}, len(o.Rows[batch]))
	for index, row := range o.Rows[batch] {
		if row != NoRow {
			owners[index] = byte(o.findOwner(row))
		}
	}
	o.locateRows(batch, owners)
	return owners
}

func (w *Worker) relayBatches(ctx context.Context, request relayRequest) (pool.Empty, error) {
	staged := newStager(w.layout, request.List)
	err := parallel.For(ctx, len(request.Batches), func(_, index int) error {
		relayed := request.Batches[index]
		body, err := batchstore.ReadBody(ctx, w.layout.Mux, relayed.Key)
		if err != nil {
			return err
		}
		submissions, err := roundrecord.SplitSubmissions(body)
		if err != nil {
			return err
		}
		ids := roundrecord.EncodeIDs(roundrecord.ComputeIDs(request.NetworkID, submissions))
		return staged.addBatch(ctx, relayed.Batch, rows{IDs: ids, Body: body}, relayed.Owners)
	})
	if err != nil {
		return pool.Empty{}, err
	}
	return pool.Empty{}, staged.flushQueues(ctx)
}
