package client

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// ExportEvidence returns the evidence at url, an operator's /v1/evidence, and
// saves the files that it needs in directory. Pass each item to verify.Evidence.
func (c *Client) ExportEvidence(ctx context.Context, url, directory string) ([]protocol.Evidence, error) {
	url = strings.TrimRight(url, "/")
	text, err := fetchBody(ctx, c.httpClient, httpRequest{url: url, maxSize: maxDocumentSize})
	if err != nil {
		return nil, err
	}
	var list wire.EvidenceList
	if json.Unmarshal(text, &list) != nil || list.Evidence == nil {
		return nil, newInvalidResponseError("expected the evidence list of /v1/evidence")
	}
	if err := os.MkdirAll(filepath.Join(directory, partialDirectory), 0o755); err != nil {
		return nil, err
	}
	defer os.RemoveAll(filepath.Join(directory, partialDirectory))
	for _, item := range list.Evidence {
		evidence, err := roundrecord.DecodeEvidence(item)
		if err != nil || evidence.VerifyRecords(c.verifier) != nil {
			continue // It fails verification whatever its files hold.
		}
		for _, hash := range evidence.Files() {
			file := protocol.ManifestEntry{Name: hash.String(), Size: evidence.GetMaxFileSize(), Hash: hash}
			if err := c.downloadFile(ctx, url+"/files", file, directory); err != nil {
				return nil, err
			}
		}
	}
	return list.Evidence, nil
}
