package faulttest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"petrel.example/petrel/internal/testing/clustertest"
)

func TestApprovalRefusesTheAddressOfAPendingAmendment(t *testing.T) {
	c := startSteppedCluster(t) // No round closes, so every amendment stays pending.
	executable := clustertest.GetExecutable(t)
	draftMove := func(change string) string {
		path := filepath.Join(t.TempDir(), "draft.json")
		draft, err := c.runCommand(executable, "network", "amend", "--network", c.GetNetworkPath(), "--peer-address", change)
		c.RequireSuccess(err)
		c.RequireSuccess(os.WriteFile(path, draft, 0o644))
		return path
	}
	approveDraft := func(operator int, path string) error {
		_, err := c.runCommand(executable, "operator", "approve", "--dir", c.GetOperatorDirectory(operator), path)
		return err
	}
	first, duplicate := draftMove("1=127.0.0.1:7001"), draftMove("2=127.0.0.1:7001")
	c.RequireSuccess(approveDraft(1, first))
	c.RequireSuccess(approveDraft(1, duplicate)) // A draft without a quorum must block none.
	c.RequireSuccess(approveDraft(2, first))
	c.WaitUntil(func() error {
		if err := approveDraft(1, duplicate); err == nil || !strings.Contains(err.Error(), "have the same peer_address") {
			return fmt.Errorf("error %v, expected a conflict of peer_address", err)
		}
		return nil
	})
	c.RequireSuccess(approveDraft(1, first))
	c.RequireSuccess(approveDraft(1, draftMove("2=127.0.0.1:7002")))
}
