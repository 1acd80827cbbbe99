package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// initNewcomer creates an operator for the network of s, and returns the path of its operator.json.
func (s *userSession) initNewcomer(name string) string {
	commandLine := fmt.Sprintf("operator init --name %s --api-url http://%[1]s.invalid:7100 --peer-address %[1]s.invalid:7200 --dir", name)
	return strings.TrimSpace(s.runCommand("", commandLine, s.t.TempDir()).expectExit(0))
}

func TestRosterDraftNamesWhoJoinsAndLeaves(t *testing.T) {
	cluster, s := startMockNetwork(t, enableKeyEpochs)
	cluster.PublishRound()
	kappa, lambda := s.initNewcomer("kappa"), s.initNewcomer("lambda")
	text := s.runCommand("", "network amend --remove-operator 1 --replace-operator", "3="+kappa, "--add-operator", lambda).
		expectExit(0, `remove operator 1: "operator-1"`, `remove operator 3: "operator-3"`, `add operator 2: "kappa"`,
			`add operator 3: "lambda"`, `operator 2, "operator-2", becomes operator 1`, "quorum of 2 of 3")
	if roster := cryptotest.Must(ceremony.ParseDraft([]byte(text))).Amendment.Roster; roster.Parent != cluster.ID {
		t.Errorf("parent %s, expected the network ID", roster.Parent)
	}
	draftPath, directory := s.writeFile(text), filepath.Dir(kappa)
	for expected, flags := range map[string][]string{`    operator 1: "operator-2"`: nil, `add operator 2: "kappa"`: {"--dir", directory}} {
		if output, _ := runProcess(t, 0, append([]string{"network", "inspect", draftPath}, flags...)...); !strings.Contains(output, expected) {
			t.Errorf("inspect %v lacks %q:\n%s", flags, expected, output)
		}
	}
	expectProcessFailure(t, exitFailure, "not in the roster", "operator", "approve", "--dir", directory, draftPath)
	otherKey := cryptotest.Must(os.ReadFile(filepath.Join(filepath.Dir(lambda), "identity.key")))
	if err := os.WriteFile(filepath.Join(directory, "identity.key"), otherKey, 0o600); err != nil {
		t.Fatal(err)
	}
	expectProcessFailure(t, exitUsage, "operator.json has another", "operator", "run", "--dir", directory)

	for expected, arguments := range map[string][]string{
		"expected an index from 1 to 3":     {"--replace-operator", "4=" + kappa},
		"expected INDEX=FILE":               {"--replace-operator", kappa},
		"once for each index":               {"--replace-operator", "1=" + kappa, "--replace-operator", "1=" + lambda},
		"removed or replaced twice":         {"--replace-operator", "1=" + kappa, "--remove-operator", "1"},
		"2 operators, expected 3":           {"--remove-operator", "1"},
		"have the same identity_key":        {"--add-operator", kappa, "--add-operator", kappa},
		"threshold 1 with 3 operators":      {"--threshold", "1"},
		"changes another setting":           {"--add-operator", kappa, "--max-round-size", "9"},
		"not a valid operator.json":         {"--add-operator", s.networkPath},
		"no such file":                      {"--add-operator", kappa + ".missing"},
		"the amendment changes no operator": {"--threshold", "2"},
	} {
		s.runCommand("", "network amend", arguments...).expectExit(exitUsage, expected)
	}

	amendmentsPath := s.writeFile(fetchAmendments(cluster))
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	s.runCommand("", "network amend --add-operator", kappa).expectExit(exitUnreachable, "pass --amendments")
	s.runCommand("", "network amend --add-operator", kappa, "--amendments", amendmentsPath).expectExit(0, "quorum of 3 of 4")
}

func TestRosterDescriptionShowsOtherAddressesAndALowerMargin(t *testing.T) {
	network := testnet.NewRotating(5)
	rosters := protocol.NewConfiguration(network.Network).LatestSettings().ListRosters()
	roster := &protocol.Roster{Parent: network.ID, Threshold: 3, Operators: slices.Clone(network.Operators)}
	if text := describeRoster(roster, rosters); strings.Count(text, "\n") != 1 {
		t.Errorf("an unchanged roster has differences:\n%s", text)
	}
	roster.Operators = roster.Operators[:3]
	roster.Operators[1].APIURL = "https://tracker.invalid"
	text := describeRoster(roster, rosters)
	for _, expected := range []string{`other addresses for operator 2: "operator-2" at https://tracker.invalid`, "falls from 2 to 0"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the description lacks %q:\n%s", expected, text)
		}
	}
}

func TestRosterChangeNeedsKeyEpochs(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.PublishRound()
	s.runCommand("", "network amend --add-operator", s.initNewcomer("kappa")).expectExit(exitUsage, "needs key epochs")
}

func TestDefaultThresholdOfANewRosterIsAsSafe(t *testing.T) {
	for _, testCase := range []struct{ count, threshold, addedCount, expected int }{
		{9, 5, 1, 6}, {9, 5, 2, 6}, {13, 9, 1, 10}, {13, 9, 3, 11}, {9, 7, 1, 8}, {4, 4, 1, 5},
	} {
		network, edit := testnet.NewRotating(testCase.count, testnet.SetThreshold(testCase.threshold)), ceremony.RosterEdit{}
		for index, operator := range testnet.New(3).Operators[:testCase.addedCount] {
			name := fmt.Sprint("added-", index)
			operator.Name, operator.APIURL, operator.PeerAddress = name, "http://"+name, name+":7200"
			edit.Added = append(edit.Added, operator)
		}
		roster, err := edit.Apply(protocol.NewConfiguration(network.Network).LatestSettings().FindRoster(1))
		if err != nil || roster.Threshold != testCase.expected {
			t.Errorf("%+v: roster %+v, error %v", testCase, roster, err)
		}
	}
}
