package archive

import (
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

// maxConcurrentRecords is the number of headers that are synced at once during catch-up.
const maxConcurrentRecords = 32

// maxHiddenClockStep is the largest step back of the clock that always leaves publication times in order.
const maxHiddenClockStep = time.Minute

// publisher runs the jobs that write and publish rounds, one after another.
type publisher struct {
	archive *Archive

	mutex       sync.Mutex
	lastJobDone chan struct{} // Nil before the first job.

	// These fields belong to the running job.
	prepared        preparedFiles
	lastPublishedAt time.Time
	loggedAt        map[string]time.Time // By message of logRetriedFailure.
}

// startOrdered calls run in the background, after all earlier ordered jobs.
func (p *publisher) startOrdered(run func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previousDone, done := p.lastJobDone, make(chan struct{})
	p.lastJobDone = done
	p.archive.workers.Go(func() {
		defer close(done)
		if previousDone != nil {
			<-previousDone
		}
		if p.archive.ctx.Err() == nil {
			run()
		}
	})
}

// logRetriedFailure is logFailure for an ordered job that is retried several times a second.
func (p *publisher) logRetriedFailure(message string, round uint64, err error) {
	const logInterval = 10 * time.Second
	if err != nil && time.Since(p.loggedAt[message]) >= logInterval {
		p.loggedAt[message] = time.Now()
		p.archive.logFailure(message, round, err)
	}
}

// publishRounds stores headers and starts to serve them. Only the last round's
// lists are needed to take part in the next round, so the lists of earlier
// rounds, and all missing transcripts, are left to the background.
//
// A round is served only once its record is synced, so that no crash changes its publication time.
func (p *publisher) publishRounds(headers []protocol.SignedHeader) error {
	records, last := make([]*record, len(headers)), len(headers)-1
	for i, header := range headers {
		var err error
		if records[i], err = p.archive.records.readRecord(header.Round); isDamage(err) {
			records[i] = newRecord(header.Header)
		} else if err != nil {
			return err
		} else if records[i].Round.IsKeyLost != header.IsKeyLost && header.Round > p.archive.GetLatestRound() {
			records[i] = newRecord(header.Header) // This operator has staged the other outcome of the same decision.
		} else if err := checkSameHeader(records[i], header.Header); err != nil {
			return err
		}
	}
	if err := p.addMissingLists(records[last]); err != nil {
		return err
	}
	for _, stored := range records {
		p.setPublicationTime(stored)
	}
	storeRecord := func(i int) error {
		defer p.archive.records.lockRecord(headers[i].Round).Unlock()
		if i > 0 {
			p.archive.removeLeftoverFiles(p.archive.directory.getRoundDirectory(headers[i].Round)) // A crash may have interrupted this job.
		}
		if err := p.archive.addHeader(records[i], headers[i]); err != nil {
			return err
		}
		return p.archive.records.writeRecord(records[i])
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
		p.serveRound(stored)
	}
	return nil
}

func (p *publisher) addMissingLists(stored *record) error {
	lists := getLists(stored.Round.Header)
	entries := make([]protocol.ManifestEntry, len(lists))
	var downloads errgroup.Group
	for i, list := range lists {
		var isListed bool
		if entries[i], isListed = stored.findFile(list.name); !isListed {
			downloads.Go(func() (err error) {
				entries[i], err = p.archive.restoreList(stored.Round.Header, list)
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
func (p *publisher) setPublicationTime(stored *record) {
	publishedAt, now := stored.Round.PublishedAt, time.Now().UTC()
	if publishedAt.IsZero() {
		publishedAt = now
	}
	// The clock was ahead, or is now behind. In both cases the round is published after its cutoff.
	if cutoff := p.archive.config.Network.Cutoff(stored.Round.Round); p.lastPublishedAt.Sub(now) > maxHiddenClockStep && p.lastPublishedAt.After(cutoff) {
		p.lastPublishedAt = cutoff.UTC()
	}
	if publishedAt.After(p.lastPublishedAt) {
		p.lastPublishedAt = publishedAt
	}
	stored.Round.PublishedAt = p.lastPublishedAt
}

// addHeader gives stored its certified header, and completes this operator's own
// transcript if there is one. It can be repeated after a crash or a failed sync.
func (a *Archive) addHeader(stored *record, header protocol.SignedHeader) error {
	if err := durable.MakeDirectory(a.directory.getRoundDirectory(header.Round), directoryMode); err != nil {
		return err
	}
	if !stored.isCertified() {
		stored.Round.SignedHeader = header
		a.config.DescribeRound(&stored.Round)
	}
	if !stored.hasFile(protocol.RecordsFile) || a.manifests.findSigner(header.Round) == nil {
		return nil
	}
	return a.manifests.addManifest(stored)
}

// serveRound makes the round of stored the latest one, unless it is served already.
func (p *publisher) serveRound(stored *record) {
	round, hasTranscript := stored.Round.Round, stored.hasFile(protocol.ManifestFile)
	if round <= p.archive.GetLatestRound() {
		return
	}
	if hasSkippedRounds := p.archive.inventory.setLatestRound(round, hasTranscript); hasSkippedRounds {
		p.archive.workers.Go(func() { p.archive.scanner.scanEarlierRounds(round - 1) })
	}
	if hasTranscript {
		_, externalBytes, _ := p.archive.directory.listExternalFiles(round, stored.Files) // The scan reports an error.
		p.archive.growth.addRound(stored, externalBytes)
		if externalBytes > 0 {
			p.archive.storageWriter.copies.addRound(round)
		}
	} else {
		p.archive.repairer.QueueRound(round)
	}
	p.archive.uploader.queueUpload(round - min(round, LocalRoundCount))
	p.archive.config.ReportRound(&stored.Round)
}
