package replication_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/internal/service/replication"
	"petrel.example/petrel/protocol"
)

func checkStatus(f *archivetest.Fixture, expected wire.TranscriptStatus, underReplicated ...wire.RoundCopies) {
	f.T.Helper()
	expected.UnderReplicated = append([]wire.RoundCopies{}, underReplicated...)
	expected.FirstRetainedRound = 1
	if status := f.GetTranscriptStatus(); !reflect.DeepEqual(status, expected) {
		f.T.Errorf("status %+v, expected %+v", status, expected)
	}
}

func TestBackfillOverlapsRoundTrips(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := archivetest.NewFixture(t, archivetest.NewCompleteFixture(t))
		f.ReopenArchive(func(config *archivetest.Config) {
			get := config.Replication.Client.Get
			config.Replication.Client = archivetest.ClientFunc(func(ctx context.Context, peer, connection int, path string) (*http.Response, error) {
				time.Sleep(roundTrip)
				return get(ctx, peer, connection, path)
			})
		})
		f.RequireError(f.RunPublishJob(archivetest.GetRounds()...), nil)
		checkStatus(f, wire.TranscriptStatus{MissingCount: 3, BackfillCount: 3})
		time.Sleep(6 * roundTrip) // One file after another takes 30.
		checkStatus(f, wire.TranscriptStatus{})
		f.VerifyAfterRepairs(1, 2, 3)
	})
}

func TestRoundThatPeersHavePrunedIsGone(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		pruner := archivetest.NewCompleteFixture(t)
		pruner.ReopenArchive(archivetest.KeepOnlyLatestRound)
		keeper, returnTime := archivetest.NewCompleteFixture(t), time.Now().Add(time.Minute/2)
		f := archivetest.NewFixture(t, pruner, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if time.Now().Before(returnTime) {
				response.WriteHeader(http.StatusBadGateway)
			} else {
				keeper.ServeHTTP(response, request)
			}
		}))
		f.RequireError(f.RunPublishJob(archivetest.GetRounds()...), nil)
		time.Sleep(3 * replication.SurveyInterval)
		// The status comes first, because a failed read queues a check that it counts.
		checkStatus(f, wire.TranscriptStatus{MissingCount: 2}, wire.RoundCopies{FirstRound: 1, LastRound: 2})
		f.RequireOpenError(1, protocol.ManifestFile, archive.ErrUnobtainable)
		f.ReadFile(f.OpenList(1, protocol.OutputsFile))

		// A returning holder ends the backoff.
		time.Sleep(time.Until(returnTime) + 2*replication.SurveyInterval)
		checkStatus(f, wire.TranscriptStatus{})
	})
}

func TestClosedServiceCountsNoCopyOfAPeer(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := archivetest.NewCompleteFixture(t, archivetest.NewCompleteFixture(t).Service)
		time.Sleep(7 * replication.SurveyInterval / 2) // Between two surveys, so that Close interrupts none.
		checkStatus(f, wire.TranscriptStatus{})
		f.Service.Close()
		checkStatus(f, wire.TranscriptStatus{SoleCopyCount: 3})
	})
}

func TestDeletedFilesStopCountingAsCopies(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		peer := archivetest.NewCompleteFixture(t)
		f := archivetest.NewCompleteFixture(t, peer.Service)
		time.Sleep(3 * replication.SurveyInterval)
		checkStatus(f, wire.TranscriptStatus{})
		f.RequireError(os.Remove(peer.GetFilePath(1, protocol.SubmissionsFile)), nil)
		f.RequireError(os.RemoveAll(peer.GetRoundDirectory(2)), nil)
		time.Sleep(3 * replication.SurveyInterval)
		checkStatus(f, wire.TranscriptStatus{SoleCopyCount: 2, UnderReplicatedCount: 2}, wire.RoundCopies{FirstRound: 1, LastRound: 2, CopyCount: 1})
		// One of three operators has not answered and none has pruned, so a copy may return.
		synctest.Wait() // A running scan would restore files during the removal.
		f.RequireError(os.RemoveAll(f.GetRoundDirectory(1)), nil)
		time.Sleep(3 * replication.SurveyInterval)
		f.RequireOpenError(1, protocol.ManifestFile, archive.ErrUnavailable)
	})
}

