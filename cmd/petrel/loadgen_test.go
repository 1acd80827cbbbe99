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
