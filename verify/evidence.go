package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"petrel.example/petrel/internal/format1"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Evidence returns nil if evidence proves the misbehaviour that it claims, and a
// *Failure of ClassEvidence if it does not. directory holds each file that the
// evidence names, under its content hash in hexadecimal; it may be nil if there are none.
//
// An honest record is invalid under another key, and a network file does not show a later rotation. So
// an accusation of a batch, a shuffle proof or a share after round protocol.KeyDelay needs its key_header
// or ConfiguredEvidence. Otherwise there is no verdict, and the error wraps protocol.ErrUnknownKey.
func Evidence(ctx context.Context, network *protocol.Network, evidence protocol.Evidence, directory fs.FS) error {
	return ConfiguredEvidence(ctx, protocol.NewConfiguration(network), 0, evidence, directory)
}

// ConfiguredEvidence is Evidence with a configuration that includes all amendments up to configuredRound.
// If those have no key epochs, they prove the first key up to round configuredRound+protocol.KeyDelay.
func ConfiguredEvidence(
	ctx context.Context, configuration *protocol.Configuration, configuredRound uint64,
	evidence protocol.Evidence, directory fs.FS,
) error {
	err := checkEvidence(ctx, configuration, configuredRound, evidence, directory)
	if errors.Is(err, protocol.ErrInvalidEvidence) || errors.Is(err, protocol.ErrUnsupportedVersion) || errors.Is(err, errFileContent) {
		return Location{Round: evidence.Round}.newFailure(ClassEvidence, "%w", err)
	}
	return err
}

func checkEvidence(
	ctx context.Context, c *protocol.Configuration, configuredRound uint64, encoded protocol.Evidence, directory fs.FS,
) error {
	network := c.Network().ForRound(encoded.Round)
	evidence, err := roundrecord.DecodeEvidence(encoded)
	if err != nil {
		return err
	}
	if err := evidence.VerifyRecords(network); err != nil {
		return err
	}
	var keyID protocol.Hash
	if evidence.DependsOnKey() {
		if keyID, err = evidence.FindKeyID(c, configuredRound); err != nil {
			return err
		}
	}
	if directory == nil && len(evidence.Files()) > 0 {
		return fmt.Errorf("evidence of kind %s requires a directory with its files", evidence.Kind)
	}
	set := newFileSet(directory)
	defer set.closeFiles()
	var files []*io.SectionReader
	for _, hash := range evidence.Files() {
		file, err := set.openFile(hash.String())
		if err != nil {
			return err
		}
		if err := checkHash(hash.String(), file, hash); err != nil {
			return err
		}
		files = append(files, file)
	}
	if evidence.Version == protocol.TranscriptVersion {
		return confirmMixEvidence(ctx, network, keyID, evidence, set.opened)
	}
	switch evidence.Kind {
	case protocol.EvidenceInvalidBatch:
		return confirmInvalidBatch(network, keyID, evidence.Batches[0].Header, files[0])
	case protocol.EvidenceBadShuffle:
		return format1.ConfirmBadShuffle(ctx, network, evidence.Shuffle.Stage, files[0], files[1], files[2])
	case protocol.EvidenceBadShare:
		return format1.ConfirmBadShare(ctx, network, *evidence.Share, files[0], files[1])
	}
	return nil
}

// confirmInvalidBatch returns nil if no honest source signs header for body.
func confirmInvalidBatch(
	network *protocol.Network, keyID protocol.Hash, header protocol.BatchHeader, body *io.SectionReader,
) error {
	if body.Size() != int64(header.Count)*protocol.SubmissionSize {
		return nil
	}
	encoded, err := readRange(body, 0, int(body.Size()))
	if err != nil || roundrecord.IsBatchProvablyInvalid(header, network, keyID, encoded) {
		return err
	}
	return fmt.Errorf("%w: the batch is valid", protocol.ErrInvalidEvidence)
}

// confirmError returns nil if err, the result of a check, is a Verdict against the
// accused. If the check passed, the evidence fails with successMessage.
func confirmError[Verdict error](err error, successMessage string) error {
	if err == nil {
		return fmt.Errorf("%w: %s", protocol.ErrInvalidEvidence, successMessage)
	}
	if _, isVerdict := errors.AsType[Verdict](err); isVerdict {
		return nil
	}
	return err
}
