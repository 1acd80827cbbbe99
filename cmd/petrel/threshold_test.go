package main

import (
	"fmt"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestThresholdFlag(t *testing.T) {
	t.Parallel()
	const expected = "expected 7 (a majority) or 9 to 13 (more than two thirds)"
	for _, threshold := range []string{"-1", "6", "8", "14"} {
		expectProcessFailure(t, exitUsage, expected,
			"cluster", "init", "--dir", t.TempDir(), "--operators", "13", "--threshold", threshold)
	}
	expectProcessFailure(t, exitUsage, expected, "demo", "--operators", "13", "--threshold", "8")
	c := prepareCeremony(t, nil)
	expectProcessFailure(t, exitUsage, "threshold 4 with 3 operators",
		c.getProposeArguments("--open-admission --threshold 4")...)

	getSuccessorFlags := func(predecessor *testnet.Network) string {
		return fmt.Sprintf("--predecessor %s --final-round 50 --min-round-size 2 --max-round-size 9 ",
			saveProposalInput(t, predecessor.Encode()))
	}
	equalSize := getSuccessorFlags(testnet.NewSupermajority(3))
	otherSize := getSuccessorFlags(testnet.NewSupermajority(5))
	expectProcessFailure(t, exitUsage, "threshold is 4 of 5; pass --threshold",
		c.getProposeArguments(otherSize+"--open-admission")...)
	for flags, expectedQuorum := range map[string]int{
		"": 2, "--threshold 2": 2, "--threshold 3": 3,
		equalSize: 3, equalSize + "--threshold 2": 2, otherSize + "--threshold 3": 3,
	} {
		output, warnings := runProcess(t, 0, c.getProposeArguments("--open-admission "+flags)...)
		quorum := cryptotest.Must(protocol.ParseNetworkProposal([]byte(output))).Quorum()
		if quorum != expectedQuorum || strings.Contains(warnings, "needs every operator") != (quorum == 3) {
			t.Errorf("flags %q: threshold %d and warnings %q, expected %d", flags, quorum, warnings, expectedQuorum)
		}
	}
}
