package replica

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/recovery"
)

func TestOnlyALossOfDataDeletesTheLaneRecords(t *testing.T) {
	for _, lacksBodies := range []bool{false, true} {
		for _, isDataLost := range []bool{false, true} {
			r := New(Config{
				Self: 1, Network: machinetest.NewNetwork(9), Keys: machinetest.Keys{Self: 1, RosterSize: 9},
				LacksBodies: lacksBodies, IsDataLost: isDataLost,
			})
			r.SetTime(r.env.Network.GenesisTime, 0)
			r.Tick()
			for peer := 2; peer <= 9; peer++ {
				r.HandleMessage(peer, recovery.Reply{IsIntact: true})
			}
			r.Tick()
			isDeleted := slices.ContainsFunc(r.TakeEffects().Writes, func(write machine.Write) bool {
				return write.IsPrefixDelete && write.Key == "intake/lane/"
			})
			if isDeleted != isDataLost {
				t.Errorf("LacksBodies %t, IsDataLost %t: isDeleted is %t, expected %t",
					lacksBodies, isDataLost, isDeleted, isDataLost)
			}
		}
	}
}
