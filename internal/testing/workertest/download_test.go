package workertest

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// byteCounter is an io.Writer that counts its bytes.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// meterCoordinatorAPI puts a relay between the workers of operator 1 and their coordinator_api,
// whose bytes the coordinator's LAN metrics do not include.
func meterCoordinatorAPI(c *clustertest.Cluster, counter *byteCounter) {
	address := startRelay(c, strings.TrimPrefix(c.FormatURL(1, ""), "http://"), relayPath{observer: counter}, relayPath{observer: counter})
	for _, worker := range c.ListWorkers(1) {
		editWorkerConfig(c, worker, func(config *operatordir.WorkerConfig) { config.CoordinatorAPI = "http://" + address })
	}
}

// response is an HTTP response without its Date.
type response struct {
	status int
	header http.Header
	body   []byte
	err    error // Of reading body.
}

func sendRequest(c *clustertest.Cluster, method, url string, header http.Header) response {
	c.T.Helper()
	request, err := http.NewRequestWithContext(c.NewContext(), method, url, nil)
	c.RequireSuccess(err)
	request.Header = header
	received, err := http.DefaultClient.Do(request)
	if err != nil {
		return response{err: err}
	}
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	received.Header.Del("Date")
	return response{received.StatusCode, received.Header, body, err}
}

func TestWorkersServeTranscriptsAndOutputs(t *testing.T) {
	if testing.Short() {
		t.Skip("runs operator processes")
	}
	var apiBytes byteCounter
	payloads := createPayloads(2*partition.MinRangeRowCount + 7)
	c := startCustomRound(t, [][]protocol.Payload{payloads}, func(c *clustertest.Cluster) {
		meterCoordinatorAPI(c, &apiBytes)
		startProcesses(c)
	}, 2, 0, 0)
	entries, err := c.ListEntries()
	c.RequireSuccess(err)
	workerURL := "http://" + entries[1][1]
	const outputsPath, transcriptPath = "/v1/rounds/1/outputs", "/v1/rounds/1/transcript"

	// This request starts at the cutoff, so it waits for the publication.
	var outputs response
	c.WaitUntil(func() error {
		outputs = sendRequest(c, http.MethodGet, workerURL+outputsPath+"?encoding=binary&wait=30s", nil)
		if outputs.status != http.StatusOK || len(outputs.body) != len(payloads)*protocol.PayloadSize {
			return fmt.Errorf("status %d with %d bytes and error %v", outputs.status, len(outputs.body), outputs.err)
		}
		return nil
	})
	if size := apiBytes.Load(); size > int64(len(payloads)) {
		t.Errorf("the outputs put %d bytes through the coordinator's API, expected under one a row", size)
	}

	// The coordinator has the IDs: 80 bytes for each row, and 40 for each of the previous round, which round 1 lacks.
	// It sends them for the first download only, whichever worker serves the next.
	for index, maxRowSize := range []float64{100, 5} {
		poolBytesBefore, apiBytesBefore, directory := countLANBytes(c, 1), apiBytes.Load(), t.TempDir()
		url := "http://" + entries[1][index]
		_, err = c.Client.Transcripts().ExportURL(c.NewContext(), url+transcriptPath, directory, client.ExportOptions{})
		c.RequireSuccess(err)
		poolRowSize := (countLANBytes(c, 1) - poolBytesBefore) / float64(len(payloads))
		apiRowSize := float64(apiBytes.Load()-apiBytesBefore) / float64(len(payloads))
		t.Logf("the coordinator moved %.1f bytes a row in the pool's calls, and %.1f through its API", poolRowSize, apiRowSize)
		if poolRowSize+apiRowSize >= maxRowSize {
			t.Errorf("expected under %.0f in all", maxRowSize)
		}
		_, err = verify.Transcript(c.NewContext(), c.Network, os.DirFS(directory))
		c.RequireSuccess(err)
	}

	submissionsPath := transcriptPath + "/" + protocol.SubmissionsFile
	for _, test := range []struct {
		method, path string
		header       http.Header
		status       int
	}{
		{http.MethodGet, outputsPath, nil, http.StatusOK},
		{http.MethodGet, outputsPath, http.Header{"Range": {"bytes=1001-3000000"}}, http.StatusPartialContent},
		{http.MethodGet, outputsPath, http.Header{"If-None-Match": outputs.header["Etag"]}, http.StatusNotModified},
		{http.MethodGet, outputsPath + "?encoding=other", nil, http.StatusBadRequest},
		{http.MethodPost, outputsPath, nil, http.StatusMethodNotAllowed},
		{http.MethodGet, "/v1/rounds/1/inputs", http.Header{"Range": {"bytes=41-400000"}}, http.StatusPartialContent},
		{http.MethodHead, submissionsPath, nil, http.StatusOK},
		{http.MethodGet, submissionsPath, http.Header{"Range": {"bytes=-5"}}, http.StatusPartialContent},
		{http.MethodGet, submissionsPath, http.Header{"Range": {"bytes=999999999-"}}, http.StatusRequestedRangeNotSatisfiable},
		{http.MethodGet, transcriptPath + "/" + protocol.ManifestFile + "?wait=1s", nil, http.StatusOK},
		{http.MethodGet, transcriptPath + "/absent.bin", nil, http.StatusNotFound},
		{http.MethodGet, "/v1/rounds/999/outputs?wait=50ms", nil, http.StatusNotFound},
	} {
		actual := sendRequest(c, test.method, workerURL+test.path, test.header)
		expected := sendRequest(c, test.method, c.FormatURL(1, "%s", test.path), test.header)
		if actual.status != test.status || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%v: the worker answers %d %v with %d bytes, and the coordinator %d %v with %d bytes", test,
				actual.status, actual.header, len(actual.body), expected.status, expected.header, len(expected.body))
		}
	}

	// All hashes are cached by now, so only the serving worker can find this damage.
	holderPath := filepath.Join(c.GetDirectory(c.ListWorkers(1)[0]), operatordir.DataName, parts.DirectoryName)
	paths, _ := filepath.Glob(filepath.Join(holderPath, "1", protocol.OutputsFile+".*"))
	content, err := os.ReadFile(paths[0])
	c.RequireSuccess(err)
	content[len(content)/2] ^= 1
	c.RequireSuccess(os.WriteFile(paths[0], content, 0o644))
	c.WaitUntil(func() error {
		actual := sendRequest(c, http.MethodGet, workerURL+outputsPath+"?encoding=binary", nil)
		if actual.status == http.StatusOK && !bytes.HasPrefix(outputs.body, actual.body) {
			t.Fatal("the worker has served damaged bytes")
		} else if !bytes.Equal(actual.body, outputs.body) {
			return fmt.Errorf("status %d with %d bytes, expected the repaired file", actual.status, len(actual.body))
		}
		return nil
	})
}
