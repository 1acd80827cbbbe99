package mixer_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// poolRowCount gives two ranges, and is no multiple of the vector count.
const poolRowCount = 2*partition.MinRangeRowCount + 3

var unevenWorkers = []pool.Endpoint{{Address: "first:1", Weight: 3}, {Address: "second:1", Weight: 2}}

// getLargeList returns a list that repeats a few rows, and its payloads.
var getLargeList = sync.OnceValues(func() ([]byte, []protocol.Payload) {
	const distinctCount = 101
	payloads := cryptotest.DrawPayloads(distinctCount)
	rows := bytes.Repeat(keys.EncryptList(payloads), poolRowCount/distinctCount+1)[:poolRowCount*elgamal.RowSize]
	return cryptotest.ConvertToColumns(rows), slices.Repeat(payloads, poolRowCount/distinctCount+1)[:poolRowCount]
})

// provedChain is a chain whose only stage a pool has shuffled and proved.
type provedChain struct {
	input, output, proof []byte
	stage                roundrecord.Stage
	record               roundrecord.ShuffleProof
}

func (f *fixture) proveOwnChain() provedChain {
	input, _ := getLargeList()
	output := f.shuffleList(input)
	prove := f.newProveJob(f.linkStages(input, output))
	prove.Position, prove.Proof.Operator = 1, 1
	done, stage := expectResult[job.Done](f, prove), prove.Stages[0]
	record := roundrecord.ShuffleProof{Round: 1, Chain: stage.ID(), Position: 1, Operator: 1, Proof: done.Hashes[0]}
	return provedChain{input, output, f.getWritten(prove.Proof), stage, record}
}

func (f *fixture) listVerifyJobs(c provedChain) []job.Job {
	task := f.newTask()
	return []job.Job{
		job.VerifyChain{Task: task, Last: c.stage, FirstList: f.putFile(job.ListFile, 0, c.input), LastList: f.putFile(job.ListFile, 1, c.output)},
		job.AddProof{Task: task, Record: c.record, Proof: f.putFile(job.ProofFile, 1, c.proof)},
	}
}

// putGatedList stores content under the name of a last list that has passed the gate as gatedContent.
func (f *fixture) putGatedList(content, gatedContent []byte) job.GatedList {
	file := f.putFile(job.ListFile, 3, content)
	// This job hashes the list, as its download does.
	expectResult[job.Done](f, job.EncryptShare{Task: f.newTask(), Last: f.openGate(gatedContent).GetStage(), List: file,
		Slice: roundrecord.Slice{End: 1}, Output: f.newFile(job.EncryptedShareFile, self).SelectSlice(0, roundrecord.Slice{End: 1})})
	return job.NewGatedList(f.openGate(gatedContent), file)
}

func (f *fixture) newShareJob(list job.GatedList, rows roundrecord.Slice) job.CreateShare {
	return job.CreateShare{Task: f.newTask(), List: list, Slice: rows, Output: f.newFile(job.ShareFile, self).SelectSlice(0, rows)}
}

// replaceLayout also drops the lost files, as the cascade does.
func (f *fixture) replaceLayout() {
	f.endLayout()
	f.startLayout(unevenWorkers...)
	for _, file := range expectResult[job.Failed](f, job.CheckFiles{Task: f.newTask()}).DamagedFiles {
		f.mixer.Start(job.DropFile{Round: 1, File: file})
	}
}

func TestPoolsVerifyEachOthersProofs(t *testing.T) {
	t.Parallel()
	chain := newPoolFixture(t, poolRowCount, unevenWorkers...).proveOwnChain()
	if chain.record.Proof != contenthash.Sum(chain.proof) {
		t.Error("the pool's hash of its proof is wrong")
	}
	tagged := chain
	tagged.output = slices.Clone(chain.output)
	tagPoint(prooftest.GetPoint(tagged.output, poolRowCount-1, 4))
	for _, endpoints := range [][]pool.Endpoint{{{Weight: 1}}, {unevenWorkers[1], unevenWorkers[0]}} {
		f := newPoolFixture(t, poolRowCount, endpoints...)
		expectResult[job.Done](f, f.listVerifyJobs(chain)...)
		if rejected := expectResult[job.Rejected](f, f.listVerifyJobs(tagged)...); rejected.Operator != 1 {
			t.Errorf("operator %d was rejected, expected operator 1", rejected.Operator)
		}
	}
}

