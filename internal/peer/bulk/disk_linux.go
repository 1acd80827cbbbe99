package bulk

import "golang.org/x/sys/unix"

// evictPrefix frees the clean pages and starts writing the dirty ones, which the next call
// frees. Waiting for those writes would consume the error that Sync must report.
func (f *diskStorage) evictPrefix(size int64) {
	if raw, err := f.SyscallConn(); err == nil {
		raw.Control(func(descriptor uintptr) {
			unix.Fadvise(int(descriptor), 0, size, unix.FADV_DONTNEED) // A failure costs only time.
		})
	}
}
