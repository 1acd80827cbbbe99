package archive

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

const (
	// scrubInterval is the time between two rounds' checks for damage that no reader has met.
	scrubInterval    = time.Minute
	busyPollInterval = 100 * time.Millisecond
	// backfillReserveFactor is how many times a transcript must fit into the free
	// space, so that backfill leaves room for new rounds.
	backfillReserveFactor = 4
)

// CountPendingRepairs returns the number of queued checks and downloads of rounds.
func (a *Archive) CountPendingRepairs() int {
	return a.listQueue.countRounds() + a.transcriptQueue.countRounds()
}

// scanRounds queues the work that earlier processes left unfinished, and then
// checks one round after another for damage.
func (a *Archive) scanRounds() {
	for round := a.config.PublishedRound; round > 0 && a.ctx.Err() == nil; round-- {
		if stored, err := a.readPublishedRecord(round); err == nil {
			a.inspectRound(stored)
		}
	}
	// The random start lets frequent restarts cover all rounds.
	round := rand.Uint64N(a.config.PublishedRound + 1)
	for {
		select {
		case <-a.ctx.Done():
			return
		case <-time.After(scrubInterval):
		}
		if latestRound := a.GetLatestRound(); latestRound > 0 {
			round = round%latestRound + 1
			a.listQueue.addRound(round)
		}
	}
}

// inspectRound queues a published round if its record lists too few or too many files.
func (a *Archive) inspectRound(stored *record) {
	round, hasTranscript := stored.Round.Round, stored.hasFile(protocol.ManifestFile)
	if hasTranscript {
		a.recordGrowth(stored)
	}
	if hasTranscript == a.isExpired(round) || !stored.hasFile(protocol.InputsFile) || !stored.hasFile(protocol.OutputsFile) {
		a.listQueue.addRound(round)
	}
}

// isIntact reports whether stored lists the file name and the disk holds it undamaged.
func (a *Archive) isIntact(stored *record, name string) bool {
	entry, isFound := stored.findFile(name)
	if !isFound {
		return false
	}
	_, err := checkFile(a.getFilePath(stored.Round.Round, name), entry)
	a.logFailure("an archived file is damaged", stored.Round.Round, err)
	return err == nil
}

// repairLists restores the header, input IDs and outputs of a published round,
// and then prunes or queues its transcript.
func (a *Archive) repairLists(round uint64) error {
	stored, err := a.readRecord(round)
	if err != nil || !stored.isCertified() {
		a.logFailure("an archived record is damaged", round, err)
		if stored, err = a.restoreRecord(round); err != nil {
			return err
		}
	}
	for _, list := range getLists(stored.Round.Header) {
		if a.isIntact(stored, list.name) {
			continue
		}
		entry, err := a.fetchList(stored.Round.Header, list)
		if err != nil {
			return err
		}
		if err := a.updateRecord(round, func(r *record) error { r.setFile(entry); return nil }); err != nil {
			return err
		}
	}
	if a.isExpired(round) {
		return a.pruneTranscript(round)
	}
	a.transcriptQueue.addRound(round)
	return nil
}

// restoreRecord replaces the record of round with one that has a peer's header and no files.
func (a *Archive) restoreRecord(round uint64) (*record, error) {
	header, err := a.fetchHeader(round)
	if err != nil {
		return nil, err
	}
	stored := newRecord(header.Header)
	stored.Round.PublishedAt = time.Now().UTC()
	a.recordMutex.Lock()
	defer a.recordMutex.Unlock()
	return stored, a.storeHeader(stored, header)
}

// waitUntilIdle waits for the rounds in progress. If they leave no gap for a
// whole round duration, it returns at once until there is one.
func (a *Archive) waitUntilIdle() {
	if a.busySince.IsZero() {
		a.busySince = time.Now()
	}
	for a.config.IsBusy() {
		if a.ctx.Err() != nil || time.Since(a.busySince) > a.config.Network.RoundDuration {
			return
		}
		time.Sleep(busyPollInterval)
	}
	a.busySince = time.Time{}
}

