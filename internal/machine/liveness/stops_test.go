package liveness

import (
	"testing"
	"time"
)

func TestPeerHasStoppedOnlyIfNoOperatorHearsIt(t *testing.T) {
	for name, test := range map[string]struct {
		infrequentPeer, hearingPeer int
		expected                    bool
	}{
		"idle everywhere":           {0, 0, true},
		"heard by one peer":         {0, 9, false},
		"without frequent messages": {2, 0, false},
		"observer of release 0.2.0": {9, 9, true},
	} {
		f, isFrozen := newFixture(), false
		f.getGap = func(peer int) time.Duration { return getHeartbeatInterval(peer != test.infrequentPeer) }
		f.editHeartbeat = func(peer int, heartbeat *Heartbeat) {
			if heartbeat.IsFrequent = peer != test.infrequentPeer; isFrozen && peer != test.hearingPeer {
				heartbeat.Idle.Add(2)
			}
		}
		f.runFor(time.Second)
		isFrozen, f.nextHeartbeatAt[2] = true, time.Hour
		if f.runFor(300 * time.Millisecond); f.HasStopped(2) != test.expected {
			t.Errorf("%s: HasStopped is %t, expected %t", name, f.HasStopped(2), test.expected)
		}
	}
}

func TestLateFrequentHeartbeatsExtendTheTimeout(t *testing.T) {
	const delay = 300 * time.Millisecond
	f := newFixture()
	f.getGap = func(int) time.Duration { return frequentHeartbeatInterval + delay }
	f.editHeartbeat = func(_ int, heartbeat *Heartbeat) { heartbeat.IsFrequent = true }
	if f.runFor(2 * time.Second); f.GetTimeout() != gapFactor*(heartbeatInterval+delay) {
		t.Errorf("timeout %v, expected %v", f.GetTimeout(), gapFactor*(heartbeatInterval+delay))
	}
}
