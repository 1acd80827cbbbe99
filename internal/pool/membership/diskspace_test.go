package membership

import (
	"testing"

	"petrel.example/petrel/client/wire"
)

func TestFullWorkerIsLeftOutWhileAnotherHasRoom(t *testing.T) {
	const shareBytes = 1 << 30
	p := startPool(t)
	p.SetRoundDiskBytes(2 * shareBytes)
	first, second := p.joinWorker("first"), p.joinWorker("second")
	first.freeDiskBytes.Store(2 * shareBytes)
	second.freeDiskBytes.Store(2 * shareBytes)
	layout := p.waitForLayout(p.startWorker(first), p.startWorker(second))

	// A round may use the space that it was expected to need.
	p.isRoundRunning.Store(true)
	first.freeDiskBytes.Store(minRoundFreeBytes)
	p.waitForPostponement()
	requireSuccess(t, layout.Context.Err())
	first.freeDiskBytes.Store(0)
	p.waitForLayout(second)
	p.waitForStates(wire.WorkerExcluded, wire.WorkerActive)

	// It would be full again during every round.
	p.isRoundRunning.Store(false)
	first.freeDiskBytes.Store(shareBytes)
	p.waitForPostponement()
	p.waitForStates(wire.WorkerExcluded, wire.WorkerActive)
	first.freeDiskBytes.Store(2 * shareBytes)
	p.waitForLayout(first, second)
	second.freeDiskBytes.Store(shareBytes)
	p.waitForLayout(first)
	first.freeDiskBytes.Store(shareBytes)
	p.waitForLayout(first, second)
}
