package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	bucketScheme = "s3://"
	// maxAttemptCount covers a closed connection or a SlowDown reply. Callers repeat what an outage fails.
	maxAttemptCount = 3
)

// bucket is a Store behind the S3 API.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

// openBucket takes the endpoint and the credentials from getenv alone. It has no default for either, so
// it never contacts an instance metadata service or a host that the user has not named.
func openBucket(location string, getenv func(string) string) (Store, error) {
	name, prefix, _ := strings.Cut(location[len(bucketScheme):], "/")
	prefix = cmp.Or(strings.Trim(prefix, "/"), ".")
	if s3utils.CheckValidBucketNameStrict(name) != nil || !fs.ValidPath(prefix) {
		// The location is omitted, because it may be a URL with a password.
		return nil, errors.New("expected s3://BUCKET or s3://BUCKET/PREFIX, where BUCKET has 3 to 63 " +
			"lower-case letters, digits, dots and hyphens, and PREFIX has no empty, . or .. element")
	}
	getValue := func(name string) string { return strings.TrimSpace(getenv(name)) }
	endpoint, err := url.Parse(cmp.Or(getValue("AWS_ENDPOINT_URL_S3"), getValue("AWS_ENDPOINT_URL")))
	isValid := err == nil && (endpoint.Scheme == "https" || endpoint.Scheme == "http") && endpoint.Host != ""
	if !isValid || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("%s needs AWS_ENDPOINT_URL to be https://HOST[:PORT] or http://HOST[:PORT]; "+
			"for Amazon S3, HOST is s3.REGION.amazonaws.com", location)
	}
	keyID, secretKey := getValue("AWS_ACCESS_KEY_ID"), getValue("AWS_SECRET_ACCESS_KEY")
	if keyID == "" || secretKey == "" {
		return nil, fmt.Errorf("%s needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", location)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:      credentials.NewStaticV4(keyID, secretKey, getValue("AWS_SESSION_TOKEN")),
		Secure:     endpoint.Scheme == "https",
		Region:     cmp.Or(getValue("AWS_REGION"), getValue("AWS_DEFAULT_REGION")),
		Transport:  bodyReleasingTransport{newTransport()},
		MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL: %w", err)
	}
	client.SetS3EnableDualstack(false) // That would replace the host of Amazon S3.
	return &bucket{client, name, prefix}, nil
}

func (b *bucket) String() string { return bucketScheme + path.Join(b.name, b.prefix) }

func (b *bucket) getObjectName(key string) string { return path.Join(b.prefix, key) }

// wrapError names the object. Only NoSuchKey means absence: 403 and NoSuchBucket say nothing about it.
func (b *bucket) wrapError(operation, key string, err error) error {
	if err == nil {
		return nil
	} else if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return fmt.Errorf("%s %s/%s: %w", operation, b, key, fs.ErrNotExist)
	}
	return fmt.Errorf("%s %s/%s: %w", operation, b, key, err)
}

// Put sends one request with Content-MD5, so the server refuses altered bytes, and a killed process leaves no
// multipart upload behind. It reads content twice. Amazon S3 limits such an object to 5 GB.
func (b *bucket) Put(ctx context.Context, key string, content *io.SectionReader, headers Headers) error {
	size := content.Size()
	_, err := b.client.PutObject(ctx, b.name, b.getObjectName(key), io.NewSectionReader(content, 0, size), size,
		minio.PutObjectOptions{
			ContentType: headers.ContentType, CacheControl: headers.CacheControl,
			SendContentMd5: true, DisableMultipart: true, DisableContentSha256: true, Progress: newProgressReader(ctx),
		})
	return b.wrapError("put", key, err)
}

func (b *bucket) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	switch {
	case length == 0:
		_, err := b.GetSize(ctx, key)
		return http.NoBody, err
	case length != ToEnd:
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	case offset > 0:
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.getObjectName(key), options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return http.NoBody, nil
	}
	return body, b.wrapError("get", key, err)
}

func (b *bucket) GetSize(ctx context.Context, key string) (int64, error) {
	info, err := b.client.StatObject(ctx, b.name, b.getObjectName(key), minio.StatObjectOptions{})
	return info.Size, b.wrapError("head", key, err)
}

func (b *bucket) List(ctx context.Context, directory string) iter.Seq2[Entry, error] {
	prefix := strings.TrimPrefix(b.getObjectName(directory)+"/", "./")
	return func(yield func(Entry, error) bool) {
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
			name, isDirectory := strings.CutSuffix(strings.TrimPrefix(object.Key, prefix), "/")
			if name == "" && object.Err == nil {
				continue // Consoles create an empty object for a directory.
			}
			if !yield(Entry{name, object.Size, isDirectory}, b.wrapError("list", directory, object.Err)) {
				return
			}
		}
		if err := ctx.Err(); err != nil {
			yield(Entry{}, err) // The library ends a cancelled listing as if it were complete.
		}
	}
}

func (b *bucket) Delete(ctx context.Context, key string) error {
	err := b.client.RemoveObject(ctx, b.name, b.getObjectName(key), minio.RemoveObjectOptions{})
	return b.wrapError("delete", key, err)
}
