package health

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"petrel.example/petrel/internal/service/archive"
)

// measureUnpublishedFiles returns, for each of probedNames, the bytes that the work files
// and the unpublished transcript of round occupy on its file system.
func measureUnpublishedFiles(dataPath string, round uint64) map[string]uint64 {
	const blockSize = 512 // The unit of Stat_t.Blocks.
	sizesByDevice, isCounted := map[uint64]uint64{}, map[[2]uint64]bool{}
	for _, name := range []string{WorkName, filepath.Join(archive.RoundsName, strconv.FormatUint(round, 10))} {
		// A file that cannot be read counts as unwritten, which only reserves more space.
		_ = fs.WalkDir(os.DirFS(filepath.Join(dataPath, name)), ".", func(path string, _ fs.DirEntry, _ error) error {
			var stat syscall.Stat_t
			if syscall.Stat(filepath.Join(dataPath, name, path), &stat) != nil || stat.Mode&syscall.S_IFMT != syscall.S_IFREG {
				return nil
			}
			if inode := [2]uint64{uint64(stat.Dev), stat.Ino}; !isCounted[inode] {
				isCounted[inode] = true
				sizesByDevice[uint64(stat.Dev)] += uint64(min(stat.Size, stat.Blocks*blockSize))
			}
			return nil
		})
	}
	sizes := map[string]uint64{}
	for _, name := range probedNames {
		var stat syscall.Stat_t
		if syscall.Stat(filepath.Join(dataPath, name), &stat) == nil {
			sizes[name] = sizesByDevice[uint64(stat.Dev)]
		}
	}
	return sizes
}
