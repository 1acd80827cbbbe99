package archive

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"sync"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/protocol"
)

// File is an archived file. Every byte that it returns has just been checked
// against the file's content hash. ReadAt is safe for concurrent use.
type File struct {
	*io.SectionReader
	Source Source
}

// Source is what a File reads, and what it checks that against.
type Source struct {
	Stored      StoredFile
	Entry       protocol.ManifestEntry
	ChunkHashes []byte
}

// Close implements io.Closer.
func (f *File) Close() error { return f.Source.Stored.Close() }

// GetHash returns the file's content hash.
func (f *File) GetHash() protocol.Hash { return f.Source.Entry.Hash }

// Checker opens files in a process without an Archive. The zero value is ready, and safe for concurrent use.
type Checker struct{ chunkHashes chunkHashCache }

// Open returns a File that takes over stored. It calls reportDamage whenever stored does not match entry.
func (c *Checker) Open(stored StoredFile, entry protocol.ManifestEntry, reportDamage func()) (*File, error) {
	return c.chunkHashes.checkReads(stored, entry, func(err error) error {
		if isDamage(err) {
			reportDamage()
		}
		return err
	})
}

// checkReads returns a File that takes over stored, which must match entry. handleDamage turns
// the cause of each failure into the error for the caller.
func (c *chunkHashCache) checkReads(
	stored StoredFile, entry protocol.ManifestEntry, handleDamage func(error) error,
) (*File, error) {
	chunkHashes, err := c.loadHashes(stored, entry)
	if err != nil {
		stored.Close()
		return nil, handleDamage(err)
	}
	reader := &checkedReader{
		file: stored, entry: entry, chunkHashes: chunkHashes, handleDamage: handleDamage, chunkIndex: -1,
	}
	return &File{io.NewSectionReader(reader, 0, entry.Size), Source{stored, entry, chunkHashes}}, nil
}

// checkedReader reads whole chunks and compares each with its hash.
type checkedReader struct {
	file         io.ReaderAt
	entry        protocol.ManifestEntry
	chunkHashes  []byte
	handleDamage func(error) error

	mutex      sync.Mutex
	chunkIndex int // The chunk that buffer holds, or -1.
	buffer     []byte
}

// ReadAt implements io.ReaderAt for ranges inside the file.
func (r *checkedReader) ReadAt(destination []byte, offset int64) (count int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for count < len(destination) {
		position := offset + int64(count)
		if err := r.loadChunk(int(position / contenthash.ChunkSize)); err != nil {
			return count, r.handleDamage(err)
		}
		count += copy(destination[count:], r.buffer[position%contenthash.ChunkSize:])
	}
	return count, nil
}

func (r *checkedReader) loadChunk(index int) error {
	if index == r.chunkIndex {
		return nil
	}
	offset, length := contenthash.LocateChunk(r.entry.Size, index)
	if cap(r.buffer) < length {
		r.buffer = make([]byte, length)
	}
	r.chunkIndex, r.buffer = -1, r.buffer[:length]
	if _, err := r.file.ReadAt(r.buffer, offset); err != nil {
		return err
	}
	if sha256.Sum256(r.buffer) != [sha256.Size]byte(r.chunkHashes[index*sha256.Size:]) {
		return fmt.Errorf("%s at offset %d: %w", r.entry.Name, offset, errDamaged)
	}
	r.chunkIndex = index
	return nil
}

// localFile is a StoredFile on this machine.
type localFile struct{ *os.File }

func openLocalFile(path string) (StoredFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return localFile{file}, nil
}

func (f localFile) HashChunks() (size int64, chunkHashes []byte, err error) { return hashChunks(f) }

// hashChunks uses one core, so that it does not delay a round.
func hashChunks(file io.ReaderAt) (size int64, chunkHashes []byte, err error) {
	buffer := make([]byte, contenthash.ChunkSize)
	for {
		count, err := file.ReadAt(buffer, size)
		if count > 0 {
			chunkHash := sha256.Sum256(buffer[:count])
			chunkHashes, size = append(chunkHashes, chunkHash[:]...), size+int64(count)
		}
		if err == io.EOF {
			return size, chunkHashes, nil
		} else if err != nil {
			return 0, nil, err
		}
	}
}

// CheckFile returns nil if the file at path has the size and hash of entry.
func CheckFile(path string, entry protocol.ManifestEntry) error {
	file, err := openLocalFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = readChunkHashes(file, entry)
	return err
}

// readChunkHashes returns the chunk hashes of file if it matches entry.
func readChunkHashes(file StoredFile, entry protocol.ManifestEntry) ([]byte, error) {
	size, chunkHashes, err := file.HashChunks()
	if err == nil && (size != entry.Size || contenthash.CombineChunks(size, chunkHashes) != entry.Hash) {
		err = fmt.Errorf("%s: %w", entry.Name, errDamaged)
	}
	return chunkHashes, err
}

// maxCachedFiles bounds a chunkHashCache to 1 MB for rounds of 60,000 rows.
const maxCachedFiles = 256

// recentRoundCount is the number of published rounds that use Archive.recentChunkHashes.
const recentRoundCount = 2

// chunkHashCache holds the chunk hashes of recently opened files, by content hash.
type chunkHashCache struct {
	hashingMutex sync.Mutex // Readers hash one file at a time, however many they are.
	mutex        sync.Mutex
	hashes       map[protocol.Hash][]byte
}

func (c *chunkHashCache) findHashes(hash protocol.Hash) ([]byte, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chunkHashes, isFound := c.hashes[hash]
	return chunkHashes, isFound
}

func (c *chunkHashCache) loadHashes(file StoredFile, entry protocol.ManifestEntry) ([]byte, error) {
	if entry.Size <= contenthash.ChunkSize {
		return readChunkHashes(file, entry)
	}
	if chunkHashes, isFound := c.findHashes(entry.Hash); isFound {
		return chunkHashes, nil
	}
	if object, isObject := file.(*objectFile); isObject {
		if chunkHashes, err := object.loadChunkHashes(entry); err != nil {
			return nil, err
		} else if chunkHashes != nil {
			return c.addHashes(entry.Hash, chunkHashes), nil
		}
	}
	c.hashingMutex.Lock()
	defer c.hashingMutex.Unlock()
	if chunkHashes, isFound := c.findHashes(entry.Hash); isFound {
		return chunkHashes, nil
	}
	chunkHashes, err := readChunkHashes(file, entry)
	if err != nil {
		return nil, err
	}
	return c.addHashes(entry.Hash, chunkHashes), nil
}

func (c *chunkHashCache) addHashes(hash protocol.Hash, chunkHashes []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hashes == nil || len(c.hashes) == maxCachedFiles {
		c.hashes = make(map[protocol.Hash][]byte)
	}
	c.hashes[hash] = chunkHashes
	return chunkHashes
}
