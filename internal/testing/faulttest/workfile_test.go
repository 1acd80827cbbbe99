package faulttest

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"petrel.example/petrel/client/wire"
)

// With exactly a quorum running, every file that one operator writes for a round
// suffers a fault once. The round is published, or that operator says that it is not ready.
func TestFaultyWorkFilesNeverStallARoundSilently(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(path string){
		"deleted":   func(path string) { os.Remove(path) },
		"truncated": func(path string) { os.Truncate(path, 0) },
		"overwritten": func(path string) {
			if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
				file.WriteString("damage")
				file.Close()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSmallCluster(t)
			c.StartOperators(1, 2, 3)
			c.KillOperators(3)
			round, isFaulty := c.obtainReceipt(1).Label(), map[string]bool{}
			c.WaitUntil(func() error {
				if c.GetStatus(2).LatestRound >= round || c.GetStatus(1).Reason == wire.UnreadyJobFailed {
					return nil
				}
				for _, directory := range []string{c.getDataPath(1, "work"), c.getDataPath(1, "rounds", fmt.Sprint(round))} {
					filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
						if err == nil && !info.IsDir() && info.Size() > 0 && !isFaulty[path] {
							isFaulty[path] = true
							injectFault(path)
						}
						return nil
					})
				}
				return fmt.Errorf("round %d is unpublished, and operator 1 reports no failed job", round)
			})
			if t.Logf("%d faulty files; reason %q", len(isFaulty), c.GetStatus(1).Reason); len(isFaulty) == 0 {
				t.Error("no fault was injected")
			}
		})
	}
}
