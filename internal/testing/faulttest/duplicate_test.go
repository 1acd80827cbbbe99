package faulttest

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/localcluster"
)

// copyOperatorDirectory returns a copy of the directory of operator that listens on other ports.
func (c *Cluster) copyOperatorDirectory(operator int) string {
	copied := filepath.Join(c.T.TempDir(), "copy")
	c.RequireSuccess(exec.Command("cp", "-Rp", c.GetOperatorDirectory(operator), copied).Run())
	c.EditConfig(copied, func(config *operatordir.Config) {
		config.APIListen, config.PeerListen, config.AdminListen = "127.0.0.1:0", "127.0.0.1:0", "127.0.0.1:0"
	})
	return copied
}

// expectRefusedDuplicate requires "petrel operator run" with flags to exit with expected.
func (c *Cluster) expectRefusedDuplicate(expected error, flags ...string) {
	c.T.Helper()
	command := exec.Command(clustertest.GetExecutable(c.T), append([]string{"operator", "run"}, flags...)...)
	process, err := localcluster.StartProcess(command, filepath.Join(c.T.TempDir(), "duplicate.log"))
	c.RequireSuccess(err)
	c.T.Cleanup(process.Kill)
	if err := process.Wait(c.NewContext()); err == nil || !strings.Contains(err.Error(), expected.Error()) {
		c.T.Errorf("the duplicate with %v ended with %v, expected %q", flags, err, expected)
	}
}

// expectDuplicateMetric requires one of observers to count a refused duplicate of operator.
func (c *Cluster) expectDuplicateMetric(operator int, observers ...int) {
	c.T.Helper()
	name := fmt.Sprintf(`petrel_peer_twin_refusals_total{peer="operator-%d"}`, operator)
	if !slices.ContainsFunc(observers, func(observer int) bool { return c.readMetrics(observer)[name] > 0 }) {
		c.T.Errorf("the metrics of operators %v count no refusal of a duplicate", observers)
	}
}

func TestDuplicateInstancesAreRefused(t *testing.T) {
	const original = 3
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	copied := c.copyOperatorDirectory(original)
	load := c.startUnderLoad()
	c.expectRefusedDuplicate(store.ErrLocked, "--dir", c.GetOperatorDirectory(original))
	c.expectRefusedDuplicate(transport.ErrDuplicateInstance, "--dir", copied)
	c.expectRefusedDuplicate(transport.ErrDuplicateInstance, "--dir", copied, "--trust-data")
	c.expectDuplicateMetric(original, 1)
	c.waitForFullCascade()
	load.Finish()
	c.checkNoLoss(original)
}
