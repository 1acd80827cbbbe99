package byzantinetest

import (
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/testing/testnet"
)

func TestWrongHintCostsNoShuffle(t *testing.T) {
	c := startClusterWith(t, []int{1, 2, 3, 4})
	var isAltered atomic.Bool
	c.setMaliciousBehaviour(func(int) behaviour {
		return behaviour{alterFile: func(kind job.FileKind, _ int, data []byte) {
			if kind == job.HintFile {
				tagPoint(data)
				isAltered.Store(true)
			}
		}}
	})
	c.closeRound(1)
	if round := c.expectShufflers(testnet.ListOperators(operatorCount)); !isAltered.Load() || len(round.Shufflers) != operatorCount {
		t.Errorf("isAltered is %t and the shufflers are %v, expected a wrong hint and all operators", isAltered.Load(), round.Shufflers)
	}
	c.expectNoEvidence()
}
