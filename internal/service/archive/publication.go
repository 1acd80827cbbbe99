package archive

import (
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

// maxConcurrentRecords is the number of headers that are synced at once during catch-up.
const maxConcurrentRecords = 32

// maxHiddenClockStep is the largest step back of the clock that always leaves publication times in order.
const maxHiddenClockStep = time.Minute

// publishRounds stores headers and starts to serve them. Only the last round's
// lists are needed to take part in the next round, so the lists of earlier
// rounds, and all missing transcripts, are left to the background.
//
// A round is served only once its record is synced, so that no crash changes its publication time.
func (a *Archive) publishRounds(headers []protocol.SignedHeader) error {
	records, last := make([]*record, len(headers)), len(headers)-1
	for i, header := range headers {
		var err error
		if records[i], err = a.readRecord(header.Round); isDamage(err) {
			records[i] = newRecord(header.Header)
		} else if err != nil {
			return err
		} else if records[i].Round.IsKeyLost != header.IsKeyLost && header.Round > a.GetLatestRound() {
			records[i] = newRecord(header.Header) // This operator has staged the other outcome of the same decision.
		} else if err := checkSameHeader(records[i], header.Header); err != nil {
			return err
		}
	}
	if err := a.addMissingLists(records[last]); err != nil {
		return err
	}
	for _, stored := range records {
		a.setPublicationTime(stored)
	}
	storeRecord := func(i int) error {
		defer a.lockRecord(headers[i].Round).Unlock()
		if i > 0 {
			a.removeLeftoverFiles(a.getRoundDirectory(headers[i].Round)) // A crash may have interrupted this job.
		}
		if err := a.addHeader(records[i], headers[i]); err != nil {
			return err
		}
		return a.writeRecord(records[i])
	}
	var writers errgroup.Group
	writers.SetLimit(maxConcurrentRecords)
	for i := range records {
		writers.Go(func() error { return storeRecord(i) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	for _, stored := range records {
		a.serveRound(stored)
	}
	return nil
}

func (a *Archive) addMissingLists(stored *record) error {
	lists := getLists(stored.Round.Header)
	entries := make([]protocol.ManifestEntry, len(lists))
	var downloads errgroup.Group
	for i, list := range lists {
		var isListed bool
		if entries[i], isListed = stored.findFile(list.name); !isListed {
			downloads.Go(func() (err error) {
				entries[i], err = a.restoreList(stored.Round.Header, list)
				return err
			})
		}
	}
	if err := downloads.Wait(); err != nil {
		return err
	}
	for _, entry := range entries {
		stored.setFile(entry)
	}
	return nil
}

// setPublicationTime keeps a time from before a restart unless it is out of round order.
func (a *Archive) setPublicationTime(stored *record) {
	publishedAt, now := stored.Round.PublishedAt, time.Now().UTC()
	if publishedAt.IsZero() {
		publishedAt = now
	}
	// The clock was ahead, or is now behind. In both cases the round is published after its cutoff.
	if cutoff := a.config.Network.Cutoff(stored.Round.Round); a.lastPublishedAt.Sub(now) > maxHiddenClockStep && a.lastPublishedAt.After(cutoff) {
		a.lastPublishedAt = cutoff.UTC()
	}
	if publishedAt.After(a.lastPublishedAt) {
		a.lastPublishedAt = publishedAt
	}
	stored.Round.PublishedAt = a.lastPublishedAt
}

// addHeader gives stored its certified header, and completes this operator's own
// transcript if there is one. It can be repeated after a crash or a failed sync.
func (a *Archive) addHeader(stored *record, header protocol.SignedHeader) error {
	if err := durable.MakeDirectory(a.getRoundDirectory(header.Round), directoryMode); err != nil {
		return err
	}
	if !stored.isCertified() {
		stored.Round.SignedHeader = header
		a.config.DescribeRound(&stored.Round)
	}
	if !stored.hasFile(protocol.RecordsFile) || a.findSigner(header.Round) == nil {
		return nil
	}
	return a.addManifest(stored)
}

// serveRound makes the round of stored the latest one, unless it is served already.
func (a *Archive) serveRound(stored *record) {
	round, hasTranscript := stored.Round.Round, stored.hasFile(protocol.ManifestFile)
	if round <= a.GetLatestRound() {
		return
	}
	a.mutex.Lock()
	hasSkippedRounds := round > a.latestRound+1
	if hasSkippedRounds {
		a.unscannedRound = round - 1
	}
	if a.latestRound, a.contents = round, nil; !hasTranscript {
		setMembership(&a.missingRounds, round, true)
	}
	close(a.advanced)
	a.advanced = make(chan struct{})
	a.mutex.Unlock()

	if hasSkippedRounds {
		a.workers.Go(func() { a.scanEarlierRounds(round - 1) })
	}
	if hasTranscript {
		_, externalBytes, _ := a.listExternalFiles(round, stored.Files) // The scan reports an error.
		a.recordGrowth(stored, externalBytes)
		if externalBytes > 0 {
			a.copies.addRound(round)
		}
	} else {
		a.repairer.QueueRound(round)
	}
	a.queueUpload(round - min(round, LocalRoundCount))
	a.config.ReportRound(&stored.Round)
}
