package replication_test

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/internal/service/replication"
)

const testPartCount = 12

// stallingPeer serves content for as many requests as remainingCount allows, and then stalls.
type stallingPeer struct {
	content        []byte
	remainingCount atomic.Int64
	delay          time.Duration // Before each answer.
	uploader       bulk.Uploader
}

func newStallingPeer(requestCount int64) *stallingPeer {
	p := &stallingPeer{content: make([]byte, testPartCount*replication.PartSize-1)}
	rand.Read(p.content)
	p.remainingCount.Store(requestCount)
	return p
}

func (p *stallingPeer) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.PathValue("name") != "large" || p.remainingCount.Add(-1) < 0 {
		<-request.Context().Done()
		return
	}
	time.Sleep(p.delay)
	p.uploader.ServeContent(response, request, bytes.NewReader(p.content), int64(len(p.content)))
}

func fetchContent(f *archivetest.Fixture, content []byte) error {
	entry := roundrecord.NewManifestEntry("large", content)
	return f.FetchFile(1, entry, nil, func(path string) error { return archive.CheckFile(path, entry) })
}

func TestDownloadResumesInTheNextAttempt(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		peer := newStallingPeer(0)
		f := archivetest.NewFixture(t, peer)
		for attempt := range 3 {
			peer.remainingCount.Store(testPartCount / 3)
			if err := fetchContent(f, peer.content); (err == nil) != (attempt == 2) {
				t.Fatalf("attempt %d has error %v, expected the third one to succeed", attempt, err)
			}
		}
		if entries, err := os.ReadDir(filepath.Join(f.Config.Directory, archive.RoundsName, ".incoming")); err != nil || len(entries) > 0 {
			t.Errorf("incoming entries %v with error %v, expected none", entries, err)
		}
	})
}

func TestWrongPartsDoNotDisqualifyTheNextSource(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		honest := newStallingPeer(2*testPartCount - 2)
		f := archivetest.NewFixture(t, newStallingPeer(2), honest)
		f.RequireError(fetchContent(f, honest.content), nil)
	})
}

func TestTricklingLiarsDelayAFileBySeconds(t *testing.T) {
	for _, delay := range []time.Duration{500 * time.Millisecond, 1400 * time.Millisecond, 1900 * time.Millisecond} {
		archivetest.RunInBubble(t, func(t *testing.T) {
			liar, honest := newStallingPeer(1000), newStallingPeer(1000)
			liar.delay, honest.delay = delay, 350*time.Millisecond // A part takes four round trips.
			f, startedAt := archivetest.NewFixture(t, liar, liar, liar, liar, honest), time.Now()
			f.RequireError(fetchContent(f, honest.content), nil)
			if elapsed := time.Since(startedAt); elapsed > 20*time.Second {
				t.Errorf("liars that answer after %v delayed the file for %v, expected at most 20s", delay, elapsed)
			}
			t.Log(time.Since(startedAt))
		})
	}
}

func TestFileArrivesBelowTheMinimumRate(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		slow := newStallingPeer(1000)
		slow.delay = 1900 * time.Millisecond
		// The liar's wrong parts are the last ones of the first pass.
		f := archivetest.NewFixture(t, slow, newStallingPeer(2))
		f.RequireError(fetchContent(f, slow.content), nil)
	})
}

func TestSlowLocalLinkFetchesEachPartOnce(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		peer := newStallingPeer(testPartCount)
		peer.delay = time.Second
		f := archivetest.NewFixture(t, peer, peer)
		f.ReopenArchive(func(config *archivetest.Config) {
			config.Replication.GetQueueDelay = func() time.Duration { return 100 * time.Millisecond }
		})
		f.RequireError(fetchContent(f, peer.content), nil)
	})
}

func TestOneFailedRequestDoesNotLeaveTheFileToASlowPeer(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		fast, slow := newStallingPeer(1000), newStallingPeer(1000)
		slow.content, slow.delay = fast.content, 1900*time.Millisecond
		startedAt := time.Now()
		f := archivetest.NewFixture(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if time.Since(startedAt) < time.Second && request.PathValue("name") == "large" {
				http.Error(response, "", http.StatusServiceUnavailable)
			} else {
				fast.ServeHTTP(response, request)
			}
		}), slow)
		f.RequireError(fetchContent(f, fast.content), nil)
		if partCount := 1000 - fast.remainingCount.Load(); partCount < testPartCount {
			t.Errorf("the fast peer got %d requests, expected %d", partCount, testPartCount)
		}
	})
}
