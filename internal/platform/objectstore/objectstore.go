// Package objectstore keeps immutable files in a directory or in an S3-compatible bucket.
package objectstore

import (
	"context"
	"io"
	"iter"
	"strings"
)

// Store maps keys to objects. A key is a relative path with slashes, as fs.ValidPath defines it.
// The error for an absent object is fs.ErrNotExist, and no other failure wraps that.
// The methods are safe for concurrent use.
type Store interface {
	// Put creates or replaces an object atomically. It returns nil once all of content is durable.
	Put(ctx context.Context, key string, content *io.SectionReader, headers Headers) error
	// Open returns the bytes of an object from offset on, and at most length of them unless length is ToEnd.
	// The result is empty if offset is past the end. A read fails if the transfer ends early.
	Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error)
	// GetSize returns the size of an object.
	GetSize(ctx context.Context, key string) (int64, error)
	// List yields the direct children of directory, which is "." for the root, in no defined order.
	// An absent directory is empty.
	List(ctx context.Context, directory string) iter.Seq2[Entry, error]
	// Delete removes an object, which need not exist.
	Delete(ctx context.Context, key string) error
	// String returns the location, without credentials.
	String() string
}

// VariableNames lists the variables that Open reads for a bucket.
var VariableNames = []string{
	"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_REGION", "AWS_DEFAULT_REGION",
	"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN",
}

// ToEnd is the length that makes Store.Open read the rest of an object.
const ToEnd = -1

// Headers are what a bucket sends with an object. A directory ignores them. Both are optional.
type Headers struct{ ContentType, CacheControl string }

// Entry is a child of a directory.
type Entry struct {
	Name        string
	Size        int64 // Zero for a directory.
	IsDirectory bool
}

// IsBucket reports whether location is an s3:// URL. Any other location is a directory.
func IsBucket(location string) bool {
	return strings.HasPrefix(strings.ToLower(location), bucketScheme)
}

// Open returns the store at location, without any I/O. getenv supplies the AWS_* variables of a bucket.
func Open(location string, getenv func(string) string) (Store, error) {
	if IsBucket(location) {
		return openBucket(location, getenv)
	}
	return directory(location), nil
}

// ReadAll returns an object, or its first maxSize bytes.
func ReadAll(ctx context.Context, store Store, key string, maxSize int64) ([]byte, error) {
	reader, err := store.Open(ctx, key, 0, ToEnd)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(io.LimitReader(reader, maxSize))
}
