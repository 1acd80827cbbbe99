package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/protocol"
)

func TestReplyExtensionLeavesRoomForARecentStall(t *testing.T) {
	const stall = 350 * time.Millisecond
	for _, test := range []struct{ stall, age, expected time.Duration }{
		{maxTimeoutLag, 0, maxReplyExtension},
		{stall, 0, maxReplyExtension - stall},
		{900 * time.Millisecond, 0, 0},
		{10 * time.Second, 0, maxReplyExtension},
		{stall, 2 * time.Hour, maxReplyExtension},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, start := &Service{verifier: new(verifier)}, time.Now()
			s.stalls.addTick(start.Add(-test.age - test.stall - loadCheckInterval))
			for age := test.age; age >= 0; age -= loadCheckInterval {
				s.stalls.addTick(start.Add(-age))
			}
			batch := newIndexedBatch(protocol.BatchHeader{}, nil, nil, nil)
			batch.deliveryTime.Store(&start)
			s.waitForDeferredAcks([]*candidate{{entry: entry{batch: batch}}}, start, maxReplyExtension)
			if elapsed := time.Since(start); (elapsed - test.expected).Abs() > time.Millisecond {
				t.Errorf("%v after a stall of %v: waited for %v, expected %v", test.age, test.stall, elapsed, test.expected)
			}
		})
	}
}
