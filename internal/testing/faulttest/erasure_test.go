package faulttest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/keyring"
	"petrel.example/petrel/protocol"
)

// loot is the content of stolen files, by path.
type loot map[string][]byte

// addFiles reads every file below root. A running operator may remove some meanwhile.
func (l loot) addFiles(root string) {
	filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			l[path], _ = os.ReadFile(path)
		}
		return nil
	})
}

// takeBackup runs the command of docs/operations.md for operator, and returns the extracted archive's directory.
func (c *Cluster) takeBackup(operator int) string {
	manual := cryptotest.Must(os.ReadFile("../../../docs/operations.md"))
	backup := regexp.MustCompile(`(?m)^\(umask 077 && tar .*$`).FindString(string(manual))
	script := strings.ReplaceAll(backup, "/var/lib/petrel/main", c.GetOperatorDirectory(operator))
	command := exec.Command("sh", "-c", script+"; tar -xzf petrel-backup.tar.gz")
	command.Dir = c.T.TempDir()
	if output, err := command.CombinedOutput(); err != nil || backup == "" {
		c.T.Fatalf("backup command %q: %v\n%s", backup, err, output)
	}
	return command.Dir
}

// recoverShares opens each stolen file as each operator's share of the key of round, with that operator's identity
// key. It returns the secrets by operator, and the files that have given them.
func (c *Cluster) recoverShares(stolen loot, round *wire.Round) (secrets map[int][]byte, files [][]byte) {
	secrets = map[int][]byte{}
	for _, operator := range c.Network.Operators {
		identityKey := cryptotest.Must(operatordir.Open(c.GetOperatorDirectory(operator.Index))).IdentityKey
		for path, content := range stolen {
			if !strings.Contains(path, round.KeyID.String()) {
				continue
			}
			directory, isRead := c.T.TempDir(), make(chan machine.Result, 4)
			c.RequireSuccess(os.WriteFile(filepath.Join(directory, filepath.Base(path)), content, 0o600))
			thief := cryptotest.Must(keyring.New(keyring.Config{
				Network:          c.Network,
				Secret:           identityKey.Seed(),
				Directories:      []string{directory},
				Logger:           slog.New(slog.DiscardHandler),
				EncodeFirstShare: func() []byte { return nil },
				Deliver:          func(result machine.Result) { isRead <- result },
			}))
			thief.Start(rotation.SetKeys{Schedule: protocol.NewKeySchedule(round.KeyID)})
			<-isRead
			if share, err := thief.EncodeShare(1); err == nil {
				secrets[operator.Index], files = share, append(files, content)
			}
			thief.Close()
		}
	}
	return secrets, files
}

// decryptInput returns the payload of submission, an input of round, from the secrets of a quorum.
func (c *Cluster) decryptInput(
	round *wire.Round, secrets map[int][]byte, submission *protocol.Submission,
) protocol.Payload {
	directory := c.T.TempDir()
	url := c.FormatURL(1, "/v1/rounds/%d/transcript", round.Round)
	cryptotest.Must(c.Client.Transcripts().ExportURL(c.NewContext(), url, directory, client.ExportOptions{}))
	records := cryptotest.Must(
		roundrecord.ParseTranscriptRecords(
			cryptotest.Must(os.ReadFile(filepath.Join(directory, protocol.RecordsFile)))),
	)
	committee := cryptotest.Must(roundrecord.DeriveKey(c.Network, round.KeyID, records.Key)).Committee
	list, slice := cryptotest.OpenColumns(submission.Ciphertext()), decrypt.Slice{RowCount: 1, End: 1}
	var shares []decrypt.Share
	for operator := 1; operator <= c.Network.Quorum(); operator++ {
		var share bytes.Buffer
		keyShare := cryptotest.Must(committee.DecodeKeyShare(operator, secrets[operator]))
		c.RequireSuccess(keyShare.WriteShare(c.T.Context(), slice, list, nil, &share))
		shares = append(shares, decrypt.Share{Operator: operator, Data: bytes.NewReader(share.Bytes())})
	}
	var plaintexts bytes.Buffer
	c.RequireSuccess(committee.CombineSlice(c.T.Context(), slice, list, shares, &plaintexts))
	return elgamal.ExtractPayload(plaintexts.Bytes())
}

func TestEndedEpochLeavesNoShareOnDisk(t *testing.T) {
	c := newRotatingCluster(t, 3, protocol.MinEpochRoundCount, 2, 0, 0)
	roots := []string{c.Directory, t.TempDir()}
	c.EditConfig(c.GetOperatorDirectory(2), func(config *operatordir.Config) { config.ShareCopyDirectory = roots[1] })
	c.StartWorkers(c.ListWorkers()...)
	c.StartOperators(1, 2, 3)
	c.WaitForRound(1, c.waitForNextKey(1).NextKeyFirstLabel)
	submission := c.obtainReceipt(1)
	round := c.WaitForRound(1, submission.Label())
	for operator := 1; operator <= 3; operator++ {
		roots = append(roots, c.takeBackup(operator))
	}
	stealFiles := func() loot {
		stolen := loot{}
		for _, root := range roots {
			stolen.addFiles(root)
		}
		for _, id := range c.ListProcesses() {
			stolen[c.GetProcessLogPath(id)] = c.ReadProcessLog(id)
		}
		return stolen
	}

	secrets, shareFiles := c.recoverShares(stealFiles(), round)
	if len(secrets) != 3 || len(shareFiles) != 4 {
		t.Fatalf("%d shares in %d files during the epoch, expected 3 in 4", len(secrets), len(shareFiles))
	}
	if payload := c.decryptInput(round, secrets, submission.Submission); sha256.Sum256(
		payload[:],
	) != submission.record.PayloadHash {
		t.Fatal("the stolen shares do not decrypt the input during the epoch")
	}

	c.WaitForRound(1, c.waitForNextKey(1).NextKeyFirstLabel-1)
	var stolen loot
	c.WaitUntil(func() error {
		stolen = stealFiles()
		if _, files := c.recoverShares(stolen, round); len(files) > 0 {
			return fmt.Errorf("%d files still give a share", len(files))
		}
		return nil
	})
	// No file has a part of a share or of a share file under another name, or the first key's share.key.
	for path, content := range stolen {
		for operator, share := range secrets {
			if bytes.Contains(content, share[:32]) || bytes.Contains(content, fmt.Appendf(nil, "%x", share[:32])) {
				t.Errorf("%s has a secret of operator %d", path, operator)
			}
		}
		for _, file := range shareFiles {
			if bytes.Contains(content, file[len(file)-64:]) {
				t.Errorf("%s has the content of a share file", path)
			}
		}
		if filepath.Base(path) == operatordir.ShareKeyName && strings.HasPrefix(path, c.Directory+"/") {
			t.Errorf("%s outlasts the first key", path)
		}
	}
	t.Logf("searched %d files", len(stolen))
	c.requireOutput(1)
}
