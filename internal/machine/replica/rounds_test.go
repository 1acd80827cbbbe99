package replica

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/recovery"
	"petrel.example/petrel/internal/machine/release"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

var peerQuorum = machinetest.NewOperatorSet(2, 3, 4, 5, 6)

func newEmptyDecision() agreement.Decided {
	decision := roundrecord.Decision{Round: 1}
	for peer := 2; peer <= 6; peer++ {
		decision.Value.Seals = append(decision.Value.Seals, roundrecord.NewSeal(machinetest.Keys{Self: peer}, 1, nil, nil))
	}
	decision.Commits = machinetest.SignAll(peerQuorum, decision.Statement())
	return agreement.Decided{Decision: decision}
}

func (r *Replica) receiveHeader(round uint64) {
	header := roundrecord.NewHeader(r.env.Configuration, round, protocol.Hash{byte(round - 1)}, 1, protocol.Hash{1}, protocol.Hash{2})
	signed := roundrecord.NewSignedHeader(header, machinetest.SignAll(peerQuorum, header.Statement()))
	r.HandleMessage(2, publish.Headers{Headers: []protocol.SignedHeader{signed}})
}

// runEmptyRound runs the jobs of an empty round for duration. It reports whether the replica
// started to write the transcript, which is the last step before it signs the header.
func (r *Replica) runEmptyRound(duration time.Duration) (isWriting bool) {
	for range duration / maxTimeStep {
		r.SetTime(r.env.Wall, r.env.Monotonic+maxTimeStep)
		r.Tick()
		for _, job := range r.TakeEffects().Jobs {
			switch job := job.(type) {
			case intake.BuildInputSet:
				r.HandleResult(job.NewResult(nil, protocol.Hash{}))
			case release.Barrier:
				r.HandleResult(job)
			case publish.WriteTranscript:
				return true
			}
		}
	}
	return false
}

func TestHeaderOfEmptyRoundWaitsForReleaseRule(t *testing.T) {
	r := newRunningReplica()
	if r.HandleMessage(2, newEmptyDecision()); r.runEmptyRound(2 * r.env.Network.ReleaseDelay) {
		t.Fatal("an unconfirmed empty round was finished before twice the release delay")
	}
	if !r.runEmptyRound(time.Second) {
		t.Error("the round was not finished after twice the release delay")
	}
}

func TestRoundBelowHighestHeaderIsNotReleasedByWaiting(t *testing.T) {
	r := newRunningReplica()
	r.receiveHeader(100)
	if r.HandleMessage(2, newEmptyDecision()); r.runEmptyRound(10 * r.env.Network.ReleaseDelay) {
		t.Error("round 1 was finished without its header, although round 100 is certified")
	}
}

func TestLatestHeaderPrecedesReplyToQuery(t *testing.T) {
	r := newRunningReplica()
	r.receiveHeader(1)
	r.TakeEffects()
	r.HandleMessage(9, recovery.Query{})
	sent, expected := r.TakeEffects().Messages, []machine.Message{publish.Headers{}, recovery.Reply{}}
	if !slices.EqualFunc(sent, expected, func(e machine.Envelope, m machine.Message) bool { return e.Message.MessageKind() == m.MessageKind() }) {
		t.Errorf("sent %+v, expected the header and then the reply", sent)
	}
}
