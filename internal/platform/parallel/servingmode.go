package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// backgroundLoopCount is the number of loops that prepare a round during intake.
const backgroundLoopCount = 2

// backgroundPause is the longest wait before one task, so a flood of requests cannot stop a loop altogether.
const backgroundPause = 200 * time.Millisecond

var (
	servingModeMutex sync.Mutex // Held during a change of the mode.
	// servingModeEnded is nil outside the serving mode.
	servingModeEnded   atomic.Pointer[chan struct{}]
	backgroundPauseEnd atomic.Pointer[time.Time]
)

// SetServingMode tunes the process for thousands of short requests, or back for long loops. Requests
// would occupy every added processor, and the system would then suspend the threads that hold locks
// or that all requests wait for. The collector also takes a quarter of the processors, which is then
// every core. So this mode gives up most added processors, and runs each loop with a nice value of
// BackgroundNiceness or more on one worker. Other loops keep their workers, since peers compare their speed.
//
// A call that changes the mode pauses the process briefly.
func SetServingMode(isEnabled bool) {
	servingModeMutex.Lock()
	defer servingModeMutex.Unlock()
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

// PauseBackgroundLoops makes the loops that the serving mode limits start no task for backgroundPause. A nice value
// alone leaves each of them a processor of the Go scheduler, and an eighth of a saturated core.
func PauseBackgroundLoops() { backgroundPauseEnd.Store(new(time.Now().Add(backgroundPause))) }

// waitWhileServing precedes each task of a background loop. In the serving mode, worker 0 waits for the end of a
// pause, and the others until firstWorkerEnded is closed.
func waitWhileServing(worker int, firstWorkerEnded <-chan struct{}) {
	ended := servingModeEnded.Load()
	if ended == nil {
		return
	}
	var pauseEnded <-chan time.Time
	if worker == 0 {
		pauseEnd := backgroundPauseEnd.Load()
		if pauseEnd == nil || time.Until(*pauseEnd) <= 0 {
			return
		}
		pauseEnded = time.After(time.Until(*pauseEnd))
	}
	select {
	case <-*ended:
	case <-pauseEnded:
	case <-firstWorkerEnded:
	}
}
