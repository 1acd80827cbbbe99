package faulttest

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/testing/clustertest"
)

// workFileSuffix matches the part of a work file's name that differs between attempts.
var workFileSuffix = regexp.MustCompile(`(-\w{26,64})?-\w{8}$`)

// injectFileFaults calls injectFault once for each file that operator writes for round,
// as soon as the file has content, until round is published. It returns the files' names.
func (c *Cluster) injectFileFaults(operator int, round uint64, injectFault func(path string)) []string {
	isFaulty := map[string]bool{}
	clustertest.WaitUntil(c.T, time.Millisecond, func() error {
		workPaths, _ := filepath.Glob(c.getDataPath(operator, "work", fmt.Sprint(round, "-*")))
		transcriptPaths, _ := filepath.Glob(c.getDataPath(operator, "rounds", fmt.Sprint(round), "*"))
		for _, path := range append(workPaths, transcriptPaths...) {
			name := workFileSuffix.ReplaceAllString(filepath.Base(path), "")
			if info, err := os.Stat(path); err == nil && info.Size() > 0 && !isFaulty[name] {
				isFaulty[name] = true
				injectFault(path)
			}
		}
		if status := c.GetStatus(operator); status.LatestRound < round {
			return fmt.Errorf("round %d is unpublished with reason %q", round, status.Reason)
		}
		return nil
	})
	return slices.Sorted(maps.Keys(isFaulty))
}

// With exactly a quorum running, the round needs the operator whose files are faulty.
func TestRoundWithFaultyWorkFilesIsPublished(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(path string){
		"deleted":   func(path string) { os.Remove(path) },
		"truncated": func(path string) { os.Truncate(path, 0) },
		"overwritten": func(path string) {
			if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
				file.Write(make([]byte, 32)) // Zeros decode as a point, so only a checksum or a proof reveals them.
				file.Close()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newParallelCluster(t)
			c.StartOperators(allOperators[:6]...)
			c.KillOperators(6)
			round := c.obtainReceipt(1).Label()
			names := c.injectFileFaults(1, round, injectFault)
			t.Logf("published %v after the cutoff, with faults in %v", time.Since(c.Network.Cutoff(round)), names)
			c.VerifyTranscript(1, round)
			if published := c.WaitForRound(1, round); len(names) == 0 || len(published.Shufflers) != c.Network.Quorum() {
				t.Errorf("%d faults and shufflers %v, expected a fault and a quorum", len(names), published.Shufflers)
			}
			c.checkFailureMargin()
			for _, operator := range allOperators[:5] {
				if count := c.GetStatus(operator).EvidenceCount; count > 0 {
					t.Errorf("operator %d has %d items of evidence against honest operators", operator, count)
				}
			}
		})
	}
}

func TestWorkFilesDamagedAfterDecryptionAreRedone(t *testing.T) {
	c := newSmallCluster(t)
	c.StartOperators(1, 2, 3)
	c.KillOperators(3)
	round := c.obtainReceipt(1).Label()
	obstacle := c.blockPath(c.getDataPath(1, "rounds", fmt.Sprint(round)))
	c.WaitForLog("cannot write the transcript", 1)
	paths, _ := filepath.Glob(c.getDataPath(1, "work", fmt.Sprint(round, "-*")))
	for _, path := range paths {
		os.Truncate(path, 0)
	}
	c.WaitForLog("cascade job failed", 1)
	c.RequireSuccess(os.Remove(obstacle))
	c.VerifyTranscript(1, round)
	c.checkFailureMargin()
}
