package download

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/http"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
)

// LocationCopy is the fs.FS of private copies of the files under a URL or in a directory. It copies
// each file when that is first opened and checks nothing, so the verifier sees every fault of the original.
// It is not safe for concurrent use.
type LocationCopy struct {
	Context    context.Context
	HTTPClient *http.Client
	Location   string
	Files      *Set
	// GetMaxSize limits the copy of a file. That of a larger file has one byte more.
	GetMaxSize func(name string) (int64, error)
}

// Open implements fs.FS.
func (l LocationCopy) Open(name string) (fs.File, error) {
	if l.Files.getFile(name) != nil {
		return l.Files.Open(name)
	}
	maxSize, err := l.GetMaxSize(name)
	if err != nil {
		return nil, err
	}
	file, err := l.Files.CreateFile(protocol.ManifestEntry{Name: name})
	if err != nil {
		return nil, err
	}
	destination := &prefixWriter{l.Files, file, maxSize + 1}
	if path := wire.JoinLocation(l.Location, name); wire.IsURL(path) {
		err = fetch.Send(l.Context, l.HTTPClient, fetch.Request{URL: path, MaxSize: math.MaxInt64}, destination)
	} else {
		err = fetch.CopyFileRange(l.Context, destination, path, 0, maxSize+1)
	}
	if err != nil && !errors.Is(err, errPrefixComplete) {
		discardFile(file)
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	l.Files.AddFile(file)
	return l.Files.Open(name)
}

var errPrefixComplete = errors.New("the prefix is complete")

// prefixWriter appends up to remainingSize bytes to file, and then returns errPrefixComplete.
type prefixWriter struct {
	files         *Set
	file          *File
	remainingSize int64
}

func (w *prefixWriter) Write(data []byte) (int, error) {
	size, err := w.file.Storage.Write(data[:min(int64(len(data)), w.remainingSize)])
	if w.remainingSize -= int64(size); err == nil && size < len(data) {
		return size, errPrefixComplete
	}
	return size, w.files.MarkLocalFailure(err)
}
