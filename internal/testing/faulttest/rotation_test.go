package faulttest

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

var rotationCount = flag.Int("rotation-count", 2, "number of rotations in TestRotationsUnderLoadAndFaults")

// newRotatingCluster returns a cluster with epochs of epochRoundCount rounds of 1 s, and no operator running.
func newRotatingCluster(t *testing.T, operatorCount, epochRoundCount int, workerCounts ...int) *Cluster {
	t.Parallel()
	parameters := clustertest.NewParameters()
	parameters.RoundDuration, parameters.KeyEpochDuration = time.Second, time.Duration(epochRoundCount)*time.Second
	acquireSlots(t, operatorCount+len(workerCounts))
	return &Cluster{clustertest.NewCluster(t, operatorCount, parameters, workerCounts...)}
}

// waitForNextKey returns the first round from the open one on whose header names a next key.
func (c *Cluster) waitForNextKey(operator int) *wire.Round {
	c.T.Helper()
	return c.waitForMatchingRound(operator, func(round *wire.Round) bool { return !round.NextKeyID.IsZero() })
}

// runPetrel returns the standard output of a command that must succeed.
func (c *Cluster) runPetrel(arguments ...string) []byte {
	c.T.Helper()
	var errorOutput bytes.Buffer
	command := exec.Command(clustertest.GetExecutable(c.T), arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		c.T.Fatalf("petrel %v: %v\n%s%s", arguments, err, output, &errorOutput)
	}
	return output
}

// waitForStatusText waits until "petrel status" prints a match of pattern.
func (c *Cluster) waitForStatusText(pattern string) {
	c.T.Helper()
	c.WaitUntil(func() error {
		output, _ := exec.Command(clustertest.GetExecutable(c.T), "status", "--network", c.GetNetworkPath()).Output()
		if !regexp.MustCompile(pattern).Match(output) {
			return fmt.Errorf("no match of %q in:\n%s", pattern, output)
		}
		return nil
	})
}

// requireOutput requires that a submission to entry is decrypted, and returns its round.
func (c *Cluster) requireOutput(entry int) *wire.Round {
	c.T.Helper()
	submission := c.obtainReceipt(entry)
	round := c.WaitForRound(entry, submission.Label())
	if ids := cryptotest.Must(c.Client.GetInputIDs(c.NewContext(), round.Header)); !slices.Contains(
		ids,
		submission.record.ID,
	) {
		c.T.Fatalf("round %d lacks the submission with a receipt", round.Round)
	}
	c.VerifyTranscript(entry, round.Round)
	return round
}

// Operator 1 has two workers. Each rotation has one fault during its ceremony and one at its first label.
func TestRotationsUnderLoadAndFaults(t *testing.T) {
	const operatorCount = 5
	c := newRotatingCluster(t, operatorCount, protocol.MinEpochRoundCount, 2, 0, 0, 0, 0)
	operators, workers := testnet.ListOperators(operatorCount), c.ListWorkers(1)
	c.StartWorkers(workers...)
	c.StartOperators(operators...)
	load := c.StartLoad(clustertest.NewWorkload())
	restart := func(operator int) {
		c.KillOperators(operator)
		c.StartOperators(operator)
	}
	faults := []func(){
		func() { restart(2) },
		func() {
			c.FindProcess(workers[0]).Kill()
			c.StartWorkers(workers[0])
		},
		func() { restart(1) },
		func() {
			c.KillOperators(4)
			c.RequireSuccess(os.RemoveAll(c.getDataPath(4)))
			c.RequireSuccess(c.StartCommand(4, c.NewCommand(4)))
		},
		func() {
			c.KillOperators(2, 5)
			c.StartOperators(2, 5)
		},
	}
	firstLabel := uint64(1)
	for index := range *rotationCount {
		c.sleepUntilCutoff(firstLabel+1, 0)
		if index%2 == 1 {
			restart(5)
		}
		firstLabel = c.waitForNextKey(3).NextKeyFirstLabel
		c.sleepUntilCutoff(firstLabel-1, time.Duration(index%3-1)*100*time.Millisecond)
		faults[index%len(faults)]()
	}
	c.WaitForReadiness(operators...)
	c.requireOutput(1)
	load.Finish()

	// This client has only the network file.
	auditor, keyIDs, inputCount := client.New(c.Network, client.Options{}), map[protocol.Hash]bool{}, 0
	defer auditor.Close()
	lastRound := c.GetStatus(3).LatestRound
	for round := uint64(1); round <= lastRound; round++ {
		header := cryptotest.Must(auditor.GetRound(c.NewContext(), round)).Header
		outputs, err := auditor.GetVerifiedOutputs(c.NewContext(), header)
		c.RequireSuccess(err)
		if inputCount += len(outputs); len(outputs) > 0 {
			keyIDs[header.KeyID] = true
		}
	}
	t.Logf("verified %d rounds with %d inputs under %d keys", lastRound, inputCount, len(keyIDs))
	if len(keyIDs) <= *rotationCount {
		t.Errorf("inputs under %d keys, expected more than %d", len(keyIDs), *rotationCount)
	}
}

