package parallel

import (
	"sync"
	"time"
)

// idleThreadTimeout is how long a thread with a nice value waits for another loop.
const idleThreadTimeout = 5 * time.Second

// idleThreads maps each nice value to the chan func() on which its idle threads receive.
var idleThreads sync.Map

// startWithNiceness runs task on a thread with the given nice value. Threads are reused,
// because a round has hundreds of loops, and starting a thread takes about 0.1 ms.
func startWithNiceness(niceness int, task func()) {
	entry, _ := idleThreads.LoadOrStore(niceness, make(chan func()))
	tasks := entry.(chan func())
	select {
	case tasks <- task:
	default:
		go runThread(niceness, task, tasks)
	}
}

func runThread(niceness int, task func(), tasks <-chan func()) {
	setNiceness(niceness)
	for {
		task()
		select {
		case task = <-tasks:
		case <-time.After(idleThreadTimeout):
			return
		}
	}
}
