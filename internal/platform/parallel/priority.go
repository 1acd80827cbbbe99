package parallel

import (
	"context"
	"runtime"
	"sync/atomic"
)

// processorMultiplier leaves idle processors while three loops run at once.
const processorMultiplier = 4

// backgroundLoopCount is the number of loops that prepare a round during intake.
const backgroundLoopCount = 2

// AddProcessors raises GOMAXPROCS above the number of workers. A goroutine that
// serves I/O then gets a thread at once, and the system's scheduler runs that
// thread ahead of the workers. Go's own would queue it for 10 ms behind each.
func AddProcessors() {
	hasAddedProcessors.Store(true)
	runtime.GOMAXPROCS(processorMultiplier * getCoreCount())
}

var hasAddedProcessors atomic.Bool

// servingModeEnded is nil outside the serving mode.
var servingModeEnded atomic.Pointer[chan struct{}]

// SetServingMode tunes the process for thousands of short requests, or back for long loops. Requests
// would occupy every added processor, and the system would then suspend the threads that hold locks
// or that all requests wait for. The collector also takes a quarter of the processors, which is then
// every core. So this mode gives up most added processors, and runs each loop with a nice value of
// BackgroundNiceness or more on one worker. Other loops keep their workers, since peers compare their speed.
//
// Calls must not overlap. One that changes the mode pauses the process briefly.
func SetServingMode(isEnabled bool) {
	if isEnabled == (servingModeEnded.Load() != nil) || !hasAddedProcessors.Load() {
		return
	} else if isEnabled {
		servingModeEnded.Store(new(make(chan struct{})))
		runtime.GOMAXPROCS(getCoreCount() + backgroundLoopCount)
	} else {
		AddProcessors()
		close(*servingModeEnded.Swap(nil))
	}
}

// waitWhileServing returns once the serving mode is off or interrupt is closed.
func waitWhileServing(interrupt <-chan struct{}) {
	if ended := servingModeEnded.Load(); ended != nil {
		select {
		case <-*ended:
		case <-interrupt:
		}
	}
}

// BackgroundNiceness is the nice value of work that is done ahead of its use.
const BackgroundNiceness = 9

type nicenessKey struct{}

// WithNiceness returns a context whose loops run on threads with the given
// positive nice value. It lowers their priority only on Linux.
func WithNiceness(ctx context.Context, niceness int) context.Context {
	return context.WithValue(ctx, nicenessKey{}, niceness)
}
