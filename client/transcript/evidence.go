package transcript

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/download"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// ExportEvidence returns the evidence at url, an operator's /v1/evidence, and
// saves the files that it needs in directory. Pass each item to VerifySavedEvidence.
func (f *Fetcher) ExportEvidence(ctx context.Context, url, directory string) ([]protocol.Evidence, error) {
	if err := os.MkdirAll(filepath.Join(directory, download.PartialDirectory), 0o755); err != nil {
		return nil, err
	}
	defer os.RemoveAll(filepath.Join(directory, download.PartialDirectory))
	files := &download.Set{Directory: filepath.Clean(directory)}
	defer files.Close()
	return f.downloadEvidence(ctx, url, files)
}

// ReadEvidence is like ExportEvidence, but passes the items and their files to useEvidence.
// The files are scratch files, as those of a Transcript are, and end with the call.
func (f *Fetcher) ReadEvidence(
	ctx context.Context, url string, useEvidence func(items []protocol.Evidence, files fs.FS) error,
) error {
	files := new(download.Set)
	defer files.Close()
	items, err := f.downloadEvidence(ctx, url, files)
	if err != nil {
		return err
	}
	return useEvidence(items, files)
}

// VerifyEvidence runs verify.ConfiguredEvidence with the client's amendments. It first asks the operators
// for later ones, if it needs them to know the key. Without an answer, the error wraps protocol.ErrUnknownKey.
func (f *Fetcher) VerifyEvidence(ctx context.Context, item protocol.Evidence, files fs.FS) error {
	f.findSigners(item)
	verifyItem := func() error {
		configuration, configuredRound := f.view.GetConfiguredState()
		return verify.ConfiguredEvidence(ctx, configuration, configuredRound, item, files)
	}
	if err := verifyItem(); !errors.Is(err, protocol.ErrUnknownKey) || errors.Is(err, protocol.ErrInvalidEvidence) {
		return err
	}
	f.tracker.RefreshKeys()
	return verifyItem()
}

// findSigners reports whether item has valid records under the roster of its round. If a roster
// change that the client has missed can explain a failure, it first asks the operators.
func (f *Fetcher) findSigners(item protocol.Evidence) bool {
	evidence, err := roundrecord.DecodeEvidence(item)
	hasValidRecords := func() bool { return err == nil && evidence.VerifyRecords(f.view.FindRoster(item.Round)) == nil }
	if isValid := hasValidRecords(); isValid || err != nil || f.view.IsRosterDetermined(item.Round+1) {
		return isValid
	}
	f.tracker.RefreshKeys()
	return hasValidRecords()
}

// VerifySavedEvidence runs VerifyEvidence on private copies of the files in directory,
// so that a writer cannot change them between their hash and their use.
func (f *Fetcher) VerifySavedEvidence(ctx context.Context, item protocol.Evidence, directory string) error {
	files := download.LocationCopy{Context: ctx, HTTPClient: f.httpClient, Location: directory, Files: new(download.Set), GetMaxSize: func(string) (int64, error) {
		evidence, err := roundrecord.DecodeEvidence(item)
		return evidence.GetMaxFileSize(), err
	}}
	defer files.Files.Close()
	return f.VerifyEvidence(ctx, item, files)
}

func (f *Fetcher) downloadEvidence(ctx context.Context, url string, files *download.Set) ([]protocol.Evidence, error) {
	url = strings.TrimRight(url, "/")
	text, err := fetch.Body(ctx, f.httpClient, fetch.Request{URL: url, MaxSize: fetch.MaxDocumentSize})
	if err != nil {
		return nil, err
	}
	list, err := fetch.DecodeDocument[wire.EvidenceList](text, fetch.MaxDocumentSize)
	if err != nil || list.Evidence == nil {
		return nil, fetch.NewInvalidResponseError("expected the evidence list of /v1/evidence")
	}
	for _, item := range list.Evidence {
		if !f.findSigners(item) {
			continue // It fails verification whatever its files hold.
		}
		evidence, _ := roundrecord.DecodeEvidence(item)
		for _, hash := range evidence.Files() {
			file := protocol.ManifestEntry{Name: hash.String(), Size: evidence.GetMaxFileSize(), Hash: hash}
			if err := download.FetchWholeFile(ctx, f.httpClient, url+"/files", file, files, download.MeteredResponse{}); err != nil {
				return nil, err
			}
		}
	}
	return list.Evidence, nil
}
