package client_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// lineLog collects the lines of a logger or of OnRetry.
type lineLog struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (l *lineLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.Write(line)
}

func (l *lineLog) addError(err error) { l.Write([]byte(err.Error() + "\n")) }

func (l *lineLog) takeText() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer l.text.Reset()
	return l.text.String()
}

func writeWorkerSecret(t *testing.T, digit string) string {
	path := filepath.Join(t.TempDir(), "workers.secret")
	if err := os.WriteFile(path, []byte(strings.Repeat(digit, 64)+"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func startVerifyWorker(t *testing.T, secretPath string, log *lineLog) (address string, stopWorker func()) {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stopWorker := context.WithCancel(t.Context())
	go requireValue(transcript.NewPool(secretPath)).ServeWorker(ctx, listener, slog.New(slog.NewTextHandler(log, nil)))
	return listener.Addr().String(), stopWorker
}

func TestPoolVerifiesARoundAndOutlivesItsWorkers(t *testing.T) {
	cluster, secretPath := apitest.Start(t, 3), writeWorkerSecret(t, "a")
	for range 6 {
		cluster.AddSubmissions(cluster.GenerateSubmissions(1, partition.MinRangeRowCount/3+1))
	}
	round := cluster.PublishRound()
	var workerLog, retries lineLog
	first, stopFirst := startVerifyWorker(t, secretPath, &workerLog)
	second, stopSecond := startVerifyWorker(t, secretPath, &workerLog)
	pool := requireValue(transcript.NewPool(secretPath, first, second))
	c := newClient(t, cluster, client.Options{VerifierPool: pool, OnRetry: retries.addError})
	expectOutputs := func(rangeCount int, expectedRetry string) {
		t.Helper()
		var payloads []byte
		for _, output := range requireValue(c.GetVerifiedOutputs(t.Context(), round.Header.Header)) {
			payloads = append(payloads, output.Payload...)
		}
		if !bytes.Equal(payloads, round.Files[protocol.OutputsFile]) {
			t.Error("the outputs differ from the transcript")
		}
		if text := workerLog.takeText(); strings.Count(text, "checked a range") != rangeCount {
			t.Errorf("the workers logged %q, expected %d checked ranges", text, rangeCount)
		}
		if text := retries.takeText(); !strings.Contains(text, expectedRetry) || (expectedRetry == "" && text != "") {
			t.Errorf("OnRetry received %q, expected %q", text, expectedRetry)
		}
	}
	expectOutputs(2, "")

	stopDuringDownload := func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.HasSuffix(request.URL.Path, roundrecord.ListFile) {
			stopSecond()
		}
		honest.ServeHTTP(writer, request)
	}
	cluster.SetFaults(apitest.Faults{Intercept: stopDuringDownload})
	expectOutputs(1, "without the worker "+second)

	stopFirst()
	expectOutputs(0, "without workers")
}

func TestPoolChangesNoVerdict(t *testing.T) {
	cluster, secretPath := apitest.Start(t, 3), writeWorkerSecret(t, "b")
	round := publishSubmissions(cluster, 1, 40)
	var workerLog, retries lineLog
	address, _ := startVerifyWorker(t, secretPath, &workerLog)
	options := client.ExportOptions{Pool: requireValue(transcript.NewPool(secretPath, address))}
	fetcher := newClient(t, cluster, client.Options{OnRetry: retries.addError}).Transcripts()
	var served atomic.Pointer[fs.FS]
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.FileServerFS(*served.Load()).ServeHTTP(writer, request)
	}))
	defer server.Close()

	served.Store(new(fs.FS(round.Publish())))
	verified := requireValue(fetcher.VerifyLocation(t.Context(), server.URL, options))
	defer verified.Close()
	if _, err := verified.Open(roundrecord.ListFile); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error %v, expected that only the worker downloads %s", err, roundrecord.ListFile)
	}

	for name := range round.Files {
		if len(round.Files[name]) == 0 {
			continue
		}
		invalid := round.Clone()
		invalid.Files[name] = bytes.Clone(round.Files[name])
		invalid.Files[name][len(round.Files[name])-1] ^= 1
		served.Store(new(fs.FS(invalid.Publish())))
		_, expected := fetcher.VerifyLocation(t.Context(), server.URL, client.ExportOptions{})
		_, err := fetcher.VerifyLocation(t.Context(), server.URL, options)
		if _, isFailure := errors.AsType[*verify.Failure](err); !isFailure || err.Error() != expected.Error() {
			t.Errorf("false %s: error %v, expected %v", name, err, expected)
		}
	}

	served.Store(new(fs.FS(round.Publish())))
	retries.takeText()
	options.Pool = requireValue(transcript.NewPool(writeWorkerSecret(t, "c"), address))
	requireValue(fetcher.VerifyLocation(t.Context(), server.URL, options)).Close()
	if text := retries.takeText(); !strings.Contains(text, "another secret") {
		t.Errorf("OnRetry received %q, expected a report of the other secret", text)
	}
}

func TestPoolVerifiesARoundAfterARosterChange(t *testing.T) {
	runForEachRosterPlan(t, func(t *testing.T, cluster *apitest.Cluster, label uint64) {
		cluster.PublishThrough(label - 1)
		var workerLog, retries lineLog
		secretPath := writeWorkerSecret(t, "d")
		address, _ := startVerifyWorker(t, secretPath, &workerLog)
		pool := requireValue(transcript.NewPool(secretPath, address))
		c := newClient(t, cluster, client.Options{VerifierPool: pool, OnRetry: retries.addError})
		requireValue(c.Submit(t.Context(), generateSubmission(cluster, label)))
		requireValue(c.GetVerifiedOutputs(t.Context(), cluster.PublishRound().Header.Header))
		if text := workerLog.takeText(); !strings.Contains(text, "checked a range") {
			t.Errorf("the worker logged %q and OnRetry received %q, expected a checked range", text, retries.takeText())
		}
	})
}

func TestWorkerUsesTheCredentialsOfAMirrorAndLogsNone(t *testing.T) {
	const password, accessToken = "mirror-password", "mirror-token"
	cluster, secretPath := apitest.Start(t, 3), writeWorkerSecret(t, "e")
	files := http.FileServerFS(publishSubmissions(cluster, 1, 4).Publish())
	var dropsList atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, sent, _ := request.BasicAuth(); sent != password || request.FormValue("token") != accessToken {
			writer.WriteHeader(http.StatusUnauthorized)
		} else if dropsList.Load() && strings.HasSuffix(request.URL.Path, roundrecord.ListFile) {
			panic(http.ErrAbortHandler)
		} else {
			files.ServeHTTP(writer, request)
		}
	}))
	defer server.Close()
	var log lineLog
	address, _ := startVerifyWorker(t, secretPath, &log)
	options := client.ExportOptions{Pool: requireValue(transcript.NewPool(secretPath, address))}
	fetcher := newClient(t, cluster, client.Options{OnRetry: log.addError}).Transcripts()
	location := "http://user:" + password + "@" + server.Listener.Addr().String() + "?token=" + accessToken
	for _, expected := range []string{"checked a range", "the check of a range failed"} {
		if verified, err := fetcher.VerifyLocation(t.Context(), location, options); err == nil {
			verified.Close()
		}
		text := log.takeText()
		if !strings.Contains(text, expected) || strings.Contains(text, password) || strings.Contains(text, accessToken) {
			t.Errorf("the log is %q, expected %q and no credential", text, expected)
		}
		dropsList.Store(true)
	}
}
