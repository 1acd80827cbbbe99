package mixer_test

import (
	"bytes"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// prepareForgedList prepares a slice across both ranges of a list whose first point a malicious source has chosen.
func (f *fixture) prepareForgedList() (forged job.File, rows roundrecord.Slice) {
	content, _ := getLargeList()
	content = slices.Clone(content)
	tagPoint(content)
	forged, rows = f.putFile(job.ListFile, 3, content), roundrecord.Slice{End: 6000}
	expectResult[job.Done](f, job.PrepareShare{Task: f.newTask(), List: forged, Slice: rows})
	return forged, rows
}

// The true list arrives under the same name, and passes the gate.
func TestPreparedShareOfAForgedListIsNotServed(t *testing.T) {
	t.Parallel()
	f := newPoolFixture(t, poolRowCount, unevenWorkers...)
	file, rows := f.prepareForgedList()
	content, _ := getLargeList()
	gated := f.openGate(content)
	refused := f.newShareJob(job.NewGatedList(gated, file), rows)
	if expectResult[job.Failed](f, refused); f.countWrittenBytes(refused.Output) > 0 {
		t.Fatal("a prepared share was written under the gate of other bytes")
	}

	f.mixer.Start(job.DropFile{Round: 1, File: file})
	f.mixer.WaitForTasks()
	// The file is complete, so this job only hashes it.
	expectResult[job.Done](f, job.EncryptShare{Task: f.newTask(), Last: gated.GetStage(),
		List: f.storeFile(file, content), Slice: roundrecord.Slice{End: 1},
		Output: f.newFile(job.EncryptedShareFile, self).SelectSlice(0, roundrecord.Slice{End: 1})})
	spec := f.newShareJob(job.NewGatedList(gated, file), rows)
	expectResult[job.Done](f, spec)
	share := decrypt.Share{Operator: self, Data: bytes.NewReader(f.getWritten(spec.Output))}
	slice := gated.GetStage().GetSlice(protocol.Hash{}, rows)
	if err := keys.Committee.VerifySliceShare(t.Context(), slice, cryptotest.OpenColumns(content), share); err != nil {
		t.Error(err)
	}
}

// Such a share decrypts rows of the source's choice, and each replaced list would add one to the heap.
func TestUnusedPreparedShareIsDiscarded(t *testing.T) {
	t.Parallel()
	for name, endList := range map[string]func(*fixture, job.File){
		"dropped list": func(f *fixture, list job.File) {
			f.mixer.Start(job.DropFile{Round: 1, File: list})
			f.mixer.WaitForTasks()
		},
		"ended layout": func(f *fixture, _ job.File) { f.endLayout() },
	} {
		f := newPoolFixture(t, poolRowCount, unevenWorkers...)
		list, _ := f.prepareForgedList()
		countShares := f.workers[0].WatchPreparedShares()
		countBefore := countShares()
		if endList(f, list); countBefore != 1 || countShares() != 0 {
			t.Errorf("%s: %d prepared shares before and %d after, expected 1 and 0", name, countBefore, countShares())
		}
	}
}