// Headers, input IDs and outputs outlast retention, so the next disk must wait for them too.
func TestListsOfPrunedRoundsCountAsBackfill(t *testing.T) {
	for name, retainedRoundCount := range map[string]time.Duration{"pruned by all": 1, "pruned by the peers": 0} {
		t.Run(name, func(t *testing.T) {
			archivetest.RunInBubble(t, func(t *testing.T) {
				peer, resumeTime := archivetest.NewCompleteFixture(t), time.Now().Add(10*replication.SurveyInterval)
				peer.ReopenArchive(archivetest.KeepOnlyLatestRound)
				f := archivetest.NewFixture(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
					if request.PathValue("round") == "1" {
						time.Sleep(time.Until(resumeTime))
					}
					peer.ServeHTTP(response, request)
				}))
				f.ReopenArchive(func(config *archivetest.Config) { config.Retention = retainedRoundCount * config.Network.RoundDuration })
				checkBackfillCount := func(expected uint64) {
					t.Helper()
					if time.Sleep(6 * replication.SurveyInterval); f.GetTranscriptStatus().BackfillCount != expected {
						t.Errorf("status %+v, expected BackfillCount %d", f.GetTranscriptStatus(), expected)
					}
				}
				f.RequireError(f.RunPublishJob(archivetest.GetRounds()...), nil)
				checkBackfillCount(1)
				checkBackfillCount(0)
				f.ReadFile(f.OpenList(1, protocol.OutputsFile))

				// Lists that no operator has must not block the next disk for ever.
				synctest.Wait() // A running scrub would restore files during the removal.
				f.RequireError(errors.Join(os.RemoveAll(f.GetRoundDirectory(1)), os.RemoveAll(peer.GetRoundDirectory(1))), nil)
				checkBackfillCount(0)
			})
		})
	}
}

func TestBackfillSkipsFaultyPeers(t *testing.T) {
	serveAltered := func(name string) http.HandlerFunc {
		altered := archivetest.GetRounds()[0].Clone()
		altered.Files[name] = archivetest.FlipLastBit(altered.Files[name])
		files := altered.Publish() // Its manifest matches the altered file.
		return func(response http.ResponseWriter, request *http.Request) {
			http.ServeFileFS(response, request, files, request.PathValue("name"))
		}
	}
	silent := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	archivetest.RunInBubble(t, func(t *testing.T) {
		faulty := []http.Handler{silent, serveAltered(protocol.OutputsFile), serveAltered(roundrecord.FormatProofFile(2))}
		if f := archivetest.NewFixture(t, faulty[:2]...); f.RunPublishJob(archivetest.GetRounds()[0]) == nil || f.GetLatestRound() != 0 {
			t.Error("round 1 is published without valid outputs")
		}
		f := archivetest.NewFixture(t, append(faulty, archivetest.NewCompleteFixture(t))...)
		// Rounds that overlap for good must not starve the backfill.
		f.ReopenArchive(func(config *archivetest.Config) { config.Replication.IsBusy = func() bool { return true } })
		f.RequireError(f.RunPublishJob(archivetest.GetRounds()...), nil)
		time.Sleep(f.Config.Network.RoundDuration / 2)
		f.RequireOpenError(3, protocol.ManifestFile, archive.ErrUnavailable)
		f.VerifyAfterRepairs(1, 2, 3)
	})
}

// The fixture never gets a layout, so each transcript waits for one, and the coordinator then fetches it.
func TestListsThatWereLeftToAWorkerArriveWithoutIt(t *testing.T) {
	for name, test := range map[string]struct {
		isPruned, hasReader bool
		timeout             time.Duration
	}{
		"with the transcript":        {timeout: 10 * time.Second},
		"after the transcript fails": {isPruned: true, timeout: 10 * time.Second},
		"for a reader":               {hasReader: true, timeout: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			archivetest.RunInBubble(t, func(t *testing.T) {
				peer := archivetest.NewCompleteFixture(t)
				if test.isPruned {
					peer.ReopenArchive(archivetest.KeepOnlyLatestRound)
				}
				f := archivetest.NewFixture(t, peer)
				f.ReopenArchive(func(config *archivetest.Config) { config.Replication.HasWorkers = func() bool { return true } })
				f.RequireError(f.RunPublishJob(archivetest.GetRounds()...), nil)
				if time.Sleep(time.Second); f.HasLists(1) {
					t.Error("the lists of round 1 did not wait for its transcript")
				}
				if test.hasReader {
					_, err := f.OpenList(1, protocol.OutputsFile)
					f.RequireError(err, archive.ErrUnavailable)
				}
				time.Sleep(test.timeout)
				f.ReadFile(f.OpenList(1, protocol.OutputsFile))
			})
		})
	}
}
