package faulttest

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/testing/clustertest"
)

func (c *Cluster) checkNoLoss(operators ...int) {
	c.T.Helper()
	for _, operator := range operators {
		if bytes.Contains(c.ReadLog(operator), []byte(clustertest.LossMessage)) {
			c.T.Errorf("operator %d logged %q", operator, clustertest.LossMessage)
		}
	}
}

func (c *Cluster) waitForLoss(operator int, expected store.Loss) {
	c.T.Helper()
	c.WaitForLog(fmt.Sprintf("reason=%s\n", expected), operator)
}

func (c *Cluster) copyDirectory(source string) string {
	destination := filepath.Join(c.T.TempDir(), "copy")
	c.RequireSuccess(os.CopyFS(destination, os.DirFS(source)))
	return destination
}

func (c *Cluster) replaceDirectory(path, replacement string) {
	c.RequireSuccess(os.RemoveAll(path))
	c.RequireSuccess(os.Rename(replacement, path))
}

// takeSnapshot returns a function that rolls the database of a stopped operator back to its present
// state. Like a snapshot of the machine, it keeps the inodes that the identity covers, and includes .last-store-*.
func (c *Cluster) takeSnapshot(operator int) (restore func()) {
	findCommitTag := func() string { return cryptotest.Must(filepath.Glob(c.getDataPath(operator, "commit-*")))[0] }
	path, tagPath := c.getDataPath(operator, "state"), findCommitTag()
	snapshot := c.copyDirectory(path)
	lastUsedPath := cryptotest.Must(filepath.Glob(filepath.Join(c.GetOperatorDirectory(operator), ".last-store-*")))[0]
	lastUsed := cryptotest.Must(os.ReadFile(lastUsedPath))
	return func() {
		c.RequireSuccess(os.WriteFile(lastUsedPath, lastUsed, 0))
		c.replaceDirectory(path, snapshot)
		c.RequireSuccess(syscall.Rename(findCommitTag(), tagPath))
	}
}

// checkCatchUp starts operator, which must name no latest round before expectedRound.
func (c *Cluster) checkCatchUp(operator int, expectedRound uint64, flags ...string) {
	c.T.Helper()
	c.RequireSuccess(c.StartCommand(operator, c.NewCommand(operator, flags...)))
	c.WaitUntil(func() error {
		latest, err := c.Client.GetOperator(operator).GetLatestRound(c.T.Context())
		if err == nil && latest.Round < expectedRound {
			c.T.Errorf("operator %d first names round %d as the latest, expected at least %d", operator, latest.Round, expectedRound)
		}
		return err
	})
	c.WaitForReadiness(operator)
}

func TestReplacedDataDirectories(t *testing.T) {
	const emptied, copiedBack, restored, rolledBack, moved = 2, 3, 4, 5, 6
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	load := c.startUnderLoad()
	firstRound := c.waitForFullCascade().Round
	c.KillOperators(copiedBack, restored, rolledBack, moved)
	backup, snapshots := c.copyDirectory(c.getDataPath(copiedBack)), []func(){c.takeSnapshot(restored), c.takeSnapshot(rolledBack)}
	c.replaceDirectory(c.getDataPath(moved), c.copyDirectory(c.getDataPath(moved)))
	c.StartOperators(copiedBack, restored, rolledBack)
	c.checkCatchUp(moved, firstRound, "--trust-data")
	c.checkNoLoss(moved)

	lastRound := c.waitForFullCascade().Round
	submission := c.obtainReceipt(emptied)
	c.KillOperators(emptied, copiedBack, restored, rolledBack)
	c.RequireSuccess(os.RemoveAll(c.getDataPath(emptied)))
	c.replaceDirectory(c.getDataPath(copiedBack), backup)
	for _, restore := range snapshots {
		restore()
	}
	// Only its peers can tell this operator that it has forgotten its signatures.
	c.checkCatchUp(rolledBack, lastRound)
	c.waitForLoss(rolledBack, "rollback")
	c.checkCatchUp(emptied, lastRound)
	c.waitForLoss(emptied, store.LossMissing)
	c.checkCatchUp(copiedBack, lastRound)
	c.waitForLoss(copiedBack, store.LossCopied)
	c.checkCatchUp(restored, lastRound, "--restored")
	c.waitForLoss(restored, store.LossRestored)

	// The four are full members again: a quorum that needs all of them publishes.
	c.waitForFullCascade()
	c.VerifyTranscript(emptied, firstRound)
	c.KillOperators(6, 7, 8, 9)
	c.checkShufflers(c.waitForMixedRound(emptied), []int{1, 2, 3, 4, 5})
	load.Finish(recordReceipts(submission))
}

func TestEmptyDiskDoesNotJoinUninformedOperators(t *testing.T) {
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	load := c.startUnderLoad()
	c.KillOperators(6, 7, 8, 9)
	submission := c.obtainReceipt(5)
	round := c.WaitForRound(5, submission.Label())

	// Operator 5 forgets that round, and then meets only the four that missed it.
	c.KillOperators(1, 2, 3, 4, 5)
	c.RequireSuccess(os.RemoveAll(c.getDataPath(5)))
	for operator := 5; operator <= 9; operator++ {
		c.RequireSuccess(c.StartCommand(operator, c.NewCommand(operator)))
	}
	c.checkNoQuorum(6, 7, 8, 9)
	c.sleepUntilCutoff(c.Client.GetOpenRound()+1, 0)
	c.checkRefusal(c.postSubmission(5, c.encryptSubmission(c.Client.GetOpenRound())), http.StatusServiceUnavailable, wire.CodeRecovering)
	c.checkRefusal(c.getPath(6, "/v1/rounds/%d", round.Round), http.StatusNotFound, wire.CodeNotFound)

	c.StartOperators(1, 2, 3, 4)
	if header := c.WaitForRound(5, round.Round).Header; header != round.Header {
		t.Errorf("round %d has header %v, expected %v", round.Round, header, round.Header)
	}
	c.waitForFullCascade()
	load.Finish(recordReceipts(submission))
}

func TestCatchUpAfterManyRounds(t *testing.T) {
	t.Parallel()
	// The network starts with overdue empty rounds, several times what one message carries.
	const overdueRoundCount = 100
	parameters := clustertest.NewParameters()
	parameters.GenesisTime = time.Now().Add(-overdueRoundCount * parameters.RoundDuration)
	c := NewCluster(t, parameters)
	c.StartOperators(allOperators...)
	c.WaitForRound(9, 1)
	c.KillOperators(9)
	c.WaitForRound(1, overdueRoundCount)
	load := c.StartLoad(clustertest.NewWorkload())
	c.waitForMixedRound(1)
	missed := c.waitForMixedRound(1)

	c.checkCatchUp(9, missed.Round)
	c.waitForFullCascade()
	for round := missed.Round; round > 0; round-- {
		c.VerifyTranscript(9, round)
	}
	if shufflers := c.WaitForRound(9, missed.Round).Shufflers; len(shufflers) < 5 {
		t.Errorf("the backfilled round %d has shufflers %v, expected at least 5", missed.Round, shufflers)
	}
	load.Finish()
}
