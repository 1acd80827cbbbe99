package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

const (
	maxConcurrentUploads = 16
	// The delay between two attempts of a failed request doubles within these limits.
	minBucketRetryDelay, maxBucketRetryDelay = 200 * time.Millisecond, time.Minute
	// uploadMarkerPrefix and a round number name an object beside the directories of the rounds. It exists while
	// that round is written, so one listing finds every incomplete round.
	uploadMarkerPrefix = ".uploading-"
	// bucketHost is in the URLs that bucketTransport answers itself. Nothing resolves it.
	bucketHost = "bucket.invalid"
)

// bucketStorage is a mirrorStorage in an object store. It waits out every failure of the store, so that
// an outage is never taken for a missing or damaged file. It adds a round by writing its manifest last.
type bucketStorage struct {
	store       objectstore.Store
	reportRetry func(error)
	release     func()
}

func (b *bucketStorage) openPart(string) error { return nil } // One lease covers all parts.

func (b *bucketStorage) close() { b.release() }

func (b *bucketStorage) formatLocation(key string) string {
	return strings.TrimSuffix(b.store.String()+"/"+key, "/.")
}

// retryRequest repeats request until it succeeds, or shows a file to be absent or damaged.
func (b *bucketStorage) retryRequest(ctx context.Context, request func() error) error {
	return retry.RunUntilSuccess(ctx, minBucketRetryDelay, maxBucketRetryDelay, func() error {
		err := request()
		if err == nil || ctx.Err() != nil || errors.Is(err, fs.ErrNotExist) || err == client.ErrDamagedFile {
			return retry.MarkPermanent(err)
		}
		b.reportRetry(err)
		return err
	})
}

func (b *bucketStorage) readFile(ctx context.Context, key string, maxSize int64) (content []byte, err error) {
	err = b.retryRequest(ctx, func() (err error) {
		content, err = objectstore.ReadAll(ctx, b.store, key, maxSize+1)
		return err
	})
	return content, err
}

func (b *bucketStorage) writeFile(ctx context.Context, key string, content []byte) error {
	return b.putObject(ctx, key, bytes.NewReader(content), int64(len(content)))
}

// putObject sets the headers of deploy/nginx-mirror.conf.
func (b *bucketStorage) putObject(ctx context.Context, key string, content io.ReaderAt, size int64) error {
	headers := objectstore.Headers{ContentType: "application/octet-stream", CacheControl: "no-cache"}
	if path.Ext(key) == ".json" {
		headers.ContentType = "application/json"
	}
	return b.retryRequest(ctx, func() error {
		return b.store.Put(ctx, key, io.NewSectionReader(content, 0, size), headers)
	})
}

func (b *bucketStorage) deleteObject(ctx context.Context, key string) error {
	return b.retryRequest(ctx, func() error { return b.store.Delete(ctx, key) })
}

func (b *bucketStorage) listNames(ctx context.Context, key string) (names []string, err error) {
	err = b.retryRequest(ctx, func() error {
		names = nil
		for entry, err := range b.store.List(ctx, key) {
			if err != nil {
				return err
			}
			names = append(names, entry.Name)
		}
		return nil
	})
	return names, err
}

func (b *bucketStorage) checkFile(
	ctx context.Context, key string, entry protocol.ManifestEntry, shouldHash bool,
) error {
	return b.retryRequest(ctx, func() error {
		size, err := b.store.GetSize(ctx, key)
		hash := entry.Hash
		if err == nil && size == entry.Size && shouldHash {
			hash, err = b.hashObject(ctx, key, size)
		}
		if err == nil && (size != entry.Size || hash != entry.Hash) {
			return client.ErrDamagedFile
		}
		return err
	})
}

func (b *bucketStorage) hashObject(ctx context.Context, key string, size int64) (protocol.Hash, error) {
	object, err := b.store.Open(ctx, key, 0, size)
	if err != nil {
		return protocol.Hash{}, err
	}
	defer object.Close()
	var chunkHashes []byte
	buffer := make([]byte, min(size, contenthash.ChunkSize))
	for index := range contenthash.CountChunks(size) {
		_, length := contenthash.LocateChunk(size, index)
		if _, err := io.ReadFull(object, buffer[:length]); err != nil {
			return protocol.Hash{}, fmt.Errorf("get %s: %w", b.formatLocation(key), err)
		}
		chunkHashes = append(chunkHashes, contenthash.HashChunks(buffer[:length])...)
	}
	return contenthash.CombineChunks(size, chunkHashes), nil
}