// repairTranscript restores damaged files, or else adopts a peer's whole transcript.
func (a *Archive) repairTranscript(round uint64) error {
	a.waitUntilIdle()
	stored, err := a.readPublishedRecord(round)
	if err != nil || a.isExpired(round) {
		return err
	}
	if stored.hasFile(protocol.ManifestFile) && a.restoreFiles(stored) == nil {
		return nil
	}
	if err := a.tryPeers(round, func(s source) error { return a.adoptTranscript(s, stored) }); err != nil {
		return fmt.Errorf("fetch the transcript: %w", err)
	}
	if a.isExpired(round) {
		a.listQueue.addRound(round) // The round expired during the download.
	}
	return nil
}

// restoreFiles replaces each damaged file with the same bytes, so that the
// manifest stays valid. It fails if no peer's transcript shares such a file.
func (a *Archive) restoreFiles(stored *record) (err error) {
	for _, entry := range stored.Files {
		switch {
		case a.ctx.Err() != nil:
			err = a.ctx.Err()
		case isList(entry.Name) || a.isIntact(stored, entry.Name):
		case entry.Name == protocol.HeaderFile || entry.Name == protocol.ManifestFile:
			err = a.updateRecord(stored.Round.Round, a.addManifest)
		default:
			err = a.fetchFile(stored.Round.Round, entry.Name, entry.Size, func(path string) error {
				_, err := checkFile(path, entry)
				return err
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// adoptTranscript downloads the transcript of one peer, verifies every proof in
// it, and installs it under this operator's manifest.
func (a *Archive) adoptTranscript(s source, stored *record) error {
	directory, err := os.MkdirTemp(a.getPath(incomingName), "")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := a.downloadTranscript(s, stored.Round.InputCount, directory); err != nil {
		return err
	}
	report, err := verify.Transcript(a.ctx, a.config.Network, os.DirFS(directory))
	if err != nil {
		return err
	}
	if err := checkSameHeader(stored, report.Header.Header); err != nil {
		return err
	}
	return a.updateRecord(s.round, func(r *record) error {
		r.Files, r.TranscriptVersion, r.Round.Shufflers = report.Manifest.Files, report.Manifest.Version, report.Shufflers
		for _, entry := range r.Files {
			if err := os.Rename(filepath.Join(directory, entry.Name), a.getFilePath(s.round, entry.Name)); err != nil {
				return err
			}
		}
		if err := a.removeUnlistedFiles(r); err != nil {
			return err
		}
		a.config.Logger.Info("verified a peer's transcript", "round", s.round, "peer", s.peer)
		return a.addManifest(r)
	})
}

func (a *Archive) downloadTranscript(s source, inputCount int, directory string) error {
	text, err := s.readFile(protocol.ManifestFile, protocol.MaxManifestSize)
	if err != nil {
		return err
	}
	manifest, err := protocol.ParseManifest(a.config.Network, text)
	if err != nil {
		return err
	}
	if err := a.checkDownloadSize(manifest, inputCount); err != nil {
		return err
	}
	for _, entry := range manifest.Files {
		localPath := a.getFilePath(s.round, entry.Name)
		if _, err = checkFile(localPath, entry); err == nil {
			err = linkSynced(localPath, filepath.Join(directory, entry.Name))
		} else {
			err = s.saveFile(directory, entry.Name, entry.Size)
		}
		if err != nil {
			return err
		}
	}
	return os.WriteFile(filepath.Join(directory, protocol.ManifestFile), text, fileMode)
}

// checkDownloadSize refuses a manifest that is far too large for inputCount rows,
// or too large for the disk.
func (a *Archive) checkDownloadSize(manifest protocol.Manifest, inputCount int) error {
	if err := manifest.CheckSize(inputCount, a.config.Network.OperatorCount()); err != nil {
		return err
	}
	size := manifest.SumFileSizes()
	freeBytes, err := a.config.GetFreeBytes()
	if err == nil && freeBytes < backfillReserveFactor*uint64(size) {
		err = fmt.Errorf("%d bytes are free, expected %d times the transcript's %d", freeBytes, backfillReserveFactor, size)
	}
	return err
}

// linkSynced syncs the file at sourcePath and gives it the second name targetPath.
func linkSynced(sourcePath, targetPath string) error {
	file, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Sync(); err != nil {
		return err
	}
	return os.Link(sourcePath, targetPath)
}
