package archive

import (
	"context"
	"errors"
	"net/http"
	"os"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/protocol"
)

func (f *fixture) checkStatus(expected wire.TranscriptStatus, underReplicated ...wire.RoundCopies) {
	f.t.Helper()
	expected.UnderReplicated = append([]wire.RoundCopies{}, underReplicated...)
	if status := f.GetTranscriptStatus(); !reflect.DeepEqual(status, expected) {
		f.t.Errorf("status %+v, expected %+v", status, expected)
	}
}

func TestBackfillOverlapsRoundTrips(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, newCompleteFixture(t))
		f.reopenArchive(func(config *Config) {
			requestPath := config.Client.Get
			config.Client = clientFunc(func(ctx context.Context, peer, connection int, path string) (*http.Response, error) {
				time.Sleep(roundTrip)
				return requestPath(ctx, peer, connection, path)
			})
		})
		f.requireError(f.runPublishJob(getRounds()...), nil)
		f.checkStatus(wire.TranscriptStatus{MissingCount: 3, BackfillCount: 3})
		time.Sleep(6 * roundTrip) // One file after another takes 30.
		f.checkStatus(wire.TranscriptStatus{})
		f.verifyAfterRepairs(1, 2, 3)
	})
}

func TestRarestRoundsAreRepairedFirst(t *testing.T) {
	peers := survey{inventories: map[int]inventory{
		1: {Held: []roundRange{{1, 6}}},
		2: {Held: []roundRange{{1, 1}, {3, 6}}},
		3: {Held: []roundRange{{1, 1}, {4, 6}}},
	}}
	queue := newRepairQueue()
	for round := range uint64(6) {
		queue.addRound(round + 1)
	}
	copies := newCensus(inventory{FirstRetainedRound: 1}, 6, peers, 5)
	if rounds, expected := queue.listDueRounds(copies, 6), []uint64{6, 2, 3, 5, 4, 1}; !slices.Equal(rounds, expected) {
		t.Errorf("order %v, expected %v", rounds, expected)
	}
}

func TestCensusMatchesACountOfEachRound(t *testing.T) {
	const latestRound, quorum = 12, 3
	rapid.Check(t, func(t *rapid.T) {
		inventories := map[int]inventory{}
		var copyCounts, retainerCounts [latestRound + 1]int
		for operator := range 5 {
			a := &Archive{latestRound: latestRound, missingRounds: rapid.MapOf(rapid.Uint64Range(1, latestRound), rapid.Just(true)).Draw(t, "missing")}
			retainedCount := rapid.Uint64Range(1, latestRound).Draw(t, "retained")
			a.config.Network = getRounds()[0].Network.Network
			a.config.Retention = time.Duration(retainedCount) * a.config.Network.RoundDuration
			inventories[operator] = a.buildInventory()
			for round := latestRound - retainedCount + 1; round <= latestRound; round++ {
				if retainerCounts[round]++; !a.missingRounds[round] {
					copyCounts[round]++
				}
			}
		}
		own := inventories[0]
		delete(inventories, 0)
		copies := newCensus(own, latestRound, survey{inventories, latestRound}, quorum)
		var expectedCount uint64
		for round := own.FirstRetainedRound; round <= latestRound; round++ {
			if count := copies.findSegment(round).countCopies(); count != copyCounts[round] {
				t.Fatalf("round %d has %d copies, expected %d", round, count, copyCounts[round])
			} else if count > 0 && count < min(quorum, retainerCounts[round]) {
				expectedCount++
			}
		}
		if copies.status.UnderReplicatedCount != expectedCount {
			t.Fatalf("status %+v, expected %d under-replicated rounds", copies.status, expectedCount)
		}
	})
}

func TestRoundThatPeersHavePrunedIsGone(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		pruner := newCompleteFixture(t)
		pruner.reopenArchive(func(config *Config) { config.Retention = config.Network.RoundDuration })
		keeper, returnTime := newCompleteFixture(t), time.Now().Add(time.Minute/2)
		f := newFixture(t, pruner, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if time.Now().Before(returnTime) {
				response.WriteHeader(http.StatusBadGateway)
			} else {
				keeper.ServeHTTP(response, request)
			}
		}))
		f.requireError(f.runPublishJob(getRounds()...), nil)
		time.Sleep(3 * surveyInterval)
		// The status comes first, because a failed read queues a check that it counts.
		f.checkStatus(wire.TranscriptStatus{MissingCount: 2}, wire.RoundCopies{FirstRound: 1, LastRound: 2})
		f.requireOpenError(1, protocol.ManifestFile, ErrUnobtainable)
		f.readFile(f.OpenList(1, protocol.OutputsFile))

		// A returning holder ends the backoff.
		time.Sleep(time.Until(returnTime) + 2*surveyInterval)
		f.checkStatus(wire.TranscriptStatus{})
	})
}

