package bulk

// evictPrefix does nothing, because macOS has no posix_fadvise.
func (*diskStorage) evictPrefix(int64) {}
