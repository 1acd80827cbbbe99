package byzantinetest

import (
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/wikstrom"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/tool/audit"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// expectOutputs waits until every honest operator has published exactly payloads in
// round. It verifies the transcript of one, and checks the shares of all.
func (c *cluster) expectOutputs(round uint64, payloads []protocol.Payload) *verify.Report {
	c.Helper()
	c.waitForEach(honest, "publication", func(index int) bool { return c.getStatus(index).LatestRound >= round })
	directory := c.TempDir()
	_, err := c.client.Export(c.Context(), round, directory, client.ExportOptions{Operator: honest[0]})
	c.requireNoError(err)
	report, err := verify.Transcript(c.Context(), c.network.Network, os.DirFS(directory))
	c.requireNoError(err)
	if _, root := protocol.SortOutputs(payloads); report.Header.OutputRoot != root {
		c.Fatalf("the %d outputs of round %d are not the %d expected payloads", report.Header.InputCount, round, len(payloads))
	}
	for _, index := range honest {
		published, err := c.client.GetOperator(index).GetRound(c.Context(), round)
		c.requireNoError(err)
		if published.HeaderHash != report.Header.HeaderHash {
			c.Errorf("P3: operator %d published header %s, expected %s", index, published.HeaderHash, report.Header.HeaderHash)
		}
		c.checkShares(index, report)
	}
	latency := time.Since(c.network.Cutoff(round)) + time.Duration(c.clockOffset.Load())
	c.Logf("round %d: %v after cutoff, view %d, shufflers %v", round, latency.Round(100*time.Millisecond), report.Records.Decision.View, report.Shufflers)
	return report
}

// listOwnShares returns the shares in records that operator signed.
func listOwnShares(records cascade.Records, operator int) []protocol.ShareV1 {
	return slices.DeleteFunc(slices.Clone(records.Shares), func(share protocol.ShareV1) bool { return share.Operator != operator })
}

func (c *cluster) listReleasedShares(index int) (shares []protocol.ShareV1) {
	for _, records := range listMessages[cascade.Records](c.nodes[index]) {
		shares = append(shares, listOwnShares(records, index)...)
	}
	return shares
}

// checkShares checks each share that the honest operator index released in the round
// of report: it follows the decision, and is for a valid chain over the decided inputs.
func (c *cluster) checkShares(index int, report *verify.Report) {
	isDecided, isChecked := false, map[protocol.Hash]bool{}
	if shuffles := report.Records.Shuffles; len(shuffles) > 0 {
		isChecked[shuffles[len(shuffles)-1].Stage.ID()] = true
	}
	for _, message := range listMessages[machine.Message](c.nodes[index]) {
		if decided, ok := message.(agreement.Decided); ok && decided.Decision.Round == report.Header.Round {
			isDecided = true
		}
		if records, ok := message.(cascade.Records); ok && records.Round == report.Header.Round {
			for _, share := range listOwnShares(records, index) {
				if !isDecided {
					c.Fatalf("P6: operator %d released a share before it had forwarded a decision", index)
				}
				if !isChecked[share.Stage] {
					isChecked[share.Stage] = true
					c.checkChain(share, report.Records.Shuffles[0].Stage.InputList)
				}
			}
		}
	}
}

// checkChain verifies each shuffle from the list of share back to inputList. It does not
// use protocol.CheckChainV1, which is part of the gate under test.
func (c *cluster) checkChain(share protocol.ShareV1, inputList protocol.Hash) {
	shuffles := map[protocol.Hash]protocol.ShuffleV1{}
	for _, n := range c.nodes[1:] {
		for _, records := range append(listMessages[cascade.Records](n), c.injectedRecords...) {
			for _, record := range records.Shuffles {
				shuffles[record.Stage.ID()] = record
			}
		}
	}
	openFile := func(hash protocol.Hash, size int64) io.ReaderAt {
		file, err := c.nodes[share.Operator].Open(bulk.Name{Round: share.Round, Hash: hash, Size: size})
		c.requireNoError(err)
		return file.NewReader(c.Context())
	}
	openList := func(hash protocol.Hash) *elgamal.List {
		return elgamal.NewList(openFile(hash, int64(share.RowCount)*elgamal.RowSize), share.RowCount)
	}
	var shufflers machine.OperatorSet
	list := share.List
	for record, ok := shuffles[share.Stage]; ok; record, ok = shuffles[record.Stage.Parent] {
		stage := wikstrom.Stage{Statement: record.Stage.ProofStatement(c.network.ID), Output: openList(list), Proof: openFile(record.Proof, wikstrom.GetProofSize(share.RowCount))}
		list = record.Stage.InputList
		if err := wikstrom.Verify(c.Context(), c.network.Committee.GetPublicKey(), openList(list), stage); err != nil {
			c.Fatalf("P5: operator %d released a share for an invalid chain: %v", share.Operator, err)
		}
		shufflers.Add(record.Stage.Operator)
	}
	if shufflers.Len() < c.network.Quorum() || list != inputList {
		c.Fatalf("P5: operator %d released a share after shuffles of list %s by %d operators, expected list %s and a quorum", share.Operator, list, shufflers.Len(), inputList)
	}
}

// verifyEvidence verifies the evidence of each honest operator as "petrel verify --evidence"
// does, and returns the accused operators. All evidence must have the given kind.
func (c *cluster) verifyEvidence(kind protocol.EvidenceKind) (accused []int) {
	c.Helper()
	for _, index := range honest {
		c.requireNoError(audit.VerifyEvidence(c.Context(), c.client, c.network.Operators[index-1].APIURL+"/v1/evidence", func(evidence protocol.Evidence) error {
			if evidence.Kind != kind || !slices.Contains(malicious, evidence.Operator) {
				return fmt.Errorf("operator %d has %s evidence against operator %d, expected only %q against %v", index, evidence.Kind, evidence.Operator, kind, malicious)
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
	c.verifyEvidence("")
}
