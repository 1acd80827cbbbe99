package workertest

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/demo"
	"petrel.example/petrel/protocol"
)

const typeScriptVerifier = "../../../sdk/typescript/dist/verify/cli.js"

// startRound returns a running cluster whose round 1 has receipts for all of payloads. Like the
// demo, it starts again with longer rounds if the machine has become slower since it was measured.
func startRound(t *testing.T, payloads []protocol.Payload, workerCounts ...int) *clustertest.Cluster {
	clustertest.GetExecutable(t)
	parameters := protocol.NewDefaultParameters()
	duration, err := demo.ChooseRoundDuration(len(payloads), len(workerCounts))
	if err != nil {
		t.Fatal(err)
	}
	for parameters.RoundDuration = duration; ; parameters.RoundDuration *= 3 {
		c := clustertest.StartCluster(t, len(workerCounts), parameters, workerCounts...)
		submissions, err := c.Client.Encrypt(1, payloads, c.IssuerKey)
		c.RequireSuccess(err)
		ctx, cancel := context.WithDeadline(t.Context(), c.Network.Cutoff(1))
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
		time.Sleep(time.Until(c.Network.Cutoff(1)))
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
		t.Errorf("shufflers %v, expected all four operators", round.Shufflers)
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
	_, missingScript := os.Stat(typeScriptVerifier)
	_, missingNode := exec.LookPath("node")
	previousExecutable := os.Getenv("PETREL_PREVIOUS_EXECUTABLE")
	for _, verifier := range []struct {
		name      string
		command   []string
		isMissing bool
	}{
		{"this release", []string{clustertest.GetExecutable(t), "verify"}, false},
		{"previous release", []string{previousExecutable, "verify"}, previousExecutable == ""},
		{"TypeScript", []string{"node", typeScriptVerifier}, missingScript != nil || missingNode != nil},
	} {
		t.Run(verifier.name, func(t *testing.T) {
			if verifier.isMissing {
				t.Skip("needs PETREL_PREVIOUS_EXECUTABLE, or Node.js and the built SDK")
			}
			arguments := append(verifier.command[1:], "--network", c.GetNetworkPath(), "--transcript", directory)
			requireMatch(t, runProgram(t, 0, verifier.command[0], arguments...), fmt.Sprintf(`\b%d\b`, len(payloads)))
		})
	}
}
