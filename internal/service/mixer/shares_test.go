package mixer_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

var wholeList = roundrecord.Slice{End: rowCount}

// openGate returns the gated list of a chain that ends in lastList.
func (f *fixture) openGate(lastList []byte) gate.List {
	stages := f.linkStages([]byte{0}, []byte{1}, lastList)
	input := roundrecord.ChainInput{Round: 1, RowCount: f.rowCount, List: stages[0].InputList}
	verdict := gate.Verdict{Chain: stages[1].ID(), FirstList: input.List, LastList: stages[1].OutputList}
	var signed []roundrecord.SignedStage
	projections := [3]roundrecord.Projection{1: {A: protocol.Hash{1}, B: protocol.Hash{2}}}
	for i, stage := range stages {
		signed = append(signed, roundrecord.SignedStage{Stage: stage, Signature: machinetest.Sign(stage.Operator, stage.Statement())})
		proof := roundrecord.ShuffleProof{Round: 1, Chain: verdict.Chain, Position: stage.Position, Operator: stage.Operator, Input: projections[i], Output: projections[i+1], Proof: protocol.Hash{3}}
		proof.Signature = machinetest.Sign(stage.Operator, proof.Statement())
		verdict.Proofs = append(verdict.Proofs, proof)
	}
	var decisions gate.Decisions
	decisions.Decide(1, input.InputRoot, f.rowCount, 1)
	decisions.Release(1)
	linked := cryptotest.Must(roundrecord.LinkChain(machinetest.Keys{RosterSize: 3}, input, signed, verdict.Proofs))
	return cryptotest.Must(gate.Open(cryptotest.Must(decisions.GetReleasedInput(input)), cryptotest.Must(gate.NewVerifiedChain(linked, verdict))))
}

// A malicious source serves another list under the name of the last one, whose true content passes the gate later.
func TestKeyIsLockedToTheBytesThatWereShared(t *testing.T) {
	f, lastList := newFixture(t), encryptList()
	gated := f.openGate(lastList)
	for expected, served := range map[bool][]byte{true: lastList, false: encryptList()} {
		done := expectResult[job.Done](f, job.EncryptShare{Task: f.newTask(), Last: gated.GetStage(),
			List: f.putFile(job.ListFile, 3, served), Slice: wholeList, Output: f.newFile(job.EncryptedShareFile, self)})
		if _, isUnlocked := gated.UnlockKey(done.LockedKey); isUnlocked != expected {
			t.Errorf("isUnlocked is %t, expected %t", isUnlocked, expected)
		}
	}
}

// A combiner that knows the weights before it chooses its plaintexts can make their errors cancel.
func TestCheckRowIsKeptOnlyForItsAnnouncedHash(t *testing.T) {
	f, lastList, plaintexts := newFixture(t), encryptList(), make([]byte, rowCount*decrypt.PlaintextRowSize)
	list := f.putGatedList(lastList, lastList)
	for announced, expected := range map[protocol.Hash]error{contenthash.Sum(plaintexts): nil, {1}: decrypt.ErrWrongPlaintexts} {
		claimed := job.Plaintexts{List: list, Slice: wholeList, File: f.putFile(job.PlaintextFile, 3, plaintexts), Hash: announced}
		if isKept, err := f.mixer.ComputeCheckRow(claimed); !errors.Is(err, expected) || isKept != (expected == nil) {
			t.Errorf("error %v with isKept %t, expected %v", err, isKept, expected)
		}
	}
}

// A store serves any file to a peer that knows its name, and the plaintexts may still fail their checks.
func TestUncheckedOutputsHaveARandomName(t *testing.T) {
	var names [2]string
	for i := range names {
		f := newFixture(t)
		plaintexts := f.putFile(job.PlaintextFile, 3, make([]byte, rowCount*decrypt.PlaintextRowSize))
		expectResult[job.Done](f, job.SortOutputs{Task: f.newTask(), Plaintexts: []job.File{plaintexts}})
		onDisk := cryptotest.Must(os.ReadDir(f.directories[0]))[0].Name()
		names[i] = onDisk[:strings.LastIndex(onDisk, "-")] // The store adds a suffix of its own.
	}
	if !strings.HasPrefix(names[0], "1-outputs") || names[0] == names[1] {
		t.Errorf("names %q, expected two different names of outputs", names)
	}
}
