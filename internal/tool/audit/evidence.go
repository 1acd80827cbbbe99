package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

const maxEvidenceFileSize = 16 << 20

// ErrEvidenceFile marks an evidence file that cannot be read or parsed.
var ErrEvidenceFile = errors.New("bad evidence file")

// VerifyEvidence checks each item of evidence at location and passes the valid
// ones to handleEvidence. location is the URL of an operator's /v1/evidence, or
// a file with that document or one of its items, in one directory with the files that
// the evidence names by hash.
func VerifyEvidence(ctx context.Context, source *client.Client, location string, handleEvidence func(protocol.Evidence) error) error {
	verifyItems := func(items []protocol.Evidence, files fs.FS) (failures error) {
		for index, evidence := range items {
			if err := verify.Evidence(ctx, source.Network(), evidence, files); err != nil {
				failures = errors.Join(failures, fmt.Errorf("item %d: %w", index+1, err))
			} else if err := handleEvidence(evidence); err != nil {
				return err
			}
		}
		return failures
	}
	if wire.IsURL(location) {
		return source.ReadEvidence(ctx, location, verifyItems)
	}
	text, err := textfile.ReadFile(location, maxEvidenceFileSize)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrEvidenceFile, err)
	}
	items, err := parseEvidence(text)
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrEvidenceFile, location, err)
	}
	return verifyItems(items, os.DirFS(filepath.Dir(location)))
}

// parseEvidence parses a list of evidence or a single item.
func parseEvidence(text []byte) ([]protocol.Evidence, error) {
	var members map[string]json.RawMessage
	if err := textfile.DecodeJSON(text, &members); err != nil {
		return nil, err
	}
	if _, isList := members["evidence"]; isList {
		var list wire.EvidenceList
		err := textfile.DecodeJSON(text, &list)
		return list.Evidence, err
	}
	items := make([]protocol.Evidence, 1)
	return items, textfile.DecodeJSON(text, &items[0])
}
