package mixer

import (
	"math"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/pool"
)

// machineState is what a worker's machine does in the 5 s between two self-tests.
type machineState struct {
	processSeconds, otherSeconds, stolenSeconds float64
	duration                                    time.Duration
}

var (
	idleMachine    = machineState{0.05, 0, 0, 16 * time.Millisecond}
	healthyMachine = machineState{2, 0, 0.1, 16 * time.Millisecond}
	stolenMachine  = machineState{2, 0, 3, 17 * time.Millisecond}
)

func sampleMachines(workers []workerSpeed, count int, states ...machineState) {
	for range count {
		samples := make([]speedSample, len(states))
		for index, state := range states {
			last := workers[index].latest
			samples[index] = speedSample{
				Duration: state.duration, Uptime: last.Uptime + 5*time.Second, MaxRowCount: 2_000_000,
				BusySeconds:   last.BusySeconds + state.processSeconds + state.otherSeconds,
				StolenSeconds: last.StolenSeconds + state.stolenSeconds, ProcessSeconds: last.ProcessSeconds + state.processSeconds,
			}
		}
		addSamples(workers, samples, 4096)
	}
}

func TestRangesFollowTheWorkersSpeeds(t *testing.T) {
	nominal := pool.NewWeights([]int{8, 8, 8, 8})
	for name, test := range map[string]struct {
		idle, inBurst machineState
		expectedShare float64
	}{
		"healthy":                        {idleMachine, healthyMachine, 0.25},
		"an eighth stolen":               {idleMachine, machineState{2.1, 0, 0.3, 16 * time.Millisecond}, 0.25},
		"slow to wake":                   {machineState{0.05, 0, 0.1, 20 * time.Millisecond}, healthyMachine, 0.25},
		"saturated by a burst":           {idleMachine, machineState{3.5, 1.5, 0, 80 * time.Millisecond}, 0.25},
		"three fifths stolen":            {idleMachine, stolenMachine, 0.120},
		"a slow processor":               {machineState{0.1, 0, 0, 32 * time.Millisecond}, machineState{2, 0, 0.1, 40 * time.Millisecond}, 0.145},
		"another program":                {machineState{0.05, 2.5, 0, 32 * time.Millisecond}, machineState{2, 0, 0.1, 40 * time.Millisecond}, 0.145},
		"another program that has ended": {machineState{0.05, 2.5, 0, 32 * time.Millisecond}, healthyMachine, 0.25},
		"almost stopped":                 {idleMachine, machineState{0.1, 0, 4.9, time.Second}, 0.064},
	} {
		workers := make([]workerSpeed, 4)
		sampleMachines(workers, 10, test.idle, idleMachine, idleMachine, idleMachine)
		sampleMachines(workers, 10, test.inBurst, healthyMachine, healthyMachine, healthyMachine)
		if share := chooseBalance(workers, nominal, nominal).Weights.ListShares()[0]; math.Abs(share-test.expectedShare) > 0.005 {
			t.Errorf("%s: the share is %.3f, expected %.3f", name, share, test.expectedShare)
		}
	}
}

func TestWeightsIgnoreNoiseAndReturnToNominal(t *testing.T) {
	nominal, workers := pool.NewWeights([]int{8, 16}), make([]workerSpeed, 2)
	sampleMachines(workers, 10, stolenMachine, healthyMachine)
	first := chooseBalance(workers, nominal, nominal).Weights
	sampleMachines(workers, 1, machineState{2.3, 0, 2.7, 17 * time.Millisecond}, healthyMachine)
	if second := chooseBalance(workers, nominal, first, nominal).Weights; first == nominal || second != first {
		t.Errorf("the weights went from %v to %v, expected one change from the nominal ones", first.List(), second.List())
	}
	sampleMachines(workers, 9, healthyMachine, healthyMachine)
	if last := chooseBalance(workers, nominal, first, nominal).Weights; last != nominal {
		t.Errorf("the weights are %v, expected the nominal ones", last.List())
	}
}

func TestRoundKeepsItsWeightsAndFitsEveryWorker(t *testing.T) {
	layout, _ := pool.NewLocalLayouts(t.Context(), slices.Repeat([]pool.Endpoint{{Weight: 8}}, 2)...)
	nominal, workers := layout.GetNominalWeights(), make([]workerSpeed, 2)
	sampleMachines(workers, 10, stolenMachine, healthyMachine)
	balance := chooseBalance(workers, nominal, nominal)
	layout.SetBalance(balance)
	if count := balance.Weights.GetPartition(balance.MaxRowCount).CountRows(1); count > 2_000_008 || count < 1_999_000 {
		t.Errorf("the fast worker has %d rows of the largest round, expected its limit of 2,000,000", count)
	}
	if layout.FixWeights(1, balance.MaxRowCount) != balance.Weights || layout.FixWeights(2, balance.MaxRowCount+1) != nominal {
		t.Errorf("the weights are %v, expected those of the balance in round 1 only", layout.Announce().RoundBalances)
	}
	layout.SetBalance(pool.Balance{})
	if layout.FixWeights(1, 1) != balance.Weights || layout.Announce().GetWeights(1, 1) != balance.Weights {
		t.Error("a later balance changed the weights of a started round")
	}
}
