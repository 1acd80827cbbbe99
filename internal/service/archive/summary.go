package archive

import (
	"os"
	"reflect"
	"slices"
	"strconv"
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

func (a *Archive) newSummary() summary {
	current := summary{Retention: a.config.Retention}
	if bucket := a.bucket.Load(); bucket != nil {
		current.Bucket = bucket.String()
	}
	return current
}

// storeSummary replaces the entry, unless it is current. A failure only makes the next start inspect more rounds.
func (a *Archive) storeSummary() {
	current, contents := a.newSummary(), a.GetContents()
	if contents.UnscannedRound > 0 || contents.LatestRound <= startScanRoundCount {
		return
	}
	current.CompleteRounds = extent.NewSet(1, int64(contents.LatestRound)+1).
		Subtract(contents.MissingRounds).Subtract(a.uploads.listRounds()).Subtract(a.copies.listRounds())
	var stored summary
	isCurrent := readEnvelope(a.getPath(summaryName), &stored) == nil && reflect.DeepEqual(stored, current)
	if !isCurrent && CheckNetwork(a.config.Directory, a.config.Network.ID) == nil {
		_ = writeEnvelope(a.getPath(summaryName), current, durable.WriteUnsynced)
	}
}

// loadCompleteRounds returns the rounds up to lastRound that a start need not inspect. It reads only the names in
// the directory of rounds, which expose a partial copy. The periodic scan finds any other loss.
func (a *Archive) loadCompleteRounds(lastRound uint64) RoundSet {
	var stored summary
	current := a.newSummary()
	if readEnvelope(a.getPath(summaryName), &stored) != nil ||
		stored.Bucket != current.Bucket || stored.Retention != current.Retention {
		return nil
	}
	end := lastRound + 1 - min(lastRound, startScanRoundCount)
	if a.config.Retention > 0 {
		end = min(end, a.getFirstRetainedRound()) // The estimate of the days left needs the size of each retained round.
	}
	return stored.CompleteRounds.Intersect(extent.NewSet(0, int64(end))).Intersect(a.listRoundDirectories())
}

func (a *Archive) listRoundDirectories() RoundSet {
	directory, err := os.Open(a.getPath(RoundsName))
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0) // A round that an error hides is inspected.
	var rounds []uint64
	for _, name := range names {
		if round, err := strconv.ParseUint(name, 10, 62); err == nil {
			rounds = append(rounds, round)
		}
	}
	slices.Sort(rounds)
	return NewRoundSet(rounds...)
}
