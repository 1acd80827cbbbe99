package parallel

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestServingModeLimitsLoopsUntilItEnds(t *testing.T) {
	defer runtime.GOMAXPROCS(getCoreCount())
	AddProcessors()
	SetServingMode(true)
	if count := runtime.GOMAXPROCS(0); count != getCoreCount()+backgroundLoopCount {
		t.Errorf("GOMAXPROCS is %d in the serving mode", count)
	}
	background := WithNiceness(t.Context(), BackgroundNiceness)
	err := For(background, 1000, func(worker, _ int) error {
		if runtime.Gosched(); worker != 0 {
			return fmt.Errorf("worker %d ran in the serving mode", worker)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}

	// This loop ends only if all of its workers run at once.
	var arrivals sync.WaitGroup
	arrivals.Add(getCoreCount())
	For(background, getCoreCount(), func(worker, _ int) error {
		if worker == 0 {
			SetServingMode(false)
		}
		arrivals.Done()
		arrivals.Wait()
		return nil
	})
	if count := runtime.GOMAXPROCS(0); count != processorMultiplier*getCoreCount() {
		t.Errorf("GOMAXPROCS is %d after the serving mode", count)
	}
}

// A speed measurement on one worker would make a busy entry report a slow processor.
func TestServingModeKeepsAllWorkersAboveBackgroundPriority(t *testing.T) {
	defer runtime.GOMAXPROCS(getCoreCount())
	AddProcessors()
	SetServingMode(true)
	timeout := time.AfterFunc(10*time.Second, func() { SetServingMode(false) })
	var arrivals sync.WaitGroup
	arrivals.Add(getCoreCount())
	For(WithNiceness(t.Context(), BackgroundNiceness-1), getCoreCount(), func(int, int) error {
		arrivals.Done()
		arrivals.Wait()
		return nil
	})
	if !timeout.Stop() {
		t.Fatal("the workers ran at once only after the serving mode had ended")
	}
	SetServingMode(false)
}

func TestPauseDelaysEachBackgroundTaskOnlyInTheServingMode(t *testing.T) {
	defer runtime.GOMAXPROCS(getCoreCount())
	AddProcessors()
	SetServingMode(true)
	const taskCount = 3
	startTime := time.Now()
	PauseBackgroundLoops()
	For(WithNiceness(t.Context(), BackgroundNiceness), taskCount, func(int, int) error {
		PauseBackgroundLoops()
		return nil
	})
	if duration := time.Since(startTime); duration < taskCount*backgroundPause {
		t.Errorf("%d tasks took %v, expected a pause of %v before each", taskCount, duration, backgroundPause)
	}

	SetServingMode(false)
	defer backgroundPauseEnd.Store(nil)
	backgroundPauseEnd.Store(new(time.Now().Add(time.Hour)))
	For(WithNiceness(t.Context(), BackgroundNiceness), taskCount, func(int, int) error { return nil })
}
