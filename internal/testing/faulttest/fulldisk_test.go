package faulttest

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
)

// mountScript moves the directory $0 onto a small file system and executes its arguments.
const mountScript = `mv "$0" "$0.old" && mkdir "$0" && mount -t tmpfs -o size=224m tmpfs "$0" && cp -a "$0.old/." "$0" && exec "$@"`

// wrapWithSmallDisk runs command in a mount namespace in which directory has its own file system.
func wrapWithSmallDisk(directory string, command *exec.Cmd) *exec.Cmd {
	return wrapWithMounts(mountScript, directory, command)
}

// wrapWithMounts runs script in a new mount namespace, with directory as $0 and command as its arguments.
func wrapWithMounts(script, directory string, command *exec.Cmd) *exec.Cmd {
	wrapped := exec.Command("unshare", append([]string{"--map-root-user", "--mount", "sh", "-c", script, directory}, command.Args...)...)
	wrapped.Env = command.Env
	return wrapped
}

// fillDisk uses up the file system of a directory in operator's data, and returns the path of the file that does.
func (c *Cluster) fillDisk(operator int, names ...string) string {
	path := fmt.Sprintf("/proc/%d/root%s", c.GetProcess(operator).GetPID(), c.getDataPath(operator, append(names, "filler")...))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	c.RequireSuccess(err)
	defer file.Close()
	block := make([]byte, 1<<20)
	for count := 0; count < 256 && err == nil; count++ {
		_, err = file.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		c.T.Fatalf("writing %s returned %v, expected ENOSPC", path, err)
	}
	return path
}

// submitBurst sends one batch to operator, and returns the submissions that got a receipt.
func (c *Cluster) submitBurst(operator int) (receipted []trackedSubmission) {
	tracked := c.encryptSubmissions(c.Network.OpenRound(time.Now().Add(c.Network.RoundDuration/2)), 100)
	var submissions []*protocol.Submission
	for _, submission := range tracked {
		submissions = append(submissions, submission.Submission)
	}
	results, _ := c.Client.GetOperator(operator).SubmitBatch(c.T.Context(), submissions) // A refusal promises nothing.
	for i, result := range results {
		if result.Receipt != nil {
			receipted = append(receipted, tracked[i])
		}
	}
	return receipted
}

func requireNamespaces(t *testing.T) {
	if output, err := wrapWithSmallDisk(t.TempDir(), exec.Command("true")).CombinedOutput(); err != nil {
		t.Skipf("needs Linux user and mount namespaces: %v: %s", err, output)
	}
}

func TestFullDisksDuringBurst(t *testing.T) {
	requireNamespaces(t)
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	// A quorum is affected, so every receipt rests on a full disk.
	affected := []int{1, 2, 3, 4, 5}
	for _, operator := range affected {
		c.RequireSuccess(c.StartCommand(operator, wrapWithSmallDisk(c.getDataPath(operator), c.NewCommand(operator, "--trust-data"))))
	}
	c.StartOperators(listOthers(affected...)...)
	c.WaitForReadiness(affected...)
	published := c.obtainReceipt(1)
	for _, operator := range affected {
		c.VerifyTranscript(operator, published.Label())
	}
	workload := clustertest.NewWorkload()
	workload.BurstRate, workload.BatchSize = 300, 10
	load := c.StartLoad(workload)
	c.sleepUntilCutoff(c.Client.GetOpenRound()+1, -workload.BurstDuration/2)

	// The store's log is preallocated, so an operator halts only when it needs a new one.
	fillers, halted := map[int]string{}, map[int]bool{}
	var receipted []trackedSubmission
	c.WaitUntil(func() error {
		for _, operator := range affected {
			if fillers[operator] = c.fillDisk(operator); c.GetStatus(operator).State == wire.StateHalted {
				halted[operator] = true
			}
		}
		burst := c.submitBurst(9)
		if receipted = append(receipted, burst...); len(halted) == 0 || len(burst) > 0 {
			return fmt.Errorf("%d operators have halted and a burst got %d receipts, expected a halt and no receipt", len(halted), len(burst))
		}
		return nil
	})
	t.Logf("%d operators have halted", len(halted))
	if len(halted) == len(affected) {
		c.checkNoQuorum(listOthers(affected...)...)
	}
	for operator := range halted {
		if refusal := c.postNewSubmission(operator); refusal.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("the halted operator %d answers a submission with status %d, expected 503", operator, refusal.StatusCode)
		}
		c.VerifyTranscript(operator, published.Label())
	}

	for _, path := range fillers {
		c.RequireSuccess(os.Remove(path))
	}
	c.WaitForReadiness(allOperators...)
	c.waitForFullCascade()
	load.Finish(recordReceipts(receipted...))
	c.checkNoLoss(allOperators...)
}

func TestDiskThatIsTooSmallForARoundStaysFullAfterItsCutoff(t *testing.T) {
	const rowCount, minReadyBytes = 1000, 128 << 20
	requireNamespaces(t)
	t.Parallel()
	c := steppedCluster{newClusterOfSize(t, 3, protocol.NewDefaultParameters())}
	c.RequireSuccess(c.StartCommand(1, wrapWithSmallDisk(c.getDataPath(1), c.newSkewedCommand(1, 0))))
	c.StartOperators(2, 3)
	c.WaitForReadiness(1)
	label := c.Client.GetOpenRound()
	c.checkReceipts(2, c.encryptBatch(label, rowCount))
	c.KillOperators(2, 3) // The round then writes no file.

	fillerPath := c.fillDisk(1)
	// checkReason also shows that the operator has measured its disk since the call.
	checkReason := func(spareBytes int64) {
		c.WaitUntil(func() error {
			freeBytes := int64(cryptotest.Must(store.GetFreeBytes(fillerPath)))
			c.RequireSuccess(os.Truncate(fillerPath, cryptotest.Must(os.Stat(fillerPath)).Size()+freeBytes-minReadyBytes-spareBytes))
			status := c.GetStatus(1)
			if excess := int64(status.DiskFreeBytes) - minReadyBytes; excess < spareBytes/2 || excess > 3*spareBytes/2 {
				return fmt.Errorf("%d bytes above the minimum are free, expected %d", excess, spareBytes)
			}
			if status.Reason != wire.UnreadyDiskFull {
				t.Errorf("reason %q with %d spare bytes, expected %q", status.Reason, spareBytes, wire.UnreadyDiskFull)
			}
			return nil
		})
	}
	checkReason(100 << 10)
	c.setClockOffset(1, time.Until(c.Network.Cutoff(label)))
	checkReason(400 << 10)
}
