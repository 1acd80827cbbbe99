package liveness

import (
	"math"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/machinetest"
)

// newReportedDetector returns operator 1 of nine with ownValue, after heartbeats of peers 2 and up with peerValues.
func newReportedDetector[Value any](setValue func(*Detector, Value), ownValue Value, peerValues []Value) *Detector {
	d := New(machinetest.NewEnv(1, 9))
	setValue(d, ownValue)
	for index, value := range peerValues {
		sender := New(machinetest.NewEnv(index+2, 9))
		setValue(sender, value)
		sender.Tick()
		d.HandleHeartbeat(index+2, sender.env.TakeEffects().Heartbeats[0].Message.(Heartbeat))
	}
	return d
}

func TestMaxRowCountFitsThisOperatorAndAQuorum(t *testing.T) {
	for _, test := range []struct {
		ownCount   int
		peerCounts []int
		expected   int
	}{
		{0, nil, math.MaxInt},
		{70, nil, 70},
		{70, []int{1, 1, 1, -1, 90, 90, 90, 90}, 70},
		{70, []int{1, 1, 1, 1, 90, 90, 90, 90}, 70},
		{70, []int{10, 20, 30, 40, 50, 90, 90, 0}, 50},
	} {
		d := newReportedDetector((*Detector).SetMaxRowCount, test.ownCount, test.peerCounts)
		if actual := d.GetMaxRowCount(); actual != test.expected {
			t.Errorf("%+v: %d rows", test, actual)
		}
	}
}

func TestRowTimeLiesBetweenThoseOfHonestOperators(t *testing.T) {
	for _, test := range []struct {
		peerTimes []time.Duration
		expected  time.Duration
	}{
		{nil, 30},
		{[]time.Duration{10, 20, 40, 50, 1 << 62, 1 << 62, 1 << 62, 1 << 62}, 50},
		{[]time.Duration{10, 20, 40, 50, 1, 1, 1, 1}, 10},
		{[]time.Duration{10, 20, 40, 1 << 62, 1 << 62, 1 << 62, 1 << 62, 1 << 62}, maxRowTime},
		{[]time.Duration{10, 20, 40, 50, -1, -1, 0, 0}, 30},
	} {
		d := newReportedDetector((*Detector).SetRowTime, 30, test.peerTimes)
		if actual := d.GetRowTime(); actual != test.expected {
			t.Errorf("%+v: %v", test, actual)
		}
	}
}

// Operators 2 to 5 have reported large machines, and then stopped. The others must mix the round.
func TestCapacityIgnoresOperatorsThatAreDown(t *testing.T) {
	d := New(machinetest.NewEnv(1, 9))
	d.SetMaxRowCount(900)
	d.SetRowTime(10)
	for _, test := range []struct {
		situation        string
		heardPeers       []int
		expectedRowCount int
		expectedRowTime  time.Duration
	}{
		{"all are up", []int{2, 3, 4, 5, 6, 7, 8, 9}, 900, 10},
		{"four are down", []int{6, 7, 8, 9}, 60, 90},
		{"no quorum is up", []int{7, 8}, 70, 80},
	} {
		d.env.Uptime += 2 * maxTimeout
		for _, peer := range test.heardPeers {
			heartbeat := Heartbeat{Heard: ^machine.OperatorSet(0), MaxRowCount: 900, RowTime: 10}
			if peer > 5 {
				heartbeat.MaxRowCount, heartbeat.RowTime = 10*peer, time.Duration(10*peer)
			}
			d.HandleHeartbeat(peer, heartbeat)
		}
		rowCount, rowTime := d.GetMaxRowCount(), d.GetRowTime()
		if rowCount != test.expectedRowCount || rowTime != test.expectedRowTime {
			t.Errorf("%+v: %d rows, and %v for each", test, rowCount, rowTime)
		}
	}
}

func TestOnlyAConclusiveRowTimeCountsAgainstItsOperator(t *testing.T) {
	d := newReportedDetector(func(d *Detector, isConclusive bool) {
		d.SetRowTime(30)
		d.SetRowTimeConclusive(isConclusive)
	}, false, []bool{true, false})
	for operator, expected := range map[int]time.Duration{1: 0, 2: 30, 3: 0, 4: 0} {
		if actual := d.GetConclusiveRowTime(operator); actual != expected {
			t.Errorf("operator %d: %v, expected %v", operator, actual, expected)
		}
	}
}

func TestWorkerCountIsThatOfThisOperatorAndOfAQuorum(t *testing.T) {
	for _, test := range []struct {
		ownCount   int
		peerCounts []int
		expected   int
	}{
		{4, []int{99, 99, 99, 2, 2, 2, 2, 2}, 2},
		{4, []int{0, 0, 0, -1, 4, 4, 4, 4}, 4},
		{1, []int{4, 4, 4, 4, 4, 4, 4, 4}, 1},
	} {
		d := newReportedDetector((*Detector).SetWorkerCount, test.ownCount, test.peerCounts)
		if actual := d.GetWorkerCount(); actual != test.expected {
			t.Errorf("%+v: %d workers", test, actual)
		}
	}
}
