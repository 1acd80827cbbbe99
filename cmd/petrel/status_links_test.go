package main

import (
	"slices"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
)

func TestStatusFindsOnlyFullyConnectedQuorum(t *testing.T) {
	suspected := map[int][]int{1: {4}, 2: {7}, 3: {4, 7, 9}, 5: {8}, 6: {9}}
	var operators []operatorStatus
	for index := 1; index <= 9; index++ {
		status := &wire.Status{}
		for _, peer := range suspected[index] {
			status.Peers = append(status.Peers, wire.PeerStatus{Operator: peer, IsSuspected: true})
		}
		operators = append(operators, operatorStatus{Index: index, State: wire.StateReady, Status: status})
	}
	if count := findConnected(operators).Len(); count != 5 {
		t.Errorf("%d connected operators, expected operators 1, 2, 3, 6 and 8", count)
	}
}

func TestMarginOmitsSlowOperatorsButStaysAtZeroWithAQuorum(t *testing.T) {
	operators := make([]operatorStatus, 9)
	for offset := range operators {
		operators[offset] = operatorStatus{Index: offset + 1, State: wire.StateReady, Status: &wire.Status{ObservedSlow: []int{2}}}
	}
	operators[1].Status.ObservedSlow = []int{1, 3, 4, -1, 99}
	operators[6].Status.ObservedSlow = []int{2, 7}
	if slow := listSlow(operators, findConnected(operators)); !slices.Equal(slow, []int{2, 7}) {
		t.Errorf("slow operators %v, expected 2 and 7", slow)
	}
	for readyCount, expected := range map[int]int{9: 2, 7: 0, 5: 0, 4: -1} {
		if margin := machine.GetFailureMargin(readyCount, 2, 5); margin != expected {
			t.Errorf("margin %d with %d ready operators, expected %d", margin, readyCount, expected)
		}
	}
}
