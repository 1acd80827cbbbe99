package client_test

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/api/apitest"
)

func TestStalledMirrorDirectoryDoesNotBlockTheOutputs(t *testing.T) {
	cluster, mirror := apitest.Start(t, 3), t.TempDir()
	published := publishSubmissions(cluster, 1, 2)
	os.CopyFS(mirror+"/rounds/1", published.Publish())
	// A write lease blocks every other open of the file until it is released, or for 45 s.
	holder := requireValue(os.Open(mirror + "/rounds/1/manifest.json"))
	defer holder.Close()
	if _, err := unix.FcntlInt(holder.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skipf("the file system has no leases: %v", err)
	}
	start := time.Now()
	requireValue(newClient(t, cluster, client.Options{Mirror: mirror, HedgeDelay: 20 * time.Millisecond}).GetVerifiedOutputs(t.Context(), published.Header.Header))
	if duration := time.Since(start); duration > 30*time.Second {
		t.Errorf("the outputs came after %v, expected no wait for the mirror", duration)
	}
}
