package archive

import (
	"reflect"
	"time"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/extent"
)

const (
	// summaryName is the entry that spares a start the inspection of every round. It is a cache.
	summaryName     = RoundsName + "/.summary"
	summaryInterval = 10 * time.Second
	// startScanRoundCount is the number of latest rounds that a start inspects whatever the summary says.
	startScanRoundCount = 1024
)

// summary lists the rounds that needed no work when it was written, under the settings that it names.
type summary struct {
	Bucket         string        `json:"bucket"`
	Retention      time.Duration `json:"retention"`
	CompleteRounds RoundSet      `json:"complete_rounds"`
}

func (s *scanner) newSummary() summary {
	current := summary{Retention: s.archive.config.Retention}
	if bucket := s.archive.bucket.Load(); bucket != nil {
		current.Bucket = bucket.String()
	}
	return current
}

// storeSummary replaces the entry, unless it is current. A failure only makes the next start inspect more rounds.
func (s *scanner) storeSummary() {
	current, contents := s.newSummary(), s.archive.GetContents()
	if contents.UnscannedRound > 0 || contents.LatestRound <= startScanRoundCount {
		return
	}
	current.CompleteRounds = extent.NewSet(1, int64(contents.LatestRound)+1).
		Subtract(contents.MissingRounds).Subtract(s.archive.uploader.uploads.listRounds()).Subtract(s.archive.storageWriter.copies.listRounds())
	var stored summary
	isCurrent := readEnvelope(s.archive.directory.getPath(summaryName), &stored) == nil && reflect.DeepEqual(stored, current)
	if !isCurrent && CheckNetwork(s.archive.config.Directory, s.archive.config.Network.ID) == nil {
		_ = writeEnvelope(s.archive.directory.getPath(summaryName), current, durable.WriteUnsynced)
	}
}

// loadCompleteRounds returns the rounds up to lastRound that a start need not inspect. It reads only the names in
// the directory of rounds, which expose a partial copy. The periodic scan finds any other loss.
func (s *scanner) loadCompleteRounds(lastRound uint64) RoundSet {
	var stored summary
	current := s.newSummary()
	if readEnvelope(s.archive.directory.getPath(summaryName), &stored) != nil ||
		stored.Bucket != current.Bucket || stored.Retention != current.Retention {
		return nil
	}
	end := lastRound + 1 - min(lastRound, startScanRoundCount)
	if s.archive.config.Retention > 0 {
		end = min(end, s.archive.inventory.getFirstRetainedRound()) // The estimate of the days left needs the size of each retained round.
	}
	return stored.CompleteRounds.Intersect(extent.NewSet(0, int64(end))).Intersect(s.archive.directory.listRoundDirectories())
}
