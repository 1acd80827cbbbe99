package main

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// mayShareCores holds for an idle job and any job but an exclusive one.
func mayShareCores(a, b job) bool {
	return (a.isIdle || b.isIdle) && a.arguments[0] != "exclusive" && b.arguments[0] != "exclusive"
}

func TestEachShardRunsOnceOnCoresOfItsOwn(t *testing.T) {
	all := suites{timed: []string{"long,A=b:3", "short"}, idle: []string{"a", "b", "c"}, exclusive: []string{"exclusive"}}
	for coreCount, expected := range map[int]string{
		2:  "a; b; c; exclusive; long A=b; short",
		9:  "a; b; c; exclusive; long A=b SHARD=1/2; long A=b SHARD=2/2; short",
		32: "a; b; c; exclusive; long A=b SHARD=1/3; long A=b SHARD=2/3; long A=b SHARD=3/3; short",
	} {
		synctest.Test(t, func(t *testing.T) {
			var cores []int
			for index := range coreCount {
				cores = append(cores, 2*index+1)
			}
			var mutex sync.Mutex
			var names []string
			running := map[string]job{}
			runSuites(cores, all, func(j job) {
				name := strings.Join(j.arguments, " ")
				mutex.Lock()
				for otherName, other := range running {
					overlaps := slices.ContainsFunc(j.cores, func(core int) bool { return slices.Contains(other.cores, core) })
					if overlaps && !mayShareCores(j, other) {
						t.Errorf("%d cores: %q runs on %v, and %q on %v", coreCount, name, j.cores, otherName, other.cores)
					}
				}
				if len(j.cores) < min(coreCount, minSetSize) {
					t.Errorf("%d cores: %q runs on only %v", coreCount, name, j.cores)
				}
				if name == "exclusive" && len(j.cores) < min(coreCount, 8) {
					t.Errorf("%d cores: the exclusive suite runs on only %v", coreCount, j.cores)
				}
				running[name], names = j, append(names, name)
				mutex.Unlock()
				time.Sleep(time.Duration(len(name)) * time.Second)
				mutex.Lock()
				delete(running, name)
				mutex.Unlock()
			})
			if actual := strings.Join(slices.Sorted(slices.Values(names)), "; "); actual != expected {
				t.Errorf("%d cores: jobs %q, expected %q", coreCount, actual, expected)
			}
		})
	}
}

func TestFailuresAreCountedAndKeepTheirOutput(t *testing.T) {
	var output strings.Builder
	r := &reporter{output: &output}
	for exitCode := range 2 {
		r.runCommand(job{}, exec.Command("sh", "-c", fmt.Sprintf("echo code %[1]d >&2; exit %[1]d", exitCode)))
	}
	r.runCommand(job{}, exec.Command("/missing"))
	if count := r.printSummary(); count != 2 || !strings.Contains(output.String(), "code 1") {
		t.Errorf("%d failures, expected 2, with output:\n%s", count, &output)
	}
}
