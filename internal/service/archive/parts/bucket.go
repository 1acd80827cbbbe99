package parts

import (
	"context"
	"errors"
	"reflect"
	"sync"

	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
)

const uploadMethod pool.Method[archive.UploadRequest, pool.Empty] = "parts.upload"

// Upload implements archive.Storage. The workers take the files in turn.
func (s *Storage) Upload(ctx context.Context, request archive.UploadRequest) error {
	h := s.current.Load()
	if !h.hasWorkers() {
		return errors.New("the pool has no worker")
	}
	_, err := uploadMethod.Call(ctx, h.members[s.uploadCount.Add(1)%uint64(h.countWorkers())], request)
	return err
}

// uploader moves files from the parts of a pool to its bucket, on a worker.
type uploader struct {
	reader *Reader
	pacer  objectstore.Pacer

	mutex    sync.Mutex
	settings archive.BucketSettings
	bucket   *archive.Bucket // It keeps its connections between requests.
}

// RegisterUploader makes the worker that has the view layout answer Storage.Upload.
func RegisterUploader(layout *pool.Layout, pacer objectstore.Pacer) {
	uploadMethod.Handle(layout.Mux, (&uploader{reader: NewReader(layout), pacer: pacer}).uploadFile)
}

func (u *uploader) uploadFile(ctx context.Context, request archive.UploadRequest) (pool.Empty, error) {
	bucket, err := u.openBucket(request.Bucket)
	if err != nil {
		return pool.Empty{}, err
	}
	file, err := u.reader.Open(FileKey{request.Round, request.Name, request.Name == protocol.OutputsFile})
	if err != nil {
		return pool.Empty{}, err
	}
	defer file.Close()
	return pool.Empty{}, bucket.Upload(objectstore.WithPacer(ctx, u.pacer), request.Round, file, request.MayExist)
}

func (u *uploader) openBucket(settings archive.BucketSettings) (_ *archive.Bucket, err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.bucket == nil || !reflect.DeepEqual(settings, u.settings) {
		u.settings = settings
		u.bucket, err = archive.OpenBucket(settings)
	}
	return u.bucket, err
}
