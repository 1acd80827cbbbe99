package shuffle

import (
	"context"
	"sync"

	"petrel.example/petrel/internal/platform/parallel"
)

// bufferPool recycles the memory of one Shuffler's columns. It is safe for concurrent use.
type bufferPool struct {
	size int // Of each buffer, in bytes.

	mutex      sync.Mutex
	idle       []encodedColumn
	totalCount int // Of the idle and the acquired buffers.
}

// acquire returns a buffer with unspecified content.
func (p *bufferPool) acquire() encodedColumn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		p.addBuffer()
	}
	buffer := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return buffer
}

// release recycles a result of acquire, or any prefix of one.
func (p *bufferPool) release(buffer encodedColumn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, buffer[:p.size])
}

// reserve takes in advance the page faults of the first count buffers.
func (p *bufferPool) reserve(count int) {
	for range count {
		p.mutex.Lock()
		if p.totalCount < count {
			p.addBuffer()
		}
		p.mutex.Unlock()
	}
}

// addBuffer requires p.mutex.
func (p *bufferPool) addBuffer() {
	buffer := make([]byte, p.size)
	clearOnAllCores(buffer)
	p.idle = append(p.idle, buffer)
	p.totalCount++
}

// wipe clears and drops the idle buffers.
func (p *bufferPool) wipe() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, buffer := range p.idle {
		clearOnAllCores(buffer)
	}
	p.idle = nil
}

func clearOnAllCores(buffer []byte) {
	// Neither the context nor the callback can fail.
	_ = parallel.ForBlocks(context.Background(), len(buffer), 1<<16, func(_, start, end int) error {
		clear(buffer[start:end])
		return nil
	})
}
