package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func (c *testCeremony) getProposeArguments(flags string) []string {
	return slices.Concat([]string{"network", "propose", c.getPath(1, "operator.json"), c.getPath(2, "operator.json"), c.getPath(3, "operator.json")}, strings.Fields(flags))
}

func saveProposalInput(t *testing.T, content []byte) (path string) {
	path = filepath.Join(t.TempDir(), "input.json")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestNewNetworkMustMeetTheDeadline(t *testing.T) {
	t.Parallel()
	c := prepareCeremony(t, nil)
	const tooSlow = "27 × max_message_delay to be at most 112 s"
	for flags, expected := range map[string]string{
		"--release-delay 2m": tooSlow, "--release-delay 42501ms": tooSlow, "--max-message-delay 4s": tooSlow, "--round-duration 999ms": "less than max_message_delay",
	} {
		expectProcessFailure(t, exitUsage, expected, c.getProposeArguments("--open-admission "+flags)...)
	}
	var output, warnings string
	for flags, hasWarning := range map[string]bool{"": false, "--round-duration 2s": false, "--release-delay 42500ms": true} {
		if output, warnings = runProcess(t, 0, c.getProposeArguments("--open-admission "+flags)...); strings.Contains(warnings, "beyond 180 s") != hasWarning {
			t.Errorf("flags %q: warnings %q", flags, warnings)
		}
	}
	edited := cryptotest.Must(protocol.ParseNetworkProposal([]byte(output)))
	edited.ReleaseDelay = 2 * time.Minute
	expectProcessFailure(t, exitUsage, tooSlow, "operator", "dkg", "--dir", c.getPath(1, ""), "--expect", edited.Fingerprint().String(), saveProposalInput(t, edited.Encode()))
}

func TestInspectShowsTheKeyEpoch(t *testing.T) {
	t.Parallel()
	for duration, expected := range map[string]string{"48h": "48h0m0s", "0": "none"} {
		c := prepareCeremony(t, nil, "--key-epoch-duration", duration)
		output, _ := runProcess(t, 0, "network", "inspect", c.getProposalPath())
		if !strings.Contains(strings.Join(strings.Fields(output), " "), "Key epoch: "+expected) {
			t.Errorf("expected the key epoch %q in:\n%s", expected, output)
		}
	}
}

func TestKeyGenerationRefusesAnOldGenesisTime(t *testing.T) {
	t.Parallel()
	c := prepareCeremony(t, nil)
	proposal := cryptotest.Must(protocol.ParseNetworkProposal(cryptotest.Must(os.ReadFile(c.getProposalPath()))))
	proposal.GenesisTime = proposal.GenesisTime.AddDate(-1, 0, 0)
	c.saveProposal(proposal.Encode())
	arguments := c.getArguments(1, "--timeout", "1ms", c.getProposalPath())
	expectProcessFailure(t, exitUsage, "too far in the past", arguments...)

	// An operator that has signed must be able to finish, however late.
	os.WriteFile(c.getPath(1, "ceremony.json"), fmt.Appendf(nil, `{"version":1,"signed_network_id":"%s"}`, protocol.Hash{1}), 0o644)
	expectProcessFailure(t, exitUnreachable, "step 1 of 4", arguments...)
}

func TestSuccessorInheritsCurrentParameters(t *testing.T) {
	t.Parallel()
	c := prepareCeremony(t, nil)
	old := apitest.Start(t, 3, func(proposal *protocol.NetworkProposal) {
		proposal.RoundDuration, proposal.MaxMessageDelay, proposal.ReleaseDelay, proposal.MaxRoundSize = time.Hour, 2*time.Second, 2*time.Minute, 5000
	})
	issuer, _ := testnet.GenerateSigningKey()
	old.PublishRound(protocol.Amendment{AddIssuers: []protocol.PublicKey{issuer}, RevokeIssuers: old.Issuers, MinRoundSize: 7})
	successorFlags := fmt.Sprintf("--predecessor %s --final-round 50 ", saveProposalInput(t, old.Encode()))
	expected := old.Parameters
	expected.GenesisTime, expected.Predecessor = old.Cutoff(50), old.ID
	expected.Issuers, expected.MinRoundSize, expected.ReleaseDelay = []protocol.PublicKey{issuer}, 7, 10*time.Second
	checkProposal := func(flags, expectedWarning string) {
		t.Helper()
		output, warnings := runProcess(t, 0, c.getProposeArguments(successorFlags+flags)...)
		if actual := cryptotest.Must(protocol.ParseNetworkProposal([]byte(output))).Parameters; !reflect.DeepEqual(actual, expected) || !strings.Contains(warnings, expectedWarning) {
			t.Errorf("flags %q: parameters %+v and warnings %q, expected %+v and %q", flags, actual, warnings, expected, expectedWarning)
		}
	}
	checkProposal("", "--release-delay is 10s, not the predecessor's 2m0s")

	response := cryptotest.Must(http.Get(old.Operators[0].APIURL + "/v1/amendments"))
	defer response.Body.Close()
	amendmentsPath := saveProposalInput(t, cryptotest.Must(io.ReadAll(response.Body)))
	old.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	expectProcessFailure(t, exitUsage, "current issuers are unknown", c.getProposeArguments(successorFlags)...)
	expected.RoundDuration, expected.MaxRoundSize = time.Minute, 9
	checkProposal("--round-duration 1m --max-round-size 9 --amendments "+amendmentsPath, "")
	expected.MinRoundSize = old.MinRoundSize
	checkProposal("--round-duration 1m --max-round-size 9 --issuer "+issuer.String(), "its amendments are unavailable")
}

func TestSuccessorInheritsNoIssuerFromAStaleSource(t *testing.T) {
	t.Parallel()
	c, old := prepareCeremony(t, nil), apitest.Start(t, 3, apitest.WithOpenRound(9))
	old.PublishRound(protocol.Amendment{MaxRoundSize: 5000})
	flags := fmt.Sprintf("--predecessor %s --final-round 50 ", saveProposalInput(t, old.Encode()))
	response := cryptotest.Must(http.Get(old.Operators[0].APIURL + "/v1/amendments"))
	defer response.Body.Close()
	saved := cryptotest.Must(io.ReadAll(response.Body))
	expectProcessFailure(t, exitUsage, "covers the rounds up to 1", c.getProposeArguments(flags+"--amendments "+saveProposalInput(t, saved))...)

	var document wire.Amendments
	json.Unmarshal(saved, &document)
	document.Header = nil
	withoutHeader := saveProposalInput(t, cryptotest.Must(json.Marshal(document)))
	expectProcessFailure(t, exitUsage, "without the header", c.getProposeArguments(flags+"--amendments "+withoutHeader)...)

	old.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 1, 2)
	expectProcessFailure(t, exitUsage, "current issuers are unknown", c.getProposeArguments(flags)...)
}
