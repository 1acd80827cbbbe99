package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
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

var (
	// errBadManifest marks a complete manifest or header that fails a check.
	errBadManifest = errors.New("bad manifest or header")
	// errNoTranscript marks a directory that does not exist, or a URL with neither a manifest nor a header.
	errNoTranscript = errors.New("no transcript")
)

func trimTranscriptURL(url string) string {
	return strings.TrimRight(strings.TrimSuffix(url, "/"+protocol.ManifestFile), "/")
}

// saveFromLocation saves and verifies the transcript under a URL or in a directory. A download stops at any false
// or missing file, so the verifier then runs again to name the first check that fails.
func (e *export) saveFromLocation(ctx context.Context, location string) (err error) {
	if wire.IsURL(location) {
		location = trimTranscriptURL(location)
		err = e.saveFromURL(ctx, location)
	} else {
		err = e.saveFromDirectory(ctx, location)
	}
	if (errors.Is(err, ErrInvalidResponse) || errors.Is(err, fs.ErrNotExist)) && !errors.Is(err, errNoTranscript) && err != errOtherHeader && !IsLocalFailure(err) {
		return e.verifyCopy(ctx, location)
	}
	return err
}

// saveFromURL saves the transcript whose files are under url.
func (e *export) saveFromURL(ctx context.Context, url string) error {
	url = trimTranscriptURL(url)
	manifest, _, err := e.client.fetchManifest(ctx, url, "")
	if err != nil {
		return err
	}
	fetchPiece := func(ctx context.Context, p piece) (*bytes.Buffer, error) {
		return e.client.fetchPiece(ctx, url+"/"+p.entry.Name, p, http.Header{}, meteredResponse{})
	}
	err = e.saveTranscript(ctx, manifest, transfer{sources: slices.Repeat([]pieceSource{{readPiece: fetchPiece}}, connectionsPerMirror)})
	if !isDownloadFailure(err) || ctx.Err() != nil {
		return err
	}
	// A static web server need not support ranges, or that many connections.
	return e.saveTranscript(ctx, manifest, transfer{saveWholeFile: func(ctx context.Context, _ int, entry protocol.ManifestEntry) error {
		return e.client.downloadWholeFile(ctx, url, entry, e.files, meteredResponse{})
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
	readPiece := func(ctx context.Context, p piece) (*bytes.Buffer, error) {
		return p.collectBytes(func(destination io.Writer) error {
			return copyFileRange(ctx, destination, directory+"/"+p.entry.Name, p.offset, p.getRequestSize())
		})
	}
	return e.saveTranscript(ctx, manifest, transfer{sources: slices.Repeat([]pieceSource{{readPiece: readPiece}}, concurrentCopyCount)})
}

// readLocation returns the content of a URL or a file. The result exceeds maxSize by at most one byte.
func readLocation(ctx context.Context, httpClient *http.Client, location string, maxSize int64) ([]byte, error) {
	if wire.IsURL(location) {
		return fetchBody(ctx, httpClient, httpRequest{url: location, maxSize: maxSize})
	}
	var content bytes.Buffer
	err := copyFileRange(ctx, &content, location, 0, maxSize+1)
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
		err := cmp.Or(failures[:]...)
		if errors.Is(failures[0], fs.ErrNotExist) && errors.Is(failures[1], fs.ErrNotExist) && (wire.IsURL(location) || isPathAbsent(ctx, location)) {
			err = fmt.Errorf("%w: %w", errNoTranscript, err)
		}
		return protocol.Manifest{}, protocol.Header{}, err
	}
	manifest, manifestErr := protocol.ParseManifest(c.network, texts[0])
	header, headerErr := protocol.ParseSignedHeader(texts[1])
	err := errors.Join(manifestErr, headerErr)
	if err == nil {
		err = c.checkManifest(manifest, header)
	}
	if err != nil {
		return protocol.Manifest{}, protocol.Header{}, newInvalidResponseError("%w: %w", errBadManifest, err)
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
