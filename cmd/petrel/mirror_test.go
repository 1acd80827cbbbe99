package main

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/tool/audit"
	"petrel.example/petrel/internal/tool/monitor"
	"petrel.example/petrel/protocol"
)

// pruneRoundsBefore makes every operator refuse the transcripts of the rounds before first.
func pruneRoundsBefore(cluster *apitest.Cluster, first int) {
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		round := first
		if fmt.Sscanf(request.URL.Path, "/v1/rounds/%d", &round); round < first {
			refuseTranscriptsAsPruned(writer, request, honest)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}})
}

func publishEmptyRounds(cluster *apitest.Cluster, count int) {
	for range count {
		cluster.PublishRound()
	}
}

func readGauge(t *testing.T, collector prometheus.Collector, name string) float64 {
	t.Helper()
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector)
	for _, family := range cryptotest.Must(registry.Gather()) {
		if family.GetName() == name {
			return family.Metric[0].Gauge.GetValue()
		}
	}
	t.Fatalf("no metric %s", name)
	return 0
}

func TestMirrorFillsGapsAndReplacesDamagedRounds(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	publishEmptyRounds(cluster, 8)
	directory := t.TempDir()
	s.runCommand("", "mirror --to 4 --out", directory).expectExit(0)
	s.runCommand("", "mirror --from 7 --to 7 --out", directory).expectExit(0, "rounds 5 to 6 are missing")
	os.Remove(directory + "/rounds/1/manifest.json")
	os.Remove(directory + "/rounds/2/header.json")
	os.Truncate(directory+"/rounds/4/records.json", 10)
	s.runCommand("", "mirror --to 8 --out", directory).expectExit(0)
	s.runCommand("", "verify --from 1 --mirror", directory).expectExit(0, "Round 8 verified")

	path := directory + "/rounds/3/records.json"
	os.WriteFile(path, make([]byte, len(cryptotest.Must(os.ReadFile(path)))), 0o644)
	if output := s.runCommand("", "mirror --from 1 --to 8 --out", directory).expectExit(0); output != "Mirrored round 3: no inputs.\n" {
		t.Errorf("the repair printed %q", output)
	}
	s.runCommand("", "verify --from 1 --mirror", directory).expectExit(0)

	os.Remove(directory + "/rounds/2/records.json")
	os.RemoveAll(directory + "/rounds/3")
	pruneRoundsBefore(cluster, 3)
	s.runCommand("", "mirror --to 8 --out", directory).expectExit(0, "Mirrored round 3", "rounds 2 to 2 are missing")
	s.runCommand("", "mirror --from 1 --to 8 --out", directory).expectExit(exitFailure, "rounds 2 to 2 are missing")
	if _, err := os.Stat(directory + "/rounds/2/outputs.bin"); err != nil {
		t.Errorf("the rest of a pruned round was deleted: %v", err)
	}
}

func TestMirrorResumesAndLocksTheSuccessor(t *testing.T) {
	t.Parallel()
	cluster, oldFile := startMockNetwork(t)
	successor, directory := cluster.StartSuccessor(t), t.TempDir()
	newFile := &userSession{t: t, networkPath: oldFile.writeFile(string(successor.Encode()))}
	publishEmptyRounds(successor, 11)
	oldFile.runCommand("", "mirror --to 2 --out", directory).expectExit(0)
	newFile.runCommand("", "mirror --to 4 --out", directory).expectExit(0, "Mirrored round 5")
	oldFile.runCommand("", "verify --from 1 --mirror", directory).expectExit(0, "Round 4 of successor")

	lock := flock.New(directory + "/successor/.lock")
	lock.Lock()
	oldFile.runCommand("", "mirror --to 6 --out", directory).expectExit(exitUsage, "another process")
	lock.Close()

	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	successor.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/[1-3]", func(body []byte) []byte {
		t.Error("the rerun asked for a round before the latest mirrored one")
		return body
	})})
	oldFile.runCommand("", "mirror --to 6 --out", directory).expectExit(0, "Mirrored round 6")
	newFile.runCommand("", "mirror --to 7 --out", directory).expectExit(0, "Mirrored round 7")

	pruneRoundsBefore(successor, 10)
	oldFile.runCommand("", "mirror --to 10 --out", directory).expectExit(exitFailure, "round 8", "pruned")
	newFile.runCommand("", "mirror --from 10 --to 10 --out", directory).expectExit(0, "Mirrored round 10")
	oldFile.runCommand("", "mirror --to 11 --out", directory).expectExit(0, "Mirrored round 11", "rounds 8 to 9 are missing")
}

