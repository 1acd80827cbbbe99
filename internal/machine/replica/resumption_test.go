package replica

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
)

func TestDissentingSummaryVoidsStoredReleaseWait(t *testing.T) {
	decided := newEmptyDecision()
	for name, summary := range map[string]agreement.Summary{
		"same value":  {Decisions: []agreement.DecidedDigest{{Round: 1, Digest: decided.Decision.Value.Digest()}}},
		"other value": {Decisions: []agreement.DecidedDigest{{Round: 1}}},
		"forgotten":   {FinishedRound: 100},
		"forked":      {IsForked: true},
	} {
		r := newRunningReplica()
		if err := r.Restore(machine.FormatRoundKey("release/wait/", 1), machine.Encode(map[string]any{"Round": 1, "Total": time.Minute})); err != nil {
			t.Fatal(err)
		}
		r.HandleMessage(2, decided)
		r.HandleMessage(9, summary)
		if isFinished := r.runEmptyRound(r.env.Network.ReleaseDelay); isFinished != (name == "same value") {
			t.Errorf("%s: finished within the release delay: %t", name, isFinished)
		}
	}
}
