package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

func TestOutputsWithOnlySignaturesAreNotYielded(t *testing.T) {
	cluster := apitest.Start(t, 3)
	genuine := publishSubmissions(cluster, 1, 2)
	forged, inventedOutputs := genuine.Clone(), bytes.Repeat([]byte{7}, 2*protocol.PayloadSize)
	forged.SetOutputs(inventedOutputs)
	serveForgery := func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		switch request.URL.Path {
		case "/v1/amendments":
			json.NewEncoder(writer).Encode(wire.Amendments{Header: &forged.Header})
		case "/v1/rounds/1":
			json.NewEncoder(writer).Encode(wire.Round{SignedHeader: forged.Header})
		case "/v1/rounds/1/outputs":
			writer.Write(inventedOutputs)
		default:
			honest.ServeHTTP(writer, request)
		}
	}
	for expectedText, faults := range map[string]apitest.Faults{
		"no valid transcript": {Intercept: serveForgery, TranscriptError: fs.ErrNotExist},
		"failed in round 1":   {Intercept: serveForgery, Transcript: forged.Publish()},
		"fork":                {Intercept: serveForgery},
	} {
		cluster.SetFaults(faults)
		ctx, cancel := context.WithCancelCause(t.Context())
		cancel(newClient(t, cluster, client.Options{OnRetry: cancel}).FollowOutputs(ctx, newOutputID(cluster, 1, 0), func([]client.Output) error { return errStopFollowing }))
		if err := context.Cause(ctx); !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error %v, expected %q", err, expectedText)
		}
		if ids, err := collectOutputIDs(t, newClient(t, cluster, client.Options{SignaturesOnly: true}), newOutputID(cluster, 1, 0), 2); len(ids) != 2 {
			t.Errorf("%d outputs and error %v with SignaturesOnly, expected 2", len(ids), err)
		}
	}

	// One invalid transcript neither ends following nor hides a valid one.
	invalid := genuine.Clone()
	invalid.Files[protocol.OutputsFile] = inventedOutputs
	cluster.SetFaults(apitest.Faults{TranscriptError: fs.ErrNotExist})
	cluster.SetFaults(apitest.Faults{Transcript: invalid.Publish()}, 1)
	c := newClient(t, cluster, client.Options{OnRetry: func(error) { cluster.SetFaults(apitest.Faults{}, 3) }})
	if ids, err := collectOutputIDs(t, c, newOutputID(cluster, 1, 0), 2); len(ids) != 2 {
		t.Errorf("%d outputs and error %v, expected 2", len(ids), err)
	}
	cluster.SetFaults(apitest.Faults{Transcript: invalid.Publish()})
	_, err := collectOutputIDs(t, newClient(t, cluster, client.Options{}), newOutputID(cluster, 1, 0), 2)
	if _, isFailure := errors.AsType[*verify.Failure](err); !isFailure {
		t.Errorf("error %v, expected a failed check", err)
	}
}

func TestPrunedOutputsAreVerifiedFromAMirror(t *testing.T) {
	cluster, mirror, temporaryDirectory := apitest.Start(t, 3), t.TempDir(), t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	first, second := publishSubmissions(cluster, 1, 2), publishSubmissions(cluster, 2, 2)
	os.CopyFS(wire.FormatRoundLocation(mirror, 1), first.Publish())
	os.CopyFS(wire.FormatRoundLocation(mirror, 2), first.Publish())
	server := httptest.NewServer(http.FileServer(http.Dir(mirror)))
	defer server.Close()
	for _, location := range []string{mirror, server.URL} {
		c := newClient(t, cluster, client.Options{Mirror: location})
		cluster.SetFaults(apitest.Faults{TranscriptError: api.ErrPruned})
		if outputs := requireValue(c.GetVerifiedOutputs(t.Context(), first.Header.Header)); !bytes.Equal(slices.Concat(outputs[0].Payload, outputs[1].Payload), first.Files[protocol.OutputsFile]) {
			t.Error("the outputs differ from the transcript")
		}
		_, err := c.GetVerifiedOutputs(t.Context(), second.Header.Header)
		expectCode(t, err, wire.CodePruned)
		cluster.SetFaults(apitest.Faults{}, 2)
		requireValue(c.GetVerifiedOutputs(t.Context(), second.Header.Header))
	}
	if entries := requireValue(os.ReadDir(temporaryDirectory)); len(entries) > 0 {
		t.Errorf("TMPDIR holds %v", entries)
	}
}

func TestWithheldTranscriptDoesNotStallOutputs(t *testing.T) {
	cluster := apitest.Start(t, 3)
	transcript := publishSubmissions(cluster, 1, 2)
	withheld := transcript.Clone()
	withheld.Files[protocol.OutputsFile] = []byte("no other operator has this file")
	// Operator 1 is the only one with a transcript until the client has chosen it.
	cluster.SetFaults(apitest.Faults{TranscriptError: fs.ErrNotExist})
	cluster.SetFaults(apitest.Faults{Transcript: withheld.Publish(), Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.Contains(request.URL.Path, protocol.OutputsFile) {
			cluster.SetFaults(apitest.Faults{}, 2, 3)
			apitest.HoldRequest(writer, request, honest)
		}
		honest.ServeHTTP(writer, request)
	}}, 1)
	requireValue(newClient(t, cluster, client.Options{HedgeDelay: 10 * time.Millisecond}).GetVerifiedOutputs(t.Context(), transcript.Header.Header))
}

func TestTranscriptDownloadsWhileHeadersAreCompared(t *testing.T) {
	cluster := apitest.Start(t, 3)
	publishSubmissions(cluster, 1, 2)
	download, markStarted := context.WithTimeout(t.Context(), 15*time.Second)
	defer markStarted()
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.Contains(request.URL.Path, protocol.OutputsFile) {
			markStarted()
		} else if request.RequestURI == "/v1/rounds/1" {
			<-download.Done()
		}
		honest.ServeHTTP(writer, request)
	}})
	err := newClient(t, cluster, client.Options{}).FollowVerifiedRounds(t.Context(), 1, func(_ *client.Client, _ *wire.Round, getOutputs func() ([]client.Output, error)) error {
		for range 2 { // The second call downloads again.
			if outputs, err := getOutputs(); len(outputs) != 2 {
				t.Errorf("%d outputs and error %v, expected 2", len(outputs), err)
			}
		}
		return errStopFollowing
	})
	if !errors.Is(err, errStopFollowing) || download.Err() != context.Canceled {
		t.Errorf("following ended with %v, and the wait for the download with %v", err, download.Err())
	}
}
