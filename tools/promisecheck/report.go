package main

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"
)

func (round *roundRecord) countReceipts() (count int) {
	for _, s := range round.submissions {
		if s.hasReceipt {
			count++
		}
	}
	return count
}

// reportRounds prints and checks each round once a quorum has served its outputs, and starts its verification.
func (r *recorder) reportRounds() {
	for number := r.firstLabel; number < len(r.rounds); number++ {
		for isServed := false; !isServed; time.Sleep(pollInterval) {
			r.runLocked(func() { isServed = len(r.rounds[number].contentTimes) >= r.network.getQuorum(number) })
		}
		r.runLocked(func() {
			r.printRound(number)
			r.checkRound(number)
		})
		if (number-r.firstLabel)%r.verifyInterval == 0 {
			r.tasks.Go(func() { r.verifyRound(number) })
		}
	}
	if r.ledgerPath != "" {
		r.waitForSettlement()
	}
}

func (r *record) printRound(number int) {
	round := &r.rounds[number]
	var latencies []time.Duration
	for _, a := range round.attempts {
		if a.status == http.StatusOK {
			latencies = append(latencies, a.end.Sub(a.start))
		}
	}
	slices.Sort(latencies)
	var p99 time.Duration
	if len(latencies) > 0 {
		p99 = latencies[len(latencies)*99/100]
	}
	fmt.Fprintf(r.output, "round=%d cutoff=%s receipts=%d/%d failed_requests=%d receipt_p99=%.2fs outputs=%d quorum_header=%.1fs quorum_outputs=%.1fs stayed_ready=%v\n",
		number, r.network.getCutoff(number).UTC().Format(time.TimeOnly), round.countReceipts(), len(round.submissions),
		len(round.attempts)-len(latencies), p99.Seconds(), round.header.InputCount, r.getQuorumDelay(number, round.headerTimes).Seconds(),
		r.getQuorumDelay(number, round.contentTimes).Seconds(), r.listStableOperators(number, http.StatusOK))
}

// writeOutcomes writes each header, and each submission's receipt status and round, which is 0 if it is unpublished.
func (r *record) writeOutcomes(log io.Writer) {
	for number, round := range r.rounds {
		if h := round.header; h != nil {
			fmt.Fprintf(log, "header %d hash=%x previous=%x input_count=%d\n", number, h.Hash, h.Previous, h.InputCount)
		}
		for _, s := range round.submissions {
			fmt.Fprintf(log, "outcome %d/%d receipt=%t round=%d\n", number, s.index, s.hasReceipt, r.findRound(s.id))
		}
	}
}

func (r *record) printIntakeSummary() {
	var onTimeCount, slowCount int
	var maxDuration time.Duration
	for _, round := range r.rounds {
		for _, s := range round.submissions {
			if s.isOnTime {
				onTimeCount++
			}
		}
		for _, a := range round.attempts {
			if maxDuration = max(maxDuration, a.end.Sub(a.start)); a.end.Sub(a.start) > replyLimit {
				slowCount++
			}
		}
	}
	fmt.Fprintf(r.output, "%d receipts came before their cutoff\n", onTimeCount)
	fmt.Fprintf(r.output, "the slowest submit request took %.2f s, and %d took over %v, paused and unreachable operators included\n", maxDuration.Seconds(), slowCount, replyLimit)
}

// printKeySummary lists the rounds in which another key or roster began to apply.
func (r *record) printKeySummary() {
	var keyRounds, rosterRounds []int
	for number := max(r.firstLabel, 2); number < len(r.rounds); number++ {
		if h := r.rounds[number].header; h != nil && h.KeyFirstLabel == number {
			if keyRounds = append(keyRounds, number); r.network.getRoster(number).firstLabel == number {
				rosterRounds = append(rosterRounds, number)
			}
		}
	}
	fmt.Fprintf(r.output, "first rounds of new keys: %v, and of new rosters: %v\n", keyRounds, rosterRounds)
}

// printSummary prints the totals and the verdict, and returns the exit code.
func (r *recorder) printSummary(isComplete bool) int {
	var receiptCount, outputCount, cascadeCount, verifiedCount, stableCount, earlyCount int
	var maxStableDelay time.Duration
	var inputCounts []int
	shuffleCounts := map[int]int{}
	for number := r.firstLabel; number < len(r.rounds); number++ {
		round := &r.rounds[number]
		receiptCount, cascadeCount = receiptCount+round.countReceipts(), cascadeCount+round.cascadeCount
		delay, ready := r.getQuorumDelay(number, round.headerTimes), r.listStableOperators(number, http.StatusOK)
		if len(ready) >= r.network.getQuorum(number) && delay > 0 {
			stableCount, maxStableDelay = stableCount+1, max(maxStableDelay, delay)
		}
		if round.hasEarlyCommits {
			earlyCount++
		}
		if round.header == nil || round.header.InputCount == 0 {
			continue
		}
		outputCount, inputCounts = outputCount+round.header.InputCount, append(inputCounts, round.header.InputCount)
		shuffleCounts[round.shuffleCount]++
		if round.isVerified {
			verifiedCount++
		} else if round.cascadeCount == 0 {
			fmt.Fprintf(r.output, "NOTE P5 is not checked for round %d, because no operator served its records.json\n", number)
		}
	}
	lookupCounts := map[string]int{}
	for _, l := range r.lookups {
		lookupCounts[l.status]++
	}
	fmt.Fprintf(r.output, "rounds %d to %d: %d submissions, %d with a receipt, %d outputs\n", r.firstLabel, len(r.rounds)-1, len(r.submissions), receiptCount, outputCount)
	fmt.Fprintf(r.output, "submit requests: %v\nlookups: %v\n", r.outcomeCounts, lookupCounts)
	r.printIntakeSummary()
	r.printKeySummary()
	fmt.Fprintf(r.output, "a quorum stayed ready in %d rounds, of which the slowest took %.1f s\n", stableCount, maxStableDelay.Seconds())
	fmt.Fprintf(r.output, "%d non-empty transcripts verified, %d shuffle chains checked, %d of %d operators caught up\n",
		verifiedCount, cascadeCount, len(r.hasCaughtUp), len(r.endpoints))
	slices.Sort(inputCounts)
	fmt.Fprintf(r.output, "smallest non-empty rounds: %v; rounds by shuffle count: %v; %d decided by early commits\n",
		inputCounts[:min(5, len(inputCounts))], shuffleCounts, earlyCount)
	for _, promise := range slices.Sorted(maps.Keys(r.violations)) {
		fmt.Fprintf(r.output, "FAIL %s: %d violations\n", promise, len(r.violations[promise]))
	}
	switch {
	case len(r.violations) > 0:
		return exitBroken
	case !isComplete || receiptCount == 0 || verifiedCount == 0:
		fmt.Fprintln(r.output, "INCONCLUSIVE: the run is incomplete, or has no receipt or no verified transcript")
		return exitInconclusive
	}
	fmt.Fprintln(r.output, "PASS: no broken promise")
	return 0
}
