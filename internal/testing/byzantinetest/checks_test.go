package byzantinetest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/tool/audit"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// verifiedRound is a valid transcript's report and records.
type verifiedRound struct {
	*verify.Report
	Records   roundrecord.TranscriptRecords
	inputList []byte // Column-major.
}

// expectOutputs waits until every honest operator has published exactly payloads in
// round. It verifies the transcript of one, and checks the shares of all.
func (c *cluster) expectOutputs(round uint64, payloads []protocol.Payload) *verifiedRound {
	c.Helper()
	c.waitForEach(c.honest, "publication", func(index int) bool { return c.getStatus(index).LatestRound >= round })
	directory := c.TempDir()
	_, err := c.client.Export(c.Context(), round, directory, client.ExportOptions{Operator: c.honest[0]})
	c.requireNoError(err)
	text, err := os.ReadFile(filepath.Join(directory, protocol.RecordsFile))
	c.requireNoError(err)
	report := new(verifiedRound)
	report.Records, err = roundrecord.ParseTranscriptRecords(text)
	c.requireNoError(err)
	report.Report, err = verify.Transcript(c.Context(), c.network.Network, os.DirFS(directory))
	c.requireNoError(err)
	if _, root := testnet.SortOutputs(payloads); report.Header.OutputRoot != root {
		c.Fatalf("the %d outputs of round %d are not the %d expected payloads", report.Header.InputCount, round, len(payloads))
	}
	for _, index := range c.honest {
		published, err := c.client.GetOperator(index).GetRound(c.Context(), round)
		c.requireNoError(err)
		if published.HeaderHash != report.Header.HeaderHash {
			c.Errorf("P3: operator %d published header %s, expected %s", index, published.HeaderHash, report.Header.HeaderHash)
		}
	}
	submissions, err := os.ReadFile(filepath.Join(directory, protocol.SubmissionsFile))
	c.requireNoError(err)
	_, report.inputList = (&testnet.Transcript{Files: map[string][]byte{protocol.SubmissionsFile: submissions}}).GetNextStage(1)
	c.checkShares(report)
	latency := time.Since(c.network.Cutoff(round)) + time.Duration(c.clockOffset.Load())
	c.Logf("round %d: %v after cutoff, view %d, shufflers %v", round, latency.Round(100*time.Millisecond), report.Records.Decision.View, report.Shufflers)
	return report
}

// verifyEvidence verifies the evidence of each honest operator as "petrel verify --evidence"
// does, and returns the accused operators. All evidence must be of one of kinds.
func (c *cluster) verifyEvidence(kinds ...protocol.EvidenceKind) (accused []int) {
	c.Helper()
	for _, index := range c.honest {
		c.requireNoError(audit.VerifyEvidence(c.Context(), c.client, c.network.Operators[index-1].APIURL+"/v1/evidence", func(evidence protocol.Evidence) error {
			if !slices.Contains(kinds, evidence.Kind) || !slices.Contains(c.malicious, evidence.Operator) {
				return fmt.Errorf("operator %d has %s evidence against operator %d, expected only %q against %v", index, evidence.Kind, evidence.Operator, kinds, c.malicious)
			}
			accused = append(accused, evidence.Operator)
			return nil
		}))
	}
	slices.Sort(accused)
	return slices.Compact(accused)
}

// expectEvidence checks that the evidence is of kind and accuses exactly the expected operators.
func (c *cluster) expectEvidence(kind protocol.EvidenceKind, expected ...int) {
	c.Helper()
	if accused := c.verifyEvidence(kind); !slices.Equal(accused, expected) {
		c.Errorf("%s evidence against operators %v, expected %v", kind, accused, expected)
	}
}

func (c *cluster) expectNoEvidence() {
	c.Helper()
	c.verifyEvidence()
}
