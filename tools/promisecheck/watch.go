package main

// This file records what each operator serves.

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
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

// fetchConfiguration reads /v1/amendments, and starts to watch the operators that it adds.
func (r *recorder) fetchConfiguration(e *endpoint) (c configuration, err error) {
	if c.text, err = r.getBytes(e, "/v1/amendments"); err != nil {
		return c, err
	}
	if err := json.Unmarshal(c.text, &c); err != nil {
		r.reportViolation("api", "operator %d: GET /v1/amendments: %v", e.operator, err)
		return c, err
	}
	r.runLocked(func() {
		r.addConfiguration(e.operator, c)
		r.watchNewOperators()
	})
	return c, nil
}

// watchNewOperators gives each operator of the known rosters an endpoint and its tasks. The caller holds the mutex.
func (r *recorder) watchNewOperators() {
	for _, operator := range r.network.listOperators()[len(r.endpoints):] {
		e := newEndpoint(len(r.endpoints)+1, operator.URL)
		r.endpoints = append(r.endpoints, e)
		r.tasks.Go(func() {
			r.retryUntilSuccess(e, func() error { _, err := r.fetchConfiguration(e); return err })
			r.watchOperator(e)
		})
		go r.pollReadiness(e)
	}
}

// shuffleEndpoints returns, in random order, the operators that are in the roster of either round.
func (r *recorder) shuffleEndpoints(firstRound, secondRound int) (endpoints []*endpoint) {
	r.runLocked(func() {
		endpoints = slices.DeleteFunc(slices.Clone(r.endpoints), func(e *endpoint) bool {
			return !r.network.isMember(e.operator, firstRound) && !r.network.isMember(e.operator, secondRound)
		})
	})
	rand.Shuffle(len(endpoints), func(a, b int) { endpoints[a], endpoints[b] = endpoints[b], endpoints[a] })
	return endpoints
}

// watchOperator reads each round of the operator's rosters when the operator publishes it. After the last cutoff, it reads
// all rounds again, because the operator may have lost its disk in between. A newcomer must then serve the rounds before
// its roster too, and a retired operator its own rounds and the change that retired it.
func (r *recorder) watchOperator(e *endpoint) {
	lastRound := 0
	for number := r.firstLabel; number < len(r.rounds); number++ {
		if !r.network.isMember(e.operator, number) {
			time.Sleep(time.Until(r.network.getCutoff(number)))
			continue
		}
		h := r.waitForHeader(e, number)
		lastRound = number
		r.tasks.Go(func() {
			_, _ = r.fetchConfiguration(e) // The next round repeats the request.
			r.retryUntilSuccess(e, func() error { return r.fetchContent(e, h, (e.operator+number)%3 == 0) })
			r.fetchCascade(e, h)
		})
	}
	if lastRound > 0 {
		r.waitForHeader(e, max(r.firstLabel-1, 1))
	}
	for number := r.firstLabel; number <= lastRound; number++ {
		h := r.waitForHeader(e, number)
		r.retryUntilSuccess(e, func() error { return r.fetchContent(e, h, false) })
		var submissions []*submission
		r.runLocked(func() { submissions = r.rounds[number].submissions })
		if len(submissions) > 0 && number < lastRound { // Normally the first is published and the last has expired.
			r.retryUntilSuccess(e, func() error { return r.lookUp(e, submissions[0].id) })
			r.retryUntilSuccess(e, func() error { return r.lookUp(e, submissions[len(submissions)-1].id) })
		}
	}
	if lastRound > 0 { // Otherwise its roster starts after the run.
		r.retryUntilSuccess(e, func() error {
			c, err := r.fetchConfiguration(e)
			if err == nil && c.Header.Round < lastRound {
				err = fmt.Errorf("/v1/amendments has round %d, expected at least %d", c.Header.Round, lastRound)
			}
			return err
		})
		r.retryUntilSuccess(e, func() error { return r.fetchEvidence(e) })
		r.retryUntilSuccess(e, func() error {
			_, err := r.getBytes(e, "/readyz")
			if !r.network.isMember(e.operator, r.network.getOpenRound()) {
				return nil
			}
			return err
		})
	}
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
		if round.content = parsed; round.contentTimes[e.operator].IsZero() && r.network.isMember(e.operator, h.Round) {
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
