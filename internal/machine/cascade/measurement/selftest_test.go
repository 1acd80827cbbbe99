package measurement

import "testing"

func TestOnlySelfTestsBesideIdleIntakeAreConclusive(t *testing.T) {
	m := newTestMeter()
	for count := range ConclusiveSelfTestCount {
		m.usage.rowRate = 2 * maxIdleRowRate
		if m.ObserveSelfTest(); m.IsSelfTestConclusive() {
			t.Fatalf("conclusive after %d idle self-tests, expected %d", count, ConclusiveSelfTestCount)
		}
		m.usage.rowRate = 0
		m.ObserveSelfTest()
	}
	if !m.IsSelfTestConclusive() {
		t.Errorf("not conclusive after %d idle self-tests", ConclusiveSelfTestCount)
	}
}
