package faulttest

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/protocol"
)

func TestStartOnAFullDiskPrunesWhatHasACopy(t *testing.T) {
	const withPeer, withMirror = 1, 2
	// The filler stands for a transcript that takes up the rest of the disk.
	const fillScript = `cat /dev/zero >"$0/rounds/1/filler" 2>/dev/null; exec "$@"`
	requireNamespaces(t)
	c := newSmallCluster(t)
	c.StartOperators(1, 2, 3)
	for _, operator := range []int{withPeer, withMirror} {
		c.VerifyTranscript(operator, 1)
		c.VerifyTranscript(operator, 2)
	}
	mirror, lastRound := t.TempDir(), c.Client.GetOpenRound()
	c.RequireSuccess(os.CopyFS(filepath.Join(mirror, "rounds", "1"), os.DirFS(c.getDataPath(withMirror, "rounds", "1"))))

	for _, operator := range []int{withPeer, withMirror} {
		c.WaitForRound(operator, lastRound+1)
		c.KillOperators(operator)
		c.EditConfig(c.GetOperatorDirectory(operator), func(config *operatordir.Config) {
			if config.Retention.Duration = time.Millisecond; operator == withMirror {
				config.Mirror = mirror
			}
		})
		path := c.getDataPath(operator)
		command := exec.Command("sh", append([]string{"-c", fillScript, path}, c.NewCommand(operator, "--trust-data").Args...)...)
		c.RequireSuccess(c.StartCommand(operator, wrapWithSmallDisk(path, command)))
		c.WaitForReadiness(operator)
		c.checkRefusal(c.getPath(operator, "/v1/rounds/1/transcript/%s", protocol.ManifestFile), http.StatusGone, wire.CodePruned)
	}
	c.VerifyTranscript(withMirror, 2)
	c.checkNoLoss(1, 2, 3)
}

func TestPruningContinuesAfterTheStoreHasFailedOnAFullDisk(t *testing.T) {
	requireNamespaces(t)
	c, mirror := newSmallCluster(t), t.TempDir()
	c.EditConfig(c.GetOperatorDirectory(1), func(config *operatordir.Config) { config.Retention.Duration, config.Mirror = time.Millisecond, mirror })
	c.failStoreOnFullDisk(1)
	c.checkPruningFreesTheDisk(mirror)
	c.checkRefusal(c.getPath(1, "/v1/rounds/1/transcript/%s", protocol.ManifestFile), http.StatusGone, wire.CodePruned)
}

// failStoreOnFullDisk starts three operators, and stops operator 1 with a disk that only the pruning of fillerRound frees.
func (c *Cluster) failStoreOnFullDisk(fillerRound uint64) {
	c.RequireSuccess(c.StartCommand(1, wrapWithSmallDisk(c.getDataPath(1), c.NewCommand(1, "--trust-data"))))
	c.StartOperators(2, 3)
	c.VerifyTranscript(2, 1)
	for round := uint64(1); round <= fillerRound; round++ {
		c.VerifyTranscript(1, round)
	}
	c.WaitForRound(1, c.Client.GetOpenRound()+1)

	// The filler stands for a transcript that takes up the rest of the disk.
	dataPath := filepath.Dir(c.fillDisk(1))
	c.RequireSuccess(os.Rename(filepath.Join(dataPath, "filler"), filepath.Join(dataPath, "rounds", strconv.FormatUint(fillerRound, 10), "filler")))
	c.failNextCommit(dataPath)
	c.WaitForLog("storage failed", 1)
}

// checkPruningFreesTheDisk copies round 1 to mirror, and expects operator 1 to prune it and become ready.
func (c *Cluster) checkPruningFreesTheDisk(mirror string) {
	c.RequireSuccess(os.CopyFS(filepath.Join(mirror, "rounds", "1"), os.DirFS(c.getDataPath(2, "rounds", "1"))))
	c.waitForState(wire.StateReady, 1)
}

func TestStoppedOperatorReportsWhatItHasPruned(t *testing.T) {
	requireNamespaces(t)
	c, mirror := newSmallCluster(t), t.TempDir()
	c.EditConfig(c.GetOperatorDirectory(1), func(config *operatordir.Config) { config.Retention.Duration, config.Mirror = time.Millisecond, mirror })
	c.failStoreOnFullDisk(2) // The mirror never gets round 2, so the disk stays full.
	c.RequireSuccess(os.CopyFS(filepath.Join(mirror, "rounds", "1"), os.DirFS(c.getDataPath(2, "rounds", "1"))))
	c.waitForFirstRoundPruning()
	c.VerifyTranscript(1, 2)
	if status := c.GetStatus(1); status.State != wire.StateHalted || status.Transcripts.FirstRetainedRound != 2 {
		t.Errorf("state %s and first retained round %d, expected halted and 2", status.State, status.Transcripts.FirstRetainedRound)
	}
}

func TestStoppedOperatorPrunesWhatReachesItsRetentionLater(t *testing.T) {
	const retainedRoundCount = 8
	requireNamespaces(t)
	c, mirror := newSmallCluster(t), t.TempDir()
	c.EditConfig(c.GetOperatorDirectory(1), func(config *operatordir.Config) {
		config.Retention.Duration, config.Mirror = retainedRoundCount*c.Network.RoundDuration, mirror
	})
	c.failStoreOnFullDisk(1)
	c.checkRefusal(c.getPath(1, "/v1/rounds/%d?wait=1s", c.Client.GetOpenRound()), http.StatusServiceUnavailable, wire.CodeRecovering)
	c.checkPruningFreesTheDisk(mirror)
	// The restart precedes the catch-up, so round 1 is within retention until the next pass of pruning.
	c.waitForFirstRoundPruning()
}

// waitForFirstRoundPruning waits until operator 1 reports the transcript of round 1 as pruned.
func (c *Cluster) waitForFirstRoundPruning() {
	c.T.Helper()
	c.WaitUntil(func() error {
		if actual := c.getPath(1, "/v1/rounds/1/transcript/%s", protocol.ManifestFile); actual.code != wire.CodePruned {
			return fmt.Errorf("status %d for the transcript of round 1, expected code pruned", actual.StatusCode)
		}
		return nil
	})
}

func TestCopiesOnAFailedDiskDoNotCount(t *testing.T) {
	c := newSmallCluster(t)
	c.StartOperators(1, 2, 3)
	c.VerifyTranscript(1, 1)
	c.VerifyTranscript(2, 1)
	c.KillOperators(3)
	waitForSoleCopies := func(isExpected bool) {
		c.WaitUntil(func() error {
			if status := c.GetStatus(2); (status.Transcripts.SoleCopyCount == status.LatestRound) != isExpected {
				return fmt.Errorf("operator 2 has the only copy of %d of %d rounds", status.Transcripts.SoleCopyCount, status.LatestRound)
			}
			return nil
		})
	}
	waitForSoleCopies(false)

	// Writes fail while the transcripts stay readable, as they do from the page cache.
	obstacle := c.getDataPath(1, "rounds", ".probe")
	c.WaitUntil(func() error { return os.MkdirAll(filepath.Join(obstacle, "child"), 0o700) })
	c.waitForReason(1, wire.UnreadyStorageFailed)
	waitForSoleCopies(true)
	c.WaitUntil(func() error { return os.RemoveAll(obstacle) })
	waitForSoleCopies(false)
}
