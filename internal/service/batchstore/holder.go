package batchstore

import (
	"context"
	"slices"

	"petrel.example/petrel/internal/pool"
)

const (
	putMethod    pool.Method[[]Body, pool.Empty] = "batchstore.put"
	readMethod   pool.Method[Key, []byte]        = "batchstore.read"
	listMethod   pool.Method[pool.Empty, []Key]  = "batchstore.list"
	copyMethod   pool.Method[[]Key, Holders]     = "batchstore.copy"
	refillMethod pool.Method[[]Key, pool.Empty]  = "batchstore.refill"
)

// Holders has bit k set for the worker at index k of a layout.
type Holders uint64

// ServeReads lets the coordinator list and read the bodies of d through mux.
func (d *Disk) ServeReads(mux *pool.Mux) {
	readMethod.Handle(mux, func(_ context.Context, key Key) ([]byte, error) { return d.readBody(key) })
	listMethod.Handle(mux, func(context.Context, pool.Empty) ([]Key, error) { return d.listKeys(), nil })
}

// ReadBody returns the body with key from the disk of worker.
func ReadBody(ctx context.Context, worker pool.Member, key Key) ([]byte, error) {
	return readMethod.Call(ctx, worker, key)
}

// Holder is a worker's disk in one layout.
type Holder struct {
	disk   *Disk
	layout *pool.Layout
}

// StartHolder serves disk to the members of layout. refill receives the pending bodies that
// the coordinator finds on disk at the start of the layout, a few at a time.
func StartHolder(layout *pool.Layout, disk *Disk, refill func(context.Context, []Body) error) *Holder {
	h := &Holder{disk, layout}
	disk.ServeReads(layout.Mux)
	putMethod.Handle(layout.Mux, func(_ context.Context, bodies []Body) (pool.Empty, error) {
		return pool.Empty{}, disk.putBodies(bodies)
	})
	copyMethod.Handle(layout.Mux, h.copyBodies)
	refillMethod.Handle(layout.Mux, func(ctx context.Context, keys []Key) (pool.Empty, error) {
		bodies, err := h.readBodies(keys)
		if err == nil {
			err = refill(ctx, bodies)
		}
		return pool.Empty{}, err
	})
	return h
}

func (h *Holder) getNextIndex() int { return (h.layout.Index + 1) % len(h.layout.Workers) }

// StoreBodies returns once this worker and the next have synced bodies. A lone worker keeps one copy.
func (h *Holder) StoreBodies(ctx context.Context, bodies []Body) (Holders, error) {
	return h.putOnWorkers(ctx, bodies, slices.Compact([]int{h.layout.Index, h.getNextIndex()})...)
}

func (h *Holder) putOnWorkers(ctx context.Context, bodies []Body, indexes ...int) (holders Holders, err error) {
	for _, index := range indexes {
		holders |= 1 << index
	}
	_, err = pool.RunTasks(ctx, len(indexes), func(ctx context.Context, task int) (pool.Empty, error) {
		return putMethod.Call(ctx, h.layout.Workers[indexes[task]], bodies)
	})
	return holders, err
}

func (h *Holder) copyBodies(ctx context.Context, keys []Key) (Holders, error) {
	bodies, err := h.readBodies(keys)
	if err != nil {
		return 0, err
	}
	return h.putOnWorkers(ctx, bodies, h.getNextIndex())
}

func (h *Holder) readBodies(keys []Key) (bodies []Body, err error) {
	bodies = make([]Body, len(keys))
	for index := 0; index < len(keys) && err == nil; index++ {
		bodies[index].Key = keys[index]
		bodies[index].Data, err = h.disk.readBody(keys[index])
	}
	return bodies, err
}
