package main

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/protocol"
)

func TestSetupCommandsRefuseBadUsage(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	for line, expected := range map[string]string{
		"unknown":                                     `unknown command "unknown"`,
		"operator unknown":                            `unknown command "unknown" for "petrel operator"`,
		"version --unknown":                           "unknown flag: --unknown",
		"cluster init --dir= --operators 34":          "--dir is empty",
		"network inspect":                             "Usage: petrel network inspect FILE",
		"verify 7":                                    "Usage: petrel verify (--round N |",
		"cluster init":                                `required flag(s) "dir" not set`,
		"cluster init --dir PATH --operators 34":      "34 operators, expected",
		"cluster up --dir PATH --base-port 65500":     "base port 65500, expected",
		"cluster init --dir PATH --round-duration 0s": "round_duration 0s, expected",
		"cluster init --dir PATH --release-delay 2m":  "could miss its deadline of 180 s",
		"network inspect PATH":                        "no such file",
		"network propose PATH":                        "[issuer open-admission predecessor] is required",
		"network propose --issuer abc PATH":           `invalid argument "abc" for "--issuer"`,
		"network amend --final-round 9":               "pass --network FILE or set PETREL_NETWORK",
		"operator dkg --dir PATH --expect 00 PATH":    `create an operator directory with "petrel operator init"`,
		"operator init --dir PATH --name a --api-url http://a.example:6000 --peer-address a:1":  "refuse port 6000",
		"operator init --dir PATH --name a --api-url a.example --peer-address a.example:1":      `api_url "a.example": expected http://`,
		"operator init --dir PATH --name a --api-url http://a.example --peer-address a.example": `peer_address "a.example": expected HOST:PORT`,
	} {
		arguments := strings.Fields(line)
		for index := range arguments {
			arguments[index] = strings.Replace(arguments[index], "PATH", filepath.Join(root, "missing"), 1)
		}
		expectProcessFailure(t, exitUsage, expected, arguments...)
	}
	if entries, _ := os.ReadDir(root); len(entries) > 0 {
		t.Errorf("refused commands created %v", entries)
	}
}

func TestIssuerKeygenNeverOverwrites(t *testing.T) {
	t.Parallel()
	arguments := []string{"issuer", "keygen", "--out", filepath.Join(t.TempDir(), "issuer.key")}
	publicKey, _ := runProcess(t, 0, arguments...)
	expectProcessFailure(t, exitFailure, "it is unchanged, and its public key is "+publicKey, arguments...)
}

func TestDraftAmendmentsAndSuccessor(t *testing.T) {
	t.Parallel()
	first := prepareCeremony(t, nil)
	network := first.finishCeremony()
	second := prepareCeremony(t, first)
	successor := second.finishCeremony()
	if kept, previous := successor.Operators[0], network.Operators[0]; kept.IdentityKey != previous.IdentityKey || kept.ShareKey == previous.ShareKey {
		t.Errorf("operator 1 changed from %+v to %+v, expected the same identity key and a new share key", previous, kept)
	}

	amend := []string{"network", "amend", "--network", first.getPath(1, "network.json")}
	draftAmendment := func(flags ...string) protocol.Amendment {
		output, _ := runProcess(t, 0, slices.Concat(amend, flags)...)
		draft, err := ceremony.ParseDraft([]byte(output))
		amendment := draft.Amendment
		if err := cmp.Or(err, draft.CheckNetwork(network), protocol.NewConfiguration(network).CheckAmendment(amendment.ExpiryRound, amendment)); err != nil {
			t.Errorf("draft %s cannot be adopted: %v", output, err)
		}
		return amendment
	}
	if closing := draftAmendment("--successor", second.getPath(1, "network.json")); closing.FinalRound != 50 || closing.Successor != successor.ID {
		t.Errorf("closing amendment %+v", closing)
	}
	change := draftAmendment("--add-issuer", second.issuer, "--revoke-issuer", "0x"+strings.ToUpper(first.issuer), "--max-round-size", "500",
		"--peer-address", "3=[2001:db8::1]:7200", "--peer-address", "2=b.example:1", "--api-url", "3=https://c.example")
	addresses := []protocol.AddressChange{{Operator: 2, PeerAddress: "b.example:1"}, {Operator: 3, APIURL: "https://c.example", PeerAddress: "[2001:db8::1]:7200"}}
	if !slices.Equal(change.AddIssuers, successor.Issuers) || !slices.Equal(change.RevokeIssuers, network.Issuers) ||
		!slices.Equal(change.Addresses, addresses) || change.MaxRoundSize != 500 {
		t.Errorf("amendment %+v", change)
	}

	for expected, flags := range map[string][]string{
		"the amendment changes nothing":             nil,
		"the amendment is marker 4":                 {"--expiry-round", "9007199254740987"},
		"final round 2 is too early":                {"--final-round", "2"},
		"refuse port 10080":                         {"--api-url", "1=https://a.example:10080"},
		"operator 4, expected 1 to 3":               {"--api-url", "4=http://d.example"},
		"anyone could sign for it":                  {"--add-issuer", protocol.PublicKey{1}.String()},
		"which nobody can dial":                     {"--peer-address", "2=0.0.0.0:7200"},
		"min_round_size 9 exceeds max_round_size 8": {"--min-round-size", "9", "--max-round-size", "8"},
		"expected INDEX=ADDRESS":                    {"--peer-address", "d.example:1"},
		"successor has predecessor 0000":            {"--successor", first.getPath(1, "network.json")},
		"successor opens at the cutoff of round 50": {"--successor", second.getPath(1, "network.json"), "--final-round", "49"},
	} {
		expectProcessFailure(t, exitUsage, expected, slices.Concat(amend, flags)...)
	}
}

func TestProposeChecksTheGenesisTime(t *testing.T) {
	t.Parallel()
	c := prepareCeremony(t, nil)
	getArguments := func(genesisTime time.Time) []string {
		return []string{"network", "propose", "--issuer", c.issuer, "--genesis-time", genesisTime.Format(time.RFC3339),
			c.getPath(1, "operator.json"), c.getPath(2, "operator.json"), c.getPath(3, "operator.json")}
	}
	lastYear := time.Now().AddDate(-1, 0, 0)
	expectProcessFailure(t, exitUsage, "is too far in the past", getArguments(lastYear)...)
	expectProcessFailure(t, exitUsage, "is too far in the past", "cluster", "init", "--dir", t.TempDir(), "--base-port", "0", "--genesis-time", lastYear.Format(time.RFC3339))
	for offset, expected := range map[time.Duration]string{-2 * time.Hour: "will first publish 12 empty rounds", 365 * 24 * time.Hour: "is 365 days in the future"} {
		if _, stderr := runProcess(t, 0, getArguments(time.Now().Add(offset))...); !strings.Contains(stderr, expected) || !strings.Contains(stderr, "a loopback address") {
			t.Errorf("warnings %q, expected %q and one about loopback", stderr, expected)
		}
	}
}
