package parallel

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
)

func TestServingModeLimitsLoopsUntilItEnds(t *testing.T) {
	defer runtime.GOMAXPROCS(getCoreCount())
	AddProcessors()
	SetServingMode(true)
	if count := runtime.GOMAXPROCS(0); count != getCoreCount()+backgroundLoopCount {
		t.Errorf("GOMAXPROCS is %d in the serving mode", count)
	}
	background := WithNiceness(t.Context(), 1)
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
