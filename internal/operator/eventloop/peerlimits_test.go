package eventloop

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/platform/runclock"
	"petrel.example/petrel/internal/roundrecord"
)

func TestFloodingPeerGetsBoundedShareOfInputQueue(t *testing.T) {
	for tipCount, expectedCount := range map[int]int{1: maxPeerInputCount, roundrecord.MaxSealTips: 1} {
		synctest.Test(t, func(t *testing.T) {
			env := machinetest.NewEnv(1, 9)
			loop := New(Config{
				Replica:       replica.New(replica.Config{Self: 1, Network: env.Network, Keys: env.Keys}),
				OperatorCount: 9, GetTime: time.Now, Clock: runclock.New(),
			})
			defer loop.Stop()
			frame := replica.EncodeMessage(intake.TipGossip{Tips: make([]roundrecord.Tip, tipCount)})
			go func() {
				for !loop.IsStopped() {
					loop.ReceiveMessage(2, frame)
				}
			}()
			for range 3 {
				if synctest.Wait(); len(loop.inputs) != expectedCount {
					t.Fatalf("%d queued frames of %d bytes, expected %d", len(loop.inputs), len(frame), expectedCount)
				}
				(<-loop.inputs)()
			}
			loop.ReceiveMessage(3, frame) // Blocking here is a deadlock, which fails the test.
		})
	}
}

func TestUnsentRepliesAreBoundedForEachPeer(t *testing.T) {
	limits := newPeerLimits(9)
	countAdmitted := func(recipient int) int {
		return len(limits.admitMessages(slices.Repeat([]machine.Envelope{{Recipient: recipient}}, 2*maxUnsentReplies)))
	}
	counts := []int{countAdmitted(2), countAdmitted(3), countAdmitted(machine.AllPeers)}
	limits.markSent(2)
	counts = append(counts, countAdmitted(2))
	if expected := []int{maxUnsentReplies, maxUnsentReplies, 2 * maxUnsentReplies, 1}; !slices.Equal(counts, expected) {
		t.Errorf("admitted %v messages, expected %v", counts, expected)
	}
}
