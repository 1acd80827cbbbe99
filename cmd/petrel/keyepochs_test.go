package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func enableKeyEpochs(proposal *protocol.NetworkProposal) {
	proposal.KeyEpochDuration = protocol.MinEpochRoundCount * proposal.RoundDuration
}

func countRequests(cluster *apitest.Cluster) (count int64) {
	for _, server := range cluster.Servers {
		count += server.RequestCount.Load()
	}
	return count
}

func TestEncryptAndAuthorizeTakeARotatedKeyFromSavedAmendments(t *testing.T) {
	cluster, s := startMockNetwork(t, enableKeyEpochs, apitest.WithOpenRound(30))
	cluster.AdoptKey()
	cluster.PublishThrough(29)
	amendmentsPath := s.writeFile(fetchAmendments(cluster))
	payloads, requestCount := generatePayloadLines(2), countRequests(cluster)

	stale := s.runCommand(payloads, "encrypt --round 20").expectExit(0)
	s.runCommand(stale, "issuer authorize KEY --round 20 --amendments", amendmentsPath).expectExit(1, "proof")
	s.runCommand(payloads, "encrypt KEY").expectExit(exitUsage, "--amendments")
	s.runCommand(payloads, "encrypt --round 46 --amendments", amendmentsPath).expectExit(exitUsage, "round 46")
	s.runCommand(payloads, "encrypt --round 45 --amendments", amendmentsPath).expectExit(0)
	unsigned := s.runCommand(payloads, "encrypt --amendments", amendmentsPath).expectExit(0)
	signed := s.runCommand(unsigned, "issuer authorize KEY --amendments", amendmentsPath).expectExit(0)
	if count := countRequests(cluster) - requestCount; count != 0 {
		t.Errorf("the offline commands have sent %d requests, expected 0", count)
	}
	s.runCommand(unsigned, "issuer authorize KEY").expectExit(0, signed)
	s.runCommand(signed, "submit --encrypted STATE").expectExit(0, `"round":30`)
}

func fetchAmendments(cluster *apitest.Cluster) string { return fetchAmendmentsAt(cluster.Servers[0]) }

func fetchAmendmentsAt(server *apitest.Server) string {
	response := cryptotest.Must(http.Get(server.URL + "/v1/amendments"))
	defer response.Body.Close()
	return string(cryptotest.Must(io.ReadAll(response.Body)))
}

// writeBatchEvidence returns the path of an accusation of batch, without key_header.
func (s *userSession) writeBatchEvidence(batch testnet.Batch) string {
	path := s.writeFile(string(canonical.EncodeJSON(roundrecord.NewInvalidBatchEvidence(batch.SignedBatchHeader))))
	bodyPath := filepath.Join(filepath.Dir(path), fmt.Sprint(batch.Header.Body))
	cryptotest.Must(0, os.WriteFile(bodyPath, roundrecord.JoinSubmissions(batch.Submissions), 0o644))
	return path
}

// The network file does not show that the network rotates, and the honest batch is invalid under its key.
func TestVerifyRefusesEvidenceWithoutAKeyHeaderInAnUpgradedNetwork(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.PublishRound()
	staleAmendments := fetchAmendments(cluster)
	rotated, firstLabel := cluster.UpgradeAndAdoptKey()
	path := s.writeBatchEvidence(rotated.NewBatch(1, rotated.GenerateSubmissions(firstLabel, 1)))

	s.runCommand("", "verify --evidence", path).expectExit(1, "key_header is missing")
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		io.WriteString(writer, staleAmendments)
	}})
	s.runCommand("", "verify --evidence", path).expectExit(exitUnreachable, "known up to round 1")
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	s.runCommand("", "verify --evidence", path).expectExit(exitUnreachable, "known up to round 0", "--amendments")
}

func TestVerifyAcceptsLateEvidenceOfANetworkWithoutKeyEpochs(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.PublishThrough(4)
	submissions := cluster.GenerateSubmissions(4+protocol.KeyDelay, 1)
	submissions[0][20] ^= 1
	path := s.writeBatchEvidence(cluster.NewBatch(1, submissions))
	amendmentsPath := s.writeFile(fetchAmendments(cluster))
	s.runCommand("", "verify --evidence", path).expectExit(0, "Valid evidence")
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	s.runCommand("", "verify --evidence", path, "--amendments", amendmentsPath).expectExit(0, "Valid evidence")
}

// The operators have published the open round, as if the submission had arrived after its cutoff.
func TestSubmitAfterTheLastCutoffOfAKeyWaitsForItsExpiry(t *testing.T) {
	cluster, s := startMockNetwork(t, enableKeyEpochs, apitest.WithOpenRound(protocol.KeyDelay))
	cluster.AdoptKey()
	cluster.PublishThrough(protocol.KeyDelay)
	payloads := generatePayloadLines(2)
	s.runCommand(payloads, "submit KEY STATE").expectExit(1, "2 of 2 submissions have no receipt", "expired")
	state := cryptotest.Must(os.ReadFile(s.statePath))
	if header := cluster.PublishRound().Header; header.InputCount != 0 {
		t.Errorf("the first round of the next key has %d inputs, expected 0", header.InputCount)
	}
	s.runCommand(payloads, "submit KEY STATE --wait").expectExit(1, "has a verified expiry proof", "--again")
	if !bytes.HasPrefix(cryptotest.Must(os.ReadFile(s.statePath)), state) {
		t.Error("the rerun has replaced the submissions in the state file")
	}
}

func TestMirrorHoldsTheRoundsOfALostKey(t *testing.T) {
	cluster, s := startMockNetwork(t, enableKeyEpochs)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	cluster.LoseKey()
	rotated, firstLabel := cluster.AdoptKey()
	cluster.AddSubmissions(rotated.GenerateSubmissions(firstLabel, 3))
	cluster.PublishThrough(firstLabel)
	mirror := t.TempDir()
	s.runCommand("", "mirror --to 17 --out", mirror).expectExit(0)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	s.runCommand("", "verify --from 1 --mirror", mirror).expectExit(0, "Round 17 verified", "3 inputs")
}
