package verify

import (
	"context"
	"errors"

	"petrel.example/petrel/internal/format1"
	"petrel.example/petrel/protocol"
)

// checkCascadeV1 is checkMix for transcript format 1.
func (c *transcriptCheck) checkCascadeV1(ctx context.Context) error {
	cascade := format1.Cascade{
		Network: c.network, Committee: c.committee, Header: c.header.Header, Manifest: c.manifest, Records: c.records,
		Ciphertexts: ciphertextReader{c.files.opened[protocol.SubmissionsFile]}, Files: c.files.opened,
	}
	payloads, err := cascade.Verify(ctx)
	if chainError, isChainError := errors.AsType[*format1.ChainError](err); isChainError {
		return c.classifyChainError(chainError.Err)
	} else if violation, isViolation := errors.AsType[*format1.Violation](err); isViolation {
		return &Failure{Class(violation.Check), c.locateViolation(violation), violation.Err}
	} else if err != nil {
		return err
	}
	c.decrypted.addPayloads(payloads)
	return nil
}

func (c *transcriptCheck) locateViolation(violation *format1.Violation) Location {
	stage, locateIndex := StageDecryption, c.locateShare
	if violation.Check == format1.CheckShuffleRecord || violation.Check == format1.CheckShuffleProof {
		stage, locateIndex = StageShuffle, c.locateShuffle
	}
	if violation.Index == nil {
		return c.locateStage(stage)
	}
	return locateIndex(*violation.Index)
}
