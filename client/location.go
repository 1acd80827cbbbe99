package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// concurrentCopyCount is the number of pieces that are copied from a directory at once.
const concurrentCopyCount = 4

// saveFromURL saves the transcript whose files are under url.
func (e *export) saveFromURL(ctx context.Context, url string) error {
	url = strings.TrimRight(strings.TrimSuffix(url, "/"+protocol.ManifestFile), "/")
	manifest, _, err := e.client.fetchManifest(ctx, url, "")
	if err != nil {
		return err
	}
	fetchPiece := func(ctx context.Context, p piece) (*bytes.Buffer, error) {
		return e.client.fetchPiece(ctx, url+"/"+p.entry.Name, p, http.Header{})
	}
	err = e.saveTranscript(ctx, manifest, transfer{sources: slices.Repeat([]pieceSource{{readPiece: fetchPiece}}, connectionsPerMirror)})
	if !isDownloadFailure(err) || ctx.Err() != nil {
		return err
	}
	// A static web server need not support ranges, or that many connections.
	return e.saveTranscript(ctx, manifest, transfer{saveWholeFile: func(ctx context.Context, _ int, entry protocol.ManifestEntry) error {
		return e.client.downloadWholeFile(ctx, url, entry, e.files)
	}})
}

// isDownloadFailure reports whether err shows that a server did not deliver the files of a manifest.
func isDownloadFailure(err error) bool {
	if failure, isFailure := errors.AsType[*verify.Failure](err); isFailure {
		return failure.Class == verify.ClassFileContent
	}
	return isOperatorFault(err) || GetProblemCode(err) != ""
}

// saveFromDirectory saves a private copy of the transcript in directory. The verifier reads
// each file several times, so whoever can write there could otherwise change it in between.
func (e *export) saveFromDirectory(ctx context.Context, directory string) error {
	manifest, _, err := e.client.fetchManifest(ctx, directory, "")
	if err != nil {
		return err
	}
	readPiece := func(_ context.Context, p piece) (*bytes.Buffer, error) {
		return p.collectBytes(func(destination io.Writer) error {
			return copyFileRange(destination, directory+"/"+p.entry.Name, p.offset, p.size)
		})
	}
	return e.saveTranscript(ctx, manifest, transfer{sources: slices.Repeat([]pieceSource{{readPiece: readPiece}}, concurrentCopyCount)})
}

// copyFileRange copies up to size bytes of a regular file. Opening any other kind could block.
func copyFileRange(destination io.Writer, path string, offset, size int64) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(destination, io.NewSectionReader(file, offset, size))
	return err
}

// readLocation returns the content of a URL or a file. The result exceeds maxSize by at most one byte.
func readLocation(ctx context.Context, httpClient *http.Client, location string, maxSize int64) ([]byte, error) {
	if wire.IsURL(location) {
		return fetchBody(ctx, httpClient, httpRequest{url: location, maxSize: maxSize})
	}
	var content bytes.Buffer
	err := copyFileRange(&content, location, 0, maxSize+1)
	return content.Bytes(), err
}

// fetchManifest returns the manifest and the verified header of the transcript at
// location, a URL or a directory. It appends query to both file names.
func (c *Client) fetchManifest(ctx context.Context, location, query string) (protocol.Manifest, protocol.Header, error) {
	var texts [2][]byte
	var failures [2]error
	var requests errgroup.Group
	for i, name := range []string{protocol.ManifestFile, protocol.HeaderFile} {
		requests.Go(func() (err error) {
			if texts[i], err = readLocation(ctx, c.httpClient, location+"/"+name+query, max(protocol.MaxManifestSize, protocol.MaxHeaderFileSize)); err != nil {
				failures[i] = fmt.Errorf("%s: %w", name, err)
			}
			return err
		})
	}
	if requests.Wait() != nil {
		return protocol.Manifest{}, protocol.Header{}, cmp.Or(failures[:]...)
	}
	manifest, manifestErr := protocol.ParseManifest(c.network, texts[0])
	header, headerErr := protocol.ParseSignedHeader(texts[1])
	err := errors.Join(manifestErr, headerErr)
	if err == nil {
		err = c.checkManifest(manifest, header)
	}
	if err != nil {
		return protocol.Manifest{}, protocol.Header{}, newInvalidResponseError("%w", err)
	}
	return manifest, header.Header, nil
}

// checkManifest ties manifest, which one operator signed, to a quorum-signed header.
func (c *Client) checkManifest(manifest protocol.Manifest, header protocol.SignedHeader) error {
	if err := c.verifyHeader(header); err != nil {
		return err
	}
	if manifest.Round != header.Round || !slices.Contains(manifest.Files, roundrecord.NewManifestEntry(protocol.HeaderFile, header.Encode())) {
		return fmt.Errorf("%s does not match the manifest", protocol.HeaderFile)
	}
	return manifest.CheckSize(header.InputCount, c.network.OperatorCount())
}
