package inputrows

import (
	"context"
	"slices"
	"sync/atomic"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

// NoRow marks a submission that the input set excludes or takes from another batch.
const NoRow = -1

var lastListNumber atomic.Uint64

// InputSet tells which submission is each row of a list.
type InputSet struct {
	NetworkID protocol.Hash
	Round     uint64
	RowCount  int
	Batches   []protocol.BatchHeader
	// IDs has the encoded IDs of each batch. Rows[b][i] is the row of ID i of batch b, or NoRow.
	IDs  [][]byte
	Rows [][]int32
	// IsFiltered says that IDs, Rows and ReadBodies have only some submissions of a batch, and so do not match the cache.
	IsFiltered bool
	// FindHolder is batchstore.Locator.FindHolder for an index in Batches.
	FindHolder func(batch int) (*pool.Layout, int)
	// ReadBodies calls visit concurrently with the body of each of batches, which are indexes
	// in Batches. A body is valid only during the call.
	ReadBodies func(ctx context.Context, batches []int, visit func(batch int, body []byte) error) error
}

// opening is a running OpenList.
type opening struct {
	InputSet
	layout *pool.Layout
	id     ListID
	ranges partition.Partition
	// numberings and locations are those of each range.
	numberings []partition.Rows
	locations  [][]byte
}

// OpenList gives each range its rows of set. Worker.FindList returns them until CloseList.
func (d *Distributor) OpenList(ctx context.Context, set InputSet) (_ ListID, err error) {
	weights := d.layout.FixWeights(set.Round, set.RowCount)
	o := &opening{InputSet: set, layout: d.layout, ranges: weights.GetPartition(set.RowCount)}
	o.id = ListID{Round: set.Round, Number: lastListNumber.Add(1)}
	for index := range o.ranges.CountRanges() {
		o.numberings = append(o.numberings, o.ranges.GetRows(index))
		o.locations = append(o.locations, make([]byte, o.numberings[index].Count*locationSize))
	}
	defer func() {
		if err != nil {
			d.CloseList(o.id)
		}
	}()
	d.Flush(ctx)
	if _, err := callWorkers(ctx, d.layout, flushMethod, pool.Empty{}); err != nil {
		return o.id, err
	}
	uncached, err := o.locateCachedRows(ctx)
	if err == nil {
		err = o.stageBatches(ctx, uncached)
	}
	if err == nil {
		_, err = pool.RunTasks(ctx, len(o.locations), func(ctx context.Context, index int) (pool.Empty, error) {
			return orderMethod.Call(ctx, d.layout.Workers[index], orderRequest{o.id, set.RowCount, weights, o.locations[index]})
		})
	}
	return o.id, err
}

// CloseList lets the workers free the list id. A call fails only with the layout, which frees it too.
func (d *Distributor) CloseList(id ListID) { callWorkers(d.layout.Context, d.layout, closeMethod, id) }

func callWorkers[Request, Response any](ctx context.Context, layout *pool.Layout, method pool.Method[Request, Response], request Request) ([]Response, error) {
	return pool.RunTasks(ctx, len(layout.Workers), func(ctx context.Context, index int) (Response, error) {
		return method.Call(ctx, layout.Workers[index], request)
	})
}

// locateCachedRows opens the list on every worker. It returns the batches with rows of which some holder lacks its chunk.
func (o *opening) locateCachedRows(ctx context.Context) (uncached []int, err error) {
	request, isNeeded := pinRequest{o.id, make([]protocol.Hash, len(o.Batches))}, make([]bool, len(o.Batches))
	for batch, header := range o.Batches {
		isNeeded[batch] = slices.ContainsFunc(o.Rows[batch], func(row int32) bool { return row != NoRow })
		if isNeeded[batch] && !o.IsFiltered {
			request.BodyHashes[batch] = header.Body
		}
	}
	pinned, err := callWorkers(ctx, o.layout, pinMethod, request)
	if err != nil {
		return nil, err
	}
	err = parallel.ForBlocks(ctx, len(o.Batches), 16, func(_, start, end int) error {
		for batch := start; batch < end; batch++ {
			first := slices.IndexFunc(pinned, func(weights []pool.Weights) bool { return weights[batch] != "" })
			if first < 0 {
				continue
			}
			// Two processes can have distributed one batch, each with other weights.
			weights := pinned[first][batch]
			holders := predictHolders(weights, o.IDs[batch])
			if !slices.ContainsFunc(holders, func(holder byte) bool { return pinned[holder][batch] != weights }) {
				o.locateRows(batch, holders)
				isNeeded[batch] = false
			}
		}
		return nil
	})
	for batch := range isNeeded {
		if isNeeded[batch] {
			uncached = append(uncached, batch)
		}
	}
	return uncached, err
}

// locateRows tells the owner of each row of batch where it is. holders has the worker of each submission.
func (o *opening) locateRows(batch int, holders []byte) {
	var counts [noHolder + 1]uint16
	for index, row := range o.Rows[batch] {
		holder := holders[index]
		if row != NoRow {
			owner := o.findOwner(row)
			position, _ := o.numberings[owner].FindPosition(int(row))
			location{uint32(batch), counts[holder], uint16(holder)}.encodeAt(o.locations[owner], position)
		}
		counts[holder]++
	}
}

func (o *opening) findOwner(row int32) int {
	if len(o.numberings) == 1 {
		return 0
	}
	return o.ranges.FindOwner(int(row))
}
