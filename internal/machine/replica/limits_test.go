package replica

import (
	"runtime"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func measureAllocatedBytes(action func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	action()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// A digest allocates its encoding, so the allocated bytes measure hashing without a clock.
func TestOversizedSealsAreRefusedBeforeHashing(t *testing.T) {
	const elementCount, maxAllocatedBytes = 100_000, 64 << 10
	proposal := protocol.Statement{Type: protocol.TypeProposal, Round: 1}
	state := agreement.State{Round: 1, Proposals: []agreement.Proposal{{Signature: machinetest.Sign(2, proposal)}}}
	for name, seals := range map[string][]roundrecord.Seal{
		"seals":      make([]roundrecord.Seal, elementCount),
		"tips":       {{Round: 1, Tips: make([]roundrecord.Tip, elementCount)}},
		"amendments": {{Round: 1, Amendments: make([]protocol.Amendment, elementCount)}},
		"issuers":    {{Round: 1, Amendments: []protocol.Amendment{{AddIssuers: make([]protocol.PublicKey, elementCount)}}}},
	} {
		decision := roundrecord.Decision{Round: 1, Value: roundrecord.Value{Seals: seals}}
		for _, message := range []machine.Message{
			agreement.Decided{Decision: decision},
			agreement.Fork{First: newEmptyDecision().Decision, Second: decision},
			agreement.Update{State: state, Value: &decision.Value},
			agreement.Update{State: state, Seals: seals},
		} {
			r := newRunningReplica()
			if size := measureAllocatedBytes(func() { r.HandleMessage(2, message) }); size > maxAllocatedBytes {
				t.Errorf("%s with %d %s allocated %d bytes, expected at most %d", message.MessageKind(), elementCount, name, size, maxAllocatedBytes)
			}
		}
	}
}
