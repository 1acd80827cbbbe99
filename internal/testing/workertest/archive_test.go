package workertest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/internal/testing/clustertest"
)

func TestTranscriptOutlastsEveryWorker(t *testing.T) {
	c := startCluster(t, 3)
	load := c.StartLoad(clustertest.NewWorkload())
	round := c.Client.GetOpenRound()
	for c.WaitForRound(1, round).InputCount == 0 {
		round++
	}
	c.VerifyTranscript(1, round)
	load.Finish()
	directory, workers := c.GetOperatorDirectory(1), c.ListWorkers()
	dataPath := filepath.Join(directory, operatordir.DataName)
	listPath := filepath.Join(archive.GetRoundDirectory(dataPath, round), roundrecord.ListFile)
	requireListOnWorkers := func() {
		c.WaitUntil(func() error {
			if _, err := os.Stat(listPath); !errors.Is(err, os.ErrNotExist) {
				return fmt.Errorf("the coordinator has %s, with error %v", listPath, err)
			}
			return nil
		})
	}
	requireListOnWorkers()

	// The first worker has the only range of a small round.
	c.FindProcess(workers[0]).Kill()
	runPetrel(t, 0, "operator", "remove-worker", "--lost", "--dir", directory, "worker-1")
	c.VerifyTranscript(1, round)
	requireListOnWorkers()

	// No peer can supply the transcript from here on. The last worker has the only chunk of each restored file.
	c.KillOperators(2, 3)
	for index, remaining := range [][]wire.WorkerState{{wire.WorkerActive}, nil} {
		leaving := workers[2-index]
		runPetrel(t, 0, "operator", "remove-worker", "--dir", directory, fmt.Sprint("worker-", leaving.Worker))
		waitForStates(c, 1, remaining...)
		c.RequireSuccess(os.RemoveAll(filepath.Join(c.GetDirectory(leaving), operatordir.DataName, parts.DirectoryName)))
		c.VerifyTranscript(1, round)
	}
}
