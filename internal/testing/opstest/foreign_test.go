package opstest

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"petrel.example/petrel/protocol"
)

// TestFileOfAnotherNetworkIsRefused uses two networks with the same identity keys
// and the same issuer, so only the network ID tells their files apart.
func TestFileOfAnotherNetworkIsRefused(t *testing.T) {
	t.Parallel()
	other, own := newNetwork(t), newNetwork(t)
	own.issuer = other.issuer
	own.writeFile("issuer.key", other.readFile("issuer.key"))
	for index := 1; index <= 3; index++ {
		other.addOperator("")
		own.addOperator("--identity-key %s", other.getPath("operator-%d/identity.key", index))
	}
	for _, n := range []*network{other, own} {
		n.generateKey("")
		n.startOperators()
	}
	otherID, ownID := other.Network.ID.String(), own.Network.ID.String()

	draft := other.runCommand("petrel network amend --final-round 1000")
	own.writeFile("foreign.json", draft)
	own.expectOutput(2, "the draft is for network "+otherID, "petrel operator approve --dir operator-1 foreign.json")
	var inspection struct {
		Digest    string
		Amendment json.RawMessage
	}
	own.checkError(json.Unmarshal([]byte(own.runCommand("petrel network inspect --json foreign.json")), &inspection))
	own.writeFile("relabelled.json", strings.Replace(draft, otherID, ownID, 1))
	own.expectOutput(1, "this is not the amendment", "petrel operator approve --dir operator-1 --expect %s relabelled.json", inspection.Digest)
	own.writeFile("bare.json", string(inspection.Amendment))
	own.expectOutput(2, "the draft has no network_id", "petrel operator approve --dir operator-1 bare.json")
	own.waitForMetric(1, "petrel_pending_amendments 0\n")

	_, round := other.submitPayload()
	other.runCommand("petrel mirror --out mirror --to %d", round)
	own.expectOutput(1, "invalid signature", "petrel receipt verify %s", other.getPath("receipts.jsonl"))
	own.expectOutput(1, "is for network "+otherID, "petrel verify --transcript %s", other.getPath("mirror/rounds/%d", round))
	own.expectOutput(2, "mirrors network "+otherID, "petrel mirror --to 1 --out %s", other.getPath("mirror"))

	other.stopOperator(1)
	own.stopOperator(1)
	own.expectOutput(1, "key generation", "petrel operator dkg --dir operator-1 --expect %s %s", other.Network.Fingerprint(), other.GetNetworkPath())
	own.checkError(os.RemoveAll(own.getPath("operator-1/data")))
	own.checkError(os.Rename(other.getPath("operator-1/data"), own.getPath("operator-1/data")))
	own.expectOutput(2, "data belongs to network "+otherID, "petrel operator run --dir operator-1")
	own.checkError(os.Remove(own.getPath("operator-1/data/network"))) // Release 0.1.0 wrote none.
	own.expectOutput(2, "data belongs to network "+otherID, "petrel operator run --dir operator-1")
}

func TestOperatorRefusesAnAmendmentThatANetworkFileCouldNotHold(t *testing.T) {
	t.Parallel()
	n := startNetworkOfSize(t, 3)
	newIssuer := n.runCommand("petrel issuer keygen --out new-issuer.key")
	n.writeFile("edited.json", strings.Replace(n.runCommand("petrel network amend --add-issuer %s", newIssuer), newIssuer, protocol.PublicKey{1}.String(), 1))
	n.expectOutput(2, "anyone could sign for it", "petrel operator approve --dir operator-1 edited.json")
	for flags, expected := range map[string]string{
		"--revoke-issuer " + n.issuer:                    "revokes the last issuer",
		"--peer-address 1=" + n.getAddress(peerOffset+2): "have the same peer_address",
	} {
		n.expectOutput(0, expected, "petrel network amend "+flags)
		n.writeFile("amendment.json", n.runCommand("petrel network amend "+flags))
		n.expectOutput(1, expected, "petrel operator approve --dir operator-1 amendment.json")
	}
}
