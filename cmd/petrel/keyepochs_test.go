package main

import (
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
	"petrel.example/petrel/protocol"
)

func enableKeyEpochs(proposal *protocol.NetworkProposal) {
	proposal.KeyEpochDuration = protocol.MinEpochRoundCount * proposal.RoundDuration
}

func publishUntilRound(cluster *apitest.Cluster, lastRound uint64) {
	for round := uint64(0); round < lastRound; {
		round = cluster.PublishRound().Header.Round
	}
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
	publishUntilRound(cluster, 29)
	response := cryptotest.Must(http.Get(cluster.Servers[0].URL + "/v1/amendments"))
	defer response.Body.Close()
	amendmentsPath := s.writeFile(string(cryptotest.Must(io.ReadAll(response.Body))))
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

// The network file does not show that the network rotates, and the honest batch is invalid under its key.
func TestVerifyRefusesEvidenceWithoutAKeyHeaderInAnUpgradedNetwork(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.PublishRound(protocol.KeyEpochMarker.Amendment())
	publishUntilRound(cluster, 1+protocol.AmendmentDelay)
	rotated, firstLabel := cluster.AdoptKey()
	batch := rotated.NewBatch(1, rotated.GenerateSubmissions(firstLabel, 1))
	evidence := roundrecord.Evidence{Version: 1, Kind: protocol.EvidenceInvalidBatch, Round: firstLabel, Operator: 1}
	evidence.Batches = append(evidence.Batches, batch.SignedBatchHeader)
	path := s.writeFile(string(canonical.EncodeJSON(evidence)))
	bodyPath := filepath.Join(filepath.Dir(path), fmt.Sprint(batch.Header.Body))
	cryptotest.Must(0, os.WriteFile(bodyPath, batch.Submissions[0][:], 0o644))

	s.runCommand("", "verify --evidence", path).expectExit(1, "key_header is missing")
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	s.runCommand("", "verify --evidence", path).expectExit(0, "holds only if the network had not rotated its key")
}
