package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const maxConcurrentDownloads = 12

// ExportOptions tunes the download of a transcript. The zero value is ready to use.
type ExportOptions struct {
	// Operator selects the transcript of one operator by roster index; 0 takes any.
	// Transcripts of a round can differ between operators, but its header cannot.
	Operator int
	// OnProgress, if set, is called concurrently with the size of each finished
	// file and the size of the whole transcript.
	OnProgress func(fileSize, totalSize int64)
	// OnRejection, if set, receives the failure of each transcript that ExportVerified rejects.
	OnRejection func(error)
	// IsTemporary skips syncing the files, for a directory that need not survive power loss.
	IsTemporary bool
}

// Export downloads the transcript of a published round into directory, taking
// files in parallel from all operators that hold them. Every file is checked
// against one operator's signed manifest; checking the proofs is the job of
// package verify. The manifest is written last, and a repeated call keeps the
// files that are intact. A directory with another round's manifest is refused
// with fs.ErrExist.
func (c *Client) Export(ctx context.Context, number uint64, directory string, options ExportOptions) (protocol.Manifest, error) {
	round, _, err := c.CompareRound(ctx, number)
	if err != nil {
		return protocol.Manifest{}, err
	}
	return c.exportFirstAccepted(ctx, round.Header, directory, options, func() error { return nil })
}

var errOtherHeader = newInvalidResponseError("the transcript has another header than the published round")

func (e *Endpoint) formatTranscriptURL(round uint64) string {
	return e.formatURL("/v1/rounds/%d/transcript", round)
}

// fetchManifests returns the manifest of operator, or if that is 0 of every responsive one.
func (c *Client) fetchManifests(ctx context.Context, header protocol.Header, operator int) ([]offer, error) {
	fetchOffer := func(ctx context.Context, endpoint *Endpoint) (protocol.Manifest, error) {
		manifest, transcriptHeader, err := c.fetchManifest(ctx, endpoint.formatTranscriptURL(header.Round))
		if err == nil && transcriptHeader != header {
			err = errOtherHeader
		}
		return manifest, err
	}
	if operator == 0 {
		return askAll(ctx, c, fetchOffer)
	}
	endpoint := c.GetOperator(operator)
	if endpoint == nil {
		return nil, fmt.Errorf("operator %d: %w", operator, protocol.ErrUnknownOperator)
	}
	manifest, err := askAny(ctx, c, c.planDownload([]*Endpoint{endpoint}, 0), fetchOffer)
	return []offer{{endpoint, manifest}}, err
}

// downloadFromOperators gets file from an operator whose manifest lists it. The
// file's index in the manifest selects the first one, which spreads the load.
func (c *Client) downloadFromOperators(ctx context.Context, offers []offer, index int, file protocol.ManifestEntry, directory string) error {
	holders := listHolders(offers, file)
	plan := c.planDownload(moveToFront(holders, holders[index%len(holders)]), file.Size)
	_, err := askAny(ctx, c, plan, func(ctx context.Context, endpoint *Endpoint) (struct{}, error) {
		return struct{}{}, c.downloadFile(ctx, endpoint.formatTranscriptURL(offers[0].value.Round), file, directory)
	})
	return err
}

// ExportURL is like Export for the transcript whose files are under url, such as
// a round's directory on a mirror. It contacts no operator.
func (c *Client) ExportURL(ctx context.Context, url, directory string, options ExportOptions) (protocol.Manifest, error) {
	url = strings.TrimRight(strings.TrimSuffix(url, "/"+protocol.ManifestFile), "/")
	manifest, _, err := c.fetchManifest(ctx, url)
	if err != nil {
		return protocol.Manifest{}, err
	}
	return manifest, c.saveTranscript(ctx, manifest, directory, options, func(ctx context.Context, _ int, file protocol.ManifestEntry) error {
		return c.downloadFile(ctx, url, file, directory)
	})
}

