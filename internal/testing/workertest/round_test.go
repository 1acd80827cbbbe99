package workertest

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/sample"
	"petrel.example/petrel/internal/tool/demo"
	"petrel.example/petrel/protocol"
)

// startRound returns a running cluster, at the cutoff of a round 1 that has receipts for all of payloads.
func startRound(t *testing.T, payloads []protocol.Payload, workerCounts ...int) *clustertest.Cluster {
	return startCustomRound(t, [][]protocol.Payload{payloads}, startProcesses, workerCounts...)
}

// startCustomRound is startRound for round len(labels), with labels[0] as the payloads of label 1, and so on. The larger
// of two labels is full. It calls start in place of startProcesses. Like the demo, it starts again with
// longer rounds if the machine has become slower since it was measured.
func startCustomRound(
	t *testing.T, labels [][]protocol.Payload, start func(*clustertest.Cluster), workerCounts ...int,
) *clustertest.Cluster {
	sample.SkipUnlessSelected(t)
	clustertest.GetExecutable(t)
	parameters, round := protocol.NewDefaultParameters(), uint64(len(labels))
	duration, err := demo.ChooseRoundDuration(len(slices.Concat(labels...)), len(workerCounts))
	if err != nil {
		t.Fatal(err)
	}
	if round > 1 {
		parameters.MaxRoundSize = max(len(labels[0]), len(labels[1]))
	}
	for parameters.RoundDuration = duration; ; parameters.RoundDuration *= 3 {
		parameters.GenesisTime = time.Now().Add(-time.Duration(round-1) * parameters.RoundDuration)
		c := clustertest.NewCluster(t, len(workerCounts), parameters, workerCounts...)
		start(c)
		var submissions []*protocol.Submission
		for index, payloads := range labels {
			encrypted, err := c.Client.Encrypt(uint64(index+1), payloads, c.IssuerKey)
			c.RequireSuccess(err)
			submissions = append(submissions, encrypted...)
		}
		if round > 1 {
			c.WaitForRound(1, round-1)
		}
		ctx, cancel := context.WithDeadline(t.Context(), c.Network.Cutoff(round))
		results := c.Client.SubmitAll(ctx, submissions)
		isLate := ctx.Err() != nil
		cancel()
		if isLate && parameters.RoundDuration < clustertest.Timeout {
			c.RequireSuccess(c.Close())
			continue
		}
		for _, result := range results {
			c.RequireSuccess(result.Err)
		}
		time.Sleep(time.Until(c.Network.Cutoff(round)))
		return c
	}
}

func requireOutputs(c *clustertest.Cluster, header protocol.Header, payloads []protocol.Payload) {
	c.T.Helper()
	outputs, err := c.Client.GetOutputs(c.NewContext(), header)
	c.RequireSuccess(err)
	var expected [][]byte
	for index := range payloads {
		expected = append(expected, payloads[index][:])
	}
	slices.SortFunc(expected, bytes.Compare)
	if !slices.EqualFunc(outputs, expected, bytes.Equal) {
		c.T.Fatalf("the %d outputs are not the %d payloads", len(outputs), len(payloads))
	}
}

func TestEveryVerifierAcceptsARoundOfMixedPools(t *testing.T) {
	if testing.Short() {
		t.Skip("runs operator processes")
	}
	payloads := createPayloads(4*partition.MinRangeRowCount + 41)
	c := startRound(t, payloads, 1, 2, 4, 0)
	round := c.WaitForRound(3, 1)
	if len(round.Shufflers) != 4 {
		t.Errorf("shufflers %v with skips %+v, expected all four operators", round.Shufflers, round.Skips)
	}
	if listSize := uint64(len(payloads) * protocol.CiphertextSize); round.Usage.BytesSent < listSize {
		t.Errorf("the round's usage has %d bytes sent, expected the workers' list of %d", round.Usage.BytesSent, listSize)
	}
	requireOutputs(c, round.Header, payloads)

	// Each of four ranges has a quarter of every list that its operator fetches.
	c.WaitUntil(func() error {
		sizes := listSamples(fetchMetrics(c, 3), "petrel_worker_peer_received_bytes_total")
		if minSize := float64(len(payloads) * protocol.CiphertextSize / 4); len(sizes) != 4 || slices.Min(sizes) < minSize {
			return fmt.Errorf("the workers received %v bytes, expected four with at least %v", sizes, minSize)
		}
		return nil
	})
	requireMatch(t, runPetrel(t, 0, "status", "--network", c.GetNetworkPath()), `\n3 +worker-4 +active `)

	directory := t.TempDir()
	c.WaitUntil(func() error {
		url := c.FormatURL(3, "/v1/rounds/1/transcript")
		_, err := c.Client.Transcripts().ExportURL(c.NewContext(), url, directory, client.ExportOptions{})
		return err
	})
	c.RequireSuccess(c.Close())
	// The TypeScript verifier, sdk/typescript/dist/verify/cli.js, needs two minutes on three cores for this round.
	for name, command := range map[string][]string{
		"this release":               {clustertest.GetExecutable(t), "verify"},
		"PETREL_PREVIOUS_EXECUTABLE": {os.Getenv("PETREL_PREVIOUS_EXECUTABLE"), "verify"},
		"PETREL_TYPESCRIPT_VERIFIER": {"node", os.Getenv("PETREL_TYPESCRIPT_VERIFIER")},
	} {
		t.Run(name, func(t *testing.T) {
			if slices.Contains(command, "") {
				t.Skipf("needs %s", name)
			}
			output := runProgram(t, 0, command[0], command[1], "--network", c.GetNetworkPath(), "--transcript", directory)
			requireMatch(t, output, fmt.Sprintf(`\b%d\b`, len(payloads)))
		})
	}
}
