package format1

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/format1/wikstrom"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// ConfirmBadShuffle returns nil if a list or the proof of stage is invalid.
func ConfirmBadShuffle(
	ctx context.Context, network *protocol.Network, stage roundrecord.StageV1, input, output, proof *io.SectionReader,
) error {
	if checkShuffleSizes(output, proof, stage.RowCount) != nil {
		return nil
	}
	return confirmInvalidProof[*wikstrom.InvalidStageError](ctx, network, input, stage.RowCount, func(committee *decrypt.Committee, list *elgamal.List) error {
		return wikstrom.Verify(ctx, committee.GetPublicKey(), list,
			wikstrom.Stage{Statement: newShuffleStatement(stage, network.ID),
				Output: elgamal.NewList(output, stage.RowCount), Proof: proof})
	})
}

// ConfirmBadShare returns nil if file is not a valid share of input.
func ConfirmBadShare(
	ctx context.Context, network *protocol.Network, share roundrecord.ShareV1, input, file *io.SectionReader,
) error {
	if file.Size() != decrypt.GetShareSizeV1(share.RowCount) {
		return nil
	}
	return confirmInvalidProof[*decrypt.InvalidShareError](ctx, network, input, share.RowCount, func(committee *decrypt.Committee, list *elgamal.List) error {
		return committee.VerifyShare(ctx, newShareStatement(share, network.ID), list,
			decrypt.Share{Operator: share.Operator, Data: file})
	})
}

// confirmInvalidProof returns nil if verifyProof fails with a ProverError on the list
// in input, or if that list is invalid: an honest operator decodes it before it signs.
func confirmInvalidProof[ProverError error](
	ctx context.Context, network *protocol.Network, input *io.SectionReader, rowCount int,
	verifyProof func(*decrypt.Committee, *elgamal.List) error,
) error {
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
	committee, err := roundrecord.DeriveCommittee(network)
	if err != nil {
		return err
	}
	err = verifyProof(committee, list)
	if _, isVerdict := errors.AsType[ProverError](err); isVerdict {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%w: the proof is valid", protocol.ErrInvalidEvidence))
}
