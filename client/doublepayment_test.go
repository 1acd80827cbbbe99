package client_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// A quorum of identity keys can sign both amendments, and the transcripts that follow are valid.
func TestAmendmentsCannotCreateOutputsForAWorkerWithTrustedIssuers(t *testing.T) {
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(10))
	addedIssuer, addedKey := testnet.GenerateSigningKey()
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	cluster.PublishRound(protocol.Amendment{AddIssuers: []protocol.PublicKey{addedIssuer}})
	cluster.PublishRound(protocol.Amendment{RevokeIssuers: []protocol.PublicKey{addedIssuer}})
	cluster.PublishRound()
	// The added key is an issuer only at label 4, which rounds 4 and 5 both publish.
	for range 2 {
		invented := cluster.Encryptor.Encrypt(4, testnet.GeneratePayloads(1))
		if err := protocol.AuthorizeSubmissions(cluster.ID, invented, addedKey); err != nil {
			t.Fatal(err)
		}
		cluster.AddSubmissions(invented)
		cluster.PublishRound()
	}
	successor := cluster.StartSuccessor(t)
	publishSubmissions(successor, 1, 1)

	options := client.Options{TrustedIssuers: cluster.Issuers}
	for round, expectedCount := range map[uint64]int{1: 1, 4: 0, 5: 0, 6: 0} {
		ids, err := collectOutputIDs(t, newClient(t, cluster, options), newOutputID(cluster, round, 0), expectedCount+1)
		if len(ids) != expectedCount || !errors.Is(err, client.ErrUntrustedIssuer) {
			t.Errorf("from round %d: %d outputs and error %v, expected %d and ErrUntrustedIssuer", round, len(ids), err, expectedCount)
		}
	}
	options.TrustedIssuers = []protocol.PublicKey{cluster.Issuers[0], addedIssuer, successor.Issuers[0]}
	if ids, err := collectOutputIDs(t, newClient(t, cluster, options), newOutputID(cluster, 1, 0), 4); len(ids) != 4 {
		t.Errorf("%d outputs and error %v with all issuers trusted, expected 4", len(ids), err)
	}
}

func TestRerunWithTheSuccessorsNetworkFilePublishesOnce(t *testing.T) {
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(7))
	successor := cluster.StartSuccessor(t)
	job := newJob(t, successor)
	job.StatePath, job.StateDirectory = "", t.TempDir()
	successor.SetFaults(apitest.Faults{Intercept: apitest.InterceptSubmissions(apitest.DropReply)})
	requireValue(runJob(t, cluster, job))
	successor.SetFaults(apitest.Faults{})
	if _, err := runJob(t, successor, job); !errors.Is(err, client.ErrInvalidState) {
		t.Errorf("error %v, expected ErrInvalidState", err)
	}
	expectOutputCount(t, successor, 3)
	job.EncryptAgain = true
	requireValue(runJob(t, successor, job))
	expectOutputCount(t, successor, 3)
}

func TestPartlyExpiredRepeatIsNeverEncryptedAnew(t *testing.T) {
	cluster := apitest.Start(t, 3)
	job := newJob(t, cluster)
	job.Payloads, job.Submissions, job.EncryptAgain = nil, cluster.GenerateSubmissions(1, 2), true
	cluster.AddSubmissions(job.Submissions[:1])
	cluster.PublishRound()
	cluster.PublishRound()
	if report := requireValue(runJob(t, cluster, job)); !report.IsFinished || report.Results[1].Err == nil {
		t.Fatalf("report %+v, expected a finished run with a failure", report)
	}
	if !requireValue(runJob(t, cluster, job)).IsResumed {
		t.Error("the rerun replaced the state, which would repeat the published payload")
	}
}

// The verifier reads a plaintext file for its hash, for its check row and for its payloads.
func TestMirrorThatChangesDuringVerificationCannotCreateOutputs(t *testing.T) {
	cluster, mirror := apitest.Start(t, 3), t.TempDir()
	forged := publishSubmissions(cluster, 1, 1).Clone()
	forged.SetOutputs(bytes.Repeat([]byte{7}, protocol.PayloadSize))
	directory, name := wire.FormatRoundLocation(mirror, 1), roundrecord.FormatPlaintextsFile(1)
	os.CopyFS(directory, forged.Publish())
	cluster.SetFaults(apitest.Faults{TranscriptError: api.ErrPruned})
	file := requireValue(os.OpenFile(filepath.Join(directory, name), os.O_WRONLY, 0))
	go func() {
		defer file.Close()
		contents := [][]byte{forged.Files[name], bytes.Repeat([]byte{7}, len(forged.Files[name]))}
		for index := 0; t.Context().Err() == nil; index++ {
			file.WriteAt(contents[index%2], 0)
		}
	}()
	c := newClient(t, cluster, client.Options{Mirror: mirror})
	for attempt := range 30 {
		if outputs, _ := c.GetVerifiedOutputs(t.Context(), forged.Header.Header); len(outputs) > 0 {
			t.Fatalf("attempt %d yielded the invented output", attempt)
		}
	}
}
