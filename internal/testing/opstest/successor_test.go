package opstest

import (
	"fmt"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// createSuccessor runs the ceremony of three operators, and writes NAME.json and the draft NAME-closing.json.
// The old network ends after the first round that leaves preparationTime for the closing amendment.
func (n *network) createSuccessor(name string, preparationTime time.Duration) *network {
	next := newNetwork(n.shell.T)
	next.issuer = n.issuer
	next.writeFile("issuer.key", n.readFile("issuer.key"))
	for range 3 {
		next.addOperator("")
	}
	next.generateKey("--predecessor %s --final-round %d", n.GetNetworkPath(), n.Network.OpenRound(time.Now().Add(preparationTime))+protocol.AmendmentDelay)
	n.writeFile(name+".json", next.readFile("network.json"))
	n.writeFile(name+"-closing.json", n.runCommand("petrel network amend --successor %s.json", name))
	return next
}

// waitForRefusal waits until operator 1 refuses a valid submission with expectedText. A receipt fails the test.
func (n *network) waitForRefusal(expectedText string) {
	n.Helper()
	n.waitForText(expectedText, func() string {
		submissions, err := n.Client.Encrypt(max(n.getOpenRound(), 1), testnet.GeneratePayloads(1), n.IssuerKey)
		n.checkError(err)
		if _, err = n.Client.GetOperator(1).Submit(n.Context(), submissions[0]); err == nil {
			n.Fatalf("got a receipt, expected the refusal %q", expectedText)
		}
		return fmt.Sprint(err)
	})
}

// replaceIssuer has operators 1 and 3 approve a new issuer key in place of the current one.
func (n *network) replaceIssuer(expectedText string) {
	name := "after-" + n.issuer + ".key"
	issuer := n.runCommand("petrel issuer keygen --out %s", name)
	n.writeFile("revocation.json", n.runCommand("petrel network amend --revoke-issuer %s --add-issuer %s", n.issuer, issuer))
	n.expectOutput(0, expectedText, "petrel operator approve --dir operator-3 revocation.json")
	n.waitForOutput("adopted in round", "petrel operator approve --dir operator-1 revocation.json")
	n.issuer = issuer
	n.writeFile("issuer.key", n.readFile("%s", name))
}

func TestHandoverKeepsItsSuccessorAndItsRevocations(t *testing.T) {
	t.Parallel()
	const approve = "petrel operator approve --dir operator-%d --successor %s.json %s-closing.json"
	old := startNetworkOfSize(t, 3)
	old.createSuccessor("superseded", time.Hour)
	old.runCommand(approve, 1, "superseded", "superseded")
	if old.readFile("operator-1/successor.json") != "" {
		t.Error("operator 1 serves the successor of a draft that no round has adopted")
	}
	old.replaceIssuer("approved by operators")
	old.expectOutput(1, "which this network has revoked", approve, 1, "superseded", "superseded")

	next := old.createSuccessor("next", time.Hour)
	next.startOperators()
	old.runCommand(approve, 2, "next", "next")
	old.waitForOutput("approved by operators [1 2]", approve, 1, "next", "next")
	old.GetProcess(2).Kill()
	old.waitForFileText(next.Network.ID.String(), "operator-3/successor.json")

	old.replaceIssuer("amend it too")
	next.waitForRefusal("revoked by a predecessor")
}

func TestSuccessorWithoutAHandoverGivesNoReceipt(t *testing.T) {
	t.Parallel()
	start := time.Now()
	old := startNetworkOfSize(t, 3)
	next := old.createSuccessor("next", 5*time.Second+3*time.Since(start))
	next.startOperators()
	next.waitForCutoff(0)
	next.waitForRefusal("no proof that its predecessor has handed over")
	next.waitForMetric(1, "petrel_awaiting_handover 1\n")
}

func TestOperatorCopiesTheProofOfAHandoverThatItMissed(t *testing.T) {
	t.Parallel()
	start := time.Now()
	old := startNetworkOfSize(t, 3)
	next := old.createSuccessor("next", 10*time.Second+3*time.Since(start))
	old.writeFile("amendment.json", old.readFile("next-closing.json"))
	old.adoptAmendment("--successor next.json")
	next.openCluster()
	next.checkError(next.StartOperator(1))
	next.checkError(next.StartOperator(2))
	next.waitForCutoff(0)
	old.waitForFileText("a quorum of the successor has the final proof", "logs/operator-1.log")
	old.KillOperators(1, 2, 3)
	next.checkError(next.StartOperator(3))
	next.waitForText(next.Network.ID.String(), func() string {
		return fetchText(wire.FormatPredecessorURL(next.Network.Operators[2].APIURL, old.Network.ID))
	})
	next.requireReceipts()
}
