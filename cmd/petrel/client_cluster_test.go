package main

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
)

func startOperatorProcesses(t *testing.T, operatorCount int, roundDuration time.Duration) (*clustertest.Cluster, *userSession) {
	parameters := protocol.NewDefaultParameters()
	parameters.RoundDuration, parameters.MinRoundSize = roundDuration, 1
	parameters.MaxMessageDelay, parameters.ReleaseDelay = 250*time.Millisecond, time.Second
	cluster := clustertest.StartCluster(t, operatorCount, parameters)
	return cluster, &userSession{t, cluster.GetNetworkPath(), cluster.GetIssuerKeyPath(), t.TempDir() + "/state"}
}

func TestUserCommandsOnOperatorProcesses(t *testing.T) {
	t.Parallel()
	cluster, s := startOperatorProcesses(t, 5, 15*time.Second)
	follower := startProcess(t, s.listArguments("outputs --round 1 --follow --prefer 1,2")...)
	cluster.GetProcess(1).Kill()
	cluster.GetProcess(2).Pause()
	defer cluster.GetProcess(2).Kill()

	payloads := generatePayloadLines(70)
	receipts := s.runCommand(payloads, "submit --wait --prefer 1,2 KEY STATE").expectExit(0)
	lastRound := uint64(0)
	for _, receipt := range decodeJSONLines[receiptLine](t, receipts) {
		lastRound = max(lastRound, receipt.PublishedRound)
	}
	s.runCommand(receipts, fmt.Sprint("verify --receipts - --from 1 --to ", lastRound)).expectExit(0, "Receipts honoured: 70 of 70")
	directory := t.TempDir()
	s.runCommand("", fmt.Sprint("export --round ", lastRound, " --out"), directory).expectExit(0)
	s.runCommand("", "verify --transcript", directory).expectExit(0, "3 shuffles")
	s.runCommand("", fmt.Sprint("trace --round ", lastRound)).expectExit(0, `"name":"Shuffle"`, `"name":"busy cores"`, "No details from operator 1")

	follower.WaitUntil("70 outputs", func() bool { return strings.Count(follower.ReadLog(), "\"}\n") >= 70 })
	var published []string
	for _, output := range decodeJSONLines[client.Output](t, follower.ReadLog()) {
		published = append(published, hex.EncodeToString(output.Payload))
	}
	if slices.Sort(published); !slices.Equal(published, slices.Sorted(strings.FieldsSeq(payloads))) {
		t.Errorf("the follower printed %d outputs that differ from the 70 payloads", len(published))
	}
}
