package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
)

// testCeremony is three operator directories and their proposal, made with the commands.
type testCeremony struct {
	*testing.T
	root        string
	basePort    int
	issuer      string
	fingerprint string
}

// prepareCeremony proposes a network. If predecessor is not nil, it is a successor
// from round 50 in which operator 1 keeps its identity key.
func prepareCeremony(t *testing.T, predecessor *testCeremony, proposeFlags ...string) *testCeremony {
	basePort := clustertest.ReservePorts(t)
	c := &testCeremony{T: t, root: t.TempDir(), basePort: basePort}
	c.issuer, _ = runProcess(t, 0, "issuer", "keygen", "--out", filepath.Join(c.root, "issuer.key"))
	propose := append([]string{"network", "propose", "--issuer", c.issuer}, proposeFlags...)
	for operator := 1; operator <= 3; operator++ {
		arguments := []string{"operator", "init", "--dir", c.getPath(operator, ""), "--name", fmt.Sprint("mix", operator),
			"--api-url", fmt.Sprint("http://localhost:", basePort+10+operator), "--peer-address", fmt.Sprint("localhost:", basePort+operator)}
		if predecessor != nil && operator == 1 {
			arguments = append(arguments, "--identity-key", predecessor.getPath(1, "identity.key"))
			propose = append(propose, "--predecessor", predecessor.getPath(1, "network.json"), "--final-round", "50")
		}
		operatorPath, _ := runProcess(t, 0, arguments...)
		propose = append(propose, operatorPath)
	}
	proposal, _ := runProcess(t, 0, propose...)
	c.saveProposal([]byte(proposal))
	return c
}

func (c *testCeremony) saveProposal(text []byte) {
	os.WriteFile(c.getProposalPath(), text, 0o644)
	output, _ := runProcess(c.T, 0, "network", "inspect", "--json", c.getProposalPath())
	var report struct{ Fingerprint string }
	json.Unmarshal([]byte(output), &report)
	c.fingerprint = report.Fingerprint
}

func (c *testCeremony) getProposalPath() string { return filepath.Join(c.root, "proposal.json") }

func (c *testCeremony) getPath(operator int, name string) string {
	return filepath.Join(c.root, fmt.Sprint(operator), name)
}

func (c *testCeremony) getArguments(operator int, rest ...string) []string {
	return slices.Concat([]string{"operator", "dkg", "--dir", c.getPath(operator, ""), "--expect", c.fingerprint}, rest)
}

func (c *testCeremony) startOperator(operator int, flags ...string) *backgroundProcess {
	return startProcess(c.T, c.getArguments(operator, append(flags, c.getProposalPath())...)...)
}

// finishCeremony starts the operators without a process, and checks that all three
// finish with one network file and a valid key share.
func (c *testCeremony) finishCeremony(processes ...*backgroundProcess) (network *protocol.Network) {
	c.Helper()
	for len(processes) < 3 {
		processes = append(processes, c.startOperator(len(processes)+1))
	}
	for offset, process := range processes {
		process.WaitForExit(0)
		own, err := protocol.LoadNetwork(c.getPath(offset+1, "network.json"))
		if err != nil || (network != nil && own.ID != network.ID) {
			c.Fatalf("operator %d lacks the common network file: %v", offset+1, err)
		}
		network = own
		shareKey, _ := keyfile.ReadShareKey(c.getPath(offset+1, "share.key"))
		if _, err := ceremony.RecoverKeyShare(network, offset+1, shareKey); err != nil {
			c.Fatal(err)
		}
	}
	return network
}

func TestKeyGenerationSurvivesAKillInEachStep(t *testing.T) {
	t.Parallel()
	for step := 1; step <= 4; step++ {
		t.Run(fmt.Sprint("step ", step), func(t *testing.T) {
			t.Parallel()
			c := prepareCeremony(t, nil)
			first, second, victim := c.startOperator(1), c.startOperator(2), c.startOperator(3)
			victim.WaitForOutput(fmt.Sprintf("step %d of 4", step))
			victim.Kill()
			rerun := c.startOperator(3)
			first.WaitForExit(0)
			// The others may have finished before the rerun connected. Then one of them reruns too.
			if _, err := os.Stat(c.getPath(3, "network.json")); err != nil {
				first = c.startOperator(1)
			}
			c.finishCeremony(first, second, rerun)
		})
	}
}

