package faulttest

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/localcluster"
	"petrel.example/petrel/protocol"
)

var previousExecutable = flag.String("previous-executable", os.Getenv("PETREL_PREVIOUS_EXECUTABLE"), "the petrel binary of release 0.2.0, for TestRollingUpgradeUnderLoad")

// runCommand returns the standard output of executable.
func (c *Cluster) runCommand(executable string, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := exec.Command(executable, arguments...)
	command.Stderr, command.Env = &stderr, append(os.Environ(), "XDG_STATE_HOME="+c.T.TempDir())
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w\n%s", arguments, err, &stderr)
	}
	return output, err
}

// approveOnTimeMarker follows the manual's procedure for an operator that will never upgrade.
func (c *Cluster) approveOnTimeMarker(approvers ...int) {
	executable, draftPath := clustertest.GetExecutable(c.T), filepath.Join(c.T.TempDir(), "marker.json")
	draft, err := c.runCommand(executable, "network", "amend", "--network", c.GetNetworkPath(), "--marker", "2")
	c.RequireSuccess(err)
	c.RequireSuccess(os.WriteFile(draftPath, draft, 0o644))
	for _, operator := range approvers {
		c.WaitUntil(func() error {
			_, err := c.runCommand(executable, "operator", "approve", "--dir", c.GetOperatorDirectory(operator), draftPath)
			return err
		})
	}
}

// findOnTimeRound returns the first round with IsOnTimeEnforced, or 0 if the marker is not adopted.
func (c *Cluster) findOnTimeRound() uint64 {
	c.WaitUntil(func() error { return c.Client.RefreshConfiguration(c.T.Context()) })
	configuration := c.Client.Configuration()
	if adopted := configuration.Amendments(protocol.MaxRound); configuration.LatestSettings().IsOnTimeEnforced {
		return adopted[len(adopted)-1].Round + protocol.AmendmentDelay
	}
	return 0
}

func (c *Cluster) waitForOnTimeMarker() (onTimeRound uint64) {
	c.WaitUntil(func() error {
		if onTimeRound = c.findOnTimeRound(); onTimeRound == 0 {
			return fmt.Errorf("marker %d is not adopted", protocol.OnTimeMarker)
		}
		return nil
	})
	return onTimeRound
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	if *previousExecutable == "" {
		t.Skip("needs -previous-executable or PETREL_PREVIOUS_EXECUTABLE")
	}
	t.Parallel()
	for _, ninth := range []string{"upgrades", "is gone", "upgrades late"} {
		t.Run("the ninth operator "+ninth, func(t *testing.T) {
			t.Parallel()
			acquireSlots(t, OperatorCount)
			parameters := clustertest.NewParameters()
			parameters.RoundDuration, parameters.MinRoundSize = 3*time.Second, 5
			c := &Cluster{clustertest.OpenCluster(t, localcluster.Options{
				Directory: t.TempDir(), Executable: *previousExecutable, OperatorCount: OperatorCount, Parameters: parameters,
			})}
			c.RequireSuccess(c.StartAll(c.NewContext()))
			load := c.StartLoad(clustertest.NewWorkload())
			upgradeOperator := func(operator int) {
				c.RequireSuccess(c.GetProcess(operator).Stop())
				c.StartOperators(operator)
				c.waitForMixedRound(operator)
			}
			if ninth == "is gone" {
				c.KillOperators(9)
			}
			for _, operator := range listOthers(9) {
				upgradeOperator(operator)
			}
			if c.waitForMixedRound(1); c.findOnTimeRound() != 0 {
				t.Fatal("the marker is adopted before operator 9 has upgraded")
			}
			if ninth == "upgrades" {
				upgradeOperator(9)
			} else {
				c.approveOnTimeMarker(1, 2, 3, 4, 5)
			}
			onTimeRound := c.waitForOnTimeMarker()
			c.WaitForRound(1, onTimeRound+1)
			if ninth == "upgrades late" {
				c.WaitForLog("this operator must upgrade", 9)
				upgradeOperator(9)
			}
			load.Finish()
			c.checkNoLoss(allOperators...)
			for round := uint64(1); round <= onTimeRound+1; round++ {
				c.VerifyTranscript(1, round)
			}
			_, err := c.runCommand(*previousExecutable, "submit", "--network", c.GetNetworkPath(), "--issuer-key", c.GetIssuerKeyPath(), "--random", "5", "--wait")
			c.RequireSuccess(err)

			c.RequireSuccess(c.GetProcess(1).Stop())
			c.RequireSuccess(c.StartOperator(1))
			c.WaitForLog("unsupported data format version 4", 1)
			<-c.GetProcess(1).Done()
		})
	}
}
