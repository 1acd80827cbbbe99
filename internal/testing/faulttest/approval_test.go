package faulttest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
)

// writeDraft returns the path of a new draft with the flags of "network amend".
func (c *Cluster) writeDraft(flags ...string) string {
	c.T.Helper()
	path := filepath.Join(c.T.TempDir(), "draft.json")
	draft, err := c.runCommand(clustertest.GetExecutable(c.T), append([]string{"network", "amend", "--network", c.GetNetworkPath()}, flags...)...)
	c.RequireSuccess(err)
	c.RequireSuccess(os.WriteFile(path, draft, 0o644))
	return path
}

func (c *Cluster) approveDraft(operator int, path string) error {
	_, err := c.runCommand(clustertest.GetExecutable(c.T), "operator", "approve", "--dir", c.GetOperatorDirectory(operator), path)
	return err
}

func TestApprovalRefusesTheAddressOfAPendingAmendment(t *testing.T) {
	c := startSteppedCluster(t) // No round closes, so every amendment stays pending.
	first, duplicate := c.writeDraft("--peer-address", "1=127.0.0.1:7001"), c.writeDraft("--peer-address", "2=127.0.0.1:7001")
	c.RequireSuccess(c.approveDraft(1, first))
	c.RequireSuccess(c.approveDraft(1, duplicate)) // A draft without a quorum must block none.
	c.RequireSuccess(c.approveDraft(2, first))
	c.WaitUntil(func() error {
		if err := c.approveDraft(1, duplicate); err == nil || !strings.Contains(err.Error(), "have the same peer_address") {
			return fmt.Errorf("error %v, expected a conflict of peer_address", err)
		}
		return nil
	})
	c.RequireSuccess(c.approveDraft(1, first))
	c.RequireSuccess(c.approveDraft(1, c.writeDraft("--peer-address", "2=127.0.0.1:7002")))
}

func TestDraftExpiresDuringAnOutage(t *testing.T) {
	c := startSteppedCluster(t)
	approved, late := c.writeDraft("--max-round-size", "500", "--expiry-round", "1"), c.writeDraft("--max-round-size", "600", "--expiry-round", "1")
	current := c.writeDraft("--max-round-size", "700", "--expiry-round", "2")
	c.RequireSuccess(c.approveDraft(1, approved))
	c.KillOperators(2, 3)
	c.setClockOffset(1, time.Until(c.Network.Cutoff(1))+time.Second)
	if err := c.approveDraft(1, late); err == nil || !strings.Contains(err.Error(), protocol.ErrAmendmentExpired.Error()) {
		t.Errorf("error %v, expected %v", err, protocol.ErrAmendmentExpired)
	}
	c.RequireSuccess(c.approveDraft(1, approved))
	c.RequireSuccess(c.approveDraft(1, current))
}
