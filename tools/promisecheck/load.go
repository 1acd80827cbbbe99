package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	maxAttemptCount = 12
	maxBatchCount   = 1024
	hedgeDelay      = time.Second // After this long, the next operator is tried while the request stays open.
)

// sendLabel encrypts the submissions of one label and schedules them, their replays and their lookups.
func (r *recorder) sendLabel(label int) error {
	// Late submissions are first sent after the cutoff: densely while the intake closes, and a tenth after the next cutoff.
	// A label near min_round_size has none, so that its size is exact, and takes a quarter of the round.
	cutoff, duration := r.network.getCutoff(label), r.network.getRoundDuration()
	count := r.submissionCounts[(label-r.firstLabel)%len(r.submissionCounts)]
	lateCount, overrun, sendInterval := max(10, count/200), r.overrun, r.getSendInterval(count)
	if count <= 2*r.network.MinRoundSize {
		lateCount, overrun, sendInterval = 0, 0, duration/4/time.Duration(count)
	}
	requestSize := r.getRequestSize(count)
	submissions, bodies, err := r.encryptPayloads(label, count+lateCount)
	if err != nil {
		return err
	}
	if r.ledgerPath != "" {
		submissions = submissions[:r.chargeSubmissions(submissions, bodies)]
		count = min(count, len(submissions))
	}
	for index, s := range submissions {
		offset := overrun + time.Duration(index-count)*sendInterval
		isLate := index >= count
		if isLate {
			fraction := float64(index-count) / float64(lateCount)
			offset = time.Duration(1.25 * fraction * fraction * float64(duration))
		}
		scheduleSend := func(kind string, offset time.Duration, end int) {
			r.scheduleTask(cutoff.Add(offset), func() { r.sendSubmissions(kind, submissions[index:end], bodies[index:end]) })
		}
		if isLate {
			scheduleSend("original", offset, index+1)
		} else if index%requestSize == 0 {
			scheduleSend("original", offset, min(index+requestSize, count))
		}
		if index%100 == 0 {
			scheduleSend("concurrent-copy", offset, index+1)
			scheduleSend("same-round-copy", offset+rand.N(max(-offset, 1)), index+1)
			scheduleSend("next-round-copy", rand.N(duration), index+1)
			scheduleSend("expired-copy", duration+rand.N(duration), index+1)
		}
		if index%100 == 0 || isLate {
			// Lookups race with both publications, and some come long after them.
			remaining := r.network.getCutoff(len(r.rounds)-1).Sub(cutoff) - offset
			for _, interval := range []time.Duration{min(2*duration, remaining), remaining} {
				r.scheduleTask(cutoff.Add(offset+rand.N(interval)), func() { _ = r.lookUp(r.shuffleEndpoints(label, len(r.rounds)-1)[0], s.id) })
			}
		}
	}
	return nil
}

func (r *recorder) scheduleTask(start time.Time, task func()) {
	r.tasks.Add(1)
	time.AfterFunc(time.Until(start), func() {
		defer r.tasks.Done()
		task()
	})
}

// encryptPayloads records count new submissions. The first two have equal, all-zero payloads, and the rest random ones.
func (r *recorder) encryptPayloads(label, count int) (submissions []*submission, bodies [][]byte, err error) {
	payloads := make([]byte, count*payloadSize)
	cryptorand.Read(payloads[min(2, count)*payloadSize:])
	var input []byte
	for payload := range slices.Chunk(payloads, payloadSize) {
		input = append(hex.AppendEncode(input, payload), '\n')
	}
	arguments := []string{"encrypt", "--round", strconv.Itoa(label)}
	if r.ledgerPath == "" {
		arguments = append(arguments, "--issuer-key", r.issuerKeyPath)
	}
	var latest configuration
	if r.runLocked(func() { latest = r.configuration }); latest.text != nil {
		path := filepath.Join(r.temporaryDirectory, "amendments.json")
		if err := os.WriteFile(path, latest.text, 0o600); err != nil {
			return nil, nil, err
		}
		arguments = append(arguments, "--amendments", path)
	}
	command := r.newCommand(arguments...)
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	output, err := command.Output()
	lines := bytes.Fields(output)
	if err != nil || len(lines) != count {
		return nil, nil, fmt.Errorf("petrel encrypt printed %d lines, expected %d: %v", len(lines), count, err)
	}
	for index, line := range lines {
		body, err := base64.StdEncoding.AppendDecode(nil, line)
		if err != nil || len(body) != submissionSize {
			return nil, nil, fmt.Errorf("line %d of petrel encrypt is not %d bytes in base64", index+1, submissionSize)
		}
		id := r.network.computeID(label, body)
		r.runLocked(func() {
			submissions = append(submissions, r.addSubmission(id, payloads[index*payloadSize:][:payloadSize]))
		})
		bodies = append(bodies, body)
	}
	return submissions, bodies, nil
}