func TestKeyGenerationNamesTheCauseOfADelay(t *testing.T) {
	t.Parallel()
	c := prepareCeremony(t, nil)
	expectProcessFailure(t, exitUnreachable, "timeout after 1ms in step 1 of 4: connect\n  waiting for operator 2 (mix2)",
		c.getArguments(1, "--timeout", "1ms", c.getProposalPath())...)
	first := c.startOperator(1)
	first.WaitForOutput("step 1 of 4")

	proposal, _ := os.ReadFile(c.getProposalPath())
	confirmed := c.getArguments(2, c.getProposalPath())
	c.saveProposal(bytes.Replace(proposal, []byte(`"min_round_size": 100`), []byte(`"min_round_size": 1`), 1))
	expectProcessFailure(t, exitFailure, "proposal has fingerprint "+c.fingerprint, confirmed...)
	c.startOperator(2)
	first.WaitForOutput(`another proposal fingerprint or network ID: "` + c.fingerprint)
	first.WaitForOutput(fmt.Sprintf("waiting for operator 3 (mix3): no connection to localhost:%d", c.basePort+3))
}

func TestKeyGenerationFailsEarlyInAnUnwritableDirectory(t *testing.T) {
	t.Parallel()
	c := prepareCeremony(t, nil)
	// Unlike permission bits, a file size limit of 0 also applies to root.
	arguments := slices.Concat([]string{"-c", `ulimit -f 0; exec "$0" "$@"`, os.Args[0]}, c.getArguments(1, c.getProposalPath()))
	if output, err := exec.Command("sh", arguments...).CombinedOutput(); err == nil || !bytes.HasPrefix(output, []byte("petrel: key generation: operator directory is not writable")) {
		t.Fatalf("error %v with output %q", err, output)
	}
	c.finishCeremony()
}

func TestNetworkFileCompletesAnUnfinishedOperator(t *testing.T) {
	t.Parallel()
	c := prepareCeremony(t, nil)
	network := c.finishCeremony()
	complete := c.getArguments(3, c.getPath(1, "network.json"))

	// A rerun must not make lost data look like that of a new operator.
	os.RemoveAll(c.getPath(3, "data"))
	runProcess(t, 0, complete...)
	os.Remove(c.getPath(3, "network.json"))
	expectProcessFailure(t, exitFailure, "is not the last one signed in this operator directory", complete...)
	if _, err := os.Stat(c.getPath(3, "data")); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("data directory was recreated: %v", err)
	}

	// This record is what a process leaves when it is killed after signing.
	os.WriteFile(c.getPath(3, "ceremony.json"), fmt.Appendf(nil, `{"version":1,"signed_network_id":"%s"}`, network.ID), 0o644)
	if output, _ := runProcess(t, 0, complete...); output != network.ID.String() {
		t.Errorf("output %q, expected the network ID %s", output, network.ID)
	}
	for _, name := range []string{"data", "network.json"} {
		if _, err := os.Stat(c.getPath(3, name)); err != nil {
			t.Error(err)
		}
	}
}

func TestKeyGenerationRerunsAfterAFailureInItsLastWrite(t *testing.T) {
	t.Parallel()
	c := prepareCeremony(t, nil)
	var processes []*backgroundProcess
	for operator := 1; operator <= 3; operator++ {
		// A dangling link reads as a missing file, and cannot be created.
		if err := os.Symlink("missing", c.getPath(operator, "network.json")); err != nil {
			t.Fatal(err)
		}
		processes = append(processes, c.startOperator(operator))
	}
	for offset, process := range processes {
		process.WaitForExit(exitFailure)
		os.Remove(c.getPath(offset+1, "network.json"))
	}
	c.finishCeremony()
}

// moveAPIListener makes operator listen on the API port of the operator with index portOwner.
func (c *testCeremony) moveAPIListener(operator, portOwner int) {
	path := c.getPath(operator, "config.toml")
	text, _ := os.ReadFile(path)
	os.WriteFile(path, bytes.Replace(text, fmt.Append(nil, c.basePort+10+operator), fmt.Append(nil, c.basePort+10+portOwner), 1), 0o644)
}

func TestKeyGenerationWarnsOfAnUnreachableAPIURL(t *testing.T) {
	t.Parallel()
	c := prepareCeremony(t, nil)
	c.moveAPIListener(3, 4)
	first := c.startOperator(1)
	c.finishCeremony(first)
	if log := first.ReadLog(); !strings.Contains(log, "Warning: clients cannot reach operator 3 (mix3)") || strings.Count(log, "Warning") != 1 {
		t.Errorf("expected a warning only about operator 3:\n%s", log)
	}
}

func TestKeyGenerationRefusesSwappedAPIURLs(t *testing.T) {
	t.Parallel()
	c := prepareCeremony(t, nil)
	c.moveAPIListener(1, 2)
	c.moveAPIListener(2, 1)
	first, second := c.startOperator(1), c.startOperator(2)
	first.WaitUntil("the first refusal", func() bool { return first.HasExited() || second.HasExited() })
	if logs := first.ReadLog() + second.ReadLog(); !strings.Contains(logs, "wrong api_url") || !strings.Contains(logs, ") leads to operator") {
		t.Errorf("expected a refusal that names both operators:\n%s", logs)
	}
}
