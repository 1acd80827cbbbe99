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

func TestRollingUpgradeFromRelease030KeepsReceiptsAndWallets(t *testing.T) {
	oldExecutable := os.Getenv("PETREL_030_EXECUTABLE")
	if oldExecutable == "" {
		t.Skip("needs PETREL_030_EXECUTABLE")
	}
	t.Parallel()
	acquireSlots(t, OperatorCount)
	parameters := clustertest.NewParameters()
	parameters.RoundDuration, parameters.MinRoundSize = 4*time.Second, 5
	c := &Cluster{clustertest.OpenCluster(t, localcluster.Options{
		Directory: t.TempDir(), Executable: oldExecutable, OperatorCount: OperatorCount, Parameters: parameters,
	})}
	c.RequireSuccess(c.StartAll(c.NewContext()))
	load := c.StartLoad(clustertest.NewWorkload())
	var receipts []byte
	submitWithOldWallet := func(entry int) {
		output, err := c.runCommand(oldExecutable, "submit", "--network", c.GetNetworkPath(), "--issuer-key", c.GetIssuerKeyPath(), "--random", "5", "--prefer", fmt.Sprint(entry))
		c.RequireSuccess(err)
		receipts = append(receipts, output...)
	}
	for _, operator := range allOperators {
		submitWithOldWallet(operator)
		c.RequireSuccess(c.GetProcess(operator).Stop())
		c.StartOperators(operator)
		c.WaitForReadiness(allOperators...)
	}
	submitWithOldWallet(1)
	lastRound := c.Network.OpenRound(time.Now()) + 1
	c.WaitForRound(1, lastRound)
	load.Finish()
	c.checkNoLoss(allOperators...)

	receiptsPath := filepath.Join(t.TempDir(), "receipts.jsonl")
	c.RequireSuccess(os.WriteFile(receiptsPath, receipts, 0o600))
	expected := fmt.Appendf(nil, "honoured: %[1]d of %[1]d", 5*(OperatorCount+1))
	for _, verifier := range []string{oldExecutable, clustertest.GetExecutable(t)} {
		output, err := c.runCommand(verifier, "verify", "--network", c.GetNetworkPath(), "--from", "1", "--to", fmt.Sprint(lastRound), "--receipts", receiptsPath)
		if err != nil || !bytes.Contains(output, expected) {
			t.Errorf("%s verify: error %v, expected %q in:\n%s", verifier, err, expected, output)
		}
	}
}
