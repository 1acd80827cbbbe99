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
	mixer     *mixer.Mixer
	store     *bulk.Store
	directory string // Of store.
	results   chan machine.Result
	written   map[cascade.File]*bytes.Buffer // What peers can fetch of each job's outputs.
	lastID    uint64
}

func newFixture(t *testing.T) *fixture {
	directory := t.TempDir()
	f := &fixture{T: t, directory: directory, store: cryptotest.Must(bulk.NewStore(directory)), results: make(chan machine.Result, 1), written: map[cascade.File]*bytes.Buffer{}}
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

// linkStages returns the chain in which operator k turns lists[k-1] into lists[k].
func linkStages(lists ...[]byte) (stages []roundrecord.Stage) {
	stage := roundrecord.ChainInput{Round: 1, RowCount: rowCount, List: contenthash.Sum(lists[0])}.FirstStage(0, 1)
	for _, list := range lists[1:] {
		stage.OutputList = contenthash.Sum(list)
		stages = append(stages, stage)
		stage = stage.NextStage(stage.Operator + 1)
	}
	return stages
}

func (f *fixture) newProveJob(stages []roundrecord.Stage) cascade.Prove {
	job := cascade.Prove{Task: f.newTask(), Stages: stages, Position: self, Proof: f.newFile(cascade.ProofFile, self)}
	if len(stages) > self {
		job.ColumnB = f.newFile(cascade.ColumnBFile, self)
	}
	return job
}

// proveShuffle proves the shuffle that gave output, as position self of stages.
func (f *fixture) proveShuffle(stages []roundrecord.Stage, output []byte) prooftest.ProvedStage {
	job := f.newProveJob(stages)
	done := expectResult[cascade.Done](f, job)
	stage := prooftest.ProvedStage{Position: self, Operator: self, ColumnA: output[:columnSize], ColumnB: f.written[job.ColumnB].Bytes(), Proof: f.written[job.Proof].Bytes()}
	stage.Input.A, stage.Input.B, stage.Output.A, stage.Output.B = done.Input.A, done.Input.B, done.Output.A, done.Output.B
	return stage
}

// runChain runs operator 1, the mixer and operator 3, and returns the jobs that verify
// their chain. The cheater's output has a tagged point; if it is self, its proof has.
func (f *fixture) runChain(cheater int) []cascade.Job {
	provers := map[int]prooftest.StageProver{1: {Key: keys.Committee.GetPublicKey()}, 3: {Key: keys.Committee.GetPublicKey()}}
	provers[cheater] = prooftest.StageProver{Key: keys.Committee.GetPublicKey(), AlterOutput: tagPoint}
	first := provers[1].Shuffle(encryptList())
	own := f.shuffleList(first.Output)
	third := provers[3].Shuffle(own)
	signed := linkStages(first.Input, first.Output, own, third.Output)
	last := signed[2]
	chain := last.GetChain(protocol.Hash{})
	stages := []prooftest.ProvedStage{first.Prove(chain, 1, 1), f.proveShuffle(signed, own), third.Prove(chain, 3, 3)}
	if cheater == self {
		tagPoint(stages[1].Proof)
	}

	task := f.newTask()
	jobs := []cascade.Job{cascade.VerifyChain{Task: task, Last: last, FirstList: f.putFile(cascade.ListFile, 0, first.Input), LastList: f.putFile(cascade.ListFile, 3, third.Output)}}
	for _, s := range stages {
		job := cascade.AddProof{Task: task, Proof: f.putFile(cascade.ProofFile, s.Operator, s.Proof)}
		job.Record = roundrecord.ShuffleProof{Round: 1, Chain: last.ID(), Position: s.Position, Operator: s.Operator, Proof: contenthash.Sum(s.Proof),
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
			checkUnique("proof value", f.proveShuffle(linkStages(nil, input, output, []byte(lastList)), output).Proof, elgamal.PointSize)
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
	expectResult[cascade.Failed](f, f.newProveJob(linkStages(nil, input, nil)))
}

// The mixer skips its own proof, but not its neighbors' claims on that stage's projections.
func TestOwnStageHidesNoInvalidNeighbor(t *testing.T) {
	f := newFixture(t)
	expectResult[cascade.Done](f, f.runChain(0)...)
	for _, cheater := range []int{1, 3} {
		if rejected := expectResult[cascade.Rejected](f, f.runChain(cheater)...); rejected.Operator != cheater {
			t.Errorf("operator %d was rejected, expected operator %d", rejected.Operator, cheater)
		}
	}
}

func TestOwnNameOnAnotherProofIsNotTrusted(t *testing.T) {
	f := newFixture(t)
	expectResult[cascade.Done](f, f.runChain(0)...)
	expectResult[cascade.Rejected](f, f.runChain(self)...)
}

// The mixer skips its own proof, so one made with another stage's secrets would hide a tagged list.
func TestSecretsProveOnlyTheirOwnStage(t *testing.T) {
	f, input := newFixture(t), encryptList()
	taggedInput := slices.Clone(input)
	tagPoint(taggedInput[columnSize:])
	taggedOutput := f.shuffleList(taggedInput)
	output := f.shuffleList(input)
	unlinked := append(linkStages(nil, input, output), linkStages(nil, taggedInput, taggedOutput, nil)[2])
	for _, stages := range [][]roundrecord.Stage{
		linkStages(nil, taggedInput, taggedOutput),
		linkStages(nil, input, taggedOutput),
		linkStages(nil, taggedInput, output),
		linkStages(input, output),
		unlinked,
	} {
		job := f.newProveJob(stages)
		if expectResult[cascade.Failed](f, job); f.written[job.Proof].Len() > 0 {
			t.Errorf("a proof was written for the stages %+v", stages)
		}
	}
	expectResult[cascade.Done](f, f.newProveJob(linkStages(nil, input, output)))
}

// At the last position, no other proof makes a claim on the last list.
func TestOwnProofIsSkippedOnlyForItsLastList(t *testing.T) {
	f := newFixture(t)
	first := prooftest.StageProver{Key: keys.Committee.GetPublicKey()}.Shuffle(encryptList())
	output := f.shuffleList(first.Output)
	prove := f.newProveJob(linkStages(first.Input, first.Output, output))
	own, last := expectResult[cascade.Done](f, prove), prove.Stages[1]
	proved := first.Prove(last.GetChain(protocol.Hash{}), 1, 1)
	listJobs := func(lastList []byte) []cascade.Job {
		task := f.newTask()
		return []cascade.Job{
			cascade.VerifyChain{Task: task, Last: last, FirstList: f.putFile(cascade.ListFile, 0, first.Input), LastList: f.putFile(cascade.ListFile, self, lastList)},
			cascade.AddProof{Task: task, Record: roundrecord.ShuffleProof{Position: 1, Operator: 1, Output: own.Input}, Proof: f.putFile(cascade.ProofFile, 1, proved.Proof),
				ColumnA: f.putFile(cascade.ColumnAFile, 1, proved.ColumnA), ColumnB: f.putFile(cascade.ColumnBFile, 1, proved.ColumnB)},
			// An empty proof file passes only if it is skipped.
			cascade.AddProof{Task: task, Proof: f.putFile(cascade.ProofFile, self, make([]byte, len(proved.Proof))),
				Record: roundrecord.ShuffleProof{Round: 1, Chain: last.ID(), Position: self, Operator: self, Input: own.Input, Proof: own.Hashes[0]}},
		}
	}
	expectResult[cascade.Done](f, listJobs(output)...)
	tagged := slices.Clone(output)
	tagPoint(tagged[columnSize:])
	expectResult[cascade.Rejected](f, listJobs(tagged)...)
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

func TestCopyFromHolderBecomesTheFile(t *testing.T) {
	f, content := newFixture(t), encryptList()
	holderCopy := f.newFile(cascade.ListFile, 1)
	holderCopy.Holder = 3
	cryptotest.Must(f.store.Open(mixer.GetFileName(1, holderCopy), int64(len(content))).Write(content))
	done := expectResult[cascade.Done](f, cascade.CopyFile{Task: f.newTask(), Input: holderCopy, Output: holderCopy.GetOriginal()})
	if expected := protocol.Hash(contenthash.Sum(content)); done.Hashes[0] != expected {
		t.Errorf("hash %v, expected %v", done.Hashes[0], expected)
	}
}
