package cascade

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/workspace"
)

func TestEachWitnessExpectsItsRankInTheSendersOffers(t *testing.T) {
	for _, position := range []int{3, 4} {
		sender := newOpenedRound(rosterOrder[position-1])
		sender.receiveRecords(newChainRecords(decidedInput, rosterOrder...).Records[:position-1]...)
		sender.finishShuffle()
		witnessCount := 0
		for _, spec := range sender.env.TakeEffects().Jobs {
			offer, _ := spec.(job.Offer)
			if offer.File != sender.attempt.Lists[position] || offer.Urgency < job.UrgencyWitness {
				continue
			}
			for peer := range offer.Peers.All() {
				witnessCount++
				if count, expected := newOpenedRound(peer).disputes.CountEarlierCopies(sender.attempt.Last), int(offer.Urgency-job.UrgencyWitness)+1; count != expected {
					t.Errorf("position %d: operator %d counts %d earlier copies, expected %d", position, peer, count, expected)
				}
			}
		}
		if witnessCount != 7 {
			t.Errorf("position %d: offers to %d witnesses, expected 7", position, witnessCount)
		}
	}
}

// GetMixBound relies on this sum.
func TestWitnessWaitsForEightCopiesOfAdjacentLists(t *testing.T) {
	for _, self := range []int{1, 2, 3, 7, 8, 9} {
		r := newOpenedRound(self)
		input, output := new(recordlog.LinkedStage), new(recordlog.LinkedStage)
		input.Position, output.Position = 3, 4
		if count := r.disputes.CountEarlierCopies(input) + r.disputes.CountEarlierCopies(output); count != 8 {
			t.Errorf("operator %d counts %d earlier copies, expected 8", self, count)
		}
	}
}

func TestOnlyFirstWitnessChargesSenderAfterTwoSteps(t *testing.T) {
	for self, isCharged := range map[int]bool{4: true, 1: false} {
		r := newOpenedRound(self)
		r.receiveRecords(newChainRecords(decidedInput, rosterOrder...).Records[0])
		r.fixture.HandleMessage(3, gossip.Status{Round: testRound, Complaint: r.attempt.Last.StageID})
		if r.runFor(2 * r.timing.Step); (r.delays.GetCharge(2) > 0) != isCharged {
			t.Errorf("operator %d has charged the sender %v, expected a charge: %t", self, r.delays.GetCharge(2), isCharged)
		}
	}
}

func TestListsOfDisputantsNeedNoComplaintAfterTwoFaults(t *testing.T) {
	for _, test := range []struct {
		complainers     []int
		expectedSources [2]int // Of the lists of operators 7 and 8.
	}{{[]int{6, 7}, [2]int{0, 0}}, {[]int{3, 7}, [2]int{7, 0}}} {
		r := newOpenedRound(1)
		var actualSources [2]int
		for index, record := range newChainRecords(decidedInput, rosterOrder...).Records[:7] {
			r.receiveRecords(record)
			if receiver := rosterOrder[index+1]; slices.Contains(test.complainers, receiver) {
				r.fixture.HandleMessage(receiver, gossip.Status{Round: testRound, Complaint: r.attempt.Last.StageID})
			}
			actualSources = [2]int{actualSources[1], r.getSource(r.attempt.Lists[index+1])}
		}
		if actualSources != test.expectedSources {
			t.Errorf("%+v: sources %v", test, actualSources)
		}
	}
}

func TestWitnessDecodesACostlyListOnlyIfItsReceiverFindsItInvalid(t *testing.T) {
	const rowCount = 1_000_000
	r := newFixtureAt(4).decideRound(rowCount)
	r.finishInput()
	r.receiveRecords(newChainRecords(r.input, rosterOrder...).Records[0])
	list := r.attempt.Lists[1]
	key := workspace.TaskKey{Kind: workspace.EvidenceTask, File: list, Operators: machine.NewOperatorSet(list.Operator)}
	status := gossip.Status{Round: testRound, Complaint: r.attempt.Last.StageID}
	r.fixture.HandleMessage(3, status)
	if r.finishTask(workspace.FetchTask, list, r.attempt.Last.OutputList); r.work.FindTask(key) != nil {
		t.Error("the list is decoded without IsListInvalid")
	}
	status.IsListInvalid = true
	if r.fixture.HandleMessage(3, status); !r.work.FindTask(key).IsRunning() {
		t.Error("the list is not decoded after IsListInvalid")
	}
}
