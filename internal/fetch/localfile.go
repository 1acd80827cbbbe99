package fetch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sync/semaphore"
)

// fileReadSlots limits the threads that a stalled file system can block.
var fileReadSlots = semaphore.NewWeighted(256)

// CopyFileRange copies up to size bytes of a regular file. Opening any other kind could block.
func CopyFileRange(ctx context.Context, destination io.Writer, path string, offset, size int64) error {
	return copyUntilDone(ctx, destination, func(pipe io.Writer) error {
		if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a regular file: %w", path, fs.ErrNotExist)
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.Copy(pipe, io.NewSectionReader(file, offset, size))
		return err
	})
}

// IsPathAbsent reports whether the file system says that path does not exist.
func IsPathAbsent(ctx context.Context, path string) bool {
	return errors.Is(copyUntilDone(ctx, io.Discard, func(io.Writer) error {
		_, err := os.Stat(path)
		return err
	}), fs.ErrNotExist)
}

// copyUntilDone passes the output of writeContent to destination. It returns when ctx is done, even if
// writeContent is blocked in a system call, as on a network file system.
func copyUntilDone(ctx context.Context, destination io.Writer, writeContent func(io.Writer) error) error {
	if err := fileReadSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
	go func() {
		defer fileReadSlots.Release(1)
		writer.CloseWithError(writeContent(writer))
	}()
	_, err := io.Copy(destination, reader)
	return err
}
