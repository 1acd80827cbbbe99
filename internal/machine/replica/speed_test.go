package replica

import (
	"testing"
	"time"
)

func TestSpeedMeterIgnoresABurstAndFollowsALastingChange(t *testing.T) {
	var meter speedMeter
	if meter.getRowTime(9) != 0 || meter.getSelfTestRowCount() != minSelfTestRowCount {
		t.Errorf("before a sample: row time %v, %d rows", meter.getRowTime(9), meter.getSelfTestRowCount())
	}
	for _, sample := range []struct{ decodeTime, uptime, expected time.Duration }{
		{9000, 0, 9000},
		{1000, time.Minute, 1000},
		{4000, 2 * time.Minute, 1000},
		{4000, speedPeriod + time.Minute, 1000},
		{5000, 2 * speedPeriod, 4000},
	} {
		meter.addSample(sample.decodeTime, sample.uptime)
		if meter.getDecodeTime() != sample.expected || meter.getSelfTestRowCount() != int(selfTestDuration/sample.expected) {
			t.Errorf("%+v: decode time %v, %d rows", sample, meter.getDecodeTime(), meter.getSelfTestRowCount())
		}
	}
}

func TestSpeedMeterFollowsTheLossOfWorkers(t *testing.T) {
	var meter speedMeter
	meter.setCoreCount(32)
	meter.addSample(300, 0)
	for _, coreCount := range []int{32, 24, 24} {
		meter.setCoreCount(coreCount)
	}
	if meter.addSample(900, time.Minute); meter.getDecodeTime() != 400 {
		t.Errorf("the decode time is %v after the loss of 8 of 32 cores, expected 400ns", meter.getDecodeTime())
	}
}
