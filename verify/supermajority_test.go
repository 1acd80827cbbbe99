package verify_test

import (
	"testing"

	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/verify"
)

func TestSupermajorityTranscriptVectors(t *testing.T) {
	vectorfile.RunCasesInNetwork(t, "supermajority/transcripts.json", testnet.NewSupermajority,
		addSupermajorityCases, evaluateTranscript)
}

// addSupermajorityCases adds a valid round, and for each count in a transcript one with a majority in its place.
func addSupermajorityCases(n *testnet.Network, file *transcriptVectors) {
	c := &transcriptCases{network: n, file: file, baseName: "first round"}
	c.base = n.NewTranscript(testnet.RoundPlan{Batches: []testnet.Batch{n.NewBatch(1, n.GenerateSubmissions(1, 1))}})
	c.addValidCase(c.baseName, c.base)
	majority := n.OperatorCount()/2 + 1
	addCase := func(name string, class verify.Class, message string, mutate func(*testnet.Transcript)) {
		c.addCase("a majority of "+name, expectFailure(class), message, mutate)
	}
	addCase("header signatures", verify.ClassHeader, "too few signers", func(t *testnet.Transcript) {
		t.Header.Signatures = t.Header.Signatures[:majority]
	})
	addCase("commits", verify.ClassDecision, "commits: too few signers", func(t *testnet.Transcript) {
		t.Records.Decision.Commits = t.Records.Decision.Commits[:majority]
	})
	addCase("seals", verify.ClassDecision, "seals: too few signers", func(t *testnet.Transcript) {
		t.Records.Decision.Value.Seals = t.Records.Decision.Value.Seals[:majority]
		t.Records.Decision.Commits = n.SignQuorum(t.Records.Decision.Statement())
	})
	addCase("shuffles", verify.ClassShufflerCount, "too few shuffles", func(t *testnet.Transcript) {
		t.RunCascade(testnet.ListOperators(majority))
	})
}
