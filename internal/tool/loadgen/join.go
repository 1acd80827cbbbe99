package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// The records of a history's spill tables.
type (
	sentRecord struct {
		id          protocol.SubmissionID
		payloadHash protocol.Hash
		hasReceipt  bool
		isOnTime    bool // A receipt arrived before the cutoff of its label, by the generator's clock.
	}
	inputRecord struct {
		id    protocol.SubmissionID
		round uint64
	}
	outputRecord struct {
		hash  protocol.Hash
		round uint64
	}
	// payloadRecord is a known payload. With isInput, it must be an output of round.
	payloadRecord struct {
		outputRecord
		id      protocol.SubmissionID
		isInput bool
	}
)

// submissionJoin checks P1, P2 and P6 with two partitioned hash joins: of the sent submissions
// with the inputs by ID, and then of their payloads with the outputs by hash.
type submissionJoin struct {
	*History
	// hasKnownRules is false for a round whose amendments are not recorded. A history of an
	// earlier release has none, so P6 skips its rounds after the first amendment.
	hasKnownRules map[uint64]bool

	mutex    sync.Mutex
	result   findings
	payloads spillTable[payloadRecord]
}

// computeFindings returns the findings of the requests and contents, added to those of the merged summaries.
func (h *History) computeFindings(ctx context.Context) (findings, error) {
	if h.joined == nil {
		j := &submissionJoin{History: h, hasKnownRules: map[uint64]bool{}, result: newFindings()}
		defer j.payloads.closeFile()
		j.checkListSizes()
		for _, joinPartition := range []func(int) error{j.joinInputs, j.joinOutputs} {
			if err := parallel.For(ctx, partitionCount, func(_, index int) error { return joinPartition(index) }); err != nil {
				return findings{}, fmt.Errorf("check the history in TMPDIR: %w", err)
			}
		}
		h.joined = new(j.result)
	}
	total := newFindings()
	total.addFindings(h.measured)
	total.addFindings(*h.joined)
	return total, nil
}

// checkListSizes checks that a round has as many outputs as inputs (P2), and that it reaches the
// min_round_size of each of its labels (P6). A label of an earlier release is held only to what that release promised.
func (j *submissionJoin) checkListSizes() {
	for round, lists := range j.lists {
		j.result.ListViolations[round] = violationSet{}
		if len(j.Publications[round]) == 0 {
			continue
		}
		header := j.Publications[round][0].Header
		if lists.inputCount != header.InputCount || lists.outputCount != header.InputCount {
			j.result.addListViolation(round, "P2", "round %d has %d recorded inputs and %d outputs, and its header says %d",
				round, lists.inputCount, lists.outputCount, header.InputCount)
		}
		j.hasKnownRules[round] = header.Configuration == j.Configuration.Hash(round)
		for _, label := range lists.labels {
			settings := j.Configuration.Settings(label)
			if j.hasKnownRules[round] && settings.IsMinSizeEnforced && lists.inputCount < settings.MinRoundSize {
				j.result.addListViolation(round, "P6", "round %d has %d inputs, below min_round_size %d of label %d",
					round, lists.inputCount, settings.MinRoundSize, label)
			}
		}
	}
}

// joinInputs checks P1: every ID is an input at most once, in the round of its label or the next, and every ID
// with a receipt is an input. It also checks that one with a receipt before the cutoff is in that round (P6).
func (j *submissionJoin) joinInputs(partition int) error {
	records, sentErr := j.sent.readPartition(partition)
	inputs, inputErr := j.inputs.readPartition(partition)
	if err := cmp.Or(sentErr, inputErr); err != nil {
		return err
	}
	sentByID := make(map[protocol.SubmissionID]*sentRecord, len(records))
	for i := range records {
		record := &records[i]
		if known := sentByID[record.id]; known != nil {
			record.hasReceipt, record.isOnTime = record.hasReceipt || known.hasReceipt, record.isOnTime || known.isOnTime
		}
		sentByID[record.id] = record
	}
	slices.SortFunc(inputs, func(a, b inputRecord) int { return cmp.Compare(a.round, b.round) })
	found, payloads := newFindings(), make([]payloadRecord, 0, len(sentByID))
	roundByID := make(map[protocol.SubmissionID]uint64, len(inputs))
	for _, input := range inputs {
		id, round := input.id, input.round
		if earlier, isRepeated := roundByID[id]; isRepeated {
			found.addListViolation(round, "P1", "submission %s is an input of round %d and of round %d", id, earlier, round)
		} else if round != id.Label && round != id.Label+1 {
			found.addListViolation(round, "P1", "submission %s is an input of round %d", id, round)
		}
		roundByID[id] = round
		sent := sentByID[id]
		if sent == nil {
			continue
		}
		payloads = append(payloads, payloadRecord{outputRecord{sent.payloadHash, round}, id, true})
		if sent.isOnTime && round == id.Label+1 && j.hasKnownRules[round] &&
			j.Configuration.Settings(id.Label).IsOnTimeEnforced {
			found.Violations.addViolation("P6",
				"submission %s had its receipt before the cutoff, but is an input of round %d", id, round)
		}
	}
	for id, sent := range sentByID {
		if _, isInput := roundByID[id]; isInput {
			continue
		}
		payloads = append(payloads, payloadRecord{outputRecord: outputRecord{hash: sent.payloadHash}})
		if sent.hasReceipt && j.HasContents(id.Label) && j.HasContents(id.Label+1) {
			found.Violations.addViolation("P1", "submission %s has a receipt but is in no recorded round", id)
		} else if sent.hasReceipt {
			addCount(&found.UnconfirmedCounts, id.Label, 1)
		}
	}
	found.SubmissionCount = len(sentByID)
	j.addResults(found, payloads)
	return nil
}

// joinOutputs checks P2: each known payload is an output of a round exactly as often as it is the payload of an input.
func (j *submissionJoin) joinOutputs(partition int) error {
	payloads, payloadErr := j.payloads.readPartition(partition)
	outputs, outputErr := j.outputs.readPartition(partition)
	if err := cmp.Or(payloadErr, outputErr); err != nil {
		return err
	}
	unmatchedCounts := make(map[outputRecord]int, len(outputs))
	for _, output := range outputs {
		unmatchedCounts[output]++
	}
	found, isKnown := newFindings(), make(map[protocol.Hash]bool, len(payloads))
	for _, payload := range payloads {
		isKnown[payload.hash] = true
		if payload.isInput && unmatchedCounts[payload.outputRecord] > 0 {
			unmatchedCounts[payload.outputRecord]--
		} else if payload.isInput {
			found.Violations.addViolation("P2", "round %d has input %s but not its payload", payload.round, payload.id)
		}
	}
	for output, count := range unmatchedCounts {
		for ; count > 0 && isKnown[output.hash]; count-- {
			found.Violations.addViolation("P2", "round %d has an output with hash %s that matches no input",
				output.round, output.hash)
		}
	}
	j.addResults(found, nil)
	return nil
}

// addResults adds what one partition has produced.
func (j *submissionJoin) addResults(found findings, payloads []payloadRecord) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for round, violations := range found.ListViolations { // Unlike generators, partitions see different inputs.
		violations.addSet(j.result.ListViolations[round])
		found.ListViolations[round] = violations
	}
	j.result.addFindings(found)
	for _, payload := range payloads {
		j.payloads.addRecord(payload.hash, payload)
	}
}
