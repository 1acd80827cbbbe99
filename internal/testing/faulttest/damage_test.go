package faulttest

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/protocol"
)

// flipBit damages the file at path, at fraction of its length. It stays clear of
// the first and last bytes, which in a log are framing.
func (c *Cluster) flipBit(path string, fraction float64) {
	c.T.Helper()
	const margin = 20
	content, err := os.ReadFile(path)
	c.RequireSuccess(err)
	content[margin+int(fraction*float64(len(content)-2*margin))] ^= 1
	c.RequireSuccess(os.WriteFile(path, content, 0))
}

func TestDamagedRecords(t *testing.T) {
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	load := c.startUnderLoad()
	round := c.waitForFullCascade().Round
	submission := c.obtainReceipt(2)
	fractionByOperator := map[int]float64{2: 0, 3: 0.5, 4: 1} // The first, a middle and the last record.
	for operator, fraction := range fractionByOperator {
		// After SIGKILL, the last record could be one that was never confirmed.
		c.RequireSuccess(c.GetProcess(operator).Stop())
		logs, err := filepath.Glob(c.getDataPath(operator, "state", "*.log"))
		c.RequireSuccess(err)
		c.flipBit(slices.Max(logs), fraction)
	}
	for operator := range fractionByOperator {
		c.checkCatchUp(operator, round)
		c.waitForLoss(operator, store.LossDamaged)
	}
	c.waitForFullCascade()
	load.Finish(recordReceipts(submission))
}

func TestDamagedTranscripts(t *testing.T) {
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	load := c.startUnderLoad()
	round := c.waitForFullCascade().Round
	names := []string{
		protocol.OutputsFile, protocol.InputsFile, protocol.HeaderFile, protocol.ManifestFile,
		protocol.RecordsFile, protocol.SubmissionsFile, roundrecord.FormatProofFile(9), ".record",
	}
	// Operator i has damage in file i, all at the same time.
	damaged := map[int][]byte{}
	for _, operator := range allOperators {
		c.VerifyTranscript(operator, round)
	}
	for i, name := range names {
		path := c.getDataPath(i+1, "rounds", fmt.Sprint(round), name)
		c.flipBit(path, 0.5)
		damaged[i+1], _ = os.ReadFile(path)
	}
	for i, name := range names {
		if name == ".record" {
			name = protocol.ManifestFile
		}
		c.WaitUntil(func() error {
			served := c.getPath(i+1, "/v1/rounds/%d/transcript/%s", round, name)
			if served.StatusCode != http.StatusOK {
				c.checkRefusal(served, http.StatusServiceUnavailable, wire.CodeRecovering)
				return fmt.Errorf("operator %d has not repaired %s", i+1, name)
			} else if bytes.Equal(served.body, damaged[i+1]) {
				t.Errorf("operator %d serves the damaged %s", i+1, name)
			}
			return nil
		})
		c.VerifyTranscript(i+1, round)
	}
	load.Finish()
}
