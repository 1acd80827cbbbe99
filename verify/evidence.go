package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/wikstrom"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// Evidence returns nil if evidence proves the misbehaviour that it claims, and a
// *Failure of ClassEvidence if it does not. directory holds each of
// evidence.Files under its hash in hexadecimal; it may be nil if there are none.
func Evidence(ctx context.Context, network *protocol.Network, evidence protocol.Evidence, directory fs.FS) error {
	err := checkEvidence(ctx, network, evidence, directory)
	if errors.Is(err, protocol.ErrInvalidEvidence) || errors.Is(err, protocol.ErrUnsupportedVersion) || errors.Is(err, errFileContent) {
		return Location{Round: evidence.Round}.newFailure(ClassEvidence, "%w", err)
	}
	return err
}

func checkEvidence(ctx context.Context, network *protocol.Network, evidence protocol.Evidence, directory fs.FS) error {
	if err := evidence.VerifyRecords(network); err != nil {
		return err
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
		if err := set.verifyFile(hash.String(), file, hash); err != nil {
			return err
		}
		files = append(files, file)
	}
	switch evidence.Kind {
	case protocol.EvidenceInvalidBatch:
		return confirmInvalidBatch(network, evidence.Batches[0].Header, files[0])
	case protocol.EvidenceBadShuffle:
		return confirmBadShuffle(ctx, network, evidence.Shuffle.Stage, files[0], files[1], files[2])
	case protocol.EvidenceBadShare:
		return confirmBadShare(ctx, network, *evidence.Share, files[0], files[1])
	}
	return nil
}

// confirmInvalidBatch returns nil if no honest source signs header for body.
func confirmInvalidBatch(network *protocol.Network, header protocol.BatchHeader, body *io.SectionReader) error {
	if body.Size() != int64(header.Count)*protocol.SubmissionSize {
		return nil
	}
	encoded, err := readRange(body, 0, int(body.Size()))
	if err != nil || header.IsProvablyInvalid(network, encoded) {
		return err
	}
	return fmt.Errorf("%w: the batch is valid", protocol.ErrInvalidEvidence)
}

// confirmBadShuffle returns nil if a list or the proof of stage is invalid.
func confirmBadShuffle(ctx context.Context, network *protocol.Network, stage protocol.StageV1, input, output, proof *io.SectionReader) error {
	if checkShuffleSizes(output, proof, stage.RowCount) != nil {
		return nil
	}
	return confirmInvalidProof[*wikstrom.InvalidStageError](ctx, network, input, stage.RowCount, func(committee *decrypt.Committee, list *elgamal.List) error {
		return wikstrom.Verify(ctx, committee.GetPublicKey(), list,
			wikstrom.Stage{Statement: stage.ProofStatement(network.ID), Output: elgamal.NewList(output, stage.RowCount), Proof: proof})
	})
}

// confirmBadShare returns nil if file is not a valid share of input.
func confirmBadShare(ctx context.Context, network *protocol.Network, share protocol.ShareV1, input, file *io.SectionReader) error {
	if file.Size() != decrypt.GetShareSizeV1(share.RowCount) {
		return nil
	}
	return confirmInvalidProof[*decrypt.InvalidShareError](ctx, network, input, share.RowCount, func(committee *decrypt.Committee, list *elgamal.List) error {
		return committee.VerifyShare(ctx, share.ProofStatement(network.ID), list, decrypt.Share{Operator: share.Operator, Data: file})
	})
}

// confirmInvalidProof returns nil if verifyProof fails with a ProverError on the list
// in input, or if that list is invalid: an honest operator decodes it before it signs.
func confirmInvalidProof[ProverError error](ctx context.Context, network *protocol.Network, input *io.SectionReader, rowCount int, verifyProof func(*decrypt.Committee, *elgamal.List) error) error {
	if input.Size() != getListSize(rowCount) {
		return nil
	}
	list := elgamal.NewList(input, rowCount)
	err := parallel.ForBlocks(ctx, rowCount, elgamal.BlockRowCount, func(_, start, end int) error {
		return list.ReadRows(new(group.Matrix), new(batch.Buffer), start, end)
	})
	if _, isInputInvalid := errors.AsType[*elgamal.InvalidRowError](err); isInputInvalid {
		return nil
	} else if err != nil {
		return err
	}
	committee, err := network.DeriveCommittee()
	if err != nil {
		return err
	}
	err = verifyProof(committee, list)
	if err == nil {
		return fmt.Errorf("%w: the proof is valid", protocol.ErrInvalidEvidence)
	}
	if _, isProverAtFault := errors.AsType[ProverError](err); isProverAtFault {
		return nil
	}
	return err
}
