package opstest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/loadgen"
	"petrel.example/petrel/protocol"
)

func TestAmendmentAppliesAtOneLabelUnderLoad(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	newIssuer := n.runCommand("petrel issuer keygen --out new-issuer.key")
	newKey, err := keyfile.ReadSigningKey(n.getPath("new-issuer.key"), keyfile.Issuer)
	n.checkError(err)
	revokedLoad, addedLoad := n.StartLoad(clustertest.NewWorkload()), n.StartIssuerLoad(clustertest.NewWorkload(), newKey, protocol.MaxRound)
	apiAddress, peerAddress := n.getAddress(spareOffset+1), n.getAddress(spareOffset+2)
	n.writeFile("amendment.json", n.runCommand("petrel network amend --revoke-issuer %s --add-issuer %s --max-round-size 100 --api-url 9=http://%s --peer-address 9=%s",
		n.issuer, newIssuer, apiAddress, peerAddress))
	n.expectOutput(0, "revoke issuer "+n.issuer, "petrel network inspect amendment.json")
	n.expectOutput(1, "this is not the amendment", "petrel operator approve --dir operator-5 --expect %064d amendment.json", 1)
	n.writeFile("edited.json", strings.Replace(n.readFile("amendment.json"), "http://", "", 1))
	n.expectOutput(2, "expected http://HOST", "petrel operator approve --dir operator-5 edited.json")

	for index := 1; index <= 4; index++ {
		n.runCommand("petrel operator approve --dir operator-%d amendment.json", index)
	}
	n.waitForOutput("approved by operators [1 2 3 4]", "petrel operator approve --dir operator-1 amendment.json")
	n.submitPayload()
	n.expectOutput(0, "approvals still needed: 1", "petrel operator approve --dir operator-1 amendment.json")
	firstLabel := n.adoptAmendment("")

	n.waitForCutoff(firstLabel - 1)
	n.stopOperator(9)
	n.editConfig(9, n.getAddress(apiOffset+9), apiAddress, n.getAddress(peerOffset+9), peerAddress)
	n.checkError(n.StartOperator(9))
	n.waitUntilAllReady() // Peers and the status command have found the new addresses.
	n.checkError(n.Client.RefreshConfiguration(t.Context()))
	for _, load := range []*clustertest.Load{revokedLoad, addedLoad} {
		for _, round := range load.Finish().Rounds {
			if isAuthorized := (round.Round >= firstLabel) == (load == addedLoad); !isAuthorized && round.ReceiptLatency.Count > 0 {
				t.Errorf("the wrong issuer got receipts for label %d, and the amendment applies from label %d", round.Round, firstLabel)
			}
		}
	}

	n.expectOutput(0, fmt.Sprintf("in force from round %d", firstLabel), "petrel status")
	n.expectOutput(1, "unauthorized", "petrel submit --random 1")
	n.waitForOutput("max_round_size 100", "petrel submit --issuer-key new-issuer.key --random 1000 --timeout 1s --prefer 9")
	n.expectOutput(0, "Receipts honoured: 1 of 1", "petrel verify --from 1 --receipts receipts.jsonl")
	n.waitForOutput("verified in", "petrel verify --round %d --operator 9", firstLabel)
}

