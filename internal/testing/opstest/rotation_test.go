package opstest

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
)

// The network has replaced an operator, and so its key, before it hands over.
func TestHandoverOfRotatingNetwork(t *testing.T) {
	t.Parallel()
	start, old := time.Now(), newNetwork(t)
	for range 3 {
		old.addOperator("")
	}
	old.generateKey("--round-duration 1s --key-epoch-duration 20s")
	old.startOperators()
	setupTime := time.Since(start)
	old.addOperator("--network network.json")
	newcomer := old.startCommand("logs/operator-4.log", "petrel operator run --dir operator-4")
	old.writeFile("amendment.json", old.runCommand("petrel network amend --replace-operator 3=operator-4/operator.json"))
	old.runCommand("petrel network inspect --dir operator-1 amendment.json")
	old.adoptAmendment("")
	old.waitForFileText("the first key has been replaced", "logs/operator-1.log")
	newcomer.WaitForOutput("state=ready")
	old.GetProcess(3).Kill()
	old.submitPayload()

	next := old.createSuccessor("next", 5*time.Second+3*setupTime)
	old.writeFile("amendment.json", old.readFile("next-closing.json"))
	old.adoptAmendment("--successor next.json")
	next.startOperators()
	if next.Network.KeyEpochDuration == 0 {
		t.Error("the successor has not inherited key epochs")
	}
	next.waitForCutoff(0)
	next.requireReceipts()
	// A wallet with only the first network file reaches the successor.
	id, _ := old.submitPayload()
	if lookup, err := next.Client.Lookup(next.Context(), id); err != nil || lookup.Status != wire.StatusPublished {
		t.Errorf("status %s in the successor (error %v), expected published", lookup.Status, err)
	}
	old.runCommand("petrel verify --from 1")
	old.WaitUntil(func() error {
		if paths := cryptotest.Must(filepath.Glob(old.directory + "/operator-*/data/shares/*")); len(paths) > 0 {
			return fmt.Errorf("the ended network keeps %s", strings.Join(paths, ", "))
		}
		return nil
	})
}
