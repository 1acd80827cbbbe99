package main

// This file records what each operator serves.

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"net/http"
	"time"
)

const pollInterval = 500 * time.Millisecond

// pollReadiness probes /readyz until the process exits. It makes no other request, because
// a gap between two probes would hide a pause of the operator.
func (r *recorder) pollReadiness(e *endpoint) {
	go r.pollLatestRound(e)
	for ; ; time.Sleep(pollInterval) {
		result := e.roundTrip(http.MethodGet, "/readyz", nil, probeTimeout)
		r.logRequest(result, "/readyz")
		r.runLocked(func() {
			r.probes[e.operator] = append(r.probes[e.operator], probe{result.start, result.end, result.status, result.code})
		})
	}
}

// pollLatestRound checks that a ready operator has lost no round.
func (r *recorder) pollLatestRound(e *endpoint) {
	probeReadiness := func() bool { return e.roundTrip(http.MethodGet, "/readyz", nil, probeTimeout).status == http.StatusOK }
	isMissing := func(round int) bool { // The second probe excludes a restart since the first.
		path := fmt.Sprint("/v1/rounds/", round)
		return round > 0 && e.roundTrip(http.MethodGet, path, nil, probeTimeout).status == http.StatusNotFound && probeReadiness()
	}
	for highestRound := 0; ; time.Sleep(pollInterval) {
		if !probeReadiness() {
			continue
		}
		if latest, err := r.fetchHeader(e, "latest"); err == nil {
			highestRound = max(highestRound, latest.Round)
		}
		if isMissing(highestRound) {
			r.reportViolation("catch-up", "operator %d is ready without round %d, which it served earlier", e.operator, highestRound)
		} else if isMissing(highestRound - 1) {
			r.reportViolation("P3", "operator %d served round %d without the previous round", e.operator, highestRound)
		}
	}
}

func (r *recorder) fetchHeader(e *endpoint, selector string) (h header, err error) {
	if err := r.getJSON(e, "/v1/rounds/"+selector, &h); err != nil {
		return h, err
	}
	now := time.Now()
	r.runLocked(func() {
		if !r.addHeader(e.operator, h, now) {
			err = fmt.Errorf("invalid or forked header for round %d", h.Round)
		}
	})
	return h, err
}

// retryUntilSuccess repeats action, and keeps its error for the summary in case it never succeeds.
func (r *recorder) retryUntilSuccess(e *endpoint, action func() error) {
	for err := action(); err != nil; err = action() {
		r.runLocked(func() { r.lastErrors[e.operator] = err })
		time.Sleep(pollInterval)
	}
}

func (r *recorder) waitForHeader(e *endpoint, number int) (h header) {
	r.retryUntilSuccess(e, func() (err error) {
		if h, err = r.fetchHeader(e, fmt.Sprint(number, "?wait=4s")); err == nil && h.Round != number {
			err = fmt.Errorf("operator %d served round %d, expected %d", e.operator, h.Round, number)
			r.reportViolation("P3", "%v", err)
		}
		return err
	})
	return h
}

// watchOperator reads each round when the operator publishes it. After the last, it reads all of them again, because
// the operator may have lost its disk in between.
func (r *recorder) watchOperator(e *endpoint) {
	for number := r.firstLabel; number < len(r.rounds); number++ {
		h := r.waitForHeader(e, number)
		r.tasks.Go(func() {
			r.retryUntilSuccess(e, func() error { return r.fetchContent(e, h, (e.operator+number)%3 == 0) })
			r.fetchCascade(e, h)
		})
	}
	r.waitForHeader(e, max(r.firstLabel-1, 1))
	for number := r.firstLabel; number < len(r.rounds); number++ {
		h := r.waitForHeader(e, number)
		r.retryUntilSuccess(e, func() error { return r.fetchContent(e, h, false) })
		var submissions []*submission
		r.runLocked(func() { submissions = r.rounds[number].submissions })
		if len(submissions) > 0 { // Normally the first is published and the last has expired.
			r.retryUntilSuccess(e, func() error { return r.lookUp(e, submissions[0].id) })
			r.retryUntilSuccess(e, func() error { return r.lookUp(e, submissions[len(submissions)-1].id) })
		}
	}
	r.retryUntilSuccess(e, func() error { return r.fetchEvidence(e) })
	r.retryUntilSuccess(e, func() error { _, err := r.getBytes(e, "/readyz"); return err })
	r.runLocked(func() { r.hasCaughtUp[e.operator] = true })
}

