package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// rosterLabel is the first label of a roster that round 1 proposes.
const rosterLabel = 2 + protocol.KeyDelay

// startRosterSession has a pending change to five operators, of which the first is the third of the network file.
func startRosterSession(t *testing.T) (*apitest.Cluster, *userSession) {
	cluster, s := startMockNetwork(t, enableKeyEpochs, apitest.WithOpenRound(rosterLabel))
	cluster.ChangeRoster(t, append([]int{3}, make([]int, 4)...), 3)
	return cluster, s
}

// runFirstCommand is runCommand on a machine that has stored no roster.
func (s *userSession) runFirstCommand(input, commandLine string, extraArguments ...string) commandResult {
	s.t.Setenv("XDG_STATE_HOME", s.t.TempDir())
	return s.runCommand(input, commandLine, extraArguments...)
}

func TestCommandsCrossARosterChange(t *testing.T) {
	cluster, s := startRosterSession(t)
	earlier := cluster.AddSubmissions(cluster.GenerateSubmissions(rosterLabel-1, 1))[0]
	cluster.PublishThrough(rosterLabel - 1)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 1, 2)
	receipts := s.runFirstCommand(generatePayloadLines(2), "submit KEY STATE --prefer 5").expectExit(0, `"round":18`)
	s.runFirstCommand(generatePayloadLines(1), "submit KEY STATE --prefer 6").expectExit(exitUsage, "from 1 to 5")
	id := decodeJSONLines[protocol.Receipt](t, receipts)[0].SubmissionID
	receiptsPath := s.writeFile(receipts + string(cryptotest.Must(json.Marshal(earlier))))
	cluster.PublishRound()

	s.runFirstCommand("", "receipt verify", receiptsPath).expectExit(1, "1 valid, 2 invalid", "--amendments")
	s.runFirstCommand("", "lookup", id.String(), earlier.SubmissionID.String()).expectExit(0, "in round 18", "in round 17")
	s.runCommand("", "receipt verify", receiptsPath).expectExit(0, "3 valid")
	s.runFirstCommand("", "verify --from 1 --receipts", receiptsPath).expectExit(0, "Round 18 verified", "3 of 3")
	s.runFirstCommand("", "outputs --round 18").expectExit(0, `"index":1`)
	s.runFirstCommand("", "outputs --round 1 --state", t.TempDir()).expectExit(0, `"round":17`, `"round":18`)
	s.runFirstCommand("", "status").expectExit(0, "5 of 5 operators are ready, and a quorum is 3")
	s.runFirstCommand("", "trace --summary --round 18").expectExit(0, "operator-5-from-2")
	directory := t.TempDir()
	s.runFirstCommand("", "export --round 18 --operator 5 --out", directory).expectExit(0)

	amendmentsPath := s.writeFile(fetchAmendmentsAt(cluster.Servers[3]))
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 3)
	s.runFirstCommand("", "verify --round 18").expectExit(exitUnreachable)
	s.runFirstCommand("", "verify --round 18 --amendments", amendmentsPath).expectExit(0)
	s.runCommand("", "verify --round 18").expectExit(0)

	requestCount := countRequests(cluster)
	s.runFirstCommand("", "verify --transcript", directory, "--receipts", s.writeFile(receipts)).expectExit(0, "2 of 2")
	s.runFirstCommand("", "receipt verify --amendments", amendmentsPath, receiptsPath).expectExit(0, "3 valid")
	unsigned := s.runFirstCommand(generatePayloadLines(1), "encrypt --round 19 --amendments", amendmentsPath).expectExit(0)
	signed := s.runFirstCommand(unsigned, "issuer authorize KEY --amendments", amendmentsPath).expectExit(0)
	if count := countRequests(cluster) - requestCount; count != 0 {
		t.Errorf("the offline commands have sent %d requests, expected 0", count)
	}
	s.runCommand(signed, "submit --encrypted").expectExit(0, `"round":19`)
}

func TestMirrorAndMonitorResumeAcrossRosterChanges(t *testing.T) {
	cluster, s := startRosterSession(t)
	mirror, state := t.TempDir(), t.TempDir()
	resumeBoth := func(lastRound uint64, expectedEvents ...string) {
		t.Helper()
		cluster.AddSubmissions(cluster.FindKey(lastRound).GenerateSubmissions(lastRound, 1))
		cluster.PublishThrough(lastRound)
		s.runFirstCommand("", fmt.Sprint("mirror --to ", lastRound, " --out"), mirror).expectExit(0)
		expectedEvents = append(expectedEvents, fmt.Sprintf("Round %d verified", lastRound))
		s.runFirstCommand("", "monitor --once --overdue-after 24h --state", state).expectExit(0, expectedEvents...)
	}
	resumeBoth(5, "a new roster is approved", "a new roster applies from round 18")
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 1, 2, 3) // Only their states name the others.
	resumeBoth(rosterLabel + 1)
	_, label := cluster.ChangeRoster(t, []int{2, 3, 4, 5, testnet.NewOperator}, 3)
	resumeBoth(label, fmt.Sprint("a new roster applies from round ", label))

	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	s.runFirstCommand("", "verify --from 1 --mirror", mirror).expectExit(0, fmt.Sprintf("Round %d verified", label))
}

func TestEvidenceAndForksOfLaterRostersAreVerified(t *testing.T) {
	cluster, s := startRosterSession(t)
	state, next := t.TempDir(), cluster.FindKey(rosterLabel)
	cluster.PublishThrough(rosterLabel)
	s.runFirstCommand("", "monitor --once --overdue-after 24h --state", state).expectExit(0)

	genuine := cluster.PublishRound().Header
	conflicting := genuine.Header
	conflicting.OutputRoot[0]++
	writeReport := func(first, second protocol.SignedHeader) string {
		return s.writeFile(string(first.Encode()) + string(second.Encode()))
	}
	s.runFirstCommand("", "verify --evidence", writeReport(genuine, next.SignHeader(conflicting))).expectExit(0, "fork")
	s.runFirstCommand("", "verify --evidence", writeReport(genuine, cluster.SignHeader(conflicting))).expectExit(1, "header 2")
	announcement, continued := next.ListRosterChanges()[0].Header, cluster.RunEmptyRounds(nil, 30).Header
	s.runFirstCommand("", "verify --evidence", writeReport(continued, announcement)).expectExit(0, "fork")
	s.runFirstCommand("", "verify --evidence", writeReport(genuine, announcement)).expectExit(1, "can be in one chain")

	// The retired roster adopts another successor, and the operator that stays serves that history.
	fork := cluster.Fork(3)
	fork.PublishRound()
	_, label := fork.ChangeRoster(t, []int{1, 2, 3}, 2)
	fork.PublishThrough(label + 2)
	report := s.runFirstCommand("", "monitor --once --overdue-after 24h --state", state).expectExit(1, "fork")
	s.runFirstCommand("", "verify --evidence", s.writeFile(report[strings.Index(report, "fork"):])).expectExit(0, "fork")
}