func TestPoolDecryptsAndSortsAList(t *testing.T) {
	t.Parallel()
	f, directory := newPoolFixture(t, poolRowCount, unevenWorkers...), t.TempDir()
	content, payloads := getLargeList()
	list := f.putGatedList(content, content)
	stage, columns := list.GetStage(), cryptotest.OpenColumns(content)
	mix, files := roundrecord.Mix{Stages: []roundrecord.SignedStage{{Stage: stage}}}, []job.File{list.GetFile()}
	// The second slice lies in one range.
	for index, rows := range []roundrecord.Slice{{End: 9000}, {Start: 9000, End: 9100}, {Start: 9100, End: poolRowCount}} {
		slice, own := stage.GetSlice(protocol.Hash{}, rows), f.newShareJob(list, rows)
		expectResult[job.Done](f, job.PrepareShare{Task: f.newTask(), List: list.GetFile(), Slice: rows})
		expectResult[job.Done](f, own)
		var other bytes.Buffer
		err := keys.Shares[0].WriteShare(t.Context(), slice, columns, nil, &other)
		if err = errors.Join(err, keys.Committee.VerifySliceShare(t.Context(), slice, columns, decrypt.Share{Operator: self, Data: bytes.NewReader(f.getWritten(own.Output))})); err != nil {
			t.Fatal(err)
		}
		combine := job.CombineSlice{Task: f.newTask(), Last: stage, List: list.GetFile(), Slice: rows, Output: f.newFile(job.PlaintextFile, self).SelectSlice(index, rows),
			Shares: []job.File{own.Output, f.storeFile(f.newFile(job.ShareFile, 1).SelectSlice(index, rows), other.Bytes())}}
		plaintexts := job.Plaintexts{List: list, Slice: rows, File: combine.Output, Hash: expectResult[job.Done](f, combine).Hashes[0]}
		expectResult[job.Done](f, job.CheckSlice{Task: f.newTask(), Plaintexts: plaintexts, Shares: []roundrecord.CheckShare{
			{Operator: 1, Data: cryptotest.Must(keys.Shares[0].CreateCheckShare(t.Context(), slice, columns, plaintexts.Hash))},
			{Operator: self, Data: expectResult[job.Done](f, job.CreateCheckShare{Task: f.newTask(), Plaintexts: plaintexts}).CheckShare},
		}})
		mix.Slices, files = append(mix.Slices, roundrecord.DecryptedSlice{Slice: rows, Plaintexts: plaintexts.Hash}), append(files, combine.Output)
	}
	// The first sort uses up the early routing.
	root := expectResult[job.Done](f, job.SortOutputs{Task: f.newTask(), Plaintexts: files[1:]}).OutputRoot
	if repeated := expectResult[job.Done](f, job.SortOutputs{Task: f.newTask(), Plaintexts: files[1:]}).OutputRoot; repeated != root {
		t.Errorf("the second sort has root %s, expected %s", repeated, root)
	}
	expectedOutputs, expectedRoot := testnet.SortOutputs(payloads)
	f.mixer.Start(job.SetMix{Round: 1, Mix: mix, Files: files, OutputRoot: root})
	storage := parts.NewStorage(directory, nil)
	storage.SetLayout(f.layout)
	for _, entry := range cryptotest.Must(f.mixer.LinkFiles(1, archive.GetRoundDirectory(directory, 1))).Files {
		stored := cryptotest.Must(io.ReadAll(io.NewSectionReader(cryptotest.Must(storage.Open(1, entry.Name)), 0, entry.Size+1)))
		if contenthash.Sum(stored) != entry.Hash || entry.Name == protocol.OutputsFile && (root != expectedRoot || !bytes.Equal(stored, expectedOutputs)) {
			t.Errorf("%s is wrong", entry.Name)
		}
	}
}

// A source would substitute a victim's column A in the refetched bytes, and get its share.
func TestOpenGateDoesNotCoverRefetchedBytes(t *testing.T) {
	t.Parallel()
	f, rows := newPoolFixture(t, poolRowCount, unevenWorkers...), roundrecord.Slice{End: 2000}
	content, _ := getLargeList()
	list := f.putGatedList(content, content)
	expectResult[job.Done](f, f.newShareJob(list, rows))

	f.endLayout()
	f.startLayout(unevenWorkers...)
	substituted := slices.Clone(content)
	tagPoint(substituted)
	expectNoShare := func() job.Failed {
		f.storeFile(list.GetFile(), substituted)
		expectResult[job.Failed](f, job.CreateCheckShare{Task: f.newTask(), Plaintexts: job.Plaintexts{List: list, Slice: rows}})
		spec := f.newShareJob(list, rows)
		failed := expectResult[job.Failed](f, spec)
		if count := f.countWrittenBytes(spec.Output); count > 0 {
			t.Errorf("%d bytes of a share were written", count)
		}
		return failed
	}
	damagedFiles := expectNoShare().DamagedFiles
	if !slices.Contains(damagedFiles, list.GetFile()) {
		t.Fatalf("the damaged files %v lack the list", damagedFiles)
	}
	for _, file := range damagedFiles {
		f.mixer.Start(job.DropFile{Round: 1, File: file})
	}
	expectNoShare()
	list = f.putGatedList(substituted, content)
	expectNoShare()
}

