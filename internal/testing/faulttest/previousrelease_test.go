package faulttest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/localcluster"
)

// This follows docs/upgrading.md under load. Operator 9 stops with the others, but starts the old binary by mistake.
func TestUpgradeFromPreviousReleaseLosesNothing(t *testing.T) {
	previousExecutable := getPreviousExecutable(t)
	t.Parallel()
	currentExecutable := clustertest.GetExecutable(t)
	acquireSlots(t, OperatorCount)
	parameters := clustertest.NewParameters()
	parameters.RoundDuration, parameters.MinRoundSize = 6*time.Second, 5
	c := &Cluster{clustertest.OpenCluster(t, localcluster.Options{
		Directory: t.TempDir(), Executable: previousExecutable, OperatorCount: OperatorCount, Parameters: parameters,
	})}
	c.RequireSuccess(c.StartAll(c.NewContext()))
	load := c.StartLoad(clustertest.NewWorkload())
	var receipts []byte
	submitWithPreviousWallet := func(flags ...string) {
		arguments := []string{"submit", "--network", c.GetNetworkPath(), "--issuer-key", c.GetIssuerKeyPath(), "--random", "5"}
		output, err := c.runCommand(previousExecutable, append(arguments, flags...)...)
		c.RequireSuccess(err)
		receipts = append(receipts, output...)
	}
	submitWithPreviousWallet("--wait")
	submitWithPreviousWallet("--prefer", "9")
	outstanding := c.obtainReceipt(1)

	for _, operator := range allOperators {
		c.RequireSuccess(c.GetProcess(operator).Stop())
	}
	label := outstanding.record.ID.Label
	for _, operator := range allOperators {
		if bytes.Contains(c.ReadLog(operator), fmt.Appendf(nil, "msg=published round=%d ", label)) {
			t.Fatalf("operator %d published round %d before it stopped, so no receipt is outstanding", operator, label)
		}
	}
	c.StartOperators(listOthers(9)...)
	c.RequireSuccess(c.StartOperator(9))
	c.WaitForLog("this operator must upgrade", 9)
	c.WaitForLog("the peer must upgrade", 1)
	c.RequireSuccess(c.GetProcess(9).Stop())
	c.StartOperators(9)

	submitWithPreviousWallet("--wait")
	c.waitForFullCascade()
	load.Finish(recordReceipts(outstanding))
	c.checkNoLoss(allOperators...)

	receiptsPath := filepath.Join(t.TempDir(), "receipts.jsonl")
	c.RequireSuccess(os.WriteFile(receiptsPath, receipts, 0o600))
	lastRound := fmt.Sprint(c.GetStatus(1).LatestRound)
	for _, verifier := range []string{previousExecutable, currentExecutable} {
		const expected = "honoured: 15 of 15"
		output, err := c.runCommand(verifier, "verify", "--network", c.GetNetworkPath(),
			"--from", "1", "--to", lastRound, "--receipts", receiptsPath)
		if err != nil || !bytes.Contains(output, []byte(expected)) {
			t.Errorf("%s verify: error %v, expected %q in:\n%s", verifier, err, expected, output)
		}
	}
}

func TestPreviousReleaseRefusesAnUpgradedDirectory(t *testing.T) {
	previousExecutable := getPreviousExecutable(t)
	t.Parallel()
	acquireSlots(t, 3)
	c := &Cluster{clustertest.OpenCluster(t, localcluster.Options{
		Directory: t.TempDir(), Executable: previousExecutable, OperatorCount: 3, Parameters: clustertest.NewParameters(),
	})}
	c.RequireSuccess(c.StartAll(c.NewContext()))
	c.WaitForRound(1, 1)
	c.RequireSuccess(c.Close())
	c.StartOperators(1, 2, 3)
	c.WaitForRound(1, c.Client.GetOpenRound())
	c.RequireSuccess(c.Close())

	directory := c.GetOperatorDirectory(1)
	before := readTree(t, directory)
	output, err := exec.CommandContext(c.NewContext(), previousExecutable, "operator", "run", "--dir", directory).CombinedOutput()
	const expected = "unsupported data format version 5"
	if err == nil || !bytes.Contains(output, []byte(expected)) {
		t.Errorf("error %v, expected %q in:\n%s", err, expected, output)
	}
	if after := readTree(t, directory); !maps.Equal(after, before) {
		t.Errorf("the directory has changed from\n%v\nto\n%v", before, after)
	}
}

// readTree returns the SHA-256 of each file below root, and an empty string for each directory.
func readTree(t *testing.T, root string) map[string]string {
	hashes := map[string]string{}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if hashes[path] = ""; err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		hashes[path] = fmt.Sprintf("%x", sha256.Sum256(content))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return hashes
}

func getPreviousExecutable(t *testing.T) string {
	executable := os.Getenv("PETREL_PREVIOUS_EXECUTABLE")
	if executable == "" {
		t.Skip("needs PETREL_PREVIOUS_EXECUTABLE")
	}
	return executable
}
