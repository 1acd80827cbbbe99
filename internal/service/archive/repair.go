package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// Repairer obtains what an Archive lacks. Package replication implements it.
type Repairer interface {
	// QueueRound has RepairLists called for round soon, and then its transcript repaired. It does not block.
	QueueRound(round uint64)
	// IsQueued reports whether a repair of round is waiting or running.
	IsQueued(round uint64) bool
	// IsUnobtainable reports whether no peer can be expected to supply the transcript of round.
	IsUnobtainable(round uint64) bool
	// IsSurveyed reports whether a quorum has listed its transcripts since round was published here.
	IsSurveyed(round uint64) bool
	// HasPermanentHolder reports whether a peer without a retention has the transcript of round.
	HasPermanentHolder(round uint64) bool
	// MayPeersHold reports false only if a quorum has answered, and none of it has the transcript of round.
	MayPeersHold(round uint64) bool
	// CheckFreeSpace returns nil if a download of a transcript of size bytes leaves room for new rounds.
	CheckFreeSpace(size int64) error
	// WaitUntilIdle delays background work while a round is in progress.
	WaitUntilIdle()
	// FetchHeader returns the header of round, with its certificate verified.
	FetchHeader(round uint64) (protocol.SignedHeader, error)
	// FetchFile calls install with the path of a synced, unchecked copy of a file, until one call
	// succeeds. entry.Hash is zero for a list of which only the Merkle root is known. The intact chunks
	// of remains, a damaged copy or nil, are not downloaded.
	FetchFile(round uint64, entry protocol.ManifestEntry, remains io.ReaderAt, install func(path string) error) error
}

// restorer replaces the missing and damaged files of published rounds, from the bucket or through the Repairer.
type restorer struct{ archive *Archive }

// isIntact reports whether stored lists the file name and the disk holds it undamaged.
// An error means that a local failure has prevented the check.
func (r *restorer) isIntact(stored *record, name string) (bool, error) {
	a := r.archive
	entry, isFound := stored.findFile(name)
	if !isFound {
		return false, nil
	}
	err := a.checkStoredFile(stored.Round.Round, entry)
	if !isDamage(err) {
		return err == nil, err
	}
	a.logFailure("an archived file is damaged", stored.Round.Round, err)
	a.inventory.setMissing(stored.Round.Round, true)
	if errors.Is(err, ErrLost) {
		// A lost worker had a part of every round, and this disk may be unable to take them all.
		return false, a.repairer.CheckFreeSpace(protocol.Manifest{Files: stored.Files}.SumFileSizes())
	}
	return false, nil
}

// RepairLists restores the header, input IDs and outputs of a published round. It prunes the
// transcript if that has expired, and otherwise reports that it is retained. With isTranscriptNext, a retained
// round without any file is left to get its lists as part of its transcript.
func (r *restorer) RepairLists(round uint64, isTranscriptNext bool) (isRetained bool, err error) {
	a := r.archive
	stored, err := a.records.readRecord(round)
	if isDamage(err) || err == nil && !stored.isCertified() {
		if !errors.Is(err, fs.ErrNotExist) { // A new disk lacks the record of every round that it has skipped.
			a.logFailure("an archived record is damaged", round, err)
		}
		stored, err = r.restoreRecord(round)
	}
	if err != nil {
		return false, err
	}
	if r.adoptFromBucket(stored) {
		return false, nil
	} else if isTranscriptNext && len(stored.Files) == 0 && !a.isExpired(round) {
		a.inventory.setMissing(round, true)
		return true, nil
	}
	for _, list := range getLists(stored.Round.Header) {
		if isIntact, err := r.isIntact(stored, list.name); err != nil {
			return false, err
		} else if isIntact {
			continue
		}
		entry, err := r.restoreList(stored.Round.Header, list)
		if err != nil {
			return false, err
		}
		if err := a.records.updateRecord(round, func(updated *record) error { updated.setFile(entry); return nil }); err != nil {
			return false, err
		}
		a.storageWriter.moveToStorage(round, entry)
	}
	if a.isExpired(round) {
		a.inventory.setMissing(round, false)
		return false, a.pruner.pruneTranscript(round)
	}
	return true, nil
}

