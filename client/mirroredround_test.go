package client_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
)

func TestPartlyCopiedRoundIsNotMirrored(t *testing.T) {
	cluster, mirror := apitest.Start(t, 3), t.TempDir()
	files := publishSubmissions(cluster, 1, 2).Publish()
	os.CopyFS(wire.FormatRoundLocation(mirror, 1), files)
	os.CopyFS(wire.FormatRoundLocation(mirror, 2), files)
	for _, location := range []string{mirror, startServer(t, http.FileServer(http.Dir(mirror)))} {
		c := newClient(t, cluster, client.Options{Mirror: location})
		for name, file := range files {
			path := filepath.Join(wire.FormatRoundLocation(mirror, 1), name)
			if os.Truncate(path, int64(len(file.Data)/2)); len(file.Data) > 0 && c.CheckMirroredRound(t.Context(), 1) == nil {
				t.Errorf("%s passes with half of %s", location, name)
			}
			if os.Remove(path); c.CheckMirroredRound(t.Context(), 1) == nil {
				t.Errorf("%s passes without %s", location, name)
			}
			os.WriteFile(path, file.Data, 0o644)
		}
		if err := c.CheckMirroredRound(t.Context(), 1); err != nil || c.CheckMirroredRound(t.Context(), 2) == nil {
			t.Errorf("%s: error %v, expected only round 1 to pass", location, err)
		}
	}
}

func TestResolveMirrorFailsUnlessItFindsTheNetwork(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	for network, expected := range map[*apitest.Cluster]bool{cluster: true, cluster.StartSuccessor(t): false} {
		if _, err := newClient(t, network, client.Options{}).ResolveMirror(t.Context(), t.TempDir()); (err == nil) != expected {
			t.Errorf("error %v, expected success: %t", err, expected)
		}
	}
}
