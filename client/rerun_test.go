package client_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// newDirectoryJob is newJob with the default name of the state file.
func newDirectoryJob(t *testing.T, cluster *apitest.Cluster) client.Job {
	job := newJob(t, cluster)
	job.StatePath, job.StateDirectory = "", t.TempDir()
	return job
}

// writeUnindexedState writes the state file of job as releases 0.2.0 and 0.3.0 do.
func writeUnindexedState(t *testing.T, cluster *apitest.Cluster, job client.Job) {
	input := fmt.Appendf(nil, "petrel/v1/submit-state %s %d 0\n", cluster.ID, len(job.Payloads))
	for _, payload := range job.Payloads {
		input = append(input, payload[:]...)
	}
	digest, encoded := protocol.Hash(sha256.Sum256(input)), roundrecord.JoinSubmissions(cluster.EncryptPayloads(1, job.Payloads))
	header := requireValue(cbor.Marshal(map[string]any{"Version": 2, "InputDigest": digest, "NetworkID": cluster.ID, "IsRepeat": false, "SubmissionCount": len(job.Payloads),
		"Checksum": sha256.Sum256(append(fmt.Appendln(nil, digest, cluster.ID, false, len(job.Payloads)), encoded...))}))
	if err := os.WriteFile(filepath.Join(job.StateDirectory, digest.String()+".state"), append(header, requireValue(cbor.Marshal(encoded))...), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestEditedInputIsRefused(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job, added := newDirectoryJob(t, cluster), testnet.GeneratePayloads(1)
	original := job.Payloads
	requireValue(runJob(t, cluster, job))
	for _, test := range []struct {
		payloads        []protocol.Payload
		expectedIndexes []int
	}{
		{slices.Concat(original, added), []int{0, 1, 2}},
		{slices.Concat(added, original[1:]), []int{1, 2}},
		{slices.Concat(original[1:], original[:1]), []int{0, 1, 2}},
		{original[1:2], []int{0}},
	} {
		job.Payloads = test.payloads
		_, err := runJob(t, cluster, job)
		if repeated, isRepeated := errors.AsType[*client.RepeatedPayloadsError](err); !isRepeated || !slices.Equal(repeated.Indexes, test.expectedIndexes) {
			t.Errorf("error %v, expected the indexes %v", err, test.expectedIndexes)
		}
	}
	job.Payloads = added
	requireValue(runJob(t, cluster, job))
	expectOutputCount(t, cluster, 4)

	job.Payloads, job.EncryptAgain = slices.Concat(original, added), true
	requireValue(runJob(t, cluster, job))
	expectOutputCount(t, cluster, 4)

	unrelated := apitest.Start(t, 3)
	job.IssuerKey, job.EncryptAgain = unrelated.IssuerKey, false
	requireValue(runJob(t, unrelated, job))
	expectOutputCount(t, unrelated, 4)
}

func TestJobThatSavedNothingLeavesTheIndexCorrect(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job, added := newDirectoryJob(t, cluster), testnet.GeneratePayloads(1)
	requireValue(runJob(t, cluster, job))
	failing := job
	failing.Payloads, failing.IssuerKey, failing.EncryptAgain = slices.Concat(job.Payloads, added), nil, true
	_, err := runJob(t, cluster, failing)
	expectError(t, err, protocol.ErrUnsigned, "")
	job.Payloads = job.Payloads[:1]
	_, err = runJob(t, cluster, job)
	expectError(t, err, client.ErrInvalidState, "already submitted")
	job.Payloads = added
	requireValue(runJob(t, cluster, job))
	expectOutputCount(t, cluster, 4)
}

func TestDamagedIndexIsReportedAndRunsStillResume(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job := newDirectoryJob(t, cluster)
	requireValue(runJob(t, cluster, job))
	os.Truncate(filepath.Join(job.StateDirectory, "payloads.index"), 100)
	if count := requireValue(runJob(t, cluster, job)).SavedReceiptCount; count != 3 {
		t.Errorf("%d saved receipts, expected 3", count)
	}
	job.Payloads = job.Payloads[:1]
	if _, err := runJob(t, cluster, job); err == nil {
		t.Error("an edited input was accepted without the index")
	}
}

func TestConcurrentJobsThatShareAPayloadPublishItOnce(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	shared := newDirectoryJob(t, cluster)
	var runs sync.WaitGroup
	for range 6 {
		job := shared
		job.Payloads = append(testnet.GeneratePayloads(1), shared.Payloads[0])
		runs.Go(func() { runJob(t, cluster, job) })
	}
	runs.Wait()
	expectOutputCount(t, cluster, 2)
}

func TestEditedRetryOfAFailedRepeatIsRefused(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.InterceptSubmissions(apitest.DropReply)})
	for _, job := range []client.Job{newJob(t, cluster), newDirectoryJob(t, cluster)} {
		job.EncryptAgain = true
		requireValue(runJob(t, cluster, job))
		job.Payloads = append(job.Payloads, testnet.GeneratePayloads(1)...)
		_, err := runJob(t, cluster, job)
		expectError(t, err, client.ErrInvalidState, "")
	}
	expectOutputCount(t, cluster, 6)
}