// HasLists reports whether the record of round names its input IDs and outputs.
func (a *Archive) HasLists(round uint64) bool {
	stored, err := a.records.readRecord(round)
	return err == nil && stored.hasLists()
}

// adoptFromBucket reports whether the bucket has completed a round whose files are nowhere else.
func (r *restorer) adoptFromBucket(stored *record) (isComplete bool) {
	a := r.archive
	bucket, round := a.bucket.Load(), stored.Round.Round
	if bucket == nil || a.findBucket(stored) != nil || stored.Bucket == "" && stored.hasFile(protocol.ManifestFile) {
		return false
	} else if stored.Bucket == "" && stored.hasLists() && a.isExpired(round) {
		return false
	} else if r.adoptUploadedRound(bucket, stored.Round.SignedHeader) != nil {
		return false
	}
	adopted, err := a.records.readRecord(round)
	if isComplete = err == nil && a.isComplete(adopted); isComplete {
		a.inventory.setMissing(round, false)
	}
	return isComplete
}

// restoreRecord replaces the record of round with one that has a peer's header and no files.
func (r *restorer) restoreRecord(round uint64) (*record, error) {
	a := r.archive
	header, err := a.repairer.FetchHeader(round)
	if err != nil {
		return nil, err
	}
	stored := newRecord(header.Header)
	stored.Round.PublishedAt = time.Now().UTC()
	defer a.records.lockRecord(round).Unlock()
	if err := a.addHeader(stored, header); err != nil {
		return nil, err
	}
	return stored, a.records.writeRecord(stored)
}

// openRemains is openStoredFile, also for a file of which the Storage has lost some bytes.
func (r *restorer) openRemains(round uint64, name string) (StoredFile, error) {
	file, err := r.archive.openStoredFile(round, name)
	if errors.Is(err, ErrLost) {
		return r.archive.config.Storage.OpenRemains(round, name)
	}
	return file, err
}

// restoreFile replaces a file of round with the first copy that passes check.
func (r *restorer) restoreFile(round uint64, entry protocol.ManifestEntry, check func(path string) error) error {
	a := r.archive
	var remains io.ReaderAt
	if !entry.Hash.IsZero() {
		if file, err := r.openRemains(round, entry.Name); err == nil {
			defer file.Close()
			remains = file
		}
	}
	return a.repairer.FetchFile(round, entry, remains, func(path string) error {
		if err := check(path); err != nil {
			return err
		}
		if err := durable.MakeDirectory(a.directory.getRoundDirectory(round), directoryMode); err != nil {
			return err
		}
		if err := os.Rename(path, a.directory.getFilePath(round, entry.Name)); err != nil {
			return err
		}
		return durable.SyncDirectory(a.directory.getRoundDirectory(round))
	})
}

// checkList closes file, and returns its entry if it has the Merkle root of list.
func checkList(header protocol.Header, list list, file StoredFile) (protocol.ManifestEntry, error) {
	defer file.Close()
	entry := newListEntry(header, list)
	reader := io.NewSectionReader(file, 0, entry.Size)
	if root, err := roundrecord.ReadRoot(reader, list.recordSize, header.InputCount); err != nil {
		return entry, err
	} else if root != list.root {
		return entry, fmt.Errorf("root %s, expected %s", root, list.root)
	}
	size, chunkHashes, err := file.HashChunks()
	if err == nil && size != entry.Size {
		return entry, fmt.Errorf("%d bytes, expected %d", size, entry.Size)
	}
	entry.Hash = contenthash.CombineChunks(size, chunkHashes)
	return entry, err
}

// newListEntry returns an entry without a hash.
func newListEntry(header protocol.Header, list list) protocol.ManifestEntry {
	return protocol.ManifestEntry{Name: list.name, Size: int64(header.InputCount) * int64(list.recordSize)}
}

