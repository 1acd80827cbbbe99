package cascade

import (
	"testing"
	"time"

	"petrel.example/petrel/protocol"
)

// announceFile has each of holders report the file with hash.
func (r *round) announceFile(hash protocol.Hash, holders ...int) {
	for _, holder := range holders {
		r.HandleMessage(holder, Status{Round: testRound, Files: []protocol.Hash{hash}})
	}
}

// Operators 2 to 5 end each download for which they are not liable with other bytes, just
// before its timeout, and stall the others. Peers accuse a silent receiver after two
// timeouts, and one that has complained after five.
func TestSlowWrongListsDoNotOutlastTheReceiversDeadline(t *testing.T) {
	r := newOpenedRound(6)
	r.receiveRecords(newChainRecords(decidedInput, 2, 3, 4, 5).Records...)
	r.announceFile(getTestHash(ListFile, 5), 1, 2, 3, 4)
	state, timeout := r.openFile(r.attempt.lists[4]), r.getTimeout()
	for state.source != 1 {
		if r.advanceTime(planInterval); state.writer != nil && !state.isSourceLiable && r.clock-state.sourceStartedAt > timeout-2*planInterval {
			r.finishTask(fetchTask, state.File, protocol.Hash{99})
		}
		if r.complaint.IsZero() && r.clock > timeout*5/4 {
			t.Fatalf("no complaint after %v, with a timeout of %v", r.clock, timeout)
		} else if r.clock > timeout*9/2 {
			t.Fatalf("the honest holder was not asked within %v, with a timeout of %v", r.clock, timeout)
		}
	}
}

// Operator 6 is asked last, because a download from it has failed before. The receiver
// complains falsely, and the three sources that come first stall.
func TestOriginIsAccusedOnlyAfterItWasAsked(t *testing.T) {
	r := newOpenedRound(2)
	r.failedSources.Add(6)
	r.finishTask(shuffleTask, r.attempt.lists[1], getTestHash(ListFile, 2), getTestHash(ColumnAFile, 2))
	r.receiveRecords(newChainRecords(decidedInput, 2, 3, 4, 5, 6).Records[:5]...)
	r.announceFile(getTestHash(ListFile, 6), 1, 6, 8, 9)
	r.HandleMessage(7, Status{Round: testRound, Complaint: r.attempt.last.id})
	for state := r.openFile(r.attempt.lists[5]); state.source != 6; r.advanceTime(planInterval) {
		if r.hasAccused(6) || r.env.Uptime > time.Minute {
			t.Fatalf("no request to operator 6 after %v; it was accused: %t", r.clock, r.hasAccused(6))
		}
	}
	if r.advanceTime(2 * r.getTimeout()); !r.hasAccused(6) {
		t.Error("operator 6 was not accused after it had withheld its list")
	}
}
