package mixer_test

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/wikstrom"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/protocol"
)

// Two uniform permutations of rowCount rows are equal with probability 2^-79.
const rowCount, self = 24, 2

var keys = cryptotest.DealKeys(3)

// fixture runs the jobs of round 1 on a real mixer and store, one at a time.
type fixture struct {
	*testing.T
	mixer    *mixer.Mixer
	files    *bulk.Store
	results  chan machine.Result
	evidence []protocol.Evidence
	lastTask cascade.Task
	input    protocol.ChainInput
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, files: cryptotest.Must(bulk.NewStore(filepath.Join(t.TempDir(), "work"))), results: make(chan machine.Result, 2)}
	f.mixer = mixer.New(mixer.Config{
		Committee: keys.Committee, KeyShare: keys.Shares[self-1], Files: f.files, Fetcher: bulk.NewFetcher(nil),
		GetCiphertexts: func(uint64, protocol.Hash) ([]byte, error) {
			return keys.EncryptList(cryptotest.DrawPayloads(rowCount)), nil
		},
		SaveEvidence: func(evidence protocol.Evidence, _ map[protocol.Hash]string) error {
			f.evidence = append(f.evidence, evidence)
			return nil
		},
		ReportFailure: func(error) {},
		Deliver:       func(result machine.Result) { f.results <- result },
		Logger:        slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	t.Cleanup(f.mixer.Close)
	f.openInput()
	return f
}

func (f *fixture) newTask() cascade.Task {
	f.lastTask = cascade.Task{Round: 1, ID: f.lastTask.ID + 1}
	return f.lastTask
}

// expectResult starts jobs, and requires the next result to be a Result.
func expectResult[Result any](f *fixture, jobs ...machine.Job) Result {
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

// openInput switches to a new input set, for which the mixer prepares a shuffler.
func (f *fixture) openInput() {
	job := cascade.OpenInput{Task: f.newTask(), Root: protocol.Hash{f.input.InputRoot[0] + 1}, RowCount: rowCount}
	f.input = protocol.ChainInput{Round: 1, InputRoot: job.Root, RowCount: rowCount, List: expectResult[cascade.Done](f, job).Hash}
}

func (f *fixture) readFile(hash protocol.Hash, size int64) []byte {
	file := cryptotest.Must(f.files.Open(bulk.Name{Round: 1, Hash: hash, Size: size}))
	return cryptotest.Must(new(batch.Buffer).Read(file.NewReader(f.Context()), 0, int(size)))
}

func (f *fixture) readList(hash protocol.Hash) []byte {
	return f.readFile(hash, rowCount*elgamal.RowSize)
}

// shuffleAsPeer stores the files of stage as another operator would send them.
func (f *fixture) shuffleAsPeer(stage protocol.StageV1, alterations ...func(wikstrom.Result)) protocol.ShuffleV1 {
	pool := wikstrom.NewPool(keys.Committee.GetPublicKey())
	result := cryptotest.Must(pool.Shuffle(f.Context(), stage.ProofStatement(protocol.Hash{}), f.readList(stage.InputList)))
	for _, alter := range alterations {
		alter(result)
	}
	stage.OutputList = cryptotest.Must(f.files.Put(1, result.Output)).Hash
	return protocol.ShuffleV1{Stage: stage, Proof: cryptotest.Must(f.files.Put(1, result.Proof)).Hash}
}

func (f *fixture) shuffleWithMixer(stage protocol.StageV1) protocol.ShuffleV1 {
	stage.OutputList = expectResult[cascade.ListReady](f, cascade.Shuffle{Task: f.newTask(), Stage: stage}).Hash
	return protocol.ShuffleV1{Stage: stage, Proof: expectResult[cascade.Done](f).Hash}
}

// absorbChain returns the job that gives the verdict on chain.
func (f *fixture) absorbChain(chain ...protocol.ShuffleV1) machine.Job {
	for _, record := range chain {
		expectResult[cascade.Done](f, cascade.AbsorbProof{Task: f.newTask(), Shuffle: record})
	}
	return cascade.VerifyChain{Task: f.newTask(), Last: chain[len(chain)-1]}
}

// With a reused factor, the difference of an output row and an input row would recur.
// With reused commitment randomness or nonces, a 32-byte value of the proof would.
func TestRedoUsesFreshSecrets(t *testing.T) {
	f, isSeen := newFixture(t), map[string]bool{}
	checkUnique := func(kind string, value []byte) {
		if isSeen[string(value)] {
			t.Fatalf("a %s recurs in task %d", kind, f.lastTask.ID)
		}
		isSeen[string(value)] = true
	}
	redoAfter := func(predecessor protocol.ShuffleV1) {
		own := f.shuffleWithMixer(predecessor.Stage.NextStage(self))
		expectResult[cascade.Done](f, f.absorbChain(predecessor, own))
		input, output := f.readList(own.Stage.InputList), f.readList(own.Stage.OutputList)
		for value := range slices.Chunk(slices.Concat(output, f.readFile(own.Proof, wikstrom.GetProofSize(rowCount))), 32) {
			checkUnique("value", value)
		}
		inputPoints := cryptotest.Must(batch.DecodePoints(input))
		for outputRow := range slices.Chunk(cryptotest.Must(batch.DecodePoints(output)), elgamal.ColumnCount) {
			for inputRow := range slices.Chunk(inputPoints, elgamal.ColumnCount) {
				checkUnique("row difference", batch.SubtractPoints(outputRow[0], inputRow[0]).Bytes())
			}
		}
		var permutation []byte
		payloads := keys.DecryptList(input)
		for _, payload := range keys.DecryptList(output) {
			permutation = append(permutation, byte(slices.Index(payloads, payload)))
		}
		checkUnique("permutation", permutation)
	}
	f.mixer.Start(cascade.Precompute{RowCount: 2 * wikstrom.ChunkRowCount})
	first := f.shuffleAsPeer(f.input.FirstStageV1(1))
	redoAfter(first)
	redoAfter(f.shuffleAsPeer(f.input.FirstStageV1(3)))
	redoAfter(first)
	f.openInput()
	redoAfter(f.shuffleAsPeer(f.input.FirstStageV1(1)))
}

func TestUndecodableInputReleasesNoList(t *testing.T) {
	f := newFixture(t)
	predecessor := f.shuffleAsPeer(f.input.FirstStageV1(1), func(r wikstrom.Result) { cryptotest.SetHighBit(r.Output[len(r.Output)-32:]) })
	expectResult[cascade.Rejected](f, cascade.Shuffle{Task: f.newTask(), Stage: predecessor.Stage.NextStage(self)})
}

// The mixer skips its own proof, and takes both of that stage's lists from a cache.
// Only S4 involves s_4, so only the sums over those lists can find this fault.
func TestOwnStageHidesNoInvalidNeighbor(t *testing.T) {
	for _, cheater := range []int{1, 3} {
		alterations := map[int][]func(wikstrom.Result){cheater: {func(r wikstrom.Result) { r.Proof[96*rowCount+512] ^= 1 }}}
		f := newFixture(t)
		first := f.shuffleAsPeer(f.input.FirstStageV1(1), alterations[1]...)
		own := f.shuffleWithMixer(first.Stage.NextStage(self))
		chain := []protocol.ShuffleV1{first, own, f.shuffleAsPeer(own.Stage.NextStage(3), alterations[3]...)}
		rejected := expectResult[cascade.Rejected](f, f.absorbChain(chain...))
		if rejected.Operator != cheater || len(f.evidence) != 1 || *f.evidence[0].Shuffle != chain[cheater-1] {
			t.Errorf("operator %d was rejected with evidence %+v, expected operator %d", rejected.Operator, f.evidence, cheater)
		}
	}
}

func TestOwnNameOnAnotherProofIsNotTrusted(t *testing.T) {
	f := newFixture(t)
	own := f.shuffleWithMixer(f.input.FirstStageV1(self))
	own.Proof = cryptotest.Must(f.files.Put(1, bytes.Repeat([]byte{0xff}, int(wikstrom.GetProofSize(rowCount))))).Hash
	expectResult[cascade.Rejected](f, cascade.AbsorbProof{Task: f.newTask(), Shuffle: own})
}

// The zero value is the only GatedList that code outside the gate can make.
func TestUngatedListGetsNoShare(t *testing.T) {
	f := newFixture(t)
	expectResult[cascade.Failed](f, cascade.CreateShare{Task: f.newTask()})
}
