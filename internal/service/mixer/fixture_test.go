package mixer_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/protocol"
)

// Two uniform permutations of rowCount rows are equal with probability 2^-79.
const rowCount, self = 24, 2

const resultTimeout = 3 * time.Minute

var (
	keys    = cryptotest.DealKeys(3)
	keyring = mixer.FixedKeyring{Keys: keys, Operator: self}
)

// fixture runs the jobs of round 1 on a real mixer, workers and stores, one at a time.
type fixture struct {
	*testing.T
	rowCount int
	mixer    *mixer.Mixer
	results  chan machine.Result
	lastID   uint64

	layout      *pool.Layout
	endLayout   func()
	workers     []*mixer.Worker
	stores      []*bulk.Store
	directories []string // Of stores.
	// interceptCall, if set, precedes each call to a worker, and can fail it.
	interceptCall func(worker int, method string) error
	// delayResponse, if set, follows each successful call to a worker.
	delayResponse func(method string)
	// source is the peer from which a Fetch downloads.
	source *httptest.Server

	mutex   sync.Mutex
	written map[job.File][]*bytes.Buffer // What peers can fetch of each job's outputs, by range.
}

// newFixture has the coordinator's own process as its worker.
func newFixture(t *testing.T) *fixture { return newPoolFixture(t, rowCount, pool.Endpoint{Weight: 1}) }

func newPoolFixture(t *testing.T, rowCount int, endpoints ...pool.Endpoint) *fixture {
	f := &fixture{T: t, rowCount: rowCount, results: make(chan machine.Result, 1), written: map[job.File][]*bytes.Buffer{}}
	f.mixer = mixer.New(mixer.Config{
		Keyring:       keyring,
		Deliver:       f.deliverResult,
		ReportFailure: func(error) {},
		ReportTraffic: func(int) {},
		Logger:        slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	f.startLayout(endpoints...)
	t.Cleanup(func() {
		f.endLayout()
		f.mixer.Close()
	})
	return f
}

// startLayout gives the mixer new workers. The calls of those with an address are encoded, as on a network.
func (f *fixture) startLayout(endpoints ...pool.Endpoint) {
	ctx, cancel := context.WithCancelCause(context.Background())
	layout, views := pool.NewLocalLayouts(ctx, endpoints...)
	f.layout, f.stores, f.directories = layout, nil, nil
	var workers []*mixer.Worker
	for index, view := range views {
		if endpoints[index].Address != "" {
			layout.Workers[index] = encodingMember{f, index, view.Mux}
		}
		f.directories = append(f.directories, f.TempDir())
		f.stores = append(f.stores, cryptotest.Must(bulk.NewStore(f.directories[index])))
		archived := parts.Store{DataPath: f.TempDir()}
		archived.Register(view.Mux)
		workers = append(workers, mixer.StartWorker(view, mixer.WorkerConfig{
			Parts: archived, Downloader: bulk.NewDownloader(sourceClient{fixture: f}, view),
			Quorums: keyring, Operator: self, Files: f.stores[index], Logger: f.mixer.Logger,
			WrapOutput: func(file job.File, stored io.Writer) io.Writer {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				if len(f.written[file]) != len(views) {
					f.written[file] = make([]*bytes.Buffer, len(views))
				}
				f.written[file][index] = new(bytes.Buffer)
				return io.MultiWriter(f.written[file][index], stored)
			},
		}))
	}
	f.workers = workers
	f.endLayout = func() {
		cancel(pool.ErrLayoutEnded)
		for _, worker := range workers {
			worker.Close()
		}
	}
	f.mixer.SetLayout(layout)
}

func (f *fixture) deliverResult(result machine.Result) {
	if _, isProgress := result.(job.Progress); !isProgress {
		select {
		case f.results <- result:
		case <-f.Context().Done():
		}
	}
}

// sourceClient sends every request to fixture.source, which is a single process.
type sourceClient struct {
	bulk.EndpointClient
	fixture *fixture
}

func (c sourceClient) SendToEndpoint(
	ctx context.Context, method string, _ int, _ string, _ int, path string, body io.Reader,
) (*http.Response, error) {
	source := c.fixture.source
	return source.Client().Do(cryptotest.Must(http.NewRequestWithContext(ctx, method, source.URL+path, body)))
}

// encodingMember passes only encoded values, and the text of errors.
type encodingMember struct {
	fixture *fixture
	index   int
	mux     *pool.Mux
}

func (m encodingMember) Invoke(ctx context.Context, method string, request, response any) error {
	if intercept := m.fixture.interceptCall; intercept != nil {
		if err := intercept(m.index, method); err != nil {
			return err
		}
	}
	encoded := cryptotest.Must(cbor.Marshal(request))
	result, err := m.mux.ServeEncoded(ctx, method, func(target any) error { return cbor.Unmarshal(encoded, target) })
	if err != nil {
		return errors.New(err.Error())
	}
	if delay := m.fixture.delayResponse; delay != nil {
		delay(method)
	}
	return cbor.Unmarshal(cryptotest.Must(cbor.Marshal(result)), response)
}

func (f *fixture) newTask() job.Task {
	f.lastID++
	return job.Task{Round: 1, ID: f.lastID}
}

func (f *fixture) newFile(kind job.FileKind, operator int) job.File {
	f.lastID++
	return job.File{Kind: kind, RowCount: f.rowCount, Scope: protocol.Hash{byte(f.lastID)}, Operator: operator}
}

// putFile stores content as if operator had sent it.
func (f *fixture) putFile(kind job.FileKind, operator int, content []byte) job.File {
	return f.storeFile(f.newFile(kind, operator), content)
}

func (f *fixture) storeFile(file job.File, content []byte) job.File {
	for index, extents := range mixer.LocateFile(file, f.layout.GetNominalWeights().GetPartition(f.rowCount)) {
		stored := f.stores[index].Open(mixer.GetFileName(1, file), int64(len(content)), extents)
		for _, e := range extents {
			cryptotest.Must(stored.WriteAt(content[e.Start:e.End], e.Start))
		}
	}
	return file
}

// getWritten returns what jobs have written to file, up to the first missing byte.
func (f *fixture) getWritten(file job.File) (content []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	rangeExtents, readers := mixer.LocateFile(file, f.layout.GetNominalWeights().GetPartition(f.rowCount)), map[int][]byte{}
	for index, buffer := range f.written[file] {
		if buffer != nil {
			readers[index] = buffer.Bytes()
		}
	}
	for isGrowing := true; isGrowing; {
		isGrowing = false
		for index, extents := range rangeExtents {
			if len(extents) > 0 && extents[0].Start == int64(len(content)) {
				size := min(len(readers[index]), int(extents[0].GetSize()))
				content, readers[index] = append(content, readers[index][:size]...), readers[index][size:]
				rangeExtents[index], isGrowing = slices.Clone(extents[1:]), true
			}
		}
	}
	return content
}

// countWrittenBytes returns the bytes that all ranges have written to file.
func (f *fixture) countWrittenBytes(file job.File) (count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, buffer := range f.written[file] {
		if buffer != nil {
			count += buffer.Len()
		}
	}
	return count
}

// expectResult starts jobs, and requires the next result to be a Result.
func expectResult[Result any](f *fixture, jobs ...job.Job) Result {
	f.Helper()
	for _, spec := range jobs {
		f.mixer.Start(spec)
	}
	var received machine.Result
	select {
	case received = <-f.results:
	case <-time.After(resultTimeout):
		f.Fatalf("no result within %v", resultTimeout)
	}
	result, ok := received.(Result)
	if !ok {
		f.Fatalf("result %#v, expected a %T", received, result)
	}
	return result
}
