package main

import (
	"testing"

	"petrel.example/petrel/client/wire"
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
	if count := countConnected(operators); count != 5 {
		t.Errorf("%d connected operators, expected operators 1, 2, 3, 6 and 8", count)
	}
}
