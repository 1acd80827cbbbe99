package opstest

import (
	"os"
	"testing"

	"petrel.example/petrel/internal/testing/clustertest"
)

func TestRollingRestartUnderLoad(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	load := n.StartLoad(clustertest.NewWorkload())
	for index := 1; index <= 9; index++ {
		if index%3 == 1 {
			n.waitForCutoff(n.getOpenRound()) // This restart interrupts agreement and the cascade.
		}
		n.stopOperator(index)
		n.requireReceipts()
		n.checkError(n.StartOperator(index))
		n.waitUntilAllReady()
		n.requireReceipts()
	}
	n.finishLoad(load)
	n.submitPayload()
	n.expectOutput(0, "Receipts honoured: 1 of 1", "petrel verify --from 1 --receipts receipts.jsonl")
}

func TestRestoreFromBackupUnderLoad(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	load := n.StartLoad(clustertest.NewWorkload())
	n.submitPayload()
	n.runCommand("tar -C operator-1 -czf backup-1.tar.gz identity.key share.key config.toml operator.json network.json")
	n.stopOperator(2)
	n.runCommand("tar -C operator-2 -czf backup-2.tar.gz .")
	n.checkError(n.StartOperator(2))
	n.waitUntilAllReady()
	_, missedRound := n.submitPayload()

	for index, reason := range map[int]string{1: "missing", 2: "copied"} {
		n.GetProcess(index).Kill()
		n.checkError(os.RemoveAll(n.GetOperatorDirectory(index)))
		n.checkError(os.Mkdir(n.GetOperatorDirectory(index), 0o700))
		n.runCommand("tar -C operator-%d -xzf backup-%d.tar.gz", index, index)
		n.checkError(n.StartOperator(index))
		n.waitForFileText("reason="+reason, "logs/operator-%d.log", index)
	}
	n.waitUntilAllReady()
	n.requireReceipts()
	n.finishLoad(load)
	for index := 1; index <= 2; index++ {
		n.waitForOutput("Receipts honoured: 1 of 1", "petrel verify --round %d --operator %d --receipts receipts.jsonl", missedRound, index)
	}

	// Five operators can publish only with the votes and key shares of both restored ones.
	for index := 1; index <= 2; index++ {
		n.waitForMetric(index, "petrel_abstaining 0")
	}
	for index := 6; index <= 9; index++ {
		n.stopOperator(index)
	}
	_, round := n.submitPayload()
	n.expectOutput(0, "5 shuffles", "petrel verify --round %d", round)
}