// restoreList returns the entry of a list that has its Merkle root in header. It replaces a stored file that has not.
func (r *restorer) restoreList(header protocol.Header, list list) (protocol.ManifestEntry, error) {
	a := r.archive
	entry := newListEntry(header, list)
	check := func(file StoredFile, err error) error {
		if err == nil {
			entry, err = checkList(header, list, file)
		}
		return err
	}
	if path := a.directory.getFilePath(header.Round, list.name); check(openLocalFile(path)) == nil {
		return entry, durable.SyncPaths(path, a.directory.getRoundDirectory(header.Round))
	} else if a.readBucket(header.Round) == nil && check(a.config.Storage.Open(header.Round, list.name)) == nil {
		return entry, os.RemoveAll(path)
	}
	err := r.restoreFile(header.Round, newListEntry(header, list), func(path string) error {
		return check(openLocalFile(path))
	})
	return entry, err
}

// RepairTranscript restores the damaged files of a published round. If that fails, it calls
// adopt, which must pass another operator's transcript to InstallTranscript or InstallStoredTranscript.
func (r *restorer) RepairTranscript(ctx context.Context, round uint64, adopt func(protocol.Header) error) error {
	a := r.archive
	stored, err := a.readPublishedRecord(round)
	if err != nil || a.isExpired(round) {
		return err
	}
	if err = r.restoreFiles(ctx, stored); isDamage(err) {
		if a.pruner.isLeftToPruning(round) {
			return errPastRetention
		}
		err = adopt(stored.Round.Header)
	}
	if err != nil {
		return err
	}
	a.inventory.setMissing(round, false)
	a.uploader.queueUpload(round)
	if a.isExpired(round) {
		a.repairer.QueueRound(round) // The round expired during the download.
	}
	return nil
}

// restoreFiles replaces each damaged file with the same bytes, so that the
// manifest stays valid. It fails if no peer's transcript shares such a file.
func (r *restorer) restoreFiles(ctx context.Context, stored *record) error {
	a := r.archive
	if !stored.hasFile(protocol.ManifestFile) {
		return r.relistTranscript(stored.Round.Round)
	}
	for _, entry := range stored.Files {
		if ctx.Err() != nil {
			return ctx.Err()
		} else if isList(entry.Name) {
			continue
		}
		isIntact, err := r.isIntact(stored, entry.Name)
		switch {
		case isIntact || err != nil:
		case entry.Name == protocol.HeaderFile || entry.Name == protocol.ManifestFile:
			err = a.records.updateRecord(stored.Round.Round, a.manifests.addManifest)
		default:
			err = r.restoreFile(stored.Round.Round, entry, func(path string) error { return CheckFile(path, entry) })
			if err == nil {
				a.storageWriter.moveToStorage(stored.Round.Round, entry)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// relistTranscript adds to the record of round the files that its stored manifest names, if all are intact.
func (r *restorer) relistTranscript(round uint64) error {
	a := r.archive
	text, err := os.ReadFile(a.directory.getFilePath(round, protocol.ManifestFile))
	if err != nil {
		return err
	}
	manifest, err := protocol.ParseManifest(a.config.Network, text)
	if err != nil {
		return err
	} else if manifest.Round != round {
		return fmt.Errorf("%s is of round %d, expected %d", protocol.ManifestFile, manifest.Round, round)
	}
	for _, entry := range manifest.Files {
		if err := a.checkStoredFile(round, entry); err != nil && entry.Name != protocol.HeaderFile {
			return err // addManifest writes the header again.
		}
	}
	if text, err = os.ReadFile(a.directory.getFilePath(round, protocol.RecordsFile)); err != nil {
		return err
	}
	records, err := roundrecord.ParseTranscriptRecords(text)
	if err != nil {
		return err
	}
	// Only this operator's own signature shows that it has checked the proofs.
	transcript := VerifiedTranscript{Version: manifest.Version, Files: manifest.Files, Shufflers: records.ListShufflers()}
	if !a.manifests.isOwnManifest(manifest) {
		report, err := verify.Transcript(a.ctx, a.config.Network, os.DirFS(a.directory.getRoundDirectory(round)))
		if err != nil {
			return err
		}
		transcript = NewVerifiedTranscript(report)
	}
	return a.records.updateRecord(round, func(stored *record) error { return a.manifests.setTranscript(stored, transcript) })
}
