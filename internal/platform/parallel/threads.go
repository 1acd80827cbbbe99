package parallel

import (
	"sync"
	"sync/atomic"
	"time"
)

// idleThreadTimeout is how long a thread with a nice value waits for another loop.
const idleThreadTimeout = 5 * time.Second

// threadPool is the idle threads with one nice value.
type threadPool struct {
	tasks     chan func()
	idleCount atomic.Int32
}

// threadPools maps each nice value to its *threadPool.
var threadPools sync.Map

// startWithNiceness runs task on a thread with the given nice value. Threads are reused,
// because a round has hundreds of loops, and starting a thread takes about 0.1 ms.
func startWithNiceness(niceness int, task func()) {
	entry, _ := threadPools.LoadOrStore(niceness, &threadPool{tasks: make(chan func())})
	pool := entry.(*threadPool)
	select {
	case pool.tasks <- task:
	default:
		go pool.runThread(niceness, task)
	}
}

// runThread takes task as a parameter, because a captured one would keep its memory alive while the thread is idle.
func (p *threadPool) runThread(niceness int, task func()) {
	for setNiceness(niceness); task != nil; task = p.waitForTask() {
		task()
	}
}

// waitForTask returns nil if the calling thread should exit.
func (p *threadPool) waitForTask() (task func()) {
	defer p.idleCount.Add(-1)
	if int(p.idleCount.Add(1)) <= 3*getCoreCount() {
		select {
		case task = <-p.tasks:
		case <-time.After(idleThreadTimeout):
		}
	}
	return task
}