func TestDeletedFilesStopCountingAsCopies(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		peer := newCompleteFixture(t)
		f := newCompleteFixture(t, peer.Archive)
		time.Sleep(3 * surveyInterval)
		f.checkStatus(wire.TranscriptStatus{})
		f.requireError(os.Remove(peer.getFilePath(1, protocol.SubmissionsFile)), nil)
		f.requireError(os.RemoveAll(peer.getRoundDirectory(2)), nil)
		time.Sleep(3 * surveyInterval)
		f.checkStatus(wire.TranscriptStatus{SoleCopyCount: 2, UnderReplicatedCount: 2}, wire.RoundCopies{FirstRound: 1, LastRound: 2, CopyCount: 1})
		// One of three operators has not answered and none has pruned, so a copy may return.
		f.requireError(os.RemoveAll(f.getRoundDirectory(1)), nil)
		time.Sleep(3 * surveyInterval)
		f.requireOpenError(1, protocol.ManifestFile, ErrUnavailable)
	})
}

func TestIncompleteTranscriptIsWrittenAgain(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		round := getRounds()[0]
		f := newFixture(t)
		f.requireError(f.prepareTranscript(publish.Draft{Round: 1}), nil)
		f.requireError(os.Remove(f.getFilePath(1, protocol.SubmissionsFile)), nil)
		f.requireError(f.runWriteJob(round), nil)
		f.requireError(f.runPublishJob(round), nil)
		f.verifyAfterRepairs(1)

		// Power loss during syncTranscript keeps any subset of what that syncs.
		for _, loseWrite := range []func(*fixture){
			func(f *fixture) { f.damageFile(f.getFilePath(1, protocol.RecordsFile)) },
			func(f *fixture) { f.damageFile(f.getFilePath(1, recordName)) },
			func(f *fixture) { f.requireError(os.Remove(f.getFilePath(1, protocol.OutputsFile)), nil) },
		} {
			f := newFixture(t)
			f.requireError(f.runWriteJob(round), nil)
			loseWrite(f)
			f.reopenArchive(func(*Config) {})
			f.requireError(f.runWriteJob(round), nil)
			f.requireError(f.runPublishJob(round), nil)
			f.verifyAfterRepairs(1)
		}
	})
}

// Headers, input IDs and outputs outlast retention, so the next disk must wait for them too.
func TestListsOfPrunedRoundsCountAsBackfill(t *testing.T) {
	for name, retainedRoundCount := range map[string]time.Duration{"pruned by all": 1, "pruned by the peers": 0} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				peer, resumeTime := newCompleteFixture(t), time.Now().Add(10*surveyInterval)
				peer.reopenArchive(func(config *Config) { config.Retention = config.Network.RoundDuration })
				f := newFixture(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
					if request.PathValue("round") == "1" {
						time.Sleep(time.Until(resumeTime))
					}
					peer.ServeHTTP(response, request)
				}))
				f.reopenArchive(func(config *Config) { config.Retention = retainedRoundCount * config.Network.RoundDuration })
				checkBackfillCount := func(expected uint64) {
					t.Helper()
					if time.Sleep(6 * surveyInterval); f.GetTranscriptStatus().BackfillCount != expected {
						t.Errorf("status %+v, expected BackfillCount %d", f.GetTranscriptStatus(), expected)
					}
				}
				f.requireError(f.runPublishJob(getRounds()...), nil)
				checkBackfillCount(1)
				checkBackfillCount(0)
				f.readFile(f.OpenList(1, protocol.OutputsFile))

				// Lists that no operator has must not block the next disk for ever.
				synctest.Wait() // A running scrub would restore files during the removal.
				f.requireError(errors.Join(os.RemoveAll(f.getRoundDirectory(1)), os.RemoveAll(peer.getRoundDirectory(1))), nil)
				checkBackfillCount(0)
			})
		})
	}
}
