package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/protocol"
)

// Each release wrote its directory of the archive, with those of these commands that it has, on a network of its own:
//
//	petrel submit --wait > receipts.jsonl        with the payloads 1 and 2, which round 1 published
//	petrel outputs --state outputs --round 1
//	petrel key encrypt encrypted.key             a copy of issuer.key, with the passphrase "passphrase"
//	petrel submit --wait --state named.state     with the payload 3, which round 2 published
//	petrel monitor --state monitor --once
//	petrel mirror --out mirror                   after the network had ended with round 10
//
// The keys protect nothing.
func TestClientFilesOfEveryReleaseOpen(t *testing.T) {
	root := t.TempDir()
	cryptotest.Must(exec.Command("tar", "-C", root, "-xzf", "testdata/client-files.tar.gz").Output())
	for _, release := range []string{"0.1.0", "0.2.0", "0.3.0", "0.4.0"} {
		t.Run(release, func(t *testing.T) {
			t.Chdir(filepath.Join(root, release))
			t.Setenv("XDG_STATE_HOME", filepath.Join(root, release, "state"))
			s := &userSession{t: t, issuerKeyPath: "issuer.key", statePath: "named.state"}
			s, _ = s.startProxies(cryptotest.Must(protocol.LoadNetwork("mirror/network.json")), apitest.DropConnection)
			checkClientFiles(s, release)
		})
	}
}

// checkClientFiles reaches no operator, so each result comes from the stored files.
func checkClientFiles(s *userSession, release string) {
	formatPayload := func(value int) string { return fmt.Sprintf("%0*d", 2*protocol.PayloadSize, value) }
	const resumed = "already submitted"
	receipts := s.runCommand(formatPayload(1)+"\n"+formatPayload(2), "submit KEY").expectExit(0, resumed)
	receipts += s.runCommand(formatPayload(3), "submit KEY STATE").expectExit(0, resumed)
	s.runCommand("", "verify --from 1 --mirror mirror --receipts", s.writeFile(receipts)).expectExit(0, "Round 10 verified", "honoured: 3 of 3")
	s.runCommand("", "verify --transcript mirror/rounds/1 --receipts receipts.jsonl").expectExit(0, "honoured: 2 of 2")
	if release == "0.1.0" {
		return
	}

	setPassphrase(s.t, "passphrase")
	key := cryptotest.Must(keyfile.ReadSigningKey("encrypted.key", keyfile.Issuer))
	if !key.Equal(cryptotest.Must(keyfile.ReadSigningKey("issuer.key", keyfile.Issuer))) {
		s.t.Error("encrypted.key differs from issuer.key")
	}
	if release == "0.2.0" {
		return
	}

	expectOutputIDs(s.t, s.runCommand("", "outputs --state outputs --mirror mirror").expectExit(0, formatPayload(3)), "2:0")
	events := s.runCommand("", "monitor --state monitor --once --mirror mirror").expectExit(0, "Round 3 verified", "Round 10 verified")
	if strings.Contains(events, "Round 2 verified") {
		s.t.Errorf("the monitor has lost its progress:\n%s", events)
	}
	s.runCommand("", "mirror --from 1 --out mirror").expectExit(0)
}
