package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/protocol"
)

const (
	// objectReadTimeout limits one read of an object. For as long again, all reads then fail at once, so that
	// a hung store does not hold the slots of lookups, downloads and repairs.
	objectReadTimeout = 10 * time.Second
	// maxObjectRangeSize bounds the bytes that a sequential reader requests and may never use.
	maxObjectRangeSize = 32 << 20
)

var errStoreTimeout = fmt.Errorf("the object store has not answered within %v", objectReadTimeout)

// BucketSettings is all that a process needs to use the bucket of an operator.
type BucketSettings struct {
	// Location is an s3:// URL or a directory, as for objectstore.Open.
	Location string
	// Variables holds the AWS_* variables, which include a secret.
	Variables map[string]string
	// Prefix separates the networks and the operators that share Location.
	Prefix string
}

// FormatBucketPrefix returns BucketSettings.Prefix.
func FormatBucketPrefix(networkID protocol.Hash, operator int) string {
	return fmt.Sprintf("%.16s-%d", networkID.String(), operator)
}

// Bucket holds the files of old rounds, as the objects PREFIX/rounds/N/NAME. The object .NAME.chunks
// has the chunk hashes of a larger file, so that a read of a range need not hash all of it.
// A Bucket is safe for concurrent use.
type Bucket struct {
	settings BucketSettings
	store    objectstore.Store
	// timeoutTime is when a read last reached objectReadTimeout.
	timeoutTime atomic.Pointer[time.Time]
}

// OpenBucket checks settings, without any I/O.
func OpenBucket(settings BucketSettings) (*Bucket, error) {
	store, err := objectstore.Open(settings.Location, func(name string) string { return settings.Variables[name] })
	if err != nil {
		return nil, err
	}
	return &Bucket{settings: settings, store: store}, nil
}

// String returns the location in its normal form.
func (b *Bucket) String() string { return b.store.String() }

func (b *Bucket) getKey(round uint64, name string) string {
	return path.Join(b.settings.Prefix, RoundsName, strconv.FormatUint(round, 10), name)
}

func getChunkHashesName(name string) string { return "." + name + ".chunks" }

// CheckAccess returns nil if the credentials can write, read, list and delete objects.
func (b *Bucket) CheckAccess(ctx context.Context) error {
	const round, name = 0, "probe"
	if err := b.putBytes(ctx, round, name, []byte(name)); err != nil {
		return err
	}
	if _, err := objectstore.ReadAll(ctx, b.store, b.getKey(round, name), 1); err != nil {
		return err
	}
	if _, err := b.listObjects(ctx, round); err != nil {
		return err
	}
	return b.store.Delete(ctx, b.getKey(round, name))
}

func (b *Bucket) putBytes(ctx context.Context, round uint64, name string, content []byte) error {
	reader := io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	return b.store.Put(ctx, b.getKey(round, name), reader, objectstore.Headers{})
}

