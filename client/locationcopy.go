package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// locationCopy is the fs.FS of private copies of the files under a URL or in a directory. It copies
// each file when that is first opened and checks nothing, so the verifier sees every fault of the original.
// It is not safe for concurrent use.
type locationCopy struct {
	ctx      context.Context
	client   *Client
	location string
	files    *downloadSet
	// getMaxSize limits the copy of a file. That of a larger file has one byte more.
	getMaxSize func(name string) (int64, error)
}

// Open implements fs.FS.
func (l locationCopy) Open(name string) (fs.File, error) {
	if l.files.getFile(name) != nil {
		return l.files.Open(name)
	}
	maxSize, err := l.getMaxSize(name)
	if err != nil {
		return nil, err
	}
	file, err := l.files.createFile(protocol.ManifestEntry{Name: name})
	if err != nil {
		return nil, err
	}
	destination := &prefixWriter{l.files, file, maxSize + 1}
	if path := l.location + "/" + name; wire.IsURL(path) {
		err = sendRequest(l.ctx, l.client.httpClient, httpRequest{url: path, maxSize: math.MaxInt64}, destination)
	} else {
		err = copyFileRange(l.ctx, destination, path, 0, maxSize+1)
	}
	if err != nil && !errors.Is(err, errPrefixComplete) {
		discardFile(file)
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	l.files.addFile(file)
	return l.files.Open(name)
}

var errPrefixComplete = errors.New("the prefix is complete")

// prefixWriter appends up to remainingSize bytes to file, and then returns errPrefixComplete.
type prefixWriter struct {
	files         *downloadSet
	file          *downloadFile
	remainingSize int64
}

func (w *prefixWriter) Write(data []byte) (int, error) {
	size, err := w.file.storage.Write(data[:min(int64(len(data)), w.remainingSize)])
	if w.remainingSize -= int64(size); err == nil && size < len(data) {
		return size, errPrefixComplete
	}
	return size, w.files.markLocalFailure(err)
}

// verifyCopy runs the verifier on the transcript at location, whatever its files hold. It keeps the
// files that e has from there and that match the manifest.
func (e *export) verifyCopy(ctx context.Context, location string) error {
	files := locationCopy{ctx, e.client, location, e.files, func(string) (int64, error) { return protocol.MaxManifestSize, nil }}
	e.files.discardUnverifiedFiles()
	text, err := fs.ReadFile(files, protocol.ManifestFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	manifest, _ := protocol.ParseManifest(e.client.network, text) // The verifier reports the error.
	e.files.discardFiles(func(file *downloadFile) bool {
		entry, _ := manifest.FindFile(file.entry.Name)
		return file.entry.Name != protocol.ManifestFile && entry != file.entry
	})
	files.getMaxSize = func(name string) (int64, error) {
		switch entry, _ := manifest.FindFile(name); name {
		case protocol.ManifestFile:
			return 0, fs.ErrNotExist
		case protocol.HeaderFile, protocol.RecordsFile:
			return min(entry.Size, protocol.MaxRecordsFileSize), nil
		default: // The verifier has accepted the header before it opens a data file.
			text, err := fs.ReadFile(e.files, protocol.HeaderFile)
			if err != nil {
				return 0, e.files.markLocalFailure(err)
			}
			header, _ := protocol.ParseSignedHeader(text)
			return entry.Size, newManifestFailure(manifest, verify.ClassFileContent, manifest.CheckSize(header.InputCount, e.client.network.OperatorCount()))
		}
	}
	return e.runVerifier(ctx, files)
}
