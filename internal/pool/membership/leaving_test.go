package membership

import (
	"errors"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
)

func (p *testPool) markLeaving(name string, expected bool) {
	p.t.Helper()
	if isLeaving, err := p.config.Members.MarkLeaving(name); err != nil || isLeaving != expected {
		p.t.Fatalf("MarkLeaving(%q) returned %t and %v, expected %t", name, isLeaving, err, expected)
	}
}

func TestLeavingWorkerIsRemovedOnlyAfterItsHandover(t *testing.T) {
	p := startPool(t)
	first, second := p.startWorker(p.joinWorker("first")), p.startWorker(p.joinWorker("second"))
	p.waitForLayout(first, second)
	p.invite("unused", time.Now())
	p.markLeaving("unused", false)
	p.markLeaving("first", true)
	p.waitForLayout(second)
	p.handovers <- errors.New("the first attempt fails")

	p.Close()
	p.startCoordinator(p.target.Address)
	waitUntil(t, "the state leaving", func() bool { return p.ListWorkers()[0].State == wire.WorkerLeaving })
	p.handovers <- nil
	waitUntil(t, "the removal", func() bool { return len(p.ListWorkers()) == 1 })

	p.markLeaving("second", true)
	p.handovers <- nil
	waitUntil(t, "the removal of the last worker", func() bool { return len(p.ListWorkers()) == 0 })
	if capacity := p.GetCapacity(); capacity != p.config.LocalCapacity {
		t.Errorf("capacity %+v, expected that of the in-process worker", capacity)
	}
}
