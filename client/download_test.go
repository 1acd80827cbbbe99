package client_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

func TestTranscriptIsVerifiedFromPieces(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	published := publishSubmissions(cluster, 1, 1500) // Its four largest files have several pieces.
	checkTranscript := func(transcript *transcript.Transcript, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		defer transcript.Close()
		if !bytes.Equal(requireValue(fs.ReadFile(transcript, protocol.OutputsFile)), published.Files[protocol.OutputsFile]) {
			t.Error("the outputs differ from the published ones")
		}
	}
	passRequest := func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		honest.ServeHTTP(writer, request)
	}
	ignoreRange := func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		request.Header.Del("Range")
		honest.ServeHTTP(writer, request)
	}
	for name, test := range map[string]struct {
		servePiece      apitest.Interceptor
		needsWholeFiles bool
	}{
		"healthy":       {passRequest, false},
		"dead":          {apitest.DropConnection, false},
		"frozen":        {apitest.HoldRequest, false},
		"without range": {ignoreRange, false},
		"false pieces":  {apitest.RewriteBody("/v1/rounds/1/transcript/*", flipLastBit), true},
	} {
		var hasWholeFile, hasFaulted atomic.Bool
		cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			isSubmissions, byteRange := path.Base(request.URL.Path) == protocol.SubmissionsFile, request.Header.Get("Range")
			if isSubmissions && strings.HasPrefix(byteRange, "bytes=0-") && !hasFaulted.Swap(true) {
				test.servePiece(writer, request, honest)
				return
			}
			hasWholeFile.CompareAndSwap(false, isSubmissions && byteRange == "")
			honest.ServeHTTP(writer, request)
		}})
		options := client.ExportOptions{OnRejection: func(err error) { t.Errorf("%s: a valid transcript was rejected: %v", name, err) }}
		checkTranscript(client.New(cluster.Network.Network, client.Options{}).Transcripts().VerifyRound(t.Context(), published.Header.Header, options))
		if hasWholeFile.Load() != test.needsWholeFiles {
			t.Errorf("%s: whole files requested: %t, expected %t", name, hasWholeFile.Load(), test.needsWholeFiles)
		}
	}
	for _, intercept := range []apitest.Interceptor{passRequest, ignoreRange} {
		files := http.FileServerFS(published.Publish())
		mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { intercept(writer, request, files) }))
		defer mirror.Close()
		checkTranscript(newClient(t, cluster, client.Options{}).Transcripts().VerifyLocation(t.Context(), mirror.URL, client.ExportOptions{}))
	}
}

func TestVerificationStartsBeforeTheDownloadEnds(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	invalid := publishSubmissions(cluster, 1, 2).Clone()
	invalid.Records.Decision.Round++
	cluster.SetFaults(apitest.Faults{Transcript: invalid.Publish(), Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if path.Base(request.URL.Path) == protocol.OutputsFile {
			apitest.HoldRequest(writer, request, honest)
		}
		honest.ServeHTTP(writer, request)
	}})
	_, err := client.New(cluster.Network.Network, client.Options{}).Transcripts().VerifyRound(t.Context(), invalid.Header.Header, client.ExportOptions{})
	if failure, isFailure := errors.AsType[*verify.Failure](err); !isFailure || failure.Class != verify.ClassDecision {
		t.Errorf("error %v, expected the verdict on the decision while the outputs are withheld", err)
	}
}

