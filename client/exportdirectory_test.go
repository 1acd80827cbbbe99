package client_test

import (
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

func TestOneOperatorDoesNotChooseTheExportedFiles(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	published := publishSubmissions(cluster, 1, 2)
	for name, changeFiles := range map[string]func(fstest.MapFS){
		"foreign name": func(files fstest.MapFS) { files["issuer.key"] = &fstest.MapFile{} },
		"no records":   func(files fstest.MapFS) { delete(files, protocol.RecordsFile) },
		"no list":      func(files fstest.MapFS) { delete(files, roundrecord.ListFile) },
		"empty file":   func(files fstest.MapFS) { files[protocol.BatchesFile] = &fstest.MapFile{} },
	} {
		t.Run(name, func(t *testing.T) {
			forged, directory := published.Publish(), t.TempDir()
			changeFiles(forged)
			cluster.SignManifest(forged, 1)
			keyPath := filepath.Join(directory, "issuer.key")
			os.WriteFile(keyPath, []byte("key"), 0o600)
			cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
			cluster.SetFaults(apitest.Faults{Transcript: forged}, 1)
			if _, err := newClient(t, cluster, client.Options{}).Export(t.Context(), 1, directory, client.ExportOptions{}); err == nil {
				t.Error("the only offer was saved, although it is invalid")
			}
			cluster.SetFaults(apitest.Faults{}, 2)
			requireValue(newClient(t, cluster, client.Options{}).Export(t.Context(), 1, directory, client.ExportOptions{}))
			if _, err := verify.Transcript(t.Context(), cluster.Network.Network, os.DirFS(directory)); err != nil {
				t.Error(err)
			}
			newClient(t, cluster, client.Options{}).Transcripts().ExportURL(t.Context(), cluster.Servers[0].URL+"/v1/rounds/1/transcript", directory, client.ExportOptions{})
			if key, err := os.ReadFile(keyPath); string(key) != "key" {
				t.Errorf("issuer.key holds %q, with error %v", key, err)
			}
		})
	}
}

func TestExportChangesOnlyFilesOfAnEarlierExport(t *testing.T) {
	t.Parallel()
	cluster, directory := apitest.Start(t, 3), t.TempDir()
	earlier := cluster.PublishRound().Publish()
	earlier["issuer.key"] = &fstest.MapFile{}
	cluster.SignManifest(earlier, 1)
	os.CopyFS(directory, earlier)
	c := newClient(t, cluster, client.Options{})
	requireValue(c.Export(t.Context(), 1, directory, client.ExportOptions{}))
	if _, err := os.Stat(filepath.Join(directory, "issuer.key")); err != nil {
		t.Error(err)
	}

	userFile := filepath.Join(t.TempDir(), protocol.RecordsFile)
	os.WriteFile(userFile, []byte("accounts"), 0o644)
	_, err := c.Export(t.Context(), 1, filepath.Dir(userFile), client.ExportOptions{})
	if expectError(t, err, fs.ErrExist, userFile); string(requireValue(os.ReadFile(userFile))) != "accounts" {
		t.Errorf("%s was replaced", userFile)
	}
}

func TestExportFailsAndKeepsNoFileAfterAFailedSync(t *testing.T) {
	t.Parallel()
	cluster, directory := apitest.Start(t, 3), t.TempDir()
	header := cluster.PublishRound().Header.Header
	failFirstSync := sync.OnceFunc(func() {
		pendingManifest := filepath.Join(directory, ".petrel-manifest")
		os.Remove(pendingManifest)
		os.Symlink("absent", pendingManifest)
	})
	_, err := newClient(t, cluster, client.Options{}).Transcripts().ExportVerified(t.Context(), header, directory, client.ExportOptions{OnProgress: func(int64, int64) { failFirstSync() }})
	if entries := requireValue(os.ReadDir(directory)); !client.IsLocalFailure(err) || len(entries) > 0 {
		t.Errorf("error %v and files %v, expected a local failure and no file", err, entries)
	}
}

func TestShortManifestIsTriedAfterTheCompleteOnes(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	published := publishSubmissions(cluster, 1, 2)
	short, other := published.Publish(), published.Clone()
	slices.Reverse(other.Records.Decision.Value.Seals) // No two operators hold the same records.
	short[protocol.RecordsFile] = &fstest.MapFile{}
	delete(short, roundrecord.ListFile)
	short["proof-9.bin"] = &fstest.MapFile{}
	cluster.SignManifest(short, 1)
	var isTried atomic.Bool
	recordRequest := func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		isTried.CompareAndSwap(false, path.Base(request.URL.Path) == "proof-9.bin")
		honest.ServeHTTP(writer, request)
	}
	cluster.SetFaults(apitest.Faults{Intercept: recordRequest})
	cluster.SetFaults(apitest.Faults{Intercept: recordRequest, Transcript: short}, 1)
	cluster.SetFaults(apitest.Faults{Intercept: recordRequest, Transcript: other.Publish()}, 3)
	requireValue(newClient(t, cluster, client.Options{}).Export(t.Context(), 1, t.TempDir(), client.ExportOptions{IsTemporary: true}))
	if isTried.Load() {
		t.Error("the short manifest was tried first")
	}
}
