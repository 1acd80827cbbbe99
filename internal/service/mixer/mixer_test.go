package mixer_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const columnSize = rowCount * elgamal.PointSize

func (f *fixture) newShuffleJob(input []byte) job.Shuffle {
	return job.Shuffle{Task: f.newTask(), Input: f.putFile(job.ListFile, 1, input),
		Output: f.newFile(job.ListFile, self), ColumnA: f.newFile(job.ColumnAFile, self)}
}

func (f *fixture) shuffleList(input []byte) []byte {
	spec := f.newShuffleJob(input)
	expectResult[job.Done](f, spec)
	return f.getWritten(spec.Output)
}

// linkStages returns the chain in which operator k turns lists[k-1] into lists[k].
func (f *fixture) linkStages(lists ...[]byte) (stages []roundrecord.Stage) {
	stage := roundrecord.ChainInput{Round: 1, RowCount: f.rowCount, List: contenthash.Sum(lists[0])}.FirstStage(0, 1)
	for _, list := range lists[1:] {
		stage.OutputList = contenthash.Sum(list)
		stages = append(stages, stage)
		stage = stage.NextStage(stage.Operator + 1)
	}
	return stages
}

func (f *fixture) newProveJob(stages []roundrecord.Stage) job.Prove {
	spec := job.Prove{Task: f.newTask(), Stages: stages, Position: self, Proof: f.newFile(job.ProofFile, self)}
	if len(stages) > self {
		spec.ColumnB = f.newFile(job.ColumnBFile, self)
	}
	return spec
}

// proveShuffle proves the shuffle that gave output, as position self of stages.
func (f *fixture) proveShuffle(stages []roundrecord.Stage, output []byte) prooftest.ProvedStage {
	spec := f.newProveJob(stages)
	done := expectResult[job.Done](f, spec)
	stage := prooftest.ProvedStage{Position: self, Operator: self, ColumnA: output[:columnSize], ColumnB: f.getWritten(spec.ColumnB), Proof: f.getWritten(spec.Proof)}
	stage.Input.A, stage.Input.B, stage.Output.A, stage.Output.B = done.Input.A, done.Input.B, done.Output.A, done.Output.B
	return stage
}

