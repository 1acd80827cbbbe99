package opstest

import (
	"os"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/protocol"
)

func TestEncryptedKeysCredentialsAndModeWarnings(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.writeFile("passphrase.txt", "correct horse\n")
	withoutPassphrase := *n.shell
	n.environment = append(n.environment, "PETREL_PASSPHRASE_FILE=passphrase.txt", "CREDENTIALS_DIRECTORY=credentials")
	n.addOperator("--encrypt")
	n.addOperator("")
	n.addOperator("")
	if keys := n.readFile("operator-1/identity.key") + n.readFile("operator-1/share.key"); strings.Count(keys, "BEGIN AGE ENCRYPTED FILE") != 2 {
		t.Fatal("--encrypt left a key unencrypted")
	}
	n.generateKey("--round-duration 2s")
	withoutPassphrase.expectOutput(2, "identity.key: the key is encrypted: no passphrase", "petrel operator run --dir operator-1")

	n.runCommand("mkdir credentials")
	n.runCommand("mv operator-2/identity.key operator-2/share.key credentials")
	n.runCommand("chmod 644 operator-3/share.key issuer.key")
	for _, name := range []string{"operator-1", "operator-2", "operator-3"} {
		n.startCommand(name+".log", "petrel operator run --dir %s", name)
	}
	n.waitForOutput("3 of 3 operators are ready", "petrel status")
	n.waitForFileText("share.key has mode 0644", "operator-3.log")
	n.waitForOutput("issuer.key has mode 0644", "petrel submit --random 1")
	n.waitForOutput(`"published_round"`, "petrel submit --random 1 --wait")

	// The end of the network destroys an encrypted key, and reports a credential.
	file, err := protocol.LoadNetwork(n.getPath("network.json"))
	n.checkError(err)
	n.writeFile("amendment.json", n.runCommand("petrel network amend --final-round %d", file.OpenRound(time.Now())+protocol.AmendmentDelay+3))
	n.runCommand("petrel operator approve --dir operator-2 amendment.json")
	n.runCommand("petrel operator approve --dir operator-3 amendment.json")
	n.waitForFileText("share.key is a systemd credential", "operator-2.log")
	n.waitForFileText("the network has ended", "operator-1.log")
	if _, err := os.Stat(n.getPath("operator-1/share.key")); err == nil {
		t.Error("the encrypted share.key still exists")
	}
}
