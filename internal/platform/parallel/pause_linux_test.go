package parallel

import (
	"context"
	"crypto/sha256"
	"flag"
	"math"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var pauseNiceness = flag.Int("pause-niceness", BackgroundNiceness, "the nice value of the loop whose pauses are measured")

// The collector stops all goroutines until each thread has run, and the kernel rarely runs a thread with a high nice
// value on a busy core. The pause is measured in the CPU time of the competitors, so other load does not lengthen it.
func TestBackgroundLoopPausesItsProcessBriefly(t *testing.T) {
	// maxPause is below 0.4 s, the shortest silence that can leave an operator out of a round.
	const competitorCount, collectionCount, maxPause = 2, 20, 375 * time.Millisecond
	if runtime.NumCPU() > 1 {
		rerunOnOneCore(t)
		return
	}
	var competitors []*exec.Cmd
	for range competitorCount {
		command := exec.CommandContext(t.Context(), "sh", "-c", "while kill -0 $PPID; do :; done")
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { command.Wait() })
		competitors = append(competitors, command)
	}
	readCompetitorTime := func() (total time.Duration) {
		for _, command := range competitors {
			var value unix.Timespec
			clockID := int32(^command.Process.Pid<<3 | 2) // The result of clock_getcpuclockid.
			if err := unix.ClockGettime(clockID, &value); err != nil {
				t.Fatal(err)
			}
			total += time.Duration(value.Nano())
		}
		return total
	}

	AddProcessors()
	ctx, stop := context.WithCancel(WithNiceness(t.Context(), *pauseNiceness))
	block := make([]byte, 1<<20)
	go For(ctx, math.MaxInt32, func(_, _ int) error { sha256.Sum256(block); return nil })
	go func() {
		defer stop()
		for range collectionCount {
			time.Sleep(20 * time.Millisecond)
			runtime.GC()
		}
	}()
	var longestPause time.Duration
	for previous := readCompetitorTime(); ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
		current := readCompetitorTime()
		longestPause, previous = max(longestPause, current-previous), current
	}
	if t.Logf("the longest pause took %v", longestPause); longestPause == 0 || longestPause > maxPause {
		t.Errorf("expected a positive value of at most %v", maxPause)
	}
}

// rerunOnOneCore runs t in a child process that has only the first core of this one.
func rerunOnOneCore(t *testing.T) {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		t.Fatal(err)
	}
	core := 0
	for !cores.IsSet(core) {
		core++
	}
	output, err := exec.CommandContext(t.Context(), "taskset", "--cpu-list", strconv.Itoa(core), os.Args[0], "-test.v",
		"-test.run=^"+t.Name()+"$", "-pause-niceness="+strconv.Itoa(*pauseNiceness)).CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Fatal(err)
	}
}