// runChain runs operator 1, the mixer and operator 3, and returns the jobs that verify
// their chain. The cheater's output has a tagged point; if it is self, its proof has.
func (f *fixture) runChain(cheater int) []job.Job {
	provers := map[int]prooftest.StageProver{1: {Key: keys.Committee.GetPublicKey()}, 3: {Key: keys.Committee.GetPublicKey()}}
	provers[cheater] = prooftest.StageProver{Key: keys.Committee.GetPublicKey(), AlterOutput: tagPoint}
	first := provers[1].Shuffle(encryptList())
	own := f.shuffleList(first.Output)
	third := provers[3].Shuffle(own)
	signed := f.linkStages(first.Input, first.Output, own, third.Output)
	last := signed[2]
	chain := last.GetChain(protocol.Hash{})
	stages := []prooftest.ProvedStage{first.Prove(chain, 1, 1), f.proveShuffle(signed, own), third.Prove(chain, 3, 3)}
	if cheater == self {
		tagPoint(stages[1].Proof)
	}

	task := f.newTask()
	jobs := []job.Job{job.VerifyChain{Task: task, Last: last, FirstList: f.putFile(job.ListFile, 0, first.Input), LastList: f.putFile(job.ListFile, 3, third.Output)}}
	for _, s := range stages {
		spec := job.AddProof{Task: task, Proof: f.putFile(job.ProofFile, s.Operator, s.Proof)}
		spec.Record = roundrecord.ShuffleProof{Round: 1, Chain: last.ID(), Position: s.Position, Operator: s.Operator, Proof: contenthash.Sum(s.Proof),
			Input: roundrecord.Projection{A: s.Input.A, B: s.Input.B}, Output: roundrecord.Projection{A: s.Output.A, B: s.Output.B}}
		if s.Position < last.Position {
			spec.ColumnA, spec.ColumnB = f.putFile(job.ColumnAFile, s.Operator, s.ColumnA), f.putFile(job.ColumnBFile, s.Operator, s.ColumnB)
		}
		jobs = append(jobs, spec)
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
			checkUnique("proof value", f.proveShuffle(f.linkStages(nil, input, output, []byte(lastList)), output).Proof, elgamal.PointSize)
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
	f.mixer.Start(job.Precompute{RowCount: 2000})
	input := encryptList()
	redoShuffle(input)
	redoShuffle(encryptList())
	redoShuffle(input)

	// An aborted shuffle has published columns too.
	invalid := slices.Clone(input)
	cryptotest.SetHighBit(invalid[9*columnSize:])
	aborted := f.newShuffleJob(invalid)
	expectResult[job.Rejected](f, aborted)
	checkUnique("point", f.getWritten(aborted.Output), elgamal.PointSize)
	redoShuffle(input)
}

func TestUndecodableColumnReleasesNoByteOfItsOutput(t *testing.T) {
	f, input := newFixture(t), encryptList()
	cryptotest.SetHighBit(prooftest.GetPoint(input, rowCount-1, 4))
	spec := f.newShuffleJob(input)
	if rejected := expectResult[job.Rejected](f, spec); rejected.Operator != 1 || f.countWrittenBytes(spec.Output) != 4*columnSize {
		t.Errorf("operator %d was rejected after %d output bytes, expected operator 1 after four columns", rejected.Operator, f.countWrittenBytes(spec.Output))
	}
	expectResult[job.Failed](f, f.newProveJob(f.linkStages(nil, input, nil)))
}

// The mixer skips its own proof, but not its neighbors' claims on that stage's projections.
func TestOwnStageHidesNoInvalidNeighbor(t *testing.T) {
	f := newFixture(t)
	expectResult[job.Done](f, f.runChain(0)...)
	for _, cheater := range []int{1, 3} {
		if rejected := expectResult[job.Rejected](f, f.runChain(cheater)...); rejected.Operator != cheater {
			t.Errorf("operator %d was rejected, expected operator %d", rejected.Operator, cheater)
		}
	}
}

func TestOwnNameOnAnotherProofIsNotTrusted(t *testing.T) {
	f := newFixture(t)
	expectResult[job.Done](f, f.runChain(0)...)
	expectResult[job.Rejected](f, f.runChain(self)...)
}

// The mixer skips its own proof, so one made with another stage's secrets would hide a tagged list.
func TestSecretsProveOnlyTheirOwnStage(t *testing.T) {
	f, input := newFixture(t), encryptList()
	taggedInput := slices.Clone(input)
	tagPoint(taggedInput[columnSize:])
	taggedOutput := f.shuffleList(taggedInput)
	output := f.shuffleList(input)
	unlinked := append(f.linkStages(nil, input, output), f.linkStages(nil, taggedInput, taggedOutput, nil)[2])
	for _, stages := range [][]roundrecord.Stage{
		f.linkStages(nil, taggedInput, taggedOutput),
		f.linkStages(nil, input, taggedOutput),
		f.linkStages(nil, taggedInput, output),
		f.linkStages(input, output),
		unlinked,
	} {
		spec := f.newProveJob(stages)
		if expectResult[job.Failed](f, spec); f.countWrittenBytes(spec.Proof) > 0 {
			t.Errorf("a proof was written for the stages %+v", stages)
		}
	}
	expectResult[job.Done](f, f.newProveJob(f.linkStages(nil, input, output)))
}

// At the last position, no other proof makes a claim on the last list.
func TestOwnProofIsSkippedOnlyForItsLastList(t *testing.T) {
	f := newFixture(t)
	first := prooftest.StageProver{Key: keys.Committee.GetPublicKey()}.Shuffle(encryptList())
	output := f.shuffleList(first.Output)
	prove := f.newProveJob(f.linkStages(first.Input, first.Output, output))
	own, last := expectResult[job.Done](f, prove), prove.Stages[1]
	proved := first.Prove(last.GetChain(protocol.Hash{}), 1, 1)
	listJobs := func(lastList []byte) []job.Job {
		task := f.newTask()
		return []job.Job{
			job.VerifyChain{Task: task, Last: last, FirstList: f.putFile(job.ListFile, 0, first.Input), LastList: f.putFile(job.ListFile, self, lastList)},
			job.AddProof{Task: task, Record: roundrecord.ShuffleProof{Position: 1, Operator: 1, Output: own.Input}, Proof: f.putFile(job.ProofFile, 1, proved.Proof),
				ColumnA: f.putFile(job.ColumnAFile, 1, proved.ColumnA), ColumnB: f.putFile(job.ColumnBFile, 1, proved.ColumnB)},
			// An empty proof file passes only if it is skipped.
			job.AddProof{Task: task, Proof: f.putFile(job.ProofFile, self, make([]byte, len(proved.Proof))),
				Record: roundrecord.ShuffleProof{Round: 1, Chain: last.ID(), Position: self, Operator: self, Input: own.Input, Proof: own.Hashes[0]}},
		}
	}
	expectResult[job.Done](f, listJobs(output)...)
	tagged := slices.Clone(output)
	tagPoint(tagged[columnSize:])
	expectResult[job.Rejected](f, listJobs(tagged)...)
}

// The zero value is the only GatedList that code outside the gate can make.
func TestUngatedListGetsNoShare(t *testing.T) {
	f, slice := newFixture(t), roundrecord.Slice{End: rowCount}
	expectResult[job.Done](f, job.PrepareShare{Task: f.newTask(), List: f.putFile(job.ListFile, 3, encryptList()), Slice: slice})
	expectResult[job.Failed](f, job.CreateShare{Task: f.newTask(), Slice: slice, Output: f.newFile(job.ShareFile, self)})
	expectResult[job.Failed](f, job.CreateCheckShare{Task: f.newTask(), Plaintexts: job.Plaintexts{Slice: slice}})
	for file := range f.written {
		if count := f.countWrittenBytes(file); count > 0 {
			t.Errorf("%d bytes were written to %+v", count, file)
		}
	}
}
