package inputset

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/internal/service/inputrows"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

const columnCount, pointSize = elgamal.ColumnCount, elgamal.PointSize

// fixture is an intake machine with a real store.
type fixture struct {
	t       testing.TB
	network *testnet.Network
	records *store.Store
	env     *machine.Env
	intake  *intake.Machine
	results chan machine.Result
	// jobs are those that the machine has started and no service has received.
	jobs []machine.Job
	// layout and workers are those of the latest startWorkers.
	layout    *pool.Layout
	workers   []*inputrows.Worker
	endLayout func()
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFixture(t testing.TB, options ...func(*protocol.NetworkProposal)) *fixture {
	return newFixtureWithMarker(t, protocol.OnTimeMarker, options...)
}

func newFixtureWithMarker(t testing.TB, lastMarker protocol.Marker, options ...func(*protocol.NetworkProposal)) *fixture {
	setSizes := func(proposal *protocol.NetworkProposal) { proposal.MinRoundSize, proposal.MaxRoundSize = 3, 2_000_000 }
	network := testnet.NewWithMarker(lastMarker, 3, slices.Insert(options, 0, setSizes)...)
	records, err := store.Open(t.TempDir(), store.Options{})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, records.Close()) })
	env := &machine.Env{
		Self: 1, Network: network.Network, Keys: network.GetKeys(1),
		Configuration: protocol.NewConfiguration(network.Network), ConfiguredLabel: 10,
	}
	return &fixture{t: t, network: network, records: records, env: env, intake: intake.New(env), results: make(chan machine.Result, 1)}
}

func (f *fixture) storeBatches(batches ...testnet.Batch) (tips []roundrecord.Tip) {
	for _, batch := range batches {
		f.intake.HandleResult(intake.BatchVerified{
			Sender: 2, Batch: batch.SignedBatchHeader, IDs: roundrecord.EncodeIDs(batch.IDs), BodyRecord: machine.Encode(roundrecord.JoinSubmissions(batch.Submissions)),
		})
		tips = append(tips, roundrecord.NewTip(batch.Header))
	}
	effects := f.env.TakeEffects()
	requireNoError(f.t, f.records.Apply(effects.Writes))
	f.jobs = append(f.jobs, effects.Jobs...)
	return tips
}

func (f *fixture) startService(readInputIDs func(uint64) ([]protocol.SubmissionID, error)) *Service {
	service := New(Config{
		Records: f.records, Bodies: cryptotest.Must(batchstore.NewLocator(f.records)), ReadInputIDs: readInputIDs, ExportSubmissions: f.exportSubmissions,
		Deliver: func(result machine.Result) { f.results <- result },
	})
	f.t.Cleanup(service.Close)
	f.startWorkers(service, 1)
	return service
}

