package shuffle

import (
	"context"
	"errors"
	"math"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/parallel"
)

// ErrMessageOverflow reports a permutation that moves more rows between two ranges than their
// message holds. Its probability is below 2^-72 for each message.
var ErrMessageOverflow = errors.New("shuffle: the permutation overflows a message between two ranges")

// routes is what one range keeps of a permutation. A range sends each range one message for each column, with
// the rows in output order and then padding. Its packed column is those messages in the order of their receivers.
// With one range, the packed column is the output column.
type routes struct {
	// messageBounds[k] is the first slot of the message to range k, and the last entry is the number of slots.
	messageBounds []int
	slots         []uint32 // For each input row, its index in the packed column. Secret.
	sources       []uint32 // For each output row, its input row in the whole list. Secret.
	origins       []origin // For each output row. Secret, and nil with one range.
}

// origin locates an output row in the received messages.
type origin struct{ sender, index uint32 }

// getMessageRowCount returns the size of the messages between two ranges. It is independent of the permutation,
// because exact counts would help an adversary who knows where most rows went.
func getMessageRowCount(ranges partition.Partition, sender, receiver int) int {
	senderCount, receiverCount := int64(ranges.CountRows(sender)), int64(ranges.CountRows(receiver))
	// Both are rounded up. A square root is exact on every platform, so all ranges get the same size.
	mean := (senderCount*receiverCount + int64(ranges.RowCount) - 1) / int64(ranges.RowCount)
	margin := int64(math.Ceil(math.Sqrt(float64(100*mean)))) + 34
	return int(min(mean+margin, senderCount, receiverCount))
}

// newRoutes returns the routes of part, where output row i comes from input row permutation[i].
func newRoutes(ctx context.Context, part partition.Part, permutation []uint32) (*routes, error) {
	r := &routes{messageBounds: []int{0}}
	for k := range part.CountRanges() {
		r.messageBounds = append(r.messageBounds, r.messageBounds[k]+getMessageRowCount(part.Partition, part.Index, k))
	}
	rows := part.GetRows(part.Index)
	r.slots, r.sources = make([]uint32, rows.Count), make([]uint32, rows.Count)
	err := r.assignSlots(ctx, part, permutation)
	if err == nil && part.CountRanges() > 1 {
		err = r.findOrigins(part)
	}
	if err != nil {
		r.wipe()
		return nil, err
	}
	return r, nil
}

// assignSlots fills r.slots and r.sources.
func (r *routes) assignSlots(ctx context.Context, part partition.Part, permutation []uint32) error {
	type task struct {
		receiver, position int      // Of the first output row.
		sources            []uint32 // Of consecutive output rows.
		slot               int      // The number of sources in this range, and then the slot of the first.
	}
	var tasks []task
	for k := range part.CountRanges() {
		position := 0
		for _, rows := range part.ListRows(k) {
			for start := rows.Start; start < rows.End; start += permutationBlockRowCount {
				sources := permutation[start:min(start+permutationBlockRowCount, rows.End)]
				tasks = append(tasks, task{receiver: k, position: position, sources: sources})
				position += len(sources)
			}
		}
	}
	defer clear(tasks)
	rows := part.GetRows(part.Index)
	err := parallel.For(ctx, len(tasks), func(_, index int) error {
		count := 0
		for _, source := range tasks[index].sources {
			if _, isOwn := rows.FindPosition(int(source)); isOwn {
				count++
			}
		}
		tasks[index].slot = count
		return nil
	})
	if err != nil {
		return err
	}
	slot := 0
	for i := range tasks {
		t := &tasks[i]
		slot = max(slot, r.messageBounds[t.receiver])
		if t.slot, slot = slot, slot+t.slot; slot > r.messageBounds[t.receiver+1] {
			return ErrMessageOverflow
		}
	}
	return parallel.For(ctx, len(tasks), func(_, index int) error {
		t := tasks[index]
		for _, source := range t.sources {
			if position, isOwn := rows.FindPosition(int(source)); isOwn {
				r.slots[position] = uint32(t.slot)
				t.slot++
			}
		}
		if t.receiver == part.Index {
			copy(r.sources[t.position:], t.sources)
		}
		return nil
	})
}

// findOrigins fills r.origins from r.sources.
func (r *routes) findOrigins(part partition.Part) error {
	counts := make([]uint32, part.CountRanges())
	defer clear(counts)
	r.origins = make([]origin, len(r.sources))
	for position, source := range r.sources {
		sender := part.FindOwner(int(source))
		r.origins[position] = origin{uint32(sender), counts[sender]}
		counts[sender]++
	}
	for sender, count := range counts {
		if int(count) > r.countMessageRows(sender) {
			return ErrMessageOverflow
		}
	}
	return nil
}

// countMessageRows returns the size of the messages to and from the range at index.
func (r *routes) countMessageRows(index int) int {
	return r.messageBounds[index+1] - r.messageBounds[index]
}

func (r *routes) countSlots() int { return r.messageBounds[len(r.messageBounds)-1] }

func (r *routes) wipe() {
	clear(r.slots)
	clear(r.sources)
	clear(r.origins)
}
