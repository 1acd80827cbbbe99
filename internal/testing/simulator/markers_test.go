package simulator

import (
	"errors"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func TestMarkerIsAdoptedWithoutTheNinthOperator(t *testing.T) {
	t.Parallel()
	w := newScenario(t, 1, setMinRoundSize, setGenesisMarker(protocol.MinSizeMarker))
	w.getNode(9).crash()
	w.waitForPublication(newSet(1), 1)
	// Round 1 adopts the marker, so label 3 is the last with a reserve.
	w.submitAt(3, -time.Second, 20)
	w.submitAt(3, 2*time.Second, 1)
	w.submitAt(4, -time.Second, 20)
	w.expectInputCounts(newSet(1), 0, 0, 20-testMinRoundSize, testMinRoundSize+1+20, 0)
	w.expectReceiptCount(41)
}

func TestOperatorsStopAtAdoptedUnknownMarker(t *testing.T) {
	t.Parallel()
	w := startScenario(t, 1)
	amendment := (protocol.LastKnownMarker + 1).Amendment()
	amendment.Approvals = machinetest.SignAll(newSet(6, 7, 8, 9), amendment.Statement())
	w.coalition.deliver(w.getNode(9), allOperators, 0, replica.Approvals{Amendment: amendment})
	w.waitForPublication(allOperators, 1) // A marker that is only approved stops nothing.

	// Five operators of a later release adopt it in round 2.
	upgraded, decision := newSet(5, 6, 7, 8, 9), roundrecord.Decision{Round: 2}
	amendment.Approvals = machinetest.SignAll(upgraded, amendment.Statement())
	w.applyToNodes(upgraded, func(n *node) {
		decision.Value.Seals = append(decision.Value.Seals, roundrecord.NewSeal(machinetest.Keys{Self: n.index}, 2, nil, []protocol.Amendment{amendment}))
	})
	decision.Commits = machinetest.SignAll(upgraded, decision.Statement())
	w.coalition.deliver(w.getNode(9), newSet(1), 0, agreement.Decided{Decision: decision})
	w.runFor(delta)
	w.filterLink = func(sender, _ int, message machine.Message) bool {
		w.expect(sender != 1, "operator 1 sends %s after the adoption", message.MessageKind())
		return true
	}
	w.runFor(roundDuration)
	err := w.getNode(1).process.replica.CheckMarkers()
	w.expect(errors.Is(err, protocol.ErrUnknownMarker), "error %v, expected ErrUnknownMarker", err)
}
