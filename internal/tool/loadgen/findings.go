package loadgen

import (
	"cmp"
	"fmt"
	"slices"
)

// maxListedViolations limits the listed violations of each promise.
const maxListedViolations = 20

// Violation is one way in which a history breaks a promise.
type Violation struct {
	Promise string `json:"promise"`
	Detail  string `json:"detail"`
}

// violationSet counts violations, and lists those of each promise that sort first. So
// the result does not depend on the order of the additions.
type violationSet struct {
	Count  int         `json:"count,omitempty"`
	Listed []Violation `json:"listed,omitempty"`
}

func (s *violationSet) addViolation(promise, format string, arguments ...any) {
	s.addSet(violationSet{1, []Violation{{promise, fmt.Sprintf(format, arguments...)}}})
}

func (s *violationSet) addSet(added violationSet) {
	s.Count += added.Count
	for _, violation := range added.Listed {
		findIndex := func(target Violation) int {
			index, _ := slices.BinarySearchFunc(s.Listed, target, func(a, b Violation) int {
				return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Detail, b.Detail))
			})
			return index
		}
		s.Listed = slices.Insert(s.Listed, findIndex(violation), violation)
		excessIndex := findIndex(Violation{Promise: violation.Promise}) + maxListedViolations
		if excessIndex < len(s.Listed) && s.Listed[excessIndex].Promise == violation.Promise {
			s.Listed = slices.Delete(s.Listed, excessIndex, excessIndex+1)
		}
	}
}

// findings is all that a report needs from requests and contents. Its size does not grow with the
// submissions, and the findings of generators with different submissions add up.
type findings struct {
	SubmissionCount  int                  `json:"submission_count"`
	Outcomes         map[string]int       `json:"outcomes,omitempty"`
	CopyOutcomes     map[string]int       `json:"copy_outcomes,omitempty"`
	LatenciesByLabel map[uint64]histogram `json:"latencies_by_label,omitempty"`
	FailureLatencies histogram            `json:"failure_latencies,omitempty"`
	LookupOutcomes   map[string]int       `json:"lookup_outcomes,omitempty"`
	// LookupLatencies covers the lookups with a verified proof, and UnprovedLookupLatencies all others.
	LookupLatencies         histogram `json:"lookup_latencies,omitempty"`
	UnprovedLookupLatencies histogram `json:"unproved_lookup_latencies,omitempty"`
	// RoundLookupLatencies is the part of LookupLatencies with LookupRecord.IsDuringRound.
	RoundLookupLatencies histogram `json:"round_lookup_latencies,omitempty"`
	// UnconfirmedCounts has, by label, the receipts in no recorded round, if one of their two rounds is not recorded.
	UnconfirmedCounts map[uint64]int `json:"unconfirmed_counts,omitempty"`
	// Violations are those that concern the generator's own submissions.
	Violations violationSet `json:"violations"`
	// ListViolations has an entry for each recorded round, with what every generator finds in its lists alone.
	ListViolations map[uint64]violationSet `json:"list_violations,omitempty"`
}

func newFindings() findings {
	return findings{
		Outcomes: map[string]int{}, CopyOutcomes: map[string]int{},
		LatenciesByLabel: map[uint64]histogram{}, ListViolations: map[uint64]violationSet{},
	}
}

func (f *findings) addMeasurement(request RequestRecord, submission SubmissionRecord) {
	if request.IsCopy {
		f.CopyOutcomes[submission.Outcome]++
		return
	}
	f.Outcomes[submission.Outcome]++
	latency := request.CompletedAt.Sub(request.ScheduledAt)
	if submission.Outcome != OutcomeReceipt {
		f.FailureLatencies.addSample(latency)
		return
	}
	latencies := f.LatenciesByLabel[submission.ID.Label]
	latencies.addSample(latency)
	f.LatenciesByLabel[submission.ID.Label] = latencies
}

// addFindings shares no memory with added.
func (f *findings) addFindings(added findings) {
	f.SubmissionCount += added.SubmissionCount
	addCounts(&f.Outcomes, added.Outcomes)
	addCounts(&f.CopyOutcomes, added.CopyOutcomes)
	addCounts(&f.FailureLatencies, added.FailureLatencies)
	addCounts(&f.LookupOutcomes, added.LookupOutcomes)
	addCounts(&f.LookupLatencies, added.LookupLatencies)
	addCounts(&f.RoundLookupLatencies, added.RoundLookupLatencies)
	addCounts(&f.UnprovedLookupLatencies, added.UnprovedLookupLatencies)
	addCounts(&f.UnconfirmedCounts, added.UnconfirmedCounts)
	for label, addedLatencies := range added.LatenciesByLabel {
		latencies := f.LatenciesByLabel[label]
		addCounts(&latencies, addedLatencies)
		f.LatenciesByLabel[label] = latencies
	}
	f.Violations.addSet(added.Violations)
	// Generators read the same lists, but only one that has the round before also finds the repeated inputs.
	for round, violations := range added.ListViolations {
		if violations.Count >= f.ListViolations[round].Count {
			f.ListViolations[round] = violationSet{violations.Count, slices.Clone(violations.Listed)}
		}
	}
}

func (f *findings) addListViolation(round uint64, promise, format string, arguments ...any) {
	violations := f.ListViolations[round]
	violations.addViolation(promise, format, arguments...)
	f.ListViolations[round] = violations
}