func TestHandoverReplacesAnOperatorUnderLoad(t *testing.T) {
	t.Parallel()
	next, start := newNetwork(t), time.Now()
	old := startNetwork(t)
	setupDuration := time.Since(start)
	auditor := old.startCommand("verify.log", "petrel verify --follow --from 1 --json")
	mirror := old.startCommand("mirror.log", "petrel mirror --out mirror")
	old.startCommand("outputs.log", "petrel outputs --round 1 --follow")
	next.issuer = old.issuer
	next.writeFile("issuer.key", old.readFile("issuer.key"))
	next.addOperator("--name replacement")
	for index := 2; index <= 9; index++ {
		next.addOperator("--identity-key %s", old.getPath("operator-%d/identity.key", index))
	}
	oldID, _ := old.submitPayload()
	// The time for the second ceremony and the approvals scales with the speed of this machine.
	finalRound := old.Network.OpenRound(time.Now().Add(15*time.Second+3*setupDuration)) + protocol.AmendmentDelay
	oldLoad := old.StartIssuerLoad(clustertest.NewWorkload(), old.IssuerKey, finalRound)
	next.generateKey("--predecessor %s --final-round %d", old.GetNetworkPath(), finalRound)
	old.writeFile("next.json", next.readFile("network.json"))
	old.writeFile("amendment.json", old.runCommand("petrel network amend --successor next.json"))
	old.expectOutput(2, "pass its network file with --successor", "petrel operator approve --dir operator-1 amendment.json")
	old.expectOutput(2, "but the amendment names", "petrel operator approve --dir operator-1 --successor network.json amendment.json")
	old.adoptAmendment("--successor next.json")
	next.startOperators()
	nextID := next.Network.ID.String()
	nextLoad := next.StartLoad(clustertest.NewWorkload())

	// Once the others have fetched the successor's file, one of the five approvers may fail.
	for index := 6; index <= 9; index++ {
		old.waitForFileText(nextID, "operator-%d/successor.json", index)
	}
	old.GetProcess(1).Kill()
	old.waitForCutoff(finalRound)
	next.requireReceipts()
	reports := map[*network]loadgen.Report{old: old.finishLoad(oldLoad), next: next.finishLoad(nextLoad)}
	old.checkError(old.StartOperator(1))
	for index := 1; index <= 9; index++ {
		old.waitForFileText("share.key is destroyed", "logs/operator-%d.log", index)
		if old.readFile("operator-%d/share.key", index) != "" || next.readFile("operator-%d/share.key", index) == "" {
			t.Errorf("operator %d: expected share.key only in the successor's directory", index)
		}
	}
	old.stopOperator(2)
	old.checkError(old.StartOperator(2))
	old.waitForOutput("Receipts honoured: 1 of 1", "petrel verify --round %d --operator 2 --receipts receipts.jsonl", finalRound+1)

	// These clients have only the predecessor's network file.
	newID, round := old.submitPayload()
	old.expectOutput(0, "published in round", "petrel lookup %s", oldID)
	old.expectOutput(0, "published in round", "petrel lookup %s", newID)
	marker := fmt.Sprintf(`"network_id":"%s","round":%d,`, nextID, round)
	old.waitForFileText(marker, "verify.log")
	old.waitForFileText(marker, "outputs.log")
	old.waitForOutput("Receipts honoured: 1 of 1", "petrel verify --network next.json --mirror mirror/successor --from 1 --receipts receipts.jsonl")
	old.expectOutput(0, fmt.Sprintf("Round %d verified", finalRound+1), "petrel verify --mirror mirror --from 1")
	old.checkError(auditor.Stop())
	old.checkError(mirror.Stop())
	for n, report := range reports {
		for _, round := range report.Rounds {
			marker := fmt.Sprintf(`"network_id":"%s","round":%d,`, n.Network.ID, round.Round)
			if count := strings.Count(old.readFile("outputs.log"), marker); count != round.InputCount {
				t.Errorf("outputs --follow printed %d lines with %s, expected %d", count, marker, round.InputCount)
			}
		}
	}

	// The handover outlives the old operators.
	old.waitForFileText("has the final proof of the handover", "logs/operator-3.log")
	for index := 1; index <= 9; index++ {
		old.GetProcess(index).Kill()
	}
	old.waitForOutput("submission_id", "petrel submit --random 1 --successor next.json")
	old.expectOutput(0, "published in round", "petrel lookup --mirror mirror %s", oldID)
	old.startCommand("replay.log", "petrel outputs --round 1 --follow --mirror mirror")
	old.waitForFileText(marker, "replay.log")
}
