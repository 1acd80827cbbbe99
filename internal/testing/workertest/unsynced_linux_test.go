package workertest

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// zeroUnsyncedPages overwrites the pages of the file at path that the kernel has not written to the disk. That
// loses more than a power failure, which would leave the earlier content of such a page. It needs Linux 6.5.
func zeroUnsyncedPages(path string) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	// All pages are examined first, because a write can make its neighbours dirty.
	var offsets []int64
	zeros := make([]byte, os.Getpagesize())
	for offset := int64(0); offset < info.Size(); offset += int64(len(zeros)) {
		var counts unix.Cachestat_t
		page := unix.CachestatRange{Off: uint64(offset), Len: uint64(len(zeros))}
		if err := unix.Cachestat(uint(file.Fd()), &page, &counts, 0); err != nil {
			return err
		} else if counts.Dirty > 0 {
			offsets = append(offsets, offset)
		}
	}
	for _, offset := range offsets {
		if _, err := file.WriteAt(zeros[:min(int64(len(zeros)), info.Size()-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}