func TestScratchFilesHaveNoNameAndTheirFailuresBlameNoOperator(t *testing.T) {
	cluster, directory := apitest.Start(t, 3), t.TempDir()
	header := publishSubmissions(cluster, 1, 2).Header.Header
	t.Setenv("TMPDIR", directory)
	c := newClient(t, cluster, client.Options{})
	transcript := requireValue(c.Transcripts().VerifyRound(t.Context(), header, client.ExportOptions{}))
	defer transcript.Close()
	if entries := requireValue(os.ReadDir(directory)); len(entries) > 0 {
		t.Errorf("a crash would leave %v in TMPDIR", entries)
	}

	t.Setenv("TMPDIR", filepath.Join(directory, "absent"))
	_, err := collectOutputIDs(t, c, newOutputID(cluster, 1, 0), 2)
	if expectError(t, err, syscall.ENOENT, "TMPDIR"); strings.Contains(err.Error(), "operator") || strings.Contains(err.Error(), "no valid transcript") {
		t.Errorf("error %q blames the operators", err)
	}
}

func TestOfferThatOnlyItsOperatorHoldsIsLeftAtOnce(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	rare := publishSubmissions(cluster, 1, 2).Clone()
	rare.Files[protocol.OutputsFile] = make([]byte, 1<<20)
	// The others answer only after the client has chosen the offer of operator 1.
	chosen, markChosen := context.WithCancel(t.Context())
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if path.Ext(request.URL.Path) == ".bin" {
			markChosen()
		}
		<-chosen.Done()
		honest.ServeHTTP(writer, request)
	}})
	cluster.SetFaults(apitest.Faults{Transcript: rare.Publish(), Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if path.Base(request.URL.Path) == protocol.OutputsFile {
			markChosen()
			apitest.HoldRequest(writer, request, honest)
		}
		honest.ServeHTTP(writer, request)
	}}, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 19*time.Second) // Below the timeout of a stalled request.
	defer cancel()
	requireValue(newClient(t, cluster, client.Options{HedgeDelay: time.Hour}).GetVerifiedOutputs(ctx, rare.Header.Header))
}

func TestFastestOperatorDoesNotChooseTheTranscript(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	invalid := publishSubmissions(cluster, 1, 2).Clone()
	invalid.Files[protocol.OutputsFile] = make([]byte, 2*protocol.PayloadSize)
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		time.Sleep(50 * time.Millisecond) // The distance of the honest operators.
		honest.ServeHTTP(writer, request)
	}})
	cluster.SetFaults(apitest.Faults{Transcript: invalid.Publish()}, 1)
	c, directory := newClient(t, cluster, client.Options{}), t.TempDir()
	options := client.ExportOptions{OnRejection: func(err error) { t.Errorf("one operator would stop an auditor: %v", err) }}
	requireValue(c.Transcripts().VerifyRound(t.Context(), invalid.Header.Header, options)).Close()
	requireValue(c.Export(t.Context(), 1, directory, options))
	requireValue(verify.Transcript(t.Context(), c.Network(), os.DirFS(directory)))
}

// The first operator to answer signs a manifest in which one file is false.
func TestFalseFileInTheFirstOfferChangesNoOutput(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	published := publishSubmissions(cluster, 1, 2)
	for name, content := range published.Files {
		if len(content) == 0 {
			continue
		}
		for _, falseContent := range [][]byte{{}, content[1:], flipLastBit(bytes.Clone(content))} {
			forged := published.Clone()
			forged.Files[name] = falseContent
			download, markStarted := context.WithCancel(t.Context())
			cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				<-download.Done()
				honest.ServeHTTP(writer, request)
			}})
			cluster.SetFaults(apitest.Faults{Transcript: forged.Publish(), Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.URL.Query().Get("wait") != "1s" { // The requests for an offer wait that long.
					markStarted()
				}
				honest.ServeHTTP(writer, request)
			}}, 1)
			outputs, err := client.New(cluster.Network.Network, client.Options{}).GetVerifiedOutputs(t.Context(), published.Header.Header)
			if markStarted(); err != nil || !bytes.Equal(slices.Concat(outputs[0].Payload, outputs[1].Payload), published.Files[protocol.OutputsFile]) {
				t.Errorf("%s with %d of %d bytes: error %v, expected the published outputs", name, len(falseContent), len(content), err)
			}
		}
	}
}
