package archive

import (
	"fmt"
	"time"

	"petrel.example/petrel/protocol"
)

// CountPendingRepairs returns the number of queued checks and downloads of rounds.
func (a *Archive) CountPendingRepairs() int {
	return a.listQueue.countRounds() + a.transcriptQueue.countRounds()
}

// isIntact reports whether stored lists the file name and the disk holds it undamaged.
func (a *Archive) isIntact(stored *record, name string) bool {
	entry, isFound := stored.findFile(name)
	if !isFound {
		return false
	}
	_, err := checkFile(a.getFilePath(stored.Round.Round, name), entry)
	if err != nil {
		a.logFailure("an archived file is damaged", stored.Round.Round, err)
		a.setMissing(stored.Round.Round, true)
	}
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
		a.setMissing(round, false)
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
	defer a.lockRecord(round).Unlock()
	if err := a.addHeader(stored, header); err != nil {
		return nil, err
	}
	return stored, a.writeRecord(stored)
}

// repairTranscript restores damaged files, or else adopts a peer's whole transcript.
func (a *Archive) repairTranscript(round uint64) error {
	a.waitUntilIdle()
	stored, err := a.readPublishedRecord(round)
	if err != nil || a.isExpired(round) {
		return err
	}
	if !stored.hasFile(protocol.ManifestFile) || a.restoreFiles(stored) != nil {
		if err := a.tryPeers(round, func(s source) error { return a.adoptTranscript(s, stored) }); err != nil {
			return fmt.Errorf("fetch the transcript: %w", err)
		}
	}
	a.setMissing(round, false)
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
			err = a.fetchFile(stored.Round.Round, entry, func(path string) error {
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
