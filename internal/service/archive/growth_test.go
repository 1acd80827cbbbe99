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
		a := cryptotest.Must(Open(Config{Storage: sizedStorage{}, Directory: t.TempDir(), Network: network, PublishedRound: latestRound, Retention: retainedCount * network.RoundDuration, ShouldPruneLastCopy: true}))
		for round := uint64(latestRound); round > latestRound-retainedCount; round-- {
			stored := newRecord(protocol.Header{Round: round})
			if round < test.firstEmptyRound || round > test.lastEmptyRound {
				stored.Files = []protocol.ManifestEntry{{Size: transcriptSize}}
			}
			a.growth.addRound(stored, 0)
		}
		if days, _ := a.EstimateDaysLeft(test.freeTranscriptCount * transcriptSize); math.Abs(days-test.expectedDays) > 1 {
			t.Errorf("%s: %v days are left, expected %v", name, days, test.expectedDays)
		}
		a.Close()
	}
}

// sizedStorage takes the files of new rounds unless it has no free bytes.
type sizedStorage struct {
	Storage
	freeBytes uint64
}

func (s sizedStorage) GetFreeBytes() (uint64, bool) { return s.freeBytes, s.freeBytes > 0 }

func (sizedStorage) GetCopyCount() int { return 2 }

func TestEstimateFollowsTheDiskThatFillsFirst(t *testing.T) {
	const localSize, externalSize = 1 << 30, 9 << 30
	network := new(protocol.Network)
	network.RoundDuration = 24 * time.Hour
	for _, test := range []struct{ localRoundCount, externalRoundCount uint64 }{{20, 50}, {50, 20}} {
		storage := sizedStorage{freeBytes: test.externalRoundCount * 2 * externalSize}
		a := cryptotest.Must(Open(Config{Storage: storage, Directory: t.TempDir(), Network: network, PublishedRound: 1}))
		stored := newRecord(protocol.Header{Round: 1})
		stored.Files = []protocol.ManifestEntry{{Name: "local", Size: localSize}, {Name: "external", Size: externalSize}}
		a.growth.addRound(stored, externalSize)
		if days, _ := a.EstimateDaysLeft(test.localRoundCount * localSize); math.Abs(days-20) > 0.1 {
			t.Errorf("%v days are left with room for %+v, expected 20", days, test)
		}
		a.Close()
	}
}
