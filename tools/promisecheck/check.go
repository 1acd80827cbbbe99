package main

// This file checks the record against the promises. Every check also holds for an incomplete record.

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"time"
)

const (
	publicationLimit = 180 * time.Second
	replyLimit       = 3 * time.Second
	clockTolerance   = 2 * time.Second
)

func compareIDs(a, b submissionID) int { return bytes.Compare(a[:], b[:]) }

func containsID(sortedIDs []submissionID, id submissionID) bool {
	_, isFound := slices.BinarySearchFunc(sortedIDs, id, compareIDs)
	return isFound
}

func (r *record) checkAll() {
	r.hasAllFaults = true
	for number := 1; number < len(r.rounds); number++ {
		if r.checkRound(number); number >= r.firstLabel {
			r.checkDeadline(number)
		}
	}
	r.checkLookups()
}

func (r *record) checkRound(number int) {
	round, previous := &r.rounds[number], &r.rounds[number-1]
	if round.header != nil && previous.header != nil && round.header.Previous != previous.header.Hash {
		r.addViolation("P3", "the header of round %d does not continue that of round %d", number, number-1)
	}
	if r.checkKeys(number); number < r.firstLabel {
		return
	}
	if round.content != nil {
		r.checkContent(number)
		r.checkOnTimeReceipts(number)
	}
	if round.content != nil && previous.content != nil {
		for _, s := range previous.submissions {
			if s.hasReceipt && r.findRound(s.id) == 0 {
				r.addViolation("P1", "%v (index %d) has a receipt, and is in neither round %d nor %d", s.id, s.index, number-1, number)
			}
		}
	}
	r.checkDelay(number)
	r.checkAttempts(number)
	r.checkMinimum(number)
}

// findRound returns the first of the two permitted rounds that has id as an input, or 0.
func (r *record) findRound(id submissionID) int {
	for number := id.getLabel(); number <= id.getLabel()+1 && number < len(r.rounds); number++ {
		if c := r.rounds[number].content; c != nil && containsID(c.inputs, id) {
			return number
		}
	}
	return 0
}

// checkContent requires each input to appear once, in a permitted round, and the outputs to be the inputs' payloads.
func (r *record) checkContent(number int) {
	c := r.rounds[number].content
	surplus := map[hash]int{} // For each payload, its outputs minus its inputs.
	for _, payloadHash := range c.outputs {
		surplus[payloadHash]++
	}
	for index, id := range c.inputs {
		if index > 0 && compareIDs(c.inputs[index-1], id) >= 0 || r.findRound(id) != number {
			r.addViolation("P1", "input %v of round %d is repeated, out of order or outside its two rounds", id, number)
		}
		// The counts are equal, so if every input has its output, there is no other output.
		if s := r.submissions[id]; s != nil {
			if surplus[s.payloadHash]--; surplus[s.payloadHash] < 0 {
				r.addViolation("P2", "round %d has another output instead of the payload of its input %v", number, id)
			}
		} else if id.getLabel() >= r.firstLabel {
			r.addViolation("P2", "round %d has the input %v, which was never sent", number, id)
		}
	}
	if !c.isSorted {
		r.addViolation("P6", "the outputs of round %d are not sorted", number)
	}
	if count := len(c.inputs); count > 0 && count < r.network.MinRoundSize {
		r.addViolation("P6", "round %d has %d inputs, below min_round_size", number, count)
	}
}

// checkOnTimeReceipts requires every submission with a receipt before the round's cutoff to be in that round.
func (r *record) checkOnTimeReceipts(number int) {
	round := &r.rounds[number]
	for _, s := range round.submissions {
		if s.isOnTime && !containsID(round.content.inputs, s.id) {
			r.addViolation("P6", "%v (index %d) had its receipt before the cutoff, and is not in round %d", s.id, s.index, number)
		}
	}
}

