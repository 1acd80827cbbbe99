package verify_test

import (
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// runMarkerVectors runs transcript cases in a network with min_round_size 3 that starts with the markers up to lastMarker.
func runMarkerVectors(t *testing.T, fileName string, lastMarker protocol.Marker, addCases func(*testnet.Network, *transcriptVectors)) {
	newNetwork := func(operatorCount int, _ ...func(*protocol.NetworkProposal)) *testnet.Network {
		return testnet.NewWithMarker(lastMarker, operatorCount, func(proposal *protocol.NetworkProposal) { proposal.MinRoundSize = 3 })
	}
	vectorfile.RunCasesInNetwork(t, fileName, newNetwork, addCases, evaluateTranscript)
}

func TestActivationVectors(t *testing.T) {
	runMarkerVectors(t, "activation.json", 0, addActivationCases)
}

func TestTransitionVectors(t *testing.T) {
	runMarkerVectors(t, "transition.json", protocol.MinSizeMarker, addTransitionCases)
}

func TestLaterReleaseVectors(t *testing.T) {
	runMarkerVectors(t, "later-release.json", 255, func(n *testnet.Network, file *transcriptVectors) {
		c := &transcriptCases{network: n, file: file}
		c.addWholeCase("unknown marker in ceremony_id", c.runRound(nil), expectFailure(verify.ClassUnknownMarker), "ceremony_id names marker 255")
	})
}

// adoptAmendments returns an empty round 1 whose seals offer amendments.
func (c *transcriptCases) adoptAmendments(amendments ...protocol.Amendment) *testnet.Transcript {
	for i, amendment := range amendments {
		amendments[i] = c.network.ApproveAmendment(amendment)
	}
	return c.network.NewTranscript(testnet.RoundPlan{Amendments: amendments})
}

func (c *transcriptCases) createBatch(label uint64, count int) testnet.Batch {
	return c.network.NewBatch(1, c.network.GenerateSubmissions(label, count))
}

// runThreeRounds returns round 3, with count submissions of that label. amendments apply from label 4.
func (c *transcriptCases) runThreeRounds(count int, amendments ...protocol.Amendment) *testnet.Transcript {
	return c.runRound(c.runRound(c.adoptAmendments(amendments...)), c.createBatch(3, count))
}

func (c *transcriptCases) addMarkerCases() {
	expected := expectFailure(verify.ClassUnknownMarker)
	c.addWholeCase("unknown marker adopted", c.adoptAmendments(protocol.Marker(4).Amendment()), expected, "round 1 adopted marker 4")
	c.addWholeCase("unknown marker adopted earlier", c.runRound(c.adoptAmendments(protocol.Marker(256).Amendment())), expected, "round 1 adopted marker 256")
	c.addValidCase("amendments that resemble markers", c.adoptAmendments(
		protocol.Amendment{ExpiryRound: protocol.MaxRound - 256}, protocol.Amendment{ExpiryRound: protocol.MaxRound - 2, MaxRoundSize: 9}))
	c.addValidCase("markers that the network already has", c.adoptAmendments(protocol.MinSizeMarker.Amendment(), protocol.OnTimeMarker.Amendment()))
}

// addTransitionCases runs a network of release 0.2.0 whose first round adopts the on-time marker.
func addTransitionCases(n *testnet.Network, file *transcriptVectors) {
	c, marker := &transcriptCases{network: n, file: file}, protocol.OnTimeMarker.Amendment()
	wrongInputSet := expectFailure(verify.ClassInputSet)

	round3 := c.runThreeRounds(7, marker)
	c.addSizedCase("last reserve held back", round3, 4)
	round4 := c.runRound(round3, c.createBatch(4, 1))
	c.addSizedCase("first new round takes the reserve and holds nothing back", round4, 4)
	c.addWholeCase("first new round by the old rule", replaceInputs(round4.Clone(), round4.GetInputs()[:3]), wrongInputSet, "the decision gives 4")
	c.addPreviousDecisionCases(round4)
	round5 := c.runRound(round4, c.createBatch(5, 3))
	c.addSizedCase("second new round", round5, 3)
	c.addUnexpectedDecisionCase("second new round with a previous decision", round5, round4)

	raised := c.runRound(c.runThreeRounds(7, marker, protocol.Amendment{MinRoundSize: 5}), c.createBatch(4, 1))
	c.addSizedCase("reserve published alone below a raised minimum", raised, 3)
	c.addWholeCase("new label published below a raised minimum", replaceInputs(raised.Clone(), append(raised.GetInputs(), raised.Batches[0].Submissions...)),
		wrongInputSet, "the decision gives 3")
	c.addEmptyCases("earlier label alone in the second new round", c.runRound(raised, c.createBatch(4, 4)))

	lowering := protocol.Amendment{MinRoundSize: 1}
	c.addEmptyCases("old label below its minimum after a lowering", c.runRound(c.runThreeRounds(1, marker, lowering)))
	c.addSizedCase("the same without the marker", c.runRound(c.runThreeRounds(1, lowering)), 1)
}

// addActivationCases runs a network of release 0.1.0 whose first round adopts one or both markers.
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
	c.addUnexpectedDecisionCase("previous decision before activation", round2, round1)

	round4 := runRound(runRound(round2, 3, 1), 4, 4)
	c.addSizedCase("only the earlier label published below the minimum", round4, 1)
	round5 := runRound(round4, 5, 1)
	c.addSizedCase("first enforced label published", round5, 4)
	round6 := runRound(round5, 5, 1)
	c.addEmptyCases("small round after activation", round6)
	addVersion1Case("version 1 after activation", round6, expectFailure(verify.ClassFormat), "transcript version 1 in a round that enforces")

	minSize, onTime := protocol.MinSizeMarker.Amendment(), protocol.OnTimeMarker.Amendment()
	c.addSizedCase("marker 2 alone changes nothing", c.runRound(c.runThreeRounds(3, onTime), c.createBatch(3, 1), c.createBatch(4, 1)), 2)
	round3 := c.runThreeRounds(1, minSize, onTime)
	c.addSizedCase("both markers: only the earlier label published below the minimum", c.runRound(round3, c.createBatch(4, 1)), 1)
	c.addSizedCase("both markers: both labels published at the minimum", c.runRound(round3, c.createBatch(4, 2)), 3)
}