// fetchManifest returns the manifest and the verified header of the transcript under url.
func (c *Client) fetchManifest(ctx context.Context, url string) (protocol.Manifest, protocol.Header, error) {
	var texts [2][]byte
	for i, name := range []string{protocol.ManifestFile, protocol.HeaderFile} {
		request := httpRequest{url: url + "/" + name, maxSize: max(protocol.MaxManifestSize, protocol.MaxHeaderFileSize)}
		var err error
		if texts[i], err = fetchBody(ctx, c.httpClient, request); err != nil {
			return protocol.Manifest{}, protocol.Header{}, fmt.Errorf("%s: %w", name, err)
		}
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

// saveTranscript calls download for each file that directory lacks, and then writes the manifest.
func (c *Client) saveTranscript(ctx context.Context, manifest protocol.Manifest, directory string, options ExportOptions,
	download func(ctx context.Context, index int, file protocol.ManifestEntry) error) error {
	if err := c.prepareDirectory(manifest, directory); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDownloads)
	for index, file := range manifest.Files {
		group.Go(func() error {
			if checkFile(filepath.Join(directory, file.Name), file) != nil {
				if err := download(ctx, index, file); err != nil {
					return fmt.Errorf("%s: %w", file.Name, err)
				}
			}
			if options.OnProgress != nil {
				options.OnProgress(file.Size, manifest.SumFileSizes())
			}
			return nil
		})
	}
	if err := errors.Join(group.Wait(), os.RemoveAll(filepath.Join(directory, partialDirectory))); err != nil {
		return err
	}
	pendingPath, manifestPath := filepath.Join(directory, pendingManifestFile), filepath.Join(directory, protocol.ManifestFile)
	if options.IsTemporary {
		return os.Rename(pendingPath, manifestPath)
	}
	paths := []string{directory, pendingPath}
	for _, file := range manifest.Files {
		paths = append(paths, filepath.Join(directory, file.Name))
	}
	if err := durable.SyncPaths(paths...); err != nil {
		return err
	}
	return errors.Join(os.Rename(pendingPath, manifestPath), durable.SyncDirectory(directory))
}

const (
	// partialDirectory is the subdirectory that holds the downloads in progress.
	partialDirectory = ".petrel-partial"
	// pendingManifestFile is the name of the manifest until all of its files are saved.
	pendingManifestFile = ".petrel-manifest"
)

// prepareDirectory removes the files of an earlier export that manifest does not
// list, and makes manifest the pending one.
func (c *Client) prepareDirectory(manifest protocol.Manifest, directory string) error {
	var staleNames []string
	for _, name := range []string{protocol.ManifestFile, pendingManifestFile} {
		text, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			continue
		}
		earlier, err := protocol.ParseManifest(c.network, text)
		if name == protocol.ManifestFile && (err != nil || earlier.Round != manifest.Round) {
			return fmt.Errorf("%s holds a %s that is not for round %d of this network: %w", directory, name, manifest.Round, fs.ErrExist)
		}
		staleNames = append(staleNames, name)
		for _, file := range earlier.Files {
			if _, isListed := manifest.FindFile(file.Name); !isListed {
				staleNames = append(staleNames, file.Name)
			}
		}
	}
	for _, name := range staleNames {
		if err := os.Remove(filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := durable.MakeDirectory(filepath.Join(directory, partialDirectory), 0o755); err != nil {
		return err
	}
	return durable.WriteUnsynced(filepath.Join(directory, pendingManifestFile), manifest.Encode(), 0o644)
}

// downloadFile saves one file under url, of at most entry.Size bytes. The file
// gets its name only when it is verified.
func (c *Client) downloadFile(ctx context.Context, url string, entry protocol.ManifestEntry, directory string) error {
	file, err := os.CreateTemp(filepath.Join(directory, partialDirectory), entry.Name)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := sendRequest(ctx, c.httpClient, httpRequest{url: url + "/" + entry.Name, maxSize: entry.Size}, file); err != nil {
		return err
	}
	if err := errors.Join(checkFile(file.Name(), entry), file.Chmod(0o644), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(directory, entry.Name))
}

// checkFile returns nil if the file at path has the content hash of entry.
func checkFile(path string, entry protocol.ManifestEntry) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	hash, err := contenthash.SumReader(file, info.Size())
	if err == nil && hash != entry.Hash {
		return newInvalidResponseError("the content does not match its hash in the manifest")
	}
	return err
}
