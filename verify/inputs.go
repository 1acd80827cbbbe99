package verify

import (
	"context"
	"errors"
	"io"
	"sync"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// submissionBlockSize is the number of submissions that are read and checked together.
const submissionBlockSize = 16384

// checkPreviousDecision checks that the records hold a valid decision of the previous
// round exactly if the input-set rule needs it.
func (c *transcriptCheck) checkPreviousDecision() error {
	location, round, previous := c.locateStage(StageAgreement), c.header.Round, c.records.PreviousDecision
	isNeeded := roundrecord.NeedsPreviousDecision(c.configuration, round)
	switch {
	case c.records.Version == 1 && c.configuration.Settings(round).IsMinSizeEnforced:
		return location.newFailure(ClassFormat, "transcript version 1 in a round that enforces min_round_size")
	case previous == nil && isNeeded:
		return location.newFailure(ClassDecision, "the previous decision is missing")
	case previous == nil:
		return nil
	case !isNeeded:
		return location.newFailure(ClassDecision, "the records have an unexpected previous decision")
	case previous.Round != round-1:
		return location.newFailure(ClassDecision, "the previous decision is for round %d", previous.Round)
	}
	if err := previous.Verify(c.network); err != nil {
		return location.newFailure(ClassDecision, "previous decision: %w", err)
	}
	return nil
}

// checkBatches checks that the batches file holds exactly the candidate tips and
// their ancestors. It returns their headers in order, and a sample of their IDs.
func (c *transcriptCheck) checkBatches() (batches []protocol.BatchHeader, samples []protocol.SubmissionID, err error) {
	location := c.locateStage(StageInputs)
	source := newBatchReader(c.files.opened[protocol.BatchesFile])
	headers := map[roundrecord.Tip]protocol.BatchHeader{}
	for sampleIndex := 0; ; {
		header, ids, err := roundrecord.ReadBatchRecord(source, c.network.OperatorCount())
		switch {
		case err == io.EOF:
			return batches, samples, c.checkLanes(headers)
		case errors.Is(err, protocol.ErrMalformed), errors.Is(err, roundrecord.ErrInvalidBatch):
			return nil, nil, location.newFailure(ClassBatches, "record %d: %w", len(headers), err)
		case err != nil:
			return nil, nil, err
		}
		tip := roundrecord.NewTip(header)
		if _, isRepeated := headers[tip]; isRepeated {
			return nil, nil, location.newFailure(ClassBatches, "repeated batch %s", tip.Hash)
		}
		headers[tip], batches = header, append(batches, header)
		for ; sampleIndex < len(ids); sampleIndex += c.sampling.stride {
			samples = append(samples, ids[sampleIndex])
		}
		sampleIndex -= len(ids)
	}
}

// checkLanes walks from each decided tip to the start of its lane.
func (c *transcriptCheck) checkLanes(headers map[roundrecord.Tip]protocol.BatchHeader) error {
	location := c.locateStage(StageInputs)
	isReached := map[roundrecord.Tip]bool{}
	tips := c.records.Decision.Value.CandidateTips(c.records.PreviousDecision)
	if c.header.IsKeyLost {
		tips = nil // The batches may be lost with the shares.
	}
	for _, tip := range tips {
		for !isReached[tip] {
			header, isPresent := headers[tip]
			if !isPresent {
				return location.newFailure(ClassBatches, "missing batch %s of label %d", tip.Hash, tip.Label)
			}
			isReached[tip] = true
			if header.Sequence == 0 {
				break
			}
			tip.Hash = header.Parent
			if parent, isPresent := headers[tip]; isPresent && !header.IsChildOf(parent) {
				return location.newFailure(ClassBatches, "a batch does not continue the lane of its parent %s", header.Parent)
			}
		}
	}
	if extraCount := len(headers) - len(isReached); extraCount > 0 {
		return location.newFailure(ClassBatches, "%d of the batches are under no decided tip", extraCount)
	}
	return nil
}

// checkPreviousInputs returns a sample of the previous round's inputs.
func (c *transcriptCheck) checkPreviousInputs() (samples []protocol.SubmissionID, err error) {
	location, file := c.locateStage(StageInputs), c.files.opened[protocol.PreviousInputsFile]
	count, root := 0, roundrecord.EmptyRoot()
	if previous := c.records.PreviousHeader; previous != nil {
		count, root = previous.InputCount, previous.InputRoot
	}
	if err := checkSize(protocol.PreviousInputsFile, file, int64(count)*protocol.SubmissionIDSize); err != nil {
		return nil, location.newFailure(ClassPreviousInputs, "%w", err)
	}
	if actualRoot, err := roundrecord.ReadRoot(file, protocol.SubmissionIDSize, count); err != nil {
		return nil, err
	} else if actualRoot != root {
		return nil, location.newFailure(ClassPreviousInputs, "%s does not match the previous header's input root", protocol.PreviousInputsFile)
	}
	for start := 0; start < count; start += c.sampling.stride {
		encoded, err := readIDs(file, start, start+c.sampling.stride+1) // The blocks overlap, for the check of the order.
		if err != nil {
			return nil, err
		}
		ids, err := roundrecord.DecodeInputIDs(encoded)
		if err != nil {
			return nil, location.newFailure(ClassPreviousInputs, "%s, from index %d on: %w",
				protocol.PreviousInputsFile, start, err)
		}
		samples = append(samples, ids[0])
	}
	return samples, nil
}

// checkSubmissions checks that submission i has input ID i, a valid proof and a
// valid issuer signature. The ID covers the label.
func (c *transcriptCheck) checkSubmissions(ctx context.Context) error {
	file := c.files.opened[protocol.SubmissionsFile]
	if err := checkSize(protocol.SubmissionsFile, file, int64(c.header.InputCount)*protocol.SubmissionSize); err != nil {
		return c.locateStage(StageInputs).newFailure(ClassSubmissionList, "%w", err)
	}
	for _, rows := range c.part.ListRows(c.part.Index) {
		for start := rows.Start; start < rows.End && ctx.Err() == nil; start += submissionBlockSize {
			if err := c.checkSubmissionBlock(start, min(submissionBlockSize, rows.End-start)); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (c *transcriptCheck) checkSubmissionBlock(start, count int) error {
	body, err := readRange(c.files.opened[protocol.SubmissionsFile], int64(start)*protocol.SubmissionSize, count*protocol.SubmissionSize)
	if err != nil {
		return err
	}
	encodedIDs, err := readRange(c.files.opened[protocol.InputsFile], int64(start)*protocol.SubmissionIDSize, count*protocol.SubmissionIDSize)
	if err != nil {
		return err
	}
	submissions, splitErr := roundrecord.SplitSubmissions(body)
	ids, decodeErr := roundrecord.DecodeIDs(encodedIDs)
	if err := errors.Join(splitErr, decodeErr); err != nil {
		return err
	}
	for i, verdict := range c.configuration.VerifySubmissions(submissions) {
		class := ClassSubmissionProof
		if submissions[i].ID(c.network.ID) != ids[i] {
			class, verdict = ClassSubmissionList, errors.New("the submission at this index has another ID")
		} else if errors.Is(verdict, protocol.ErrUnauthorized) {
			class = ClassSubmissionIssuer
		}
		if verdict != nil {
			return c.locateStage(StageInputs).newFailure(class, "input %d (%s): %w", start+i, ids[i], verdict)
		}
	}
	return nil
}

// ciphertextReader presents a submissions file as the list of its ciphertexts.
type ciphertextReader struct{ submissions io.ReaderAt }

// submissionBuffers holds the read buffers of ciphertextReader.
var submissionBuffers = sync.Pool{New: func() any { return new([128 * protocol.SubmissionSize]byte) }}

func (r ciphertextReader) ReadAt(destination []byte, offset int64) (count int, err error) {
	buffer := submissionBuffers.Get().(*[128 * protocol.SubmissionSize]byte)
	defer submissionBuffers.Put(buffer)
	row, rowOffset := offset/protocol.CiphertextSize, offset%protocol.CiphertextSize
	for count < len(destination) {
		if err != nil {
			return count, err
		}
		var size int
		size, err = r.submissions.ReadAt(buffer[:], row*protocol.SubmissionSize)
		for rest := buffer[:size]; len(rest) >= protocol.SubmissionSize; rest = rest[protocol.SubmissionSize:] {
			count += copy(destination[count:], (*protocol.Submission)(rest).Ciphertext()[rowOffset:])
			row, rowOffset = row+1, 0
		}
	}
	return count, nil
}