// startWorkers replaces the layout of service.
func (f *fixture) startWorkers(service *Service, weights ...int) {
	if f.endLayout != nil {
		f.endLayout()
	}
	var endpoints []pool.Endpoint
	for _, weight := range weights {
		endpoints = append(endpoints, pool.Endpoint{Weight: weight})
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	coordinator, layouts := pool.NewLocalLayouts(ctx, endpoints...)
	f.layout, f.workers, f.endLayout = coordinator, nil, cancel
	for _, layout := range layouts {
		worker := inputrows.StartWorker(layout)
		f.t.Cleanup(worker.Close)
		f.workers = append(f.workers, worker)
	}
	service.SetLayout(coordinator)
}

// joinRanges returns the file of columnCount columns whose ranges write writes.
func (f *fixture) joinRanges(id inputrows.ListID, rowCount, columnCount, elementSize int, write func(*inputrows.List, context.Context, io.Writer) error) []byte {
	content, ranges := make([]byte, rowCount*columnCount*elementSize), f.layout.GetNominalWeights().GetPartition(rowCount)
	for index := range ranges.CountRanges() {
		var part bytes.Buffer
		requireNoError(f.t, write(cryptotest.Must(f.workers[index].FindList(id)), f.t.Context(), &part))
		for _, e := range ranges.LocateColumns(index, columnCount, elementSize) {
			cryptotest.Must(io.ReadFull(&part, content[e.Start:e.End]))
		}
	}
	return content
}

func (f *fixture) exportSubmissions(_ context.Context, id inputrows.ListID, rowCount int, directory string) (protocol.ManifestEntry, error) {
	content := f.joinRanges(id, rowCount, 1, protocol.SubmissionSize, (*inputrows.List).WriteSubmissions)
	return roundrecord.NewManifestEntry(protocol.SubmissionsFile, content), os.WriteFile(filepath.Join(directory, protocol.SubmissionsFile), content, 0o600)
}

func (f *fixture) readColumns(service *Service, round uint64, root protocol.Hash, rowCount int) []byte {
	id, release, err := service.OpenList(f.t.Context(), round, root)
	requireNoError(f.t, err)
	defer release()
	return f.joinRanges(id, rowCount, columnCount, pointSize, (*inputrows.List).WriteColumns)
}

// checkRound builds the round of plan, and has the public verifier check a
// transcript with the files that service writes.
func (f *fixture) checkRound(service *Service, plan testnet.RoundPlan, expectedCount int) *testnet.Transcript {
	f.t.Helper()
	transcript := f.network.NewTranscript(plan)
	header, digest := transcript.Header, transcript.Records.Decision.Value.Digest()
	var previousRoot protocol.Hash
	if plan.Previous != nil {
		previousRoot = plan.Previous.Header.InputRoot
	}
	f.storeBatches(plan.Batches...)
	tips := transcript.Records.Decision.Value.CandidateTips(transcript.Records.PreviousDecision)
	// The first new batch misses the cache, as one from before a restart does.
	for _, job := range f.jobs[min(1, len(f.jobs)):] {
		service.Start(job)
	}
	f.jobs = nil
	service.Start(f.intake.NewBuildInputSet(header.Round, digest, previousRoot, tips))
	expected := intake.InputSetBuilt{Round: header.Round, Digest: digest, Root: header.InputRoot, Count: expectedCount, LastLabel: header.Round}
	if expectedCount > 0 {
		expected.LastLabel = transcript.GetInputs()[expectedCount-1].Label()
	}
	if result := <-f.results; result != expected {
		f.t.Fatalf("result %+v, expected %+v", result, expected)
	}

	f.checkColumns(service, header.Round, header.InputRoot, transcript.GetInputs())

	directory := f.t.TempDir()
	entries, err := service.WriteFiles(header.Round, digest, directory)
	if err != nil || len(entries) != 4 {
		f.t.Fatalf("WriteFiles: %v, %v", entries, err)
	}
	for _, entry := range entries {
		transcript.Files[entry.Name], err = os.ReadFile(filepath.Join(directory, entry.Name))
		if err != nil || entry != roundrecord.NewManifestEntry(entry.Name, transcript.Files[entry.Name]) {
			f.t.Fatalf("%s does not match its manifest entry: %v", entry.Name, err)
		}
	}
	_, err = verify.Transcript(f.t.Context(), f.network.Network, transcript.Publish())
	requireNoError(f.t, err)

	service.Forget(header.Round)
	return transcript
}

func (f *fixture) checkColumns(service *Service, round uint64, root protocol.Hash, inputs []*protocol.Submission) {
	f.t.Helper()
	var expected bytes.Buffer
	for j := range columnCount {
		for _, submission := range inputs {
			expected.Write(submission.Ciphertext()[j*pointSize:][:pointSize])
		}
	}
	if !bytes.Equal(f.readColumns(service, round, root, len(inputs)), expected.Bytes()) {
		f.t.Fatalf("round %d has wrong columns", round)
	}
}

// drawSubmissions returns random bytes with label 1. The service checks no proofs.
func drawSubmissions(random *rand.ChaCha8, count int) []*protocol.Submission {
	body := make([]byte, count*protocol.SubmissionSize)
	random.Read(body)
	submissions, _ := roundrecord.SplitSubmissions(body)
	for _, submission := range submissions {
		copy(submission[:], []byte{1, 8: 1})
	}
	return submissions
}

// The set spans several blocks and writes, with copies across their bounds, and is read by a scan.
func TestLargeUncachedSetIsInIDOrder(t *testing.T) {
	f := newFixture(t)
	submissions := drawSubmissions(rand.NewChaCha8([32]byte{}), 9192)
	batches := []testnet.Batch{f.network.NewBatch(2, submissions[:1])}
	for chunk := range slices.Chunk(slices.Repeat(submissions, 3), 20) {
		batches = append(batches, f.network.NewChildBatch(batches[len(batches)-1], chunk))
	}
	service := f.startService(nil)
	set, err := service.getOrBuildSet(f.intake.NewBuildInputSet(1, protocol.Hash{}, protocol.Hash{}, f.storeBatches(batches...)))
	requireNoError(t, err)
	directory := t.TempDir()
	_, err = service.WriteFiles(1, set.Digest, directory)
	content, readErr := os.ReadFile(filepath.Join(directory, protocol.SubmissionsFile))
	inputs, splitErr := roundrecord.SplitSubmissions(content)
	requireNoError(t, errors.Join(err, readErr, splitErr))
	expected := roundrecord.SelectInputSet(f.env.Configuration, 1, roundrecord.ComputeIDs(f.network.ID, submissions), nil)
	if !slices.Equal(roundrecord.ComputeIDs(f.network.ID, inputs), expected) {
		t.Errorf("the file's %d submissions are not the %d inputs", len(inputs), len(expected))
	}
	f.checkColumns(service, 1, set.Root, inputs)

	requireNoError(t, f.records.Apply([]machine.Write{{Key: "intake/body/", IsPrefixDelete: true}}))
	if _, _, err := service.OpenList(t.Context(), 1, set.Root); !strings.HasPrefix(fmt.Sprint(err), "the store has 0 of") {
		t.Errorf("a scan without bodies returned the error %v", err)
	}
}

func TestCopiesAndPreviousInputsAreExcluded(t *testing.T) {
	checkInputCounts(t, protocol.OnTimeMarker, 7, 3+4, 0, 0, 0)
	// The reserve is 3. In round 3, only the previous decision has it.
	checkInputCounts(t, protocol.MinSizeMarker, 7-3, 3+3+4-3, 3, 0, 0)
}

func checkInputCounts(t *testing.T, lastMarker protocol.Marker, expectedCounts ...int) {
	f := newFixtureWithMarker(t, lastMarker)
	service := f.startService(nil)
	first, second := f.network.GenerateSubmissions(1, 10), f.network.GenerateSubmissions(2, 4)
	early, overlapping := f.network.NewBatch(2, first[:5]), f.network.NewBatch(3, slices.Repeat(first[3:7], 2))
	late, small := f.network.NewChildBatch(early, first[6:]), f.network.NewBatch(2, f.network.GenerateSubmissions(3, 2))
	var previous *testnet.Transcript
	// The batch small is below min_round_size.
	for index, batches := range [][]testnet.Batch{{early, overlapping}, {early, overlapping, late, f.network.NewBatch(3, second)}, {small}, {small}, nil} {
		previous = f.checkRound(service, testnet.RoundPlan{Previous: previous, Batches: batches}, expectedCounts[index])
	}
	if _, _, err := service.OpenList(t.Context(), 3, roundrecord.EmptyRoot()); !errors.Is(err, ErrNotBuilt) || len(service.sets) != 1 {
		t.Errorf("after Forget: %v, with %d sets", err, len(service.sets))
	}
	if len(service.source.ids) != 0 {
		t.Errorf("after Forget, the cache has %d batches", len(service.source.ids))
	}
	service.distributor.Load().Flush(t.Context())
	if size := reflect.ValueOf(f.workers[0]).Elem().FieldByName("cache").Elem().FieldByName("bodySize").Int(); size != 0 {
		t.Errorf("after Forget, the worker has %d bytes of bodies", size)
	}
}

// Each worker gets only the submissions that their IDs predict. The store is needed only for what a new layout has not got.
func TestPoolArrangesItsCachedRows(t *testing.T) {
	for _, weights := range [][]int{{1}, {1, 1}, {3, 1, 2}, {1, 1, 1, 1, 1}} {
		f := newFixture(t)
		service := f.startService(nil)
		submissions := drawSubmissions(rand.NewChaCha8([32]byte{1}), 3*partition.MinRangeRowCount+5)
		batches := []testnet.Batch{f.network.NewBatch(2, submissions[:1])}
		for chunk := range slices.Chunk(slices.Concat(submissions, submissions[:700]), 300) {
			batches = append(batches, f.network.NewChildBatch(batches[len(batches)-1], chunk))
		}
		tips := f.storeBatches(batches...)
		// The first third precedes the layout, and the last two batches are missed.
		jobs := slices.DeleteFunc(f.jobs, func(job machine.Job) bool { _, isBatch := job.(intake.IndexBatch); return !isBatch })
		for index, job := range jobs[:len(jobs)-2] {
			if service.Start(job); index == len(jobs)/3 {
				f.startWorkers(service, weights...)
			}
		}
		set := cryptotest.Must(service.getOrBuildSet(f.intake.NewBuildInputSet(1, protocol.Hash{}, protocol.Hash{}, tips)))
		rowByID := map[protocol.SubmissionID]*protocol.Submission{}
		for _, submission := range submissions {
			rowByID[submission.ID(f.network.ID)] = submission
		}
		var inputs []*protocol.Submission
		for _, id := range set.ids {
			inputs = append(inputs, rowByID[id])
		}
		f.checkColumns(service, 1, set.Root, inputs)
		directory := t.TempDir()
		cryptotest.Must(service.WriteFiles(1, set.Digest, directory))
		if content := cryptotest.Must(os.ReadFile(filepath.Join(directory, protocol.SubmissionsFile))); !bytes.Equal(content, roundrecord.JoinSubmissions(inputs)) {
			t.Errorf("weights %v: the submissions file is wrong", weights)
		}
	}
}

func TestFloodOfCopiesTakesNoRows(t *testing.T) {
	f := newFixture(t, func(proposal *protocol.NetworkProposal) { proposal.MaxRoundSize = 10 })
	var previous *testnet.Transcript
	service := f.startService(func(uint64) ([]protocol.SubmissionID, error) {
		return roundrecord.DecodeIDs(previous.Files[protocol.InputsFile])
	})
	submissions := f.network.GenerateSubmissions(1, 20)
	var batches []testnet.Batch
	for index := range 2 * maxLookupCount {
		batches = append(batches, f.network.NewBatch(2, slices.Concat(submissions[:2], submissions[index%20:][:1], submissions[:1])))
		f.intake.FetchCertified([]roundrecord.Tip{roundrecord.NewTip(batches[index].Header)})
	}
	set, err := service.buildInputSet(f.intake.NewBuildInputSet(1, protocol.Hash{}, protocol.Hash{}, f.storeBatches(batches...)), &inputSet{})
	if requireNoError(t, err); len(slices.Concat(set.rows...)) != len(submissions) {
		t.Errorf("%d IDs were sorted, expected %d", len(slices.Concat(set.rows...)), len(submissions))
	}
	previous = f.checkRound(service, testnet.RoundPlan{Batches: batches}, 20)
	if len(service.sets) > 0 || len(service.source.ids) > 2 {
		t.Errorf("%d sets and %d batches stay in memory, expected only the first quota", len(service.sets), len(service.source.ids))
	}
	f.checkRound(service, testnet.RoundPlan{Previous: previous, Batches: append(batches, f.network.NewBatch(3, f.network.GenerateSubmissions(2, 3)))}, 3)
}

func TestSortOrdersIDsWithEqualPrefixes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table idTable
	var expected []protocol.SubmissionID
	for range 100 {
		ids := make([]protocol.SubmissionID, random.IntN(20))
		for i := range ids {
			ids[i] = protocol.SubmissionID{Label: 6 + random.Uint64N(2), Hash: protocol.Hash{0: byte(85 * random.IntN(4)), 7: byte(random.IntN(3)), 31: byte(random.IntN(9))}}
		}
		table, expected = append(table, roundrecord.EncodeIDs(ids)), append(expected, ids...)
	}
	slices.SortFunc(expected, protocol.SubmissionID.Compare)
	ids, locations, err := table.sortIDs(t.Context(), 7, newPreallocation())
	isLocated := func(location idLocation, id protocol.SubmissionID) bool { return table.getID(location) == id }
	if err != nil || !slices.Equal(ids, expected) || !slices.EqualFunc(locations, expected, isLocated) {
		t.Errorf("the IDs or their locations are out of order: %v", err)
	}
}

