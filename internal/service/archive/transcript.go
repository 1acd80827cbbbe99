package archive

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/protocol"
)

// maxConcurrentRecords is the number of headers that are synced at once during catch-up.
const maxConcurrentRecords = 32

// preparedFiles are the synced input files of the round that is being mixed.
type preparedFiles struct {
	round uint64
	files []protocol.ManifestEntry
}

// prepareTranscript writes the input files. It leaves a transcript from before
// a restart as it is, because a header signature may rest on it.
func (a *Archive) prepareTranscript(draft publish.Draft) error {
	if a.prepared.round == draft.Round || a.findTranscript(draft.Round) != nil {
		return nil
	}
	directory := a.getRoundDirectory(draft.Round)
	if err := durable.MakeDirectory(directory, directoryMode); err != nil {
		return err
	}
	files, err := a.config.WriteInputFiles(draft.Round, draft.Decision.Value.Digest(), directory)
	if err == nil {
		a.prepared = preparedFiles{draft.Round, files}
	}
	return err
}

// findTranscript returns the record of round if it lists a transcript, and otherwise nil.
func (a *Archive) findTranscript(round uint64) *record {
	if stored, err := a.readRecord(round); err == nil && stored.hasFile(protocol.RecordsFile) {
		return stored
	}
	return nil
}

func checkSameHeader(stored *record, header protocol.Header) error {
	if stored.Round.Header != header {
		return fmt.Errorf("the archive holds header %s for round %d, expected %s", stored.Round.HeaderHash, header.Round, header.Hash())
	}
	return nil
}

func (a *Archive) writeTranscript(job publish.WriteTranscript) error {
	if stored := a.findTranscript(job.Round); stored != nil {
		return checkSameHeader(stored, job.Header)
	}
	if err := a.prepareTranscript(job.Draft); err != nil {
		return err
	}
	staged := newRecord(job.Header)
	staged.Files = slices.Clone(a.prepared.files)
	if err := a.removeUnlistedFiles(staged); err != nil {
		return err
	}
	directory := a.getRoundDirectory(job.Round)
	var mixed mixer.Transcript
	var err error
	if job.Count == 0 {
		err = a.addFile(staged, protocol.OutputsFile, nil)
	} else {
		mixed, err = a.config.LinkCascadeFiles(job.Round, directory)
	}
	if err != nil {
		return err
	}
	staged.Files = append(staged.Files, mixed.Files...)
	for _, shuffle := range mixed.Shuffles {
		staged.Round.Shufflers = append(staged.Round.Shufflers, shuffle.Stage.Operator)
	}
	configuration, err := protocol.RestoreConfiguration(a.config.Network, job.Amendments)
	if err != nil {
		return err
	}
	var previous *protocol.SignedHeader
	if job.Round > 1 {
		previous = &job.Previous
	}
	// addFile syncs the directory, and with it the entries of all files above.
	records := configuration.NewTranscriptRecords(previous, job.Decision, mixed.Shuffles, mixed.Shares)
	if err := a.addFile(staged, protocol.RecordsFile, records.Encode()); err != nil {
		return err
	}
	staged.TranscriptVersion = records.Version
	return a.writeRecord(staged)
}

// addFile syncs a file and its directory, and lists the file in stored.
func (a *Archive) addFile(stored *record, name string, content []byte) error {
	stored.setFile(protocol.NewManifestEntry(name, content))
	return durable.WriteFile(a.getFilePath(stored.Round.Round, name), content, fileMode)
}

// removeUnlistedFiles deletes the files of the round that stored does not list.
func (a *Archive) removeUnlistedFiles(stored *record) error {
	entries, err := os.ReadDir(a.getRoundDirectory(stored.Round.Round))
	for _, entry := range entries {
		if entry.Name() != recordName && !stored.hasFile(entry.Name()) {
			err = errors.Join(err, os.Remove(a.getFilePath(stored.Round.Round, entry.Name())))
		}
	}
	return err
}

// addManifest completes a transcript with the certified header and this operator's manifest.
func (a *Archive) addManifest(stored *record) error {
	stored.removeFile(protocol.ManifestFile)
	if err := a.addFile(stored, protocol.HeaderFile, stored.Round.SignedHeader.Encode()); err != nil {
		return err
	}
	manifest := protocol.NewManifest(a.config.Network.ID, stored.Round.Round, stored.Files)
	manifest.Version = max(stored.TranscriptVersion, 1)
	manifest.Signature = a.config.Signer.Sign(manifest.Statement())
	return a.addFile(stored, protocol.ManifestFile, manifest.Encode())
}

// publishRounds stores headers and starts to serve them. Only the last round's
// lists are needed to take part in the next round, so the lists of earlier
// rounds, and all missing transcripts, are left to the background.
func (a *Archive) publishRounds(headers []protocol.SignedHeader) error {
	records := make([]*record, len(headers))
	for i, header := range headers {
		var err error
		if records[i], err = a.readRecord(header.Round); err != nil {
			records[i] = newRecord(header.Header)
		} else if err := checkSameHeader(records[i], header.Header); err != nil {
			return err
		}
	}
	if err := a.addMissingLists(records[len(records)-1]); err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(maxConcurrentRecords)
	for i, stored := range records {
		a.setPublicationTime(stored)
		writers.Go(func() error { return a.storeHeader(stored, headers[i]) })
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
	for _, list := range getLists(stored.Round.Header) {
		if !stored.hasFile(list.name) {
			entry, err := a.fetchList(stored.Round.Header, list)
			if err != nil {
				return err
			}
			stored.setFile(entry)
		}
	}
	return nil
}

// setPublicationTime keeps a time from before a restart unless it is out of round order.
func (a *Archive) setPublicationTime(stored *record) {
	publishedAt := stored.Round.PublishedAt
	if publishedAt.IsZero() {
		publishedAt = time.Now().UTC()
	}
	if publishedAt.After(a.lastPublishedAt) {
		a.lastPublishedAt = publishedAt
	}
	stored.Round.PublishedAt = a.lastPublishedAt
}

// storeHeader writes stored with its certified header, and completes this
// operator's own transcript if there is one. It can be repeated after a crash.
func (a *Archive) storeHeader(stored *record, header protocol.SignedHeader) error {
	if err := durable.MakeDirectory(a.getRoundDirectory(header.Round), directoryMode); err != nil {
		return err
	}
	if !stored.isCertified() {
		stored.Round.SignedHeader = header
		if stored.hasFile(protocol.RecordsFile) {
			if err := a.addManifest(stored); err != nil {
				return err
			}
		}
		stored.Round.Timeline, stored.Round.Usage = a.config.DescribeRound(header.Round)
	}
	return a.writeRecord(stored)
}

// serveRound makes the round of stored the latest one.
func (a *Archive) serveRound(stored *record) {
	round := stored.Round.Round
	a.mutex.Lock()
	a.latestRound = round
	close(a.advanced)
	a.advanced = make(chan struct{})
	a.mutex.Unlock()

	a.inspectRound(stored)
	if count := a.countRetainedRounds(); round > count {
		a.listQueue.addRound(round - count)
	}
	a.config.ReportRound(&stored.Round)
}
