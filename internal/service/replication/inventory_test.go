package replication_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/internal/service/replication"
	"petrel.example/petrel/protocol"
)

func TestScanningPeerDoesNotProveALoss(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		pruner := archivetest.NewCompleteFixture(t)
		pruner.ReopenArchive(archivetest.KeepOnlyLatestRound)
		time.Sleep(time.Second)
		f := archivetest.NewFixture(t, pruner, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.PathValue("name") != "inventory" {
				response.WriteHeader(http.StatusBadGateway)
			}
			fmt.Fprint(response, replication.EncodeInventory(&archive.Contents{LatestRound: 3, FirstRetainedRound: 1, UnscannedRound: 1, MissingRounds: archive.NewRoundSet(2)}))
		}))
		f.RequireError(f.RunPublishJob(archivetest.GetRounds()...), nil)
		time.Sleep(3 * replication.SurveyInterval)
		f.RequireOpenError(1, protocol.ManifestFile, archive.ErrUnavailable)
		f.RequireOpenError(2, protocol.ManifestFile, archive.ErrUnobtainable)
	})
}

func TestAbsentHolderCountsAsAMissingCopy(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		peer, stopTime := archivetest.NewCompleteFixture(t), time.Now().Add(4*replication.SurveyInterval)
		pruner := archivetest.NewCompleteFixture(t)
		pruner.ReopenArchive(archivetest.KeepOnlyLatestRound)
		f := archivetest.NewCompleteFixture(t, pruner, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if time.Now().Before(stopTime) {
				peer.ServeHTTP(response, request)
			}
		}))
		time.Sleep(3 * replication.SurveyInterval)
		checkStatus(f, wire.TranscriptStatus{})
		time.Sleep(3 * replication.SurveyInterval)
		checkStatus(f, wire.TranscriptStatus{SoleCopyCount: 2, UnderReplicatedCount: 2, AwaitingPeersCount: 2}, wire.RoundCopies{FirstRound: 1, LastRound: 2, CopyCount: 1})
	})
}

func TestOperatorWithoutPeersReportsSoleCopies(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := archivetest.NewCompleteFixture(t)
		time.Sleep(3 * replication.SurveyInterval)
		checkStatus(f, wire.TranscriptStatus{SoleCopyCount: 3})
	})
}
