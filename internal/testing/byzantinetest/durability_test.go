package byzantinetest

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/protocol"
)

// isInLog reports whether a write-ahead log under dataPath holds signature. A block
// boundary of the log can split one half of it.
func isInLog(dataPath string, signature protocol.SignatureBytes) bool {
	paths, _ := filepath.Glob(filepath.Join(dataPath, "*", "*.log"))
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path)
		return bytes.Contains(content, signature[:32]) || bytes.Contains(content, signature[32:])
	})
}

// An operator that sends a vote and loses it in a crash can vote again, and be blamed.
// The tests of package store check that a commit is synced when it returns.
func TestVoteIsStoredBeforeItIsSent(t *testing.T) {
	c := startCluster(t)
	var checkedCount, missingCount atomic.Int64
	for _, n := range c.nodes[1:] {
		n.setBehaviour(behaviour{rewriteMessage: newRewriter(func(update agreement.Update) machine.Message {
			if vote := update.State.Vote; vote != nil {
				checkedCount.Add(1)
				if !isInLog(n.dataPath, vote.Bytes) {
					missingCount.Add(1)
				}
			}
			return update
		})})
	}
	c.closeRound(1)
	c.expectOutputs(1, c.payloads)
	if checkedCount.Load() == 0 || missingCount.Load() > 0 {
		t.Errorf("%d of %d votes were sent before they were stored", missingCount.Load(), checkedCount.Load())
	}
	c.expectNoEvidence()
}
