// Package archivetest runs an archive with its replication service, for the tests of both.
package archivetest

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
	"strconv"
	"sync"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/internal/service/replication"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// GetRounds returns rounds 1 to 3 of one network. Round 2 is empty.
func GetRounds() []*testnet.Transcript { return GetLongChain()[:3:3] }

// GetLongChain returns GetRounds, followed by three empty rounds.
var GetLongChain = sync.OnceValue(func() []*testnet.Transcript {
	network := testnet.New(3)
	first := network.NewTranscript(testnet.RoundPlan{Batches: []testnet.Batch{network.NewBatch(1, network.GenerateSubmissions(1, 3))}})
	second := network.NewTranscript(testnet.RoundPlan{Previous: first})
	third := network.NewTranscript(testnet.RoundPlan{Previous: second, Batches: []testnet.Batch{network.NewBatch(1, network.GenerateSubmissions(3, 2))}})
	chain := []*testnet.Transcript{first, second, third}
	for range 3 {
		chain = append(chain, network.NewTranscript(testnet.RoundPlan{Previous: chain[len(chain)-1]}))
	}
	return chain
})

var inputFiles = []string{protocol.BatchesFile, protocol.InputsFile, protocol.PreviousInputsFile, protocol.SubmissionsFile}

// FreeEvidenceBytes is the free space that a Fixture reports for evidence.
const FreeEvidenceBytes = 16 << 20

// Config holds the configurations of a Fixture.
type Config struct {
	archive.Config
	Replication replication.Config
}

// Fixture is the archive of operator 1, on a real disk. It runs in a synctest bubble.
type Fixture struct {
	*archive.Archive
	*replication.Service
	Config  Config
	T       *testing.T
	results chan machine.Result
}

