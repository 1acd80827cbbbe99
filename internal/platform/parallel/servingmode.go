package parallel

import (
	"runtime"
	"sync/atomic"
)

// backgroundLoopCount is the number of loops that prepare a round during intake.
const backgroundLoopCount = 2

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