func TestExpiredPartOfARepeatCanBeRepeated(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job := newJob(t, cluster)
	job.Payloads, job.Submissions, job.EncryptAgain = nil, cluster.GenerateSubmissions(1, 2), true
	cluster.AddSubmissions(job.Submissions[:1])
	cluster.PublishRound()
	cluster.PublishRound()
	requireValue(runJob(t, cluster, job))
	job.Submissions = cluster.GenerateSubmissions(3, 1)
	requireValue(runJob(t, cluster, job))
	expectOutputCount(t, cluster, 1)
}

func TestPartlyExpiredRepeatAllowsOnlyItsExpiredPayloads(t *testing.T) {
	t.Parallel()
	const batchSize = 512
	for _, createJob := range []func(*testing.T, *apitest.Cluster) client.Job{newDirectoryJob, newJob} {
		cluster := apitest.Start(t, 3)
		payloads, job := testnet.GeneratePayloads(batchSize+2), createJob(t, cluster)
		job.Payloads, job.EncryptAgain = payloads[:batchSize+1], true
		cluster.SetFaults(apitest.Faults{Intercept: apitest.InterceptSubmissions(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if request.ContentLength < int64(2*len(protocol.Submission{})) { // The last batch has one submission.
				apitest.DropConnection(writer, request, next)
			} else {
				next.ServeHTTP(writer, request)
			}
		})})
		if report := requireValue(runJob(t, cluster, job)); report.Results[0].Err != nil || report.Results[batchSize].Err == nil {
			t.Fatalf("errors %v and %v, expected only the last batch to fail", report.Results[0].Err, report.Results[batchSize].Err)
		}
		cluster.SetFaults(apitest.Faults{})
		cluster.PublishRound()
		cluster.PublishRound()
		requireValue(runJob(t, cluster, job))
		expired := payloads[batchSize : batchSize+1]
		for _, job.Payloads = range [][]protocol.Payload{payloads, payloads[:batchSize], payloads[:1], slices.Repeat(expired, 2)} {
			_, err := runJob(t, cluster, job)
			expectError(t, err, client.ErrInvalidState, "")
		}
		job.Payloads = expired
		if report := requireValue(runJob(t, cluster, job)); report.IsResumed || len(report.Results) != 1 {
			t.Errorf("report %+v, expected a new run with only the expired payload", report)
		}
	}
}

func TestRerunWithAnyOtherFileOfTheChainIsRefused(t *testing.T) {
	t.Parallel()
	first := apitest.Start(t, 3, apitest.WithOpenRound(7))
	second := first.StartSuccessor(t)
	third := second.StartSuccessor(t)
	first.SendHandover(t, third)
	third.SetFaults(apitest.Faults{Intercept: apitest.InterceptSubmissions(apitest.DropConnection)})
	chain := []*apitest.Cluster{first, second, third}
	for _, original := range chain {
		indexed, unindexed, repeat := newDirectoryJob(t, third), newDirectoryJob(t, third), newJob(t, third)
		repeat.EncryptAgain = true
		requireValue(runJob(t, original, indexed))
		requireValue(runJob(t, original, repeat))
		writeUnindexedState(t, original, unindexed)
		edited := indexed
		edited.Payloads = indexed.Payloads[:1]
		for _, other := range slices.DeleteFunc(slices.Clone(chain), func(c *apitest.Cluster) bool { return c == original }) {
			for _, job := range []client.Job{indexed, edited, unindexed, repeat} {
				_, err := runJob(t, other, job)
				expectError(t, err, client.ErrInvalidState, "")
			}
		}
	}
}

