package client

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// ExportEvidence returns the evidence at url, an operator's /v1/evidence, and
// saves the files that it needs in directory. Pass each item to verify.Evidence.
func (c *Client) ExportEvidence(ctx context.Context, url, directory string) ([]protocol.Evidence, error) {
	if err := os.MkdirAll(filepath.Join(directory, partialDirectory), 0o755); err != nil {
		return nil, err
	}
	defer os.RemoveAll(filepath.Join(directory, partialDirectory))
	files := &downloadSet{directory: filepath.Clean(directory)}
	defer files.closeFiles()
	return c.downloadEvidence(ctx, url, files)
}

// ReadEvidence is like ExportEvidence, but passes the items and their files to useEvidence.
// The files are scratch files, as those of a Transcript are, and end with the call.
func (c *Client) ReadEvidence(ctx context.Context, url string, useEvidence func(items []protocol.Evidence, files fs.FS) error) error {
	files := new(downloadSet)
	defer files.closeFiles()
	items, err := c.downloadEvidence(ctx, url, files)
	if err != nil {
		return err
	}
	return useEvidence(items, files)
}

// VerifySavedEvidence runs verify.Evidence on private copies of the files in directory,
// so that a writer cannot change them between their hash and their use.
func (c *Client) VerifySavedEvidence(ctx context.Context, item protocol.Evidence, directory string) error {
	files := locationCopy{ctx, c, directory, new(downloadSet), func(string) (int64, error) {
		evidence, err := roundrecord.DecodeEvidence(item)
		return evidence.GetMaxFileSize(), err
	}}
	defer files.files.closeFiles()
	return verify.Evidence(ctx, c.network, item, files)
}

func (c *Client) downloadEvidence(ctx context.Context, url string, files *downloadSet) ([]protocol.Evidence, error) {
	url = strings.TrimRight(url, "/")
	text, err := fetchBody(ctx, c.httpClient, httpRequest{url: url, maxSize: maxDocumentSize})
	if err != nil {
		return nil, err
	}
	list, err := decodeDocument[wire.EvidenceList](text, maxDocumentSize)
	if err != nil || list.Evidence == nil {
		return nil, newInvalidResponseError("expected the evidence list of /v1/evidence")
	}
	for _, item := range list.Evidence {
		evidence, err := roundrecord.DecodeEvidence(item)
		if err != nil || evidence.VerifyRecords(c.verifier) != nil {
			continue // It fails verification whatever its files hold.
		}
		for _, hash := range evidence.Files() {
			file := protocol.ManifestEntry{Name: hash.String(), Size: evidence.GetMaxFileSize(), Hash: hash}
			if err := c.downloadWholeFile(ctx, url+"/files", file, files, meteredResponse{}); err != nil {
				return nil, err
			}
		}
	}
	return list.Evidence, nil
}
