package transcript

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"

	"petrel.example/petrel/client/internal/published"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/download"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// verifiedOutputs is what GetVerifiedOutputs needs of a valid transcript.
type verifiedOutputs struct {
	Records       []byte
	Configuration *protocol.Configuration
}

// FetchVerifiedOutputs reads the outputs of a valid transcript into memory.
func (f *Fetcher) FetchVerifiedOutputs(ctx context.Context, header protocol.Header) (verifiedOutputs, error) {
	transcript, err := f.fetchValidTranscript(ctx, header, nil)
	if err != nil {
		return verifiedOutputs{}, err
	}
	defer transcript.Close()
	records, err := fs.ReadFile(transcript, protocol.OutputsFile)
	return verifiedOutputs{records, transcript.Configuration}, err
}

// ScanVerifiedRound verifies a transcript of header, and has each of scans succeed once, if possible meanwhile.
func (f *Fetcher) ScanVerifiedRound(
	ctx context.Context, header protocol.Header, scans []Scan,
) (*protocol.Configuration, error) {
	var pending []*listScan
	for _, scan := range scans {
		pending = append(pending, &listScan{Scan: scan, header: header})
	}
	transcript, err := f.fetchValidTranscript(ctx, header, pending)
	if err != nil {
		return nil, err
	}
	defer transcript.Close()
	for _, scan := range pending {
		if err := scan.finishScan(ctx, transcript); err != nil {
			return nil, err
		}
	}
	return transcript.Configuration, nil
}

// fetchValidTranscript prefers Options.Mirror to the operators.
func (f *Fetcher) fetchValidTranscript(
	ctx context.Context, header protocol.Header, scans []*listScan,
) (transcript *Transcript, err error) {
	var fromOperators, fromMirror *Transcript
	askOperators := func(ctx context.Context) (_ *Transcript, err error) {
		// Unlike in VerifyRound, files that miss their signed hashes stay an outage: a proxy on the path can cause
		// that at every operator.
		options := ExportOptions{OnRejection: f.rosters.ReportRetry, Pool: f.pool, scans: scans}
		fromOperators, err = f.verifyDownload(options, func(e *export) error { return e.saveAnyOffer(ctx, header) })
		if err != nil && !fetch.IsLocalFailure(err) {
			err = fmt.Errorf("no valid transcript: %w", err)
		}
		return fromOperators, err
	}
	if f.mirror.Root == "" {
		return askOperators(ctx)
	}
	readMirror := func(ctx context.Context) (*Transcript, error) {
		location, err := f.mirror.FindOwnPart(ctx)
		if !errors.Is(err, fetch.ErrUnreachable) { // The top directory can hold another network's round of that number.
			location = wire.FormatRoundLocation(location, header.Round)
			fromMirror, err = f.verifyLocation(ctx, f.mirror.HTTPClient, location, &header,
				ExportOptions{Pool: f.pool, scans: scans})
		}
		if err != nil && !fetch.IsLocalFailure(err) && ctx.Err() == nil {
			f.rosters.ReportRetry(fmt.Errorf("the mirror has no valid transcript of round %d, so the operators are asked: %w", header.Round, err))
		}
		return fromMirror, err
	}
	transcript, mirrorErr, err := failover.FetchWithFallback(ctx, f.getTranscriptTimeout(header), readMirror,
		askOperators)
	for _, other := range []*Transcript{fromOperators, fromMirror} { // Both sources can succeed.
		if other != nil && other != transcript {
			other.Close()
		}
	}
	return transcript, published.CombineSourceErrors(err, mirrorErr)
}

// Transcript is a verified transcript, and the fs.FS of its files. They take space in
// os.TempDir but have no name there, so they end with Close or with the process.
type Transcript struct {
	*verify.Report
	files *download.Set
}

// Open implements fs.FS.
func (t *Transcript) Open(name string) (fs.File, error) { return t.files.Open(name) }

// Close deletes the files.
func (t *Transcript) Close() { t.files.Close() }

// VerifyRound downloads a transcript of the round of a verified header from the operators, and
// runs verify.Transcript on it while it arrives. If a transcript is invalid it takes another
// operator's, so that no minority can corrupt or stop the caller. If a quorum serves only
// invalid ones, the error is a *verify.Failure, on which RetryDuringOutage gives up.
func (f *Fetcher) VerifyRound(ctx context.Context, header protocol.Header, options ExportOptions) (*Transcript, error) {
	return f.verifyDownload(options, func(e *export) error { return e.saveFromOperators(ctx, header) })
}

// VerifyLocation is like VerifyRound for the transcript under a URL or in a directory.
func (f *Fetcher) VerifyLocation(ctx context.Context, location string, options ExportOptions) (*Transcript, error) {
	return f.verifyLocation(ctx, f.mirror.HTTPClient, location, nil, options)
}

func (f *Fetcher) verifyLocation(
	ctx context.Context, httpClient *http.Client, location string, expectedHeader *protocol.Header,
	options ExportOptions,
) (*Transcript, error) {
	return f.verifyDownload(options, func(e *export) error {
		e.httpClient, e.expectedHeader = httpClient, expectedHeader
		return e.saveFromLocation(ctx, location)
	})
}

func (f *Fetcher) verifyDownload(options ExportOptions, saveFiles func(*export) error) (*Transcript, error) {
	e := &export{fetcher: f, files: new(download.Set), options: options, shouldVerify: true}
	err := saveFiles(e)
	if err := cmp.Or(f.view.Headers.GetFork(), err); err != nil {
		e.files.Close()
		return nil, err
	}
	return &Transcript{e.report, e.files}, nil
}
