package archive

import (
	"math"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

func TestEstimateCountsWhatPruningWillFree(t *testing.T) {
	const latestRound, retainedCount, busyCount, transcriptSize = 2000, 1000, 200, 100 << 20
	network := new(protocol.Network)
	network.RoundDuration = 24 * time.Hour
	a := cryptotest.Must(Open(Config{Directory: t.TempDir(), Network: network, PublishedRound: latestRound, Retention: retainedCount * network.RoundDuration}))
	defer a.Close()
	for round := uint64(latestRound); round > latestRound-retainedCount; round-- {
		stored := newRecord(protocol.Header{Round: round})
		if round > latestRound-busyCount {
			stored.Files = []protocol.ManifestEntry{{Size: transcriptSize}}
		}
		a.recordGrowth(stored)
	}
	if days, _ := a.EstimateDaysLeft(500 * transcriptSize); math.Abs(days-500) > 1 {
		t.Errorf("%v days are left, expected 500: only empty rounds are pruned until then", days)
	}
	if days, _ := a.EstimateDaysLeft(900 * transcriptSize); days < 100*retainedCount {
		t.Errorf("%v days are left, expected at least %d: a whole retention of large rounds fits", days, 100*retainedCount)
	}
}
