package client_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// newJob returns a job of three payloads, of which two are equal.
func newJob(t *testing.T, cluster *apitest.Cluster) client.Job {
	payloads := testnet.GeneratePayloads(2)
	return client.Job{Payloads: append(payloads, payloads[0]), IssuerKey: cluster.IssuerKey, StatePath: filepath.Join(t.TempDir(), "new", "state")}
}

// runJob uses a new client, as a restarted process would.
func runJob(t *testing.T, cluster *apitest.Cluster, job client.Job) (*client.Report, error) {
	return newClient(t, cluster, client.Options{}).SubmitOnce(t.Context(), job)
}

func expectOutputCount(t *testing.T, cluster *apitest.Cluster, expected int) {
	t.Helper()
	if count := cluster.PublishRound().Header.InputCount; count != expected {
		t.Errorf("%d outputs, expected %d", count, expected)
	}
}

func TestRerunAfterLostRepliesPublishesOnce(t *testing.T) {
	cluster := apitest.Start(t, 3)
	job := newJob(t, cluster)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.InterceptSubmissions(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if info, err := os.Stat(job.StatePath); err != nil || info.Mode() != 0o600 {
			t.Errorf("sent before the state file existed with mode 0600: %v", err)
		}
		apitest.DropReply(writer, request, honest)
	})})
	first := requireValue(runJob(t, cluster, job))
	expectError(t, first.Results[0].Err, client.ErrUnreachable, "")

	cluster.SetFaults(apitest.Faults{})
	second := requireValue(runJob(t, cluster, job))
	if !second.IsResumed || second.SavedReceiptCount != 0 || second.Results[2].Receipt.SubmissionID != first.Results[2].ID {
		t.Errorf("unexpected second report %+v", second)
	}
	cluster.SetFaults(apitest.Faults{Intercept: func(http.ResponseWriter, *http.Request, http.Handler) { t.Error("a finished job sent a request") }})
	if third := requireValue(runJob(t, cluster, job)); third.SavedReceiptCount != 3 || !reflect.DeepEqual(third.Results, second.Results) {
		t.Errorf("unexpected third report %+v", third)
	}
	expectOutputCount(t, cluster, 3)

	cluster.SetFaults(apitest.Faults{})
	job.EncryptAgain = true
	requireValue(runJob(t, cluster, job))
	expectOutputCount(t, cluster, 3)
}

func TestConcurrentRunsOfOneJobPublishOnce(t *testing.T) {
	cluster := apitest.Start(t, 3)
	job := newJob(t, cluster)
	job.StatePath, job.StateDirectory = "", t.TempDir()
	var runs sync.WaitGroup
	for range 6 {
		runs.Go(func() { requireValue(runJob(t, cluster, job)) })
	}
	runs.Wait()
	expectOutputCount(t, cluster, 3)
}

func TestDamagedStateNeverEncryptsAnew(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job := newJob(t, cluster)
	original := requireValue(runJob(t, cluster, job))
	content := requireValue(os.ReadFile(job.StatePath))
	refusedCount, resumedCount := 0, 0
	for offset := 1; offset < len(content); offset += 97 {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{content[:offset], flipped} {
			os.WriteFile(job.StatePath, damaged, 0o600)
			report, err := runJob(t, cluster, job)
			if err != nil {
				expectError(t, err, client.ErrInvalidState, job.StatePath)
				refusedCount++
				continue
			}
			resumedCount++
			for i, result := range report.Results {
				if result.Receipt.SubmissionID != original.Results[i].ID || result.Receipt.Verify(cluster) != nil {
					t.Fatalf("damage at offset %d: receipt %d is false", offset, i)
				}
			}
			if count := requireValue(runJob(t, cluster, job)).SavedReceiptCount; count != 3 {
				t.Fatalf("damage at offset %d: %d receipts after the repair, expected 3", offset, count)
			}
		}
	}
	if refusedCount == 0 || resumedCount == 0 {
		t.Errorf("%d refused and %d resumed, expected both", refusedCount, resumedCount)
	}
	job.Payloads = job.Payloads[:2]
	_, err := runJob(t, cluster, job)
	expectError(t, err, client.ErrInvalidState, "other payloads")
	expectOutputCount(t, cluster, 3)
}

