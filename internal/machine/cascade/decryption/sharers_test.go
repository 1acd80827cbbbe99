package decryption

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/machinetest"
)

func TestOnlyTheSlowestThirdIsExemptFromShares(t *testing.T) {
	all := []int{1, 2, 3, 4, 5, 6, 7, 8, 9}
	for name, test := range map[string]struct {
		decodeTimes     [9]time.Duration
		order, expected []int // expected are the sharers of the last slice.
	}{
		"equal speeds":        {[9]time.Duration{9, 9, 9, 9, 9, 9, 9, 10, 11}, all, []int{4, 5, 6, 7, 8, 9}},
		"one slow":            {[9]time.Duration{9, 9, 9, 9, 9, 9, 9, 9, 20}, all, []int{4, 5, 6, 7, 8}},
		"four claim slowness": {[9]time.Duration{9, 9, 9, 9, 9, 20, 30, 40, 20}, all, []int{2, 3, 4, 5, 9}},
		"a missing report":    {[9]time.Duration{0, 9, 9, 9, 9, 9, 9, 9, 20}, all, []int{4, 5, 6, 7, 8}},
		"five shufflers":      {[9]time.Duration{9, 9, 9, 9, 9, 9, 9, 9, 20}, all[4:], all[4:]},
	} {
		decodeTimes := append([]time.Duration{0}, test.decodeTimes[:]...)
		actual := NewSharerChoice(machinetest.NewEnv(1, 9), decodeTimes).ListSharers(test.order, len(test.order)-1)
		if actual != machine.NewOperatorSet(test.expected...) {
			t.Errorf("%s: sharers %09b, expected %v", name, actual, test.expected)
		}
	}
}
