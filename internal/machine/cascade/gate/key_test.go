package gate_test

import (
	"testing"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func TestKeyUnlocksOnlyForItsOwnList(t *testing.T) {
	p := &premises{isDecided: true, isReleased: true, opened: decidedInput}
	p.setChain(decidedInput, 2, 3, 4, 5, 6)
	gated, err := p.openGate()
	if err != nil {
		t.Fatal(err)
	}
	key, last := decrypt.TransferKey{7}, gated.GetStage()
	for name, test := range map[string]struct {
		list     gate.List
		locked   gate.LockedKey
		expected decrypt.TransferKey
	}{
		"own list":      {gated, gate.LockKey(key, last, last.OutputList), key},
		"other stage":   {list: gated, locked: gate.LockKey(key, p.stages[3].Stage, last.OutputList)},
		"replaced list": {list: gated, locked: gate.LockKey(key, last, decidedInput.List)},
		"zero key":      {list: gated},
		"zero list":     {locked: gate.LockKey(key, roundrecord.Stage{}, protocol.Hash{})},
	} {
		if actual, isUnlocked := test.list.UnlockKey(test.locked); actual != test.expected || isUnlocked != (test.expected == key) {
			t.Errorf("%s: key %x with isUnlocked %t, expected %x", name, actual, isUnlocked, test.expected)
		}
	}
}
