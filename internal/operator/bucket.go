package operator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/service/archive"
)

const archivePath = "/v2/archive"

// ArchiveStatus is the progress of the uploads to the archive's bucket.
type ArchiveStatus struct {
	Location     string `json:"location"` // Empty without a bucket.
	PendingCount uint64 `json:"pending_rounds"`
	Failure      string `json:"failure,omitempty"` // Of the last upload.
}

// loadBucket opens the bucket that directory names, if any, for this and all later nodes.
func (o *Operator) loadBucket(directory *operatordir.Directory) error {
	location, err := directory.GetArchiveLocation()
	if err != nil || location == "" {
		return err
	}
	variables, err := directory.ReadArchiveVariables()
	if err != nil {
		return err
	}
	bucket, err := archive.OpenBucket(archive.BucketSettings{
		Location: location, Variables: variables, Prefix: archive.FormatBucketPrefix(o.network.ID, o.membership.PermanentIndex),
	})
	if err != nil {
		return fmt.Errorf("archive: %w", err)
	} else if current := o.bucket.Load(); current != nil && current.String() != bucket.String() {
		return fmt.Errorf("the archive is in %s; a change to %s needs a restart", current, bucket)
	}
	o.bucket.Store(bucket)
	return nil
}

// handleArchive answers with the ArchiveStatus. A POST first reads the archive's settings again. It has
// no parameters, since the admin listener has no authentication.
func (o *Operator) handleArchive(response http.ResponseWriter, request *http.Request) {
	rounds := o.node.Load().getTranscriptArchive()
	if request.Method == http.MethodPost {
		directory, err := operatordir.OpenConfig(o.options.Directory.Path)
		if err == nil {
			err = o.loadBucket(directory)
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusConflict)
			return
		} else if bucket := o.bucket.Load(); bucket != nil {
			rounds.SetBucket(bucket)
		}
	}
	var status ArchiveStatus
	if bucket, uploads := rounds.GetUploadStatus(); bucket != nil {
		// The rounds that the first scan has not reached may be local too.
		status.Location, status.PendingCount = bucket.String(), max(uploads.RoundCount, rounds.GetContents().UnscannedRound)
		if uploads.Err != nil {
			status.Failure = uploads.Err.Error()
		}
	}
	json.NewEncoder(response).Encode(status)
}

// ReloadArchive makes the operator that runs in directory use the archive that its files now name.
func ReloadArchive(ctx context.Context, directory *operatordir.Directory) (status ArchiveStatus, err error) {
	err = callAdminListener(ctx, directory, http.MethodPost, archivePath, nil, &status)
	return status, err
}

// FetchArchiveStatus asks the operator that runs in directory.
func FetchArchiveStatus(ctx context.Context, directory *operatordir.Directory) (status ArchiveStatus, err error) {
	err = callAdminListener(ctx, directory, http.MethodGet, archivePath, nil, &status)
	return status, err
}

// collectBacklogs is a prometheus.CollectorFunc.
func (o *Operator) collectBacklogs(samples chan<- prometheus.Metric) {
	n := o.node.Load()
	if n == nil { // Registration collects once.
		return
	}
	w, rounds := sampleWriter{samples, nil}, n.getTranscriptArchive()
	_, uploads := rounds.GetUploadStatus()
	w.writeGauge("petrel_archive_pending_uploads", float64(uploads.RoundCount),
		"Rounds that wait to be moved to the archive's bucket.")
	w.writeGauge("petrel_archive_pending_copies", float64(rounds.GetCopyStatus().RoundCount),
		"Rounds whose parts wait for a second copy on another worker.")
}
