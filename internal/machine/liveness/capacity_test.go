package liveness

import (
	"math"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/machinetest"
)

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
		d := New(machinetest.NewEnv(1, 9))
		d.SetMaxRowCount(test.ownCount)
		for index, rowCount := range test.peerCounts {
			sender := New(machinetest.NewEnv(index+2, 9))
			sender.SetMaxRowCount(rowCount)
			sender.Tick()
			d.HandleHeartbeat(index+2, sender.env.TakeEffects().Heartbeats[0].Message.(Heartbeat))
		}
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
		{[]time.Duration{10, 20, 40, 50, -1, -1, 0, 0}, 30},
	} {
		d := New(machinetest.NewEnv(1, 9))
		d.SetRowTime(30)
		for index, rowTime := range test.peerTimes {
			sender := New(machinetest.NewEnv(index+2, 9))
			sender.SetRowTime(rowTime)
			sender.Tick()
			d.HandleHeartbeat(index+2, sender.env.TakeEffects().Heartbeats[0].Message.(Heartbeat))
		}
		if actual := d.GetRowTime(); actual != test.expected {
			t.Errorf("%+v: %v", test, actual)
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
		d := New(machinetest.NewEnv(1, 9))
		d.SetWorkerCount(test.ownCount)
		for index, workerCount := range test.peerCounts {
			sender := New(machinetest.NewEnv(index+2, 9))
			sender.SetWorkerCount(workerCount)
			sender.Tick()
			d.HandleHeartbeat(index+2, sender.env.TakeEffects().Heartbeats[0].Message.(Heartbeat))
		}
		if actual := d.GetWorkerCount(); actual != test.expected {
			t.Errorf("%+v: %d workers", test, actual)
		}
	}
}