// A peer that supplies A = rG knows the share r·X_j, and so the key stream that has encrypted it.
func TestRepeatedEncryptedShareHasAnotherKeyStream(t *testing.T) {
	t.Parallel()
	f, rows := newPoolFixture(t, poolRowCount, unevenWorkers...), roundrecord.Slice{End: 3000}
	content := make([]byte, poolRowCount*elgamal.RowSize) // The elements of its share are zero bytes.
	spec := job.EncryptShare{Last: f.openGate(content).GetStage(), List: f.putFile(job.ListFile, 3, content), Slice: rows,
		Output: f.newFile(job.EncryptedShareFile, self).SelectSlice(0, rows)}
	isSeen := map[string]bool{}
	for range 2 {
		spec.Task = f.newTask()
		expectResult[job.Done](f, spec)
		for block := range slices.Chunk(f.getWritten(spec.Output), 16) {
			if isSeen[string(block)] {
				t.Fatal("a block of the key stream recurs")
			}
			isSeen[string(block)] = true
		}
		f.mixer.Start(job.DropFile{Round: 1, File: spec.Output})
	}
	if expected := 2 * int(decrypt.GetShareSize(rows.End)) / 16; len(isSeen) != expected {
		t.Errorf("%d blocks, expected %d", len(isSeen), expected)
	}
}

func TestSecretsAndOwnProofEndWithTheirLayout(t *testing.T) {
	t.Parallel()
	f := newPoolFixture(t, poolRowCount, unevenWorkers...)
	chain := f.proveOwnChain()
	// An empty proof passes only if it is skipped.
	chain.proof = make([]byte, len(chain.proof))
	expectResult[job.Done](f, f.listVerifyJobs(chain)...)
	f.replaceLayout()
	expectResult[job.Rejected](f, f.listVerifyJobs(chain)...)
	prove := f.newProveJob([]roundrecord.Stage{chain.stage})
	prove.Position = 1
	if expectResult[job.Failed](f, prove); f.countWrittenBytes(prove.Proof) > 0 {
		t.Error("a proof was written without the shuffle's workers")
	}
}

func TestMissingPartialResultBlamesNobody(t *testing.T) {
	t.Parallel()
	chain := newPoolFixture(t, poolRowCount, pool.Endpoint{Weight: 1}).proveOwnChain()
	for _, lostMethod := range []string{"mixer.hash", "mixer.verify-stage", "pool.deliver", "mixer.finish-verifier"} {
		f := newPoolFixture(t, poolRowCount, unevenWorkers...)
		f.interceptCall = func(worker int, method string) error {
			if worker == 1 && method == lostMethod {
				return errors.New("the worker is unreachable")
			}
			return nil
		}
		expectResult[job.Failed](f, f.listVerifyJobs(chain)...)
	}
}

// Which range stops would show a predecessor where its corrupt row has gone.
func TestCorruptRowStopsEveryRangeAtTheSameColumn(t *testing.T) {
	t.Parallel()
	content, _ := getLargeList()
	for _, row := range []int{0, poolRowCount - 1} {
		f, input := newPoolFixture(t, poolRowCount, unevenWorkers...), slices.Clone(content)
		cryptotest.SetHighBit(prooftest.GetPoint(input, row, 2))
		spec := f.newShuffleJob(input)
		rejected := expectResult[job.Rejected](f, spec)
		if count := f.countWrittenBytes(spec.Output); rejected.Operator != 1 || count > 2*poolRowCount*elgamal.PointSize {
			t.Errorf("operator %d was rejected after %d output bytes, expected operator 1 after at most two columns", rejected.Operator, count)
		}
	}
}

// The cascade would count the file as held, and its next job would wait for the bytes for ever.
func TestHashOfALostFileIsNotReported(t *testing.T) {
	f := newPoolFixture(t, rowCount, unevenWorkers...)
	isHashed, resume := make(chan struct{}), make(chan struct{})
	f.delayResponse = func(method string) {
		if method == "mixer.hash" {
			close(isHashed)
			<-resume
		}
	}
	f.mixer.Start(job.Fetch{Task: f.newTask(), File: f.putFile(job.ListFile, 1, encryptList()), Source: 1})
	<-isHashed
	f.endLayout()
	f.startLayout(unevenWorkers...)
	expectResult[job.Done](f, job.CheckFiles{Task: f.newTask()})
	close(resume)
	expectResult[job.Failed](f)
}
