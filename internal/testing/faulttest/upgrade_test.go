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

// waitForOnTimeMarker returns the first round with IsOnTimeEnforced.
func (c *Cluster) waitForOnTimeMarker() uint64 {
	c.WaitUntil(func() error {
		if err := c.Client.RefreshConfiguration(c.T.Context()); err != nil || c.Client.Configuration().LatestSettings().IsOnTimeEnforced {
			return err
		}
		return fmt.Errorf("marker %d is not adopted", protocol.OnTimeMarker)
	})
	round := uint64(1)
	for !c.Client.Configuration().Settings(round).IsOnTimeEnforced {
		round++
	}
	return round
}

// openOldCluster unpacks the cluster of release, and moves it to free ports. Each release made its cluster with
//
//	petrel cluster up --operators 5 --base-port 31700 --min-round-size 1 --round-duration 6s --max-message-delay 200ms --release-delay 500ms
//	petrel submit --random 6 --wait > published.jsonl
//	petrel submit --random 2 > pending.jsonl
//
// and was stopped before the next cutoff. Release 0.1.0 had a minimum of 5 and rounds of 4 s.
// Operator 5 is omitted. The keys protect nothing.
func openOldCluster(t *testing.T, release string) *Cluster {
	acquireSlots(t, 4)
	directory, basePort := t.TempDir(), clustertest.ReservePorts(t)
	cryptotest.Must(exec.Command("tar", "-C", directory, "-xzf", "testdata/cluster-"+release+".tar.gz").Output())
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

// The upgrade outlasts both rounds of the pending receipts. Those of release 0.1.0 are fewer than min_round_size.
func TestUpgradeWithOneOperatorGoneHonoursPendingReceipts(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.1.0", "0.2.0", "0.3.0", "0.4.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			checkUpgrade(t, openOldCluster(t, release))
		})
	}
}

func checkUpgrade(t *testing.T, c *Cluster) {
	const pendingLabel = 2
	if _, err := os.Stat(c.getDataPath(1, "rounds", fmt.Sprint(pendingLabel))); err == nil {
		t.Fatalf("the fixture has round %d already", pendingLabel)
	}
	offset := time.Until(c.Network.Cutoff(pendingLabel + 1))
	for operator := 1; operator <= 4; operator++ {
		c.RequireSuccess(c.StartCommand(operator, c.newSkewedCommand(operator, offset)))
	}

	enforcedRound := max(c.waitForOnTimeMarker(), pendingLabel+1)
	c.WaitForRound(1, enforcedRound)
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
