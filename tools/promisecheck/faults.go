package main

// This file holds the schedule of the injected faults, which alone can excuse a late round or a silent worker.

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// fault is an interval in which an operator was crashed, paused, cut off or without its data.
type fault struct {
	operator   int
	start, end time.Time
}

// readFaults parses lines of the form OPERATOR START END, with times in Unix seconds.
func readFaults(path string, operatorCount int) (faults []fault, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for index, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		if strings.TrimSpace(line) == "" {
			continue
		}
		var operator int
		var start, end float64
		if _, err := fmt.Sscanln(line, &operator, &start, &end); err != nil || operator < 1 || operator > operatorCount || !(start <= end) {
			return nil, fmt.Errorf("%s, line %d: expected an operator from 1 to %d, and its fault's start and end in Unix seconds", path, index+1, operatorCount)
		}
		faults = append(faults, fault{operator, time.UnixMilli(int64(start * 1000)), time.UnixMilli(int64(end * 1000))})
	}
	return faults, nil
}

func (r *record) hasFault(operator int, start, end time.Time) bool {
	return slices.ContainsFunc(r.faults, func(f fault) bool {
		return f.operator == operator && f.start.Before(end) && f.end.After(start)
	})
}

// getDeadline returns the end of the first publicationLimit after the round's cutoff in which, at each moment, a quorum has no fault.
func (r *record) getDeadline(number int) time.Time {
	var times []time.Time
	for _, f := range r.faults {
		times = append(times, f.start, f.end)
	}
	slices.SortFunc(times, time.Time.Compare)
	start, signers := r.network.getCutoff(number), r.network.getRoster(number)
	for index := 1; index < len(times) && times[index-1].Before(start.Add(publicationLimit)); index++ {
		isFaulty := map[int]bool{}
		for _, f := range r.faults {
			if f.start.Before(times[index]) && f.end.After(times[index-1]) && slices.Contains(signers.members, f.operator) {
				isFaulty[f.operator] = true
			}
		}
		if len(signers.members)-len(isFaulty) < signers.Threshold && times[index].After(start) {
			start = times[index]
		}
	}
	return start.Add(publicationLimit)
}

// checkDeadline needs the complete schedule, so it runs only at the end.
func (r *record) checkDeadline(number int) {
	cutoff, delay := r.network.getCutoff(number), r.getQuorumDelay(number, r.rounds[number].headerTimes)
	if limit := r.getDeadline(number).Sub(cutoff); delay > limit {
		r.addViolation("P4", "round %d took %v, and the injected faults allow %v", number, delay.Round(time.Second), limit.Round(time.Second))
	}
}
