package client_test

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/api/apitest"
)

func TestScratchFilesNeverHaveAName(t *testing.T) {
	cluster, directory := apitest.Start(t, 3), t.TempDir()
	header := publishSubmissions(cluster, 1, 2).Header.Header
	t.Setenv("TMPDIR", directory)
	probe, err := unix.Open(directory, unix.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		t.Skipf("the file system of %s has no O_TMPFILE: %v", directory, err)
	}
	unix.Close(probe)
	events := requireValue(unix.InotifyInit1(unix.IN_NONBLOCK))
	defer unix.Close(events)
	requireValue(unix.InotifyAddWatch(events, directory, unix.IN_CREATE))
	requireValue(newClient(t, cluster, client.Options{}).Transcripts().VerifyRound(t.Context(), header, client.ExportOptions{})).Close()
	if _, err := unix.Read(events, make([]byte, 4096)); !errors.Is(err, unix.EAGAIN) {
		t.Errorf("a file got a name in TMPDIR, which a kill would leave there: reading the events returned %v", err)
	}
}
