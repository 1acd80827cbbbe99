package archive_test

import (
	"context"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func setShortRetention(config *archivetest.Config) {
	config.Retention = config.Network.RoundDuration / 2
}

func TestRetentionCountsFromPublication(t *testing.T) {
	for name, delayRoundCount := range map[string]uint64{"on time": 0, "after an outage": 2} {
		t.Run(name, func(t *testing.T) {
			archivetest.RunInBubble(t, func(t *testing.T) {
				network := archivetest.GetRounds()[0].Network
				time.Sleep(time.Until(network.Cutoff(1 + delayRoundCount)))
				f := archivetest.NewFixture(t)
				f.ReopenArchive(archivetest.KeepOnlyLatestRound)
				for _, round := range archivetest.GetRounds() {
					time.Sleep(time.Until(network.Cutoff(round.Header.Round)) + time.Second)
					f.RequireError(f.RunWriteJob(round), nil)
					f.RequireError(f.RunPublishJob(round), nil)
				}
				for range 2 {
					if f.VerifyAfterRepairs(2, 3); delayRoundCount == 0 {
						f.RequireOpenError(1, protocol.ManifestFile, archive.ErrPruned)
					} else {
						f.VerifyAfterRepairs(1)
					}
					f.ReopenArchive(archivetest.KeepOnlyLatestRound)
				}
			})
		})
	}
}

func TestLastCopiesAreNotPruned(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		peer := archivetest.NewCompleteFixture(t)
		peer.ReopenArchive(setShortRetention)
		f := archivetest.NewCompleteFixture(t, peer)
		f.ReopenArchive(setShortRetention)
		f.VerifyAfterRepairs(1, 2, 3)
		peer.VerifyAfterRepairs(1, 2, 3)

		replaced := archivetest.NewFixture(t, peer, f)
		replaced.ReopenArchive(setShortRetention)
		replaced.RequireError(replaced.RunPublishJob(archivetest.GetRounds()...), nil)
		replaced.VerifyAfterRepairs(1, 2, 3)
	})
}

func TestHolderWithAFailedDiskAllowsNoPruning(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		var hasDiskFailed atomic.Bool
		hasDiskFailed.Store(true)
		holder := archivetest.NewCompleteFixture(t)
		holder.ReopenArchive(func(config *archivetest.Config) { config.Replication.HasDiskFailed = hasDiskFailed.Load })
		f := archivetest.NewCompleteFixture(t, holder)
		f.ReopenArchive(setShortRetention)
		f.VerifyAfterRepairs(1, 2, 3)

		hasDiskFailed.Store(false)
		f.VerifyAfterRepairs(3)
		f.RequireOpenError(1, protocol.ManifestFile, archive.ErrPruned)
	})
}

func TestPruningFollowsTheMirror(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		// The peer keeps everything, but its claim does not replace the mirror.
		f, resumeTime := archivetest.NewCompleteFixture(t, archivetest.NewCompleteFixture(t)), time.Now().Add(3*time.Minute)
		f.ReopenArchive(func(config *archivetest.Config) {
			setShortRetention(config)
			config.CheckMirror = func(_ context.Context, round uint64) error {
				if round > 1 && time.Now().Before(resumeTime) {
					return fs.ErrNotExist
				}
				return nil
			}
			f.RequireError(os.Remove(f.GetFilePath(2, archive.RecordName)), nil)
		})
		f.VerifyAfterRepairs(2, 3)
		f.RequireOpenError(1, protocol.ManifestFile, archive.ErrPruned)
		f.VerifyAfterRepairs(3)
		f.RequireOpenError(2, protocol.ManifestFile, archive.ErrPruned)
	})
}

func TestRestartGivesUpNoTranscriptWithoutAPermanentCopy(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		peer := archivetest.NewCompleteFixture(t)
		peer.ReopenArchive(setShortRetention)
		var isPeerServing atomic.Bool
		f := archivetest.NewCompleteFixture(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if name := request.PathValue("name"); isPeerServing.Load() || name != protocol.ManifestFile {
				peer.ServeHTTP(response, request)
			} else {
				http.Error(response, "", http.StatusServiceUnavailable)
			}
		}))
		f.ReopenArchive(func(config *archivetest.Config) {
			setShortRetention(config)
			f.RequireError(os.RemoveAll(filepath.Join(config.Directory, archive.RoundsName)), nil)
		})
		// The restart finds the lists of all rounds and no transcript, as after pruning.
		f.VerifyAfterRepairs()
		f.ReadFile(f.OpenList(1, protocol.OutputsFile))
		f.ReopenArchive(setShortRetention)
		isPeerServing.Store(true)
		f.VerifyAfterRepairs(1, 2, 3)
	})
}

