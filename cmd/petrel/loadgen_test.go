package main

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"petrel.example/petrel/internal/tool/loadgen"
)

func TestTwoLoadGeneratorsOutliveTheBusyEntries(t *testing.T) {
	t.Parallel()
	cluster, s := startOperatorProcesses(t, 5, 8*time.Second)
	commandLine := fmt.Sprintf("loadgen KEY --first-round %d --rounds 2 --burst-rate 30 --burst-duration 2s --cutoff-margin 5s --copy-share 0.2",
		cluster.Network.OpenRound(time.Now())+1)
	var histories []string
	var generators []*backgroundProcess
	for _, batchSize := range []string{"1", "7"} {
		history := s.writeFile("")
		histories = append(histories, history)
		generators = append(generators, startProcess(t, s.listArguments(commandLine, "--batch-size", batchSize, "--history", history)...))
	}
	generators[0].WaitForOutput("sent 60 submissions")
	cluster.GetProcess(1).Kill()
	cluster.GetProcess(2).Pause()
	defer cluster.GetProcess(2).Kill()
	for _, generator := range generators {
		generator.WaitForExit(0)
	}
	var report loadgen.Report
	err := json.Unmarshal([]byte(s.runCommand("", "loadgen check --json", histories...).expectExit(0)), &report)
	inputCount := 0
	for _, round := range report.Rounds {
		inputCount += round.InputCount
	}
	if err != nil || report.Outcomes[loadgen.OutcomeReceipt] != 240 || inputCount != 240 {
		t.Errorf("report %+v and error %v, expected 240 receipts and inputs", report, err)
	}
}

func TestLookupsAndSummariesOfTwoGenerators(t *testing.T) {
	t.Parallel()
	cluster, s := startOperatorProcesses(t, 3, 4*time.Second)
	// Round 1 and round 2 are published first, so that random IDs have proofs.
	commandLine := fmt.Sprintf("loadgen KEY --first-round %d --burst-rate 20 --burst-duration 2s --cutoff-margin 2s --lookup-rate 100 --warm-connections 10",
		max(cluster.Network.OpenRound(time.Now()), 1)+2)
	var histories, summaries []string
	var generators []*backgroundProcess
	for index := range 2 {
		histories, summaries = append(histories, s.writeFile("")), append(summaries, s.writeFile(""))
		arguments := s.listArguments(commandLine, "--history", histories[index], "--summary", summaries[index])
		generators = append(generators, startProcess(t, arguments...))
	}
	for _, generator := range generators {
		generator.WaitForExit(0)
	}
	output := s.runCommand("", "loadgen check --json", summaries...).expectExit(0)
	if expected := s.runCommand("", "loadgen check --json", histories...).expectExit(0); output != expected {
		t.Errorf("the summaries give %s, and the histories %s", output, expected)
	}
	for _, duplicate := range []string{summaries[0], histories[0]} {
		s.runCommand("", "loadgen check", summaries[0], duplicate).expectExit(exitUsage, "is already merged")
	}
	var report loadgen.Report
	if err := json.Unmarshal([]byte(output), &report); err != nil || report.SubmissionCount != 80 || report.Lookups == nil {
		t.Fatalf("report %s and error %v, expected 80 submissions and lookups", output, err)
	}
	publishedCount, expiredCount := report.Lookups.Outcomes["published"], report.Lookups.Outcomes["expired"]
	if publishedCount == 0 || expiredCount == 0 || report.Lookups.ProofLatency.Count != publishedCount+expiredCount {
		t.Errorf("lookups %+v, expected proofs of both kinds", report.Lookups)
	}

	if count := report.Lookups.RoundProofLatency.Count; count == 0 || count >= report.Lookups.ProofLatency.Count {
		t.Errorf("lookups %+v, expected some but not all proofs during the round", report.Lookups)
	}

	// A generator without submissions has published IDs only from the round of the others.
	output = s.runCommand("", "loadgen KEY --burst-rate 0 --burst-duration 1s --lookup-rate 500 --json").expectExit(0)
	var later loadgen.Report
	if err := json.Unmarshal([]byte(output), &later); err != nil || later.Lookups == nil || later.Lookups.Outcomes["published"] == 0 {
		t.Errorf("report %s and error %v, expected proofs of publication", output, err)
	}
}

func TestSingleAttemptsDoNotFailOver(t *testing.T) {
	t.Parallel()
	cluster, s := startOperatorProcesses(t, 3, 4*time.Second)
	cluster.GetProcess(1).Kill()
	commandLine := "loadgen KEY --single-attempt --seed 1 --batch-size 2 --burst-rate 80 --burst-duration 1s --cutoff-margin 3s --busy-entries 1 --busy-share 0.3 --json"
	var report loadgen.Report
	err := json.Unmarshal([]byte(s.runCommand("", commandLine).expectExit(0)), &report)
	failureCount := report.Outcomes[loadgen.OutcomeNoResponse]
	if err != nil || failureCount == 0 || report.ReceiptLatency.Count == 0 || report.FailureLatency.Count != 80-report.ReceiptLatency.Count {
		t.Errorf("report %+v and error %v, expected 80 receipts and unanswered submissions in all", report, err)
	}
}
