package faulttest

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/testing/clustertest"
)

// mountDirectory puts data.unmounted in place of the running operator's data. As after a mount,
// the path then leads to another directory than the open files are in.
func (c *Cluster) mountDirectory(operator int) {
	path := c.getDataPath(operator)
	c.RequireSuccess(c.GetProcess(operator).Pause())
	c.RequireSuccess(os.Rename(path, path+".hidden"))
	c.RequireSuccess(os.Rename(path+".unmounted", path))
	c.RequireSuccess(c.GetProcess(operator).Resume())
}

func TestDiskThatIsMountedDuringTheWaitForPeersIsUsed(t *testing.T) {
	for _, flags := range [][]string{nil, {"--restored"}} {
		t.Run(fmt.Sprint(flags), func(t *testing.T) {
			c := newSmallCluster(t)
			c.StartOperators(1, 2, 3)
			round := c.WaitForRound(1, c.obtainReceipt(1).Label()).Round
			c.WaitForRound(1, round+1)
			c.KillOperators(1, 2, 3)
			path := c.getDataPath(1)
			c.RequireSuccess(os.Rename(path, path+".unmounted"))
			c.RequireSuccess(c.StartCommand(1, c.NewCommand(1, flags...)))
			c.WaitForLog(`msg="state changed"`+" state=recovering published_round=0 reason=data_lost", 1)
			startTime := c.readMetrics(1)["petrel_start_time_seconds"]
			c.mountDirectory(1)

			c.WaitForRound(1, round) // No peer runs, so only the disk has it.
			c.StartOperators(2, 3)
			c.WaitForReadiness(1)
			if restartTime := c.readMetrics(1)["petrel_start_time_seconds"]; restartTime <= startTime {
				t.Errorf("petrel_start_time_seconds is %v after the restart, expected more than %v", restartTime, startTime)
			}
			if log := c.ReadLog(1); bytes.Count(log, []byte(clustertest.LossMessage)) != 1+len(flags) || len(flags) > 0 && !bytes.Contains(log, []byte("reason="+store.LossRestored)) {
				t.Errorf("expected a loss of the mounted disk only with --restored:\n%s", log)
			}
		})
	}
}

func TestTrustDoesNotPassToADirectoryThatIsMountedLater(t *testing.T) {
	c := newSmallCluster(t)
	c.StartOperators(1, 2, 3)
	c.KillOperators(1)
	path := c.getDataPath(1)
	c.RequireSuccess(os.Rename(path, path+".unmounted"))
	c.replaceDirectory(path, c.copyDirectory(path+".unmounted"))
	c.RequireSuccess(c.StartCommand(1, c.NewCommand(1, "--trust-data")))
	c.obtainReceipt(1)
	c.checkNoLoss(1)
	c.mountDirectory(1)
	c.waitForLoss(1, store.LossCopied)
}