func TestPrunedTranscriptsAreNotFetchedAgain(t *testing.T) {
	for _, isOfEarlierRelease := range []bool{false, true} {
		archivetest.RunInBubble(t, func(t *testing.T) {
			peer := archivetest.NewCompleteFixture(t)
			f := archivetest.NewCompleteFixture(t, peer)
			f.ReopenArchive(setShortRetention)
			f.VerifyAfterRepairs(3)
			peer.ReopenArchive(setShortRetention) // It then reports no permanent copy.
			f.ReopenArchive(func(config *archivetest.Config) {
				if isOfEarlierRelease {
					f.RequireError(os.Remove(filepath.Join(config.Directory, archive.WatermarkName)), nil)
				}
			})
			f.VerifyAfterRepairs(3)
			f.RequireOpenError(1, protocol.ManifestFile, archive.ErrPruned)
		})
	}
}

func TestMirrorOutageFetchesNoHistoryThatAPeerKeeps(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f, idleTime := archivetest.NewFixture(t, archivetest.NewCompleteFixture(t)), time.Now().Add(5*time.Second)
		f.ReopenArchive(func(config *archivetest.Config) {
			setShortRetention(config)
			config.CheckMirror = func(context.Context, uint64) error { return fs.ErrNotExist }
			config.Replication.IsBusy = func() bool { return time.Now().Before(idleTime) } // The operator catches up first.
		})
		f.RequireError(f.RunPublishJob(archivetest.GetRounds()...), nil)
		f.VerifyAfterRepairs(3)
		f.RequireOpenError(1, protocol.ManifestFile, archive.ErrPruned)
	})
}

func TestCatchUpFetchesNoHistoryDuringAMirrorOutage(t *testing.T) {
	for name, test := range map[string]struct {
		inventoryDelay  time.Duration
		firstRoundCount int
	}{"late inventory": {3 * time.Second, 3}, "headers in two parts": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			archivetest.RunInBubble(t, func(t *testing.T) {
				rounds := archivetest.GetRounds()
				time.Sleep(time.Until(rounds[0].Network.Cutoff(3)))
				peer := archivetest.NewCompleteFixture(t)
				f := archivetest.NewFixture(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
					if strings.Contains(request.URL.Path, "inventory") {
						select {
						case <-time.After(test.inventoryDelay):
						case <-request.Context().Done():
						}
					}
					peer.ServeHTTP(response, request)
				}))
				f.ReopenArchive(func(config *archivetest.Config) {
					setShortRetention(config)
					config.CheckMirror = func(context.Context, uint64) error { return fs.ErrNotExist }
				})
				f.RequireError(f.RunPublishJob(rounds[:test.firstRoundCount]...), nil)
				if time.Sleep(5 * time.Second); test.firstRoundCount < len(rounds) {
					f.RequireError(f.RunPublishJob(rounds[test.firstRoundCount:]...), nil)
				}
				f.VerifyAfterRepairs(3)
				f.RequireOpenError(1, protocol.ManifestFile, archive.ErrPruned)
			})
		})
	}
}

func TestBackfillDoesNotOvertakePruningDuringAMirrorOutage(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := archivetest.NewFixture(t, archivetest.NewCompleteFixture(t))
		f.ReopenArchive(func(config *archivetest.Config) {
			setShortRetention(config)
			config.CheckMirror = func(context.Context, uint64) error { return fs.ErrNotExist }
		})
		time.Sleep(1500 * time.Millisecond) // Between two passes of pruning.
		f.RequireError(f.RunPublishJob(archivetest.GetRounds()...), nil)
		f.VerifyAfterRepairs(3)
		f.RequireOpenError(1, protocol.ManifestFile, archive.ErrPruned)
	})
}

func TestArchiveThatStopsPublishingPrunesByThePeersRounds(t *testing.T) {
	for _, hasPeerPublished := range []bool{false, true} {
		archivetest.RunInBubble(t, func(t *testing.T) {
			rounds := archivetest.GetRounds()
			time.Sleep(time.Until(rounds[0].Network.Cutoff(1)) - time.Second)
			peer := archivetest.NewFixture(t)
			f := archivetest.NewFixture(t, peer)
			f.ReopenArchive(func(config *archivetest.Config) { config.Retention = 2 * config.Network.RoundDuration })
			publishRounds := func(target *archivetest.Fixture, rounds ...*testnet.Transcript) {
				for _, round := range rounds {
					f.RequireError(target.RunWriteJob(round), nil)
					f.RequireError(target.RunPublishJob(round), nil)
				}
			}
			publishRounds(f, rounds[:2]...)
			if publishRounds(peer, rounds[:2]...); hasPeerPublished {
				publishRounds(peer, rounds[2])
			}
			time.Sleep(time.Until(f.Config.Network.Cutoff(4)))
			if f.VerifyAfterRepairs(2); hasPeerPublished {
				f.RequireOpenError(1, protocol.ManifestFile, archive.ErrPruned)
			} else {
				f.VerifyAfterRepairs(1) // The clock alone expires nothing.
			}
		})
	}
}

func TestForkedOperatorPrunesNothing(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := archivetest.NewCompleteFixture(t, archivetest.NewCompleteFixture(t))
		f.ReopenArchive(func(config *archivetest.Config) {
			setShortRetention(config)
			config.IsForked = func() bool { return true }
		})
		f.VerifyAfterRepairs(1, 2, 3)
	})
}
