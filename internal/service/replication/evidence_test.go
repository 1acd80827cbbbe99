package replication_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/protocol"
)

func TestValidEvidenceIsCopiedFromPeers(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		network, peer := archivetest.GetRounds()[0].Network, archivetest.NewFixture(t)
		submissions := network.GenerateSubmissions(2, 1)
		for _, label := range []uint64{2, 1} { // The batch with label 2 is valid, so its evidence is false.
			batch := network.CompleteBatch(protocol.BatchHeader{Label: label, Source: 3}, submissions)
			peer.SaveBatchEvidence(roundrecord.NewInvalidBatchEvidence(batch.SignedBatchHeader), submissions[0][:])
		}
		if count := peer.GetTranscriptStatus().SoleEvidenceCount; count != 2 {
			t.Errorf("SoleEvidenceCount is %d without peers, expected 2", count)
		}
		f := archivetest.NewFixture(t, peer)
		time.Sleep(time.Minute)
		items := f.GetEvidence()
		if len(items) != 1 || items[0].Round != 1 || f.GetTranscriptStatus().SoleEvidenceCount != 0 {
			t.Fatalf("evidence %+v and status %+v, expected a second copy of only the item of round 1", items, f.GetTranscriptStatus())
		}
		if !bytes.Equal(f.ReadFile(f.OpenEvidenceFile(items[0].Files()[0])), submissions[0][:]) {
			t.Error("the copied file differs from the batch's body")
		}
	})
}

func TestEvidenceThatAPeerSignsAgainstItselfHasALimit(t *testing.T) {
	const budget = archivetest.FreeEvidenceBytes / 16
	for name, test := range map[string]struct{ rowCount, fileSize, expectedCount int }{
		"small files":            {2, 1000, 4},
		"files that add up":      {2, budget * 2 / 5, 2},
		"files above the budget": {2, budget + 1, 0},
		"more rows than a round": {protocol.MaxRowCount, 1000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			archivetest.RunInBubble(t, func(t *testing.T) {
				peer := archivetest.NewFixture(t)
				for round := range uint64(4) {
					saveBadList(peer, round+1, test.rowCount, test.fileSize)
				}
				f := archivetest.NewFixture(t, peer)
				time.Sleep(10 * time.Minute)
				if count := len(f.GetEvidence()); count != test.expectedCount {
					t.Errorf("%d items are copied, expected %d", count, test.expectedCount)
				}
				saveFork(peer)
				time.Sleep(time.Minute)
				if count := len(f.GetEvidence()); count != test.expectedCount+1 {
					t.Errorf("%d items a minute after a fork, expected %d", count, test.expectedCount+1)
				}
			})
		})
	}
}

func TestStalledEvidenceFileDelaysNoFork(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		peer := archivetest.NewFixture(t)
		hash := saveBadList(peer, 1, 2, 1000)
		f := archivetest.NewFixture(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, hash.String()) {
				saveFork(peer)
				<-request.Context().Done()
			} else {
				peer.ServeHTTP(writer, request)
			}
		}))
		time.Sleep(19 * time.Second)
		if items := f.GetEvidence(); len(items) != 1 || items[0].Kind != protocol.EvidenceTwoDecisions {
			t.Errorf("evidence %+v before the download's timeout, expected the fork", items)
		}
	})
}

// saveBadList gives holder evidence of a list with a wrong size, and returns the list's hash.
func saveBadList(holder *archivetest.Fixture, round uint64, rowCount, fileSize int) protocol.Hash {
	list := bytes.Repeat([]byte{byte(round)}, fileSize)
	stage := roundrecord.Stage{Round: round, RowCount: rowCount, Position: 1, Operator: 3, OutputList: contenthash.Sum(list)}
	signature := archivetest.GetRounds()[0].Network.GetKeys(3).Sign(stage.Statement())
	holder.SaveBatchEvidence(roundrecord.NewBadListEvidence(roundrecord.SignedStage{Stage: stage, Signature: signature}), list)
	return stage.OutputList
}

func saveFork(holder *archivetest.Fixture) {
	var decisions [2]roundrecord.Certificate
	for index := range decisions {
		statement := protocol.Statement{Type: protocol.TypeCommit, Round: 9, Digest: protocol.Hash{byte(index)}}
		decisions[index] = roundrecord.Certificate{Statement: statement, Signatures: archivetest.GetRounds()[0].Network.SignQuorum(statement)}
	}
	holder.SaveBatchEvidence(roundrecord.NewTwoDecisionsEvidence(decisions[0], decisions[1]), nil)
}

// An operator that is catching up may not have seen marker 3 yet.
func TestHonestBatchOfAnUnknownKeyIsNotCopiedAsEvidence(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		rotated, _ := archivetest.GetRounds()[0].Network.RotateKey(5)
		batch := rotated.NewBatch(3, rotated.GenerateSubmissions(5+protocol.KeyDelay, 1))
		peer := archivetest.NewFixture(t)
		peer.SaveBatchEvidence(roundrecord.NewInvalidBatchEvidence(batch.SignedBatchHeader), batch.Submissions[0][:])
		f := archivetest.NewFixture(t, peer)
		time.Sleep(time.Minute)
		if items := f.GetEvidence(); len(items) != 0 {
			t.Errorf("%d items accuse the honest source, expected 0", len(items))
		}
	})
}
