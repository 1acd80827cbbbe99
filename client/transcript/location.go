package transcript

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

	"petrel.example/petrel/client/internal/published"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/download"
	"petrel.example/petrel/internal/fetch"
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

// TrimURL accepts the URL of the manifest for that of its directory.
func TrimURL(url string) string {
	path, query := wire.SplitLocation(url)
	return strings.TrimRight(strings.TrimSuffix(path, "/"+protocol.ManifestFile), "/") + query
}

// isFileMismatch reports whether err is a missing or false file of a transcript that exists.
func isFileMismatch(err error) bool {
	return (errors.Is(err, fetch.ErrInvalidResponse) || errors.Is(err, fs.ErrNotExist)) &&
		!errors.Is(err, errNoTranscript) && err != published.ErrOtherHeader && !fetch.IsLocalFailure(err)
}

// saveFromLocation saves and verifies the transcript under a URL or in a directory. A download stops at any false
// or missing file, so the verifier then runs again to name the first check that fails.
func (e *export) saveFromLocation(ctx context.Context, location string) (err error) {
	if wire.IsURL(location) {
		location = TrimURL(location)
		err = e.saveFromURL(ctx, location)
	} else {
		err = e.saveFromDirectory(ctx, location)
	}
	if isFileMismatch(err) {
		return e.verifyCopy(ctx, location)
	}
	return err
}

// saveFromURL saves the transcript whose files are under url.
func (e *export) saveFromURL(ctx context.Context, url string) error {
	url = TrimURL(url)
	err := e.saveFromServer(ctx, url)
	if httpClient := explainByReplicas(ctx, e.httpClient, url, err); httpClient != nil {
		return e.saveFromReplicas(ctx, httpClient, url)
	}
	return err
}

func (e *export) saveFromServer(ctx context.Context, url string) error {
	manifest, _, err := e.fetcher.fetchManifest(ctx, e.httpClient, url, "")
	if err != nil {
		return err
	}
	err = e.saveTranscriptWithPool(ctx, manifest, e.newPieceTransfer(origin{URLs: []string{url}}, nil))
	if !isDownloadFailure(err) || ctx.Err() != nil {
		return err
	}
	// A static web server need not support ranges, or that many connections.
	saveWholeFile := func(ctx context.Context, _ int, entry protocol.ManifestEntry) error {
		return download.FetchWholeFile(ctx, e.httpClient, url, entry, e.files, download.MeteredResponse{})
	}
	return e.saveTranscript(ctx, manifest, transfer{saveWholeFile: saveWholeFile})
}

// isDownloadFailure reports whether err shows that a server did not deliver the files of a manifest.
func isDownloadFailure(err error) bool {
	if failure, isFailure := errors.AsType[*verify.Failure](err); isFailure {
		return failure.Class == verify.ClassFileContent
	}
	return fetch.IsOperatorFault(err) || fetch.GetProblemCode(err) != ""
}

// saveFromDirectory saves a private copy of the transcript in directory. The verifier reads
// each file several times, so whoever can write there could otherwise change it in between.
func (e *export) saveFromDirectory(ctx context.Context, directory string) error {
	manifest, _, err := e.fetcher.fetchManifest(ctx, nil, directory, "")
	if err != nil {
		return err
	}
	readPiece := func(ctx context.Context, p download.Piece) (*bytes.Buffer, error) {
		return p.CollectBytes(func(destination io.Writer) error {
			return fetch.CopyFileRange(ctx, destination, directory+"/"+p.Entry.Name, p.Offset, p.GetRequestSize())
		})
	}
	return e.saveTranscript(ctx, manifest,
		transfer{sources: slices.Repeat([]download.Source{{ReadPiece: readPiece}}, concurrentCopyCount)})
}