// listRounds takes one request for 1,000 rounds, where a check of the files takes about 25 for each.
func (b *bucketStorage) listRounds(ctx context.Context, key string) (map[uint64]bool, error) {
	names, err := b.listNames(ctx, key)
	isComplete := map[uint64]bool{}
	for _, name := range names {
		number, isMarker := strings.CutPrefix(name, uploadMarkerPrefix)
		if round, err := strconv.ParseUint(number, 10, 64); err == nil {
			_, isListed := isComplete[round]
			isComplete[round] = !isMarker && !isListed
		}
	}
	return isComplete, err
}

func (b *bucketStorage) saveRound(ctx context.Context, round roundCopy) (*verify.Report, error) {
	verified, err := round.source.Transcripts().VerifyRound(ctx, round.header, round.options)
	if err != nil {
		return nil, err
	}
	defer verified.Close()
	key := formatRoundKey(round.partKey, round.header.Round)
	marker := path.Join(path.Dir(key), uploadMarkerPrefix+path.Base(key))
	for _, runStep := range []func() error{
		func() error { return b.writeFile(ctx, marker, nil) },
		func() error { return b.deleteOutdatedFiles(ctx, key, verified.Manifest) },
		func() error { return b.uploadFiles(ctx, key, verified, verified.Manifest) },
		func() error {
			return b.writeFile(ctx, path.Join(key, protocol.ManifestFile), verified.Manifest.Encode())
		},
		func() error { return b.deleteObject(ctx, marker) },
	} {
		if err := runStep(); err != nil {
			return nil, err
		}
	}
	return verified.Report, nil
}

// deleteOutdatedFiles deletes what manifest does not list, which includes the earlier manifest.
func (b *bucketStorage) deleteOutdatedFiles(ctx context.Context, key string, manifest protocol.Manifest) error {
	names, err := b.listNames(ctx, key)
	for i := 0; i < len(names) && err == nil; i++ {
		if _, isListed := manifest.FindFile(names[i]); !isListed {
			err = b.deleteObject(ctx, path.Join(key, names[i]))
		}
	}
	return err
}

// uploadFiles writes the header last, because a reader takes a round without header and manifest for absent.
func (b *bucketStorage) uploadFiles(ctx context.Context, key string, files fs.FS, manifest protocol.Manifest) error {
	uploadFile := func(ctx context.Context, entry protocol.ManifestEntry) error {
		file, err := files.Open(entry.Name)
		if err != nil {
			return err
		}
		defer file.Close()
		return b.putObject(ctx, path.Join(key, entry.Name), file.(io.ReaderAt), entry.Size)
	}
	uploads, uploadContext := errgroup.WithContext(ctx)
	uploads.SetLimit(maxConcurrentUploads)
	for _, entry := range manifest.Files {
		if entry.Name != protocol.HeaderFile {
			uploads.Go(func() error { return uploadFile(uploadContext, entry) })
		}
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	header, _ := manifest.FindFile(protocol.HeaderFile)
	return uploadFile(ctx, header)
}

func (b *bucketStorage) addAsMirror(options *client.Options) {
	options.Mirror = "http://" + bucketHost
	options.Transport = bucketTransport{b.store, cmp.Or[http.RoundTripper](options.Transport, fetch.NewTransport())}
}

// bucketTransport answers the requests for bucketHost with whole objects, so that a private bucket is readable too.
type bucketTransport struct {
	store objectstore.Store
	other http.RoundTripper
}

func (t bucketTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host != bucketHost {
		return t.other.RoundTrip(request)
	}
	key := strings.TrimPrefix(path.Clean(request.URL.Path), "/")
	object, err := t.store.Open(request.Context(), key, 0, objectstore.ToEnd)
	if errors.Is(err, fs.ErrNotExist) {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	} else if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: object, ContentLength: -1}, nil
}
