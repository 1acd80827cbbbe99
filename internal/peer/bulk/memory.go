package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"petrel.example/petrel/internal/platform/memorylimit"
)

// segmentSize is the unit in which files take memory.
const segmentSize = 4 * pieceSize

// segmentPool keeps the memory of removed files resident for later ones, because the first
// write to a page costs many times more than the copy. The memory is mapped outside the Go
// heap, where it would raise the garbage collector's target by twice its size.
type segmentPool struct {
	mutex sync.Mutex
	free  [][]byte
}

func (p *segmentPool) takeSegment() ([]byte, error) {
	p.mutex.Lock()
	if len(p.free) == 0 {
		p.mutex.Unlock()
		return mapSegment()
	}
	defer p.mutex.Unlock()
	segment := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	return segment, nil
}

// reserveSegments adds resident segments until count are free or ctx is done. A count of 0 releases the free ones.
func (p *segmentPool) reserveSegments(ctx context.Context, count int) error {
	if count == 0 {
		return p.unmapSegments()
	}
	p.mutex.Lock()
	count -= len(p.free)
	p.mutex.Unlock()
	for ; count > 0 && ctx.Err() == nil; count-- {
		segment, err := mapSegment()
		if err != nil {
			return err
		}
		clear(segment)
		p.addSegment(segment)
	}
	return nil
}

func mapSegment() ([]byte, error) {
	segment, err := unix.Mmap(-1, 0, segmentSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("bulk: map %d bytes of memory: %w", segmentSize, err)
	}
	memorylimit.AddExternalSize(segmentSize)
	return segment, nil
}

func (p *segmentPool) addSegment(segment []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free = append(p.free, segment)
}

// unmapSegments returns the free segments to the system.
func (p *segmentPool) unmapSegments() (err error) {
	p.mutex.Lock()
	segments := p.free
	p.free = nil
	p.mutex.Unlock()
	for _, segment := range segments {
		err = errors.Join(err, unix.Munmap(segment))
	}
	memorylimit.AddExternalSize(-segmentSize * int64(len(segments)))
	return err
}

// memoryStorage holds a file in segments of a pool. They still contain bytes of earlier
// files, which File never reads, since it reads only what has been written.
type memoryStorage struct {
	pool *segmentPool
	// mutex is held for reading during each copy, so that no segment in use returns to the pool.
	mutex    sync.RWMutex
	segments map[int64][]byte // By index. Nil after remove.
}

func (m *memoryStorage) allocateSegment(index int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.segments == nil {
		return ErrRemoved
	} else if m.segments[index] != nil {
		return nil
	}
	segment, err := m.pool.takeSegment()
	if err == nil {
		m.segments[index] = segment
	}
	return err
}

// WriteAt implements io.WriterAt.
func (m *memoryStorage) WriteAt(data []byte, position int64) (count int, err error) {
	for count < len(data) && err == nil {
		start := position + int64(count)
		m.mutex.RLock()
		segment := m.segments[start/segmentSize]
		if segment != nil {
			count += copy(segment[start%segmentSize:], data[count:])
		}
		m.mutex.RUnlock()
		if segment == nil {
			err = m.allocateSegment(start / segmentSize)
		}
	}
	return count, err
}

func (m *memoryStorage) preallocate(position, size int64) error {
	_, err := m.WriteAt(zeroPiece[:size], position)
	return err
}

// ReadAt implements io.ReaderAt for bytes that have been written.
func (m *memoryStorage) ReadAt(buffer []byte, offset int64) (count int, err error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if m.segments == nil {
		return 0, ErrRemoved
	}
	for count < len(buffer) {
		position := offset + int64(count)
		count += copy(buffer[count:], m.segments[position/segmentSize][position%segmentSize:])
	}
	return count, nil
}

// Sync has no effect, since the bytes reach a disk only through File.Export.
func (*memoryStorage) Sync() error { return nil }

func (*memoryStorage) link(string) error { return errors.ErrUnsupported }

func (*memoryStorage) evictPrefix(int64) {}

func (m *memoryStorage) remove() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, segment := range m.segments {
		m.pool.addSegment(segment)
	}
	m.segments = nil
	return nil
}
