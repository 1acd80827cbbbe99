package faulttest

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/localcluster"
)

// This follows docs/upgrading.md under load. Operator 9 stops with the others, but starts the old binary by mistake.
func TestUpgradeFromPreviousReleaseLosesNothing(t *testing.T) {
	previousExecutable := os.Getenv("PETREL_PREVIOUS_EXECUTABLE")
	if previousExecutable == "" {
		t.Skip("needs PETREL_PREVIOUS_EXECUTABLE")
	}
	t.Parallel()
	currentExecutable := clustertest.GetExecutable(t)
	acquireSlots(t, OperatorCount)
	parameters := clustertest.NewParameters()
	parameters.RoundDuration, parameters.MinRoundSize = 6*time.Second, 5
	c := &Cluster{clustertest.OpenCluster(t, localcluster.Options{
		Directory: t.TempDir(), Executable: previousExecutable, OperatorCount: OperatorCount, Parameters: parameters,
	})}
	c.RequireSuccess(c.StartAll(c.NewContext()))
	load := c.StartLoad(clustertest.NewWorkload())
	var receipts []byte
	submitWithPreviousWallet := func(flags ...string) {
		arguments := []string{"submit", "--network", c.GetNetworkPath(), "--issuer-key", c.GetIssuerKeyPath(), "--random", "5"}
		output, err := c.runCommand(previousExecutable, append(arguments, flags...)...)
		c.RequireSuccess(err)
		receipts = append(receipts, output...)
	}
	submitWithPreviousWallet("--wait")
	submitWithPreviousWallet("--prefer", "9")
	outstanding := c.obtainReceipt(1)

	for _, operator := range allOperators {
		c.RequireSuccess(c.GetProcess(operator).Stop())
	}
	label := outstanding.record.ID.Label
	for _, operator := range allOperators {
		if bytes.Contains(c.ReadLog(operator), fmt.Appendf(nil, "msg=published round=%d ", label)) {
			t.Fatalf("operator %d published round %d before it stopped, so no receipt is outstanding", operator, label)
		}
	}
	c.StartOperators(listOthers(9)...)
	c.RequireSuccess(c.StartOperator(9))
	c.WaitForLog("this operator must upgrade", 9)
	c.WaitForLog("the peer must upgrade", 1)
	c.RequireSuccess(c.GetProcess(9).Stop())
	c.StartOperators(9)

	submitWithPreviousWallet("--wait")
	c.waitForFullCascade()
	load.Finish(recordReceipts(outstanding))
	c.checkNoLoss(allOperators...)

	receiptsPath := filepath.Join(t.TempDir(), "receipts.jsonl")
	c.RequireSuccess(os.WriteFile(receiptsPath, receipts, 0o600))
	lastRound := fmt.Sprint(c.GetStatus(1).LatestRound)
	for _, verifier := range []string{previousExecutable, currentExecutable} {
		const expected = "honoured: 15 of 15"
		output, err := c.runCommand(verifier, "verify", "--network", c.GetNetworkPath(),
			"--from", "1", "--to", lastRound, "--receipts", receiptsPath)
		if err != nil || !bytes.Contains(output, []byte(expected)) {
			t.Errorf("%s verify: error %v, expected %q in:\n%s", verifier, err, expected, output)
		}
	}
}
