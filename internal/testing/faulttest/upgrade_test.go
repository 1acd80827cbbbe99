package faulttest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/localcluster"
	"petrel.example/petrel/protocol"
)

// runCommand returns the standard output of executable.
func (c *Cluster) runCommand(executable string, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := exec.Command(executable, arguments...)
	command.Stderr, command.Env = &stderr, append(os.Environ(), "XDG_STATE_HOME="+c.T.TempDir())
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w\n%s", arguments, err, &stderr)
	}
	return output, err
}

// findOnTimeRound returns the first round with IsOnTimeEnforced, or 0 if the marker is not adopted.
func (c *Cluster) findOnTimeRound() uint64 {
	c.WaitUntil(func() error { return c.Client.RefreshConfiguration(c.T.Context()) })
	configuration := c.Client.Configuration()
	if adopted := configuration.Amendments(protocol.MaxRound); configuration.LatestSettings().IsOnTimeEnforced {
		return adopted[len(adopted)-1].Round + protocol.AmendmentDelay
	}
	return 0
}

func (c *Cluster) waitForOnTimeMarker() (onTimeRound uint64) {
	c.WaitUntil(func() error {
		if onTimeRound = c.findOnTimeRound(); onTimeRound == 0 {
			return fmt.Errorf("marker %d is not adopted", protocol.OnTimeMarker)
		}
		return nil
	})
	return onTimeRound
}

// openOldCluster unpacks testdata/cluster-0.1.0.tar.gz and moves it to free ports. Release 0.1.0 made it with
//
//	petrel cluster up --operators 5 --base-port 31700 --min-round-size 5 --round-duration 4s --max-message-delay 200ms --release-delay 500ms
//	petrel submit --random 6 --wait > published.jsonl
//	petrel submit --random 2 > pending.jsonl
//
// and was stopped before the next cutoff. Operator 5 is omitted. The keys protect nothing.
func openOldCluster(t *testing.T) *Cluster {
	acquireSlots(t, 4)
	directory, basePort := t.TempDir(), clustertest.ReservePorts(t)
	cryptotest.Must(exec.Command("tar", "-C", directory, "-xzf", "testdata/cluster-0.1.0.tar.gz").Output())
	for _, pattern := range []string{"network.json", "*/network.json", "*/config.toml"} {
		for _, path := range cryptotest.Must(filepath.Glob(filepath.Join(directory, pattern))) {
			text := regexp.MustCompile(`:317\d\d\b`).ReplaceAllFunc(cryptotest.Must(os.ReadFile(path)), func(port []byte) []byte {
				return fmt.Append(nil, ":", basePort+cryptotest.Must(strconv.Atoi(string(port[len(":317"):]))))
			})
			if err := os.WriteFile(path, text, 0); err != nil {
				t.Fatal(err)
			}
		}
	}
	return &Cluster{clustertest.OpenCluster(t, localcluster.Options{Directory: directory})}
}

// The pending receipts are fewer than min_round_size, and the upgrade outlasts both of their rounds.
func TestUpgradeWithOneOperatorGoneHonoursPendingReceipts(t *testing.T) {
	t.Parallel()
	c := openOldCluster(t)
	const pendingLabel = 2
	if _, err := os.Stat(c.getDataPath(1, "rounds", fmt.Sprint(pendingLabel))); err == nil {
		t.Fatalf("the fixture has round %d already", pendingLabel)
	}
	offset := time.Until(c.Network.Cutoff(pendingLabel + 1))
	for operator := 1; operator <= 4; operator++ {
		c.RequireSuccess(c.StartCommand(operator, c.newSkewedCommand(operator, offset)))
	}

	var enforcedRound uint64
	c.WaitUntil(func() error {
		enforcedRound++
		if c.WaitForRound(1, enforcedRound).Configuration == c.WaitForRound(1, 1).Configuration {
			return fmt.Errorf("round %d has not adopted the upgrade amendment", enforcedRound)
		}
		return nil
	})
	enforcedRound = c.waitForOnTimeMarker()
	for round := uint64(1); round <= enforcedRound; round++ {
		c.VerifyTranscript(int(round)%4+1, round)
	}
	for name, expected := range map[string]string{"published.jsonl": "honoured: 6 of 6", "pending.jsonl": "honoured: 2 of 2"} {
		command := exec.Command(clustertest.GetExecutable(t), "verify", "--network", c.GetNetworkPath(), "--from", "1", "--to", fmt.Sprint(enforcedRound), "--receipts", name)
		command.Dir, command.Env = c.Directory, append(os.Environ(), "XDG_STATE_HOME="+t.TempDir())
		if output, err := command.CombinedOutput(); err != nil || !bytes.Contains(output, []byte(expected)) {
			t.Errorf("petrel verify: %v, expected %q in:\n%s", err, expected, output)
		}
	}
	for operator := 1; operator <= 4; operator++ {
		if bytes.Contains(c.ReadLog(operator), []byte("counts as lost")) {
			t.Errorf("operator %d discarded its data", operator)
		}
	}
}