func TestStaleKeyGetsNoAuthorizationOrReceipt(t *testing.T) {
	c := newRotatingCluster(t, 3, protocol.MinEpochRoundCount, 1, 0, 0)
	c.StartWorkers(c.ListWorkers()...)
	c.StartOperators(1, 2, 3)
	c.WaitForRound(1, c.waitForNextKey(1).NextKeyFirstLabel-1)
	label := c.Client.GetOpenRound() + 1
	firstKey := cryptotest.Must(protocol.NewEncryptor(c.Network))
	stale := firstKey.Encrypt(label, testnet.GeneratePayloads(1))
	issuer := client.New(c.Network, client.Options{})
	defer issuer.Close()
	if err := issuer.Authorize(label, stale, c.IssuerKey); err == nil || stale[0].IsSigned() {
		t.Errorf("the issuer has signed a submission under the first key (error %v)", err)
	}
	for _, operator := range []int{1, 2} {
		c.WaitUntil(func() error {
			stale := firstKey.Encrypt(c.Client.GetOpenRound(), testnet.GeneratePayloads(1))[0]
			stale.Authorize(c.Network.ID, c.IssuerKey)
			_, err := c.Client.GetOperator(operator).Submit(t.Context(), stale)
			if err == nil {
				t.Fatalf("operator %d gives a receipt under the first key", operator)
			} else if client.GetProblemCode(err) == wire.CodeInvalidSubmission {
				return nil
			}
			return err
		})
	}
	if round := c.requireOutput(1); round.KeyID == c.Network.ID {
		t.Errorf("round %d has the first key", round.Round)
	}
}

// The network is from before key epochs. Its next scheduled rotation is a week after the first.
func TestLostSharesOfAnUpgradedNetwork(t *testing.T) {
	c := newRotatingCluster(t, 3, 0)
	copyDirectory := t.TempDir()
	c.EditConfig(c.GetOperatorDirectory(2),
		func(config *operatordir.Config) { config.ShareCopyDirectory = copyDirectory })
	c.StartOperators(1, 2)
	draftPath := filepath.Join(t.TempDir(), "draft.json")
	c.RequireSuccess(
		os.WriteFile(draftPath, c.runPetrel("network", "amend", "--network", c.GetNetworkPath(), "--rotate-keys"),
			0o644),
	)
	for _, operator := range []int{1, 2} {
		c.runPetrel("operator", "approve", "--dir", c.GetOperatorDirectory(operator), draftPath)
	}
	c.waitForStatusText(`Operator 3 blocks it, according to operators \[1 2\]`)
	series := fmt.Sprintf("petrel_key_rotation_blocked{blocker=%q}", c.Network.Operators[2].Name)
	if blocked := c.readMetrics(1)[series]; blocked != 1 {
		t.Errorf("petrel_key_rotation_blocked is %v for operator 3, expected 1", blocked)
	}
	c.requireOutput(1)
	c.StartOperators(3)
	c.WaitForRound(1, c.waitForNextKey(1).NextKeyFirstLabel)
	c.RequireSuccess(c.Client.RefreshConfiguration(c.NewContext()))
	secondKey := c.requireOutput(3).KeyID

	// Operator 2 finds its share in the second directory, so it is ready again under the same key.
	loseShares := func(operator int, flags ...string) {
		c.KillOperators(operator)
		c.RequireSuccess(os.RemoveAll(c.getDataPath(operator, "shares")))
		c.RequireSuccess(c.StartCommand(operator, c.NewCommand(operator, flags...)))
	}
	loseShares(2)
	c.WaitForReadiness(2)
	if round := c.requireOutput(2); round.KeyID != secondKey || !round.NextKeyID.IsZero() {
		t.Fatalf("round %d has the keys %+v, expected only the second", round.Round, round.HeaderKeys)
	}

	// Two of three shares are lost while a submission with a receipt waits.
	c.KillOperators(3)
	c.RequireSuccess(os.RemoveAll(c.getDataPath(3, "shares")))
	c.RequireSuccess(c.StartCommand(3, c.NewCommand(3, "--accept-data-loss")))
	c.waitForStatusText(`Operators \[3\] have lost their key share`)
	c.requireOutput(3)
	pending := c.obtainReceipt(2)
	loseShares(1, "--accept-data-loss")
	if round := c.WaitForRound(2, pending.Label()+1); !round.IsKeyLost {
		t.Fatalf("round %d has the keys %+v, expected a lost one", round.Round, round.HeaderKeys)
	}
	lookup, err := c.Client.Lookup(c.NewContext(), pending.record.ID)
	if err != nil || lookup.Status != wire.StatusExpired {
		t.Errorf("status %s (error %v), expected an expiry proof", lookup.Status, err)
	}
	for _, operator := range []int{1, 2, 3} {
		c.VerifyTranscript(operator, pending.Label())
	}
	c.WaitForReadiness(1, 2, 3)
	if round := c.requireOutput(1); cmp.Or(round.KeyID, secondKey) == secondKey || round.IsKeyLost {
		t.Errorf("round %d has the keys %+v, expected a third", round.Round, round.HeaderKeys)
	}
}
