//go:build unix

package keyfile

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestRewriteErasesLeftoversAndKeepsTheKey(t *testing.T) {
	directory, key := t.TempDir(), bytes.Repeat([]byte{7}, keySize)
	path, linkPath := filepath.Join(directory, "share.key"), filepath.Join(t.TempDir(), "share.key")
	copyPath, secondName := filepath.Join(directory, ".share.key.tmp-KILLED001"), filepath.Join(directory, ".share.key.tmp-KILLED002")
	if err := errors.Join(Create(path, Share, key, ""), Create(copyPath, Share, key, ""), os.Link(path, secondName), os.Symlink(path, linkPath)); err != nil {
		t.Fatal(err)
	}
	copyFile, err := os.Open(copyPath)
	if err != nil {
		t.Fatal(err)
	}
	defer copyFile.Close()
	if warnings, err := Rewrite("", linkPath); err != nil || len(warnings) > 0 {
		t.Errorf("warnings %q, error %v", warnings, err)
	}
	if entries, _ := os.ReadDir(directory); len(entries) != 1 {
		t.Errorf("the directory has %v, expected only share.key", entries)
	}
	if content, _ := io.ReadAll(copyFile); len(bytes.Trim(content, "\x00")) > 0 {
		t.Error("the removed copy is not overwritten")
	}
	if err := errors.Join(os.RemoveAll(secondName), os.Link(path, secondName), EraseLeftovers(linkPath)); err != nil {
		t.Fatal(err)
	}
	if actual, _, err := ReadKey(path, Share); !bytes.Equal(actual, key) {
		t.Errorf("the erasure of a second name has changed the key: %v", err)
	}
}

// A kill can come at any moment, so the key must never have another owner.
func TestRewrittenKeyAlwaysKeepsItsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can rewrite another user's key")
	}
	const serviceUserID = 65534
	path := filepath.Join(t.TempDir(), "identity.key")
	if err := errors.Join(Generate(path, Identity, ""), os.Chown(path, serviceUserID, -1)); err != nil {
		t.Fatal(err)
	}
	result := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < 20 && err == nil; i++ {
			_, err = Rewrite("", path)
		}
		result <- err
	}()
	hasOtherOwner := false
	for len(result) == 0 {
		var status syscall.Stat_t
		hasOtherOwner = hasOtherOwner || syscall.Stat(path, &status) != nil || status.Uid != serviceUserID
	}
	if err := <-result; err != nil || hasOtherOwner {
		t.Errorf("error %v; the key had another owner: %t", err, hasOtherOwner)
	}
}