func (r *recorder) fetchContent(e *endpoint, h header, isHex bool) error {
	e.downloadSlot <- struct{}{}
	defer func() { <-e.downloadSlot }()
	inputs, err := r.getBytes(e, fmt.Sprintf("/v1/rounds/%d/inputs", h.Round))
	if err != nil {
		return err
	}
	path := fmt.Sprintf("/v1/rounds/%d/outputs", h.Round)
	if !isHex {
		path += "?encoding=binary"
	}
	outputs, err := r.getBytes(e, path)
	if err != nil {
		return err
	}
	if isHex {
		outputs, err = hex.AppendDecode(nil, bytes.ReplaceAll(outputs, []byte("\n"), nil))
	}
	var parsed *content
	if err == nil {
		parsed, err = parseContent(h, inputs, outputs)
	}
	if err != nil {
		r.reportViolation("P3", "operator %d served wrong content for round %d: %v", e.operator, h.Round, err)
		return err
	}
	r.runLocked(func() {
		round := &r.rounds[h.Round]
		if round.content = parsed; round.contentTimes[e.operator].IsZero() {
			round.contentTimes[e.operator] = time.Now()
		}
	})
	return nil
}

// fetchCascade checks the operator's own decisions and chain of shuffles, unless its transcript is pruned or not yet restored.
func (r *recorder) fetchCascade(e *endpoint, h header) {
	var records transcriptRecords
	if r.getJSON(e, getTranscriptPath(h.Round, "records.json"), &records) != nil {
		return
	}
	r.runLocked(func() { r.addDecision(e.operator, h.Round, records.Decision) })
	if h.InputCount == 0 {
		return
	}
	if err := r.network.verifyCascade(records, h); err != nil {
		r.reportViolation("P5", "round %d at operator %d: %v", h.Round, e.operator, err)
	}
	r.runLocked(func() {
		round := &r.rounds[h.Round]
		round.cascadeCount, round.shuffleCount = round.cascadeCount+1, cmp.Or(round.shuffleCount, len(records.Mix.Stages))
	})
}

// lookUp records one lookup, and returns an error unless its status is final.
func (r *recorder) lookUp(e *endpoint, id submissionID) error {
	var result lookupResponse
	if err := r.getJSON(e, "/v1/submissions/"+id.String(), &result); err != nil {
		return err
	}
	if err := r.network.verifyLookup(result, id); err != nil {
		r.reportViolation("lookup", "operator %d reported %v as %s: %v", e.operator, id, result.Status, err)
	}
	r.runLocked(func() {
		r.lookups = append(r.lookups, lookup{e.operator, result.Round, id, result.Status})
		for _, proof := range result.Proof.Rounds {
			r.addHeader(e.operator, proof.Header, time.Now())
		}
	})
	if result.Status != "published" && result.Status != "expired" {
		return fmt.Errorf("the status of %v is %s, expected published or expired", id, result.Status)
	}
	return nil
}

func (r *recorder) fetchEvidence(e *endpoint) error {
	var list struct {
		Evidence []struct {
			Kind            string
			Round, Operator int
		}
	}
	err := r.getJSON(e, "/v1/evidence", &list)
	for _, evidence := range list.Evidence {
		r.reportViolation("evidence", "%s against operator %d in round %d", evidence.Kind, evidence.Operator, evidence.Round)
	}
	return err
}
