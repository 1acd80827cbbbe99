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
