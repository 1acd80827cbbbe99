package faulttest

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/localcluster"
)

func TestDuplicateInstancesAreRefused(t *testing.T) {
	const original = 3
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	copied := filepath.Join(t.TempDir(), "copy")
	c.RequireSuccess(exec.Command("cp", "-Rp", c.GetOperatorDirectory(original), copied).Run())
	c.EditConfig(copied, func(config *operatordir.Config) {
		config.APIListen, config.PeerListen, config.AdminListen = "127.0.0.1:0", "127.0.0.1:0", "127.0.0.1:0"
	})
	load := c.startUnderLoad()
	for _, duplicate := range []struct {
		flags    []string
		expected error
	}{
		{[]string{"--dir", c.GetOperatorDirectory(original)}, store.ErrLocked},
		{[]string{"--dir", copied}, transport.ErrDuplicateInstance},
		{[]string{"--dir", copied, "--trust-data"}, transport.ErrDuplicateInstance},
	} {
		command := exec.Command(clustertest.GetExecutable(t), append([]string{"operator", "run"}, duplicate.flags...)...)
		process, err := localcluster.StartProcess(command, filepath.Join(t.TempDir(), "duplicate.log"))
		c.RequireSuccess(err)
		t.Cleanup(process.Kill)
		if err := process.Wait(c.NewContext()); err == nil || !strings.Contains(err.Error(), duplicate.expected.Error()) {
			t.Errorf("the duplicate with %v ended with %v, expected %q", duplicate.flags, err, duplicate.expected)
		}
	}
	if c.readMetrics(1)[`petrel_peer_twin_refusals_total{peer="operator-3"}`] == 0 {
		t.Error("the metrics of operator 1 count no refusal of a duplicate")
	}
	c.waitForFullCascade()
	load.Finish()
	c.checkNoLoss(original)
}
