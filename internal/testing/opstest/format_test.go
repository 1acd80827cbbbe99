package opstest

import (
	"encoding/json"
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/protocol"
)

var shouldUpdateFixture = flag.Bool("update", false, "rewrite testdata/format-2.tar.gz; after a release, add a fixture for the new format instead")

// writeFixture saves one of three operators with a published round, an unpublished
// batch and a pending amendment. The keys in it protect nothing.
func writeFixture(t *testing.T, path string) {
	n := newNetwork(t)
	for range 3 {
		n.addOperator("")
	}
	n.generateKey("--round-duration 1h --genesis-time %s", time.Now().Add(30*time.Second-time.Hour).Format(time.RFC3339))
	n.startOperators()
	n.submitPayload()
	n.writeFile("unpublished.jsonl", n.runCommand("petrel submit --random 1"))
	n.writeFile("amendment.json", n.runCommand("petrel network amend --max-round-size 100"))
	n.runCommand("petrel operator approve --dir operator-1 amendment.json")
	n.waitForOutput("1 inputs", "petrel verify --round 1 --operator 1")
	n.runCommand("petrel export --round 1 --operator 1 --out transcript")
	n.stopOperator(1)
	n.runCommand("tar --numeric-owner -czf %s network.json operator-1 transcript issuer.key receipts.jsonl unpublished.jsonl proposal.json amendment.json", path)
}

func TestFormatVersion1KeepsOpening(t *testing.T) { checkFixture(t, 1, false) }
func TestFormatVersion2KeepsOpening(t *testing.T) { checkFixture(t, 2, *shouldUpdateFixture) }

func checkFixture(t *testing.T, version int, shouldUpdate bool) {
	t.Parallel()
	n := newNetwork(t)
	path, err := filepath.Abs(fmt.Sprintf("testdata/format-%d.tar.gz", version))
	if n.checkError(err); shouldUpdate {
		writeFixture(t, path)
	}
	n.runCommand("tar -xzf %s", path)
	var manifest struct{ Version int }
	if n.checkError(json.Unmarshal([]byte(n.readFile("transcript/manifest.json")), &manifest)); manifest.Version != version {
		t.Fatalf("the fixture has transcript format %d, expected %d", manifest.Version, version)
	}
	n.expectOutput(0, "Receipts honoured: 1 of 1", "petrel verify --transcript transcript --receipts receipts.jsonl")
	n.expectOutput(0, "1 valid", "petrel receipt verify unpublished.jsonl")
	n.expectOutput(0, "2 of 3", "petrel network inspect proposal.json")
	n.expectOutput(0, "set max_round_size to 100", "petrel network inspect amendment.json")
	n.writeFile("payloads.txt", strings.Repeat("00", protocol.PayloadSize))
	n.runCommand("petrel encrypt --issuer-key issuer.key payloads.txt")
	_, err = operatordir.ReadOperatorFile(n.getPath("operator-1/operator.json"))
	n.checkError(err)

	// Without peers, the operator can serve only what it reads from its own directory.
	n.openCluster()
	n.EditConfig(n.GetOperatorDirectory(1), func(config *operatordir.Config) {
		config.APIListen, config.PeerListen, config.AdminListen = n.getAddress(apiOffset+1), n.getAddress(peerOffset+1), n.getAddress(adminOffset+1)
		config.Peers = []string{"2=" + n.getAddress(peerOffset+2), "3=" + n.getAddress(peerOffset+3)}
	})
	n.checkError(n.StartOperator(1, "--trust-data"))
	n.waitForMetric(1, "petrel_published_round 1\n")
	n.waitForMetric(1, "petrel_pending_amendments 1\n")
	n.expectOutput(0, "Receipts honoured: 1 of 1", "petrel verify --transcript http://%s/v1/rounds/1/transcript --receipts receipts.jsonl", n.getAddress(apiOffset+1))
	if log := string(n.ReadLog(1)); strings.Contains(log, "counts as lost") {
		t.Errorf("the operator discarded its data:\n%s", log)
	}
}
