package historytest

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/sample"
	"petrel.example/petrel/internal/tool/localcluster"
)

var (
	roundCount    = flag.Uint64("round-count", 1200, "the length of the history")
	roundDuration = flag.Duration("round-duration", 2*time.Second, "the duration of a round")
	outputPath    = flag.String("output", "", "generate the cluster in this empty `directory`, keep it, and start nothing")
	scratchPath   = flag.String("scratch", "", "write the rounds first in this `directory`, such as one of a tmpfs")
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// newOldCluster returns three stopped operators that have published -round-count rounds.
func newOldCluster(t *testing.T) *clustertest.Cluster {
	options := localcluster.Options{
		Directory: cmp.Or(*outputPath, t.TempDir()), Executable: clustertest.GetExecutable(t),
		OperatorCount: 3, Parameters: clustertest.NewParameters(),
	}
	options.Parameters.RoundDuration, options.Parameters.KeyEpochDuration = *roundDuration, 0
	c := clustertest.OpenCluster(t, options)
	generateHistory(c, backdateNetwork(c, *roundCount), *roundCount, cmp.Or(*scratchPath, t.TempDir()))
	return c
}

func waitForTranscripts(c *clustertest.Cluster, operator int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if status := c.GetStatus(operator); status.Transcripts.MissingCount > 0 {
			return fmt.Errorf("operator %d lacks %d transcripts", operator, status.Transcripts.MissingCount)
		}
		return nil
	})
}

func TestOldNetworkRestartsAndReplacesADiskWithoutReadingItsHistory(t *testing.T) {
	sample.SkipUnlessSelected(t)
	c := newOldCluster(t)
	if *outputPath != "" {
		return
	}
	c.StartOperators(1, 2, 3)
	waitForTranscripts(c, 1)

	// A start inspects only the latest rounds, but finds a deleted directory of any age.
	c.RequireSuccess(c.GetProcess(1).Stop())
	c.RequireSuccess(os.RemoveAll(archive.GetRoundDirectory(getDataPath(c, 1), 101)))
	c.StartOperators(1)
	waitForTranscripts(c, 1)
	if _, err := os.Stat(archive.GetRoundDirectory(getDataPath(c, 1), 101)); err != nil {
		t.Errorf("no transcript counts as missing, but: %v", err)
	}

	c.KillOperators(3)
	c.RequireSuccess(os.RemoveAll(getDataPath(c, 3)))
	c.StartOperators(3)
	if status := c.GetStatus(3); status.LatestRound < *roundCount || status.State != wire.StateReady {
		t.Errorf("state %s at round %d, expected ready after round %d", status.State, status.LatestRound, *roundCount)
	}
	load := c.StartLoad(clustertest.NewWorkload())
	for round := c.Client.GetOpenRound(); !slices.Contains(c.WaitForRound(3, round).Shufflers, 3); {
		round++
	}
	load.Finish()
	waitForTranscripts(c, 3)
	for _, round := range []uint64{1, 2, 101, *roundCount} {
		c.VerifyTranscript(3, round)
	}
}
