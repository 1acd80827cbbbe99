package parallel

import (
	"slices"
	"sync"
	"time"
)

// idleItemTimeout is the shortest time for which a Pool keeps an unused item.
const idleItemTimeout = 5 * time.Second

// Pool is a sync.Pool for workspaces of megabytes. A sync.Pool keeps an item for each processor, and
// drops it after two collections. Short loops move among all the processors of AddProcessors, so most
// of them would build a new workspace. A Pool holds only as many items as are used at once.
type Pool struct {
	New func() any

	mutex sync.Mutex
	idle  []any // The most recently used is last.
	// unusedCount is the number of items that have been idle since the last trim.
	unusedCount     int
	isTrimScheduled bool
}

// Get returns the most recently used idle item, or else a new one.
func (p *Pool) Get() any {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		return p.New()
	}
	defer p.mutex.Unlock()
	item := p.idle[last]
	p.idle, p.unusedCount = slices.Delete(p.idle, last, last+1), min(p.unusedCount, last)
	return item
}

// Put makes item available to Get.
func (p *Pool) Put(item any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idle = append(p.idle, item); !p.isTrimScheduled {
		p.scheduleTrim()
	}
}

// scheduleTrim later drops the items that stay idle from now on. The caller holds the mutex.
func (p *Pool) scheduleTrim() {
	if p.unusedCount, p.isTrimScheduled = len(p.idle), len(p.idle) > 0; p.isTrimScheduled {
		time.AfterFunc(idleItemTimeout, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.idle = slices.Delete(p.idle, 0, p.unusedCount)
			p.scheduleTrim()
		})
	}
}
