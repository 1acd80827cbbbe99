package archive

import (
	"fmt"
	"slices"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// checkUploadedRound returns nil if bucket lists each file of stored that is not local. It reads no object.
func (a *Archive) checkUploadedRound(bucket *Bucket, stored *record) error {
	round := stored.Round.Round
	names, _, err := a.directory.listExternalFiles(round, stored.Files)
	if err != nil {
		return err
	}
	sizes, err := bucket.listObjects(a.ctx, round)
	if err != nil {
		return err
	}
	isLocal := func(entry protocol.ManifestEntry) bool { return !slices.Contains(names, entry.Name) }
	return checkSizes(sizes, slices.DeleteFunc(slices.Clone(stored.Files), isLocal))
}

// adoptUploadedRound completes a record that has been lost, or that names no bucket or another one, with
// what this operator has uploaded earlier. It reads only small files, or the lists of a pruned round.
func (r *restorer) adoptUploadedRound(bucket *Bucket, header protocol.SignedHeader) error {
	sizes, err := bucket.listObjects(r.archive.ctx, header.Round)
	if err != nil {
		return err
	}
	adopted := newRecord(header.Header)
	if _, hasManifest := sizes[protocol.ManifestFile]; hasManifest {
		err = r.readUploadedTranscript(bucket, adopted)
	} else {
		err = r.readUploadedLists(bucket, adopted)
	}
	if err == nil {
		err = checkSizes(sizes, adopted.Files)
	}
	if err != nil {
		return err
	}
	return r.archive.records.updateRecord(header.Round, func(stored *record) error {
		stored.Files, stored.TranscriptVersion, stored.Bucket = adopted.Files, adopted.TranscriptVersion, bucket.String()
		if adopted.isCertified() {
			stored.Round.SignedHeader, stored.Round.Shufflers = adopted.Round.SignedHeader, adopted.Round.Shufflers
		}
		return nil
	})
}

func (r *restorer) readUploadedLists(bucket *Bucket, adopted *record) error {
	for _, list := range getLists(adopted.Round.Header) {
		entry, err := checkList(adopted.Round.Header, list, bucket.openObject(r.archive.ctx, adopted.Round.Round, list.name))
		if err != nil {
			return err
		}
		adopted.setFile(entry)
	}
	return nil
}

// readUploadedTranscript trusts only this operator's own signature, which shows that it has checked the proofs.
func (r *restorer) readUploadedTranscript(bucket *Bucket, adopted *record) error {
	a := r.archive
	round := adopted.Round.Round
	text, err := bucket.readObject(a.ctx, round, protocol.ManifestFile, protocol.MaxManifestSize)
	if err != nil {
		return err
	}
	manifest, err := protocol.ParseManifest(a.config.Network, text)
	if err != nil {
		return err
	} else if manifest.Round != round || !a.manifests.isOwnManifest(manifest) {
		return fmt.Errorf("%s is not this operator's manifest of round %d", protocol.ManifestFile, round)
	}
	adopted.Files, adopted.TranscriptVersion = manifest.Files, manifest.Version
	adopted.setFile(roundrecord.NewManifestEntry(protocol.ManifestFile, text))
	readFile := func(name string) ([]byte, error) {
		entry, _ := adopted.findFile(name)
		content, err := bucket.readObject(a.ctx, round, name, entry.Size)
		if err == nil && roundrecord.NewManifestEntry(name, content) != entry {
			err = fmt.Errorf("%s: %w", name, errDamaged)
		}
		return content, err
	}
	if text, err = readFile(protocol.HeaderFile); err != nil {
		return err
	}
	header, err := protocol.ParseSignedHeader(text)
	if err != nil {
		return err
	} else if err := checkSameHeader(adopted, header.Header); err != nil {
		return err
	}
	if text, err = readFile(protocol.RecordsFile); err != nil {
		return err
	}
	records, err := roundrecord.ParseTranscriptRecords(text)
	adopted.Round.SignedHeader = header
	adopted.Round.Shufflers = append(adopted.Round.Shufflers, records.ListShufflers()...)
	return err
}
