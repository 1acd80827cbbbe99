package faulttest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
)

func TestFaultsAddUpWithOneOperatorGone(t *testing.T) {
	c := newParallelCluster(t)
	load := c.startUnderLoad()
	c.KillOperators(9)
	// Each operator in turn goes through one procedure of the manual, as soon as the previous one is ready.
	for index, prepareStart := range []func(dataPath string) (flags []string){
		func(path string) []string { c.RequireSuccess(os.RemoveAll(path)); return nil },
		func(path string) []string { c.replaceDirectory(path, c.copyDirectory(path)); return nil },
		func(string) []string { return []string{"--restored"} },
		func(path string) []string { c.flipBit(filepath.Join(path, "identity"), 0.5); return nil },
		func(path string) []string {
			c.replaceDirectory(path, c.copyDirectory(path))
			return []string{"--trust-data"}
		},
		func(path string) []string { c.RequireSuccess(os.RemoveAll(filepath.Join(path, "rounds"))); return nil },
		func(string) []string { return nil },
	} {
		operator := index + 1
		c.RequireSuccess(c.GetProcess(operator).Stop())
		c.RequireSuccess(c.StartCommand(operator, c.NewCommand(operator, prepareStart(c.getDataPath(operator))...)))
		c.WaitForReadiness(operator)
	}
	load.Finish()

	// An operator that has caught up but still abstains must not count toward the margin.
	c.replaceDisks(1)
	c.WaitUntil(func() error {
		_, err := c.Client.GetOperator(1).GetLatestRound(t.Context())
		return err
	})
	c.checkFailureMargin()
}

// replaceDisks restarts operators without their data, and does not wait for them.
func (c *Cluster) replaceDisks(operators ...int) {
	c.KillOperators(operators...)
	for _, operator := range operators {
		c.RequireSuccess(os.RemoveAll(c.getDataPath(operator)))
		c.RequireSuccess(c.StartCommand(operator, c.NewCommand(operator)))
	}
}

func TestTranscriptsSurviveTheRestoresThatStatusAllows(t *testing.T) {
	t.Parallel()
	parameters := clustertest.NewParameters()
	parameters.GenesisTime = time.Now().Add(-20 * parameters.RoundDuration)
	c := NewCluster(t, parameters)
	c.StartOperators(allOperators...)
	lastRound := c.WaitForRound(1, c.obtainReceipt(1).Label()).Round
	isSafe := func(status networkStatus) bool { return status.DiskReplacement.IsSafe }
	c.waitForNetworkStatus(isSafe)
	for operators := range slices.Chunk(allOperators, 4) {
		start := time.Now()
		c.replaceDisks(operators...)
		c.WaitForReadiness(operators...)
		c.waitForNetworkStatus(isSafe)
		t.Logf("operators %v restored %d rounds in %v", operators, lastRound, time.Since(start))
		for _, operator := range operators {
			for round := range lastRound {
				_, err := os.Stat(c.getDataPath(operator, "rounds", fmt.Sprint(round+1), protocol.ManifestFile))
				c.RequireSuccess(err)
			}
		}
	}
	for round := uint64(1); round <= lastRound; round++ {
		c.VerifyTranscript(int(round)%OperatorCount+1, round)
	}
	if lost := c.waitForNetworkStatus(isSafe).DiskReplacement.UnderReplicated; len(lost) > 0 {
		t.Errorf("rounds %v have too few copies", lost)
	}
}
