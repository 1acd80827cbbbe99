package health

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestUnpublishedFilesCountOnce(t *testing.T) {
	path, file := t.TempDir(), &fstest.MapFile{Data: bytes.Repeat([]byte{1}, 500)}
	err := errors.Join(
		os.CopyFS(path, fstest.MapFS{"work/2/list": file, "rounds/2/submissions.bin": file, "rounds/1/outputs.bin": file}),
		os.Link(filepath.Join(path, "work/2/list"), filepath.Join(path, "rounds/2/list")),
	)
	if size := measureUnpublishedFiles(path, 2)[WorkName]; err != nil || size != 1000 {
		t.Errorf("%d bytes and error %v, expected 1000", size, err)
	}
}
