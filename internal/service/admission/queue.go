package admission

import (
	"context"
	"slices"
	"sync"
)

// fairQueue is a set of FIFO queues, one for each key, that share one consumer.
// It serves them by deficit round robin, so each gets the same weight per pass.
type fairQueue[Key comparable, Item any] struct {
	isReady chan struct{}

	mutex  sync.Mutex
	queues map[Key]*keyQueue[Item]
	// order lists the keys with queued items. The first is served next.
	order []Key
}

type keyQueue[Item any] struct {
	items       []weightedItem[Item]
	totalWeight int
	deficit     int
}

type weightedItem[Item any] struct {
	item   Item
	weight int
}

// quantum is the weight that a key may dequeue on each of its turns.
const quantum = 128

func newFairQueue[Key comparable, Item any]() *fairQueue[Key, Item] {
	return &fairQueue[Key, Item]{isReady: make(chan struct{}, 1), queues: map[Key]*keyQueue[Item]{}}
}

// pushItem appends item to the queue of key. It returns false if that queue is
// not empty and would exceed an equal share of sharedLimit.
func (q *fairQueue[Key, Item]) pushItem(key Key, item Item, weight, sharedLimit int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.queues[key]
	if queue == nil {
		queue = &keyQueue[Item]{}
		q.queues[key] = queue
		q.order = append(q.order, key)
	} else if queue.totalWeight+weight > sharedLimit/len(q.queues) {
		return false
	}
	queue.items = append(queue.items, weightedItem[Item]{item, weight})
	queue.totalWeight += weight
	select {
	case q.isReady <- struct{}{}:
	default:
	}
	return true
}

// countKeys returns the number of keys with queued items.
func (q *fairQueue[Key, Item]) countKeys() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.order)
}

// removeExcess removes and returns the items that isRemoved selects, if all items together weigh more than maxWeight.
// It leaves the items of each key that is within an equal share of maxWeight.
func (q *fairQueue[Key, Item]) removeExcess(maxWeight int, isRemoved func(Item) bool) (removed []Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	share := maxWeight / max(1, len(q.queues))
	for _, queue := range q.queues {
		maxWeight -= queue.totalWeight
	}
	if maxWeight >= 0 {
		return nil
	}
	for key, queue := range q.queues {
		if queue.totalWeight <= share {
			continue
		}
		queue.items = slices.DeleteFunc(queue.items, func(queued weightedItem[Item]) bool {
			if !isRemoved(queued.item) {
				return false
			}
			removed, queue.totalWeight = append(removed, queued.item), queue.totalWeight-queued.weight
			return true
		})
		if len(queue.items) == 0 {
			delete(q.queues, key)
		}
	}
	q.order = slices.DeleteFunc(q.order, func(key Key) bool { return q.queues[key] == nil })
	return removed
}

// waitForItems returns at least one item, and stops taking more once they weigh
// targetWeight. It returns nil when ctx is done.
func (q *fairQueue[Key, Item]) waitForItems(ctx context.Context, targetWeight int) []Item {
	for ctx.Err() == nil {
		if items := q.popItems(targetWeight); len(items) > 0 {
			return items
		}
		select {
		case <-q.isReady:
		case <-ctx.Done():
		}
	}
	return nil
}

func (q *fairQueue[Key, Item]) popItems(targetWeight int) (items []Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for targetWeight > 0 && len(q.order) > 0 {
		key := q.order[0]
		q.order = q.order[1:]
		queue := q.queues[key]
		queue.deficit += quantum
		for len(queue.items) > 0 && queue.items[0].weight <= queue.deficit {
			first := queue.items[0]
			clear(queue.items[:1])
			queue.items = queue.items[1:]
			queue.deficit -= first.weight
			queue.totalWeight -= first.weight
			targetWeight -= first.weight
			items = append(items, first.item)
		}
		if len(queue.items) == 0 {
			delete(q.queues, key)
		} else {
			q.order = append(q.order, key)
		}
	}
	return items
}