func TestMissingBodyIsAnError(t *testing.T) {
	f := newFixture(t)
	service, tips := f.startService(nil), f.storeBatches(f.network.NewBatch(2, f.network.GenerateSubmissions(1, 6)))
	set, err := service.getOrBuildSet(f.intake.NewBuildInputSet(1, protocol.Hash{}, protocol.Hash{}, tips))
	requireNoError(t, errors.Join(err, f.records.Apply([]machine.Write{{Key: "intake/body/", IsPrefixDelete: true}})))
	if _, _, err := service.OpenList(t.Context(), 1, set.Root); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("unexpected error %v", err)
	}
}

func TestPreviousInputsComeFromArchiveAfterRestart(t *testing.T) {
	f := newFixture(t)
	early := f.network.NewBatch(2, f.network.GenerateSubmissions(1, 7))
	late := f.network.NewChildBatch(early, f.network.GenerateSubmissions(1, 4))
	previous := f.network.NewTranscript(testnet.RoundPlan{Batches: []testnet.Batch{early}})
	attemptCount := 0
	service := f.startService(func(round uint64) ([]protocol.SubmissionID, error) {
		ids, err := roundrecord.DecodeIDs(previous.Files[protocol.InputsFile])
		switch attemptCount++; {
		case attemptCount == 1 || round != 1:
			return nil, fs.ErrNotExist
		case attemptCount == 2:
			return ids[1:], err // A truncated file would publish a submission twice.
		}
		return ids, err
	})
	f.checkRound(service, testnet.RoundPlan{Previous: previous, Batches: []testnet.Batch{early, late}}, 4)
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// The service checks no proofs, so the benchmark's submissions are random bytes.
func BenchmarkInputSet(b *testing.B) {
	for _, size := range []struct{ rowCount, batchSize int }{{60_000, 5}, {60_000, 500}, {600_000, 100}, {2_000_000, 100}} {
		b.Run(fmt.Sprintf("rows=%d/batch=%d", size.rowCount, size.batchSize), func(b *testing.B) {
			f := newFixture(b)
			service := f.startService(nil)
			random := rand.NewChaCha8([32]byte{})
			next := protocol.BatchHeader{Label: 1, Source: 2}
			for range size.rowCount / size.batchSize / 20 {
				batches := make([]testnet.Batch, 20)
				for i := range batches {
					batches[i] = f.network.CompleteBatch(next, drawSubmissions(random, size.batchSize))
					next.Sequence, next.Parent = next.Sequence+1, batches[i].Header.Hash()
				}
				f.storeBatches(batches...)
				for _, job := range f.jobs {
					service.Start(job)
				}
				f.jobs = nil
			}
			var set *inputSet
			runStage := func(name string, run func() error) {
				b.Run(name, func(b *testing.B) {
					b.ReportAllocs()
					start := getCPUTime()
					for b.Loop() {
						requireNoError(b, run())
					}
					b.ReportMetric(float64((getCPUTime()-start).Milliseconds())/float64(b.N), "cpu-ms/op")
				})
			}
			runStage("build", func() (err error) {
				service.sets = nil
				set, err = service.getOrBuildSet(f.intake.NewBuildInputSet(1, protocol.Hash{}, protocol.Hash{}, f.intake.GetTips(1)))
				return err
			})
			runStage("columns", func() error {
				id, release, err := service.OpenList(b.Context(), 1, set.Root)
				requireNoError(b, err)
				defer release()
				return cryptotest.Must(f.workers[0].FindList(id)).WriteColumns(b.Context(), io.Discard)
			})
			directory := b.TempDir()
			runStage("files", func() error { _, err := service.WriteFiles(1, set.Digest, directory); return err })
		})
	}
}
