package machine_test

import (
	"errors"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func TestSignExclusiveRefusesSecondDigestAfterRestart(t *testing.T) {
	newVote := func(round, view uint64, digest byte) protocol.Statement {
		return protocol.Statement{Type: protocol.TypeVote, Round: round, Slot: view, Digest: protocol.Hash{digest}}
	}
	env, store := machinetest.NewEnv(1, 9), machinetest.Store{}
	env.SignExclusive(newVote(1, 0, 1))
	env.SignExclusive(newVote(2, 0, 1))
	env.ForgetSigned(1)
	store.Apply(env.TakeEffects().Writes)

	env = machinetest.NewEnv(1, 9)
	if err := store.Replay(env.RestoreSigned); err != nil {
		t.Fatal(err)
	}
	for statement, expected := range map[protocol.Statement]bool{
		newVote(2, 0, 1): true,
		newVote(2, 0, 2): false,
		newVote(2, 1, 2): true,
		newVote(1, 0, 2): true,
	} {
		signature, isSigned := env.SignExclusive(statement)
		if isValid := env.Keys.Verify(statement, signature) == nil; isSigned != expected || isValid != expected {
			t.Errorf("%+v: signed %t, valid %t, expected %t", statement, isSigned, isValid, expected)
		}
	}
}

func TestDecodeUntrustedLimitsElementsAcrossNestedArrays(t *testing.T) {
	emptyElements, hashes := make([][]struct{}, 100), make([][]protocol.Hash, 100)
	for index := range emptyElements {
		emptyElements[index], hashes[index] = make([]struct{}, 300), make([]protocol.Hash, 300)
	}
	if err := machine.DecodeUntrusted(machine.Encode(emptyElements), new([][]roundrecord.Seal)); !errors.Is(err, machine.ErrTooManyElements) {
		t.Errorf("empty seals: error %v, expected ErrTooManyElements", err)
	}
	if err := machine.DecodeUntrusted(machine.Encode(hashes), new([][]protocol.Hash)); err != nil {
		t.Errorf("as many hashes: %v", err)
	}
}
