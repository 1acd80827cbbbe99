package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// getRounds returns rounds 1 to 3 of one network. Round 2 is empty.
var getRounds = sync.OnceValue(func() []*testnet.Transcript {
	network := testnet.New(3)
	first := network.NewTranscript(testnet.RoundPlan{Batches: []testnet.Batch{network.NewBatch(1, network.GenerateSubmissions(1, 3))}})
	second := network.NewTranscript(testnet.RoundPlan{Previous: first})
	third := network.NewTranscript(testnet.RoundPlan{Previous: second, Batches: []testnet.Batch{network.NewBatch(1, network.GenerateSubmissions(3, 2))}})
	return []*testnet.Transcript{first, second, third}
})

var inputFiles = []string{protocol.BatchesFile, protocol.InputsFile, protocol.PreviousInputsFile, protocol.SubmissionsFile}

// fixture is the archive of operator 1, on a real disk. It runs in a synctest bubble.
type fixture struct {
	*Archive
	t       *testing.T
	results chan machine.Result
}

// newFixture returns an empty archive that downloads from peers, in order.
func newFixture(t *testing.T, peers ...http.Handler) *fixture {
	network := getRounds()[0].Network
	f := &fixture{t: t, results: make(chan machine.Result, 1)}
	f.Archive = cryptotest.Must(Open(Config{
		Directory: t.TempDir(), Network: network.Network, Signer: network.GetKeys(1),
		WriteInputFiles: func(round uint64, _ protocol.Hash, directory string) ([]protocol.ManifestEntry, error) {
			return writeFiles(round, directory, true)
		},
		LinkCascadeFiles: func(round uint64, directory string) (mixer.Transcript, error) {
			files, err := writeFiles(round, directory, false)
			records := getRounds()[round-1].Records
			return mixer.Transcript{Mix: records.Mix, Files: files}, err
		},
		DescribeRound: func(uint64) ([]wire.Event, *wire.Usage) { return nil, nil },
		ReportRound:   func(*wire.Round) {},
		ReportResult:  func(string, error) {},
		ListPeers:     func() []int { return testnet.ListOperators(len(peers)) },
		Client: clientFunc(func(ctx context.Context, peer, connection int, path string) (*http.Response, error) {
			return requestPath(ctx, peers[peer-1], path), ctx.Err()
		}),
		IsBusy:       func() bool { return false },
		GetFreeBytes: func() (uint64, error) { return 1 << 30, nil },
		Deliver:      func(result machine.Result) { f.results <- result },
		Logger:       slog.New(slog.NewTextHandler(t.Output(), nil)),
	}))
	t.Cleanup(func() { f.Close() })
	return f
}

// newCompleteFixture returns an archive that has mixed and published all rounds.
func newCompleteFixture(t *testing.T, peers ...http.Handler) *fixture {
	f := newFixture(t, peers...)
	for _, round := range getRounds() {
		f.requireError(f.runWriteJob(round), nil)
		f.requireError(f.runPublishJob(round), nil)
	}
	return f
}

type clientFunc func(ctx context.Context, peer, connection int, path string) (*http.Response, error)

func (f clientFunc) Get(ctx context.Context, peer, connection int, path string) (*http.Response, error) {
	return f(ctx, peer, connection, path)
}

// requestPath returns peer's response once its first byte is written.
func requestPath(ctx context.Context, peer http.Handler, path string) *http.Response {
	body, writer := io.Pipe()
	mux, stream := http.NewServeMux(), &responseStream{httptest.NewRecorder(), writer, make(chan int, 1)}
	mux.Handle(PeerPattern, peer)
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		mux.ServeHTTP(stream, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
		stream.sendStatus()
		writer.Close()
	}()
	return &http.Response{StatusCode: <-stream.status, Body: body}
}

// responseStream is a ResponseRecorder whose body goes to a pipe.
type responseStream struct {
	*httptest.ResponseRecorder
	body   io.Writer
	status chan int
}

func (s *responseStream) sendStatus() {
	select {
	case s.status <- s.Code:
	default:
	}
}

func (s *responseStream) Write(data []byte) (int, error) {
	s.sendStatus()
	return s.body.Write(data)
}

func writeFiles(round uint64, directory string, areInputs bool) (entries []protocol.ManifestEntry, err error) {
	for name, content := range getRounds()[round-1].Files {
		if err == nil && slices.Contains(inputFiles, name) == areInputs {
			entries = append(entries, roundrecord.NewManifestEntry(name, content))
			err = os.WriteFile(filepath.Join(directory, name), content, fileMode)
		}
	}
	return entries, err
}

func (f *fixture) reopenArchive(edit func(*Config)) {
	f.Close()
	config := f.config
	config.PublishedRound = f.GetLatestRound()
	edit(&config)
	f.Archive = cryptotest.Must(Open(config))
}

func (f *fixture) runWriteJob(round *testnet.Transcript) error {
	header := round.Header.Header
	draft := publish.Draft{Round: header.Round, Inputs: publish.Inputs{Decision: round.Records.Decision, PreviousDecision: round.Records.PreviousDecision,
		Root: header.InputRoot, Count: header.InputCount}}
	if header.Round > 1 {
		draft.Previous = getRounds()[header.Round-2].Header
	}
	f.Start(publish.WriteTranscript{Draft: draft, Header: header})
	return (<-f.results).(publish.TranscriptWritten).Err
}

func (f *fixture) runPublishJob(rounds ...*testnet.Transcript) error {
	var job publish.PublishRounds
	for _, round := range rounds {
		job.Headers = append(job.Headers, round.Header)
	}
	f.Start(job)
	return (<-f.results).(publish.RoundsPublished).Err
}

func (f *fixture) requireError(err, expected error) {
	f.t.Helper()
	if !errors.Is(err, expected) {
		f.t.Fatalf("error %v, expected %v", err, expected)
	}
}

func (f *fixture) requireOpenError(round uint64, name string, expected error) {
	f.t.Helper()
	_, err := f.OpenTranscriptFile(round, name)
	f.requireError(err, expected)
}

func (f *fixture) readFile(file *File, err error) []byte {
	f.t.Helper()
	f.requireError(err, nil)
	defer file.Close()
	return cryptotest.Must(io.ReadAll(file))
}

// verifyAfterRepairs lets two virtual minutes pass, and verifies the served transcripts of rounds.
func (f *fixture) verifyAfterRepairs(rounds ...uint64) {
	f.t.Helper()
	time.Sleep(2*time.Minute + time.Second)
	for _, round := range rounds {
		text := f.readFile(f.OpenTranscriptFile(round, protocol.ManifestFile))
		served := fstest.MapFS{protocol.ManifestFile: {Data: text}}
		for _, entry := range cryptotest.Must(protocol.ParseManifest(f.config.Network, text)).Files {
			served[entry.Name] = &fstest.MapFile{Data: f.readFile(f.OpenTranscriptFile(round, entry.Name))}
		}
		_, err := verify.Transcript(f.t.Context(), f.config.Network, served)
		f.requireError(err, nil)
	}
}

func flipLastBit(content []byte) []byte {
	flipped := bytes.Clone(content)
	flipped[len(flipped)-1] ^= 1
	return flipped
}

func (f *fixture) damageFile(path string) {
	f.requireError(os.WriteFile(path, flipLastBit(cryptotest.Must(os.ReadFile(path))), 0), nil)
}
