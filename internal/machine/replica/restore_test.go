package replica

import (
	_ "embed"
	"encoding/json"
	"errors"
	"testing"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/recovery"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// oldStore holds the records that release 0.1.0 wrote as operator 1 of a machinetest network.
// It acked one batch of label 1, sealed rounds 1 and 2, and locked and committed the digest {7} in round 1.
//
//go:embed testdata/store-0.1.0.json
var oldStore []byte

func TestRecordsOfFirstReleaseStillBind(t *testing.T) {
	network := machinetest.NewNetwork(9)
	network.CeremonyID = protocol.Hash{}
	r, disk := New(Config{Self: 1, Network: network, Keys: machinetest.Keys{Self: 1, RosterSize: 9}}), machinetest.Store{}
	if err := errors.Join(json.Unmarshal(oldStore, &disk), disk.Replay(r.Restore)); err != nil {
		t.Fatal(err)
	}
	// At this time, only the stored seal of round 2 forbids an ack of label 1.
	r.SetTime(network.GenesisTime, 0)
	for peer := 2; peer <= 9; peer++ {
		r.HandleMessage(peer, recovery.Reply{IsIntact: true})
	}
	r.Tick()
	update := r.agreement.GetReport(2).Updates[0]
	if len(update.Seals) != 1 || len(update.Seals[0].Tips) != 1 || !r.intake.AreHeld(update.Seals[0].Tips) {
		t.Fatalf("seals %+v, expected one with the tip of the held batch", update.Seals)
	}
	state, expected := update.State, protocol.Hash{7}
	if state.Lock.Proposal.Digest != expected || state.Commit.Digest != expected || state.EarlyCommit.Digest != expected {
		t.Errorf("state %+v, expected the lock, its commit and a new early commit", state)
	}
	if _, isSigned := r.env.SignExclusive(roundrecord.Seal{Round: 1}.Statement()); isSigned {
		t.Error("signed a second seal for round 1")
	}
	r.HandleMessage(2, intake.AckRequest{Collections: []intake.CollectionID{{Tip: update.Seals[0].Tips[0]}}})
	for _, envelope := range r.TakeEffects().Messages {
		if _, isAck := envelope.Message.(intake.Ack); isAck {
			t.Error("acked label 1 after sealing round 2")
		}
	}
}
