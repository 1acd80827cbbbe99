package archive

import (
	"time"

	"petrel.example/petrel/protocol"
)

const (
	RecordName         = recordName
	WatermarkName      = watermarkName
	ScrubInterval      = scrubInterval
	MaxEvidencePerKind = maxEvidencePerKind
)

var ErrDamaged = errDamaged

// BlockHashingOfOldFiles acts as a download of an old file whose hashing lasts until unblock is called.
func BlockHashingOfOldFiles(a *Archive) (unblock func()) {
	a.chunkHashes.hashingMutex.Lock()
	return a.chunkHashes.hashingMutex.Unlock
}

// OpenEntry opens and closes a file of round that its record does not list.
func OpenEntry(a *Archive, round uint64, entry protocol.ManifestEntry) error {
	stored := newRecord(protocol.Header{Round: round})
	stored.setFile(entry)
	file, err := a.openListedFile(stored, entry.Name)
	if err != nil {
		return err
	}
	return file.Close()
}

// SetLastPublicationTime acts as a publication by a clock that showed publishedAt.
func SetLastPublicationTime(a *Archive, publishedAt time.Time) {
	a.publisher.lastPublishedAt = publishedAt
}

// ScrubRound is the scrub of round that reads its objects.
func (a *Archive) ScrubRound(round uint64) { a.scanner.scrubRound(round, true) }