// countCover returns the most submissions that a round could have published with one of label when a was answered.
func (r *record) countCover(label int, a attempt) int {
	previousCount := a.sentCounts[0]
	if c := r.rounds[label-1].content; c != nil { // What its own round published is no cover.
		first, _ := slices.BinarySearchFunc(c.inputs, label-1, func(id submissionID, label int) int { return id.getLabel() - label })
		previousCount -= len(c.inputs) - first
	}
	return a.sentCounts[1] + max(previousCount, a.sentCounts[2])
}

// checkMinimum requires a label to get awaiting_submissions, and no receipt, until one of its rounds can reach min_round_size.
func (r *record) checkMinimum(label int) {
	round, minimum := &r.rounds[label], r.network.MinRoundSize
	if round.header == nil { // The label's rules are not known yet.
		return
	}
	hasAwaited := false
	for _, a := range round.attempts {
		coverCount := r.countCover(label, a)
		if a.status == http.StatusOK && coverCount < minimum {
			r.addViolation("minimum", "operator %d gave a receipt for label %d after %d submissions for its round", a.operator, label, coverCount)
		}
		if p := a.awaiting; p != nil {
			hasAwaited = true
			if a.status != http.StatusTooManyRequests || p.Code != "overloaded" || p.MinRoundSize != minimum || p.SubmissionCount > min(coverCount, minimum-1) {
				r.addViolation("awaiting", "operator %d answered %d %+v for label %d after %d submissions for its round", a.operator, a.status, *p, label, coverCount)
			}
		}
	}
	isClosed := label+1 < len(r.rounds) && r.rounds[label+1].content != nil
	isWhole := round.sentCount >= len(round.submissions) // Otherwise the back end was late, and the rest went out after the cutoff.
	if isClosed && isWhole && !hasAwaited && round.sentCount > 0 && round.sentCount < minimum && round.countReceipts() == 0 && r.isEveryOperatorReady(label) {
		r.addViolation("awaiting", "label %d has %d submissions, and no refusal said awaiting_submissions", label, round.sentCount)
	}
}

// isEveryOperatorReady reports whether all probes succeeded while label was open.
func (r *record) isEveryOperatorReady(label int) bool {
	for _, operator := range r.network.getRoster(label).members {
		if !r.hasOnlyStatuses(operator, r.network.getCutoff(label-1), r.network.getCutoff(label), http.StatusOK) {
			return false
		}
	}
	return true
}

// getQuorumDelay returns the time from the round's cutoff until a quorum of operators is in times, or until now.
func (r *record) getQuorumDelay(number int, times map[int]time.Time) time.Duration {
	if len(times) < r.network.getQuorum(number) {
		return time.Since(r.network.getCutoff(number))
	}
	return slices.SortedFunc(maps.Values(times), time.Time.Compare)[r.network.getQuorum(number)-1].Sub(r.network.getCutoff(number))
}

func compareProbeEnd(p probe, t time.Time) int { return p.end.Compare(t) }

// hasOnlyStatuses reports whether each probe of operator, from the last before start to the last before end, had one of statuses.
func (r *record) hasOnlyStatuses(operator int, start, end time.Time, statuses ...int) bool {
	probes := r.probes[operator]
	first, _ := slices.BinarySearchFunc(probes, start, compareProbeEnd)
	last, _ := slices.BinarySearchFunc(probes, end, compareProbeEnd)
	return first > 0 && !slices.ContainsFunc(probes[first-1:max(first, last)], func(p probe) bool { return !slices.Contains(statuses, p.status) })
}

// listStableOperators returns those whose probes had only the given statuses from the round's cutoff to its publication.
// The interval ends before publicationLimit, because a late round can itself make operators unready.
func (r *record) listStableOperators(number int, statuses ...int) (operators []int) {
	cutoff := r.network.getCutoff(number)
	end := cutoff.Add(min(r.getQuorumDelay(number, r.rounds[number].headerTimes), publicationLimit-clockTolerance))
	for _, operator := range r.network.getRoster(number).members {
		if r.hasOnlyStatuses(operator, cutoff, end, statuses...) {
			operators = append(operators, operator)
		}
	}
	return operators
}

