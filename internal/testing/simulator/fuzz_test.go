package simulator

import (
	"maps"
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/testing/knownbug"
	"petrel.example/petrel/protocol"
)

// recordFrames returns the longest message of each kind in a healthy round.
func recordFrames(t testing.TB) (longest [][]byte) {
	frames := map[string][]byte{}
	recorded := startScenario(t, 1)
	recorded.filterMessage = func(message machine.Message) bool {
		if frame := replica.EncodeMessage(message); len(frame) > len(frames[message.MessageKind()]) {
			frames[message.MessageKind()] = frame
		}
		return true
	}
	recorded.submitForReceipt(1)
	recorded.waitForPublication(allOperators, 1)
	recorded.getNode(2).crash()
	recorded.getNode(2).start()
	recorded.approveAmendment(newSet(1), protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: 9})
	for _, kind := range slices.Sorted(maps.Keys(frames)) {
		longest = append(longest, frames[kind])
	}
	return longest
}

// FuzzPeerMessage decodes a frame and gives it to every operator during agreement and during
// the cascade, as from a malicious peer. The round must still publish.
func FuzzPeerMessage(f *testing.F) {
	for _, frame := range recordFrames(f) {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		message, err := replica.DecodeMessage(frame)
		if err != nil {
			return
		}
		w := startScenario(t, 1)
		w.submitForReceipt(1)
		// The cheap signatures can be forged, so the frame may speak for any operator.
		w.coalition.members = allOperators
		// No real quorum certifies a round before its decision, and nobody would vote in it.
		if _, isHeaders := message.(publish.Headers); !isHeaders {
			// The leader has proposed by now. A forged certificate for a value that nobody has would halt the round.
			w.runUntil(w.getCutoff(1)+2*delta/5, nil)
			w.coalition.deliver(w.getNode(9), allOperators, 0, message)
		}
		w.runUntil(w.getCutoff(1)+delta, nil)
		w.coalition.deliver(w.getNode(9), allOperators, 0, message)
		w.waitForPublication(allOperators, 1)
	})
}

// FuzzPeerMessage once gave every frame to the operators before the proposal too, and no longer does.
func TestFramesBeforeTheProposalDoNotStopTheRound(t *testing.T) {
	t.Parallel()
	var violation error
	for _, frame := range recordFrames(t) {
		message, err := replica.DecodeMessage(frame)
		if err != nil {
			t.Fatal(err)
		}
		w := startScenario(t, 2)
		w.submitForReceipt(1)
		w.coalition.members = allOperators
		w.runUntil(w.getCutoff(1), nil)
		w.coalition.deliver(w.getNode(9), allOperators, 0, message)
		w.waitForPublication(allOperators, 1)
		if violation = w.takeViolation(); violation != nil {
			break
		}
	}
	knownbug.ExpectFailure(t, "loosened-tests", "no progress", violation)
}
