package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"

	"petrel.example/petrel/internal/platform/durable"
)

// directory is a Store in a file system.
type directory string

func (d directory) String() string { return string(d) }

func (d directory) getPath(key string) string {
	return filepath.Join(string(d), filepath.FromSlash(key))
}

func (d directory) Put(_ context.Context, key string, content *io.SectionReader, _ Headers) error {
	if err := durable.MakeDirectory(filepath.Dir(d.getPath(key)), 0o755); err != nil {
		return err
	}
	return durable.WriteStream(d.getPath(key), io.NewSectionReader(content, 0, content.Size()), 0o644)
}

func (d directory) Open(_ context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	file, err := os.Open(d.getPath(key))
	if err != nil {
		return nil, err
	}
	if length == ToEnd {
		length = math.MaxInt64 - offset
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, length), file}, nil
}

func (d directory) GetSize(_ context.Context, key string) (int64, error) {
	info, err := os.Stat(d.getPath(key))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (d directory) List(_ context.Context, name string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		children, err := os.ReadDir(d.getPath(name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield(Entry{}, err)
			return
		}
		for _, child := range children {
			entry, err := describeChild(child)
			if errors.Is(err, fs.ErrNotExist) {
				continue
			}
			if !yield(entry, err) {
				return
			}
		}
	}
}

func describeChild(child fs.DirEntry) (Entry, error) {
	if child.IsDir() {
		return Entry{Name: child.Name(), IsDirectory: true}, nil
	}
	info, err := child.Info()
	if err != nil {
		return Entry{}, err
	}
	return Entry{Name: child.Name(), Size: info.Size()}, nil
}

func (d directory) Delete(_ context.Context, key string) error {
	if err := os.Remove(d.getPath(key)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
