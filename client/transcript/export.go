package transcript

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/internal/published"
	"petrel.example/petrel/internal/download"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

const (
	maxConcurrentDownloads = 12
	// pendingManifestFile is the name of the manifest until all of its files are saved.
	pendingManifestFile = ".petrel-manifest"
)

// ExportOptions tunes the download of a transcript. The zero value is ready to use.
type ExportOptions struct {
	// Operator selects the transcript of one operator by its index in the round's roster; 0 takes any.
	// Transcripts of a round can differ between operators, but its header cannot.
	Operator int
	// OnProgress, if set, is called concurrently with the size of each finished
	// file and the size of the whole transcript.
	OnProgress func(fileSize, totalSize int64)
	// OnRejection, if set, receives the failure of each transcript that ExportVerified
	// or VerifyRound rejects.
	OnRejection func(error)
	// OnPruned, if set, is called when a quorum has refused the round as pruned, possibly from another
	// goroutine. The download goes on, but depends on operators that can all be faulty.
	OnPruned func()
	// IsTemporary skips syncing the files, for a directory that need not survive power loss.
	IsTemporary bool
	// Pool, if set, checks the rows of a transcript that VerifyRound or VerifyLocation downloads.
	// The Transcript then need not have other files than verify.ListFiles.
	Pool *Pool

	// scans run beside each verification. Their failures do not affect the download.
	scans []*listScan
}

// Export downloads the transcript of a published round into directory, taking pieces in parallel from all operators
// that hold them.
func (f *Fetcher) Export(
	ctx context.Context, number uint64, directory string, options ExportOptions,
) (protocol.Manifest, error) {
	f.tracker.RefreshConfiguration(ctx) // Operators can have moved. The next request reports an outage.
	round, _, err := f.reader.CompareRound(ctx, number)
	if err != nil {
		return protocol.Manifest{}, err
	}
	e := f.newExport(directory, options)
	defer e.files.Close()
	err = e.saveFromOperators(ctx, round.Header)
	return e.manifest, err
}

// ExportURL is like Export for the transcript whose files are under url, such as
// a round's directory on a mirror. It contacts no operator.
func (f *Fetcher) ExportURL(
	ctx context.Context, url, directory string, options ExportOptions,
) (protocol.Manifest, error) {
	e := f.newExport(directory, options)
	defer e.files.Close()
	e.httpClient = f.mirror.HTTPClient
	err := e.saveFromURL(ctx, url)
	return e.manifest, err
}

// ExportVerified is VerifyRound, but saves the transcript in directory as Export does.
func (f *Fetcher) ExportVerified(
	ctx context.Context, header protocol.Header, directory string, options ExportOptions,
) (*verify.Report, error) {
	e := f.newExport(directory, options)
	defer e.files.Close()
	e.shouldVerify = true
	err := e.saveFromOperators(ctx, header)
	return e.report, cmp.Or(f.view.Headers.GetFork(), err)
}

// export is the download of one round's transcript. It can try several manifests, and
// keeps the verified files that they share.
type export struct {
	fetcher *Fetcher
	files   *download.Set
	options ExportOptions
	// shouldVerify runs verify.Transcript during the download.
	shouldVerify bool
	// isOfferUnconfirmed does the same without shouldVerify, for an offer that possibly no honest operator holds.
	isOfferUnconfirmed bool
	// expectedHeader, if set, is the header that a verified transcript must have.
	expectedHeader *protocol.Header
	// roster and meter are set for a download from the operators.
	roster     *failover.Roster
	meter      *download.LinkMeter
	httpClient *http.Client // Set for a download from one URL.

	manifest protocol.Manifest // Of the saved transcript.
	report   *verify.Report    // Set if it was verified.
}

func (f *Fetcher) newExport(directory string, options ExportOptions) *export {
	return &export{fetcher: f, files: &download.Set{Directory: filepath.Clean(directory)}, options: options}
}

// transfer says how to get the files of a manifest: in pieces if sources is set, and otherwise whole.
type transfer struct {
	sources       []download.Source
	origin        origin // Of sources, unless they read a directory.
	saveWholeFile func(ctx context.Context, index int, entry protocol.ManifestEntry) error
	// timeout, if set, ends the download with download.ErrTimeout. It does not limit verification.
	timeout *download.Timeout
	// extents, if set, selects the files to get from sources, and their bytes.
	extents map[string][]extent.Extent
	// verifyTranscript, if set, replaces verify.Transcript.
	verifyTranscript func(context.Context, fs.FS) (*verify.Report, error)
}