// sendSubmissions sends bodies in one request to one operator after another, until an operator has given all receipts
// or a quorum has refused the label as expired.
// Two entries, which change with the label, get 80% of the first attempts and their share of the rest.
func (r *recorder) sendSubmissions(kind string, submissions []*submission, bodies [][]byte) {
	label := submissions[0].id.getLabel()
	order, members := r.shuffleEndpoints(label, label), r.network.getRoster(label).members
	if rand.N(10) < 8 {
		operator := members[(label+rand.N(2))%len(members)]
		preferred := slices.IndexFunc(order, func(e *endpoint) bool { return e.operator == operator })
		order[0], order[preferred] = order[preferred], order[0]
	}
	r.runLocked(func() {
		for _, s := range submissions {
			if !s.isSent {
				s.isSent = true
				r.rounds[label].sentCount++
			}
		}
	})
	var hasReceipts atomic.Bool
	var expiredCount atomic.Int64
	for attemptIndex := 0; attemptIndex < maxAttemptCount && !hasReceipts.Load() && int(expiredCount.Load()) < r.network.getQuorum(label); attemptIndex++ {
		e, backoff := order[attemptIndex%len(order)], min(100*time.Millisecond<<attemptIndex, 8*time.Second)
		select {
		case e.submitSlots <- struct{}{}:
		default:
			r.runLocked(func() { r.outcomeCounts["skipped_at_connection_limit"]++ })
			time.Sleep(backoff)
			continue
		}
		hedge, endHedge := context.WithTimeout(context.Background(), hedgeDelay)
		r.tasks.Go(func() {
			defer endHedge()
			results, receiptCount := e.postSubmissions(bodies, r.entries[e.operator]), 0
			<-e.submitSlots
			for index, s := range submissions {
				r.logRequest(results[index], fmt.Sprintf("%s %d/%d", kind, label, s.index))
				if r.recordAttempt(s, results[index]) {
					receiptCount++
				}
			}
			if receiptCount == len(submissions) {
				hasReceipts.Store(true)
			} else if results[0].status == http.StatusGone {
				expiredCount.Add(1)
			}
		})
		<-hedge.Done()
		time.Sleep(backoff)
	}
}

func (r *recorder) recordAttempt(s *submission, result response) (hasReceipt bool) {
	if result.status == http.StatusOK {
		var parsed receipt
		err := json.Unmarshal(result.body, &parsed)
		if err == nil {
			err = r.network.verifyReceipt(parsed, s.id)
		}
		if hasReceipt = err == nil; !hasReceipt {
			r.reportViolation("P1", "operator %d returned an invalid receipt for %v: %v", result.operator, s.id, err)
		}
	}
	r.runLocked(func() {
		label := s.id.getLabel()
		round := &r.rounds[label]
		result.sentCounts = [3]int{r.rounds[label-1].sentCount, round.sentCount, r.rounds[label+1].sentCount}
		round.attempts = append(round.attempts, result.attempt)
		s.hasReceipt = s.hasReceipt || hasReceipt
		s.isOnTime = s.isOnTime || hasReceipt && result.end.Before(r.network.getCutoff(label))
		r.outcomeCounts[result.code]++
	})
	return hasReceipt
}
