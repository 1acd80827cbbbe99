// Package memorylimit divides the memory limit of the process between the Go runtime
// and the memory that is mapped outside it, which the garbage collector does not count.
// It also divides it between the running round and those that wait.
package memorylimit

import (
	"runtime/debug"
	"sync"
	"sync/atomic"
)

var backlogSize atomic.Int64

var state struct {
	mutex        sync.Mutex
	externalSize int64
	deductedSize int64 // The part of externalSize by which the runtime's limit is lowered.
}

// GetLimit returns the limit of the whole process, in bytes.
func GetLimit() int64 {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return debug.SetMemoryLimit(-1) + state.deductedSize
}

// AddExternalSize records that size more bytes are in use outside the runtime. size is negative for released memory.
func AddExternalSize(size int64) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	limit := debug.SetMemoryLimit(-1) + state.deductedSize
	state.externalSize += size
	state.deductedSize = min(state.externalSize, limit)
	debug.SetMemoryLimit(limit - state.deductedSize)
}

// AddBacklogSize records that size more bytes belong to rounds that wait for the running one.
// size is negative for released memory.
func AddBacklogSize(size int64) { backlogSize.Add(size) }

// GetRoundLimit returns the part of the limit that the waiting rounds leave to the running one and its caches.
func GetRoundLimit() int64 { return GetLimit() - backlogSize.Load() }
