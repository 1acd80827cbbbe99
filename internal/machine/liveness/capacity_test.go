package liveness

import (
	"math"
	"testing"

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
