package verify_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/testing/sample"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// compareLocationVerdicts expects the client to give the verifier's verdict on files, from a directory and from a URL.
func compareLocationVerdicts(t *testing.T, network *protocol.Network, files fstest.MapFS) {
	directory := filepath.Join(t.TempDir(), "transcript")
	if err := os.CopyFS(directory, files); err != nil {
		t.Error(err)
	}
	server := httptest.NewServer(http.FileServerFS(files))
	defer server.Close()
	formatVerdict := func(err error) string {
		failure, isFailure := errors.AsType[*verify.Failure](err)
		if err != nil && !isFailure {
			return err.Error()
		}
		if isFailure && strings.Contains(err.Error(), "the manifest lists 1099511") {
			failure.Stage = verify.StageInputs // The client refuses this manifest without copying its file of 1 TiB.
		}
		text, _ := json.Marshal(failure)
		return string(text)
	}
	_, expected := verify.Transcript(t.Context(), network, files)
	for _, location := range []string{directory, server.URL} {
		transcript, err := client.New(network, client.Options{}).Transcripts().VerifyLocation(t.Context(), location, client.ExportOptions{})
		if err == nil {
			transcript.Close()
		}
		if formatVerdict(err) != formatVerdict(expected) {
			t.Errorf("%s: %v, expected %v", location, err, expected)
		}
	}
}

func TestVectorsHaveTheSameVerdictAtEveryLocation(t *testing.T) {
	sample.SkipUnlessSelected(t)
	t.Parallel()
	vectorfile.RunStoredCases(t, "transcripts.json", func(file *transcriptVectors, input transcriptInput) (transcriptResult, error) {
		compareLocationVerdicts(t, file.Network, buildCaseDirectory(file, input))
		return evaluateTranscript(file, input)
	})
}

func TestAppendedByteIsNoticedInAFileOfSeveralPieces(t *testing.T) {
	t.Parallel()
	network := testnet.New(3)
	files := mixPayloads(network, testnet.GeneratePayloads(1500)).Publish()
	files[protocol.SubmissionsFile].Data = append(files[protocol.SubmissionsFile].Data, 0)
	compareLocationVerdicts(t, network.Network, files)
}