func TestRerunAfterExpiryDoesNotEncryptAnew(t *testing.T) {
	cluster := apitest.Start(t, 3)
	job := newJob(t, cluster)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.InterceptSubmissions(apitest.DropConnection)})
	requireValue(runJob(t, cluster, job))
	cluster.SetFaults(apitest.Faults{})
	cluster.PublishRound()
	cluster.PublishRound()
	expectCode(t, requireValue(runJob(t, cluster, job)).Results[0].Err, wire.CodeExpired)
	expectOutputCount(t, cluster, 0)
}

func TestJobRefusesAnUnknownKeyAndFinishesWithAReplacedOne(t *testing.T) {
	replacementIssuer, replacementKey := testnet.GenerateSigningKey()
	cluster := apitest.Start(t, 3, func(proposal *protocol.NetworkProposal) {
		proposal.Issuers = append(proposal.Issuers, replacementIssuer)
	})
	job := newJob(t, cluster)
	_, job.IssuerKey = testnet.GenerateSigningKey()
	_, err := runJob(t, cluster, job)
	expectError(t, err, protocol.ErrUnknownIssuer, "")

	// The operators drop every request with the first key's signatures.
	var firstBody atomic.Value
	cluster.SetFaults(apitest.Faults{Intercept: apitest.InterceptSubmissions(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		body, _ := io.ReadAll(request.Body)
		if firstBody.CompareAndSwap(nil, string(body)); firstBody.Load() == string(body) {
			apitest.DropConnection(writer, request, honest)
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		honest.ServeHTTP(writer, request)
	})})
	job.IssuerKey = cluster.IssuerKey
	first := requireValue(runJob(t, cluster, job))
	expectError(t, first.Results[0].Err, client.ErrUnreachable, "")
	job.IssuerKey = replacementKey
	if result := requireValue(runJob(t, cluster, job)).Results[0]; result.Err != nil || result.ID != first.Results[0].ID {
		t.Errorf("unexpected result %+v", result)
	}
}

func TestJobMovesToTheSuccessorOnce(t *testing.T) {
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(6))
	successor := cluster.StartSuccessor(t)
	job := newJob(t, successor)
	for _, expectedSavedCount := range []int{0, 3} {
		if report := requireValue(runJob(t, cluster, job)); report.Client.Network().ID != successor.ID || report.SavedReceiptCount != expectedSavedCount {
			t.Errorf("unexpected report %+v", report)
		}
	}
	expectOutputCount(t, successor, 3)
}

func TestVersion1StateIsResumed(t *testing.T) {
	cluster := apitest.Start(t, 3)
	job := newJob(t, cluster)
	submissions := cluster.EncryptPayloads(1, job.Payloads)
	encoded := roundrecord.JoinSubmissions(submissions)
	digest := sha256.Sum256(slices.Concat(fmt.Appendf(nil, "petrel/v1/submit-state %s 3 0\n", cluster.ID), job.Payloads[0][:], job.Payloads[1][:], job.Payloads[2][:]))
	header := requireValue(cbor.Marshal(map[string]any{"Version": 1, "InputDigest": digest, "NetworkID": cluster.ID, "Submissions": encoded,
		"Checksum": sha256.Sum256(slices.Concat(new(contenthash.Sum(encoded))[:], digest[:], cluster.ID[:]))}))
	os.Mkdir(filepath.Dir(job.StatePath), 0o700)
	os.WriteFile(job.StatePath, append(header, requireValue(cbor.Marshal(cluster.AddSubmissions(submissions[:2])))...), 0o600)
	for _, expected := range []int{2, 3} {
		if count := requireValue(runJob(t, cluster, job)).SavedReceiptCount; count != expected {
			t.Errorf("%d saved receipts, expected %d", count, expected)
		}
	}
	expectOutputCount(t, cluster, 3)
}

func TestDamagedRepeatIsNotEncryptedAnew(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	job := newJob(t, cluster)
	job.EncryptAgain, job.OnReport = true, func(*client.Report) error { return os.ErrClosed }
	_, err := runJob(t, cluster, job)
	expectError(t, err, os.ErrClosed, "")
	requireValue(0, os.Truncate(job.StatePath, protocol.SubmissionSize))
	job.OnReport = nil
	_, err = runJob(t, cluster, job)
	expectError(t, err, client.ErrInvalidState, "damaged")
	expectOutputCount(t, cluster, 3)
}