func TestStateOfRelease030IsResumedAndIndexed(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job := newDirectoryJob(t, cluster)
	writeUnindexedState(t, cluster, job)
	if report := requireValue(runJob(t, cluster, job)); !report.IsResumed || !report.IsFinished {
		t.Errorf("report %+v, expected a resumed and finished run", report)
	}
	job.Payloads = job.Payloads[:1]
	_, err := runJob(t, cluster, job)
	expectError(t, err, client.ErrInvalidState, "already submitted")
	expectOutputCount(t, cluster, 3)
}

func TestRepeatThatEndsDuringTheReportIsConcluded(t *testing.T) {
	t.Parallel()
	for _, isPublished := range []bool{true, false} {
		cluster := apitest.Start(t, 3)
		job := newJob(t, cluster)
		job.Payloads, job.Submissions, job.EncryptAgain = nil, cluster.GenerateSubmissions(1, 1), true
		job.OnReport = func(*client.Report) error {
			if isPublished {
				cluster.AddSubmissions(job.Submissions)
			}
			cluster.PublishRound()
			cluster.PublishRound()
			return nil
		}
		cluster.SetFaults(apitest.Faults{Refusal: wire.NewAwaitingSubmissionsProblem(1, 1, 5)})
		requireValue(newClient(t, cluster, client.Options{RetryTimeout: time.Millisecond}).SubmitOnce(t.Context(), job))
		cluster.SetFaults(apitest.Faults{})
		if requireValue(runJob(t, cluster, job)).IsResumed {
			t.Errorf("isPublished %t: the next repeat resumed the finished one", isPublished)
		}
	}
}

func TestRepeatReplacesOnlyAStateFile(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job := newJob(t, cluster)
	requireValue(runJob(t, cluster, job))
	job.EncryptAgain = true
	os.Truncate(job.StatePath, 1000)
	requireValue(runJob(t, cluster, job))
	for _, content := range [][]byte{[]byte("text\n"), cluster.Encode(), requireValue(cbor.Marshal(map[string]int{"Version": 1}))} {
		os.WriteFile(job.StatePath, content, 0o600)
		_, err := runJob(t, cluster, job)
		if expectError(t, err, client.ErrInvalidState, "header of a state file"); !bytes.Equal(requireValue(os.ReadFile(job.StatePath)), content) {
			t.Errorf("the file with %.20q was replaced", content)
		}
	}
}

func TestStateIsWrittenToTheTargetOfALink(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job, target := newJob(t, cluster), filepath.Join(t.TempDir(), "target")
	runThroughLink := func(target string) error {
		job.StatePath = filepath.Join(t.TempDir(), "link")
		os.Symlink(requireValue(filepath.Rel(filepath.Dir(job.StatePath), target)), job.StatePath)
		_, err := runJob(t, cluster, job)
		return err
	}
	if err := errors.Join(runThroughLink(target), runThroughLink(target)); err != nil {
		t.Fatal(err)
	}
	expectError(t, runThroughLink(filepath.Join(t.TempDir(), "unmounted", "target")), os.ErrNotExist, "symbolic link")
	expectOutputCount(t, cluster, 3)
}

func TestEncryptedJobGoesToItsOwnNetwork(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(7))
	third := cluster.StartSuccessor(t).StartSuccessor(t)
	requireValue(runJob(t, cluster, client.Job{Submissions: third.GenerateSubmissions(1, 2), StateDirectory: t.TempDir()}))
	expectOutputCount(t, third, 2)
}

// Operators check the label before the proof, so they call these submissions expired.
func TestSubmissionOfAnotherNetworkHasNoExpiry(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	published := cluster.GenerateSubmissions(1, 1)
	cluster.AddSubmissions(published)
	successor := cluster.StartSuccessor(t)
	successor.PublishRound()
	successor.PublishRound()
	successor.SetFaults(apitest.Faults{Refusal: wire.NewProblem(wire.CodeExpired, "label 1 is closed")})
	job := client.Job{Submissions: append(successor.GenerateSubmissions(1, 1), published...), StateDirectory: t.TempDir()}
	for index, expected := range []wire.Code{wire.CodeExpired, wire.CodeInvalidSubmission} { // The second run is resumed.
		if err := requireValue(runJob(t, successor, job)).Results[index].Err; client.GetProblemCode(err) != expected {
			t.Errorf("submission %d: error %v, expected %s", index, err, expected)
		}
	}
}
