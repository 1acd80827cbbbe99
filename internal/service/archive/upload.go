package archive

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// LocalRoundCount is the number of latest rounds that stay on local disks. A round reads only the one
	// before it, so no round waits for the bucket. Most lookups and downloads are of these rounds too.
	LocalRoundCount = 3
	// maxConcurrentUploads hides the latency of the requests for small files.
	maxConcurrentUploads = 16
	// bucketTimeout is how long uploads must fail before the rounds in the bucket stop counting as copies.
	bucketTimeout = 10 * time.Minute
)

var errRecordChanged = errors.New("the round was repaired or pruned during its upload")

// uploader moves old rounds to the bucket.
type uploader struct {
	archive *Archive
	uploads *backlog
}

// SetBucket makes the archive move all but its latest rounds to bucket, in the background.
func (a *Archive) SetBucket(bucket *Bucket) {
	if previous := a.bucket.Swap(bucket); previous == nil {
		a.uploader.uploads.addRounds(a.uploader.listOldRounds())
	}
}

// GetUploadStatus returns the rounds that should be in the bucket and are not. The bucket is nil if there is none.
func (a *Archive) GetUploadStatus() (*Bucket, BacklogStatus) {
	return a.bucket.Load(), a.uploader.uploads.getStatus()
}

// updateOfflineRounds marks the uploaded rounds while the bucket fails. Its credentials may have been revoked,
// or the bucket deleted, and peers prune their own copies on the strength of this one.
func (u *uploader) updateOfflineRounds() {
	var offlineRounds RoundSet
	if u.uploads.hasFailedFor(bucketTimeout) {
		offlineRounds = u.listOldRounds().Subtract(u.uploads.listRounds())
	}
	u.archive.inventory.setOfflineRounds(offlineRounds)
}

// listOldRounds returns the rounds that belong in the bucket.
func (u *uploader) listOldRounds() RoundSet {
	return extent.NewSet(1, max(1, int64(u.archive.GetLatestRound())+1-LocalRoundCount))
}

// findBucket returns the bucket that has those files of stored that the round's directory lacks, or nil.
// The files in a bucket that is no longer configured count as lost.
func (a *Archive) findBucket(stored *record) *Bucket {
	if bucket := a.bucket.Load(); bucket != nil && bucket.String() == stored.Bucket {
		return bucket
	}
	return nil
}

// queueUpload does nothing without a bucket, or for one of the latest rounds.
func (u *uploader) queueUpload(round uint64) {
	if u.archive.bucket.Load() != nil && round > 0 && round+LocalRoundCount <= u.archive.GetLatestRound() {
		u.uploads.addRound(round)
	}
}

// uploadRound moves the local files of round to the bucket, and deletes the objects that it no longer
// lists. It skips a round that is incomplete, which its repair or the scan queues again.
func (u *uploader) uploadRound(round uint64) error {
	u.archive.repairer.WaitUntilIdle()
	stored, err := u.archive.readPublishedRecord(round)
	if err != nil || !u.archive.isComplete(stored) {
		return ignoreMissingData(err)
	}
	files, err := u.listLocalFiles(stored)
	if err != nil || len(files) == 0 && !stored.HasUnusedObjects {
		return err
	}
	bucket, ctx := u.archive.bucket.Load(), objectstore.WithPacer(u.archive.ctx, u.archive.config.PaceUpload)
	sizes, err := bucket.listObjects(ctx, round)
	if err != nil {
		return err
	}
	var uploads errgroup.Group
	uploads.SetLimit(maxConcurrentUploads)
	for _, entry := range files {
		u.archive.repairer.WaitUntilIdle()
		mayExist := checkSizes(sizes, []protocol.ManifestEntry{entry}) == nil
		uploads.Go(func() error { return u.uploadFile(ctx, bucket, round, entry, mayExist) })
	}
	if err := uploads.Wait(); err != nil {
		return ignoreMissingData(err)
	}
	if stored.HasUnusedObjects {
		if err := bucket.removeUnlistedObjects(ctx, stored, sizes); err != nil {
			return err
		}
	}
	if err := u.commitUpload(bucket, stored, files); err != nil {
		return err
	}
	u.archive.storageWriter.removeUnusedStorage(round)
	return nil
}

func ignoreMissingData(err error) error {
	if errors.Is(err, ErrUnavailable) {
		return nil
	}
	return err
}

// listLocalFiles returns the files of stored that are on this operator's machines, and its input index.
func (u *uploader) listLocalFiles(stored *record) ([]protocol.ManifestEntry, error) {
	round, files := stored.Round.Round, slices.Clone(stored.Files)
	if u.archive.findBucket(stored) != nil {
		names, _, err := u.archive.directory.listExternalFiles(round, files)
		if err != nil {
			return nil, err
		}
		files = slices.DeleteFunc(files, func(e protocol.ManifestEntry) bool { return slices.Contains(names, e.Name) })
	}
	if nodes, err := os.ReadFile(u.archive.directory.getFilePath(round, InputIndexName)); err == nil {
		files = append(files, roundrecord.NewManifestEntry(InputIndexName, nodes))
	}
	return files, nil
}

// uploadFile has a worker upload a file that is in the Storage, which spares the coordinator's link.
func (u *uploader) uploadFile(
	ctx context.Context, bucket *Bucket, round uint64, entry protocol.ManifestEntry, mayExist bool,
) error {
	file, err := u.archive.openCheckedFile(round, entry)
	if err != nil {
		return err
	}
	defer file.Close()
	// A directory may be mounted on the coordinator alone.
	if _, isLocal := file.Source.Stored.(localFile); !isLocal && objectstore.IsBucket(bucket.settings.Location) {
		if u.archive.config.Storage.Upload(ctx, UploadRequest{bucket.settings, round, entry.Name, mayExist}) == nil {
			return nil
		}
	}
	return bucket.Upload(ctx, round, file, mayExist)
}

func (b *Bucket) removeUnlistedObjects(ctx context.Context, stored *record, sizes map[string]int64) error {
	isUsed := map[string]bool{InputIndexName: true, getChunkHashesName(InputIndexName): true}
	for _, entry := range stored.Files {
		isUsed[entry.Name], isUsed[getChunkHashesName(entry.Name)] = true, true
	}
	var deletions errgroup.Group
	deletions.SetLimit(maxConcurrentUploads)
	for name := range sizes {
		if !isUsed[name] {
			deletions.Go(func() error { return b.store.Delete(ctx, b.getKey(stored.Round.Round, name)) })
		}
	}
	return deletions.Wait()
}

// commitUpload records that bucket has the files of uploaded, and only then deletes the local ones of files.
func (u *uploader) commitUpload(bucket *Bucket, uploaded *record, files []protocol.ManifestEntry) error {
	round := uploaded.Round.Round
	defer u.archive.records.lockRecord(round).Unlock()
	stored, err := u.archive.records.readRecord(round)
	if err != nil {
		return err
	} else if !slices.Equal(stored.Files, uploaded.Files) {
		return errRecordChanged
	}
	stored.Bucket, stored.HasUnusedObjects = bucket.String(), false
	if err := u.archive.records.writeRecord(stored); err != nil {
		return err
	}
	for _, entry := range files {
		if err := os.Remove(u.archive.directory.getFilePath(round, entry.Name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