func TestMirrorReportsARejectionAfterARestart(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	cluster.SetFaults(apitest.Faults{Transcript: cluster.ForgeShuffle(cluster.PublishRound())})
	mirror, start := audit.Mirror{Network: cluster.Network.Network, Directory: t.TempDir(), LastRound: 1, Metrics: new(audit.MirrorMetrics)}, time.Now()
	s.runCommand("", "mirror --to 1 --out", mirror.Directory).expectExit(exitFailure, "Rejected a transcript")
	cluster.SetFaults(apitest.Faults{})
	s.runCommand("", "mirror --to 1 --out", mirror.Directory).expectExit(0)
	err := mirror.CopyRounds(t.Context())
	if timestamp := readGauge(t, mirror.Metrics, "petrel_mirror_last_rejection_timestamp_seconds"); err != nil || int64(timestamp) < start.Unix() {
		t.Errorf("error %v and timestamp %v, expected at least %d", err, timestamp, start.Unix())
	}
}

// The archive holds what "mirror" and "monitor --once" of release 0.3.0 wrote for a network and its successor,
// with five rounds each. Both have ended, and the monitor could not verify round 1 of the successor.
func TestMirrorAndMonitorStateOfRelease030OpenWhole(t *testing.T) {
	t.Parallel()
	archive, directory := cryptotest.Must(zip.OpenReader("testdata/auditor-0.3.0.zip")), t.TempDir()
	defer archive.Close()
	if err := os.CopyFS(directory, archive); err != nil {
		t.Fatal(err)
	}
	options := client.Options{Transport: offlineTransport{}, Mirror: directory + "/mirror"}
	s := &userSession{t: t, networkPath: options.Mirror + "/network.json"}
	network := cryptotest.Must(protocol.LoadNetwork(s.networkPath))
	for first := range uint64(2) {
		mirror := audit.Mirror{Network: network, ClientOptions: options, Directory: options.Mirror, FirstRound: first, Metrics: new(audit.MirrorMetrics), HandleWarning: func(err error) { t.Error(err) }}
		if err := mirror.CopyRounds(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	s.runCommand("", "verify --from 1 --mirror", options.Mirror).expectExit(0, "2 inputs", "Round 5 of successor")

	var output string
	auditor := cryptotest.Must(monitor.Open(network, monitor.Options{StateDirectory: directory + "/monitor", OverdueAfter: time.Minute, PollInterval: time.Second, StopAtLatest: true, Client: options,
		HandleEvent: func(event monitor.Event) error { output += formatJSONLine(event); return nil }}))
	defer auditor.Close()
	if err := auditor.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	expectEvents(t, output, "verified 1")
	for _, file := range archive.File {
		if expected, err := fs.ReadFile(archive, file.Name); err == nil && file.Name != "monitor/monitor.json" {
			if actual, _ := os.ReadFile(filepath.Join(directory, file.Name)); string(actual) != string(expected) {
				t.Errorf("%s has changed", file.Name)
			}
		}
	}
}

func TestMirrorWithFirstRoundComparesTheHashesOfTheSuccessor(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	successor, directory := cluster.StartSuccessor(t), t.TempDir()
	successor.AddSubmissions(successor.GenerateSubmissions(1, 1))
	successor.PublishRound(protocol.Amendment{FinalRound: 4})
	publishEmptyRounds(successor, 4)
	s.runCommand("", "mirror --out", directory).expectExit(0)
	os.WriteFile(directory+"/successor/rounds/1/outputs.bin", bytes.Repeat([]byte{0xff}, protocol.PayloadSize), 0o644)
	s.runCommand("", "mirror --from 1 --out", directory).expectExit(0, "Mirrored round 1: 1 inputs")
	s.runCommand("", "verify --from 1 --mirror", directory).expectExit(0, "Round 5 of successor")
}