// fetchManifest returns the manifest and the verified header of the transcript at
// location, a URL or a directory. It appends query to both file names.
func (f *Fetcher) fetchManifest(
	ctx context.Context, httpClient *http.Client, location, query string,
) (protocol.Manifest, protocol.Header, error) {
	var texts [2][]byte
	var failures [2]error
	var requests errgroup.Group
	for i, name := range []string{protocol.ManifestFile, protocol.HeaderFile} {
		requests.Go(func() (err error) {
			texts[i], err = fetch.ReadLocation(ctx, httpClient, wire.JoinLocation(location, name)+query,
				max(protocol.MaxManifestSize, protocol.MaxHeaderFileSize))
			if err != nil {
				failures[i] = fmt.Errorf("%s: %w", name, err)
			}
			return err
		})
	}
	if requests.Wait() != nil {
		err := cmp.Or(failures[:]...)
		if fetch.IsMissingFile(failures[0]) && fetch.IsMissingFile(failures[1]) &&
			(wire.IsURL(location) || fetch.IsPathAbsent(ctx, location)) {
			err = fmt.Errorf("%w: %w", errNoTranscript, err)
		}
		return protocol.Manifest{}, protocol.Header{}, err
	}
	return f.parseManifest(texts[0], texts[1])
}

func (f *Fetcher) parseManifest(manifestText, headerText []byte) (protocol.Manifest, protocol.Header, error) {
	manifest, manifestErr := f.view.ParseManifest(manifestText)
	header, headerErr := protocol.ParseSignedHeader(headerText)
	err := errors.Join(manifestErr, headerErr)
	if err == nil {
		err = f.checkManifest(manifest, header)
	}
	if err != nil {
		return protocol.Manifest{}, protocol.Header{}, fetch.NewInvalidResponseError("%w: %w", errBadManifest, err)
	}
	return manifest, header.Header, nil
}

// checkManifest ties manifest, which one operator signed, to a quorum-signed header.
func (f *Fetcher) checkManifest(manifest protocol.Manifest, header protocol.SignedHeader) error {
	if err := f.view.VerifyHeader(header); err != nil {
		return err
	}
	if manifest.Round != header.Round || !slices.Contains(manifest.Files,
		roundrecord.NewManifestEntry(protocol.HeaderFile, header.Encode())) {
		return fmt.Errorf("%s does not match the manifest", protocol.HeaderFile)
	}
	return manifest.CheckSize(header.InputCount, f.view.FindRoster(header.Round).OperatorCount())
}

// verifyCopy runs the verifier on the transcript at location, whatever its files hold. It keeps the
// files that e has from there and that match the manifest.
func (e *export) verifyCopy(ctx context.Context, location string) error {
	files := download.LocationCopy{Context: ctx, HTTPClient: e.httpClient, Location: location,
		Files: e.files, GetMaxSize: func(string) (int64, error) { return protocol.MaxManifestSize, nil }}
	e.files.DiscardUnverifiedFiles()
	text, err := fs.ReadFile(files, protocol.ManifestFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	manifest, _ := e.fetcher.view.ParseManifest(text) // The verifier reports the error.
	e.files.DiscardFiles(func(file *download.File) bool {
		entry, _ := manifest.FindFile(file.Entry.Name)
		return file.Entry.Name != protocol.ManifestFile && entry != file.Entry
	})
	files.GetMaxSize = func(name string) (int64, error) {
		switch entry, _ := manifest.FindFile(name); name {
		case protocol.ManifestFile:
			return 0, fs.ErrNotExist
		case protocol.HeaderFile, protocol.RecordsFile:
			return min(entry.Size, protocol.MaxRecordsFileSize), nil
		default: // The verifier has accepted the header before it opens a data file.
			text, err := fs.ReadFile(e.files, protocol.HeaderFile)
			if err != nil {
				return 0, e.files.MarkLocalFailure(err)
			}
			header, _ := protocol.ParseSignedHeader(text)
			return entry.Size, newManifestFailure(manifest, verify.ClassFileContent,
				manifest.CheckSize(header.InputCount, e.fetcher.view.FindRoster(header.Round).OperatorCount()))
		}
	}
	return e.acceptVerdict(verify.Transcript(ctx, e.fetcher.view.Network(), files))
}
