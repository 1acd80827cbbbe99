package client_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/knownbug"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestUnfinishedRunOfRelease030BlocksEditedInputs(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job, added := newDirectoryJob(t, cluster), testnet.GeneratePayloads(1)
	writeUnindexedState(t, cluster, job)
	edited := job
	edited.Payloads = slices.Concat(job.Payloads[1:], added)
	for range 2 { // The first call creates the index.
		_, err := runJob(t, cluster, edited)
		expectError(t, err, client.ErrInvalidState, "unfinished run of an earlier release")
	}

	unrelated := apitest.Start(t, 3)
	other := edited
	other.IssuerKey = unrelated.IssuerKey
	requireValue(runJob(t, unrelated, other))

	requireValue(runJob(t, cluster, job))
	_, err := runJob(t, cluster, edited)
	expectError(t, err, client.ErrInvalidState, "already submitted")
	edited.Payloads = added
	requireValue(runJob(t, cluster, edited))
	expectOutputCount(t, cluster, 4)
}

func TestUnindexedRunStopsBlockingNewInputs(t *testing.T) {
	t.Parallel()
	lastMonth := time.Now().AddDate(0, -1, 0)
	for name, release := range map[string]func(path string, job *client.Job) error{
		"deleted": func(path string, _ *client.Job) error { return os.Remove(path) },
		"old":     func(path string, _ *client.Job) error { return os.Chtimes(path, lastMonth, lastMonth) },
		"again":   func(_ string, job *client.Job) error { job.EncryptAgain = true; return nil },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := apitest.Start(t, 3)
			job := newDirectoryJob(t, cluster)
			writeUnindexedState(t, cluster, job)
			path := requireValue(filepath.Glob(filepath.Join(job.StateDirectory, "*.state")))[0]
			job.Payloads = testnet.GeneratePayloads(1)
			_, err := runJob(t, cluster, job)
			expectError(t, err, client.ErrInvalidState, path)
			if err := release(path, &job); err != nil {
				t.Fatal(err)
			}
			requireValue(runJob(t, cluster, job))
			expectOutputCount(t, cluster, 1)
		})
	}
}

func TestFailedEncryptedRunBlocksNoPayloads(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job := newDirectoryJob(t, cluster)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.InterceptSubmissions(apitest.DropConnection)})
	if requireValue(runJob(t, cluster, client.Job{Submissions: cluster.GenerateSubmissions(1, 2), StateDirectory: job.StateDirectory})).IsFinished {
		t.Fatal("the run finished without an operator")
	}
	cluster.SetFaults(apitest.Faults{})
	requireValue(runJob(t, cluster, job))
	expectOutputCount(t, cluster, 3)
}

// finishUnindexedRun leaves what release 0.3.0 does after a successful run of job: the state file, but no index.
func finishUnindexedRun(t *testing.T, cluster *apitest.Cluster, job client.Job) {
	requireValue(runJob(t, cluster, job))
	if err := os.Remove(filepath.Join(job.StateDirectory, "payloads.index")); err != nil {
		t.Fatal(err)
	}
}

func TestEditedInputOfAPublishedRunOfRelease030IsRefused(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job := newDirectoryJob(t, cluster)
	finishUnindexedRun(t, cluster, job)
	original := job.Payloads
	runPayloads := func(payloads []protocol.Payload) error {
		job.Payloads = payloads
		_, err := runJob(t, cluster, job)
		return err
	}
	requireValue(0, runPayloads(testnet.GeneratePayloads(1))) // An unpublished round blocks nothing.
	cluster.PublishRound()

	corrected := slices.Concat(testnet.GeneratePayloads(1), original[1:])
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/*/outputs", func([]byte) []byte { return nil })})
	expectError(t, runPayloads(corrected), client.ErrInvalidResponse, "outputs of round 1")
	cluster.SetFaults(apitest.Faults{})
	for _, edited := range [][]protocol.Payload{corrected, original[:2], slices.Concat(original, corrected[:1])} {
		expectError(t, runPayloads(edited), client.ErrInvalidState, "already submitted")
		cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/*/outputs", func(body []byte) []byte {
			t.Error("the outputs were downloaded again")
			return body
		})})
	}
	requireValue(0, runPayloads(original))
	requireValue(0, runPayloads(corrected[:1]))
	cluster.SetFaults(apitest.Faults{})
	expectOutputCount(t, cluster, 1)
}

func TestExtendedInputOfAnUnpublishedRunOfRelease030IsRefused(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job, added := newDirectoryJob(t, cluster), testnet.GeneratePayloads(2)
	finishUnindexedRun(t, cluster, job)
	original := job.Payloads
	for start, payloads := range map[int][]protocol.Payload{0: slices.Concat(original, added), 2: slices.Concat(added, original)} {
		job.Payloads = payloads
		_, err := runJob(t, cluster, job)
		expected := []int{start, start + 1, start + 2}
		if repeated, isRepeated := errors.AsType[*client.RepeatedPayloadsError](err); !isRepeated || !slices.Equal(repeated.Indexes, expected) {
			t.Fatalf("error %v, expected a refusal of the payloads %v", err, expected)
		}
	}
	job.Payloads = slices.Concat(added, testnet.GeneratePayloads(2))
	requireValue(runJob(t, cluster, job))
	job.Payloads, job.EncryptAgain = slices.Concat(original, added), true
	requireValue(runJob(t, cluster, job))
	expectOutputCount(t, cluster, 3+4+5)
}

// The run's round is not published yet.
func TestEditedInputOfAFinishedRunOfRelease030IsRefused(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job := newDirectoryJob(t, cluster)
	finishUnindexedRun(t, cluster, job)
	job.Payloads = slices.Concat(job.Payloads[1:], testnet.GeneratePayloads(1))
	var violation error
	if report, err := runJob(t, cluster, job); err != nil {
		expectError(t, err, client.ErrInvalidState, "")
	} else if !report.IsResumed {
		violation = fmt.Errorf("all %d payloads were encrypted, expected at most the added one", len(report.Results))
	}
	knownbug.ExpectFailure(t, "edited-input-of-earlier-release", "payloads were encrypted", violation)
}

// The caller stands for a process that is killed between the return of SubmitOnce and its exit.
func TestRepeatThatIsKilledAfterItsLastSyncCountsAsFinished(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job := newJob(t, cluster)
	job.EncryptAgain = true
	if !requireValue(runJob(t, cluster, job)).IsFinished {
		t.Fatal("the first run is unfinished")
	}
	// This is the accepted limit of journal/bugs/again-killed-at-exit.md.
	if report := requireValue(runJob(t, cluster, job)); report.IsResumed || len(report.Results) != len(job.Payloads) {
		t.Errorf("the retry has %d results and IsResumed %t, expected a new run", len(report.Results), report.IsResumed)
	}
}
