package archive

import (
	"math"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

func TestEstimateCountsWhatPruningWillFree(t *testing.T) {
	const latestRound, retainedCount, transcriptSize = 2000, 1000, 100 << 20
	network := new(protocol.Network)
	network.RoundDuration = 24 * time.Hour
	for name, test := range map[string]struct {
		firstEmptyRound, lastEmptyRound, freeTranscriptCount uint64
		expectedDays                                         float64
	}{
		"full before large rounds are pruned": {1001, 1800, 500, 500},
		"at the present net growth":           {1001, 1800, 5000, 5000},
		"empty rounds are pruned later":       {1201, 1800, 300, 500},
	} {
		a := cryptotest.Must(Open(Config{Directory: t.TempDir(), Network: network, PublishedRound: latestRound, Retention: retainedCount * network.RoundDuration, ShouldPruneLastCopy: true}))
		for round := uint64(latestRound); round > latestRound-retainedCount; round-- {
			stored := newRecord(protocol.Header{Round: round})
			if round < test.firstEmptyRound || round > test.lastEmptyRound {
				stored.Files = []protocol.ManifestEntry{{Size: transcriptSize}}
			}
			a.recordGrowth(stored)
		}
		if days, _ := a.EstimateDaysLeft(test.freeTranscriptCount * transcriptSize); math.Abs(days-test.expectedDays) > 1 {
			t.Errorf("%s: %v days are left, expected %v", name, days, test.expectedDays)
		}
		a.Close()
	}
}
