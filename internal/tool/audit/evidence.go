package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

const maxEvidenceFileSize = 16 << 20

// ErrEvidenceFile marks an evidence file that cannot be read or parsed.
var ErrEvidenceFile = errors.New("bad evidence file")

// VerifyEvidence checks each item of evidence at location and passes the valid
// ones to handleEvidence. location is the URL of an operator's /v1/evidence, or
// a file with that document or one of its items, in one directory with the files that
// the evidence names by hash. The file can also be the output of a command that found a fork.
func VerifyEvidence(
	ctx context.Context, source *client.Client, location string, handleEvidence func(protocol.Evidence) error,
) error {
	verifyItems := func(items []protocol.Evidence, files fs.FS) error {
		return verifyEach(items, handleEvidence, func(evidence protocol.Evidence) (protocol.Evidence, error) {
			return evidence, source.Transcripts().VerifyEvidence(ctx, evidence, files)
		})
	}
	if wire.IsURL(location) {
		return source.Transcripts().ReadEvidence(ctx, location, verifyItems)
	}
	text, err := textfile.ReadFile(location, maxEvidenceFileSize)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrEvidenceFile, err)
	}
	forks, err := parseForkReports(text)
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrEvidenceFile, location, err)
	} else if len(forks) > 0 {
		return verifyEach(forks, handleEvidence, func(pair headerPair) (protocol.Evidence, error) { return verifyFork(ctx, source, pair) })
	}
	items, err := parseEvidence(text)
	if err != nil {
		return fmt.Errorf("%w: %s holds neither a fork report nor an operator's evidence: %w", ErrEvidenceFile, location, err)
	}
	return verifyEach(items, handleEvidence, func(evidence protocol.Evidence) (protocol.Evidence, error) {
		return evidence, source.Transcripts().VerifySavedEvidence(ctx, evidence, filepath.Dir(location))
	})
}

// verifyEach passes the valid items to handleEvidence, and returns the failures of the others.
func verifyEach[T any](items []T, handleEvidence func(protocol.Evidence) error, verifyItem func(T) (protocol.Evidence, error)) error {
	var failures []error
	for index, item := range items {
		if evidence, err := verifyItem(item); err != nil {
			failures = append(failures, fmt.Errorf("item %d: %w", index+1, err))
		} else if err := handleEvidence(evidence); err != nil {
			return err
		}
	}
	return errors.Join(failures...)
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
