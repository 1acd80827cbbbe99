package batch

import (
	"context"

	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// minBlockRowCount is the smallest range that is worth a task of its own.
const minBlockRowCount = 32

// Workspace is the reusable memory for the work on one block of rows.
type Workspace struct {
	Points, Operand group.Matrix
	Buffer          Buffer
	Scalars         [group.BlockPointCount]group.Scalar
	Block           [group.BlockPointCount]group.CompactPoint
	matrices        []*group.Matrix
}

// GetMatrices returns count further matrices with unspecified contents.
func (w *Workspace) GetMatrices(count int) []*group.Matrix {
	for len(w.matrices) < count {
		w.matrices = append(w.matrices, new(group.Matrix))
	}
	return w.matrices[:count]
}

func (w *Workspace) wipe() {
	w.Points.Wipe()
	w.Operand.Wipe()
	for _, matrix := range w.matrices {
		matrix.Wipe()
	}
	clear(w.Buffer.data[:cap(w.Buffer.data)])
	clear(w.Scalars[:])
	clear(w.Block[:])
}

var workspaces = parallel.Pool{New: func() any { return new(Workspace) }}

// ForEachTask is parallel.For with a Workspace for each worker. It wipes the
// workspaces at the end, so run may leave secrets in them.
func ForEachTask(ctx context.Context, taskCount int, run func(space *Workspace, index int) error) error {
	spaces := make([]*Workspace, parallel.CountWorkers(taskCount))
	err := parallel.For(ctx, taskCount, func(worker, index int) error {
		if spaces[worker] == nil {
			spaces[worker] = workspaces.Get().(*Workspace)
		}
		return run(spaces[worker], index)
	})
	for _, space := range spaces {
		if space != nil {
			space.wipe()
			workspaces.Put(space)
		}
	}
	return err
}

// ForEachBlock is ForEachTask over ranges [start, end) that tile rowCount rows.
// No range crosses a multiple of group.BlockPointCount. Short lists get shorter
// ranges, so that they use all cores too.
func ForEachBlock(ctx context.Context, rowCount int, run func(space *Workspace, start, end int) error) error {
	size := group.BlockPointCount
	for size > minBlockRowCount && parallel.CountBlocks(rowCount, size) < parallel.CountWorkers(rowCount) {
		size /= 2
	}
	return ForEachTask(ctx, parallel.CountBlocks(rowCount, size), func(space *Workspace, index int) error {
		return run(space, index*size, min((index+1)*size, rowCount))
	})
}
