package faulttest

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/localcluster"
)

const (
	// skewedDirectoryVariable makes the test binary run the operator in that directory.
	// The petrel binary has no way to set its clock.
	skewedDirectoryVariable = "PETREL_TEST_SKEWED_DIRECTORY"
	clockOffsetName         = "clock-offset"
)

// runSkewedOperator runs an operator whose clock adds the duration in its file clockOffsetName.
func runSkewedOperator(path string) {
	localcluster.ExitWithParent()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	getTime := func() time.Time {
		text := cryptotest.Must(os.ReadFile(filepath.Join(path, clockOffsetName)))
		return time.Now().Add(cryptotest.Must(time.ParseDuration(string(text)))).Round(0)
	}
	options := operator.Options{Directory: cryptotest.Must(operatordir.Open(path)), Logger: slog.Default(), GetTime: getTime}
	options.PeerOverrides = cryptotest.Must(options.Directory.GetPeerOverrides(nil))
	options.Store.IsTrusted = true // An unpacked fixture is a copy.
	if err := cryptotest.Must(operator.New(options)).Run(ctx); err != nil {
		panic(err)
	}
}

func (c *Cluster) setClockOffset(operator int, offset time.Duration) {
	c.RequireSuccess(durable.WriteFile(filepath.Join(c.GetOperatorDirectory(operator), clockOffsetName), []byte(offset.String()), 0o644))
}

// newSkewedCommand is NewCommand for an operator with an adjustable clock.
func (c *Cluster) newSkewedCommand(operator int, offset time.Duration) *exec.Cmd {
	c.setClockOffset(operator, offset)
	c.EditConfig(c.GetOperatorDirectory(operator), func(config *operatordir.Config) {
		for _, flag := range c.Flags[operator] {
			if entry, isPeer := strings.CutPrefix(flag, "--peer="); isPeer {
				config.Peers = append(config.Peers, entry) // The test binary takes no flags of the operator.
			}
		}
	})
	command := exec.Command(cryptotest.Must(os.Executable()))
	command.Env = append(c.NewCommand(operator).Env, skewedDirectoryVariable+"="+c.GetOperatorDirectory(operator))
	return command
}

// startWithClockOffsets starts all operators, those in offsets with an adjustable clock.
func (c *Cluster) startWithClockOffsets(offsets map[int]time.Duration) {
	for _, operator := range allOperators {
		command := c.NewCommand(operator)
		if offset, isSkewed := offsets[operator]; isSkewed {
			command = c.newSkewedCommand(operator, offset)
		}
		c.RequireSuccess(c.StartCommand(operator, command))
	}
	c.WaitForReadiness(allOperators...)
}

// waitForReportedOffset waits until operator 1 reports the clock offset of peer.
func (c *Cluster) waitForReportedOffset(peer int, expected time.Duration) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if seconds := c.GetStatus(1).Peers[peer-2].ClockOffsetSeconds; math.Abs(seconds-expected.Seconds()) > 0.1 {
			return fmt.Errorf("operator %d has clock offset %v s, expected %v", peer, seconds, expected)
		}
		return nil
	})
}

func TestClockSkewAcrossCutoff(t *testing.T) {
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	offsets := map[int]time.Duration{}
	for i, milliseconds := range []time.Duration{-1500, -700, -400, -150, 150, 400, 700, 1500} {
		offsets[i+2] = milliseconds * time.Millisecond
	}
	c.startWithClockOffsets(offsets)
	c.waitForReportedOffset(9, offsets[9])
	workload := clustertest.NewWorkload()
	workload.BatchSize, workload.BurstRate = 1, 60
	load := c.StartLoad(workload)
	for range 3 {
		c.waitForFullCascade()
	}
	load.Finish()
}

func TestClockJumpsOneDayAndBack(t *testing.T) {
	const jumping = 9
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	c.EditConfig(c.GetOperatorDirectory(jumping), func(config *operatordir.Config) { config.Retention.Duration = time.Hour })
	c.startWithClockOffsets(map[int]time.Duration{jumping: 0})
	load := c.StartLoad(clustertest.NewWorkload())
	firstRound := c.waitForFullCascade().Round
	for _, offset := range []time.Duration{24 * time.Hour, 0} {
		c.setClockOffset(jumping, offset)
		c.waitForReportedOffset(jumping, offset)
		c.waitForFullCascade()
		if latestRound := c.GetStatus(jumping).LatestRound; latestRound >= c.Client.GetOpenRound() {
			t.Errorf("round %d is published before its cutoff", latestRound)
		}
		c.VerifyTranscript(jumping, firstRound) // The jump has pruned nothing.
	}
	// The operator has sealed no future round: receipts that need its ack still arrive.
	c.KillOperators(2, 3, 4, 5)
	load.Finish(recordReceipts(c.obtainReceipt(jumping)))
}

func TestAbsentPeerHasNoClockOffsetMetric(t *testing.T) {
	c := newSmallCluster(t)
	c.StartOperators(1, 2, 3)
	c.KillOperators(3)
	c.WaitUntil(func() error {
		samples := c.readMetrics(1)
		for _, peer := range c.Network.Operators[1:] {
			if _, hasSample := samples[fmt.Sprintf("petrel_peer_clock_offset_seconds{peer=%q}", peer.Name)]; hasSample != (peer.Index == 2) {
				return fmt.Errorf("operator %d has a clock offset: %t, expected one only for operator 2", peer.Index, hasSample)
			}
		}
		return nil
	})
}
