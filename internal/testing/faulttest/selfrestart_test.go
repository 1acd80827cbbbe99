package faulttest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/testing/clustertest"
)

// failNextCommit moves the commit tag in dataPath away. A commit may rename the tag meanwhile.
func (c *Cluster) failNextCommit(dataPath string) {
	c.WaitUntil(func() error {
		for _, path := range cryptotest.Must(filepath.Glob(filepath.Join(dataPath, "commit-*"))) {
			if os.Rename(path, filepath.Join(dataPath, "moved")) == nil {
				return nil
			}
		}
		return os.ErrNotExist
	})
}

func TestSelfRestartNeedsNoPassphrase(t *testing.T) {
	c := newSmallCluster(t)
	c.StartOperators(1, 2, 3)
	passphrasePath := filepath.Join(t.TempDir(), "passphrase")
	c.RequireSuccess(os.WriteFile(passphrasePath, []byte("unknown to the operator"), 0o600))
	command := exec.Command(clustertest.GetExecutable(t), "key", "encrypt", "identity.key", "share.key")
	command.Dir, command.Env = c.GetOperatorDirectory(1), append(os.Environ(), keyfile.PassphraseVariable+"="+passphrasePath)
	c.RequireSuccess(command.Run())

	c.failNextCommit(c.getDataPath(1))
	c.waitForLoss(1, store.LossCopied)
	c.WaitForReadiness(1)
	c.KillOperators(2) // Operator 1 must now sign and decrypt.
	c.VerifyTranscript(1, c.obtainReceipt(1).Label())
}
