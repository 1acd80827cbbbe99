package operator

import (
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/testnet"
)

func TestFaultTimersCountOnlyRunningTime(t *testing.T) {
	operator := &Operator{network: testnet.New(3).Network}
	for runningTime, expected := range map[time.Duration]wire.State{time.Second: wire.StateReady, maxRoundTime: wire.StateHalted} {
		for index := range 3 {
			n, _ := newReadyNode(t, operator)
			pauseStart := time.Now().Add(-time.Hour)
			n.deductPause(pauseStart)
			[]*atomic.Pointer[time.Time]{&n.syncStart, &n.probeStart, &n.progressTime}[index].Store(new(pauseStart.Add(-runningTime)))
			before := n.getReadiness().state
			n.deductPause(time.Now())
			if after := n.getReadiness().state; before != expected || after != expected {
				t.Errorf("timer %d ran for %v: state %s before the check and %s after it, expected %s", index, runningTime, before, after, expected)
			}
		}
	}
}