func (r *record) checkDelay(number int) {
	times := r.rounds[number].headerTimes
	if ready := r.listStableOperators(number, http.StatusOK); len(ready) >= r.network.getQuorum(number) && r.getQuorumDelay(number, times) > publicationLimit {
		r.addViolation("P4", "round %d took over %v although operators %v stayed ready", number, publicationLimit, ready)
	}
	for operator, servedAt := range times {
		if servedAt.Add(clockTolerance).Before(r.network.getCutoff(number)) {
			r.addViolation("P6", "operator %d served round %d before its cutoff", operator, number)
		}
	}
}

// getResponsiveTime returns the duration of a without the time for which its operator may have been paused or
// unreachable: that of each concurrent probe that failed or took over pollInterval, and the interval before it.
// It returns 0 until a probe has ended after a.
func (r *record) getResponsiveTime(a attempt) time.Duration {
	probes, duration := r.probes[a.operator], a.end.Sub(a.start)
	first, _ := slices.BinarySearchFunc(probes, a.start, compareProbeEnd)
	for _, p := range probes[first:] {
		if elapsed := p.end.Sub(p.start); p.status < 0 || elapsed > pollInterval {
			duration -= elapsed + pollInterval
		}
		if !p.end.Before(a.end) {
			return duration
		}
	}
	return 0
}

// isRecoveringThroughout reports whether each probe of a's operator had the code recovering, from the last that ended
// before a to the first that started after it.
func (r *record) isRecoveringThroughout(a attempt) bool {
	probes := r.probes[a.operator]
	first, _ := slices.BinarySearchFunc(probes, a.start, compareProbeEnd)
	for index := first - 1; index >= 0 && index < len(probes) && probes[index].code == "recovering"; index++ {
		if probes[index].start.After(a.end) {
			return true
		}
	}
	return false
}

func (r *record) checkAttempts(label int) {
	for _, a := range r.rounds[label].attempts {
		// Only coordinators are probed, so nothing else shows that a worker was paused.
		mayBePaused := a.isAtWorker && (!r.hasAllFaults || r.hasFault(a.operator, a.start, a.end))
		elapsed := a.end.Sub(a.start)
		if elapsed > replyLimit && a.status != statusConnectionError && !mayBePaused && r.getResponsiveTime(a) > replyLimit {
			r.addViolation("reply", "operator %d kept answering /readyz, but held a submission with label %d for %v (status %d)",
				a.operator, label, elapsed.Round(10*time.Millisecond), a.status)
		}
		switch a.status {
		case statusConnectionError:
		case http.StatusOK:
			if r.isRecoveringThroughout(a) {
				r.addViolation("unready", "operator %d gave a receipt for label %d while /readyz answered recovering", a.operator, label)
			}
		case statusTimeout:
			if !mayBePaused && r.hasOnlyStatuses(a.operator, a.start, a.end, http.StatusServiceUnavailable) {
				r.addViolation("P4", "operator %d answered /readyz with 503, but let a submission with label %d time out", a.operator, label)
			}
		case http.StatusGone:
			if a.end.Before(r.network.getCutoff(label)) {
				r.addViolation("P4", "operator %d refused label %d as expired before its cutoff", a.operator, label)
			}
		default:
			if !a.hasRetryAfter {
				r.addViolation("P4", "operator %d refused a valid submission with label %d with status %d and no Retry-After", a.operator, label, a.status)
			}
		}
	}
}

func (r *record) checkLookups() {
	for _, l := range r.lookups {
		actual, hasReceipt := r.findRound(l.id), r.submissions[l.id].hasReceipt
		isDecided := actual != 0 || r.rounds[l.id.getLabel()].content != nil && r.rounds[l.id.getLabel()+1].content != nil
		if l.status == "expired" && (actual != 0 || hasReceipt) || l.status == "published" && isDecided && l.round != actual {
			r.addViolation("lookup", "operator %d reported %v as %s (round %d); actual round %d, receipt %t", l.operator, l.id, l.status, l.round, actual, hasReceipt)
		}
	}
}
