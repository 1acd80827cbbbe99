package verify_test

import (
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

func TestActivationVectors(t *testing.T) {
	newNetwork := func(operatorCount int, _ ...func(*protocol.NetworkProposal)) *testnet.Network {
		return testnet.NewLegacy(operatorCount, func(proposal *protocol.NetworkProposal) { proposal.MinRoundSize = 3 })
	}
	vectorfile.RunCasesInNetwork(t, "activation.json", newNetwork, addActivationCases, evaluateTranscript)
}

// addActivationCases runs a network of release 0.1.0 whose first round adopts the upgrade amendment.
func addActivationCases(n *testnet.Network, file *transcriptVectors) {
	c := &transcriptCases{network: n, file: file}
	runRound := func(previous *testnet.Transcript, label uint64, count int) *testnet.Transcript {
		plan := testnet.RoundPlan{Previous: previous, Shufflers: testnet.ListOperators(n.Quorum())}
		plan.Batches = []testnet.Batch{n.NewBatch(1, n.GenerateSubmissions(label, count))}
		plan.Amendments = []protocol.Amendment{n.ApproveAmendment(protocol.MinSizeMarker.Amendment())}
		return n.NewTranscript(plan)
	}
	// An empty round has the same files in both versions.
	addVersion1Case := func(name string, empty *testnet.Transcript, expected transcriptResult, message string) {
		empty = empty.Clone()
		empty.Records.Version, empty.Records.PreviousDecision = 1, nil
		directory := empty.Publish()
		manifest := cryptotest.Must(protocol.ParseManifest(n.Network, directory[protocol.ManifestFile].Data))
		manifest.Version = 1
		manifest.Signature = n.GetKeys(testnet.Publisher).Sign(manifest.Statement())
		directory[protocol.ManifestFile].Data = manifest.Encode()
		file.AddCase(name, subtractDirectory(directory, nil), expected, message)
	}

	round1 := runRound(nil, 1, 2)
	c.addSizedCase("small round deferred before activation", round1, 0)
	addVersion1Case("version 1 before activation", round1, transcriptResult{HeaderHash: round1.Header.HeaderHash}, "")
	c.addSizedCase("no reserve before activation", runRound(round1, 2, 3), 3)
	round2 := runRound(round1, 1, 1)
	c.addSizedCase("small round published before activation", round2, 1)
	unexpected := round2.Clone()
	unexpected.Records.PreviousDecision = &round1.Records.Decision
	c.addWholeCase("previous decision before activation", unexpected, expectFailure(verify.ClassDecision), "unexpected previous decision")

	round4 := runRound(runRound(round2, 3, 1), 4, 4)
	c.addSizedCase("only the earlier label published below the minimum", round4, 1)
	round5 := runRound(round4, 5, 1)
	c.addSizedCase("first enforced label published", round5, 4)
	round6 := runRound(round5, 5, 1)
	c.addSizedCase("small round empty after activation", round6, 0)
	c.addWholeCase("small round published after activation", replaceInputs(round6.Clone(), round6.Batches[0].Submissions),
		expectFailure(verify.ClassInputSet), "the decision gives 0")
	addVersion1Case("version 1 after activation", round6, expectFailure(verify.ClassFormat), "transcript version 1 in a round that enforces")
}
