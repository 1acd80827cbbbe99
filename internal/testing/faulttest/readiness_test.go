package faulttest

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
)

// waitForReason waits until the status, /readyz and the metrics of operator all give the reason expected.
func (c *Cluster) waitForReason(operator int, expected wire.UnreadyReason) {
	c.T.Helper()
	c.WaitUntil(func() error {
		status, err := c.Client.GetOperator(operator).GetStatus(c.T.Context())
		if err != nil {
			return err
		}
		probe, sample := c.getPath(operator, "/readyz"), c.readMetrics(operator)[fmt.Sprintf("petrel_unready{reason=%q}", expected)]
		if status.State == wire.StateReady || status.Reason != expected || sample != 1 ||
			probe.StatusCode != http.StatusServiceUnavailable || !bytes.Contains(probe.body, []byte(expected)) {
			return fmt.Errorf("operator %d has reason %q, metric %v and /readyz %s, expected %s", operator, status.Reason, sample, probe.body, expected)
		}
		return nil
	})
}

// waitForMargin waits until "petrel status" and the status and metrics of operator all give the margin expected.
func (c *Cluster) waitForMargin(operator, expected int) {
	c.T.Helper()
	c.waitForNetworkStatus(func(status networkStatus) bool {
		return status.FailureMargin == expected && c.GetStatus(operator).FailureMargin == expected &&
			c.readMetrics(operator)["petrel_quorum_margin"] == float64(expected)
	})
}

// blockPath replaces whatever is at path with a regular file, so that no file can be created below it.
func (c *Cluster) blockPath(path string) string {
	c.WaitUntil(func() error {
		os.RemoveAll(path) // The operator can recreate a directory at any time.
		return os.WriteFile(path, nil, 0o600)
	})
	return path
}

func TestOperatorsThatCannotFinishARoundAreNotCounted(t *testing.T) {
	const fullDataDisk, fullSecondDisk, blockedWork, blockedTranscripts = 1, 2, 3, 4
	requireNamespaces(t)
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	c.RequireSuccess(c.StartCommand(fullDataDisk, wrapWithSmallDisk(c.getDataPath(fullDataDisk), c.NewCommand(fullDataDisk, "--trust-data"))))
	c.startWithSecondDisk(fullSecondDisk)
	c.StartOperators(listOthers(fullDataDisk, fullSecondDisk)...)
	c.waitForMargin(9, 4)
	load := c.StartLoad(clustertest.NewWorkload())

	obstacles := []string{c.fillDisk(fullDataDisk), c.fillDisk(fullSecondDisk, "rounds"), c.blockPath(c.getDataPath(blockedWork, "work"))}
	// No probe finds this fault: only the jobs fail.
	for offset := range uint64(clustertest.Timeout / c.Network.RoundDuration) {
		obstacles = append(obstacles, c.blockPath(c.getDataPath(blockedTranscripts, "rounds", fmt.Sprint(c.Client.GetOpenRound()+1+offset))))
	}
	c.waitForReason(fullDataDisk, wire.UnreadyDiskFull)
	c.waitForReason(fullSecondDisk, wire.UnreadyDiskFull)
	c.waitForReason(blockedWork, wire.UnreadyStorageFailed)
	c.waitForReason(blockedTranscripts, wire.UnreadyJobFailed)
	c.waitForMargin(9, 0)
	c.waitForMixedRound(9)

	// A fifth failure loses the quorum, and that is reported too.
	c.KillOperators(9)
	c.checkNoQuorum(8)
	c.waitForNetworkStatus(func(status networkStatus) bool { return status.FailureMargin < 0 && c.GetStatus(8).FailureMargin == -1 })

	for _, path := range obstacles {
		c.RequireSuccess(os.Remove(path))
	}
	c.waitForMargin(8, 3)
	load.Finish()
}

// startClusterWithFailedJob returns three idle operators. Operator 1 cannot store a round until obstacle is removed.
func startClusterWithFailedJob(t *testing.T) (_ *Cluster, obstacle string) {
	t.Parallel()
	parameters := clustertest.NewParameters()
	parameters.RoundDuration, parameters.GenesisTime = time.Hour, time.Now().Add(-time.Hour)
	c := newClusterOfSize(t, 3, parameters)
	// Round 1 can be published but not written here, and round 2 can be neither.
	c.RequireSuccess(os.MkdirAll(c.getDataPath(1, "rounds", "1", protocol.SubmissionsFile, "obstacle"), 0o755))
	obstacle = c.blockPath(c.getDataPath(1, "rounds", "2"))
	for operator := 1; operator <= 3; operator++ {
		c.RequireSuccess(c.StartCommand(operator, c.NewCommand(operator)))
	}
	c.WaitForRound(1, 1)
	c.waitForReason(1, wire.UnreadyJobFailed)
	return c, obstacle
}

func TestFailedJobIsRetestedWhilePeersHaveAQuorum(t *testing.T) {
	c, obstacle := startClusterWithFailedJob(t)
	c.RequireSuccess(os.Remove(obstacle))
	c.waitForMargin(2, 1)
}

// Without the failed operator there is no quorum, so no job would run again before the next cutoff.
func TestFailedJobCountsUntilItsCauseIsGone(t *testing.T) {
	c, obstacle := startClusterWithFailedJob(t)
	c.KillOperators(3)
	c.WaitUntil(func() error {
		if c.GetStatus(1).State == wire.StateReady {
			t.Fatal("operator 1 is ready, although it cannot store round 2")
		} else if !bytes.Contains(c.ReadLog(1), []byte("storage test failed")) {
			return errors.New("operator 1 has not tested its storage")
		}
		return nil
	})
	c.waitForNetworkStatus(func(status networkStatus) bool { return status.FailureMargin < 0 })
	c.RequireSuccess(os.Remove(obstacle))
	c.waitForMargin(2, 0)
}

// startWithSecondDisk starts operator with data/rounds on a file system of its own.
func (c *Cluster) startWithSecondDisk(operator int) {
	path := c.getDataPath(operator, "rounds")
	c.RequireSuccess(os.MkdirAll(path, 0o755))
	c.RequireSuccess(c.StartCommand(operator, wrapWithSmallDisk(path, c.NewCommand(operator))))
}

func TestTranscriptsOnASecondDisk(t *testing.T) {
	requireNamespaces(t)
	c := newSmallCluster(t)
	c.startWithSecondDisk(1)
	c.StartOperators(2, 3)
	c.WaitForReadiness(1)
	c.KillOperators(3)
	round := c.WaitForRound(1, c.obtainReceipt(1).Label())
	if !slices.ContainsFunc(round.Timeline, func(event wire.Event) bool { return event.Name == publish.EventHeaderSigned }) || round.InputCount == 0 {
		t.Errorf("round %d has %d inputs and timeline %v, expected inputs and a signature", round.Round, round.InputCount, round.Timeline)
	}
	c.VerifyTranscript(1, round.Round)
	c.startWithSecondDisk(3)
	c.VerifyTranscript(3, round.Round)
}