// runRead calls read, which must return once cancel is called. Every failure but an
// absent object is ErrUnreachable, since it says nothing about the stored bytes.
func (b *Bucket) runRead(cancel context.CancelFunc, read func() error) error {
	if last := b.timeoutTime.Load(); last != nil && time.Since(*last) < objectReadTimeout {
		return fmt.Errorf("%w: %w", ErrUnreachable, errStoreTimeout)
	}
	timer := time.AfterFunc(objectReadTimeout, cancel)
	err := read()
	if isInTime := timer.Stop(); err != nil && !isInTime {
		b.timeoutTime.Store(new(time.Now()))
		err = errStoreTimeout
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %v", ErrUnreachable, err)
}

// listObjects returns the size of each object of round.
func (b *Bucket) listObjects(ctx context.Context, round uint64) (sizes map[string]int64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sizes = map[string]int64{}
	return sizes, b.runRead(cancel, func() error {
		for entry, err := range b.store.List(ctx, b.getKey(round, "")) {
			if err != nil {
				return err
			}
			sizes[entry.Name] = entry.Size
		}
		return nil
	})
}

// checkSizes returns nil if sizes, from listObjects, has each of files.
func checkSizes(sizes map[string]int64, files []protocol.ManifestEntry) error {
	for _, entry := range files {
		if size, isFound := sizes[entry.Name]; !isFound || size != entry.Size {
			return fmt.Errorf("the bucket has no object %s of %d bytes: %w", entry.Name, entry.Size, errDamaged)
		}
	}
	return nil
}

// Upload returns nil once the object of file has been read back, and matches its hash. If mayExist is
// set, it first reads an object that an interrupted attempt may have left.
func (b *Bucket) Upload(ctx context.Context, round uint64, file *File, mayExist bool) error {
	entry := file.Source.Entry
	if mayExist {
		if err := b.checkObject(ctx, round, entry); !isDamage(err) {
			return err
		}
	}
	if entry.Size > contenthash.ChunkSize {
		if err := b.putBytes(ctx, round, getChunkHashesName(entry.Name), file.Source.ChunkHashes); err != nil {
			return err
		}
	}
	if err := b.store.Put(ctx, b.getKey(round, entry.Name), file.SectionReader, objectstore.Headers{}); err != nil {
		return err
	}
	if err := b.checkObject(ctx, round, entry); err != nil {
		return fmt.Errorf("read back %s: %v", entry.Name, err)
	}
	return nil
}

func (b *Bucket) checkObject(ctx context.Context, round uint64, entry protocol.ManifestEntry) error {
	object := b.openObject(ctx, round, entry.Name)
	defer object.Close()
	_, err := readChunkHashes(object, entry)
	return err
}

// readObject returns the first maxSize bytes of an object.
func (b *Bucket) readObject(ctx context.Context, round uint64, name string, maxSize int64) ([]byte, error) {
	object := b.openObject(ctx, round, name)
	defer object.Close()
	object.rangeSize = maxSize
	return io.ReadAll(io.NewSectionReader(object, 0, maxSize))
}

// openObject does no I/O, so an absent object fails its first read.
func (b *Bucket) openObject(ctx context.Context, round uint64, name string) *objectFile {
	return &objectFile{bucket: b, ctx: ctx, round: round, name: name}
}

// objectFile is a StoredFile in a Bucket. Sequential reads share requests, whose size doubles.
type objectFile struct {
	bucket *Bucket
	ctx    context.Context
	round  uint64
	name   string

	mutex sync.Mutex
	// body, unless it is nil, has the bytes from position up to end.
	body          io.ReadCloser
	cancel        context.CancelFunc
	position, end int64
	rangeSize     int64 // Of the next request, if that starts at position.
}

func (f *objectFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.closeBody()
	return nil
}

func (f *objectFile) closeBody() {
	if f.body != nil {
		f.body.Close()
		f.cancel()
		f.body = nil
	}
}

func (f *objectFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if offset != f.position {
		f.closeBody()
		f.position, f.rangeSize = offset, 0
	}
	for isReused := f.body != nil; count < len(buffer) && err == nil; {
		var size int
		if f.body == nil {
			isReused = false
			if err = f.requestRange(int64(len(buffer) - count)); err != nil {
				break
			}
		}
		size, err = f.readBody(buffer[count:])
		// A server closes a response that a paused reader has left unread.
		if count += size; isReused && errors.Is(err, ErrUnreachable) {
			err = nil
		}
	}
	if count == len(buffer) {
		return count, nil
	}
	return count, err
}

func (f *objectFile) requestRange(minSize int64) error {
	size := max(minSize, f.rangeSize)
	ctx, cancel := context.WithCancel(f.ctx)
	err := f.bucket.runRead(cancel, func() (err error) {
		f.body, err = f.bucket.store.Open(ctx, f.bucket.getKey(f.round, f.name), f.position, size)
		return err
	})
	if err != nil {
		cancel()
		f.body = nil
		return err
	}
	f.cancel, f.end, f.rangeSize = cancel, f.position+size, min(2*size, maxObjectRangeSize)
	return nil
}

// readBody reads from the open range once. It returns io.EOF at the end of the object.
func (f *objectFile) readBody(buffer []byte) (size int, err error) {
	var hasEnded bool
	err = f.bucket.runRead(f.cancel, func() (err error) {
		size, err = f.body.Read(buffer[:min(int64(len(buffer)), f.end-f.position)])
		if hasEnded = err == io.EOF; hasEnded {
			return nil
		}
		return err
	})
	if f.position += int64(size); err != nil || hasEnded || f.position == f.end {
		f.closeBody()
	}
	if hasEnded && f.position < f.end {
		return size, io.EOF
	}
	return size, err
}

// HashChunks implements StoredFile.
func (f *objectFile) HashChunks() (size int64, chunkHashes []byte, err error) {
	whole := f.bucket.openObject(f.ctx, f.round, f.name)
	defer whole.Close()
	whole.rangeSize = maxObjectRangeSize
	return hashChunks(whole)
}

// loadChunkHashes returns the stored chunk hashes of the file if they belong to entry, and otherwise nil.
func (f *objectFile) loadChunkHashes(entry protocol.ManifestEntry) ([]byte, error) {
	size := int64(contenthash.CountChunks(entry.Size) * len(entry.Hash))
	chunkHashes, err := f.bucket.readObject(f.ctx, f.round, getChunkHashesName(f.name), size)
	if errors.Is(err, ErrUnreachable) {
		return nil, err
	} else if int64(len(chunkHashes)) != size || contenthash.CombineChunks(entry.Size, chunkHashes) != entry.Hash {
		return nil, nil
	}
	return chunkHashes, nil
}
