package replication_test

import (
	"bytes"
	"net/http"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
)

func TestRestorationFetchesOnlyDamagedChunks(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		for _, isLying := range []bool{false, true} {
			peer := newStallingPeer(testPartCount)
			remains := bytes.Clone(peer.content[:len(peer.content)-1])
			remains[3*contenthash.ChunkSize] ^= 1
			hashes, expectedCount := contenthash.HashChunks(peer.content), int64(2)
			if isLying { // These hashes would pass the damaged chunk.
				hashes, expectedCount = contenthash.HashChunks(remains), testPartCount
			}
			f := archivetest.NewFixture(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				if request.URL.RawQuery == "chunk-hashes" {
					response.Write(hashes)
				} else {
					peer.ServeHTTP(response, request)
				}
			}))
			entry := roundrecord.NewManifestEntry("large", peer.content)
			install := func(path string) error { return archive.CheckFile(path, entry) }
			f.RequireError(f.FetchFile(1, entry, bytes.NewReader(remains), install), nil)
			if count := testPartCount - peer.remainingCount.Load(); count != expectedCount {
				t.Errorf("%d requests, expected %d; wrong hashes: %t", count, expectedCount, isLying)
			}
		}
	})
}

func TestPeerServesChunkHashes(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		path := "/archive/1/" + roundrecord.ListFile + "?chunk-hashes"
		var hashes bytes.Buffer
		hashes.ReadFrom(archivetest.RequestPath(t.Context(), archivetest.NewCompleteFixture(t), path).Body)
		if !bytes.Equal(hashes.Bytes(), contenthash.HashChunks(archivetest.GetRounds()[0].Files[roundrecord.ListFile])) {
			t.Errorf("chunk hashes %x", hashes.Bytes())
		}
	})
}