// saveTranscript gets each file of manifest that e lacks, and then writes the manifest.
func (e *export) saveTranscript(ctx context.Context, manifest protocol.Manifest, method transfer) error {
	if e.files.Directory != "" {
		if err := checkFileNames(manifest); err != nil {
			return err
		}
		defer os.RemoveAll(filepath.Join(e.files.Directory, download.PartialDirectory))
		if err := e.prepareDirectory(manifest); err != nil {
			return &fetch.LocalError{Err: err}
		}
	}
	// The first error is the cause, and the other task fails only because it is cancelled.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var verification errgroup.Group
	startVerification := func() {
		if e.shouldVerify || e.isOfferUnconfirmed {
			verification.Go(func() error { return cancelOnError(cancel, e.verifyFiles(ctx, manifest, method)) })
		}
		for _, scan := range e.options.scans {
			verification.Go(func() error {
				scan.scanFiles(ctx, e.files)
				return nil
			})
		}
	}
	err := e.downloadFiles(ctx, manifest, method, startVerification)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	} else if err == nil {
		err = e.syncFiles(manifest)
	}
	if err := cmp.Or(cancelOnError(cancel, err), verification.Wait()); err != nil {
		return err
	}
	e.manifest = manifest
	return e.files.MarkLocalFailure(e.publishManifest())
}

// checkFileNames returns the verdict against a manifest whose names no valid transcript has.
func checkFileNames(manifest protocol.Manifest) error {
	return newManifestFailure(manifest, verify.ClassFileSet, roundrecord.CheckFileNames(manifest))
}

// newManifestFailure attributes err, which can be nil, to the signer of manifest.
func newManifestFailure(manifest protocol.Manifest, class verify.Class, err error) error {
	if err == nil {
		return nil
	}
	return &verify.Failure{Class: class, Err: err, Location: verify.Location{Round: manifest.Round,
		Stage: verify.StagePublication, Operator: manifest.Signature.Operator}}
}

// cancelOnError returns err.
func cancelOnError(cancel context.CancelCauseFunc, err error) error {
	if err != nil {
		cancel(err)
	}
	return err
}

// downloadFiles calls startReading as soon as every file of manifest can be opened.
func (e *export) downloadFiles(
	ctx context.Context, manifest protocol.Manifest, method transfer, startReading func(),
) error {
	if method.timeout != nil {
		var timer sync.WaitGroup
		defer timer.Wait()
		var cancel context.CancelCauseFunc
		ctx, cancel = context.WithCancelCause(ctx)
		defer cancel(nil)
		timer.Go(func() { cancel(e.meter.WaitForTimeout(ctx, *method.timeout)) })
	}
	manifest.Files = slices.DeleteFunc(slices.Clone(manifest.Files), func(entry protocol.ManifestEntry) bool {
		_, isSelected := method.extents[entry.Name]
		return method.extents != nil && !isSelected
	})
	reportFile := func(entry protocol.ManifestEntry) {
		if e.options.OnProgress != nil {
			e.options.OnProgress(entry.Size, manifest.SumFileSizes())
		}
	}
	e.files.RetainFiles(manifest.Files)
	var missing []protocol.ManifestEntry
	for _, entry := range manifest.Files {
		if e.files.ResumeFile(entry) {
			reportFile(entry)
		} else {
			missing = append(missing, entry)
		}
	}
	if method.sources != nil {
		waitForPieces, err := e.files.StartPieces(ctx, missing, method.extents, method.sources, reportFile)
		if err != nil {
			return err
		}
		startReading()
		return waitForPieces()
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDownloads)
	for _, entry := range missing {
		group.Go(func() error {
			if err := method.saveWholeFile(groupContext, slices.Index(manifest.Files, entry), entry); err != nil {
				return fmt.Errorf("%s: %w", entry.Name, err)
			}
			reportFile(entry)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	startReading()
	return nil
}

// verifyFiles sets e.report if e.files and manifest are a valid transcript with e.expectedHeader.
func (e *export) verifyFiles(ctx context.Context, manifest protocol.Manifest, method transfer) error {
	file, err := e.files.CreateFile(protocol.ManifestEntry{Name: protocol.ManifestFile})
	if err != nil {
		return err
	}
	e.files.AddFile(file)
	if _, err := file.Storage.Write(manifest.Encode()); err != nil {
		return e.files.MarkLocalFailure(err)
	}
	if method.verifyTranscript != nil {
		return e.acceptVerdict(method.verifyTranscript(ctx, e.files))
	}
	return e.acceptVerdict(verify.Transcript(ctx, e.fetcher.view.Network(), e.files))
}

// acceptVerdict takes the results of verify.Transcript.
func (e *export) acceptVerdict(report *verify.Report, err error) error {
	if errors.Is(err, protocol.ErrUnknownMarker) && !e.shouldVerify {
		return nil // A later release can verify the saved files.
	} else if err != nil {
		return err
	}
	e.fetcher.view.Headers.AddHeader(report.Header)
	if e.expectedHeader != nil &&
		report.Header.Header != *e.expectedHeader {
		return published.ErrOtherHeader
	}
	e.report = report
	return nil
}
