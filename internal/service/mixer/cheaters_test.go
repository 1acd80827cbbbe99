package mixer_test

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/protocol"
)

// failCall fails one call of method to the second worker. The first call has number 1.
func (f *fixture) failCall(method string, number int64) {
	var count atomic.Int64
	f.interceptCall = func(worker int, called string) error {
		if worker != 1 || called != method {
			return nil
		} else if count.Add(1) == number {
			return errors.New("the worker is unreachable")
		}
		return nil
	}
}

// readStoredFile joins the ranges of a complete file.
func (f *fixture) readStoredFile(file job.File, size int) []byte {
	content := make([]byte, size)
	for index, extents := range mixer.LocateFile(file, f.layout.GetNominalWeights().GetPartition(f.rowCount)) {
		reader := f.stores[index].Open(mixer.GetFileName(1, file), int64(size), extents).NewReader(f.Context())
		for _, e := range extents {
			cryptotest.Must(reader.ReadAt(content[e.Start:e.End], e.Start))
		}
	}
	return content
}

// A process has three buffers for all public sums. Each of four combiners sends all but the first row of its
// plaintexts. This test is not parallel, because a failure would stop the sums of the others.
func TestWithheldPlaintextsDelayNoOtherSum(t *testing.T) {
	content, _ := getLargeList()
	for _, endpoints := range [][]pool.Endpoint{{{Weight: 1}}, unevenWorkers} {
		f := newPoolFixture(t, poolRowCount, endpoints...)
		list, rows := f.putGatedList(content, content), roundrecord.Slice{End: 2400}
		identities := make([]byte, rows.End*decrypt.PlaintextRowSize)
		for combiner := 1; combiner <= 4; combiner++ {
			file := f.newFile(job.PlaintextFile, combiner).SelectSlice(0, rows)
			for index, extents := range mixer.LocateFile(file, f.layout.GetNominalWeights().GetPartition(poolRowCount)) {
				stored := f.stores[index].Open(mixer.GetFileName(1, file), int64(len(identities)), extents)
				start := extents[0].Start + decrypt.PlaintextRowSize
				cryptotest.Must(stored.WriteAt(identities[start:extents[0].End], start))
			}
			claimed := job.Plaintexts{List: list, Slice: rows, File: file}
			f.mixer.Start(job.CheckSlice{Task: f.newTask(), Plaintexts: claimed})
		}
		// Each of these takes longer than the checks need to reach the missing row.
		for range 10 {
			plaintexts := job.Plaintexts{List: list, Slice: rows}
			expectResult[job.Done](f, job.CreateCheckShare{Task: f.newTask(), Plaintexts: plaintexts})
		}
	}
}

// alternatingReader takes each read from the next of its contents.
type alternatingReader struct {
	contents  [][]byte
	readCount atomic.Int64
}

func (r *alternatingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return copy(buffer, r.contents[int(r.readCount.Add(1))%len(r.contents)][offset:]), nil
}

// The source changes its bytes with each read, and a worker fails the first download. One segment
// of the slice crosses the boundary of the ranges.
func TestShareIsComputedFromTheBytesThatWereHashed(t *testing.T) {
	t.Parallel()
	f, rows := newPoolFixture(t, poolRowCount, unevenWorkers...), roundrecord.Slice{End: 6000}
	content, _ := getLargeList()
	lists, uploader := &alternatingReader{contents: [][]byte{content, make([]byte, len(content))}}, new(bulk.Uploader)
	f.source = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		uploader.ServeContent(response, request, lists, int64(len(content)))
	}))
	defer f.source.Close()
	f.failCall("mixer.fetch", 1)
	file := f.newFile(job.ListFile, 3)
	expectResult[job.Failed](f, job.Fetch{Task: f.newTask(), File: file, Source: 3})
	hash := expectResult[job.Done](f, job.Fetch{Task: f.newTask(), File: file, Source: 3}).Hashes[0]

	stored := f.readStoredFile(file, len(content))
	if hash != contenthash.Sum(stored) {
		t.Fatalf("the hash %s is not that of the stored bytes", hash)
	}
	for _, served := range lists.contents {
		refused := f.newShareJob(job.NewGatedList(f.openGate(served), file), rows)
		if expectResult[job.Failed](f, refused); f.countWrittenBytes(refused.Output) > 0 {
			t.Error("a share was written under the gate of other bytes")
		}
	}
	spec := f.newShareJob(job.NewGatedList(f.openGate(stored), file), rows)
	expectResult[job.Done](f, spec)
	share := decrypt.Share{Operator: self, Data: bytes.NewReader(f.getWritten(spec.Output))}
	slice := spec.List.GetStage().GetSlice(protocol.Hash{}, rows)
	if err := keys.Committee.VerifySliceShare(t.Context(), slice, cryptotest.OpenColumns(stored), share); err != nil {
		t.Error(err)
	}
}

// The output for a list of identities is the pads. An aborted shuffle has served columns too.
func TestShuffleAfterAFailedWorkerReusesNoPad(t *testing.T) {
	t.Parallel()
	f, identities := newPoolFixture(t, poolRowCount, unevenWorkers...), make([]byte, poolRowCount*elgamal.RowSize)
	f.failCall("pool.deliver", 11) // The seed, column A and its two hashes take seven, and each other column two.
	aborted := f.newShuffleJob(identities)
	expectResult[job.Failed](f, aborted)
	pads := f.getWritten(aborted.Output)
	if len(pads) < poolRowCount*elgamal.PointSize {
		t.Fatalf("the aborted shuffle has written %d bytes, expected a column or more", len(pads))
	}
	expectResult[job.Failed](f, f.newProveJob(f.linkStages(nil, identities, nil)))
	pads = append(pads, f.shuffleList(identities)...)
	f.replaceLayout()
	pads = append(pads, f.shuffleList(identities)...)
	sorted := slices.SortedFunc(slices.Chunk(pads, elgamal.PointSize), bytes.Compare)
	if total, distinct := len(sorted), len(slices.CompactFunc(sorted, bytes.Equal)); distinct != total {
		t.Errorf("%d of %d pads are distinct", distinct, total)
	}
}
