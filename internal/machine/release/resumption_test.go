package release

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/machinetest"
)

// runProcess restores a machine from disk and runs it for lifetime after its decision.
// It returns the uptime at which round 1 was released, or 0.
func runProcess(t *testing.T, disk machinetest.Store, lifetime time.Duration, isDisputed bool) (releasedAt time.Duration) {
	m := New(machinetest.NewEnv(1, 9))
	if err := disk.Replay(m.Restore); err != nil {
		t.Fatal(err)
	}
	m.Tick()
	m.Decide(1, decidedRoot)
	if m.HandleResult(Barrier{1}); isDisputed {
		m.MarkDisputed(1)
	}
	for ; m.env.Uptime <= lifetime; m.env.Uptime += resendInterval {
		m.Tick()
		if disk.Apply(m.env.TakeEffects().Writes); releasedAt == 0 && m.IsReleased(1) {
			releasedAt = m.env.Uptime
		}
	}
	return releasedAt
}

func TestResumedWaitNeedsFullWaitAndOneMessageDelay(t *testing.T) {
	for _, test := range []struct {
		earlierSeconds []time.Duration
		disputedIndex  int
		expected       time.Duration
	}{
		{nil, -1, 20 * time.Second},
		{[]time.Duration{5}, -1, 20 * time.Second},
		{[]time.Duration{15}, -1, 16500 * time.Millisecond},
		{[]time.Duration{10, 10}, -1, 11500 * time.Millisecond},
		{[]time.Duration{100}, -1, 11500 * time.Millisecond},
		{[]time.Duration{100}, 1, 20 * time.Second},
		{[]time.Duration{15, 15}, 1, 20 * time.Second},
	} {
		disk := machinetest.Store{}
		for index, seconds := range test.earlierSeconds {
			runProcess(t, disk, seconds*time.Second, index == test.disputedIndex)
		}
		if actual := runProcess(t, disk, time.Minute, len(test.earlierSeconds) == test.disputedIndex); actual != test.expected {
			t.Errorf("%+v: released after %v", test, actual)
		}
	}
}
