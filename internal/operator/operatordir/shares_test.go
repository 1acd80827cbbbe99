package operatordir

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"petrel.example/petrel/protocol"
)

func TestShareCopyDirectoryMustLieOutsideTheBackup(t *testing.T) {
	root, outside := t.TempDir(), t.TempDir()
	rootLink, insideLink := filepath.Join(outside, "root"), filepath.Join(outside, "inside")
	inside := filepath.Join(root, "copies")
	err := errors.Join(os.Mkdir(inside, 0o700), os.Symlink(root, rootLink), os.Symlink(inside, insideLink))
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct {
		path, copyPath string
		isRefused      bool
	}{
		{root, "copies", true},
		{root, insideLink, true},
		{rootLink, inside, true},
		{rootLink, filepath.Join(rootLink, "missing"), true},
		{root, outside, false},
		{root, filepath.Join(outside, "unmounted"), false},
	} {
		directory := &Directory{Path: testCase.path, IdentityKey: make(ed25519.PrivateKey, ed25519.PrivateKeySize)}
		directory.Config.ShareCopyDirectory = testCase.copyPath
		_, err := directory.ListShareDirectories(protocol.Hash{1})
		if (err != nil) != testCase.isRefused || err != nil && !strings.Contains(err.Error(), "backup") {
			t.Errorf("%+v: error %v", testCase, err)
		}
	}
}
