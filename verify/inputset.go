package verify

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// idSampling divides the recomputation of the input set into passes over the batches file, one for each interval
// of IDs. A sample of one in stride IDs gives the bounds, so a pass holds about stride·samplesPerPass IDs.
type idSampling struct{ stride, samplesPerPass int }

// defaultSampling holds 84 MB of IDs in a pass.
var defaultSampling = idSampling{stride: 1024, samplesPerPass: 2048}

// idSources describes the two files from which the input set follows.
type idSources struct {
	batches          []protocol.BatchHeader // In the order of the file.
	candidateSamples []protocol.SubmissionID
	previousSamples  []protocol.SubmissionID // Sample i is the previous input at index i·stride.
}

// idInterval is the IDs from start up to end. A nil end is unbounded.
type idInterval struct {
	start protocol.SubmissionID
	end   *protocol.SubmissionID
}

// checkInputSet recomputes the input set from the decisions.
func (c *transcriptCheck) checkInputSet(ctx context.Context) (err error) {
	var sources idSources
	if err := c.checkPreviousDecision(); err != nil {
		return err
	} else if sources.batches, sources.candidateSamples, err = c.checkBatches(); err != nil {
		return err
	} else if sources.previousSamples, err = c.checkPreviousInputs(); err != nil {
		return err
	}
	file, round := c.files.opened[protocol.InputsFile], c.header.Round
	hasExpectedSize := file.Size() == int64(c.header.InputCount)*protocol.SubmissionIDSize
	isFileEqual := hasExpectedSize
	var ids []protocol.SubmissionID
	eligibleCount, previousLabelCount := 0, 0
	needsOneInterval := roundrecord.HoldsBackReserve(c.configuration, round)
	for _, interval := range sources.listIntervals(c.sampling.samplesPerPass, needsOneInterval) {
		if ids, err = c.selectEligibleIDs(ctx, sources, interval, ids[:0]); err != nil {
			return err
		}
		if isFileEqual {
			inputs := ids[:min(len(ids), max(c.header.InputCount-eligibleCount, 0))]
			if isFileEqual, err = hasIDsAt(file, eligibleCount, inputs); err != nil {
				return err
			}
		}
		eligibleCount += len(ids)
		previousLabelCount += roundrecord.CountEarlierLabels(ids, round)
	}
	location := c.locateStage(StageInputs)
	inputCount := roundrecord.CountInputs(c.configuration, round, eligibleCount, previousLabelCount)
	if inputCount != c.header.InputCount {
		return location.newFailure(ClassInputSet, "the header has %d inputs, the decision gives %d",
			c.header.InputCount, inputCount)
	}
	var fileRoot protocol.Hash
	if hasExpectedSize {
		if fileRoot, err = roundrecord.ReadRoot(file, protocol.SubmissionIDSize, inputCount); err != nil {
			return err
		}
	}
	if hasHeaderRoot := hasExpectedSize && fileRoot == c.header.InputRoot; hasHeaderRoot != isFileEqual {
		return location.newFailure(ClassInputSet, "the header's input root is not that of the decided inputs")
	} else if !isFileEqual {
		return location.newFailure(ClassInputSet, "%s does not hold the decided inputs", protocol.InputsFile)
	}
	return nil
}

// listIntervals returns ascending intervals that together have each ID once.
func (s idSources) listIntervals(samplesPerPass int, needsOneInterval bool) []idInterval {
	samples := slices.Concat(s.candidateSamples, s.previousSamples)
	slices.SortFunc(samples, protocol.SubmissionID.Compare)
	intervals := []idInterval{{}}
	for index := samplesPerPass; index < len(samples) && !needsOneInterval; index += samplesPerPass {
		intervals[len(intervals)-1].end = &samples[index]
		intervals = append(intervals, idInterval{start: samples[index]})
	}
	return intervals
}

// selectEligibleIDs is roundrecord.SelectEligibleIDs for the IDs in interval. It reuses the memory of candidates.
func (c *transcriptCheck) selectEligibleIDs(
	ctx context.Context, sources idSources, interval idInterval, candidates []protocol.SubmissionID,
) ([]protocol.SubmissionID, error) {
	stride := c.sampling.stride
	candidates = slices.Grow(candidates, min(len(sources.candidateSamples), c.sampling.samplesPerPass*9/8)*stride)
	source := newBatchReader(c.files.opened[protocol.BatchesFile])
	var record []byte
	for _, header := range sources.batches {
		size := roundrecord.GetBatchRecordSize(header)
		record = slices.Grow(record[:0], size)[:size]
		if _, err := io.ReadFull(source, record); err != nil {
			return nil, fmt.Errorf("%s: %w", protocol.BatchesFile, err)
		} else if err := ctx.Err(); err != nil {
			return nil, err
		}
		for encoded := range slices.Chunk(record[size-header.Count*protocol.SubmissionIDSize:], protocol.SubmissionIDSize) {
			id := roundrecord.DecodeID(encoded)
			if id.Compare(interval.start) >= 0 && (interval.end == nil || id.Compare(*interval.end) < 0) {
				candidates = append(candidates, id)
			}
		}
	}
	// The previous inputs between the two samples around interval include all of those in it.
	firstSample, _ := slices.BinarySearchFunc(sources.previousSamples, interval.start, protocol.SubmissionID.Compare)
	endSample := len(sources.previousSamples)
	if interval.end != nil {
		endSample, _ = slices.BinarySearchFunc(sources.previousSamples, *interval.end, protocol.SubmissionID.Compare)
	}
	encoded, err := readIDs(c.files.opened[protocol.PreviousInputsFile], max(firstSample-1, 0)*stride, endSample*stride)
	if err != nil {
		return nil, err
	}
	previous, err := roundrecord.DecodeIDs(encoded)
	return roundrecord.SelectEligibleIDs(c.configuration, c.header.Round, candidates, previous), err
}

func newBatchReader(file *io.SectionReader) io.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(file, 0, file.Size()), 256<<10)
}

// readIDs returns the encoded IDs from the index start up to end, or up to the end of file.
func readIDs(file *io.SectionReader, start, end int) ([]byte, error) {
	offset := int64(start) * protocol.SubmissionIDSize
	return readRange(file, offset, int(min(int64(end)*protocol.SubmissionIDSize, file.Size())-offset))
}

// hasIDsAt reports whether file holds ids from the index start on.
func hasIDsAt(file *io.SectionReader, start int, ids []protocol.SubmissionID) (bool, error) {
	for block := range slices.Chunk(ids, submissionBlockSize) {
		encoded, err := readIDs(file, start, start+len(block))
		if err != nil || !bytes.Equal(encoded, roundrecord.EncodeIDs(block)) {
			return false, err
		}
		start += len(block)
	}
	return true, nil
}