// NewConfig returns the configuration of operator 1's archive in directory, which gets its files from findRound.
func NewConfig(
	t *testing.T, directory string, network *testnet.Network, findRound func(round uint64) *testnet.Transcript,
	results chan<- machine.Result,
) archive.Config {
	return archive.Config{
		Directory: directory, Network: network.Network, Signer: network.GetKeys(1),
		Storage: parts.NewStorage(directory, func() ([]pool.WorkerID, error) { return nil, nil }),
		WriteInputFiles: func(round uint64, _ protocol.Hash, directory string) ([]protocol.ManifestEntry, error) {
			return writeFiles(findRound(round), directory, true)
		},
		LinkCascadeFiles: func(round uint64, directory string) (archive.CascadeFiles, error) {
			files, err := writeFiles(findRound(round), directory, false)
			return archive.CascadeFiles{Mix: findRound(round).Records.Mix, Files: files}, err
		},
		DescribeRound: func(*wire.Round) {},
		IsForked:      func() bool { return false },
		ReportRound:   func(*wire.Round) {},
		ReportResult:  func(string, error) {},
		Deliver:       func(result machine.Result) { results <- result },
		Logger:        slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
}

// NewFixture returns an empty archive that downloads from peers, in order.
func NewFixture(t *testing.T, peers ...http.Handler) *Fixture {
	network := GetRounds()[0].Network
	f := &Fixture{T: t, results: make(chan machine.Result, 1)}
	findRound := func(round uint64) *testnet.Transcript { return GetLongChain()[round-1] }
	f.Config.Config = NewConfig(t, t.TempDir(), network, findRound, f.results)
	f.Config.Replication = replication.Config{
		Network:   network.Network,
		ListPeers: func() []int { return testnet.ListOperators(len(peers)) },
		Client: ClientFunc(func(ctx context.Context, peer, connection int, path string) (*http.Response, error) {
			return RequestPath(ctx, peers[peer-1], path), ctx.Err()
		}),
		IsBusy:               func() bool { return false },
		HasDiskFailed:        func() bool { return false },
		GetFreeBytes:         func() (uint64, error) { return 1 << 30, nil },
		GetFreeEvidenceBytes: func() (uint64, error) { return FreeEvidenceBytes, nil },
		GetQueueDelay:        func() time.Duration { return 0 },
		Logger:               f.Config.Logger,
	}
	f.startServices()
	t.Cleanup(f.Close)
	return f
}

// NewCompleteFixture returns an archive that has mixed and published all rounds.
func NewCompleteFixture(t *testing.T, peers ...http.Handler) *Fixture {
	f := NewFixture(t, peers...)
	for _, round := range GetRounds() {
		f.RequireError(f.RunWriteJob(round), nil)
		f.RequireError(f.RunPublishJob(round), nil)
	}
	return f
}

// ClientFunc implements bulk.Client.
type ClientFunc func(ctx context.Context, peer, connection int, path string) (*http.Response, error)

func (f ClientFunc) Get(ctx context.Context, peer, connection int, path string) (*http.Response, error) {
	return f(ctx, peer, connection, path)
}

// RequestPath returns peer's response once its first byte is written.
func RequestPath(ctx context.Context, peer http.Handler, path string) *http.Response {
	body, writer := io.Pipe()
	mux, stream := http.NewServeMux(), &responseStream{httptest.NewRecorder(), writer, make(chan int, 1)}
	mux.Handle(replication.PeerPattern, peer)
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

func writeFiles(
	round *testnet.Transcript, directory string, areInputs bool,
) (entries []protocol.ManifestEntry, err error) {
	for name, content := range round.Files {
		if err == nil && slices.Contains(inputFiles, name) == areInputs {
			entries = append(entries, roundrecord.NewManifestEntry(name, content))
			err = os.WriteFile(filepath.Join(directory, name), content, 0o644)
		}
	}
	return entries, err
}

func (f *Fixture) startServices() {
	f.Archive = cryptotest.Must(archive.Open(f.Config.Config))
	f.Config.Replication.Archive = f.Archive
	f.Service = replication.Start(f.Config.Replication)
}

// Close stops the archive and its replication.
func (f *Fixture) Close() {
	f.Service.Close()
	f.Archive.Close()
}

// ReopenArchive restarts the services with an edited configuration.
func (f *Fixture) ReopenArchive(edit func(*Config)) {
	f.Close()
	f.Config.PublishedRound = f.GetLatestRound()
	edit(&f.Config)
	f.startServices()
}

// KeepOnlyLatestRound is an edit for ReopenArchive that prunes all other rounds, whoever has a copy.
func KeepOnlyLatestRound(config *Config) {
	config.Retention, config.ShouldPruneLastCopy = config.Network.RoundDuration, true
}

// GetRoundDirectory returns the directory of round.
func (f *Fixture) GetRoundDirectory(round uint64) string {
	return filepath.Join(f.Config.Directory, archive.RoundsName, strconv.FormatUint(round, 10))
}

// GetFilePath returns the path of a file of round.
func (f *Fixture) GetFilePath(round uint64, name string) string {
	return filepath.Join(f.GetRoundDirectory(round), name)
}

// NewWriteJob returns the job that writes the transcript of round. previous is zero for round 1.
func NewWriteJob(round *testnet.Transcript, previous protocol.SignedHeader) publish.WriteTranscript {
	header := round.Header.Header
	inputs := publish.Inputs{
		Decision: round.Records.Decision, PreviousDecision: round.Records.PreviousDecision,
		Root: header.InputRoot, Count: header.InputCount,
	}
	draft := publish.Draft{Round: header.Round, Inputs: inputs, Previous: previous}
	return publish.WriteTranscript{Draft: draft, Header: header}
}

// RunWriteJob writes the transcript of round.
func (f *Fixture) RunWriteJob(round *testnet.Transcript) error {
	var previous protocol.SignedHeader
	if round.Header.Round > 1 {
		previous = GetLongChain()[round.Header.Round-2].Header
	}
	f.Start(NewWriteJob(round, previous))
	return (<-f.results).(publish.TranscriptWritten).Err
}

// RunPublishJob publishes rounds.
func (f *Fixture) RunPublishJob(rounds ...*testnet.Transcript) error {
	var job publish.PublishRounds
	for _, round := range rounds {
		job.Headers = append(job.Headers, round.Header)
	}
	f.Start(job)
	return (<-f.results).(publish.RoundsPublished).Err
}

// RequireError ends the test unless err matches expected.
func (f *Fixture) RequireError(err, expected error) {
	f.T.Helper()
	if !errors.Is(err, expected) {
		f.T.Fatalf("error %v, expected %v", err, expected)
	}
}

// RequireOpenError ends the test unless opening a transcript file gives expected.
func (f *Fixture) RequireOpenError(round uint64, name string, expected error) {
	f.T.Helper()
	_, err := f.OpenTranscriptFile(round, name)
	f.RequireError(err, expected)
}

// ReadFile returns the content of an opened file, and closes it.
func (f *Fixture) ReadFile(file *archive.File, err error) []byte {
	f.T.Helper()
	f.RequireError(err, nil)
	defer file.Close()
	return cryptotest.Must(io.ReadAll(file))
}

// VerifyAfterRepairs lets two virtual minutes pass, and verifies the served transcripts of rounds.
func (f *Fixture) VerifyAfterRepairs(rounds ...uint64) {
	f.T.Helper()
	time.Sleep(2*time.Minute + time.Second)
	for _, round := range rounds {
		text := f.ReadFile(f.OpenTranscriptFile(round, protocol.ManifestFile))
		served := fstest.MapFS{protocol.ManifestFile: {Data: text}}
		for _, entry := range cryptotest.Must(protocol.ParseManifest(f.Config.Network, text)).Files {
			served[entry.Name] = &fstest.MapFile{Data: f.ReadFile(f.OpenTranscriptFile(round, entry.Name))}
		}
		_, err := verify.Transcript(f.T.Context(), f.Config.Network, served)
		f.RequireError(err, nil)
	}
}

// FlipLastBit returns a copy of content that differs in one bit.
func FlipLastBit(content []byte) []byte {
	flipped := bytes.Clone(content)
	flipped[len(flipped)-1] ^= 1
	return flipped
}

// DamageFile changes the last bit of the file at path.
func (f *Fixture) DamageFile(path string) {
	f.RequireError(os.WriteFile(path, FlipLastBit(cryptotest.Must(os.ReadFile(path))), 0), nil)
}

// RunInBubble runs test in virtual time.
func RunInBubble(t *testing.T, test func(*testing.T)) {
	GetRounds() // The shared rounds must not belong to a bubble.
	synctest.Test(t, test)
}
