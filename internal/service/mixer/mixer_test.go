package mixer_test

import (
	"bytes"
	"io"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/protocol"
)

// Two uniform permutations of rowCount rows are equal with probability 2^-79.
const rowCount, self = 24, 2

const columnSize = rowCount * elgamal.PointSize

var keys = cryptotest.DealKeys(3)

// fixture runs the jobs of round 1 on a real mixer and store, one at a time.
type fixture struct {
	*testing.T
	mixer   *mixer.Mixer
	store   *bulk.Store
	results chan machine.Result
	written map[cascade.File]*bytes.Buffer // What peers can fetch of each job's outputs.
	lastID  uint64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, store: cryptotest.Must(bulk.NewStore(t.TempDir())), results: make(chan machine.Result, 1), written: map[cascade.File]*bytes.Buffer{}}
	f.mixer = mixer.New(mixer.Config{
		Committee: keys.Committee, KeyShare: keys.Shares[self-1], Files: f.store,
		Deliver:       func(result machine.Result) { f.results <- result },
		ReportFailure: func(error) {},
		WrapOutput: func(file cascade.File, stored io.Writer) io.Writer {
			f.written[file] = new(bytes.Buffer)
			return io.MultiWriter(f.written[file], stored)
		},
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	t.Cleanup(f.mixer.Close)
	return f
}

func (f *fixture) newTask() cascade.Task {
	f.lastID++
	return cascade.Task{Round: 1, ID: f.lastID}
}

func (f *fixture) newFile(kind cascade.FileKind, operator int) cascade.File {
	f.lastID++
	return cascade.File{Kind: kind, RowCount: rowCount, Scope: protocol.Hash{byte(f.lastID)}, Operator: operator}
}

// putFile stores content as if operator had sent it.
func (f *fixture) putFile(kind cascade.FileKind, operator int, content []byte) cascade.File {
	file := f.newFile(kind, operator)
	cryptotest.Must(f.store.Open(mixer.GetFileName(1, file), int64(len(content))).Write(content))
	return file
}

// expectResult starts jobs, and requires the next result to be a Result.
func expectResult[Result any](f *fixture, jobs ...cascade.Job) Result {
	f.Helper()
	for _, job := range jobs {
		f.mixer.Start(job)
	}
	received := <-f.results
	result, ok := received.(Result)
	if !ok {
		f.Fatalf("result %#v, expected a %T", received, result)
	}
	return result
}

func (f *fixture) newShuffleJob(input []byte) cascade.Shuffle {
	return cascade.Shuffle{Task: f.newTask(), Input: f.putFile(cascade.ListFile, 1, input),
		Output: f.newFile(cascade.ListFile, self), ColumnA: f.newFile(cascade.ColumnAFile, self)}
}

func (f *fixture) shuffleList(input []byte) []byte {
	job := f.newShuffleJob(input)
	expectResult[cascade.Done](f, job)
	return f.written[job.Output].Bytes()
}

// proveShuffle proves the latest shuffle, which gave output, as position self of the chain that ends at last.
func (f *fixture) proveShuffle(last roundrecord.Stage, output []byte) prooftest.ProvedStage {
	job := cascade.Prove{Task: f.newTask(), Last: last, Position: self, Proof: f.newFile(cascade.ProofFile, self), ColumnB: f.newFile(cascade.ColumnBFile, self)}
	done := expectResult[cascade.Done](f, job)
	stage := prooftest.ProvedStage{Position: self, Operator: self, ColumnA: output[:columnSize], ColumnB: f.written[job.ColumnB].Bytes(), Proof: f.written[job.Proof].Bytes()}
	stage.Input.A, stage.Input.B, stage.Output.A, stage.Output.B = done.Input.A, done.Input.B, done.Output.A, done.Output.B
	return stage
}

func newLastStage(list []byte) roundrecord.Stage {
	return roundrecord.Stage{Round: 1, RowCount: rowCount, Position: 3, Operator: 3, OutputList: contenthash.Sum(list)}
}

// runChain runs operator 1, the mixer and operator 3, and returns the jobs that verify
// their chain. The cheater's output has a tagged point; if it is self, its proof has.
func (f *fixture) runChain(cheater int, isOwnProofTrusted bool) []cascade.Job {
	provers := map[int]prooftest.StageProver{1: {Key: keys.Committee.GetPublicKey()}, 3: {Key: keys.Committee.GetPublicKey()}}
	provers[cheater] = prooftest.StageProver{Key: keys.Committee.GetPublicKey(), AlterOutput: tagPoint}
	first := provers[1].Shuffle(encryptList())
	own := f.shuffleList(first.Output)
	third := provers[3].Shuffle(own)
	last := newLastStage(third.Output)
	chain := last.GetChain(protocol.Hash{})
	stages := []prooftest.ProvedStage{first.Prove(chain, 1, 1), f.proveShuffle(last, own), third.Prove(chain, 3, 3)}
	if cheater == self {
		tagPoint(stages[1].Proof)
	}

	task := f.newTask()
	jobs := []cascade.Job{cascade.VerifyChain{Task: task, Last: last, FirstList: f.putFile(cascade.ListFile, 0, first.Input), LastList: f.putFile(cascade.ListFile, 3, third.Output)}}
	for _, s := range stages {
		job := cascade.AddProof{Task: task, Proof: f.putFile(cascade.ProofFile, s.Operator, s.Proof), IsOwn: isOwnProofTrusted && s.Operator == self}
		job.Record = roundrecord.ShuffleProof{Position: s.Position, Operator: s.Operator,
			Input: roundrecord.Projection{A: s.Input.A, B: s.Input.B}, Output: roundrecord.Projection{A: s.Output.A, B: s.Output.B}}
		if s.Position < last.Position {
			job.ColumnA, job.ColumnB = f.putFile(cascade.ColumnAFile, s.Operator, s.ColumnA), f.putFile(cascade.ColumnBFile, s.Operator, s.ColumnB)
		}
		jobs = append(jobs, job)
	}
	return jobs
}

func encryptList() []byte {
	return cryptotest.ConvertToColumns(keys.EncryptList(cryptotest.DrawPayloads(rowCount)))
}

func tagPoint(data []byte) { cryptotest.AddToPoint(data, batch.HashToPoint("tag")) }

// With a reused pad, the difference of an output row and an input row would recur.
// With reused commitment randomness or nonces, a 32-byte value of the proof would.
func TestRedoUsesFreshSecrets(t *testing.T) {
	f, isSeen := newFixture(t), map[string]bool{}
	checkUnique := func(kind string, data []byte, valueSize int) {
		values := map[string]bool{}
		for value := range slices.Chunk(data, valueSize) {
			// Every proof holds the identity.
			if isSeen[string(value)] && !bytes.Equal(value, make([]byte, valueSize)) {
				t.Fatalf("a %s recurs in task %d", kind, f.lastID)
			}
			values[string(value)] = true
		}
		maps.Copy(isSeen, values)
	}
	redoShuffle := func(input []byte) {
		output := f.shuffleList(input)
		checkUnique("point", output, elgamal.PointSize)
		for _, lastList := range []string{"one chain", "another chain"} {
			checkUnique("proof value", f.proveShuffle(newLastStage([]byte(lastList)), output).Proof, elgamal.PointSize)
		}
		inputPoints := cryptotest.Must(batch.DecodePoints(input[:columnSize]))
		for _, outputPoint := range cryptotest.Must(batch.DecodePoints(output[:columnSize])) {
			for _, inputPoint := range inputPoints {
				checkUnique("row difference", batch.SubtractPoints(outputPoint, inputPoint).Bytes(), elgamal.PointSize)
			}
		}
		var permutation []byte
		payloads := keys.DecryptList(cryptotest.ConvertToRows(input))
		for _, payload := range keys.DecryptList(cryptotest.ConvertToRows(output)) {
			permutation = append(permutation, byte(slices.Index(payloads, payload)))
		}
		checkUnique("permutation", permutation, rowCount)
	}
	f.mixer.Start(cascade.Precompute{RowCount: 2000})
	input := encryptList()
	redoShuffle(input)
	redoShuffle(encryptList())
	redoShuffle(input)

	// An aborted shuffle has published columns too.
	invalid := slices.Clone(input)
	cryptotest.SetHighBit(invalid[9*columnSize:])
	aborted := f.newShuffleJob(invalid)
	expectResult[cascade.Rejected](f, aborted)
	checkUnique("point", f.written[aborted.Output].Bytes(), elgamal.PointSize)
	redoShuffle(input)
}

func TestUndecodableColumnReleasesNoByteOfItsOutput(t *testing.T) {
	f, input := newFixture(t), encryptList()
	cryptotest.SetHighBit(prooftest.GetPoint(input, rowCount-1, 4))
	job := f.newShuffleJob(input)
	if rejected := expectResult[cascade.Rejected](f, job); rejected.Operator != 1 || f.written[job.Output].Len() != 4*columnSize {
		t.Errorf("operator %d was rejected after %d output bytes, expected operator 1 after four columns", rejected.Operator, f.written[job.Output].Len())
	}
	expectResult[cascade.Failed](f, cascade.Prove{Task: f.newTask(), Last: newLastStage(nil), Position: 3, Proof: f.newFile(cascade.ProofFile, self)})
}

// The mixer skips its own proof, but not its neighbors' claims on that stage's projections.
func TestOwnStageHidesNoInvalidNeighbor(t *testing.T) {
	f := newFixture(t)
	expectResult[cascade.Done](f, f.runChain(0, true)...)
	for _, cheater := range []int{1, 3} {
		if rejected := expectResult[cascade.Rejected](f, f.runChain(cheater, true)...); rejected.Operator != cheater {
			t.Errorf("operator %d was rejected, expected operator %d", rejected.Operator, cheater)
		}
	}
}

func TestOwnNameOnAnotherProofIsNotTrusted(t *testing.T) {
	f := newFixture(t)
	expectResult[cascade.Done](f, f.runChain(0, false)...)
	expectResult[cascade.Rejected](f, f.runChain(self, false)...)
}

// The zero value is the only GatedList that code outside the gate can make.
func TestUngatedListGetsNoShare(t *testing.T) {
	f, slice := newFixture(t), roundrecord.Slice{End: rowCount}
	expectResult[cascade.Done](f, cascade.PrepareShare{Task: f.newTask(), List: f.putFile(cascade.ListFile, 3, encryptList()), Slice: slice})
	expectResult[cascade.Failed](f, cascade.CreateShare{Task: f.newTask(), Slice: slice, Output: f.newFile(cascade.ShareFile, self)})
	expectResult[cascade.Failed](f, cascade.CreateCheckShare{Task: f.newTask(), Plaintexts: cascade.Plaintexts{Slice: slice}})
	for file, content := range f.written {
		if content.Len() > 0 {
			t.Errorf("%d bytes were written to %+v", content.Len(), file)
		}
	}
}
