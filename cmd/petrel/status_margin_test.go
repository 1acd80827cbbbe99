package main

import (
	"slices"
	"strings"
	"testing"

	"petrel.example/petrel/client/wire"
)

func newReadyOperators() (operators []operatorStatus) {
	for index := 1; index <= 9; index++ {
		operators = append(operators, operatorStatus{Index: index, State: wire.StateReady, Status: &wire.Status{Transcripts: &wire.TranscriptStatus{}}})
	}
	return operators
}

func TestBrokenLinksReduceTheMargin(t *testing.T) {
	for expected, links := range map[int][][2]int{
		9: nil,
		8: {{1, 2}, {2, 1}, {3, 2}, {2, 4}}, // All links end at operator 2.
		7: {{1, 2}, {3, 4}},
	} {
		operators := newReadyOperators()
		for _, link := range links {
			status := operators[link[0]-1].Status
			status.Peers = append(status.Peers, wire.PeerStatus{Operator: link[1], IsSuspected: true})
		}
		if count := findConnected(operators).Len(); count != expected {
			t.Errorf("%d operators are connected without links %v, expected %d", count, links, expected)
		}
	}
}

func TestDiskReplacementAdvice(t *testing.T) {
	for _, test := range []struct {
		transcripts   *wire.TranscriptStatus
		failureMargin int
		expected      string
	}{
		{&wire.TranscriptStatus{}, 1, "The next disk may be replaced.\n"},
		{&wire.TranscriptStatus{}, 0, "yet: no quorum would be left"},
		{nil, 4, "yet: the release of operator 3"},
		{&wire.TranscriptStatus{BackfillCount: 1}, 4, "yet: operators [3] are still"},
		{&wire.TranscriptStatus{SoleCopyCount: 1}, 4, "except at operators [3]"},
		{&wire.TranscriptStatus{SoleEvidenceCount: 1}, 4, "except at operators [3]"},
		{&wire.TranscriptStatus{UnderReplicatedCount: 1, AwaitingPeersCount: 1}, 3, "The next disk may be replaced.\n"},
		{&wire.TranscriptStatus{UnderReplicatedCount: 2, UnderReplicated: []wire.RoundCopies{{FirstRound: 5, LastRound: 6, CopyCount: 2}}}, 4,
			"yet: 2 transcripts have too few copies.\nReachable copies of the transcripts of rounds 5 to 6: 2."},
		{&wire.TranscriptStatus{MissingCount: 1, UnderReplicated: []wire.RoundCopies{{FirstRound: 1, LastRound: 1}}}, 4,
			"may be replaced.\nReachable copies of the transcripts of rounds 1 to 1: 0."},
	} {
		operators := newReadyOperators()
		operators[2].Status.Transcripts = test.transcripts
		var advice strings.Builder
		if assessDiskReplacement(operators, test.failureMargin, len(operators)/2+1).printAdvice(&advice); !strings.Contains(advice.String(), test.expected) {
			t.Errorf("advice %q, expected %q", advice.String(), test.expected)
		}
	}
}

func TestDiskReplacementAdviceWithAnUnreachableOperator(t *testing.T) {
	for _, test := range []struct {
		transcripts wire.TranscriptStatus
		peer        wire.PeerStatus
		expected    string
	}{
		{wire.TranscriptStatus{FirstRetainedRound: 1}, wire.PeerStatus{}, "The next disk may be replaced.\n"},
		{wire.TranscriptStatus{FirstRetainedRound: 2}, wire.PeerStatus{}, "except at operators [3], which are unreachable"},
		{wire.TranscriptStatus{FirstRetainedRound: 1, MissingCount: 1}, wire.PeerStatus{}, "except at operators [3], which are unreachable"},
		{wire.TranscriptStatus{FirstRetainedRound: 1}, wire.PeerStatus{Operator: 3, IsHeard: true, IsRecovering: true}, "yet: operators [3] are still"},
	} {
		operators := newReadyOperators()
		operators[0].Status.Transcripts, operators[0].Status.Peers, operators[2].Status = &test.transcripts, []wire.PeerStatus{test.peer}, nil
		var advice strings.Builder
		if assessDiskReplacement(operators, 3, len(operators)/2+1).printAdvice(&advice); !strings.Contains(advice.String(), test.expected) {
			t.Errorf("advice %q, expected %q", advice.String(), test.expected)
		}
	}
}

func TestDiskReplacementAdviceWithAHaltedOperator(t *testing.T) {
	for firstRetainedRound, expected := range map[uint64][]int{1: nil, 2: {2, 3}} {
		operators := newReadyOperators()
		operators[0].Status.Transcripts = &wire.TranscriptStatus{FirstRetainedRound: firstRetainedRound}
		operators[1].State, operators[1].Status.Transcripts = wire.StateHalted, &wire.TranscriptStatus{FirstRetainedRound: 1, SoleCopyCount: 1}
		operators[2].Status = nil
		if advice := assessDiskReplacement(operators, 2, len(operators)/2+1); !slices.Equal(append(advice.SoleHolders, advice.PossibleSoleHolders...), expected) {
			t.Errorf("a ready operator retains from round %d: advice %+v, expected the exceptions %v", firstRetainedRound, advice, expected)
		}
	}
}

func TestOperatorsThatLackOnlyAQuorumAreCounted(t *testing.T) {
	operators := newReadyOperators()[:4]
	for i := range operators {
		operators[i].State = wire.StateNoQuorum
	}
	if count := findConnected(operators).Len(); count != 4 {
		t.Errorf("%d operators are counted, expected 4", count)
	}
}

func TestDiskReplacementAdviceNamesSlowOperators(t *testing.T) {
	operators := newReadyOperators()
	operators[2].Status.ObservedSlow = []int{3}
	if obstacle := assessDiskReplacement(operators, 0, len(operators)/2+1).Obstacle; !strings.Contains(obstacle, "operators [3], which are slow") {
		t.Errorf("obstacle %q, expected it to name operator 3 as slow", obstacle)
	}
	for offset := 5; offset < len(operators); offset++ {
		operators[offset].State = wire.StateHalted
	}
	if obstacle := assessDiskReplacement(operators, 0, len(operators)/2+1).Obstacle; strings.Contains(obstacle, "slow") {
		t.Errorf("obstacle %q with five ready operators, expected no slow one in it", obstacle)
	}
}
